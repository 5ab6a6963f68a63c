//! The version of the rules, and every way in which versions differ.
//!
//! An entry runs under the rules in force at its place in the log, so a stored log always replays
//! to the same state. Code never compares versions: it asks one of the named gates here.

use crate::call::Target;
use crate::op::{Admin, Op};
use serde::{Deserialize, Serialize};

/// A version of all that decides what executing an entry gives, gas prices included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Rules(pub u32);

impl Rules {
    /// What a log runs under until its first [`crate::Entry::Activate`].
    pub const FIRST: Self = Self(1);
    /// The newest that this build can execute.
    pub const NEWEST: Self = Self(8);

    /// Those of the last release, and the oldest under which a venue takes requests. Older ones only replay.
    pub const OLDEST_SERVED: Self = Self(Self::NEWEST.0 - 1);

    /// Every version that this build can execute, oldest first.
    pub fn supported() -> impl Iterator<Item = Self> {
        (Self::FIRST.0..=Self::NEWEST.0).map(Self)
    }

    /// Their place among [`Rules::supported`].
    pub fn place(self) -> usize {
        (self.0 - Self::FIRST.0) as usize
    }

    /// These rules, if this build can execute them.
    pub fn check(self) -> Result<Self, Unsupported> {
        self.check_up_to(Self::NEWEST)
    }

    /// These rules, if a build whose newest are `newest` can execute them.
    pub fn check_up_to(self, newest: Self) -> Result<Self, Unsupported> {
        let known = (Self::FIRST..=newest).contains(&self);
        known.then_some(self).ok_or(Unsupported::Rules { active: self, newest })
    }

    /// The first rules that have all of these operations. Until they are in force, gateways refuse
    /// the request and leaders keep it out of the log, where an older build could not decode it.
    pub fn needed_for(ops: &[Op]) -> Self {
        let is_longer_by_its_lease =
            ops.len() > crate::REQUEST_OPS_MAX && !crate::Request::is_too_long(ops);
        let least = if is_longer_by_its_lease { Self(6) } else { Self::FIRST };
        ops.iter().map(Self::first_with).fold(least, Self::max)
    }

    /// There is no wildcard, so that a new operation cannot be forgotten. A new variant of a type
    /// inside an old operation needs an arm too.
    fn first_with(op: &Op) -> Self {
        match op {
            Op::Call(call) => call.target.first_rules(),
            Op::Manage { .. } | Op::Grant { .. } => Self::FIRST_WITH_OWNERS,
            Op::Place { .. }
            | Op::Cancel(_)
            | Op::Replace { .. }
            | Op::CancelAll { .. }
            | Op::SetDeadMan { .. }
            | Op::SetLeverage { .. }
            | Op::AdjustIsolated { .. }
            | Op::Withdraw(_)
            | Op::RevokeKey(_)
            | Op::SetPrices(_) => Self::FIRST,
            Op::AddKey(grant) if grant.role == crate::Role::Reader => Self::FIRST_WITH_PRIVACY,
            Op::AddKey(grant) if grant.role == crate::Role::Risk => Self::FIRST_WITH_FIRM_LIMITS,
            Op::AddKey(_) => Self::FIRST,
            Op::Move(it) if it.funds.needs_reference() => Self::FIRST_WITH_SUB_ACCOUNTS,
            Op::OpenSubAccount(_) | Op::ApproveAgent(_) => Self::FIRST_WITH_SUB_ACCOUNTS,
            Op::Move(_) => Self::FIRST_WITH_REFERENCES,
            Op::Modify(_) => Self::FIRST_WITH_MODIFY,
            Op::SetViewer { .. } => Self::FIRST_WITH_PRIVACY,
            Op::ExpireCall { .. } => Self::FIRST_WITH_STAYS,
            Op::Quote(_)
            | Op::Protect { .. }
            | Op::CancelOnDisconnect(_)
            | Op::Disconnect { .. } => Self::FIRST_FOR_MAKERS,
            Op::ReserveMemory { .. } => Self::FIRST_WITH_DEPOSITS,
            Op::Permit { .. } => Self::FIRST_WITH_PERMISSIONS,
            Op::VetoRecovery => Self::FIRST_WITH_RECOVERIES,
            Op::Name(_) => Self::FIRST_WITH_NAMES,
            Op::Bracket(_) | Op::Supersede(_) => Self::FIRST_WITH_BRACKETS,
            Op::SetFirmLimits { .. } => Self::FIRST_WITH_FIRM_LIMITS,
            Op::Admin(admin) => match **admin {
                Admin::WithdrawFees(_) => Self::FIRST_WITH_REFERENCES,
                Admin::OpenAccount { .. }
                | Admin::Deposit { .. }
                | Admin::FundInsurance(_)
                | Admin::ListMarket { .. }
                | Admin::SetStatus { .. }
                | Admin::SettleMarket { .. }
                | Admin::SetTerms { .. }
                | Admin::SetLimits(_) => Self::FIRST,
                Admin::PauseProgram { .. } => Self::FIRST_WITH_STAYS,
                Admin::SetUpgradeDelay(_) => Self::FIRST_WITH_OWNERS,
                Admin::CloseAccount(_) => Self::FIRST_WITH_CLOSINGS,
                Admin::Recover { .. }
                | Admin::CancelRecovery { .. }
                | Admin::SetRecoveryDelay(_) => Self::FIRST_WITH_RECOVERIES,
                Admin::WaiveExits { .. } => Self(6),
                Admin::KeepFirmLimits { .. } => Self::FIRST_WITH_FIRM_LIMITS,
                Admin::Amend(crate::Amendment::Ceilings { .. }) => Self(6),
                Admin::Amend(_) => Self(4),
                Admin::SetGuards(_) => Self::FIRST_WITH_GUARDS,
                Admin::SetPositionCap { .. } => Self::FIRST_WITH_CAPS,
                Admin::HoldTakers { .. } | Admin::SetAccountLimits { .. } => Self::FIRST_FOR_MAKERS,
                Admin::SetTwoStepWithdrawals { .. }
                | Admin::SetAccountStatus { .. }
                | Admin::CancelOrders { .. }
                | Admin::SetAccountCeilings { .. } => Self::FIRST_WITH_SUB_ACCOUNTS,
                Admin::GrantOwner { .. } => Self::FIRST_WITH_AMENDS,
                Admin::GrantReader { .. } => Self::FIRST_WITH_PERMISSIONS,
                Admin::HoldWithdrawals { .. } => Self::FIRST_WITH_HOLDS,
                Admin::SetFeeTiers(_) | Admin::SetFeeTier { .. } => Self::FIRST_WITH_TIERS,
                Admin::SetOperator { .. }
                | Admin::SetSafeguards(_)
                | Admin::Approve(_)
                | Admin::Retract(_) => Self::FIRST_WITH_ROLES,
            },
        }
    }
}

