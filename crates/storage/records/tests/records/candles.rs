//! Candles are those of the trades, wherever those are kept and whatever befalls the candles' files.

use crate::{original, venue::*};
use kestrel_disk::{Disk, RealDisk, SimDisk};
use kestrel_records::Chart;
use kestrel_types::*;
use std::{path::Path, sync::Arc};
use tempfile::tempdir;

const MARKET: MarketId = MarketId(1);

/// Some weeks in 1,500 blocks, with public trades that match their fills.
fn weeks(seed: u64) -> Venue {
    let mut venue = Venue::new(seed);
    for step in 1..=300 {
        venue = venue.run_to(5 * step, 2);
        let pause = [20_000, 70_000, 600_000, 5_000_000][step as usize % 4];
        venue.delay += Millis(if step % 90 == 0 { 12 * DAY_MS } else { pause });
    }
    for block in &mut venue.blocks {
        let mut updates = Vec::from_iter(block.updates.iter_whole().map(Result::unwrap));
        let mut trades = Vec::new();
        for event in updates.iter_mut().flat_map(|it| it.events.iter_mut()) {
            let Event::Filled(fill) = event else { continue };
            let (seq, price, lots) = (fill.trade, fill.price, fill.lots);
            if trades.is_empty() {
                trades.push(Trade { market: MARKET, seq, price, lots, taker_side: fill.side });
            }
            (fill.price, fill.lots) = (trades[0].price, trades[0].lots);
        }
        block.updates = updates.iter().collect();
        block.trades = trades.iter().collect();
    }
    venue
}

fn open(replica: &Replica, disk: &Arc<SimDisk>) -> Chart {
    Chart::open(replica.records.clone(), replica.archive.reader(), disk.clone())
}

fn caught_up(mut chart: Chart, replica: &Replica) -> Chart {
    while chart.advance(&replica.archive.reader().held()).unwrap() {}
    chart
}

/// Worked out from the trades alone.
fn expected(trades: &[(u64, Trade)], start: u64, end: u64) -> Option<Candle> {
    let [from, to] = [start, end].map(|edge| trades.partition_point(|(time, _)| *time < edge));
    let before = trades[..from].last().map(|(_, it)| it.price);
    let own = || trades[from..to].iter().map(|(_, it)| it);
    let Some(first) = own().next() else { return before.map(Candle::flat) };
    Some(Candle {
        before,
        open: first.price,
        high: own().map(|it| it.price).max()?,
        low: own().map(|it| it.price).min()?,
        close: own().next_back()?.price,
        lots: own().map(|it| u128::from(it.lots.0)).sum(),
        lot_ticks: own().map(|it| u128::from(it.lots.0) * u128::from(it.price.0)).sum(),
        trades: own().len() as u64,
    })
}

/// Fails if the chart refuses a query, and panics if it answers one wrongly.
fn check(chart: &mut Chart, blocks: &[Chunk]) -> anyhow::Result<()> {
    let head = blocks.last().unwrap().close.unwrap();
    let trades = Vec::from_iter(blocks.iter().flat_map(|block| {
        block.trades.iter().map(|trade| (block.close.unwrap().time.0, trade.unwrap()))
    }));
    let minute = head.time.0 / 60_000 * 60_000;
    let candle = expected(&trades, minute - DAY_MS, minute + 60_000).unwrap();
    let days = Reply::Days(vec![MarketDay { market: MARKET, candle }]);
    assert_eq!(chart.answer(ChartQuery::Days, head)?, days);
    // The last of these has no trades.
    let periods = [(20_000, 0), (14, 13), (8, 6)].map(|it| [it.0, it.1].map(|it| it * DAY_MS));
    for (interval, ago) in Interval::all().flat_map(|it| periods.map(|ago| (it, ago))) {
        let ([from, to], length) = (ago.map(|it| head.time - Millis(it)), interval.length().0);
        let oldest = (head.time.0 / length).saturating_sub(CANDLES_MAX - 1);
        let rows = (oldest.max(from.0 / length)..=to.0 / length).map(|it| it * length);
        let rows = rows.filter_map(|at| Some((Millis(at), expected(&trades, at, at + length)?)));
        let query = ChartQuery::Candles { market: MARKET, interval, from, to };
        let Reply::Candles(found) = chart.answer(query, head)? else { panic!() };
        assert_eq!(
            (found.rows.len(), found.whole_since),
            (rows.clone().count(), None),
            "{query:?}"
        );
        rows.zip(found.rows).for_each(|(right, found)| assert_eq!(found, right, "{query:?}"));
    }
    Ok(())
}

#[test]
fn candles_are_the_same_from_the_archive_and_from_the_records_and_exact_for_each_block() {
    let (venue, folder) = (weeks(1), tempdir().unwrap());
    for archived in [&venue.blocks[..], &venue.blocks[1_400..]] {
        let mut replica = Replica::new(1, folder.path(), &original()).archiving(archived);
        run(&mut [&mut replica], 0..5);
        let mut chart = caught_up(open(&replica, &Arc::new(SimDisk::new(0))), &replica);
        for behind in [20, 0, 9] {
            check(&mut chart, &venue.blocks[..venue.blocks.len() - behind]).unwrap();
        }
    }
}

