//! The archive against a plain list of what was appended.

mod accounts;
mod holes;
mod sample;
mod sweeps;

use kestrel_archive::Archive;
use kestrel_disk::{Disk, SimDisk};
use kestrel_types::*;
use sample::*;
use std::sync::Arc;

#[test]
fn history_and_blocks_survive_power_losses_and_replay() {
    for seed in 0..4 {
        let (disk, blocks) = (Arc::new(SimDisk::new(seed)), blocks(seed, 45));
        let mut archive = filled(&disk, 2 << 20, &blocks[..20]);
        archive.sync().unwrap();
        blocks[20..30].iter().for_each(|block| archive.append(block).unwrap());
        disk.lose_power();
        assert!(filled(&disk, 2 << 20, &[]).reader().next() >= Some(blocks[20][0].block), "{seed}");

        let archive = filled(&disk, 2 << 20, &blocks);
        for account in ACCOUNTS {
            let all = of_account(&blocks, account);
            let end = all.len() as u64;
            for after in [0, end / 2, end - 1, end] {
                assert_eq!(history(&archive, account, after, end).unwrap(), all[after as usize..]);
            }
            assert_eq!(history(&archive, account, end + 1, end), Err(QueryError::BeyondEnd));
        }
        for block in blocks.chunks(1) {
            let read = archive.reader().blocks(block[0][0].block, 0).unwrap();
            assert_eq!(updates(&read), updates(block), "seed {seed}");
        }
    }
}

#[test]
fn what_a_restart_finds_after_a_failed_sync_outlives_a_power_loss() {
    let blocks = blocks(0, 6);
    for seed in 0..8 {
        let disk = Arc::new(SimDisk::new(seed));
        let archive = filled(&disk, u64::MAX, &blocks);
        disk.fail_sync_after(Some(0));
        archive.sync().unwrap_err();
        filled(&disk, u64::MAX, &blocks).sync().unwrap();
        disk.lose_power();
        let found = filled(&disk, u64::MAX, &[]).reader().blocks(BlockId::FIRST, u64::MAX);
        assert!(updates(&found.unwrap()) == updates(&blocks), "seed {seed}");
    }
}

/// Or a peer would need a round trip for each segment.
#[test]
fn one_read_of_blocks_goes_on_through_segments() {
    let blocks = blocks(0, 40);
    let mut archive = filled(&Arc::new(SimDisk::new(0)), u64::MAX, &[]);
    archive.set_segment_bytes(1);
    blocks.iter().for_each(|block| archive.append(block).unwrap());
    let reader = archive.reader();
    assert!(updates(&reader.blocks(BlockId::FIRST, u64::MAX).unwrap()) == updates(&blocks));
    assert_eq!(reader.blocks(BlockId::FIRST, 0).unwrap().len(), 1);
}

#[test]
fn a_first_answer_is_found_exactly_when_the_request_ran() {
    let blocks = blocks(7, 30);
    let archive = filled(&Arc::new(SimDisk::new(7)), 2 << 20, &blocks);
    let all = of_account(&blocks, 1);
    let (account, first, last) = (AccountId(1), UpdateSeq(1), UpdateSeq(all.len() as u64));
    for (session, seq) in
        (0..3).flat_map(|s| (1..100).chain((100..20_000).step_by(331)).map(move |n| (s, n)))
    {
        let id = RequestId { key: KeyId(0), session: SessionId(session), seq };
        let found = archive.reader().first_answer(NotRun { account, id, first, last }).unwrap();
        let ran = all.iter().find(|update| update.head.answer.unwrap().id == id);
        assert_eq!(found.map(|(_, update)| update).as_ref(), ran, "{id:?}");
    }
}

#[test]
fn a_first_answer_is_found_although_a_blocks_answers_are_out_of_order() {
    let reverse = |block: &Vec<Chunk>| {
        let mut own = of_account(std::slice::from_ref(block), 1);
        let answers: Vec<_> = own.iter().rev().map(|it| it.head.answer).collect();
        own.iter_mut().zip(answers).for_each(|(update, answer)| update.head.answer = answer);
        vec![Chunk { updates: own.iter().collect(), ..block[1].clone() }]
    };
    let blocks: Vec<_> = blocks_of(3, 6, 30_000).iter().map(reverse).collect();
    let archive = filled(&Arc::new(SimDisk::new(3)), u64::MAX, &blocks);
    let all = of_account(&blocks, 1);
    let (account, first, last) = (AccountId(1), UpdateSeq(1), UpdateSeq(all.len() as u64));
    for update in all.iter().step_by(997) {
        let id = update.head.answer.unwrap().id;
        let found = archive.reader().first_answer(NotRun { account, id, first, last }).unwrap();
        assert_eq!(found.map(|it| it.1).as_ref(), Some(update));
    }
}