impl Target {
    /// The first rules that have it.
    pub fn first_rules(&self) -> Rules {
        match self {
            Self::Program(_) | Self::Deploy(_) | Self::DeployCopy(_) => Rules::FIRST,
            Self::DeployWithDelay(..) | Self::CopyWithDelay(..) | Self::Upgrade(..) => {
                Rules::FIRST_WITH_OWNERS
            }
        }
    }
}

/// The gates. Each says what is so since a version; its other branch only replays stored logs.
impl Rules {
    const FIRST_WITH_REFERENCES: Self = Self(2);
    const FIRST_WITH_GUARDS: Self = Self(2);
    const FIRST_WITH_PRIVACY: Self = Self(3);
    const FIRST_WITH_MODIFY: Self = Self(3);
    const FIRST_WITH_STAYS: Self = Self(3);
    const FIRST_WITH_CAPS: Self = Self(4);
    const FIRST_FOR_MAKERS: Self = Self(4);
    const FIRST_WITH_DEPOSITS: Self = Self(4);
    const FIRST_WITH_AMENDS: Self = Self(4);
    const FIRST_WITH_BRACKETS: Self = Self(5);
    const FIRST_WITH_TIERS: Self = Self(5);
    const FIRST_WITH_ROLES: Self = Self(5);
    const FIRST_WITH_OWNERS: Self = Self(5);
    const FIRST_WITH_SUB_ACCOUNTS: Self = Self(5);
    const FIRST_WITH_RECOVERIES: Self = Self(7);
    const FIRST_WITH_CLOSINGS: Self = Self(7);
    const FIRST_WITH_NAMES: Self = Self(8);
    const FIRST_WITH_PERMISSIONS: Self = Self(5);
    const FIRST_WITH_HOLDS: Self = Self(5);
    const FIRST_WITH_FIRM_LIMITS: Self = Self(7);

    /// A firm has a kill switch, [limits](crate::FirmLimits) of its own, and [keys](crate::Role::Risk) that set them.
    pub fn has_firm_limits(self) -> bool {
        self >= Self::FIRST_WITH_FIRM_LIMITS
    }

    /// A [restore](crate::Entry::Restore) holds withdrawals, takes paid ones again, and begins a new
    /// [`crate::Generation`] of numbers. Before, money could leave at once, and numbers went on in turn.
    pub fn holds_withdrawals(self) -> bool {
        self >= Self::FIRST_WITH_HOLDS
    }

    /// The operator's movements that a restore carries over count towards keys' daily totals.
    pub fn counts_what_is_carried_over(self) -> bool {
        self >= Self(6)
    }

    /// The insurance fund pays for withdrawn fees that a restored venue lacks. Before, the fees went negative.
    pub fn insures_lacking_fees(self) -> bool {
        self >= Self(6)
    }

    /// A restore tells custody of no confirmation, void or reversal a second time, and of nothing but deposits
    /// from its backup's last entries.
    pub fn tells_custody_once(self) -> bool {
        self >= Self(6)
    }

    /// A debt from a restore binds all its customer's accounts and programs, and a debtor may fetch money out of
    /// a program. Before, it bound one account, which could give programs away but make no call.
    pub fn debts_bind_customers(self) -> bool {
        self >= Self(6)
    }

