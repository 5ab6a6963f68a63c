//! The index of topics and orders against a replay of everything that was appended.

use crate::sample::filled;
use kestrel_archive::{Archive, Filter};
use kestrel_disk::SimDisk;
use kestrel_types::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeMap, ops::ControlFlow, sync::Arc};

/// The second shares the first's buckets.
const ACCOUNTS: [AccountId; 2] = [AccountId(1), AccountId(257)];
const MARKET: MarketId = MarketId(0);
const FIRST: Option<UpdateSeq> = Some(UpdateSeq(1));
const IDS: u64 = 300;
const YEAR: u64 = 365 * 86_400_000;

/// Blocks in which accounts use a few ids and tags again and again, and the time once steps back.
#[derive(Default)]
struct Run {
    blocks: Vec<Vec<Chunk>>,
    /// These are of the first account.
    events: Vec<Happening>,
    by_id: BTreeMap<ClientOrderId, OrderStory>,
    ended: Vec<OrderStory>,
}

fn next_event(random: &mut ChaCha8Rng, id: ClientOrderId, open: Option<Lots>) -> Event {
    let (client_id, market, order_id, side) = (id, MARKET, OrderId(random.random()), Side::Buy);
    let is_refused = random.random_range(0..8) == 0;
    let (price, size) = (Ticks(random.random()), Lots(random.random_range(1..5)));
    let Some(lots) = open.filter(|_| !is_refused) else {
        let tif = TimeInForce::GoodTillCancel;
        let order = Order { client_id, market, side, price, lots: size, tif, reduce_only: false };
        let tag = Some(OrderTag(u128::from(id.0) * 2 + random.random_range(0..2)));
        let extras = Some(Box::new(OrderExtras { tag, trigger: Some(Trigger::Stop(price)) }));
        return match is_refused {
            true => Event::Declined { order, extras, reason: Reject::Expired },
            false => Event::Placed { order, order_id, extras },
        };
    };
    match random.random_range(0..8) {
        0 => Event::Cancelled { client_id, market, lots },
        1 => Event::Triggered { client_id, market, order_id },
        2..5 => Event::Replaced { client_id, market, order_id, price, lots: size },
        _ => Event::Filled(Box::new(Fill {
            client_id: Some(id),
            order_id: None,
            tag: None,
            market,
            trade: TradeSeq(random.random()),
            side,
            price,
            lots: Lots(1),
            lots_left: lots - Lots(1),
            kind: FillKind::Maker,
            fee: Atoms::ZERO,
            realised: Atoms::ZERO,
            position: NetLots(0),
        })),
    }
}

fn run(seed: u64, steps_back: bool) -> Run {
    run_by(seed, |block| block * 100 - if steps_back && block > 60 { 2_050 } else { 0 })
}

/// The clocks are wrong by so much for a second.
fn excursion(error: i64) -> Run {
    let error = |block| if (20..30).contains(&block) { error } else { 0 };
    run_by(5, |block| (2 * YEAR + block * 100).saturating_add_signed(error(block)))
}

fn run_by(seed: u64, clock: impl Fn(u64) -> u64) -> Run {
    let (mut random, mut run) = (ChaCha8Rng::seed_from_u64(seed), Run::default());
    let (mut others, mut numbers) = (BTreeMap::new(), [0; 2]);
    for id in std::iter::successors(Some(BlockId::FIRST), |id| Some(id.next())).take(110) {
        let head = BlockHead { id, time: Millis(clock(id.number.0)), count: 0 };
        let mut updates = Vec::new();
        for _ in 0..random.random_range(0..400) {
            let (who, id) = (random.random_range(0..2), ClientOrderId(random.random_range(0..IDS)));
            let stories = if who == 0 { &mut run.by_id } else { &mut others };
            let before = stories.get(&id).copied().filter(|it: &OrderStory| it.fate.is_live());
            let event = next_event(&mut random, id, before.map(|it| it.lots));
            let is_refused = matches!(event, Event::Declined { .. });
            let story = OrderStory::after(before.filter(|_| !is_refused), head, &event).unwrap();
            // As an archive tells it under the first rules.
            let story =
                OrderStory { terms: story.terms.map(OrderTerms::without_fired_trigger), ..story };
            if !is_refused || stories.get(&id).is_none_or(|it| it.fate.is_refusal()) {
                stories.insert(id, story);
            }
            numbers[who] += 1;
            let seq = UpdateSeq(numbers[who]);
            let update_head = UpdateHead { account: ACCOUNTS[who], seq, answer: None };
            updates.push(Update { head: update_head, events: [event.clone()].into() });
            if who == 0 {
                run.events.push(Happening { head, update: seq, place: 0, event });
                run.ended.extend(Some(story).filter(|it| !it.fate.is_live()));
            }
        }
        let (updates, close) = (updates.iter().collect(), Some(head));
        run.blocks.push(vec![Chunk { block: id, updates, close, ..Chunk::default() }]);
    }
    run
}