#[test]
fn a_first_answer_has_its_turns_however_many_pages_lie_between() {
    const REQUESTS: u32 = 20_000;
    let (account, block) = (AccountId(1), BlockId::FIRST);
    let answer = |ordinal: u32| {
        let id = RequestId { key: KeyId(0), session: SessionId(1), seq: u64::from(ordinal) + 1 };
        Answer { id, ordinal }
    };
    let result = |ordinal: u32| Event::Gone(OrderRef::Id(ClientOrderId(ordinal.into())));
    let answers =
        (0..REQUESTS).map(|it| (Some(answer(it)), [Event::Done, Event::Held { orders: 1 }]));
    let turns = (0..REQUESTS).map(|it| {
        let turn = Turn {
            answer: answer(it),
            place: 0,
            order_id: OrderId(1),
            rejected: None,
            remainder: None,
        };
        (None, [Event::Turn(turn.into()), result(it)])
    });
    let updates = Vec::from_iter(answers.chain(turns).zip(1..).map(|((answer, events), seq)| {
        let head = UpdateHead { account, seq: UpdateSeq(seq), answer };
        Update { head, events: events.into_iter().collect() }
    }));
    let close = Some(BlockHead { id: block, time: Millis(1), count: REQUESTS });
    let chunk = Chunk { block, updates: updates.iter().collect(), close, ..Chunk::default() };
    let archive = filled(&Arc::new(SimDisk::new(0)), u64::MAX, &[vec![chunk]]);
    for ordinal in [0, 777, REQUESTS - 1] {
        let (id, first, last) = (answer(ordinal).id, UpdateSeq(1), UpdateSeq(REQUESTS.into()));
        let found = archive.reader().first_answer(NotRun { account, id, first, last }).unwrap();
        let whole =
            Update { head: updates[ordinal as usize].head, events: [result(ordinal)].into() };
        assert_eq!(found.map(|it| it.1), Some(whole));
    }
}

#[test]
fn what_retention_dropped_is_too_old_and_never_said_not_to_have_run() {
    let (disk, blocks) = (Arc::new(SimDisk::new(1)), blocks(1, 60));
    let archive = filled(&disk, 200_000, &blocks);
    assert!(disk.used_bytes().unwrap() < 260_000);
    let all = of_account(&blocks, 2);
    let end = all.len() as u64;
    assert_eq!(history(&archive, 2, 0, end), Err(QueryError::TooOld));
    assert_eq!(history(&archive, 2, end - 50, end).unwrap(), all[all.len() - 50..]);
    let id = all[0].head.answer.unwrap().id;
    let request = NotRun { account: AccountId(2), id, first: UpdateSeq(1), last: UpdateSeq(end) };
    assert_eq!(archive.reader().first_answer(request), Err(QueryError::TooOld));
}

#[test]
fn a_smaller_retention_keeps_its_share_of_a_large_segment_even_on_a_nearly_full_disk() {
    let blocks = blocks_of(1, 150, 500);
    for changes in (0..60).map(Some).chain([None]) {
        let disk = Arc::new(SimDisk::new(changes.unwrap_or(0)));
        filled(&disk, u64::MAX, &blocks[..148]).sync().unwrap();
        disk.set_capacity(Some(disk.used_bytes().unwrap() + 100_000));
        disk.fail_after(changes);
        let restart = || {
            let mut archive = Archive::open(disk.clone(), u64::MAX)?;
            archive.set_retention(400_000)?;
            blocks[148..].iter().try_for_each(|block| archive.append(block))?;
            archive.set_retention(400_000).map(|()| archive)
        };
        _ = restart();
        disk.lose_power();
        let archive = restart().unwrap_or_else(|error| panic!("{changes:?}: {error}"));
        let (held, bytes) = (archive.reader().held(), archive.reader().bytes());
        assert!(held.len() == 1 && (300_000..=400_000).contains(&bytes), "{changes:?}: {bytes}");
        let all = of_account(&blocks, 1);
        let after = all.len() * 3 / 4;
        assert!(history(&archive, 1, after as u64, all.len() as u64).unwrap() == all[after..]);
    }
}

#[test]
fn a_flipped_bit_never_gives_a_wrong_history() {
    let blocks = blocks(3, 24);
    let all = of_account(&blocks, 1);
    let mut noticed = 0;
    for seed in 0..30 {
        let disk = Arc::new(SimDisk::new(seed));
        filled(&disk, 1 << 20, &blocks).sync().unwrap();
        disk.flip_bit("archive");
        match history(&filled(&disk, 1 << 20, &blocks), 1, 0, all.len() as u64) {
            Ok(found) => assert_eq!(found, all, "seed {seed}"),
            Err(error) => {
                assert_eq!(error, QueryError::Unavailable, "seed {seed}");
                noticed += 1;
            }
        }
    }
    assert!(noticed > 0);
}

