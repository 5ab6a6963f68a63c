//! Logons against a venue that has only one key's sessions and leases.

use super::*;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::future::{pending, ready};
use std::{pin::pin, task::Context, task::Waker, time::Duration};

#[derive(Default)]
struct State {
    floor: SessionId,
    sessions: BTreeMap<SessionId, u64>,
    leases: BTreeSet<SessionId>,
    has_room_for_one_lease: bool,
    requests: u64,
    /// The answer to the request with this count is lost.
    lost: u64,
}

/// Each call takes one more poll than it needs, in which another logon can go on.
#[derive(Default)]
struct Small(Mutex<State>);

impl Venue for Small {
    async fn query(&self, _: BlockId, _: Query) -> QueryResult {
        tokio::task::yield_now().await;
        let sessions = self.0.lock().sessions.clone().into_iter().collect();
        Ok((BlockHead::default(), Reply::Sessions(sessions)))
    }

    fn submit(
        &self,
        (key, session, seq): (KeyInfo, SessionId, u64),
        ops: &[Op],
    ) -> impl Future<Output = Result<Ack, ClientError>> + Send {
        let op = ops[0].clone();
        async move {
            tokio::task::yield_now().await;
            let state = &mut *self.0.lock();
            if state.sessions.get(&session).map_or(session <= state.floor, |last| seq <= *last) {
                return Err(ClientError::Refused(Refusal::Superseded));
            }
            state.sessions.insert(session, seq);
            state.requests += 1;
            let is_full =
                state.has_room_for_one_lease && state.leases.iter().any(|it| *it != session);
            let result = match op {
                Op::Cancel(name) => Event::Gone(name),
                Op::CancelOnDisconnect(Some(_)) if is_full => {
                    Event::Rejected { client_id: None, reason: Reject::TableFull }
                }
                _ => {
                    state.leases.remove(&session);
                    state.leases.extend((op != Op::CancelOnDisconnect(None)).then_some(session));
                    Event::Done
                }
            };
            let head =
                UpdateHead { account: key.account, seq: UpdateSeq(state.requests), answer: None };
            let update = Update { head, events: [result].into_iter().collect() };
            let ack =
                (state.requests != state.lost).then(|| Ack { head: BlockHead::default(), update });
            ack.ok_or(ClientError::InDoubt(client_wire::Doubt::NoMajority))
        }
    }

    fn say_farewell(&self, (_, session, seq): (KeyInfo, SessionId, u64)) {
        let state = &mut *self.0.lock();
        if state.sessions[&session] <= seq {
            state.leases.remove(&session);
        }
    }

    fn rules(&self) -> Rules {
        Rules::NEWEST
    }
}

const NOW: Millis = Millis(1_800_000_000_000);

impl Small {
    async fn log_on(
        &self,
        signed_at: Millis,
        reads: impl Future<Output = Result<(), QueryError>>,
    ) -> Option<RequestId> {
        let ((account, id, last_update), session_floor) = (Default::default(), self.0.lock().floor);
        let key = KeyInfo { account, id, role: Role::Trader, session_floor, last_update };
        let lease = Some(Lease { within: Millis(500), markets: Vec::new() });
        let fenced = behind_fence(self, key, ("DESK", signed_at), lease, |_| reads).await;
        fenced.ok().map(|it| it.1.fence)
    }

    fn can_trade(&self, last: &RequestId) -> bool {
        self.0.lock().sessions.get(&last.session) == Some(&last.seq)
    }
}

