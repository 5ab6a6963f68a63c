//! Turns a segment that has no index, or is damaged, into sound ones that hold every intact block.
//!
//! The blocks before the first flaw stay in the file. Each later run becomes a segment of its own,
//! before the file is cut, so a crash loses nothing. A torn tail needs no case of its own: it is a
//! flaw with nothing intact after it.

use super::{DAMAGED, INDEX, PAGES, Segment, check_version, header, name, place};
use super::{remove, remove_drafts};
use crate::{Open, page, page::Page};
use kestrel_disk::Disk;
use kestrel_types::BlockId;
use std::{io, ops::Range, sync::Arc};

/// A block whose pages are all intact.
struct Intact {
    id: BlockId,
    pages: Vec<Page>,
    offsets: Vec<u64>,
    bytes: Range<usize>,
}

/// Returns segments with the intact blocks of the one named `first` that `keep` accepts, oldest
/// first. They are durable, and none is sealed.
pub fn salvage(
    disk: &dyn Disk,
    first: BlockId,
    keep: impl Fn(BlockId) -> bool,
) -> io::Result<Vec<Open>> {
    let mut bytes = disk.read(&name(first, PAGES))?.unwrap_or_default();
    check_version(&bytes, first)?;
    let (header, mut blocks) = (header(first), survey(&bytes, first));
    disk.remove(&name(first, INDEX))?;
    set_flaws_aside(disk, first, &bytes, &blocks)?;
    blocks.retain(|block| keep(block.id));

    let mut runs = blocks.chunk_by(|a, b| (a.id.next(), a.bytes.end) == (b.id, b.bytes.start));
    let stays = blocks.first().is_some_and(|it| (it.id, it.bytes.start) == (first, header.len()));
    let staying = if stays { runs.next() } else { None };
    let moved = runs.rev().map(|run| move_out(disk, run, Disk::replace));
    let mut segments = moved.collect::<io::Result<Vec<_>>>()?;
    if let Some(run) = staying {
        let segment = Segment::empty(first);
        run.iter().for_each(|it| segment.note_block(&it.pages, &it.offsets, it.bytes.end as u64));
        let (file, end) = (disk.open(&name(first, PAGES))?, segment.bytes());
        bytes[..header.len()].copy_from_slice(&header);
        file.set_size(end)?;
        // After a failed sync these pages count as clean, and only writing them again stores them.
        file.write_at(0, &bytes[..end as usize])?;
        file.sync()?;
        segments.push((Arc::new(segment), file));
    } else if segments.last().is_none_or(|(oldest, _)| oldest.first != first) {
        remove(disk, first)?;
    }
    segments.reverse();
    Ok(segments)
}

/// Replaces a segment by small ones with about its newest `bytes_max`, and returns them newest
/// first. The file is cut as each leaves its end, so this needs the space of only one. If even that
/// is lacking, it keeps less.
pub fn keep_tail(
    disk: &dyn Disk,
    first: BlockId,
    bytes_max: u64,
    piece_bytes: u64,
) -> io::Result<Vec<Arc<Segment>>> {
    let mut blocks = survey(&disk.read(&name(first, PAGES))?.unwrap_or_default(), first);
    disk.remove(&name(first, INDEX))?;
    let (mut pieces, mut kept) = (Vec::new(), 0);
    while let Some(last) = blocks.last().filter(|last| last.id > first && kept < bytes_max) {
        let size = piece_bytes.min(disk.free_bytes()? / 2).min(bytes_max - kept) as usize;
        let joins = |[a, b]: &[Intact; 2]| {
            a.id > first && a.id.next() == b.id && last.bytes.end - a.bytes.start <= size
        };
        let more = blocks.array_windows().rev().take_while(|pair| joins(pair)).count();
        let run = blocks.split_off(blocks.len() - 1 - more);
        let (piece, file) = match move_out(disk, &run, Disk::replace_if_room) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => break,
            other => other?,
        };
        let source = disk.open(&name(first, PAGES))?;
        source.set_size(run[0].bytes.start as u64)?;
        source.sync()?;
        kept += piece.bytes();
        pieces.push((piece, file));
    }
    remove(disk, first)?;
    remove_drafts(disk)?;
    // Only now is there room for indexes.
    pieces.into_iter().map(|(piece, file)| piece.seal(disk, &file).map(|()| piece)).collect()
}

