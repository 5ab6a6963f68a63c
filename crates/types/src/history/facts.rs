//! What each event means to a restore that abandons it. See `docs/operators/backups.md`.
//!
//! This is the only such table. The notes of the last seconds, the founders and the replicas that join late all
//! read it. No match here has a wildcard, so a new event, memo or action cannot be missed.

use crate::*;

/// One thing that an event tells a restore.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fact {
    /// Money has moved for good. The event says how much, and under which reference.
    Money,
    /// A call has run this program, and may have deployed it.
    Called(AccountId),
    /// This account was opened.
    Opened(AccountId),
    /// An account was opened, and no record need show its number.
    OpenedEmpty,
    /// A sub-account was opened, of the master in the second place.
    SubAccount(AccountId, AccountId),
    /// A market was listed, with this number if the event has it.
    Listed(Option<MarketId>),
    /// A key of the event's account was revoked. [`Self::Barred`] follows, unless the rules are old.
    Revoked(KeyId),
    /// An account has lost this key for good.
    Barred(AccountId, PublicKey),
    /// A key's sessions may have run up to this one.
    Ahead(AccountId, KeyId, SessionId),
    /// Whether a right holds from now on.
    Right(Right, bool),
    /// A setting has this value from now on.
    Setting(Setting),
    /// An account got something else.
    Gain(Gain),
}

impl Event {
    /// Whether a restore needs to know of it, even before its block is recorded.
    #[inline]
    pub fn outlasts_a_restore(&self) -> bool {
        let mut outlasts = false;
        // Numbers jump at a restore, so no new account can get that of a program which it has missed.
        self.tell_facts(AccountId::VENUE, &mut |it| outlasts |= !matches!(it, Fact::Called(_)));
        outlasts
    }

    /// Gives all that it tells a restore, as an event of this account.
    #[inline]
    pub fn tell_facts(&self, account: AccountId, tell: &mut impl FnMut(Fact)) {
        use Event::*;
        match self {
            // Trading is abandoned.
            Placed { .. } | Cancelled { .. } | Replaced { .. } | Removed { .. } | Gone(_) => {}
            Filled(_) | FilledSoFar(_) | Triggered { .. } | Quoted { .. } | Frozen { .. } => {}
            Held { .. } | Turn(_) | Queued { .. } | Marked(_) | Balance(_) | Named(_) => {}
            // Nothing has happened, or another event tells what has.
            Done | Rejected { .. } | Declined { .. } | Proposed(_) | Approved(_) => {}
            Custody(_) | CustodyStep(_) | Unrecovered(_) => {}
            // The members and the rules are the backup's. No build reads the blocks of later rules.
            Lineup(_) | Unknown(_) => {}
            Transfer { reason, .. } if reason.is_told_alone() => tell(Fact::Money),
            Moved(it) if !it.repeat => tell(Fact::Money),
            Transfer { .. } | Moved(_) => {}
            Receipt(it) => it.program.iter().filter(|_| it.outcome.is_ok()).for_each(|it| {
                tell(Fact::Called(*it));
            }),
            AccountOpened(it) => tell(Fact::Opened(*it)),
            MarketListed(it) => tell(Fact::Listed(Some(*it))),
            KeyAdded(key) => tell(Fact::Gain(Gain::Key(account, *key))),
            KeyRevoked(key) => tell(Fact::Revoked(*key)),
            Administered(it) => it.tell_facts(tell),
            Memo(it) => tell(it.fact()),
            ProgramChanged(it) => it.tell_facts(account, tell),
            Closing(it) => tell(Fact::Gain(Gain::Closing(it.stage.headway(), it.terms.clone()))),
            Recovery(it) => {
                let KeyRecovery { account, key, .. } = it.recovery;
                tell(Fact::Gain(Gain::Recovery(it.stage.headway(), account, key)));
            }
        }
    }
}

impl TransferReason {
    /// Whether money moves for good this way, perhaps without an [`Event::Moved`].
    #[inline]
    fn is_told_alone(self) -> bool {
        use TransferReason::*;
        match self {
            Deposit | Withdrawal => true,
            WithdrawalRequested | WithdrawalVoided | DepositReversed => false,
            Transfer(_) | SubAccount(_) => false,
            // These are abandoned with the trades and the calls.
            Funding(_) | FundingPaid { .. } | Insurance | Program(_) | Gas => false,
            LiquidationFee(_) | LiquidationReward(_) => false,
        }
    }
}

impl Admin {
    /// The setting that it sets, if any.
    pub fn setting(&self) -> Option<Setting> {
        let mut setting = None;
        self.tell_facts(&mut |fact| {
            if let Fact::Setting(it) = fact {
                setting = Some(it);
            }
        });
        setting
    }