const SAVED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/saved/candles-1");

fn copy_candles(from: &dyn Disk, to: &dyn Disk) {
    for name in from.list("candles").unwrap().iter().map(|name| format!("candles/{name}")) {
        to.replace(&name, &from.read(&name).unwrap().unwrap()).unwrap();
    }
}

/// The chart is not advanced, so it cannot answer by making the candles again.
#[test]
fn candles_of_the_first_format_open_whole() {
    let (venue, folder) = (weeks(1), tempdir().unwrap());
    let mut replica = Replica::new(1, folder.path(), &original()).archiving(&venue.blocks);
    run(&mut [&mut replica], 0..5);
    let [made, copy] = [0, 1].map(|seed| Arc::new(SimDisk::new(seed)));
    let saved = RealDisk::new(Path::new(SAVED)).unwrap();
    if std::env::var_os("SAVE_CONTENTS").is_some() && saved.list("candles").unwrap().is_empty() {
        caught_up(open(&replica, &made), &replica);
        copy_candles(&*made, &saved);
    }
    copy_candles(&saved, &*copy);
    check(&mut open(&replica, &copy), &venue.blocks[..venue.blocks.len() - 20]).unwrap();
}

/// A known issue: without a backup's candles, the scan goes from the first block on.
#[test]
fn even_the_newest_candle_is_refused_until_all_old_records_are_read() {
    let (venue, folder) = (weeks(8), tempdir().unwrap());
    let mut replica = Replica::new(1, folder.path(), &original()).archiving(&venue.blocks);
    run(&mut [&mut replica], 0..5);
    let mut replica = Replica::new(1, folder.path(), &original()).archiving(&venue.blocks[1_400..]);
    run(&mut [&mut replica], 0..5);
    let mut chart = open(&replica, &Arc::new(SimDisk::new(0)));
    assert!(chart.advance(&replica.archive.reader().held()).unwrap());
    let (head, interval) = (venue.blocks[1_649].close.unwrap(), Interval::all().next().unwrap());
    let newest = ChartQuery::Candles { market: MARKET, interval, from: head.time, to: head.time };
    let refusal = chart.answer(newest, head).expect_err("take it out of the README's known issues");
    assert_eq!(refusal.to_string(), "the candles are catching up");
    caught_up(chart, &replica).answer(newest, head).unwrap();
}

#[test]
fn a_restored_replica_goes_on_from_its_backups_candles_unless_they_have_abandoned_trades() {
    let (old, folder, disk) = (weeks(8), tempdir().unwrap(), Arc::new(SimDisk::new(0)));
    let mut replica = Replica::new(1, folder.path(), &original()).archiving(&old.blocks[..800]);
    let chart = caught_up(open(&replica, &disk), &replica);
    let cursor = disk.read("candles/cursor").unwrap().unwrap();
    replica.append(&old.blocks[800..]);
    caught_up(chart, &replica);
    // A running replica's tiles can be ahead of its cursor.
    disk.replace("candles/cursor", &cursor).unwrap();

    // Nothing is recorded, so the first has no way to read the oldest blocks.
    for (after, archived_from) in [(1_490, 600), (1_000, 0)] {
        let (copy, folder) = (Arc::new(SimDisk::new(0)), tempdir().unwrap());
        Chart::copy_files(&*disk, |path, bytes| copy.replace(path, &bytes)).unwrap();
        let lineage = Lineage(vec![Fork { history: HistoryId(7), after: crate::fast(after) }]);
        let mut new = old.restored_to(crate::fast(after));
        new = new.run_to(1_600, 2);
        let replica =
            Replica::new(1, folder.path(), &lineage).archiving(&new.blocks[archived_from..]);
        check(&mut caught_up(open(&replica, &copy), &replica), &new.blocks).unwrap();
    }
}

#[test]
fn after_a_restart_candles_need_no_trade_that_was_saved() {
    let (venue, folder, disk) = (weeks(2), tempdir().unwrap(), Arc::new(SimDisk::new(0)));
    // Nothing is recorded, so the second has no way to read the first 1,100 fast blocks.
    for archived in [&venue.blocks[..], &venue.blocks[1_210..]] {
        let replica = Replica::new(1, folder.path(), &original()).archiving(archived);
        check(&mut caught_up(open(&replica, &disk), &replica), &venue.blocks).unwrap();
    }
}

#[test]
fn a_crash_before_the_cursor_is_saved_counts_no_trade_twice() {
    let (venue, folder, disk) = (weeks(3), tempdir().unwrap(), Arc::new(SimDisk::new(0)));
    let mut replica = Replica::new(1, folder.path(), &original()).archiving(&venue.blocks[..800]);
    let chart = caught_up(open(&replica, &disk), &replica);
    let cursor = disk.read("candles/cursor").unwrap().unwrap();
    replica.append(&venue.blocks[800..]);
    caught_up(chart, &replica);
    disk.replace("candles/cursor", &cursor).unwrap();

    let mut chart = open(&replica, &disk);
    while chart.advance(&[BlockId::FIRST..crate::fast(1_300)].into()).unwrap() {}
    assert!(check(&mut chart, &venue.blocks).is_err());
    check(&mut caught_up(chart, &replica), &venue.blocks).unwrap();
}