    /// A reduce-only stop waits while what its account owes keeps it from trading. Before, it was removed.
    pub fn keeps_debtors_stops(self) -> bool {
        self >= Self(6)
    }

    /// No abandoned change undoes a later decision, revokes the last operator, or leaves a resumed program
    /// paused and without an owner.
    pub fn amends_lock_nobody_out(self) -> bool {
        self >= Self(6)
    }

    /// A step back of the time marks every market and begins a round of balances, as a midnight does. So all accounts'
    /// records agree on where a day began.
    pub fn marks_steps_back(self) -> bool {
        self >= Self(8)
    }

    /// A replica that joins late carries [stricter settings and closings](crate::Amends::actions) over, as the founders
    /// of a restore do. Before, it only listed them.
    pub fn carries_settings_late(self) -> bool {
        self >= Self(8)
    }

    /// A restore [branches](crate::Entry::Branch) off at the last block that is sure, and shuts out
    /// every older session. Before, it forked at the log's end, and shut out only nonces.
    pub fn amends_restores(self) -> bool {
        self >= Self::FIRST_WITH_AMENDS
    }

    /// Accounts have [permissions](crate::Permission). Before, a trader's call could write any
    /// program's storage, and so give away a holding there.
    pub fn has_permissions(self) -> bool {
        self >= Self::FIRST_WITH_PERMISSIONS
    }

    /// Accounts have a [profile](crate::AccountProfile) and can transfer money, and withdrawals can be in two steps.
    pub fn has_sub_accounts(self) -> bool {
        self >= Self::FIRST_WITH_SUB_ACCOUNTS
    }

    /// A transfer arrives at its place in the log. Before, its money was in neither account until the close.
    pub fn credits_transfers_at_once(self) -> bool {
        self >= Self(6)
    }

    /// An account keeps, or can be given, an owner who can log on. Before, an address counted as
    /// one, although it can change no keys.
    pub fn needs_native_owners(self) -> bool {
        self >= Self::FIRST_WITH_PERMISSIONS
    }

    /// A key of a master is refused unless each sub-account can take it, and a sub-account cannot seem to
    /// revoke what it has from its master. Before, such changes were acknowledged and dropped.
    pub fn checks_keys_of_families(self) -> bool {
        self >= Self(6)
    }

    /// A grant or an upgrade ends with the key that gave it, a restricted owner's upgrade waits, and an agent
    /// ends at the close that reaches its time. Before, each was checked only when it was set up, or a close late.
    pub fn ends_lapsed_rights(self) -> bool {
        self >= Self(6)
    }

    /// An upgrade's delay stands still for a user who cannot leave. Before, only for what kept all of them in.
    pub fn waits_for_users(self) -> bool {
        self >= Self(6)
    }

    /// A revoked key's held orders and queued calls do not run. Before, they traded and spent after the revocation.
    pub fn stops_revoked_keys(self) -> bool {
        self >= Self(6)
    }

    /// Every replica answers [`crate::Among::Signed`].
    pub fn finds_used_nonces(self) -> bool {
        self >= Self(6)
    }

    /// A change of the safeguards ends the proposals to change them, and half of the venue's keys are kept
    /// for full keys to add. Before, an old proposal undid a later change, and one role could use up all keys.
    pub fn guards_operators_changes(self) -> bool {
        self >= Self(6)
    }

    /// Operators' keys have [roles](crate::OperatorRole) and safeguards. Before, each could do everything alone.
    pub fn has_operator_roles(self) -> bool {
        self >= Self::FIRST_WITH_ROLES
    }

    /// A reversal adds what it recovered to its key's daily total. Before, it added all that it tried for.
    pub fn counts_what_is_recovered(self) -> bool {
        self >= Self(6)
    }

    /// There are [fee tiers](crate::FeesInfo).
    pub fn has_fee_tiers(self) -> bool {
        self >= Self::FIRST_WITH_TIERS
    }

    /// Records may move to a cheaper store. Before, a replica may go back to a release that knows of none.
    pub fn moves_records(self) -> bool {
        self >= Self(4)
    }

    /// Programs' memory needs a deposit beyond a free share. Before, gas alone bought it for good.
    pub fn counts_memory(self) -> bool {
        self >= Self::FIRST_WITH_DEPOSITS
    }

    /// A sender's price of gas rises with its own calls in the queue, and only its own late gas has a
    /// bound. Before, one sender could hold up all calls for many seconds at the lowest price.
    pub fn prices_floods(self) -> bool {
        self >= Self(4)
    }

    /// A master and its sub-accounts have one part of the call queue, of memory and of the places for upgrades,
    /// and customers share the room for wake-ups equally. Before, each account had its own.
    pub fn gives_quotas_to_customers(self) -> bool {
        self >= Self(6)
    }

    /// A customer has an allowance of the changes that cost nothing and are recorded for good.
    pub fn bounds_free_records(self) -> bool {
        self >= Self(6)
    }

