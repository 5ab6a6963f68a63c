//! The files of candles. A *tile* has 240 intervals of one length, for all markets.
//!
//! A file is the size of its contents list, that list, and then each market's candles. Each of those has a
//! checksum of its own, so that one market can be read alone.

use anyhow::{Context, Result, ensure};
use kestrel_disk::{Disk, File};
use kestrel_types::*;
use serde::{Serialize, de::DeserializeOwned};
use std::collections::btree_map::{BTreeMap, Entry};
use std::{io, ops::Range, sync::Arc};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Where a data folder has them.
pub const FOLDER: &str = "candles";
/// It seeds the checksums, so a file of any other version counts as damaged and is made again.
const VERSION: u64 = 1;
const TILE_CANDLES: u64 = 240;
const MINUTE: u64 = 60_000;

/// One of the lengths that are stored. Every [`Interval`] is a multiple of one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tier(pub u64);

pub const TIERS: [Tier; 3] = [Tier(MINUTE), Tier(15 * MINUTE), Tier(240 * MINUTE)];

impl Tier {
    pub fn of(interval: Interval) -> Self {
        let fits = |tier: &Self| interval.length().0.is_multiple_of(tier.0);
        TIERS.into_iter().rfind(fits).expect("an interval is whole minutes")
    }

    fn tile_at(self, time: u64) -> u64 {
        time / self.0 / TILE_CANDLES
    }

    /// The oldest tile that a query can reach.
    fn first_tile(self, now: Millis) -> u64 {
        let longest = Interval::all().filter(|it| Self::of(*it) == self).last();
        let reach = longest.map_or(0, |it| it.length().0 * (CANDLES_MAX + 1));
        self.tile_at(now.0.saturating_sub(reach))
    }
}

pub type TileId = (Tier, u64);
/// One market's candles that have trades, by their start.
type Series = Vec<(Millis, Candle)>;

fn name_of((tier, number): TileId) -> String {
    format!("{FOLDER}/{}m-{number}", tier.0 / MINUTE)
}

/// The tiles that have files, with their paths.
pub fn all_on(disk: &dyn Disk) -> io::Result<Vec<(TileId, String)>> {
    let id_in = |name: &String| {
        let (minutes, number) = name.split_once("m-")?;
        Some((Tier(minutes.parse::<u64>().ok()?.checked_mul(MINUTE)?), number.parse().ok()?))
    };
    Ok(disk.list(FOLDER)?.iter().filter_map(id_in).map(|id| (id, name_of(id))).collect())
}

pub fn seal(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = codec::encode(value);
    bytes.extend(xxh3_64_with_seed(&bytes, VERSION).to_le_bytes());
    bytes
}

pub fn unseal<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let (body, checksum) = bytes.split_last_chunk().context("it is cut short")?;
    ensure!(xxh3_64_with_seed(body, VERSION).to_le_bytes() == *checksum, "it is damaged");
    Ok(codec::decode(body)?)
}

#[derive(Default)]
struct Tile {
    /// It has the trades of all blocks before this one, so reading those again adds nothing.
    next: BlockId,
    markets: BTreeMap<MarketId, Series>,
    has_changed: bool,
    is_used: bool,
}

impl Tile {
    /// With all its markets, or only one.
    fn read(file: &dyn File, id: TileId, only: Option<MarketId>) -> Result<Self> {
        let size = file.size()?;
        let piece = |at: u64, length: u64| {
            ensure!(at + length <= size, "it is cut short");
            let mut bytes = vec![0; length as usize];
            file.read_at(at, &mut bytes)?;
            Ok(bytes)
        };
        let mut length = [0; 4];
        file.read_at(0, &mut length)?;
        let length = u32::from_le_bytes(length).into();
        let (name, next, list): (String, _, Vec<(MarketId, u64)>) = unseal(&piece(4, length)?)?;
        ensure!(name == name_of(id), "it is another tile");
        let (mut tile, mut at) = (Self { next, ..Self::default() }, 4 + length);
        for (market, length) in list {
            if only.is_none_or(|only| only == market) {
                tile.markets.insert(market, unseal(&piece(at, length)?)?);
            }
            at += length;
        }
        Ok(tile)
    }

    fn to_bytes(&self, id: TileId) -> Vec<u8> {
        let bodies = Vec::from_iter(self.markets.values().map(seal));
        let list = Vec::from_iter(self.markets.keys().zip(bodies.iter().map(|it| it.len() as u64)));
        let list = seal(&(name_of(id), self.next, list));
        [&(list.len() as u32).to_le_bytes()[..], &list, &bodies.concat()].concat()
    }
}