#[test]
fn candles_whose_files_are_lost_or_damaged_are_made_again() {
    let (venue, folder, disk) = (weeks(4), tempdir().unwrap(), Arc::new(SimDisk::new(0)));
    let replica = Replica::new(1, folder.path(), &original()).archiving(&venue.blocks);
    caught_up(open(&replica, &disk), &replica);
    let names = disk.list("candles").unwrap();
    let tile = names.iter().find(|name| name.starts_with("15m")).unwrap();
    for name in [tile, "cursor"].map(|name| format!("candles/{name}")) {
        for is_lost in [false, true] {
            if is_lost {
                disk.remove(&name).unwrap()
            } else {
                _ = disk.flip_bit(&name).unwrap()
            }
            let mut chart = caught_up(open(&replica, &disk), &replica);
            assert_eq!(check(&mut chart, &venue.blocks).is_ok(), name.ends_with("cursor"));
            check(&mut caught_up(chart, &replica), &venue.blocks).unwrap();
        }
    }
}

#[test]
fn candles_of_another_history_are_not_used() {
    let (folder, disk) = (tempdir().unwrap(), Arc::new(SimDisk::new(0)));
    let restored = Lineage(vec![Fork { history: HistoryId(7), after: BlockId::default() }]);
    for (venue, lineage) in [(weeks(5), original()), (weeks(6), restored)] {
        let replica = Replica::new(1, folder.path(), &lineage).archiving(&venue.blocks);
        check(&mut caught_up(open(&replica, &disk), &replica), &venue.blocks).unwrap();
    }
}

#[test]
fn candles_of_a_venue_that_is_older_than_its_records_say_from_when_they_are_whole() {
    let (venue, folder) = (weeks(7), tempdir().unwrap());
    let mut replica = Replica::new(1, folder.path(), &original()).archiving(&venue.blocks[770..]);
    let chart = open(&replica, &Arc::new(SimDisk::new(0)));
    let mut chart = caught_up(chart, &replica);
    assert!(check(&mut chart, &venue.blocks).is_err(), "a peer may yet have them");

    replica.given_up_before = venue.blocks[770].block;
    run(&mut [&mut replica], 0..5);
    let (mut chart, head) = (caught_up(chart, &replica), venue.blocks[1_649].close.unwrap());
    let first = venue.blocks[770].close.unwrap().time;
    for (from, since) in [(Millis::ZERO, Some(first)), (first + Millis(DAY_MS), None)] {
        let interval = "1h".to_owned().try_into().unwrap();
        let query = ChartQuery::Candles { market: MARKET, interval, from, to: head.time };
        let Ok(Reply::Candles(found)) = chart.answer(query, head) else { panic!() };
        assert_eq!((found.whole_since, found.rows.is_empty()), (since, false));
    }
}

#[test]
#[ignore = "it only prints times"]
fn the_cost_of_candles() {
    use std::time::Instant;
    let (folder, data) = (tempdir().unwrap(), tempdir().unwrap());
    let mut replica = Replica::new(1, folder.path(), &original());
    let disk = Arc::new(kestrel_disk::RealDisk::new(data.path()).unwrap());
    let mut chart = Chart::open(replica.records.clone(), replica.archive.reader(), disk.clone());
    let mut head = BlockHead { time: Millis(1_800_000_000_000), ..BlockHead::default() };
    // In 250 markets: every candle of 14 months, and then a minute at 65,000 trades a second.
    for (blocks, gap, trades) in [(39_000, 900_000, 250), (26_000, 60_000, 250), (600, 100, 6_500)]
    {
        for _ in 0..blocks {
            head = BlockHead { id: head.id.next(), time: head.time + Millis(gap), ..head };
            let all = Vec::from_iter((0..trades).map(|at: u16| {
                let (market, seq) = (MarketId(at % 250), TradeSeq(head.time.0 + u64::from(at)));
                let (price, lots) = (Ticks(50_000 + (seq.0 % 97) as u32), Lots(1 + seq.0 % 991));
                Trade { market, seq, price, lots, taker_side: Side::Buy }
            }));
            let trades = all.iter().collect();
            replica.append([&Chunk {
                block: head.id,
                trades,
                close: Some(head),
                ..<_>::default()
            }]);
        }
        let start = Instant::now();
        chart = caught_up(chart, &replica);
        println!("{blocks} blocks of {trades} trades: {:?}", start.elapsed());
    }
    println!("{} MB", disk.used_bytes().unwrap() / 1_000_000);
    let (market, from, to) = (MARKET, Millis::ZERO, head.time);
    let all = Interval::all().map(|interval| ChartQuery::Candles { market, interval, from, to });
    for query in [ChartQuery::Days; 2].into_iter().chain(all) {
        let (start, rows) = (Instant::now(), chart.answer(query, head).unwrap().rows());
        println!("{rows} rows in {:?} for {query:?}", start.elapsed());
    }
}