    /// There are held takers, mass quotes, maker protection and cancel on disconnect.
    pub fn serves_makers(self) -> bool {
        self >= Self::FIRST_FOR_MAKERS
    }

    /// An empty ladder cancels every quote in its market. Before, it left those that were not post-only.
    pub fn empties_ladders_of_all_quotes(self) -> bool {
        self >= Self(6)
    }

    /// Only a taking order waits for the close, as a live order, and the digest of fills ignores their order.
    /// Before, its whole request waited, with its session's later ones.
    pub fn holds_orders(self) -> bool {
        self >= Self(5)
    }

    /// A held isolated order borrows its margin as it arrives. Before, each counted on the same free money,
    /// and could then rest without any.
    pub fn backs_held_orders(self) -> bool {
        self >= Self(6)
    }

    /// No replace of a resting post-only order is held. Before, one that reached only pending cancels was, and could
    /// then be refused when its original had gone.
    pub fn keeps_refused_originals(self) -> bool {
        self >= Self(6)
    }

    /// A held order that is only made smaller keeps its turn. Before, it went behind the others, and its own exits.
    pub fn keeps_turns(self) -> bool {
        self >= Self(6)
    }

    /// Such an order also keeps its id, and its fills stay with the request that placed it. Before, it got a new id,
    /// and its fills were the replace's.
    pub fn shrinks_keep_ids(self) -> bool {
        self >= Self(7)
    }

    /// A held order's [turn](crate::Turn) is an update of its own, so fills are told in the order of their trades. The
    /// order is rejected there if its request has expired, or if it is immediate and a live order has taken its id.
    pub fn tells_turns_apart(self) -> bool {
        self >= Self(7)
    }

    /// Every node has [watches](crate::Watch), and events tell each order's place in its queue as they happen.
    pub fn has_watches(self) -> bool {
        self >= Self(7)
    }

    /// An agent's end and a dead-man switch that a close reaches come before its held orders' turns. Before, those
    /// orders traded first, however late the close was.
    pub fn keeps_deadlines_before_turns(self) -> bool {
        self >= Self(7)
    }

    /// The ids that the venue chooses are [unique on the venue](crate::OrderNames), and it chooses a ladder's too.
    /// Before, each account's began at the same number.
    pub fn names_orders_across_accounts(self) -> bool {
        self >= Self(7)
    }

    /// A request's operations use up [order ids](Op::order_ids) whatever their results. Before, only an
    /// accepted order took one, so each id depended on all earlier results.
    pub fn numbers_by_place(self) -> bool {
        self >= Self(5)
    }

    /// Orders may be accepted in stages, straight into their books, or as rungs. No result depends on that. Earlier
    /// rules only replay, so those paths need not know them.
    pub fn has_fast_paths(self) -> bool {
        self >= Self(6)
    }

    /// An account that has met too many orders in vain is limited in all its orders that could take. Before, an
    /// untagged one that rested with margin to spare was let through.
    pub fn limits_quotes_in_vain(self) -> bool {
        self >= Self(5)
    }

    /// A mark that can liquidate makes triggers due, and is told. Before, only a block's last mark did either.
    pub fn heeds_every_mark(self) -> bool {
        self >= Self(5)
    }

    /// A budget only delays stops: a market remembers the marks whose triggers it has yet to make due, and a doom
    /// spares the exits of the next position. Before, those triggers missed their mark, and those exits went.
    pub fn drops_no_stops(self) -> bool {
        self >= Self(7)
    }

    /// Funding counts a quote of any age up to the price that takers were shown, and is an hourly rate.
    /// Before, a block's new quotes did not count, and every interval paid as an hour does.
    pub fn funds_by_the_hour(self) -> bool {
        self >= Self(5)
    }

    /// Every interval pays its part of the hourly rate, in whole millionths and within half the backstop rate.
    /// Before, a short one paid an hour's, a long one had no bound, and a small rate was paid but told as zero.
    pub fn pays_the_rate_told(self) -> bool {
        self >= Self(6)
    }

    /// A funding sample is taken unless the orders that wait for a jump would change it. Before, any one stopped it.
    pub fn samples_past_waiting_orders(self) -> bool {
        self >= Self(6)
    }

    /// No vote's expiry confirms a jump. Before, the last key to have sent a wrong price became a majority of one.
    pub fn counts_expiring_votes(self) -> bool {
        self >= Self(6)
    }

    /// A withdrawal leaves its share of any debt behind, and a pool that doubt may have bankrupted gives
    /// next to nothing away. Before, the last to withdraw bore both.
    pub fn shares_debt(self) -> bool {
        self >= Self(5)
    }

    /// The closes find the exact rate of the venue's debt, return what withdrawals have left beyond it, and end the
    /// credit for late money that is lost. Before, nothing came back until all the debt was covered.
    pub fn returns_excess_shares(self) -> bool {
        self >= Self(7)
    }

    /// Fees, reversals, retaken withdrawals and escrows count in the reckoning of the venue's debt. Before, each moved
    /// some of that debt from one customer to another.
    pub fn reckons_every_flow(self) -> bool {
        self >= Self(8)
    }

