//! Random acts of the operator, and changes of keys.

use crate::generate::World;
use crate::script::key;
use kestrel_types::*;

impl World {
    pub fn guards(&mut self) -> Admin {
        let jump = self.pick(&[250_000, 250_000, 60_000]);
        let (wait, band) = (self.pick(&[0, 200, 400, 1_500]), self.pick(&[400_000, 20_000]));
        let depth = self.amount();
        Admin::SetGuards(Guards {
            jump: Ppm(self.or_extreme(jump, &[9_999, i32::MAX])),
            jump_wait: Millis(self.or_extreme(wait, &[60_000, u64::MAX])),
            doubt: Ppm(self.pick(&[250_000, 10_000, 900_000])),
            tolerance: Ppm(self.or_extreme(20_000, &[-1, 0, jump + 1])),
            band: Ppm(self.or_extreme(band, &[0, i32::MAX])),
            funding_depth: self.pick(&[Atoms(1), depth, Atoms(depth.0.saturating_mul(8))]),
        })
    }

    fn public_key(&mut self) -> PublicKey {
        let number = self.range(2..6);
        self.pick(&[key(number), PublicKey::Address([number; 20])])
    }

    pub fn privileged_op(&mut self) -> Op {
        let role =
            self.pick(&[Role::Owner, Role::Trader, Role::Trader, Role::Oracle, Role::Reader]);
        match self.range(0..10) {
            8.. => self.permit(),
            0..4 => Op::AddKey(KeyGrant { key: self.public_key(), role }.into()),
            4..6 => Op::RevokeKey(KeyId(self.range(0..3))),
            6 => self.prices(),
            _ => Op::Admin(self.admin().into()),
        }
    }

    /// Often a new account that only an address owns.
    fn grantee(&mut self) -> AccountId {
        if self.chance(50) {
            return self.account();
        }
        let (account, owners) = (self.log.model.next_account(), vec![PublicKey::Address([2; 20])]);
        self.log.admin(Admin::OpenAccount { owners, deposit: Atoms::ZERO });
        account
    }

    pub fn permit(&mut self) -> Op {
        let permission = match self.programs.is_empty() || self.chance(20) {
            true => self.pick(&[Permission::UnboundActions, Permission::TraderCalls(AccountId(1))]),
            false => Permission::TraderCalls(self.program()),
        };
        Op::Permit { permission, allowed: self.chance(50) }
    }

    fn terms(&mut self) -> MarketTerms {
        let (leverage_max, maintenance) =
            self.pick(&[(20, 30_000), (20, 50_000), (50, 10_000), (10, 70_001)]);
        let (maker_fee, taker_fee) =
            self.pick(&[(100, 400), (0, 0), (-333, 777), (20_000, 30_000)]);
        let position_max = self.pick(&[1 << 40, 1 << 40, 1 << 40, 30 * self.scale]);
        MarketTerms {
            leverage_max: self.or_extreme(leverage_max, &[0, 1, u16::MAX]),
            maintenance: Ppm(self.or_extreme(maintenance, &[0, i32::MAX, i32::MIN])),
            backstop: Ppm(maintenance / self.pick(&[1, 2, 10])),
            liquidation_fee: Ppm(self.pick(&[0, 5_000, 100_000])),
            maker_fee: Ppm(self.or_extreme(maker_fee, &[-taker_fee, -taker_fee - 1, 100_001])),
            taker_fee: Ppm(self.or_extreme(taker_fee, &[-1, 100_000, i32::MIN])),
            position_max: Lots(self.or_extreme(position_max, &[0, 1, (1 << 40) + 1])),
        }
    }

    pub fn fee_tiers(&mut self) -> Admin {
        let count = self.range(1..4);
        let tiers = (0..self.or_extreme(count, &[0, 31, 32])).map(|_| {
            let rates = self.pick(&[(50, 350), (-100, 300), (-250, 250), (10_000, 15_000)]);
            let (maker, taker) =
                self.or_extreme(rates, &[(0, 0), (i32::MIN, 0), (0, -1), (0, 100_001)]);
            FeeRates { maker: Ppm(maker), taker: Ppm(taker) }
        });
        Admin::SetFeeTiers(tiers.collect())
    }

