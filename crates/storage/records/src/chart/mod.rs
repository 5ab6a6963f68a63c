//! Market history: candles, summed up once from a [scan](crate::scan) of all trades.
//!
//! It is an index. Whatever is lost or damaged of it is made again from the archive and the records. That reads
//! them all, so backups have its files, and a restored replica goes on from those if they have no abandoned block.
//! Only confirmed blocks reach its files. The few later ones, its *tip*, are read when a query needs them,
//! and kept block by block, so that an answer is exact for the block that it was asked at.

mod tiles;

use crate::Records;
use crate::scan::{self, Print, Stretch};
use anyhow::{Result, ensure};
use kestrel_archive::{ArchiveReader, Blocks};
use kestrel_disk::Disk;
use kestrel_types::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::{io, sync::Arc};
use tiles::{FOLDER, TIERS, Tier, Tiles, seal, unseal};

const CURSOR_FILE: &str = "candles/cursor";
const CATCHING_UP: &str = "the candles are catching up";
/// The tiles stay this many fast blocks behind the archive, which is longer than a query waits.
const TIP_BLOCKS_MIN: u64 = 30;
/// While they are further behind than this, queries are refused.
const TIP_BLOCKS_MAX: u64 = 300;
/// They are saved after this many, so a restart reads no more than those again.
const SAVE_BLOCKS: u64 = 600;

/// One block's trades.
struct BlockCandles {
    id: BlockId,
    time: Millis,
    markets: BTreeMap<MarketId, Candle>,
}

fn merge<K: Ord>(all: &mut BTreeMap<K, Candle>, key: K, later: &Candle) {
    all.entry(key).and_modify(|it| it.extend(later)).or_insert(*later);
}

fn by_block(trades: &[Print]) -> impl Iterator<Item = BlockCandles> {
    trades.chunk_by(|one, next| one.block == next.block).map(|trades| {
        let mut markets = BTreeMap::new();
        trades.iter().for_each(|it| merge(&mut markets, it.market, &Candle::of(it.price, it.lots)));
        BlockCandles { id: trades[0].block, time: trades[0].time, markets }
    })
}

/// How far the scan has come.
#[derive(Default, Serialize, Deserialize)]
struct Progress {
    next: BlockId,
    /// That of the last trade.
    time: Millis,
    last_prices: BTreeMap<MarketId, Ticks>,
    /// The time after the last gap. Within one, it is the end of time.
    whole_since: Option<Millis>,
}

/// One replica's candles. It blocks on its disk and on the store.
pub struct Chart {
    records: Arc<Records>,
    archive: ArchiveReader,
    disk: Arc<dyn Disk>,
    tiles: Tiles,
    progress: Progress,
    saved_at: BlockNumber,
    tip: VecDeque<BlockCandles>,
    tip_end: BlockId,
    /// Its files are of no use, and must go before it begins again.
    is_spoilt: bool,
}

impl Chart {
    /// Where a data folder has its files.
    pub const FOLDER: &str = FOLDER;

    /// Gives the path and the bytes of each, while its replica may be running. One that cannot be read is left out.
    pub fn copy_files<E>(
        disk: &dyn Disk,
        mut each: impl FnMut(&str, Vec<u8>) -> Result<(), E>,
    ) -> Result<(), E> {
        // The cursor first, so that it is ahead of no tile.
        let Ok(Some(cursor)) = disk.read(CURSOR_FILE) else { return Ok(()) };
        for (_, path) in tiles::all_on(disk).unwrap_or_default() {
            disk.read(&path).ok().flatten().map_or(Ok(()), |bytes| each(&path, bytes))?;
        }
        each(CURSOR_FILE, cursor)
    }

    /// Goes on from what the disk has, if that is intact and this history has all its blocks.
    pub fn open(records: Arc<Records>, archive: ArchiveReader, disk: Arc<dyn Disk>) -> Self {
        let mut this = Self::empty(records, archive, disk);
        _ = this.unless_spoilt(Self::load);
        this
    }