    /// Money is taken back from isolated pools too, and a family has its late money in common. Before, only cross
    /// pools paid, and each account had its own.
    pub fn reaches_all_pools(self) -> bool {
        self >= Self(6)
    }

    /// An account owes what a reversal could not recover. Before, it could withdraw any money that came later.
    pub fn pursues_reversals(self) -> bool {
        self >= Self(6)
    }

    /// A reversal tells custody of its whole deposit, and binds all the customer's accounts at once. Before, it
    /// told what had been recovered, and the other accounts were free until the close.
    pub fn reverses_whole_deposits(self) -> bool {
        self >= Self(7)
    }

    /// After a move of the marks, a cross pool that is short of initial margin loses quotes. Before, they stayed until
    /// a taker met one, or the pool was liquidated.
    pub fn trims_short_pools(self) -> bool {
        self >= Self(7)
    }

    /// The fund takes over a wave's pools once all of them have met the book. Before, each was taken over in its turn.
    /// And the second wave takes all that are left, where it took only the accounts in many markets.
    pub fn takes_over_in_waves(self) -> bool {
        self >= Self(7)
    }

    /// An account that owes loses the quotes that could open a position, and the resting exits that could not fill.
    /// There is [`crate::Query::Owed`]. Before, they stayed, and the quotes' margin kept the debt from being collected.
    pub fn pulls_debtors_quotes(self) -> bool {
        self >= Self(7)
    }

    /// A takeover, what stopped a fill-or-kill order, and an account's limit that would have no
    /// effect are told as such. Before, they passed for a sale, a thin book and a success.
    pub fn tells_true_outcomes(self) -> bool {
        self >= Self(5)
    }

    /// A takeover ends once its pool has its backstop margin. Before, it took every position.
    pub fn stops_takeovers(self) -> bool {
        self >= Self(6)
    }

    /// Every operation but a cancel counts towards its account's rate limit. Before, calls and
    /// changes of keys and viewers were free.
    pub fn counts_all_operations(self) -> bool {
        self >= Self(4)
    }

    /// A market caps the value of a position, and there is [`Admin::SetPositionCap`].
    pub fn caps_positions(self) -> bool {
        self >= Self::FIRST_WITH_CAPS
    }

    /// A cap binds a master and its sub-accounts together, and a sub-account has few orders without margin. Before,
    /// each of them had an account's whole limits.
    pub fn limits_families(self) -> bool {
        self >= Self(6)
    }

    /// The exchange runs them with the code of earlier releases, which asks the gates up to version 3.
    pub fn are_frozen(self) -> bool {
        self <= Self(3)
    }

    /// An account is private, and has viewers and read-only keys. Before, any program could read
    /// any account, and so any key could.
    pub fn hides_accounts(self) -> bool {
        self >= Self::FIRST_WITH_PRIVACY
    }

    /// Only the pools that can be liquidated are public, and no gas counts a closed account's stakes.
    /// Before, one such pool showed the whole account.
    pub fn hides_sound_pools(self) -> bool {
        self >= Self(4)
    }

    /// `RequireMargin` pays for the listed markets, and so does a viewer's `Appraise`.
    pub fn prices_listed_markets(self) -> bool {
        self >= Self(4)
    }

    /// No change of viewers or accounts after its boundary gives a call long computing that could not be planned.
    /// Before, a read of another's account went only by the moment of settling.
    pub fn plans_reads_of_strangers(self) -> bool {
        self >= Self(4)
    }

    /// Any number of accounts can have an address. Before, the first to name one kept it for good.
    pub fn shares_addresses(self) -> bool {
        self >= Self(4)
    }

    /// The venue [numbers](crate::ClientOrderId::numbered) an address's orders, and runs nothing new
    /// of a revoked one. Before, ids came from a hash, and its requests were rejected in the account's stream.
    pub fn serves_wallets(self) -> bool {
        self >= Self(4)
    }

    /// Gateways take an amount with an exponent. Before, an older one could deny the resend of a payment that ran.
    pub fn reads_exponents(self) -> bool {
        self >= Self(6)
    }

    /// An order keeps the sum of its fills, and [`crate::Event::FilledSoFar`] tells it. Before, only
    /// the archive knew, for as long as it had them.
    pub fn sums_fills(self) -> bool {
        self >= Self(5)
    }

    /// A held replace tells its sum before its new fills. Before, the old sum came last.
    pub fn sums_fills_before_turns(self) -> bool {
        self >= Self(6)
    }

    /// Every replica answers [`crate::Query::BlockTime`], so gateways check the blocks that clients have seen.
    pub fn dates_blocks(self) -> bool {
        self >= Self(5)
    }

    /// A doubted price raises no margin that a pool can fail by, and lowers no loss limit. Before, both
    /// followed the mark.
    pub fn doubts_margins(self) -> bool {
        self >= Self(4)
    }

    /// Nor does it raise the initial margin for which a pool loses quotes or triggers.
    pub fn doubts_initial_margins(self) -> bool {
        self >= Self(8)
    }