    pub fn listing(&mut self) -> Admin {
        let count = self.markets().len();
        let names = [
            "",
            "M0",
            "m0",
            "M-O",
            "Ml",
            "7",
            "-M",
            "two words",
            "é",
            "abcdefghijklmnopqrstuvwxyz0123456",
        ]
        .map(String::from);
        let name = self.or_extreme(format!("M{count}"), &names);
        // The first market sets the scale of amounts, so the others stay near it.
        let (mark, tick_value) = match self.markets().first() {
            Some(first) => (first.mark.0, first.spec.tick_value),
            None if self.scale > 1 => self.pick(&[(90_000, 1_000_000_000), (4_000_000_000, 1)]),
            None => self.pick(&[
                (100, 1),
                (100, 70_000),
                (1_000, 3_001),
                (100_000, 10),
                (100_000, 1_000),
            ]),
        };
        let tick_value = self.or_extreme(tick_value, &[0, u32::MAX]);
        let spec = MarketSpec {
            name,
            tick_value,
            lot_decimals: self.or_extreme(2, &[19]),
            terms: self.terms(),
        };
        Admin::ListMarket { spec, mark: self.near(mark, -300, 0) }
    }

    /// An action, of which one that sets settings sometimes names only a few.
    pub fn admin(&mut self) -> Admin {
        let whole = self.whole_action();
        if self.chance(60) {
            return whole;
        }
        let [a, b] = [(); 2].map(|()| self.chance(60));
        Admin::Amend(match whole {
            Admin::SetTerms { market, terms } => {
                let leverage_max = a.then_some(terms.leverage_max);
                let taker_fee = b.then_some(terms.taker_fee);
                let terms = SomeTerms { leverage_max, taker_fee, ..Default::default() };
                Amendment::Terms { market, terms }
            }
            Admin::SetLimits(it) => Amendment::Limits(SomeLimits {
                open_orders_max: a.then_some(it.open_orders_max),
                price_age_max: b.then_some(it.price_age_max),
                ..Default::default()
            }),
            Admin::SetGuards(it) => Amendment::Guards(SomeGuards {
                jump: a.then_some(it.jump),
                band: b.then_some(it.band),
                ..Default::default()
            }),
            Admin::SetAccountLimits { account, limits } => {
                let open_orders_max = a.then_some(limits.open_orders_max);
                let ops_per_block_max = b.then_some(limits.ops_per_block_max);
                let limits = SomeAccountLimits { open_orders_max, ops_per_block_max };
                Amendment::AccountLimits { account, limits }
            }
            other => return other,
        })
    }

    fn whole_action(&mut self) -> Admin {
        use MarketStatus::*;
        let (market, mark) = self.market();
        match self.range(0..39) {
            38 => self.fee_tiers(),
            36.. => Admin::SetFeeTier { account: self.account(), tier: FeeTier(self.range(0..4)) },
            35 => Admin::HoldWithdrawals { held: self.chance(40) },
            33.. => Admin::GrantReader { account: self.grantee(), key: self.public_key() },
            31.. => Admin::GrantOwner { account: self.grantee(), key: self.public_key() },
            30 => {
                let [open_orders_max, ops_per_block_max] =
                    [(); 2].map(|()| self.pick(&[0, 6, 5_000]));
                let limits = AccountLimits { open_orders_max, ops_per_block_max };
                Admin::SetAccountLimits { account: self.account(), limits }
            }
            28.. => Admin::HoldTakers { market, holds: self.chance(50) },
            26.. => {
                let value = Atoms(self.amount().0.saturating_mul(self.pick(&[10, 1_000])));
                Admin::SetPositionCap { market, value }
            }
            24.. => Admin::WithdrawFees(Atoms(self.amount().0 / self.pick(&[1, 100, 10_000]))),
            0..6 => Admin::Deposit { account: self.account(), amount: self.amount() },
            6..8 => Admin::FundInsurance(self.amount()),
            8..10 => self.listing(),
            10..15 if self.chance(50) => Admin::SetStatus {
                market,
                status: self.pick(&[Open, Open, Open, CancelOnly, Halted, Settled]),
            },
            15 if self.chance(50) => {
                Admin::SettleMarket { market, price: self.near(mark, -200, 200) }
            }
            16..19 => Admin::SetTerms { market, terms: self.terms() },
            19..21 => {
                let owners = (0..self.range(0..3)).map(|_| self.public_key()).collect();
                Admin::OpenAccount { owners, deposit: self.amount() }
            }
            21 => self.guards(),
            _ => Admin::SetLimits(Limits {
                open_orders_max: self.pick(&[0, 4, 1_000, u32::MAX]),
                ops_per_block_max: self.pick(&[3, 1_000, 1_000, 1_000, u32::MAX]),
                price_age_max: Millis(self.pick(&[150, 5_000, u64::MAX])),
                funding_interval: Millis(self.pick(&[999, 1_000, 1_700, 60_000, u64::MAX])),
            }),
        }
    }
}
