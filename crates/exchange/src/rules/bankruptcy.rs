//! Who pays when the marks take more from a pool than it had: the insurance fund, then those whom
//! the same move paid, and last the venue, as debt.
//!
//! No trade, fee or withdrawal leaves a deficit, so only a move can. It is answered before anyone
//! can trade on the new marks. Every lot on the other side has then gained exactly that move, so
//! entry prices, counterparties and the order of liquidation have no say in who pays.

use crate::limits::LEVIES_OPEN;
use crate::math::{self, MILLION, Split};
use crate::state::{Market, Pool, StakeId, StakeKey, Waiting};
use crate::{Exchange, HINT_DISTANCE, Output};
use kestrel_types::*;
use std::collections::BTreeMap;

/// What one long lot has just gained, by market, in millionths of an atom.
type Moves = [i128];

type Payments = Vec<(StakeKey, Atoms)>;
/// Pools, and what each cannot pay.
type Owing = [(Pool, Atoms)];

/// The positions in one market that a move has paid.
#[derive(Default)]
struct Winners {
    /// What each can give up, in account order.
    bearable: Payments,
    /// What is left of their sum, and what they are to pay.
    left: Atoms,
    due: Atoms,
    /// The rest of their gains, which backs what the same move cost them elsewhere.
    hedged: Vec<(Pool, Atoms)>,
}

impl Exchange {
    /// Levies from the gains of the latest moves what the fund lacks to pay for their losses. Call
    /// it after each request that may have moved a mark.
    #[inline]
    pub fn answer_moves(&mut self, out: &mut Output) {
        if self.unanswered.is_empty() {
            return;
        }
        let mut moves = vec![0; self.markets.len()];
        for (id, was) in std::mem::take(&mut self.unanswered) {
            moves[usize::from(id.0)] = self.market_row(id).long_worth() - was;
        }
        let is_over =
            |it: &mut Waiting| self.markets[usize::from(it.market.0)].feed.jump().is_none();
        let mut claims = BTreeMap::new();
        for it in self.levying.waiting.extract_if(.., is_over) {
            if moves[usize::from(it.market.0)].signum() == it.direction.into() {
                *claims.entry(it.market).or_default() += it.amount;
            }
        }
        if moves.iter().any(|&gain| gain != 0) {
            // A mark that comes back takes the gain away again, so its levy must be back first.
            let mut returned = self.return_levies(&moves, out);
            let lack = self.levy(&moves, claims, out);
            // The move may have rescued a hedger with a gain that it now cannot give up.
            returned.retain(|(key, _)| moves[usize::from(key.1.0)] == 0);
            let again = self.charge_by_shares(lack, 1, &returned, out);
            self.levying.uncovered -= again.iter().map(|it| it.1).sum();
        }
    }

    /// Each failing pool with what the moves added to its deficit, and the sum of all the rest.
    fn new_deficits(&mut self, moves: &Moves) -> (Vec<(Pool, Atoms)>, Atoms) {
        let (mut failing, mut older) = (self.failing_pools(), Atoms::ZERO);
        for (pool, deficit) in failing.iter_mut().filter(|it| it.1 > Atoms::ZERO) {
            let gain: Atoms =
                self.stakes_in(*pool).into_iter().map(|it| self.gain(it, moves)).sum();
            let new = (-gain).clamp(Atoms::ZERO, *deficit);
            older += std::mem::replace(deficit, new) - new;
        }
        (failing, older)
    }