impl Run {
    fn archive(&self, retention_bytes: u64) -> Archive {
        let mut archive = filled(&Arc::new(SimDisk::new(0)), retention_bytes, &[]);
        archive.set_segment_bytes(40_000);
        self.blocks.iter().for_each(|block| archive.append(block).unwrap());
        archive
    }

    fn head(&self) -> BlockId {
        self.blocks.last().unwrap()[0].block
    }

    fn fills(&self, from: Millis) -> Vec<Happening> {
        let mut fills = self.events.clone();
        fills.retain(|it| matches!(it.event, Event::Filled(_)) && it.head.time >= from);
        fills
    }
}

fn fills(from: u64, newest: bool, limit: u32) -> Activity {
    Activity { topic: Topic::Fills, from: Millis(from), to: Millis(u64::MAX), newest, limit }
}

#[test]
fn paging_by_time_gives_every_fill_once_in_block_order_whatever_the_clocks_did() {
    let year = YEAR.cast_signed();
    for run in [run(1, true), excursion(year), excursion(-year), excursion(3_000)] {
        let (reader, all) = (run.archive(u64::MAX).reader(), run.fills(Millis::ZERO));
        let past = reader.past(ACCOUNTS[0], FIRST, run.head());
        for (limit, skip) in [(1, 0), (1, 1), (100, 0), (100, 1)] {
            let (mut seen, mut from) = (Vec::<Happening>::new(), 0);
            while seen.len() < all.len() {
                let mut page = past.activity(fills(from, false, limit)).unwrap().items;
                page.drain(..page.iter().take_while(|it| it.head.time.0 + skip == from).count());
                from = page.last().unwrap().head.time.0 + skip;
                seen.extend(page);
            }
            assert!(seen == all, "{limit} {skip}");
        }
        let newest = past.activity(fills(0, true, 100)).unwrap();
        assert!(newest.items.len() >= 100 && newest.since.is_none());
        assert!(all.ends_with(&newest.items));
    }
}

/// It asks after every block, up to the time by its own clock, which is right, or with no end.
#[test]
fn a_poller_gets_every_fill_once_whatever_the_clocks_did() {
    let year = YEAR.cast_signed();
    for error in [year, -year, 3_050, -1_050] {
        let run = excursion(error);
        let reader = run.archive(u64::MAX).reader();
        for has_end in [false, true] {
            let mut seen = Vec::<Happening>::new();
            for head in run.blocks.iter().map(|it| it[0].block) {
                let from = seen.last().map_or(0, |last| last.head.time.0 + 1);
                let to = Millis(if has_end { 2 * YEAR + head.number.0 * 100 } else { u64::MAX });
                let wanted = Activity { to, ..fills(from, false, PAGE_MAX) };
                if head.next().lane == Lane::Fast {
                    let past = reader.past(ACCOUNTS[0], FIRST, head);
                    seen.extend(past.activity(wanted).unwrap().items);
                }
            }
            assert!(seen == run.fills(Millis::ZERO), "{error} {has_end}");
        }
    }
}