    /// An entry with both a customer's and a program's cancel-all has one result. Before, it may have been executed
    /// by release 0.5.0, whose result depended on a replica's threads.
    pub fn sweeps_in_log_order(self) -> bool {
        self >= Self(6)
    }

    /// The state knows when each order id was given out.
    pub fn dates_orders(self) -> bool {
        self >= Self(4)
    }

    /// An order's story keeps the kind of a trigger that has fired. Before, older archives would have contradicted that.
    pub fn remembers_triggers(self) -> bool {
        self >= Self(6)
    }

    /// There are [`Op::Bracket`] and [`Op::Supersede`], and an exit for the
    /// [whole position](crate::Lots::WHOLE_POSITION) is cut to it when it fires.
    pub fn has_brackets(self) -> bool {
        self >= Self::FIRST_WITH_BRACKETS
    }

    /// An order is in one bracket at most, and no fill of an exit is larger than what that has open. Before, a
    /// supersede could share an exit, and one that had fired kept its size.
    pub fn bounds_exits(self) -> bool {
        self >= Self(6)
    }

    /// A stop for the whole position closes one that is larger than any order, in parts. Before, it left the rest.
    pub fn closes_in_parts(self) -> bool {
        self >= Self(6)
    }

    /// An exit that is placed behind a held entry is held too. Before, it rested, and went with the position before.
    pub fn holds_exits_behind_entries(self) -> bool {
        self >= Self(6)
    }

    /// A wallet's order that directly follows a cancel takes the cancelled one's place in its bracket.
    pub fn hands_brackets_on(self) -> bool {
        self >= Self(6)
    }

    /// There is [`Op::Modify`].
    pub fn has_modify(self) -> bool {
        self >= Self::FIRST_WITH_MODIFY
    }

    /// A key keeps the sessions that lie ahead of the venue's time, and an address its highest.
    /// Before, the least recently used went, so one from the future shut out all that followed.
    pub fn keeps_highest_nonces(self) -> bool {
        self >= Self(3)
    }

    /// An address forgets no nonce beyond the [`crate::NONCE_LEAD`], and so has room for only so many.
    /// Before, a fast clock raised its floor, and shut it out once the clock was right.
    pub fn spares_the_present(self) -> bool {
        self >= Self(4)
    }

    /// The state knows how far back a forgotten session's answers can lie.
    pub fn bounds_searches(self) -> bool {
        self >= Self(4)
    }

    /// An isolated stake takes the margin of its orders and fills from the cross pool.
    /// Before, only [`Op::AdjustIsolated`] funded it.
    pub fn backs_isolated_positions(self) -> bool {
        self >= Self(3)
    }

    /// A rejected order of a request is told in full, with [`crate::Event::Declined`].
    pub fn echoes_rejected_orders(self) -> bool {
        self >= Self(3)
    }

    /// [`crate::Guards`] apply: marks are medians, jumps wait, takers have a band, and funding needs
    /// depth. Under version 1 the last price sent was the mark.
    pub fn guards_prices(self) -> bool {
        self >= Self::FIRST_WITH_GUARDS
    }

    /// A position without a trusted mark counts for what it could lose or gain. Under version 1 a
    /// stale one froze its whole pool, and a halted one counted at its mark.
    pub fn doubts_marks(self) -> bool {
        self >= Self::FIRST_WITH_GUARDS
    }

    /// Money can move under a reference, with [`Op::Move`].
    pub fn has_references(self) -> bool {
        self >= Self::FIRST_WITH_REFERENCES
    }

    /// Instructions are priced for their worst case, and paid for shortly before they run. Before,
    /// many were free, and a function paid for all of them when it began.
    pub fn gas_bounds_time(self) -> bool {
        self >= Self(3)
    }

    /// A leader logs [`crate::Entry::Overran`]. Before, a call that ended a slow block slipped for free.
    pub fn charges_overruns(self) -> bool {
        self >= Self(3)
    }

    /// A leader logs [`crate::Entry::Lineup`]. Before, changes of members and of rules reached no stream.
    pub fn tells_lineups(self) -> bool {
        self >= Self(4)
    }

    /// A call's expiry counts when it settles. Before, only the boundary that it read did.
    pub fn expires_calls_at_settling(self) -> bool {
        self >= Self(4)
    }

    /// A trap or a refused deployment gives a number and our own words. Before, it quoted the
    /// interpreter.
    pub fn numbers_faults(self) -> bool {
        self >= Self(3)
    }

    /// A logged request that cannot be decoded stops the replica. Under version 1 leaders logged
    /// whatever gateways sent, and such a request was skipped.
    pub fn stops_at_unknown_requests(self) -> bool {
        self >= Self(2)
    }

    /// What the insurance fund cannot pay of a bankruptcy falls on the gains that caused it. Under
    /// version 1 it fell on whoever held the other side of any of the pool's positions.
    pub fn charges_losses_to_gains(self) -> bool {
        self >= Self(2)
    }

