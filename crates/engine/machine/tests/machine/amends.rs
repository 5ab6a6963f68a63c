//! What a restore takes over from the history that it abandons.

use crate::venue::*;
use kestrel_types::*;

const HISTORY: HistoryId = HistoryId(1 << 37);

fn at(block: u64) -> Moment {
    (HistoryId::ORIGINAL, BlockId { number: BlockNumber(block), lane: Lane::Fast })
}

/// Sends in a session that is later than the restore.
fn send(venue: &mut Venue, (account, key): (AccountId, u32), op: Op) -> Option<Reject> {
    let mut request = venue.request(account, KeyId(key), [op]);
    request.id.session = SessionId::at(HISTORY.time() + Millis(1), 0);
    venue.run(&request);
    let mut updates = venue.feed.updates.iter().map(|(_, update)| update);
    let answer = updates.rfind(|it| it.head.answer.is_some_and(|it| it.id == request.id));
    rejection(&answer.unwrap().events)
}

fn withdraw() -> Op {
    Op::Withdraw(Atoms(1).into())
}

#[test]
fn an_addendum_acts_once_and_spares_what_has_got_an_abandoned_number_meanwhile() {
    let (mut venue, operator) = (Venue::new(2), (AccountId::VENUE, 0));
    venue.apply(Entry::Branch(HISTORY));
    venue.apply(Entry::Amend(Amends { known_to: at(5), ..Amends::default() }.into()));
    send(&mut venue, operator, admin(Admin::OpenAccount { owners: vec![key(3)], deposit: FUNDS }));
    send(&mut venue, (BOB, 0), Op::AddKey(KeyGrant { key: key(9), role: Role::Owner }.into()));

    let mut late = Amends { known_to: at(9), ..Amends::default() };
    late.added.insert((BOB, KeyId(1)));
    late.revoked.extend([(ALICE, KeyId(0)), (BOB, KeyId(1)), (CAROL, KeyId(0))]);
    late.note_status(MARKET, at(7), MarketStatus::Halted);
    venue.apply(Entry::Addendum(late.clone().into()));
    assert_eq!(send(&mut venue, (ALICE, 0), withdraw()), Some(Reject::NotPermitted));
    assert_eq!(send(&mut venue, (BOB, 1), withdraw()), None);
    assert_eq!(send(&mut venue, (CAROL, 0), withdraw()), None);
    let bid = || limit(1, Side::Buy, MARK, 1);
    assert_eq!(send(&mut venue, (BOB, 0), bid()), Some(Reject::MarketNotOpen));

    let open = Admin::SetStatus { market: MARKET, status: MarketStatus::Open };
    send(&mut venue, operator, admin(open));
    venue.apply(Entry::Addendum(Amends { known_to: at(12), ..late }.into()));
    assert_eq!(send(&mut venue, (BOB, 0), bid()), None);
}

/// The restore has read a row of a later history, and nothing of the original one.
fn restored_twice() -> Venue {
    let mut venue = Venue::new(2);
    venue.apply(Entry::Branch(HISTORY));
    let known_to = (HistoryId(1 << 36), at(5).1);
    venue.apply(Entry::Amend(Amends { known_to, ..Amends::default() }.into()));
    venue
}

#[test]
fn keys_and_numbers_are_news_from_below_the_mark_too_and_only_once() {
    let read = Amends { known_to: at(9), ..Amends::default() };
    let told = [
        Amends { barred: [(ALICE, key(1))].into(), ..read.clone() },
        Amends { barred: [(BOB, key(77))].into(), ..read.clone() },
        Amends { added: [(BOB, KeyId(4))].into(), ..read.clone() },
        Amends { accounts: 9, unnumbered: 3, ..read.clone() },
        Amends { markets: 3, ..read.clone() },
    ];
    let mut venue = restored_twice();
    assert_eq!(venue.machine.is_news(&read), Some(false));
    for amends in told {
        assert_eq!(venue.machine.is_news(&amends), Some(true), "{amends:?}");
        venue.apply(Entry::Addendum(amends.clone().into()));
        assert_eq!(venue.machine.is_news(&amends), Some(false), "{amends:?}");
        let roster = venue.machine.roster();
        venue.apply(Entry::Addendum(amends.into()));
        assert_eq!(venue.machine.roster(), roster);
    }
    assert_eq!(send(&mut venue, (ALICE, 0), withdraw()), Some(Reject::NotPermitted));
}

fn halt_at(at: Moment) -> Amends {
    let mut amends = Amends { known_to: at, ..Amends::default() };
    amends.note_status(MARKET, at, MarketStatus::Halted);
    amends
}

/// Whether a latecomer that tells this to a reloaded state halts the market, which is then opened again.
fn halts(venue: &mut Venue, amends: &Amends) -> bool {
    venue.seal(0);
    let mut loaded = kestrel_machine::Machine::new();
    loaded.apply_records(&venue.machine.all_records()).unwrap();
    loaded.finish_records(venue.machine.hash_from_scratch());
    venue.machine = loaded;
    venue.apply(Entry::Addendum(amends.clone().into()));
    assert_eq!(venue.machine.is_news(amends), Some(false));
    let bid = send(venue, (BOB, 0), immediate(Side::Buy, MARK, 1));
    let open = Admin::SetStatus { market: MARKET, status: MarketStatus::Open };
    assert_eq!(send(venue, (AccountId::VENUE, 0), admin(open)), None);
    bid == Some(Reject::MarketNotOpen)
}