#[test]
fn a_window_by_a_right_clock_has_its_own_fills_after_a_year_ahead() {
    let run = excursion(YEAR.cast_signed());
    let (reader, from, to) = (run.archive(u64::MAX).reader(), 2 * YEAR + 5_050, 2 * YEAR + 7_050);
    let wanted = Activity { to: Millis(to), ..fills(from, false, PAGE_MAX) };
    let page = reader.past(ACCOUNTS[0], FIRST, run.head()).activity(wanted).unwrap().items;
    let own = run.fills(Millis(from)).into_iter().filter(|it| it.head.time.0 <= to);
    assert!(!page.is_empty() && own.eq(page));
}

#[test]
fn dropped_fills_from_before_a_step_back_are_not_passed_over() {
    let (run, furthest) = (excursion(YEAR.cast_signed()), 3 * YEAR + 2_900);
    let readers = [150_000, 250_000].map(|bytes| run.archive(bytes).reader());
    let [short, long] = readers
        .each_ref()
        .map(|it| it.past(ACCOUNTS[0], FIRST, run.head()).stepped_back_from(Millis(furthest)));
    for from in [3 * YEAR, furthest + 1] {
        assert_eq!(short.activity(fills(from, false, 10)), Err(QueryError::TooOld));
    }
    let [page, longer] = [&short, &long].map(|it| it.activity(fills(0, true, PAGE_MAX)).unwrap());
    assert!(page.since > Some(Millis(furthest)) && !page.items.is_empty());
    assert!(run.fills(Millis::ZERO).ends_with(&page.items));
    assert_eq!([longer.common(&page), page.common(&longer)], [Some(page.clone()), Some(page)]);
}

#[test]
fn each_story_is_what_a_replay_gives() {
    let run = run(2, false);
    let reader = run.archive(u64::MAX).reader();
    let past = reader.past(ACCOUNTS[0], FIRST, run.head());
    let named = |name| past.stories(&Orders::Named(name), &[]).unwrap();
    for (id, story) in &run.by_id {
        assert_eq!(named(OrderRef::Id(*id)).orders, [Some(*story)]);
    }
    let mut all = Vec::from_iter(run.ended.iter().chain(run.by_id.values()));
    all.sort_by_key(|it| !it.fate.is_refusal());
    let tagged = all.into_iter().map(|it| (it.tag().unwrap(), *it));
    for (tag, story) in BTreeMap::from_iter(tagged) {
        assert_eq!(named(OrderRef::Tag(tag.into())).orders, [Some(story)]);
    }
    let unknown = named(OrderRef::Id(ClientOrderId(IDS)));
    assert_eq!((unknown.orders, unknown.since), (vec![None], None));
    let ended = past.stories(&Orders::Ended(1_000), &[]).unwrap().orders;
    assert!(ended.into_iter().flatten().eq(run.ended[run.ended.len() - 1_000..].iter().copied()));
}

#[test]
fn the_stories_of_one_id_at_many_blocks_are_told_in_one_pass_which_ends_once_it_is_late() {
    let (account, id, mut run) = (ACCOUNTS[0], ClientOrderId(7), Run::default());
    let (mut random, mut names, mut stories) = (ChaCha8Rng::seed_from_u64(1), vec![], vec![]);
    let mut numbers = (1..).map(UpdateSeq);
    for block in std::iter::successors(Some(BlockId::FIRST), |id| Some(id.next())).take(100) {
        let head = BlockHead { id: block, time: Millis(100 * block.number.0), count: 0 };
        let orders = std::iter::repeat_with(|| next_event(&mut random, id, None));
        let placed =
            Vec::from_iter(orders.filter(|it| matches!(it, Event::Placed { .. })).take(50));
        names.push((id, block));
        stories.push(OrderStory::after(None, head, &placed[49]));
        let update = |(event, seq)| Update {
            head: UpdateHead { account, seq, answer: None },
            events: [event].into(),
        };
        let updates = Vec::from_iter(placed.into_iter().zip(&mut numbers).map(update));
        let (updates, close) = (updates.iter().collect(), Some(head));
        run.blocks.push(vec![Chunk { block, updates, close, ..Chunk::default() }]);
    }
    let (reader, steps) = (run.archive(u64::MAX).reader(), std::cell::Cell::new(0));
    let within = |most: u32| {
        let is_late = || steps.replace(steps.get() + 1) >= most;
        steps.set(0);
        let past = reader.past(account, FIRST, run.head()).until(&is_late);
        past.stories(&Orders::AsOf(names.clone()), &[]).map(|it| it.orders)
    };
    assert_eq!(within(500), Ok(stories));
    assert_eq!((within(20), steps.get()), (Err(QueryError::Busy), 21));
}

