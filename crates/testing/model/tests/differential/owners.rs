//! Histories in which owners manage and upgrade their programs, which wake themselves and use lasting grants.

use crate::generate::{Mix, World, first_key, history_with};
use kestrel_examples::probe::{self, Step};
use kestrel_types::*;

impl World {
    fn management(&mut self, program: AccountId) -> Manage {
        let (market, now) = (self.market().0, self.log.model.head().time);
        let market = self.chance(50).then_some(market);
        match self.range(0..20) {
            0..2 => Manage::Cancel(OrderRef::Id(self.amendment(program).client_id)),
            2 => Manage::CancelAll { market },
            3 => Manage::SetDeadMan { at: Some(now + Millis(self.pick(&[0, 1_500]))) },
            4..6 => Manage::Protect { market, protection: Some(self.protection().into()) },
            6..8 => Manage::Pause,
            8..11 => Manage::Resume,
            11 => Manage::HandOver(self.chance(90).then(|| self.account())),
            12 => Manage::SetDelay(Millis(self.pick(&[1_000, 2_000, 2_500, u64::MAX]))),
            13 => Manage::CallOff,
            _ => {
                let upgrade = probe::upgrade(self.range(0..3), &self.scheduling(1));
                let code = if self.chance(90) { upgrade.code } else { upgrade.code.slice(..100) };
                Manage::Announce(Upgrade { code, ..upgrade })
            }
        }
    }

    fn lasting_grant(&mut self) -> LastingGrant {
        let markets = (0..self.range(1..3)).map(|_| GrantedLots {
            market: self.market().0,
            buy: self.lots(),
            sell: self.lots(),
        });
        LastingGrant {
            markets: markets.collect(),
            until: self.log.model.head().time
                + Millis(self.pick(&[0, 1_500, 100_000, 100_000, 1 << 40])),
            spend: self.amount(),
            band: Ppm(self.pick(&[0, 10_000, 250_000, 250_000, 250_001])),
        }
    }

    fn scheduling(&mut self, depth: u32) -> Vec<Step> {
        let steps = (0..self.range(1..4)).map(|_| match self.range(0..6) {
            0 => probe::ownership(self.program()),
            1 => probe::take(self.trader(), Atoms(self.amount().0 / 4)).granted().handled(),
            2..4 if depth < 2 => {
                let at = self.log.model.head().time.0 + self.range(0..3_000);
                let (at, gas) = (
                    self.pick(&[0, at, at, u64::MAX]),
                    self.pick(&[0, 3_000, 60_000, 60_000, 1_000_001]),
                );
                probe::wake(self.range(0..3), Millis(at), gas, &self.scheduling(depth + 1)[..1])
                    .handled()
            }
            _ => {
                let order = self.order();
                let tif = self.pick(&[order.tif, TimeInForce::ImmediateOrCancel]);
                probe::orders(self.trader(), &[Op::place(Order { tif, ..order })])
                    .granted()
                    .handled()
            }
        });
        steps.collect()
    }

    pub fn owners_act(&mut self) {
        let (program, mut sender) = (self.program(), self.trader());
        let op = match self.range(0..20) {
            0 => {
                let delay = Millis(self.pick(&[999, 1_000, 1_000, 2_000]));
                self.log.admin(Admin::WaiveExits { program });
                return self.log.admin(Admin::SetUpgradeDelay(delay));
            }
            1..4 => {
                Op::Grant { program, grant: self.chance(85).then(|| self.lasting_grant().into()) }
            }
            kind @ 4..12 => {
                let mut call = probe::call(program, &self.scheduling(0), Grant::default());
                if kind == 4 {
                    call.target = Target::CopyWithDelay(program, Millis(1_000));
                }
                sender = AccountId(1);
                Op::Call(call.into())
            }
            _ => {
                if let Some(Reply::Ownership(it)) = self.log.model.query(&Query::Ownership(program))
                {
                    sender = it.owner.filter(|_| self.chance(90)).unwrap_or(sender);
                }
                self.management(program).of(program)
            }
        };
        let key = KeyId(first_key(sender).0 + u32::from(self.chance(10)));
        self.log.send(sender, key, vec![op]);
    }
}

#[test]
fn owners_upgrades_wake_ups_and_lasting_grants() {
    let mix = Mix { size: 1, admin: 1, extreme: 1, calls: 12, restores: 1 };
    let must_see = "Program:Paused Program:HandedOver Program:Delay Program:Upgraded Program:CalledOff Program:Granted
        Upgrading UnknownOrder WakeUp";
    crate::agree_on(|seed| history_with(World::owners_act, seed, mix), 0..80, must_see);
}