    /// Starts from the claims that waited for these moves. Tells what nobody is left to pay.
    fn levy(
        &mut self,
        moves: &Moves,
        mut claims: BTreeMap<MarketId, Atoms>,
        out: &mut Output,
    ) -> Atoms {
        let ((new, older), fund) = (self.new_deficits(moves), self.venue.insurance);
        let caused: Atoms = new.iter().map(|it| it.1).sum();
        if self.levies.is_empty() {
            // Income repays older debt, but what a lingering deficit may need again is not income.
            let uncovered = self.levying.uncovered.clamp(older - fund, older + older - fund);
            self.levying.uncovered = uncovered.max(Atoms::ZERO);
        }
        let waited = self.levying.uncovered.min(claims.values().copied().sum());
        self.levying.uncovered -= waited;
        let mut lack = (older + caused - fund - self.levying.uncovered).min(caused + waited);
        if lack <= Atoms::ZERO {
            return Atoms::ZERO;
        }
        if self.levies.is_empty() {
            (self.levying.since, self.levying.lingering) = (Some(self.venue.time), older);
        }
        self.claims(&new, moves)
            .into_iter()
            .for_each(|(id, it)| *claims.entry(id).or_default() += it);
        // A halted mark may be corrected at any time.
        if claims.keys().any(|&id| self.market_row(id).status == MarketStatus::Halted) {
            self.levying.since = None;
        }
        let hedged = self.share_out(&mut lack, claims, moves, out);
        self.levying.uncovered = self.levying.uncovered.max(older + caused - self.venue.insurance);
        // Nothing trades during a jump, so those who hold its market now are those whom it will pay.
        let jumps: Vec<i128> = self.markets.iter().map(Market::waiting_move).collect();
        let claims = self.claims(&hedged, &jumps);
        let whole = claims.values().copied().sum();
        let mut rest = Split { amount: lack.min(whole), whole };
        for (market, claim) in claims {
            let (direction, amount) =
                (jumps[usize::from(market.0)].signum() as i8, rest.share(claim));
            self.levying.waiting.extend((amount > Atoms::ZERO).then_some(Waiting {
                market,
                direction,
                amount,
            }));
        }
        lack - lack.min(whole)
    }

    /// Levies as much of a lack as gains can bear, and tells what hedgers have kept from it.
    fn share_out(
        &mut self,
        lack: &mut Atoms,
        mut claims: BTreeMap<MarketId, Atoms>,
        moves: &Moves,
        out: &mut Output,
    ) -> Vec<(Pool, Atoms)> {
        let mut hedged = Vec::new();
        let (mut markets, mut spares) = (BTreeMap::new(), BTreeMap::new());
        while *lack > Atoms::ZERO && !claims.is_empty() {
            let whole: Atoms = claims.values().copied().sum();
            let (mut split, known) = (Split { amount: whole.min(*lack), whole }, hedged.len());
            for (id, claim) in claims {
                let it = markets.entry(id).or_insert_with(|| self.winners(id, moves, &mut spares));
                let due = split.share(claim).min(it.left);
                (it.left, it.due, *lack) = (it.left - due, it.due + due, *lack - due);
                if it.left == Atoms::ZERO {
                    hedged.append(&mut it.hedged);
                }
            }
            claims = self.claims(&hedged[known..], moves);
        }
        markets.values().for_each(|it| _ = self.charge_by_shares(it.due, 1, &it.bearable, out));
        hedged
    }

    /// Puts what each pool cannot pay down to the markets in which it has just lost.
    fn claims(&self, owing: &Owing, moves: &Moves) -> BTreeMap<MarketId, Atoms> {
        let mut claims = BTreeMap::new();
        for &(pool, amount) in owing.iter().filter(|it| it.1 > Atoms::ZERO) {
            let losses = self.stakes_in(pool).into_iter().map(|it| (it, -self.gain(it, moves)));
            let losses: Vec<_> = losses.filter(|(_, loss)| *loss > Atoms::ZERO).collect();
            let whole: Atoms = losses.iter().map(|it| it.1).sum();
            let mut caused = Split { amount: amount.min(whole), whole };
            for (stake, loss) in losses {
                *claims.entry(self.stakes.key(stake).1).or_default() += caused.share(loss);
            }
        }
        claims.retain(|_, claim| *claim > Atoms::ZERO);
        claims
    }

    /// `spares` remembers, by account, how much a cross pool can spare of how much gain.
    fn winners(
        &self,
        market: MarketId,
        moves: &Moves,
        spares: &mut BTreeMap<AccountId, [Atoms; 2]>,
    ) -> Winners {
        let (mut stakes, mut winners) = (Vec::new(), Winners::default());
        for holders in self.holders(market).chunks(HINT_DISTANCE) {
            self.stakes.prefetch_all(holders.iter().copied());
            stakes.extend(holders.iter().filter(|&&it| self.gain(it, moves) > Atoms::ZERO));
        }
        stakes.sort_by_cached_key(|&stake| self.stakes.key(stake).0);
        for stake in stakes {
            let (pool, gain) = (self.pool_of(stake), self.gain(stake, moves));
            let [spare, gains] = match pool {
                Pool::Cross(id) if self.stake_ids(id).nth(1).is_some() => {
                    *spares.entry(id).or_insert_with(|| self.spare(pool, moves))
                }
                _ => self.spare(pool, moves),
            };
            let hedged = math::pro_rata(gain, gains - spare, gains);
            winners.bearable.push((self.stakes.key(stake), gain - hedged));
            winners.left += gain - hedged;
            winners.hedged.extend((hedged > Atoms::ZERO).then_some((pool, hedged)));
        }
        winners
    }

