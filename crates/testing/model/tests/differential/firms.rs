//! Histories in which firms block and limit their own accounts.

use crate::generate::{Mix, World, first_key, history_with};
use crate::script::{Step, key};
use kestrel_types::*;

impl World {
    /// Limits that the usual orders and positions come near.
    fn firm_change(&mut self) -> FirmChange {
        let most = Atoms(self.amount().0.saturating_mul(self.pick(&[1, 4, 10, 30])));
        match self.range(0..10) {
            0..4 => FirmChange::Blocked(self.chance(25)),
            4 | 5 => FirmChange::OrderMax(self.chance(50).then_some(most)),
            6..9 => FirmChange::PositionMax(self.chance(80).then_some(most)),
            _ => {
                let markets = (0..self.range(0..4)).map(|_| self.market().0).collect();
                FirmChange::Markets(self.chance(40).then_some(markets))
            }
        }
    }

    pub fn firms_act(&mut self) {
        let who = self.trader();
        let mut accounts = vec![None, None, Some(who), Some(self.account())];
        if let Some(Reply::Profile(profile)) = self.log.model.query(&Query::Profile(who)) {
            accounts.extend(profile.sub_accounts.iter().map(|it| Some(it.0)));
        }
        // Another key may be a trader's, a risk key, or none.
        let sender = KeyId(first_key(who).0 + self.pick(&[0, 0, 0, 0, 1, 2, 3]));
        match self.range(0..30) {
            0 => {
                let grant = KeyGrant { key: key(self.range(20..23)), role: Role::Risk };
                self.log.send(who, first_key(who), vec![Op::AddKey(grant.into())]);
            }
            1 => {
                let (sub_account, amount) = (self.log.model.next_account(), self.amount());
                let funds = Funds::SubAccountTransfer { sub_account, amount };
                let movement = Movement { reference: self.reference(), funds };
                let opening = Op::OpenSubAccount(self.pick(&["a", "b"]).into());
                self.log.send(who, first_key(who), vec![opening, Op::Move(movement.into())]);
                self.traders
                    .extend((self.log.model.next_account() != sub_account).then_some(sub_account));
            }
            2 => self.log.send(who, sender, vec![Op::CancelAll { market: None }]),
            3..20 => {
                let count = self.pick(&[1, 1, 1, 1, 1, 2, 3]);
                let changes =
                    (0..self.or_extreme(count, &[0, 5])).map(|_| self.firm_change()).collect();
                let account = self.pick(&accounts);
                self.log.send(who, sender, vec![Op::SetFirmLimits { account, changes }]);
            }
            _ => {}
        }
    }
}

fn keep_limits_in_restore(step: &mut Step, seed: u64) {
    let Step::Restore(restore) = step else { return };
    let account = AccountId(1 + seed as u32 % 5);
    let scope = [FirmScope::Account, FirmScope::Family][seed as usize % 2](account);
    let markets = Some([MarketId(1)].into());
    let limits = FirmLimits { is_blocked: seed.is_multiple_of(3), markets, ..<_>::default() };
    restore.ops.push((AccountId::VENUE, Op::Admin(Admin::KeepFirmLimits { scope, limits }.into())));
}

/// Late replicas tell of settings and closings, after the first restore. A leader logs that just before a close.
fn tell_late(steps: &mut Vec<Step>, seed: u64) {
    let Some(first) = steps.iter().position(|it| matches!(it, Step::Restore(_))) else { return };
    let settings = steps[..first].iter().filter_map(|step| match step {
        Step::Request(it) => it.ops.iter().find_map(|op| match op {
            Op::Admin(admin) => admin.setting(),
            _ => None,
        }),
        _ => None,
    });
    let settings = Vec::from_iter(settings.map(Admin::from));
    let places = (first..steps.len()).filter(|it| matches!(steps[*it], Step::Close { .. }));
    for (n, place) in (seed..).zip(Vec::from_iter(places.step_by(2).take(8)).into_iter().rev()) {
        let block = BlockId { number: BlockNumber(1 << (20 + n % 3)), lane: Lane::Fast };
        let (at, account) = ((HistoryId::ORIGINAL, block), AccountId(1 + n as u32 % 7));
        let scope = [FirmScope::Account, FirmScope::Family][n as usize % 2](account);
        let (is_blocked, order_max) = (n % 3 == 0, Some(Atoms(1 << (20 + n % 20))));
        let limits = FirmLimits { is_blocked, order_max, ..<_>::default() };
        let destination = "DE02".parse().unwrap();
        let closing = Admin::CloseAccount(ClosingTerms { account, destination, slippage: Ppm(0) });
        let actions = settings.iter().skip(n as usize % 3).step_by(3).cloned();
        let actions = actions.chain([Admin::KeepFirmLimits { scope, limits }, closing]);
        let amends = Amends { actions: actions.map(|it| (at, it)).collect(), ..Amends::default() };
        steps.insert(place, Step::Addendum(amends.into()));
    }
}

#[test]
fn kill_switches_and_firms_limits() {
    let mix = Mix { size: 1, admin: 2, extreme: 1, calls: 6, restores: 1 };
    let history = |seed: u64| {
        // 108 meets `known_an_isolated_pool_lacks_initial_margin_for_an_order_after_a_wild_price`.
        let mut steps = history_with(World::firms_act, seed + u64::from(seed >= 108), mix);
        match seed % 8 {
            _ if seed >= 125 => steps.insert(steps.len() / 3, Step::Activate(Rules(7))),
            _ if seed >= 100 => tell_late(&mut steps, seed),
            0 => steps.insert(0, Step::ShrinkBudgets(1 + (seed % 9) as u16)),
            1 => steps.insert(steps.len() / 3, Step::Activate(Rules(6))),
            _ => steps.iter_mut().for_each(|step| keep_limits_in_restore(step, seed)),
        }
        steps
    };
    let must_see = "Blocked MarketNotAllowed OrderTooLarge PositionLimit Removed:Firm Held:Firm Memo:FirmLimits
        Admin:KeepFirmLimits Liquidated Triggered CallTraded";
    crate::agree_on(history, 0..137, must_see);
}

#[test]
fn kill_switches_and_firms_limits_of_rules_7_hold_on() {
    let mix = Mix { size: 1, admin: 2, extreme: 1, calls: 6, restores: 1 };
    let history = |seed| {
        let mut steps = history_with(World::firms_act, seed, mix);
        steps.insert(steps.len() / 2, Step::Activate(Rules(7)));
        steps
    };
    crate::agree_on(history, 0..20, "Blocked Removed:Firm");
}
