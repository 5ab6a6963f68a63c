//! Bytes as `0x` text.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error, de::Visitor};

const ADDRESS_BYTES: usize = 20;
/// Of the longest, which has 32 bytes.
const DIGITS_MAX: usize = 64;

/// `N` bytes: an address, an order's tag or half a signature. Leading zeros may be left out,
/// but not of an address: that is a typing error, and would name an empty account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Hex<const N: usize>(pub [u8; N]);

/// Any number of bytes.
#[derive(Clone, Debug, Default)]
pub struct HexBytes(pub Vec<u8>);

pub fn to_text(bytes: &[u8]) -> String {
    format!("0x{}", hex::encode(bytes))
}

fn digits(text: &str) -> &str {
    text.strip_prefix("0x").unwrap_or(text)
}

impl<const N: usize> std::fmt::Display for Hex<N> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&to_text(&self.0))
    }
}

impl<const N: usize> Serialize for Hex<N> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut text = [b'0'; 2 + DIGITS_MAX];
        let text = &mut text[..2 + 2 * N];
        text[1] = b'x';
        hex::encode_to_slice(self.0, &mut text[2..]).expect("it has two digits for each byte");
        serializer.serialize_str(str::from_utf8(text).expect("it is ASCII"))
    }
}

impl<'de, const N: usize> Deserialize<'de> for Hex<N> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_str(Digits)
    }
}

/// Reads them where they lie.
struct Digits<const N: usize>;

impl<const N: usize> Visitor<'_> for Digits<N> {
    type Value = Hex<N>;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("a string")
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Hex<N>, E> {
        let mut bytes = [0; N];
        let (mut digits, mut padded) = (digits(text).as_bytes(), [b'0'; DIGITS_MAX]);
        if N != ADDRESS_BYTES && digits.len() < 2 * N {
            padded[2 * N - digits.len()..2 * N].copy_from_slice(digits);
            digits = &padded[..2 * N];
        }
        // The first has no branch for each digit, and the second says what is wrong.
        if !base16ct::mixed::decode(digits, &mut bytes).is_ok_and(|it| it.len() == N) {
            hex::decode_to_slice(digits, &mut bytes)
                .map_err(|error| E::custom(format!("expected {N} bytes in hex: {error}")))?;
        }
        Ok(Hex(bytes))
    }
}

impl<'de> Deserialize<'de> for HexBytes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = hex::decode(digits(&String::deserialize(deserializer)?));
        Ok(Self(bytes.map_err(|error| D::Error::custom(format!("expected hex: {error}")))?))
    }
}