    /// How much of its gains a pool can give up without failing, and those gains.
    fn spare(&self, pool: Pool, moves: &Moves) -> [Atoms; 2] {
        let gains =
            self.stakes_in(pool).into_iter().map(|it| self.gain(it, moves).max(Atoms::ZERO));
        let above = self.standing(pool).above_maintenance();
        // A jump that it cannot survive anyway is no reason to let it keep anything.
        let spare = Some(above - self.waiting_loss(pool)).filter(|it| it.0 >= 0).unwrap_or(above);
        let gains: Atoms = gains.sum();
        [spare.clamp(Atoms::ZERO, gains), gains]
    }

    /// Gives back what the fund turns out not to need of the levies: the book may have paid more than
    /// the mark, or a price may have returned. Until they are final only those who would fail without
    /// it get theirs. Else each wobble of the mark would move it from new holders to old.
    pub(super) fn return_levies(&mut self, moves: &Moves, out: &mut Output) -> Payments {
        if self.levies.is_empty() {
            return Vec::new();
        }
        let ((failing, older), now) = (self.new_deficits(moves), self.venue.time);
        // A deficit can linger behind a halt for days, and must not mix these with later ones.
        let is_old = self.levying.since.is_some_and(|it| now.0.abs_diff(it.0) >= LEVIES_OPEN.0);
        let remaining = older - self.levying.lingering;
        let is_final = is_old || remaining.0 * 1_000 <= self.levies.values().map(|it| it.0).sum();
        let spare = self.venue.insurance + self.levying.uncovered - older;
        let held = failing
            .iter()
            .flat_map(|it| self.stakes_in(it.0))
            .filter(|&it| self.position(it).lots != 0);
        let needy = held
            .map(|it| self.stakes.key(it))
            .filter_map(|key| Some((key, *self.levies.get(&key)?)));
        let payers = if is_final { self.levies.clone() } else { needy.collect() };
        let returned = self.charge_by_shares(spare, -1, &Vec::from_iter(payers), out);
        if is_final {
            self.forget_levies();
        }
        returned
    }

    /// Splits an amount among positions, up to the most of each, and levies it or gives it back.
    fn charge_by_shares(
        &mut self,
        amount: Atoms,
        sign: i128,
        most: &Payments,
        out: &mut Output,
    ) -> Payments {
        let whole = most.iter().map(|it| it.1).sum();
        let mut split = Split { amount: amount.clamp(Atoms::ZERO, whole), whole };
        let shares = most.iter().map(|&(key, most)| (key, split.share(most)));
        let shares: Payments = shares.filter(|it| it.1 > Atoms::ZERO).collect();
        for &(key, share) in &shares {
            let held = self.find_stake(key.0, key.1).filter(|&it| self.position(it).lots != 0);
            self.add_levy(key, Atoms(sign * share.0));
            self.insure(
                held.map_or(Pool::Cross(key.0), |it| self.pool_of(it)),
                Atoms(-sign * share.0),
                out,
            );
        }
        shares
    }

    /// Moves money from the fund to a pool, or back if negative.
    pub(super) fn insure(&mut self, pool: Pool, amount: Atoms, out: &mut Output) {
        self.add_collateral(pool, amount);
        self.venue.insurance -= amount;
        out.transfer(self.owner(pool), amount, TransferReason::Insurance);
    }

    /// What the moves gave a position.
    fn gain(&self, stake: StakeId, moves: &Moves) -> Atoms {
        let per_lot = moves.get(usize::from(self.stakes.key(stake).1.0)).unwrap_or(&0);
        Atoms(math::floor(per_lot * i128::from(self.position(stake).lots), MILLION))
    }
}