/// The intact blocks in a segment's bytes, in order.
fn survey(bytes: &[u8], first: BlockId) -> Vec<Intact> {
    let page_at = |at: usize| page::parse_marked::<Page>(bytes.get(at..)?, place(first, at as u64));
    let (mut at, mut blocks) = (header(first).len(), Vec::new());
    // The block that the next page should belong to, and its pages so far unless one is missing.
    let (mut due, mut found) = (first, Some(Vec::new()));
    loop {
        let mut later = (at..bytes.len()).filter_map(|start| Some((start, page_at(start)?)));
        let Some((start, (page, size, is_first))) =
            later.find(|(_, (page, ..))| page.head.id >= due)
        else {
            return blocks;
        };
        if is_first {
            found = Some(Vec::new());
        } else if start > at || page.head.id > due {
            // Earlier releases did not mark a block's first page. This must be it, if each lost page
            // is needed to account for one of the blocks before it.
            let lost = page::count_frames(&bytes[at..start], |n| place(first, (at + n) as u64));
            let after_lost = lost.map(|pages| (0..pages).fold(due, |block, _| block.next()));
            found = (after_lost == Some(page.head.id)).then(Vec::new);
        }
        let closes = page.chunk.close.is_some();
        (due, at) = (page.head.id, start + size);
        if let Some(found) = &mut found {
            found.push((page, start as u64));
        }
        if closes {
            if let Some(found) = found.replace(Vec::new()) {
                let (pages, offsets): (_, Vec<u64>) = found.into_iter().unzip();
                blocks.push(Intact { id: due, pages, bytes: offsets[0] as usize..at, offsets });
            }
            due = due.next();
        }
    }
}

/// Keeps the bytes between intact blocks, since most of them are sound and may be the last copy.
fn set_flaws_aside(
    disk: &dyn Disk,
    first: BlockId,
    bytes: &[u8],
    blocks: &[Intact],
) -> io::Result<()> {
    let ends = blocks.iter().map(|block| (block.id.next(), block.bytes.end));
    let starts = blocks.iter().map(|block| block.bytes.start).chain([bytes.len()]);
    for ((due, from), to) in [(first, header(first).len())].into_iter().chain(ends).zip(starts) {
        if from < to {
            let torn = to == bytes.len();
            match torn {
                true => tracing::info!(block = %due.number, "an archive segment ends mid-block"),
                false => tracing::error!(block = %due.number, "found damage in the archive"),
            }
            let write = if torn { Disk::replace_if_room } else { Disk::replace };
            match write(disk, &name(due, DAMAGED), &bytes[from..to]) {
                // A full disk tears the tail itself, and must not keep the replica from starting.
                Err(error) if torn && error.kind() == io::ErrorKind::StorageFull => {}
                other => other?,
            }
        }
    }
    Ok(())
}

/// Gives a run of blocks its own file, which appears whole or not at all.
fn move_out<'a>(
    disk: &'a dyn Disk,
    run: &[Intact],
    write: fn(&(dyn Disk + 'a), &str, &[u8]) -> io::Result<()>,
) -> io::Result<Open> {
    let (first, segment) = (run[0].id, Segment::empty(run[0].id));
    let mut bytes = header(first);
    for block in run {
        let (framed, offsets) = segment.frame(&block.pages, &kestrel_workers::Workers::INLINE);
        bytes.extend(framed);
        segment.note_block(&block.pages, &offsets, bytes.len() as u64);
    }
    disk.remove(&name(first, INDEX))?;
    write(disk, &name(first, PAGES), &bytes)?;
    Ok((Arc::new(segment), disk.open(&name(first, PAGES))?))
}
