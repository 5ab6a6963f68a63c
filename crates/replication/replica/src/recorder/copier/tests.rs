//! The copier at the end of a simulated link, whose one queue the log would share.

use super::*;
use crate::Now;
use bytes::Bytes;
use kestrel_checkpoint::Reply;
use kestrel_types::{BlockNumber, Millis, RoundTrip, node_wire::FromReplica};

const PIECE: u64 = 256 << 10;
const PEER: NodeId = NodeId(2);

#[derive(Clone, Copy, Debug)]
struct Link {
    mbit_per_s: u64,
    round_trip_ms: u64,
    file_bytes: u64,
    /// Whether the recorder stores what comes.
    stores: bool,
}

const FAR: Link =
    Link { mbit_per_s: 1_000, round_trip_ms: 70, file_bytes: 20_000_000, stores: true };

#[derive(Default)]
struct Ends {
    now: Duration,
    asked: Vec<(Ticket, u64)>,
}

impl World for Ends {
    fn now(&self) -> Now {
        Now { elapsed: self.now, wall: Millis::ZERO }
    }
    fn post(&mut self, _: Input) {}
    fn to_peer(&mut self, _: NodeId, message: PeerMessage) {
        let Body::Ask(ticket, Ask::Part { offset, .. }) = message.0 else { panic!("{message:?}") };
        self.asked.push((ticket, offset));
    }
    fn to_link(&mut self, _: LinkId, _: FromReplica) {}
    fn to_all_links(&mut self, _: FromReplica) {}
}

#[derive(Debug)]
struct Outcome {
    bytes: u64,
    percent_of_link: u64,
    /// The 99th percentile of what a message of the log would wait in the link's queue.
    queue_ms: u64,
}

/// Copies for twenty seconds.
fn copy(link: Link) -> Outcome {
    let (board, trip) = (Board::default(), Duration::from_millis(link.round_trip_ms));
    board
        .placing
        .take_pen()
        .post(|it| it.round_trips.insert(PEER, RoundTrip { least: trip, usual: trip }));
    board.notes.take_pen().post(|it| it.0.insert(PEER, (Duration::from_secs(99), Note::default())));
    let (mut copier, mut ends) = (Copier::new(&board, 0, PIECE), Ends::default());
    let mut blocks =
        (1..u64::MAX).rev().map(|it| BlockId { number: BlockNumber(it), ..BlockId::FIRST });
    let (mut coming, zeros) =
        (VecDeque::<(Duration, u64, ToCopier)>::new(), Bytes::from(vec![0; PIECE as usize]));
    let (mut free_at, mut bytes, mut queues) = (Duration::ZERO, 0, Vec::new());
    for ms in 0..20_000 {
        ends.now = Duration::from_millis(ms);
        let mut mail = Vec::new();
        while let Some((_, length, answer)) = coming.pop_front_if(|(at, ..)| *at <= ends.now) {
            bytes += length;
            mail.push(answer);
        }
        let stored = copier.delivered.keys().filter(|_| link.stores);
        mail.extend(stored.map(|&block| ToCopier::Taken { block, was_wrong: false }));
        let wished = copier.wishes.len() + copier.downloads.len() + copier.delivered.len();
        let more = blocks.by_ref().take(kestrel_records::WISHES_MAX - wished);
        mail.extend(
            more.map(|block| ToCopier::Fetch(Wish { block, holders: vec![PEER], takes_any: true })),
        );
        mail.into_iter().for_each(|it| copier.handle(it, &mut ends).unwrap());
        copier.work(&mut ends).unwrap();

        free_at = free_at.max(ends.now);
        for (ticket, offset) in ends.asked.drain(..) {
            let length = PIECE.min(link.file_bytes - offset);
            free_at += Duration::from_nanos(length * 8_000 / link.mbit_per_s);
            let reply = Reply::Piece {
                bytes: zeros.slice(..length as usize),
                last: offset + length == link.file_bytes,
            };
            let piece = PartPiece { name: "a".into(), offset, reply };
            coming.push_back((
                free_at + trip,
                length,
                ToCopier::Answer(ticket, piece, link.file_bytes),
            ));
        }
        queues.push((free_at - ends.now).as_millis() as u64);
    }
    queues.sort_unstable();
    let outcome = Outcome {
        bytes,
        percent_of_link: bytes / (25_000 * link.mbit_per_s),
        queue_ms: queues[19_800],
    };
    println!("{link:?}: {outcome:?}");
    outcome
}

#[test]
fn records_come_at_over_half_the_links_speed_at_any_distance_and_leave_its_queue_short() {
    for (mbit_per_s, round_trip_ms) in
        [100, 1_000].into_iter().flat_map(|it| [1, 30, 70, 200].map(|ms| (it, ms)))
    {
        let outcome = copy(Link { mbit_per_s, round_trip_ms, ..FAR });
        let piece_ms = PIECE * 8 / mbit_per_s / 1_000;
        assert!(
            outcome.percent_of_link >= 60
                && outcome.queue_ms <= 10 + round_trip_ms / 4 + 3 * piece_ms,
            "{outcome:?}"
        );
    }
}

#[test]
fn small_files_come_many_at_a_time() {
    assert!(copy(Link { file_bytes: 200_000, ..FAR }).percent_of_link >= 60);
    assert!(copy(Link { file_bytes: 1_000, ..FAR }).bytes >= 30_000 * 1_000);
}

#[test]
fn a_store_that_hangs_stops_the_copy_before_it_fills_the_memory() {
    let bytes = copy(Link { stores: false, round_trip_ms: 1, ..FAR }).bytes;
    assert!((HELD_BYTES_MAX / 2..HELD_BYTES_MAX + FAR.file_bytes).contains(&bytes));
}

#[test]
fn a_nearer_peer_gets_a_moment_to_say_that_it_has_the_file_too() {
    let (near, block) = (NodeId(3), BlockId::FIRST);
    let begun = [1, 9].map(|tells_at| {
        let (board, alive) = (Board::default(), (Duration::from_secs(99), Note::default()));
        board.placing.take_pen().post(|it| it.round_trips.insert(near, RoundTrip::default()));
        board.notes.take_pen().post(|it| it.0.extend([PEER, near].map(|id| (id, alive.clone()))));
        let (mut copier, mut ends) = (Copier::new(&board, 0, PIECE), Ends::default());
        let offer = |peer| ToCopier::Offer(peer, [block..block.next()].into());
        let wish = ToCopier::Fetch(Wish { block, holders: vec![PEER], takes_any: true });
        [offer(PEER), wish].into_iter().for_each(|it| copier.handle(it, &mut ends).unwrap());
        (0..9).find_map(|second| {
            ends.now = Duration::from_secs(second);
            (second == tells_at).then(|| copier.handle(offer(near), &mut ends).unwrap());
            copier.work(&mut ends).unwrap();
            Some((second, copier.downloads.get(&block)?.source))
        })
    });
    assert_eq!(begun, [Some((1, near)), Some((4, PEER))]);
}