    #[inline(never)]
    fn tell_facts(&self, tell: &mut dyn FnMut(Fact)) {
        use Admin::*;
        let mut set = |it| tell(Fact::Setting(it));
        match *self {
            SetLimits(it) => set(Setting::Limits(it)),
            SetGuards(it) => set(Setting::Guards(it)),
            SetFeeTiers(ref it) => set(Setting::FeeTiers(it.clone())),
            SetSafeguards(it) => set(Setting::Safeguards(it)),
            SetUpgradeDelay(it) => set(Setting::UpgradeDelay(it)),
            SetRecoveryDelay(it) => set(Setting::RecoveryDelay(it)),
            SetFeeTier { account, tier } => set(Setting::FeeTier(account, tier)),
            SetAccountCeilings { account, ceilings } => set(Setting::Ceilings(account, ceilings)),
            KeepFirmLimits { scope, ref limits } => set(Setting::Firm(scope, limits.clone())),
            SetTerms { market, terms } => set(Setting::Terms(market, terms)),
            SetPositionCap { market, value } => set(Setting::PositionCap(market, value)),
            HoldTakers { market, holds } => set(Setting::HoldsTakers(market, holds)),
            SetAccountLimits { account, limits } => {
                set(Setting::AccountLimits(account, limits));
                tell(Fact::Right(Right::OwnLimits(account), limits != AccountLimits::default()));
            }

            SetStatus { market, status } => tell_rights(Right::of_market(market, status), tell),
            SettleMarket { market, .. } => {
                tell_rights(Right::of_market(market, MarketStatus::Settled), tell);
            }
            SetOperator { key, ref roles } => tell_rights(Right::of_operator(key, roles), tell),
            SetAccountStatus { account, status } => {
                let spared = |it| (Right::Unrestricted(account, it), status < it);
                tell_rights(AccountStatus::RESTRICTIONS.map(spared), tell);
            }
            PauseProgram { program, paused } => tell(Fact::Right(Right::Run(program), !paused)),
            SetTwoStepWithdrawals { on } => tell(Fact::Right(Right::OneStepWithdrawals, !on)),

            OpenAccount { deposit: Atoms::ZERO, .. } => tell(Fact::OpenedEmpty),
            ListMarket { .. } => tell(Fact::Listed(None)),
            FundInsurance(_) | WithdrawFees(_) => tell(Fact::Money),
            // The account's own events tell of these.
            OpenAccount { .. } | Deposit { .. } | GrantOwner { .. } | GrantReader { .. } => {}
            Recover { .. } | CancelRecovery { .. } | CloseAccount(_) => {}
            // These are told as the action that they come to.
            Amend(_) | Approve(_) => {}
            // A restore holds withdrawals, ends proposals and upgrades, and has the backup's orders.
            HoldWithdrawals { .. } | Retract(_) | WaiveExits { .. } | CancelOrders { .. } => {}
        }
    }
}

fn tell_rights(all: impl IntoIterator<Item = (Right, bool)>, tell: &mut dyn FnMut(Fact)) {
    all.into_iter().for_each(|(right, holds)| tell(Fact::Right(right, holds)));
}

impl Memo {
    fn fact(&self) -> Fact {
        match *self {
            Self::Viewer { account, viewer, sees } => {
                Fact::Right(Right::View { account, viewer }, sees)
            }
            Self::Permit { account, permission, allowed } => {
                Fact::Right(Right::Permitted(account, permission), allowed)
            }
            Self::AgentEnd { account, agent, until } => {
                Fact::Right(Right::Outlast { account, agent, until }, false)
            }
            Self::Ahead { account, key, until } => Fact::Ahead(account, key, until),
            Self::Revoked { account, public, .. } => Fact::Barred(account, public),
            Self::SubAccount { account, master } => Fact::SubAccount(account, master),
            Self::FirmLimits { scope, ref limits } => {
                Fact::Setting(Setting::Firm(scope, limits.clone()))
            }
        }
    }
}

impl ProgramChanged {
    #[inline(never)]
    fn tell_facts(&self, account: AccountId, tell: &mut dyn FnMut(Fact)) {
        use ProgramChange::*;
        let program = self.program;
        let own = |owner| Right::Own { program, owner };
        // Several accounts are told of a change, and the venue's copies are in order.
        let mut right = |it, holds| {
            if account == AccountId::VENUE {
                tell(Fact::Right(it, holds));
            }
        };
        match self.change {
            Paused(paused) => right(Right::Unpaused(program), !paused),
            Delay(delay) => right(Right::UpgradeSooner { program, delay }, false),
            HandedOver(heir) => {
                right(own(self.by), false);
                heir.into_iter().for_each(|heir| right(own(heir), true));
            }
            Upgraded(code) => tell(Fact::Gain(Gain::Code(program, code))),
            // A restore ends every upgrade that is under way, and every lasting grant.
            Announced(_) | Queued(_) | CalledOff | Granted(_) => {}
        }
    }
}

impl ClosingStage {
    fn headway(self) -> Headway {
        match self {
            Self::WindingDown | Self::Stuck(_) | Self::Paying => Headway::UnderWay,
            Self::Closed => Headway::Done,
            Self::Stopped => Headway::Stopped,
        }
    }
}

impl RecoveryStage {
    fn headway(self) -> Headway {
        match self {
            Self::Begun => Headway::UnderWay,
            Self::Completed => Headway::Done,
            Self::Vetoed | Self::Cancelled => Headway::Stopped,
        }
    }
}
