//! Who pays when the marks take more from a pool than it had: the insurance fund, then those whom
//! the same move paid, and last the venue, as debt.
//!
//! No trade, fee or withdrawal leaves a deficit, so only a move can. It is answered before anyone
//! can trade on the new marks. Every lot on the other side has then gained exactly that move, so
//! entry prices, counterparties and the order of liquidation have no say in who pays.

use crate::math::{self, MILLION, Split};
use crate::state::{Pool, StakeId};
use crate::{Exchange, HINT_DISTANCE, Output};
use kestrel_types::*;
use std::collections::BTreeMap;

/// What one long lot has just gained, by market, in millionths of an atom.
type Moves = [i128];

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
        if moves.iter().any(|&gain| gain != 0) {
            // A mark that comes back takes the gain away again, so its levy must be back first.
            self.return_levies(out);
            self.levy(&moves, out);
        }
    }

    fn levy(&mut self, moves: &Moves, out: &mut Output) {
        let mut deficits = self.deficits();
        // A hedge whose other leg waits to jump is not bankrupt.
        deficits.iter_mut().for_each(|(pool, deficit)| *deficit -= self.waiting_gain(*pool));
        deficits.retain(|(_, deficit)| *deficit > Atoms::ZERO);
        let lacking = deficits.iter().map(|it| it.1).sum::<Atoms>() - self.venue.insurance;
        if lacking <= Atoms::ZERO {
            return;
        }
        let claims = self.claims(&deficits, moves);
        let whole: Atoms = claims.values().copied().sum();
        // Older debt is not these gains' doing.
        let mut lack = Split { amount: lacking.min(whole), whole };
        let mut payers = self.bearable_gains(claims.keys().copied(), moves);
        for (market, claim) in claims {
            let payers = payers.remove(&market).unwrap_or_default();
            let whole: Atoms = payers.iter().map(|it| it.1).sum();
            let mut due = Split { amount: lack.share(claim).min(whole), whole };
            payers.into_iter().for_each(|(stake, gain)| self.charge(stake, due.share(gain), out));
        }
    }

    /// Puts each deficit down to the markets in which its pool has just lost.
    fn claims(&self, deficits: &[(Pool, Atoms)], moves: &Moves) -> BTreeMap<MarketId, Atoms> {
        let mut claims = BTreeMap::new();
        for &(pool, deficit) in deficits {
            let losses = self.stakes_in(pool).into_iter().map(|it| (it, -self.gain(it, moves)));
            let losses: Vec<_> = losses.filter(|(_, loss)| *loss > Atoms::ZERO).collect();
            let whole: Atoms = losses.iter().map(|it| it.1).sum();
            let mut caused = Split { amount: deficit.min(whole), whole };
            for (stake, loss) in losses {
                *claims.entry(self.stakes.key(stake).1).or_default() += caused.share(loss);
            }
        }
        claims
    }

    /// The most that each gain in these markets can give up, by market and then by account.
    fn bearable_gains(
        &self,
        markets: impl Iterator<Item = MarketId>,
        moves: &Moves,
    ) -> BTreeMap<MarketId, Vec<(StakeId, Atoms)>> {
        let mut gains = Vec::new();
        for holders in markets.flat_map(|it| self.holders(it).chunks(HINT_DISTANCE)) {
            self.stakes.prefetch_all(holders.iter().copied());
            for &stake in holders.iter().filter(|&&it| self.gain(it, moves) > Atoms::ZERO) {
                let (account, market) = self.stakes.key(stake);
                gains.push(((account, self.stakes.is_isolated(stake), market), stake));
            }
        }
        gains.sort_unstable_by_key(|it| it.0);
        let mut bearable = BTreeMap::<_, Vec<_>>::new();
        for gains in gains.chunk_by(|a, b| self.pool_of(a.1) == self.pool_of(b.1)) {
            // A gain that backs a hedge is not spare. Taking it would fail that pool too.
            let pool = self.pool_of(gains[0].1);
            let spare = self.standing(pool).above_maintenance() - self.doubt(pool).loss;
            let whole: Atoms = gains.iter().map(|it| self.gain(it.1, moves)).sum();
            let mut spare = Split { amount: spare.clamp(Atoms::ZERO, whole), whole };
            for &((.., market), stake) in gains {
                let share = spare.share(self.gain(stake, moves));
                bearable.entry(market).or_default().push((stake, share));
            }
        }
        bearable
    }

    /// Gives levies back, as far as the fund turns out not to need them: the book may have paid more
    /// than the mark, or a price may have returned. They are final once no pool has a deficit.
    pub(super) fn return_levies(&mut self, out: &mut Output) {
        if self.levies.is_empty() {
            return;
        }
        let deficits = self.deficits();
        let owed = |&(pool, deficit): &(Pool, Atoms)| {
            // A levy outlasts its position, and is then the cross pool's.
            let account = self.owner(pool);
            let pool_in = |market| {
                self.find_stake(account, market).map_or(Pool::Cross(account), |it| self.pool_of(it))
            };
            let levies = self.levies.range((account, MarketId(0))..=(account, MarketId(u16::MAX)));
            let paid = levies.filter(|(key, _)| pool_in(key.1) == pool).map(|(_, paid)| *paid);
            (deficit - paid.sum()).max(Atoms::ZERO)
        };
        let spare = self.venue.insurance - deficits.iter().map(owed).sum();
        if spare > Atoms::ZERO {
            let whole: Atoms = self.levies.values().copied().sum();
            let mut spare = Split { amount: spare.min(whole), whole };
            for ((account, market), paid) in self.levies.clone() {
                let stake = self.stake_id(account, market);
                self.charge(stake, -spare.share(paid), out);
            }
        }
        if deficits.is_empty() {
            self.forget_levies();
        }
    }

    fn charge(&mut self, stake: StakeId, amount: Atoms, out: &mut Output) {
        if amount != Atoms::ZERO {
            let key = self.stakes.key(stake);
            self.add_levy(key, amount);
            let is_held = self.position(stake).lots != 0;
            self.insure(
                if is_held { self.pool_of(stake) } else { Pool::Cross(key.0) },
                -amount,
                out,
            );
        }
    }

    /// Moves money from the fund to a pool, or back if negative.
    pub(super) fn insure(&mut self, pool: Pool, amount: Atoms, out: &mut Output) {
        self.add_collateral(pool, amount);
        self.venue.insurance -= amount;
        out.transfer(self.owner(pool), amount, TransferReason::Insurance);
    }

    /// What the moves gave a position.
    fn gain(&self, stake: StakeId, moves: &Moves) -> Atoms {
        let per_lot = moves[usize::from(self.stakes.key(stake).1.0)];
        Atoms(math::floor(per_lot * i128::from(self.position(stake).lots), MILLION))
    }
}