    fn empty(records: Arc<Records>, archive: ArchiveReader, disk: Arc<dyn Disk>) -> Self {
        let (tiles, (saved_at, tip, tip_end, is_spoilt)) =
            (Tiles::new(disk.clone()), Default::default());
        let progress = Progress { next: BlockId::FIRST, ..Progress::default() };
        Self { records, archive, disk, tiles, progress, saved_at, tip, tip_end, is_spoilt }
    }

    fn load(&mut self) -> Result<()> {
        let Some(bytes) = self.disk.read(CURSOR_FILE)? else {
            ensure!(self.disk.list(FOLDER)?.is_empty(), "they have no cursor");
            return Ok(());
        };
        let lineage: Lineage;
        (lineage, self.progress, self.tiles.listed) = unseal(&bytes)?;
        self.saved_at = self.progress.next.number;
        if lineage != self.records.lineage {
            let last = crate::part::before(self.tiles.end()?.max(self.progress.next));
            ensure!(
                self.records.lineage.keeps(lineage.history_at(last), last),
                "they are of another history"
            );
            self.save()?;
        }
        Ok(())
    }

    /// Does something with its own files. If that fails, they are made again.
    fn unless_spoilt<T>(&mut self, act: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        ensure!(!self.is_spoilt, "the candles are being made again");
        act(self).inspect_err(|error| {
            tracing::warn!(error = format!("{error:#}"), "making the candles again");
            self.is_spoilt = true;
        })
    }

    /// Takes in a few more blocks, and says whether it did. `confirmed` are those of the archive that a
    /// second replica agrees with. After an error, try again later.
    pub fn advance(&mut self, confirmed: &Blocks) -> Result<bool> {
        if self.is_spoilt {
            self.disk.remove(CURSOR_FILE)?;
            let names = self.disk.list(FOLDER)?.into_iter().map(|it| format!("{FOLDER}/{it}"));
            self.disk.remove_all(&Vec::from_iter(names))?;
            *self = Self::empty(self.records.clone(), self.archive.clone(), self.disk.clone());
        }
        let newest = self.archive.next().unwrap_or_default().number.0;
        let number = BlockNumber(newest.saturating_sub(TIP_BLOCKS_MIN));
        let blocks = self.progress.next..BlockId { number, lane: Lane::Fast };
        if blocks.is_empty() {
            return Ok(false);
        }
        let Some(stretch) = self.records.scan_trades(blocks, &self.archive, confirmed)? else {
            return Ok(false);
        };
        self.unless_spoilt(|this| this.take(stretch))?;
        if self.progress.next.number.0 >= self.saved_at.0 + SAVE_BLOCKS {
            self.save()?;
        }
        Ok(true)
    }

    fn take(&mut self, Stretch { trades, whole_from, next }: Stretch) -> Result<()> {
        const IN_GAP: Option<Millis> = Some(Millis(u64::MAX));
        let progress = &mut self.progress;
        for mut block in by_block(&trades) {
            for (market, candle) in &mut block.markets {
                candle.before = progress.last_prices.insert(*market, candle.close);
            }
            progress.time = block.time;
            self.tiles.add(&block)?;
        }
        if whole_from.is_none() || progress.whole_since == IN_GAP {
            progress.whole_since = whole_from.or(IN_GAP);
        }
        progress.next = next;
        self.tip.retain(|block| block.id >= next);
        Ok(())
    }

    /// The cursor goes last, so it is never ahead of a tile.
    fn save(&mut self) -> io::Result<()> {
        self.saved_at = self.progress.next.number;
        self.tiles.save()?;
        let old = self.tiles.prune(self.progress.time);
        let cursor = seal(&(&self.records.lineage, &self.progress, &self.tiles.listed));
        self.disk.replace_if_room(CURSOR_FILE, &cursor)?;
        old.iter().try_for_each(|name| self.disk.remove(name))
    }