#[test]
fn what_has_aged_out_is_never_passed_over_in_silence() {
    let run = run(3, false);
    let readers = [150_000, 250_000].map(|bytes| run.archive(bytes).reader());
    let [short, long] = readers.each_ref().map(|it| it.past(ACCOUNTS[0], FIRST, run.head()));
    assert_eq!(short.activity(fills(0, false, 10)), Err(QueryError::TooOld));
    let [page, longer] = [&short, &long].map(|it| it.activity(fills(0, true, PAGE_MAX)).unwrap());
    let since = page.since.unwrap();
    assert_eq!(page.items, run.fills(since));
    assert_eq!(short.activity(fills(since.0, false, PAGE_MAX)).unwrap().items, page.items);
    assert!(longer.items.len() > page.items.len());
    assert_eq!(longer.common(&page), Some(page));

    let wanted = Orders::Ended(PAGE_MAX);
    let [ended, more] = [&short, &long].map(|it| it.stories(&wanted, &[]).unwrap());
    assert_eq!((ended.since, more.common(&ended).as_ref()), (Some(since), Some(&ended)));
    assert!(ended.orders.iter().flatten().any(|it| it.terms.is_none()));
    let mut wrong = ended.clone();
    wrong.orders[0].as_mut().unwrap().lots.0 += 1;
    assert_eq!(more.common(&wrong), None);

    for id in 0..IDS {
        let named = Orders::Named(OrderRef::Tag(OrderTag(id.into()).into()));
        let [near, far] = [&short, &long].map(|it| it.stories(&named, &[]).unwrap());
        assert!(far.common(&near).is_some(), "{near:?} {far:?}");
    }

    let quiet = readers[0].past(AccountId(2), None, run.head());
    assert_eq!(quiet.activity(fills(0, false, 10)), Ok(Happenings::default()));
}

#[test]
fn a_hole_makes_reads_across_it_wait() {
    let mut run = run(4, false);
    run.blocks.remove(50);
    let reader = run.archive(u64::MAX).reader();
    let past = reader.past(ACCOUNTS[0], FIRST, run.head());
    assert_eq!(past.activity(fills(0, false, 10)), Err(QueryError::Unavailable));
    assert_eq!(past.activity(fills(0, true, PAGE_MAX)), Err(QueryError::Unavailable));
    let unknown = Orders::Named(OrderRef::Id(ClientOrderId(IDS)));
    assert_eq!(past.stories(&unknown, &[]), Err(QueryError::Unavailable));
    assert!(past.activity(fills(0, true, 10)).is_ok());
}

