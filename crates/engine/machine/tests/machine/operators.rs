//! Every set of roles against every action, as `docs/operators/customers.md` lists them.

use crate::venue::*;
use OperatorRole::Custody;
use kestrel_types::{OperatorRole::*, *};

pub const VENUE: AccountId = AccountId::VENUE;
/// No single role is enough.
const FULL: [OperatorRole; 0] = [];

/// Actions, each with the roles of which one is enough. It does not compile unless it has every variant.
macro_rules! table {
    ($wrap:expr, $kind:ident $(but $($other:ident),*)?: $($variant:ident $fields:tt => $roles:expr,)*) => {{
        #[allow(unreachable_patterns)]
        let _ = |it: $kind| match it { $($kind::$variant { .. } => (),)* $($($kind::$other { .. } => (),)*)? };
        vec![$(($wrap($kind::$variant $fields), Vec::from($roles))),*]
    }};
}

pub fn under(reference: &str, funds: Funds) -> Op {
    Op::Move(Movement { reference: reference.parse().unwrap(), funds }.into())
}

pub fn give(number: u32, roles: impl IntoIterator<Item = OperatorRole>) -> Op {
    admin(Admin::SetOperator { key: key(number), roles: roles.into_iter().collect() })
}

pub fn add(number: u32, role: Role) -> Op {
    Op::AddKey(KeyGrant { key: key(number), role }.into())
}

fn actions() -> Vec<(Op, Vec<OperatorRole>)> {
    let (account, market, amount, terms) = (ALICE, MARKET, Atoms(1), MarketTerms::default());
    let spec = MarketSpec { name: "ETH".into(), tick_value: 1, lot_decimals: 0, terms };
    let plain = table! { admin, Admin but KeepFirmLimits:
        OpenAccount { owners: vec![key(7)], deposit: amount } => [Custody],
        Deposit { account, amount } => [Custody],
        FundInsurance(amount) => [Custody],
        WithdrawFees(amount) => [Custody],
        GrantOwner { account: AccountId(99), key: key(8) } => [Custody],
        GrantReader { account: AccountId(99), key: key(8) } => [Custody],
        Recover { account, key: key(8) } => [Custody],
        CancelRecovery { account } => [Custody, Risk],
        CloseAccount(ClosingTerms { account: AccountId(99), destination: "iban".parse().unwrap(), slippage: Ppm(0) }) => FULL,
        SetRecoveryDelay(RECOVERY_DELAY) => FULL,
        HoldWithdrawals { held: true } => [Custody, Risk],
        HoldWithdrawals { held: false } => [Risk],
        ListMarket { spec, mark: Ticks(1) } => [Markets],
        SetTerms { market, terms } => [Markets],
        HoldTakers { market, holds: false } => [Markets],
        SetFeeTiers(Vec::new()) => [Markets],
        SetFeeTier { account, tier: FeeTier(0) } => [Markets],
        SetStatus { market, status: MarketStatus::Halted } => [Markets, Risk],
        SettleMarket { market, price: Ticks(1) } => [Markets],
        SetLimits(Limits::default()) => [Risk],
        SetGuards(Guards::default()) => [Risk],
        SetAccountLimits { account, limits: <_>::default() } => [Risk],
        SetTwoStepWithdrawals { on: true } => [Custody],
        SetAccountStatus { account, status: AccountStatus::Frozen } => [Risk],
        CancelOrders { account, market: None } => [Risk],
        SetAccountCeilings { account, ceilings: <_>::default() } => [Risk],
        SetPositionCap { market, value: amount } => [Risk],
        SetUpgradeDelay(UPGRADE_DELAY) => [Risk],
        WaiveExits { program: ALICE } => [Risk],
        PauseProgram { program: account, paused: true } => [Risk],
        Amend(Amendment::Guards(<_>::default())) => [Risk],
        SetOperator { key: key(9), roles: [Risk].into() } => FULL,
        SetSafeguards(None) => FULL,
        Approve(ProposalId(1)) => OperatorRole::ALL,
        Retract(ProposalId(1)) => OperatorRole::ALL,
    };
    let amendments = table! { |it| admin(Admin::Amend(it)), Amendment:
        Terms { market, terms: <_>::default() } => [Markets],
        Limits(<_>::default()) => [Risk],
        Guards(<_>::default()) => [Risk],
        AccountLimits { account, limits: <_>::default() } => [Risk],
        Ceilings { account, limits: <_>::default() } => [Risk],
    };
    let request = RequestedWithdrawal { account, reference: "rent".parse().unwrap(), amount };
    let movements = table! { |it| under("wire", it),
        Funds but Withdraw, RequestWithdrawal, Transfer, SubAccountTransfer:
        ConfirmWithdrawal(request.clone()) => [Custody],
        VoidWithdrawal(request.clone()) => [Custody],
        ReverseDeposit(request.reference) => [Custody],
        OpenAccount { owners: vec![key(7)], deposit: amount } => [Custody],
        Deposit { account, amount } => [Custody],
        FundInsurance(amount) => [Custody],
        WithdrawFees(amount) => [Custody],
    };
    let keys = vec![
        (add(10, Role::Reader), vec![Cluster]),
        (add(11, Role::Oracle), vec![Risk]),
        (add(12, Role::Operator), FULL.into()),
        (Op::RevokeKey(KeyId(3)), vec![Cluster]),
        (Op::RevokeKey(ORACLE), vec![Risk]),
        (Op::RevokeKey(KeyId(0)), FULL.into()),
    ];
    [plain, amendments, movements, keys].concat()
}

#[test]
fn each_set_of_roles_may_do_just_what_the_table_says() {
    for set in 1..16 {
        let held = OperatorRole::ALL.into_iter().filter(|role| set >> *role as u8 & 1 == 1);
        let (held, mut venue) = (Vec::from_iter(held), Venue::new(1));
        venue.send(VENUE, [give(2, held.clone()), add(3, Role::Reader)]);
        for (op, enough) in actions() {
            let mut is_refused = |key| {
                rejection(&venue.send_with(VENUE, key, [op.clone()])) == Some(Reject::NotPermitted)
            };
            assert!(is_refused(ORACLE) && is_refused(KeyId(3)), "{op:?}");
            let closes = matches!(&op, Op::Admin(it) if matches!(**it, Admin::CloseAccount(_)));
            let is_allowed = held.len() == 4
                || enough.iter().any(|it| held.contains(it))
                || closes && held.contains(&Custody) && held.contains(&Risk);
            assert_eq!(!is_refused(KeyId(2)), is_allowed, "{held:?} sent {op:?}");
        }
    }
}

#[test]
fn the_last_full_key_can_neither_go_nor_give_up_a_role() {
    let mut venue = Venue::new(0);
    venue.send(VENUE, [give(2, [Custody, Markets, Cluster])]);
    for op in [Op::RevokeKey(KeyId(0)), give(u32::MAX, [Risk])] {
        assert_eq!(rejection(&venue.send(VENUE, [op])), Some(Reject::LastKey));
    }
    let on = admin(Admin::SetSafeguards(Some(Safeguards::default())));
    assert_eq!(rejection(&venue.send(VENUE, [on])), Some(Reject::NeedsSecondKey));

    let insure = admin(Admin::FundInsurance(Atoms(1)));
    let events = venue.send(VENUE, [give(2, OperatorRole::ALL), give(u32::MAX, [Risk]), insure]);
    assert_eq!(rejection(&events[4..]), Some(Reject::NotPermitted), "within the same request");
}