    /// Answers [`Query::Chart`] as of the block `head`, which the archive must have.
    pub fn answer(&mut self, query: ChartQuery, head: BlockHead) -> Result<Reply> {
        let (next, end) = (self.progress.next, head.id.next());
        ensure!(next <= end, "the candles are past that block");
        ensure!(end.number.0 <= next.number.0 + TIP_BLOCKS_MAX, CATCHING_UP);
        self.tip_end = self.tip_end.max(next);
        while self.tip_end < end {
            let stretch = scan::archived(&self.archive, self.tip_end..end)?;
            self.tip.extend(by_block(&stretch.trades));
            self.tip_end = stretch.next;
        }
        let reply = self.unless_spoilt(|this| match query {
            ChartQuery::Days => this.days(head).map(Reply::Days),
            ChartQuery::Candles { market, interval, from, to } => {
                this.candles(market, interval, [from, to], head).map(Reply::Candles)
            }
        })?;
        // After a crash amid a save, a tile and the tip can have the same blocks.
        ensure!(self.tiles.furthest <= next, CATCHING_UP);
        Ok(reply)
    }

    /// Gives the tip's candles up to `head`, as [`Tiles::each`] does. Returns the markets' last prices.
    fn each_in_tip(
        &self,
        head: BlockId,
        only: Option<MarketId>,
        mut each: impl FnMut(MarketId, Millis, &Candle),
    ) -> BTreeMap<MarketId, Ticks> {
        let mut prices = self.progress.last_prices.clone();
        for block in self.tip.iter().take_while(|block| block.id <= head) {
            let wanted = block.markets.iter().filter(|it| only.is_none_or(|only| only == *it.0));
            for (&market, &candle) in wanted {
                let before = prices.insert(market, candle.close);
                each(market, block.time, &Candle { before, ..candle });
            }
        }
        prices
    }

    fn candles(
        &mut self,
        market: MarketId,
        interval: Interval,
        [from, to]: [Millis; 2],
        head: BlockHead,
    ) -> Result<Candles> {
        let (length, tier) = (interval.length().0, Tier::of(interval));
        let present = head.time.0 / length;
        let first = (from.0 / length).clamp((present + 1).saturating_sub(CANDLES_MAX), present + 1);
        let end = if from <= to { present.min(to.0 / length) + 1 } else { 0 };
        let [start, end, horizon] = [first, end.max(first), present + 1].map(|it| it * length);
        let mut found = BTreeMap::new();
        let add = |found: &mut _, time: Millis, candle: &Candle| {
            if (start..horizon).contains(&time.0) {
                merge(found, time.0 - time.0 % length, candle);
            }
        };
        // If the time asked for has no trade, the next one knows the price at which it stood.
        for times in [start..end, end..horizon] {
            if found.is_empty() && start < end {
                self.tiles.each(tier, times, Some(market), |_, at, it| add(&mut found, at, it))?;
            }
        }
        let prices = self.each_in_tip(head.id, Some(market), |_, at, it| add(&mut found, at, it));
        let mut price = found.values().next().map_or(prices.get(&market).copied(), |it| it.before);
        let rows = (start..end).step_by(length as usize).filter_map(|start| {
            let candle = found.get(&start).copied().or(price.map(Candle::flat))?;
            price = Some(candle.close);
            Some((Millis(start), candle))
        });
        let whole_since = self.progress.whole_since.map(|it| it.min(head.time));
        Ok(Candles { rows: rows.collect(), whole_since: whole_since.filter(|it| it.0 > start) })
    }

    fn days(&mut self, head: BlockHead) -> Result<Vec<MarketDay>> {
        let [minute, quarter, long] = TIERS;
        let end = (head.time.0 + 1).next_multiple_of(minute.0);
        let start = end.saturating_sub(DAY_MS + minute.0);
        // Long candles make up the middle, and ever shorter ones both ends.
        let up = |tier: Tier| start.next_multiple_of(tier.0);
        let down = |tier: Tier| end - end % tier.0;
        let edges = [start, up(quarter), up(long), down(long), down(quarter), end];
        let mut found = BTreeMap::new();
        for (tier, edge) in [minute, quarter, long, quarter, minute].iter().zip(edges.windows(2)) {
            self.tiles
                .each(*tier, edge[0]..edge[1], None, |id, _, it| merge(&mut found, id, it))?;
        }
        let prices = self.each_in_tip(head.id, None, |market, time, candle| {
            if (start..end).contains(&time.0) {
                merge(&mut found, market, candle);
            }
        });
        let day = |(market, price)| {
            let candle = found.get(&market).copied().unwrap_or(Candle::flat(price));
            MarketDay { market, candle }
        };
        Ok(prices.into_iter().map(day).collect())
    }
}