#[test]
fn a_halt_from_below_the_mark_counts_once_and_none_undoes_the_reopening() {
    let mut venue = restored_twice();
    assert_eq!(venue.machine.is_news(&halt_at(at(7))), Some(true));
    let told = [7, 7, 6, 8].map(|block| halts(&mut venue, &halt_at(at(block))));
    assert_eq!(told, [true, false, false, false]);
    assert!(halts(&mut restored_twice(), &halt_at(at(8))), "without a reopening it counts");
}

#[test]
fn a_halt_that_the_first_of_two_restores_knew_of_or_could_not_place_is_no_news() {
    let folder = Amends { known_to: at(9), ..Amends::default() };
    let mut reopened = Amends { known_to: (HistoryId(1 << 35), at(1).1), ..Amends::default() };
    reopened.note_status(MARKET, at(8), MarketStatus::Open);
    let firsts = [Some(Amends::default()), Some(folder), Some(reopened), None];
    let told = firsts.map(|first| {
        let mut venue = Venue::new(2);
        match first {
            Some(first) => {
                venue.apply(Entry::Branch(HistoryId(1 << 36)));
                venue.apply(Entry::Amend(first.into()));
            }
            // As under rules 1 to 3.
            None => venue.apply(Entry::Fork(HistoryId(1 << 36))),
        }
        venue.apply(Entry::Branch(HISTORY));
        venue.apply(Entry::Amend(Amends::default().into()));
        halts(&mut venue, &halt_at(at(7)))
    });
    assert_eq!(told, [true, false, false, false]);
}

#[test]
fn under_earlier_rules_requests_make_the_amends_and_an_orphan_gets_an_owner_after_the_activation() {
    for rules in [1, 2, 3].map(Rules) {
        let mut venue = Venue::under(rules, 2);
        let mut amends = Amends { accounts: 5, markets: 2, ..Amends::default() };
        amends.added.insert((ALICE, KeyId(2)));
        amends.revoked.extend([(ALICE, KeyId(0)), (AccountId::VENUE, KeyId(0))]);
        amends.operators.insert(key(77));
        let roster = venue.machine.roster();
        let requests = roster.requests(roster.amended(&amends), HISTORY);
        venue.apply(Entry::Fork(HISTORY));
        venue.apply(Entry::Requests(requests.iter().collect()));
        assert!(venue.machine.roster().amended(&amends).is_empty(), "rules {rules}");
        assert_eq!(send(&mut venue, (ALICE, 0), withdraw()), Some(Reject::NotPermitted));

        venue.reach_boundary();
        venue.seal(0);
        venue.apply(Entry::Activate(Rules::NEWEST));
        for (account, refusal) in [(1, None), (2, Some(Reject::NotPermitted)), (4, None)] {
            let grant = Admin::GrantOwner { account: AccountId(account), key: key(50) };
            assert_eq!(send(&mut venue, (AccountId::VENUE, 2), admin(grant)), refusal);
        }
    }
}

#[test]
fn an_address_that_the_operator_grants_outranks_a_strangers_claim() {
    let (mut venue, wallet) = (Venue::new(2), PublicKey::Address([7; 20]));
    venue.apply(Entry::Branch(HISTORY));
    venue.apply(Entry::Amend(Amends { accounts: 4, ..Amends::default() }.into()));
    send(&mut venue, (BOB, 0), Op::AddKey(KeyGrant { key: wallet, role: Role::Owner }.into()));
    send(
        &mut venue,
        (AccountId::VENUE, 0),
        admin(Admin::GrantOwner { account: CAROL, key: wallet }),
    );
    venue.close();
    let reply = venue.ask(Query::Key { account: None, key: wallet });
    assert!(matches!(reply, Reply::Key(it) if it.account == CAROL), "{reply:?}");
}

#[test]
fn a_restore_under_fast_clocks_shuts_wallets_out_only_until_the_venue_steps_back() {
    let (mut venue, wallet) = (Venue::new(2), PublicKey::Address([7; 20]));
    venue.send(BOB, [Op::AddKey(KeyGrant { key: wallet, role: Role::Trader }.into())]);
    venue.apply(Entry::Branch(HISTORY));
    venue.apply(Entry::Amend(Box::default()));
    let close = |venue: &mut Venue, time| {
        let block = venue.machine.head().id.next().number;
        venue.apply(Entry::Close { block, time });
    };
    let runs = |venue: &mut Venue, nonce: Millis| {
        let mut request = venue.request(BOB, KeyId(1), [Op::cancel(ClientOrderId(0))]);
        request.id.session = SessionId(nonce.0);
        venue.run(&request).is_some()
    };
    let (date, right) = (HISTORY.time(), HISTORY.time() - Millis(8 * 3_600_000));
    close(&mut venue, date);
    assert!(!runs(&mut venue, right + Millis(1)));
    close(&mut venue, right);
    assert!(runs(&mut venue, right + Millis(1)) && !runs(&mut venue, right - Millis(1)));
    // The date may have been right after all, and the step wrong.
    close(&mut venue, date + Millis(60_000));
    assert!(!runs(&mut venue, date) && runs(&mut venue, date + Millis(1)));
}

#[test]
fn sessions_that_count_in_other_units_are_shut_out_only_up_to_the_restore() {
    let mut venue = Venue::new(2);
    venue.apply(Entry::Branch(HISTORY));
    venue.apply(Entry::Amend(Box::default()));
    for (unit, runs) in [(1, false), (1, true), (1_000, false), (1_000, true)] {
        let mut request = venue.request(ALICE, KeyId(0), [withdraw()]);
        request.id.session = SessionId((HISTORY.time().0 + u64::from(runs)) * unit);
        assert_eq!(venue.run(&request).is_some(), runs, "in units of {unit}");
    }
}
