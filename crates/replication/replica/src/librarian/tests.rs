use super::*;
use crate::{Now, PeerMessage};
use kestrel_archive::Archive;
use kestrel_disk::SimDisk;
use kestrel_types::node_wire::FromReplica;
use std::sync::Arc;

/// A lookup's id is when it was asked, and each that is served takes 10 ms.
#[derive(Default)]
struct Gateway {
    now_ms: u64,
    waits_ms: Vec<u64>,
}

impl World for Gateway {
    fn now(&self) -> Now {
        Now { elapsed: Duration::from_millis(self.now_ms), wall: Millis(0) }
    }
    fn to_link(&mut self, _: LinkId, message: FromReplica) {
        if let FromReplica::Reply { id, result: Ok(_) } = message {
            self.now_ms += 10;
            self.waits_ms.push(self.now_ms - id);
        }
    }
    fn post(&mut self, _: Input) {}
    fn to_peer(&mut self, _: NodeId, _: PeerMessage) {}
    fn to_all_links(&mut self, _: FromReplica) {}
}

#[test]
fn an_overloaded_librarian_serves_only_lookups_that_are_still_awaited() {
    let (archive, head) = with_one_block();
    let (mut librarian, mut gateway) =
        (Librarian::new(archive.reader(), false), Gateway::default());
    while gateway.now_ms < 5 * QUERY_TIMEOUT_MS {
        for _ in 0..3 {
            let caller = Caller { link: LinkId(0), id: gateway.now_ms };
            let stream = Stream::Account(AccountId(1));
            let wanted = Wanted::History { stream, after: 0, limit: 1, end: 0 };
            librarian
                .handle(
                    ToLibrarian::Lookup(
                        Lookup { caller, customer: AccountId(1), head, wanted }.into(),
                    ),
                    &mut gateway,
                )
                .unwrap();
        }
        let served = gateway.waits_ms.len();
        while gateway.waits_ms.len() == served {
            assert_eq!(librarian.work(&mut gateway).unwrap(), AGAIN);
        }
    }
    assert!(gateway.waits_ms.iter().all(|wait| *wait < QUERY_TIMEOUT_MS));
}

fn with_one_block() -> (Archive, BlockHead) {
    let head = BlockHead { id: BlockId::FIRST, ..BlockHead::default() };
    let mut archive = Archive::open(Arc::new(SimDisk::new(0)), 1 << 20).unwrap();
    archive.append(&[Chunk { block: head.id, close: Some(head), ..Chunk::default() }]).unwrap();
    (archive, head)
}

/// Its clock goes on by `step` whenever it is read.
#[derive(Default)]
struct Ticking {
    now: Cell<Duration>,
    step: Duration,
    replies: Vec<(u64, Option<QueryError>)>,
    posted: Vec<Input>,
}

impl World for Ticking {
    fn now(&self) -> Now {
        Now { elapsed: self.now.replace(self.now.get() + self.step), wall: Millis(0) }
    }
    fn to_link(&mut self, _: LinkId, message: FromReplica) {
        let FromReplica::Reply { id, result } = message else { return };
        self.replies.push((id, result.err()));
    }
    fn post(&mut self, input: Input) {
        self.posted.push(input);
    }
    fn to_peer(&mut self, _: NodeId, _: PeerMessage) {}
    fn to_all_links(&mut self, _: FromReplica) {}
}

/// A look-up whose id is its customer's number.
fn story(customer: u32, head: BlockHead) -> ToLibrarian {
    let (caller, account) = (Caller { link: LinkId(0), id: customer.into() }, AccountId(customer));
    let (orders, live) = (Orders::Named(OrderRef::Id(ClientOrderId(7))), Vec::new());
    let (first, furthest, rules) = (None, Millis::ZERO, Rules::NEWEST);
    let wanted = Wanted::Stories { account, first, furthest, rules, orders, live };
    ToLibrarian::Lookup(Lookup { caller, customer: account, head, wanted }.into())
}

#[test]
fn a_customer_with_many_lookups_holds_up_another_by_one() {
    let (archive, head) = with_one_block();
    let mut librarian = Librarian::new(archive.reader(), false);
    let mut world = Ticking { step: Duration::from_micros(10), ..Ticking::default() };
    for customer in [vec![1; 100], vec![2; 2]].concat() {
        librarian.handle(story(customer, head), &mut world).unwrap();
    }
    while librarian.work(&mut world).unwrap() == AGAIN {}
    assert_eq!(world.replies[..5], [1, 2, 1, 2, 1].map(|id| (id, None)));
    assert_eq!(world.replies.len(), 102);
}

#[test]
fn a_long_lookup_moves_to_the_researcher_which_works_on_it_only_while_it_is_awaited() {
    let (archive, head) = with_one_block();
    let timeout = Duration::from_millis(QUERY_TIMEOUT_MS);
    for (step, outcome) in [(2 * SLICE, None), (timeout, Some(QueryError::Busy))] {
        let mut librarian = Librarian::new(archive.reader(), false);
        let mut world = Ticking { step: 2 * SLICE, ..Ticking::default() };
        librarian.handle(story(1, head), &mut world).unwrap();
        librarian.work(&mut world).unwrap();
        assert_eq!(world.replies, []);
        let mut researcher = Stage::from(Researcher::new(archive.reader()));
        researcher.handle(world.posted.pop().unwrap(), &mut world).unwrap();
        world.step = step;
        researcher.work(&mut world).unwrap();
        assert_eq!(world.replies, [(1, outcome)]);
    }
}
