//! Histories for the rules about sessions, leases, debtors and upgrades that no random one reaches.

use crate::limits::*;
use crate::script::*;
use kestrel_examples::probe;
use kestrel_types::*;

const UNIT: i128 = 1_000_000;

impl Writer {
    /// Runs a call, and lets it settle.
    fn run(&mut self, sender: u32, call: Call) {
        self.ops(sender, [Op::Call(call.into())]);
        self.pass(20);
    }

    fn custody(&mut self, reference: &str, funds: Funds) {
        let movement = Movement { reference: reference.parse().unwrap(), funds };
        self.send(AccountId::VENUE, OPERATOR, vec![Op::Move(movement.into())]);
    }

    fn pass(&mut self, blocks: u32) {
        for _ in 0..blocks {
            self.mark(1_000);
            self.close(100, u32::MAX);
        }
    }
}

fn reversal() -> Funds {
    Funds::ReverseDeposit("wire".parse().unwrap())
}

fn spending(amount: Atoms) -> Grant {
    Grant { spend: amount, trade: false }
}

#[test]
fn sessions_ahead_use_up_an_allowance_that_comes_back_by_the_block() {
    let (mut log, mut stretch) = (venue(1), 9);
    for sessions in [10_003, 5, 5, 5, 5, 5] {
        for _ in 0..sessions {
            stretch += 1;
            log.session = SessionId::at(genesis().time + Millis(stretch * 10_000), 0);
            log.ops(1, [Op::CancelAll { market: None }]);
        }
        log.close(100, 0);
    }
    let seen = log.agree();
    assert_eq!((seen["Memo:Ahead"], seen["NotRun"]), (10_008, 20));
}

#[test]
fn the_name_of_a_lease_does_not_count_as_an_operation() {
    let mut log = venue(1);
    let lease = Lease { within: Millis(60_000), markets: Vec::new() };
    log.ops(1, [Op::CancelOnDisconnect(Some(lease.into()))]);
    let bids = (1..REQUEST_OPS_MAX as u64).map(|id| Op::place(order(id, Side::Buy, 900, 1)));
    let end = [Op::under_lease(log.session), Op::cancel(ClientOrderId::TO_BE_NUMBERED)];
    let request = log.fresh(AccountId(1), KeyId(0), bids.chain(end).collect());
    log.log(request);
    assert_eq!(log.agree()["Placed"], 999);
}

#[test]
fn an_action_under_a_token_runs_only_while_that_is_live() {
    let mut log = venue(1);
    let wallet = KeyGrant { key: PublicKey::Address([7; 20]), role: Role::Trader };
    let token = KeyGrant { key: PublicKey::Ed25519([8; 32]), role: Role::Reader };
    log.ops(1, [wallet, token].map(|it| Op::AddKey(it.into())));
    let (wallet, token) = (KeyId(1), KeyId(2));
    for (id, named) in (1..).zip([token, wallet, KeyId(99), token]) {
        if id == 4 {
            log.ops(1, [Op::RevokeKey(token)]);
        }
        let bid = Op::place(order(id, Side::Buy, 900, 1));
        let ops = vec![bid, Op::under_token(named), Op::cancel(ClientOrderId(BOUND_MARK))];
        let mut request = log.fresh(AccountId(1), wallet, ops);
        request.id.session = SessionId(log.model.head().time.0 + id);
        log.log(request);
    }
    let seen = log.agree();
    assert_eq!((seen["Placed"], seen["NotRun"]), (1, 3));
}

#[test]
fn a_debtors_call_commits_only_if_the_debtor_alone_gains() {
    let (friend, debtor, program, stake) = (AccountId(1), AccountId(2), AccountId(3), 900 * UNIT);
    for (other, commits) in [(friend, false), (program, true)] {
        let mut log = venue(1);
        log.open_account(0);
        let deposit = Funds::Deposit { account: debtor, amount: Atoms(1_000 * UNIT) };
        log.custody("wire", deposit);
        log.run(friend.0, probe::deploy(&[]));
        let take = probe::take(debtor, Atoms(stake));
        log.run(debtor.0, probe::call(program, &[take], spending(Atoms(stake))));
        log.custody("undo", reversal());
        let pays = [probe::pay(debtor, Atoms(1)), probe::pay(other, Atoms(stake - 1))];
        log.run(debtor.0, probe::call(program, &pays, Grant::default()));
        let seen = log.agree();
        assert!(seen.contains_key("Owes"));
        assert_eq!((seen["Committed"] == 3, !seen.contains_key("Refused")), (commits, commits));
    }
}

#[test]
fn a_deposit_is_reversed_again_after_a_restore_has_carried_a_short_reversal_over() {
    let (mut log, account, history) = (venue(0), AccountId(1), HistoryId(1 << 37));
    let deposit = |amount| Funds::Deposit { account, amount: Atoms(amount) };
    log.open_account(0);
    log.custody("wire", deposit(1_000));
    log.ops(1, [Op::Withdraw(Atoms(700).into())]);
    let undo = Movement { reference: "undo".parse().unwrap(), funds: reversal() };
    let movements = vec![(AccountId::VENUE, undo)];
    let restore = Restore { generation: Generation(1), movements, ..Restore::default() };
    log.model.branch(history);
    log.model.restore(&restore);
    log.steps.extend([Step::Branch(history), Step::Restore(restore.into())]);
    log.session = SessionId::at(history.time() + Millis(1), 0);
    for (reference, amount) in [("a", 200), ("b", 200), ("c", 900)] {
        log.pass(10);
        log.custody(reference, deposit(amount));
        log.custody(&format!("undo-{reference}"), reversal());
    }
    let Some(Reply::Account(left)) = log.model.query(&Query::Account(account)) else { panic!() };
    let seen = log.agree();
    assert_eq!((seen["Unrecovered"], left.collateral), (4, Atoms(600)));
}

#[test]
fn an_upgrade_waits_for_a_program_that_is_near_its_margin_or_past_a_cap() {
    let (program, delay, value) = (AccountId(3), Millis(1_000), 100 * UNIT);
    let initial = value / i128::from(MarketTerms::default().leverage_max);
    let upgrades = [(113, value), (116, value), (116, value / 2)].map(|(percent, cap)| {
        let (mut log, money) = (venue(2), Atoms(initial * percent / 100));
        log.admin(Admin::SetUpgradeDelay(delay));
        let deploy = probe::deploy(&[]);
        log.run(1, Call { target: deploy.target.with_delay(Some(delay)), ..deploy });
        log.ops(2, [Op::place(order(0, Side::Sell, 1_000, 1_000))]);
        let buy = probe::orders(program, &[Op::place(order(0, Side::Buy, 1_000, 1_000))]);
        let script = [probe::take(AccountId(1), money), probe::pay(program, money), buy];
        log.run(1, probe::call(program, &script, spending(money)));
        log.admin(Admin::SetPositionCap { market: MARKET, value: Atoms(cap) });
        log.ops(1, [Manage::Announce(probe::upgrade(1, &[])).of(program)]);
        log.pass(40);
        let seen = log.agree();
        assert!(
            seen.contains_key("CallTraded") && seen.contains_key("Program:Announced"),
            "{seen:?}"
        );
        seen.contains_key("Program:Upgraded")
    });
    assert_eq!(upgrades, [false, true, false]);
}