/// All tiles. Those that are in use are in memory.
pub struct Tiles {
    disk: Arc<dyn Disk>,
    /// Which exist, so that a lost file cannot pass for a quiet time.
    pub listed: std::collections::BTreeSet<(u64, u64)>,
    open: BTreeMap<TileId, Tile>,
    /// The latest [`Tile::next`] that a query has seen.
    pub furthest: BlockId,
}

impl Tiles {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, listed: <_>::default(), open: BTreeMap::new(), furthest: <_>::default() }
    }

    fn open(&mut self, id: TileId) -> Result<&mut Tile> {
        let tile = match self.open.entry(id) {
            Entry::Occupied(it) => it.into_mut(),
            Entry::Vacant(it) => {
                let is_new = self.listed.insert((id.0.0, id.1));
                it.insert(match self.disk.open(&name_of(id)) {
                    Err(error) if is_new && error.kind() == io::ErrorKind::NotFound => {
                        Tile::default()
                    }
                    file => Tile::read(&*file?, id, None)?,
                })
            }
        };
        tile.is_used = true;
        Ok(tile)
    }

    /// The block before which all trades in its files lie. A tile can be ahead of the cursor, and unlisted.
    pub fn end(&self) -> Result<BlockId> {
        all_on(&*self.disk)?.iter().try_fold(BlockId::FIRST, |end, (id, path)| {
            Ok(end.max(Tile::read(&*self.disk.open(path)?, *id, Some(MarketId(0)))?.next))
        })
    }

    /// Adds a block's candles, to those tiles that do not have them yet.
    pub fn add(&mut self, block: &super::BlockCandles) -> Result<()> {
        for tier in TIERS {
            let tile = self.open((tier, tier.tile_at(block.time.0)))?;
            if block.id < tile.next {
                continue;
            }
            (tile.next, tile.has_changed) = (block.id.next(), true);
            let start = Millis(block.time.0 - block.time.0 % tier.0);
            for (market, candle) in &block.markets {
                let series = tile.markets.entry(*market).or_default();
                match series.binary_search_by_key(&start, |(start, _)| *start) {
                    Ok(at) => series[at].1.extend(candle),
                    Err(at) => series.insert(at, (start, *candle)),
                }
            }
        }
        Ok(())
    }

    /// Gives the candles that start at these times, each market's in order: of all markets, or only one.
    pub fn each(
        &mut self,
        tier: Tier,
        times: Range<u64>,
        only: Option<MarketId>,
        mut each: impl FnMut(MarketId, Millis, &Candle),
    ) -> Result<()> {
        let [first, last] = [times.start, times.end.saturating_sub(1).max(times.start)]
            .map(|time| (tier.0, tier.tile_at(time)));
        for (_, number) in Vec::from_iter(self.listed.range(first..=last).copied()) {
            let id = (tier, number);
            let tile = match only {
                Some(_) if !self.open.contains_key(&id) => {
                    &Tile::read(&*self.disk.open(&name_of(id))?, id, only)?
                }
                _ => &*self.open(id)?,
            };
            let markets = only.map_or(MarketId(0)..=MarketId(u16::MAX), |it| it..=it);
            for (market, series) in tile.markets.range(markets) {
                let from = series.partition_point(|(start, _)| start.0 < times.start);
                let wanted = series[from..].iter().take_while(|(start, _)| start.0 < times.end);
                wanted.for_each(|(start, candle)| each(*market, *start, candle));
            }
            self.furthest = tile.next.max(self.furthest);
        }
        Ok(())
    }

    /// Writes those that have changed, and lets go of those that nothing has used since the last time.
    pub fn save(&mut self) -> io::Result<()> {
        for (id, tile) in self.open.iter_mut().filter(|(_, tile)| tile.has_changed) {
            self.disk.replace_if_room(&name_of(*id), &tile.to_bytes(*id))?;
            tile.has_changed = false;
        }
        self.open.retain(|_, tile| std::mem::take(&mut tile.is_used));
        Ok(())
    }

    /// Forgets the tiles that no query can reach, and gives their files' names. A tier keeps as many as it
    /// could need, so that a clock which leaps ahead costs none.
    pub fn prune(&mut self, now: Millis) -> Vec<String> {
        let mut names = Vec::new();
        for tier in TIERS {
            let first = tier.first_tile(now);
            let all = Vec::from_iter(self.listed.range((tier.0, 0)..=(tier.0, u64::MAX)).copied());
            let spare = all.len().saturating_sub((tier.tile_at(now.0) - first) as usize + 8);
            for key in all[..spare].iter().filter(|(_, number)| *number < first) {
                self.listed.remove(key);
                self.open.remove(&(tier, key.1));
                names.push(name_of((tier, key.1)));
            }
        }
        names
    }
}