#[tokio::test]
async fn of_two_logons_in_any_order_only_the_later_trades_and_holds_a_lease() {
    for (turns, has_predecessor) in (0..1_u32 << 12).flat_map(|it| [(it, false), (it, true)]) {
        let venue = Small::default();
        if has_predecessor {
            venue.log_on(NOW - Millis(1), ready(Ok(()))).await.unwrap();
        }
        let mut logons = [0, 1].map(|it| Box::pin(venue.log_on(NOW + Millis(it), ready(Ok(())))));
        let mut ends = [None; 2];
        for turn in 0..32 {
            let at = if turn < 12 { turns >> turn & 1 } else { turn % 2 } as usize;
            let cx = &mut Context::from_waker(Waker::noop());
            if ends[at].is_none() {
                _ = logons[at].as_mut().poll(cx).map(|end| ends[at] = Some(end));
            }
        }
        let [earlier, later] = ends.map(|it| it.unwrap().filter(|last| venue.can_trade(last)));
        assert_eq!(earlier, None, "{turns:b}");
        assert!(venue.0.lock().leases.iter().eq([&later.unwrap().session]), "{turns:b}");
    }
}

#[tokio::test]
async fn a_logon_works_once_even_if_its_key_has_forgotten_it() {
    let venue = Small::default();
    venue.log_on(NOW - Millis(60_000), ready(Ok(()))).await.unwrap();
    venue.log_on(NOW, ready(Ok(()))).await.unwrap();
    assert_eq!(venue.log_on(NOW, ready(Ok(()))).await, None);
    let sessions = std::mem::take(&mut venue.0.lock().sessions);
    venue.0.lock().floor = *sessions.keys().max().unwrap();
    assert_eq!(venue.log_on(NOW, ready(Ok(()))).await, None);
    assert!(venue.log_on(NOW + Millis(1), ready(Ok(()))).await.is_some());
}

#[tokio::test]
async fn a_logon_that_fails_is_in_doubt_or_is_given_up_leaves_no_lease() {
    for (lost, reads) in [(0, Err(QueryError::Busy)), (1, Ok(())), (2, Ok(()))] {
        let venue = Small(State { lost, ..State::default() }.into());
        assert_eq!(venue.log_on(NOW, ready(reads)).await, None);
        assert!(venue.0.lock().leases.is_empty());
    }
    let venue = Small::default();
    {
        // Its reads never end, so it renews its lease until it is given up.
        let mut logon = pin!(venue.log_on(NOW, pending()));
        while venue.0.lock().requests < 4 {
            assert!(tokio::time::timeout(Duration::from_millis(10), &mut logon).await.is_err());
        }
        assert_eq!(venue.0.lock().leases.len(), 1);
    }
    assert!(venue.0.lock().leases.is_empty());
}

#[tokio::test]
async fn a_logon_takes_its_predecessors_place_among_the_leases() {
    let venue = Small(State { has_room_for_one_lease: true, ..State::default() }.into());
    venue.log_on(NOW, ready(Ok(()))).await.unwrap();
    let last = venue.log_on(NOW + Millis(1), ready(Ok(()))).await.unwrap();
    assert!(venue.0.lock().leases.iter().eq([&last.session]));
}

/// Nothing then tells its logon from a copy of one that the key has forgotten.
#[tokio::test]
#[should_panic(expected = "its clock is within what is allowed")]
async fn known_a_slow_clock_cannot_log_on_while_its_key_opens_many_sessions() {
    let venue = Small(State { floor: SessionId::at(NOW, 0), ..State::default() }.into());
    let logon = venue.log_on(NOW - Millis(20_000), ready(Ok(()))).await;
    assert!(logon.is_some(), "its clock is within what is allowed");
}

#[test]
fn a_logon_ends_only_its_names_sessions_and_never_a_native_or_an_ended_one() {
    let at = |time, name| SessionId::at(Millis(time), name);
    let own = RequestId { key: KeyId(0), session: at(9, 7), seq: SEQ_MIN + 5 };
    let others =
        [(at(1, 7), 5), (at(2, 7), ENDED), (at(3, 8), SEQ_MIN + 9), (own.session, own.seq)];
    let with = |seq| earlier_sessions(&[&others[..], &[(at(4, 7), seq)]].concat(), 7, own);
    assert_eq!([SEQ_MIN + 2, SEQ_MIN + 6].map(with), [Some(vec![at(4, 7)]), None]);
}