    /// A deficit falls on those whom the same move of the marks paid, and no closing price can make
    /// one. Under version 2 losses counted from entry prices, and the fund paid for slippage.
    pub fn counts_losses_from_marks(self) -> bool {
        self >= Self(3)
    }

    /// A book holds no dust, nothing beyond the band, and nothing that keeps others from closing on
    /// a stale mark. Under version 2 all of those stayed.
    pub fn clears_the_book(self) -> bool {
        self >= Self(3)
    }

    /// A jump counts only once a later price confirms it. Under version 2 time was enough.
    pub fn confirms_jumps(self) -> bool {
        self >= Self(3)
    }

    /// Every exit of an ended position draws on the block's budget, and isolated collateral goes with
    /// a stake's last order too. Under version 2 sixteen exits were free, and that collateral stayed.
    pub fn bounds_leftovers(self) -> bool {
        self >= Self(3)
    }

    /// What a close cannot finish is shared in turn among markets and accounts. Before, the lowest
    /// numbers went first, however much they had, and a failing account's size cost no work.
    pub fn takes_turns(self) -> bool {
        self >= Self(3)
    }

    /// The budgets for takers, triggers and dead-man switches are shared among customers. Before, one could use
    /// them up in every block.
    pub fn shares_work_among_customers(self) -> bool {
        self >= Self(6)
    }

    /// A taker reaches the live orders behind a cancel-all that is still under way. Before, it spent
    /// its steps on removing the cancelled ones.
    pub fn passes_doomed_orders(self) -> bool {
        self >= Self(3)
    }

    /// A close also removes the orders that its own liquidations and stops have doomed. They used to show in the books
    /// for one more block.
    pub fn removes_what_the_close_dooms(self) -> bool {
        self >= Self(8)
    }

    /// A position's reduce-only orders and isolated collateral end with it. Under version 1 they
    /// stayed.
    pub fn clears_leftovers(self) -> bool {
        self >= Self(2)
    }

    /// A deposit to the venue's own account is refused, and so is a market name that could be
    /// taken for another, or for a number.
    pub fn refuses_operator_slips(self) -> bool {
        self >= Self(2)
    }

    /// Programs' time advances by one block at each close, whatever the clocks say. Before, it was the
    /// venue's time, and stood still after a step back.
    pub fn programs_count_blocks(self) -> bool {
        self >= Self(3)
    }

    /// Programs have the host calls from `Trade` to `UnixTime`, and so accounts can have loss limits.
    pub fn has_risk_actions(self) -> bool {
        self >= Self(3)
    }

    /// Programs have the host call `Sees` and the options of `Unwind`, and a pause pulls their orders.
    pub fn serves_funds(self) -> bool {
        self >= Self(4)
    }

    /// Programs have owners, upgrades, wake-ups and lasting grants. Before, a deployer had no rights.
    pub fn has_owners(self) -> bool {
        self >= Self::FIRST_WITH_OWNERS
    }

    /// A fund's upgrade waits for twice its lock-up, and for each restricted holder. Before, announcing one
    /// could halve a lock-up, and only a holder that had called the fund counted.
    pub fn waits_for_holders(self) -> bool {
        self >= Self(7)
    }

    /// An upgrade waits while a lender that the program owes is paused, since no share has a price then.
    pub fn waits_for_lenders(self) -> bool {
        self >= Self(7)
    }

    /// An upgrade waits for every user that the venue keeps from leaving, and counts a fund's loans against it. Before,
    /// only a user's status counted.
    pub fn waits_for_every_exit(self) -> bool {
        self >= Self(8)
    }

    /// A ceiling on operations refuses a program's orders for the account. Before, it refused any call that granted
    /// trading, which leaving a fund in kind needs.
    pub fn admits_calls_under_ceilings(self) -> bool {
        self >= Self(8)
    }

    /// A fund that owes the venue can be paid what it is due. Before, that reverted the call, whoever had sent it.
    pub fn pays_indebted_funds_their_due(self) -> bool {
        self >= Self(8)
    }

    /// No call pays into a fund that owes the venue. Before, a newcomer paid a price that left the debt out.
    pub fn closes_indebted_funds(self) -> bool {
        self >= Self(7)
    }

    /// What a program measures or appraises is net of the account's debt to the venue. Before, that counted as its own.
    pub fn nets_debts_for_programs(self) -> bool {
        self >= Self(7)
    }

    /// A program can use up gas to a total that it names, so that its gas does not show its branches.
    pub fn pads_gas(self) -> bool {
        self >= Self(7)
    }

    /// An account without free margin gets gas on credit, to leave a program. Before, it was locked in.
    pub fn lends_gas(self) -> bool {
        self >= Self(6)
    }

    /// A program that does not check keys passes a trader's call on as a trader's. Before, it counted as an owner.
    pub fn passes_traders_on(self) -> bool {
        self >= Self(6)
    }

    /// A pause only delays wake-ups. Before, it changed their times, and reverted those in the queue for good.
    pub fn keeps_paused_wake_ups(self) -> bool {
        self >= Self(6)
    }