#[test]
fn a_scan_gives_its_blocks_in_order_up_to_a_gap_and_reports_that() {
    let (mut run, mut random) = (run(6, true), ChaCha8Rng::seed_from_u64(6));
    let mut ids = Vec::from_iter(run.blocks.iter().map(|it| it[0].block));
    let missing = [run.blocks.remove(50)[0].block, run.head().next()];
    run.events.retain(|it| it.head.id != missing[0]);
    ids.extend([missing[1], missing[1].next()]);
    let reader = run.archive(u64::MAX).reader();
    let edges = [0, 1, 23, 49, 50, 51, 52, 77, 109, 110, 111].map(|at| ids[at]);
    for blocks in edges.into_iter().flat_map(|start| edges.map(|end| start..end)) {
        for (newest_first, by_topic) in [(false, false), (false, true), (true, false), (true, true)]
        {
            let times =
                Millis(random.random_range(0..5_000))..=Millis(random.random_range(4_000..9_000));
            let topics = by_topic.then(|| vec![Topic::Fills, Topic::Endings]);
            let filter = Filter {
                account: ACCOUNTS[0],
                topics,
                blocks: blocks.clone(),
                times,
                newest_first,
            };
            let mut seen = Vec::new();
            let outcome = reader.each_update(&filter, |head, update| {
                seen.extend(Happening::all_of(head, update));
                ControlFlow::Continue(())
            });
            let mut gaps = missing.into_iter().filter(|it| blocks.contains(it));
            let gap = if newest_first { gaps.next_back() } else { gaps.next() };
            assert_eq!(outcome.err(), gap.map(|_| QueryError::Unavailable), "{filter:?}");
            let mut due = run.events.clone();
            due.retain(|it| blocks.contains(&it.head.id) && filter.times.contains(&it.head.time));
            due.retain(|it| gap.is_none_or(|gap| (it.head.id > gap) == newest_first));
            if newest_first {
                due.reverse();
            }
            for events in [&mut seen, &mut due] {
                events.retain(|it| !by_topic || Topic::of(&it.event).next().is_some());
            }
            assert!(seen == due, "{filter:?}");
        }
    }
}

#[test]
fn the_newest_fills_cost_no_more_in_a_longer_archive() {
    let run = run(7, false);
    let [short, long] = [100, 0].map(|first| {
        let disk = Arc::new(SimDisk::new(0));
        let mut archive = filled(&disk, u64::MAX, &[]);
        archive.set_segment_bytes(1);
        run.blocks[first..].iter().for_each(|block| archive.append(block).unwrap());
        let (reader, _) = (archive.reader(), disk.take_traffic());
        reader.past(ACCOUNTS[0], None, run.head()).activity(fills(0, true, 10)).unwrap();
        disk.take_traffic()
    });
    // Each also reads its own oldest page.
    assert!(long < short + 8_000, "{long} and {short}");
}

#[test]
fn a_held_order_that_shrinks_and_is_rejected_at_its_turn_has_traded_nothing() {
    let (client_id, market, order_id, price) = (ClientOrderId(7), MARKET, OrderId(1), Ticks(9));
    let (side, tif, tag) = (Side::Buy, TimeInForce::GoodTillCancel, OrderTag(5));
    let order = Order { client_id, market, side, price, lots: Lots(3), tif, reduce_only: true };
    let extras = Some(Box::new(OrderExtras { tag: Some(tag), trigger: None }));
    let shrunk = |lots| Event::Replaced { client_id, market, order_id, price, lots: Lots(lots) };
    let reason = RemoveReason::Rejected(Reject::WouldIncrease);
    let end = Event::Removed { client_id, market, lots: Lots(1), reason };
    let events = [Event::Placed { order, order_id, extras }, shrunk(2), shrunk(1), end];
    let updates = Vec::from_iter((1..).zip(events).map(|(seq, event)| Update {
        head: UpdateHead { account: ACCOUNTS[0], seq: UpdateSeq(seq), answer: None },
        events: [event].into(),
    }));
    let head = BlockHead { id: BlockId::FIRST, time: Millis(100), count: 0 };
    let (updates, close) = (updates.iter().collect(), Some(head));
    let blocks = vec![vec![Chunk { block: head.id, updates, close, ..Chunk::default() }]];
    let reader = Run { blocks, ..Run::default() }.archive(u64::MAX).reader();
    let past = reader.past(ACCOUNTS[0], FIRST, head.id);
    let [by_id, by_tag] = [OrderRef::Id(client_id), OrderRef::Tag(tag.into())].map(Orders::Named);
    for wanted in [Orders::Ended(1), by_id, by_tag] {
        let story = past.stories(&wanted, &[]).unwrap().orders[0].unwrap();
        let due = (OrderFate::Rejected(Reject::WouldIncrease), Lots(1), Some((head.time, Lots(1))));
        assert_eq!((story.fate, story.lots, story.stated), due, "{wanted:?}");
    }
}
