//! Shows that a signature is a known key's, in half the time that recovering the key takes.
//!
//! Recovery gives the key `Q` for which `s R = z G + r Q`, where `z` is the message and `R` the point
//! that `r` and `v` name. So it gives a known `Q` exactly if `(z / s) G + (r / s) Q` is that point. With
//! tables of both points' multiples, that is one sum, which libsecp256k1 takes. Nothing here is secret.

use super::{RECOVERY_OFFSET, Signature};
use k256::elliptic_curve::{BatchNormalize, PrimeField, ops::Reduce, sec1::ToSec1Point};
use k256::{FieldBytes, ProjectivePoint, Scalar};
use secp256k1::{Message, PublicKey};
use std::{iter::successors, sync::LazyLock};

/// A key's table has 52 KiB, and takes as long to make as 15 recoveries.
const KEY_DIGIT_BITS: usize = 5;
const GENERATOR_DIGIT_BITS: usize = 10;
/// The first byte of a compressed point whose `y` is even. It is one more for an odd one.
const EVEN: u8 = 2;

static GENERATOR: LazyLock<Multiples> =
    LazyLock::new(|| Multiples::new(ProjectivePoint::GENERATOR, GENERATOR_DIGIT_BITS));

/// A point times each positive digit, at each place of a scalar. Digits are signed, which halves their number.
pub struct Multiples {
    digit_bits: usize,
    points: Box<[PublicKey]>,
}

fn places(digit_bits: usize) -> usize {
    Scalar::NUM_BITS as usize / digit_bits + 1
}

impl Multiples {
    pub fn of(key: &PublicKey) -> Self {
        let key = k256::PublicKey::from_sec1_bytes(&key.serialize_uncompressed());
        Self::new(key.expect("a key is on the curve").to_projective(), KEY_DIGIT_BITS)
    }

    fn new(mut unit: ProjectivePoint, digit_bits: usize) -> Self {
        let mut points = Vec::with_capacity(places(digit_bits) << (digit_bits - 1));
        for _ in 0..places(digit_bits) {
            points
                .extend(successors(Some(unit), |it| Some(*it + unit)).take(1 << (digit_bits - 1)));
            unit = points[points.len() - 1].double();
        }
        let points = ProjectivePoint::batch_normalize(&points[..]).into_iter().map(|it| {
            PublicKey::from_slice(it.to_sec1_point(false).as_bytes())
                .expect("the group's order is prime, so none is zero")
        });
        Self { digit_bits, points: points.collect() }
    }

    /// The points that add up to its own times `scalar`, each with whether it is to be negated.
    fn terms(&self, scalar: Scalar) -> impl Iterator<Item = (PublicKey, bool)> {
        let (mut bytes, base) = (scalar.to_bytes().into_iter().rev(), 1_usize << self.digit_bits);
        let (mut rest, mut bits_read) = (0, 0);
        (0..places(self.digit_bits)).filter_map(move |place| {
            while bits_read < self.digit_bits {
                rest += usize::from(bytes.next().unwrap_or(0)) << bits_read;
                bits_read += 8;
            }
            let digit = rest & (base - 1);
            let is_negative = digit > base / 2;
            rest = (rest >> self.digit_bits) + usize::from(is_negative);
            bits_read -= self.digit_bits;
            let size = if is_negative { base - digit } else { digit };
            Some((self.points[place * base / 2 + size.checked_sub(1)?], is_negative))
        })
    }

    /// True only if recovery would give its key. It misses that only for a `v` above 28, which no signer makes.
    pub fn has_signed(&self, message: &Message, signature: &Signature) -> bool {
        self.nonce_point(message, signature).is_some_and(|[parity, x @ ..]| {
            (x, RECOVERY_OFFSET + parity - EVEN) == (signature.r.0, signature.v)
        })
    }

    fn nonce_point(&self, message: &Message, signature: &Signature) -> Option<[u8; 33]> {
        let [r, s] =
            [signature.r, signature.s].map(|it| Scalar::from_repr(it.0.into()).into_option());
        let inverse = s?.invert_vartime().into_option()?;
        let z = Scalar::reduce(&FieldBytes::from(*message.as_ref()));
        // All are fetched before any is used, so that their cache misses overlap.
        let mut terms = Vec::with_capacity(places(GENERATOR_DIGIT_BITS) + places(KEY_DIGIT_BITS));
        terms.extend(self.terms(r? * inverse).chain(GENERATOR.terms(z * inverse)));
        sum(&mut terms).map(|it| it.serialize())
    }
}

/// None if it is zero.
fn sum(terms: &mut [(PublicKey, bool)]) -> Option<PublicKey> {
    terms.iter_mut().filter(|it| it.1).for_each(|it| it.0 = it.0.negate());
    PublicKey::combine_keys(&Vec::from_iter(terms.iter().map(|it| &it.0))).ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Hex;
    use crate::signing::{Wallet, keccak};

    fn drawn(seed: u32) -> Scalar {
        Scalar::reduce(&FieldBytes::from(keccak(&[&seed.to_be_bytes()])))
    }

    fn hex(scalar: Scalar) -> Hex<32> {
        Hex(scalar.to_bytes().into())
    }

    #[test]
    fn the_terms_add_up_to_the_product_whatever_the_digits_carry() {
        let narrow = Multiples::new(ProjectivePoint::GENERATOR, KEY_DIGIT_BITS);
        let powers = successors(Some(Scalar::ONE), |it| Some(it + it)).take(257);
        let edges = powers.flat_map(|it| [it - Scalar::ONE, it, it + Scalar::ONE, -it]);
        for scalar in edges.chain((0..300).map(drawn)) {
            let product =
                Wallet::from_secret(hex(scalar)).map(|it| PublicKey::from_secret_key(&it.0));
            for table in [&narrow, &GENERATOR] {
                assert_eq!(sum(&mut Vec::from_iter(table.terms(scalar))), product, "{scalar:?}");
            }
        }
    }

    #[test]
    fn it_takes_just_the_signatures_from_which_its_key_is_recovered() {
        let (zero, beyond, mut taken) = (Hex([0; 32]), Hex([0xff; 32]), 0);
        let secrets = [Scalar::ONE, -Scalar::ONE].into_iter().chain((0..18).map(drawn));
        for (seed, secret) in (100..).zip(secrets) {
            let [wallet, other] = [secret, -secret].map(|it| Wallet::from_secret(hex(it)).unwrap());
            let key = PublicKey::from_secret_key(&wallet.0);
            let table = Multiples::of(&key);
            let messages = [zero, beyond, hex(drawn(seed))].map(|it| Message::from_digest(it.0));
            for signed in messages {
                let Signature { r, s, .. } = wallet.sign_message(signed);
                let mirrored = hex(-Scalar::from_repr(s.0.into()).unwrap());
                let pairs =
                    [(r, s), (r, mirrored), (s, r), (r, zero), (zero, s), (r, beyond), (beyond, s)];
                let with_each_v =
                    |(r, s)| [0, 1, 26, 27, 28, 29, 30, 31].map(|v| Signature { r, s, v });
                for signature in
                    pairs.into_iter().flat_map(with_each_v).chain([other.sign_message(signed)])
                {
                    for message in &messages {
                        let is_taken = table.has_signed(message, &signature);
                        assert_eq!(
                            is_taken,
                            signature.recover(message) == Some(key),
                            "{signature:?}"
                        );
                        taken += u32::from(is_taken);
                    }
                }
            }
        }
        assert_eq!(taken, 20 * 3 * 2, "each signature, and its mirror image");
    }
}