    /// A receipt has no fills that another account made under a lasting grant. Before, they showed its position.
    pub fn hides_granted_fills(self) -> bool {
        self >= Self(6)
    }

    /// Programs have the host calls `Defer` and `Tally`, and can handle a refusal in `Trade`.
    pub fn scripts_compose(self) -> bool {
        self >= Self(4)
    }

    /// Events alone give every account's equity: funding is paid out as it falls due, and marks,
    /// daily balances and the operator's actions are told. Before version 3 funding reached
    /// collateral only at a fill.
    pub fn keeps_ledger(self) -> bool {
        self >= Self(3)
    }

    /// A wallet's lease pulls no quotes that a later lease of that wallet covers.
    pub fn hands_leases_over(self) -> bool {
        self >= Self(5)
    }

    /// A [`crate::Memo`] names each new sub-account's master, so that the records tell a restore whose it was.
    pub fn records_masters(self) -> bool {
        self >= Self(7)
    }

    /// A step back moves the ends of grants, agents and proposals too. Before, they lasted longer, or came back.
    pub fn moves_every_deadline(self) -> bool {
        self >= Self(6)
    }

    /// A close ends every overdue lease, and one that a `Disconnect` ends is remembered like those.
    /// Every replica answers [`crate::Query::Logon`], so gateways know which sessions have a lease.
    pub fn holds_sessions_to_leases(self) -> bool {
        self >= Self(6)
    }

    /// An action can be sent [under a lease](Op::under_lease), and a wallet's lease takes over only from one whose
    /// socket has posted no later order.
    pub fn ties_actions_to_leases(self) -> bool {
        self >= Self(6)
    }

    /// A wallet's lease takes over only from one that it [names](Op::replacing_lease). Before, it did so from any
    /// earlier one, even another process's.
    pub fn names_replaced_leases(self) -> bool {
        self >= Self(7)
    }

    /// An action can be sent [under a token](Op::under_token), so a socket needs only one logon.
    pub fn ties_actions_to_tokens(self) -> bool {
        self >= Self(7)
    }

    /// Only a quote that is placed makes a lease that has ended pull again. Before, a rejected one did too.
    pub fn pulls_again_only_for_placed_quotes(self) -> bool {
        self >= Self(7)
    }

    /// A logon tells a gateway which request last renewed the session's lease. Before, a connection that ended
    /// while it was still resending earlier requests was taken for an old one, and left its quotes.
    pub fn tells_logons_the_last_renewal(self) -> bool {
        self >= Self(7)
    }

    /// A replace can state its order's size [with what has filled](crate::Lots::in_all). Such a size was out of range.
    pub fn replaces_by_total(self) -> bool {
        self >= Self(7)
    }

    /// A key forgets the sessions that have been ended before one that is only idle. Each FIX logon leaves such a one.
    pub fn forgets_ended_sessions_first(self) -> bool {
        self >= Self(8)
    }

    /// The venue remembers the [names](Op::Name) of FIX requests. Before, only their connection and the archive did.
    pub fn keeps_names(self) -> bool {
        self >= Self::FIRST_WITH_NAMES
    }

    /// Two operators' keys can [recover](crate::KeyRecovery) an account. An operator's key that was added without approval
    /// keeps owners from being granted for as long. Before, its maker could approve that with it at once.
    pub fn has_recoveries(self) -> bool {
        self >= Self::FIRST_WITH_RECOVERIES
    }

    /// The operator can [close](crate::Closing) an account.
    pub fn closes_accounts(self) -> bool {
        self >= Self::FIRST_WITH_CLOSINGS
    }

    /// A closing is the venue's own act. Before, its orders were the customer's, gifts of shares held it up, it let
    /// any pending request be paid, it lifted a freeze, and it ended while others still owed the account.
    pub fn closes_as_the_venue(self) -> bool {
        self >= Self(8)
    }

    /// A mass quote must fit in what is left of the rate limit. It used to need only 1 of that.
    pub fn fits_ladders_in_the_rate(self) -> bool {
        self >= Self(6)
    }

    /// The rate limit rejects no account's first empty ladder in a market beyond it. It used to leave those quotes up.
    pub fn lets_empty_ladders_pass_the_rate(self) -> bool {
        self >= Self(8)
    }

    /// A close with an earlier time steps the venue's time back. Under version 1 it stood still.
    pub fn time_steps_back(self) -> bool {
        self >= Self(2)
    }
}

/// Intact data that only another build can execute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsupported {
    /// Rules that this build lacks.
    #[error(
        "rules {active} have been activated, but this build supports only rules up to {newest}; \
         run a newer build"
    )]
    Rules {
        /// The rules in force.
        active: Rules,
        /// The newest that this build has.
        newest: Rules,
    },
    /// A logged request that this build's version of these rules does not have.
    #[error(
        "the log has a request under rules {0} that this build cannot decode; run a newer build"
    )]
    Request(Rules),
}

impl Default for Rules {
    fn default() -> Self {
        Self::FIRST
    }
}

impl std::fmt::Display for Rules {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}