#[test]
fn a_reader_that_keeps_pages_gives_the_same_history_even_after_the_archive_is_refilled() {
    let mut archive = filled(&Arc::new(SimDisk::new(4)), 2 << 20, &[]);
    let keeper = archive.reader().keeping_pages();
    for seed in [4, 5] {
        let blocks = blocks(seed, 30);
        blocks.iter().rev().for_each(|block| archive.drop_block(block[0].block).unwrap());
        blocks.iter().for_each(|block| archive.append(block).unwrap());
        for account in ACCOUNTS {
            let end = of_account(&blocks, account).len() as u64;
            let stream = Stream::Account(AccountId(account));
            for after in [0, end / 2, 0] {
                let plain = archive.reader().history(stream, after, 3_000, end).unwrap();
                assert_eq!(keeper.history(stream, after, 3_000, end).unwrap(), plain);
            }
        }
    }
}

#[test]
fn a_first_answer_is_found_however_many_pages_other_sessions_have_filled_since() {
    let ids = std::iter::successors(Some(BlockId::FIRST), |id| Some(id.next()));
    let block = |(number, block): (u64, BlockId)| {
        let (session, seq) = if number < 4 { (1, number) } else { (2, number) };
        let id = RequestId { key: KeyId(0), session: SessionId(session), seq };
        let answer = Some(Answer { id, ordinal: 0 });
        let head = UpdateHead { account: AccountId(1), seq: UpdateSeq(number), answer };
        let updates = [Update { head, events: [Event::Done].into() }].iter().collect();
        let close = Some(BlockHead { id: block, time: Millis(number), count: 1 });
        vec![Chunk { block, updates, close, ..Chunk::default() }]
    };
    let blocks = Vec::from_iter((1..=22_000).zip(ids).map(block));
    let archive = filled(&Arc::new(SimDisk::new(0)), u64::MAX, &blocks);
    for update in &of_account(&blocks, 1)[..3] {
        let (account, id) = (AccountId(1), update.head.answer.unwrap().id);
        // Its session is remembered, or else only how far back it can lie.
        for last in [UpdateSeq(3), UpdateSeq(22_000)] {
            let request = NotRun { account, id, first: UpdateSeq(1), last };
            let found = archive.reader().first_answer(request).unwrap();
            assert_eq!(found.map(|it| it.1).as_ref(), Some(update));
        }
    }
}

#[test]
fn blocks_that_compress_well_are_read_in_batches_that_are_small_when_decoded_too() {
    let bloat = |block: Vec<Chunk>| {
        let close = block[1].close;
        let seq = UpdateSeq(close.unwrap().id.number.0);
        let head = UpdateHead { account: AccountId(1), seq, answer: None };
        let update = Update { head, events: vec![Event::Done; 100_000].into() };
        let updates = [update].iter().filter(|_| block[1].block.lane == Lane::Fast).collect();
        vec![Chunk { updates, ..block[1].clone() }]
    };
    let blocks: Vec<_> = blocks(0, 30).into_iter().map(bloat).collect();
    let archive = filled(&Arc::new(SimDisk::new(0)), u64::MAX, &blocks);
    let read = archive.reader().blocks(BlockId::FIRST, 50_000).unwrap();
    let bytes: usize = read.iter().flatten().map(Chunk::item_bytes).sum();
    assert!((100_000..600_000).contains(&bytes), "{bytes}");
}

#[test]
fn the_files_are_the_same_in_whatever_order_threads_take_the_pages() {
    use kestrel_workers::Workers;
    let (blocks, pool) = (blocks_of(3, 6, 30_000), Workers::pool(4.try_into().unwrap(), || ()));
    let [alone, shuffled, shared] =
        [Workers::INLINE, Workers::shuffled(1), pool.unwrap()].map(|workers| {
            let disk = Arc::new(SimDisk::new(0));
            let mut archive = filled(&disk, u64::MAX, &[]);
            archive.set_segment_bytes(1 << 18);
            blocks.iter().for_each(|block| archive.append_with(block, &workers).unwrap());
            let names = disk.list("archive").unwrap();
            assert!(names.iter().any(|name| name.ends_with(".index")));
            Vec::from_iter(names.iter().map(|name| disk.read(&format!("archive/{name}")).unwrap()))
        });
    assert!(alone == shuffled && alone == shared);
}
