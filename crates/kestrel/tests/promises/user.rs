//! Clients that write down everything that they send and get.

use kestrel_check::Record;
use kestrel_client::{Ack, Client, ClientError, Doubt, Options, Refusal};
use kestrel_net::{ClusterConfig, KeyFile};
use kestrel_types::*;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

pub use crate::common::{PATIENCE, Patient};

/// A client whose requests the history does not record.
pub async fn connect(cluster: &ClusterConfig, key: &KeyFile) -> Patient {
    let options = Options { timeout: PATIENCE, ..Options::default() };
    Patient(Client::connect_with(cluster, Some(key), options).await.unwrap())
}

pub fn now() -> Millis {
    Millis(SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64)
}

#[derive(Clone, Default)]
pub struct History(Arc<Mutex<Vec<(Millis, Record)>>>);

impl History {
    pub fn add(&self, record: Record) {
        self.0.lock().unwrap().push((now(), record));
    }

    /// Adds records that belong before all others, though they could only be made now.
    pub fn add_first(&self, records: Vec<Record>) {
        self.0.lock().unwrap().splice(..0, records.into_iter().map(|record| (Millis(0), record)));
    }

    /// Strikes the heads and hashes of the blocks after this one.
    pub fn take_back_heads(&self, last: BlockId) {
        self.0.lock().unwrap().retain(|(_, record)| match record {
            Record::Block(head) => head.id <= last,
            Record::Hash { boundary, .. } => {
                BlockId { number: boundary.block(), lane: Lane::Slow } <= last
            }
            _ => true,
        });
    }

    pub fn read<T>(&self, reader: impl FnOnce(&[(Millis, Record)]) -> T) -> T {
        reader(&self.0.lock().unwrap())
    }
}

#[derive(Clone)]
pub struct User {
    pub account: AccountId,
    pub client: Patient,
    history: History,
    last: Arc<Mutex<RequestId>>,
}

impl User {
    pub async fn connect(cluster: &ClusterConfig, key: &KeyFile, history: &History) -> Self {
        Self::begin(connect(cluster, key).await.0, key.account, history).await
    }

    /// Goes on with the same key, in a new session.
    pub async fn renew(&mut self) {
        *self =
            Self::begin(self.client.sibling().await.unwrap(), self.account, &self.history).await;
    }

    async fn begin(client: Client, account: AccountId, history: &History) -> Self {
        // The client picks its session, and only an answer names it.
        let ops = vec![Op::cancel(ClientOrderId(0))];
        let ack = loop {
            match client.request(ops.clone()).await {
                Err(ClientError::Refused(_)) => {
                    tokio::time::sleep(Duration::from_millis(100)).await
                }
                answer => break answer.unwrap(),
            }
        };
        let id = ack.update.head.answer.unwrap().id;
        history.add(Record::Sent(Request { account, id, expires: None, ops: ops.into() }));
        history.add(Record::FirstAnswer { block: ack.head, update: ack.update });
        Self {
            account,
            client: Patient(client),
            history: history.clone(),
            last: Arc::new(Mutex::new(id)),
        }
    }

    /// Sends a request at once. The future waits out any doubt, for an acknowledgement or a refusal.
    pub fn send(&self, ops: Vec<Op>) -> impl Future<Output = Result<Ack, ClientError>> + use<> {
        let (account, history) = (self.account, self.history.clone());
        let mut last = self.last.lock().unwrap();
        last.seq += 1;
        let id = *last;
        history.add(Record::Sent(Request { account, id, expires: None, ops: ops.clone().into() }));
        let mut pending = self.client.submit(ops, None);
        async move {
            loop {
                match pending.wait().await {
                    Ok(ack) => {
                        assert_eq!(ack.update.head.answer.map(|answer| answer.id), Some(id));
                        history.add(Record::FirstAnswer {
                            block: ack.head,
                            update: ack.update.clone(),
                        });
                        return Ok(ack);
                    }
                    Err(refused @ ClientError::Refused(_)) => {
                        history.add(Record::Refused { account, id });
                        return Err(refused);
                    }
                    Err(ClientError::InDoubt(Doubt::NoMajority)) => {}
                    Err(error) => {
                        panic!("account {account} never got an answer to {id:?}: {error}")
                    }
                }
            }
        }
    }

    /// Sends operations until they are not refused, and gives their events. None may be rejected.
    pub async fn run(&self, ops: Vec<Op>) -> Vec<Event> {
        let events = until("an acknowledgement", async || self.send(ops.clone()).await.ok()).await;
        let events = events.update.events.into_vec();
        assert!(!events.iter().any(|event| matches!(event, Event::Rejected { .. })), "{events:?}");
        events
    }

    pub async fn queue(&self, call: Call) -> CallId {
        match self.run(vec![Op::Call(call.into())]).await[0] {
            Event::Queued { call, .. } => call,
            ref other => panic!("{other:?}"),
        }
    }

    /// Waits for a receipt to appear in the history.
    pub async fn receipt(&self, call: CallId) -> Receipt {
        let find = |(_, record): &(Millis, Record)| match record {
            Record::Update { update, .. } => match &update.events[..] {
                [Event::Receipt(receipt)] if receipt.call == call => Some((**receipt).clone()),
                _ => None,
            },
            _ => None,
        };
        until("a receipt", async || self.history.read(|all| all.iter().rev().find_map(find))).await
    }

    pub async fn call(&self, call: Call) -> Receipt {
        self.receipt(self.queue(call).await).await
    }

    /// Asks once. The reply may not be older than an answer that came before the question, and
    /// the replay checks it against the model.
    pub async fn look(self, query: Query) {
        let told = |(_, record): &(Millis, Record)| match record {
            Record::FirstAnswer { block, update } if update.head.account == self.account => {
                Some(block.id)
            }
            _ => None,
        };
        let told = self.history.read(|all| all.iter().rev().find_map(told));
        if let Ok((block, reply)) = self.client.query(query.clone()).await {
            assert!(
                Some(block.id) >= told,
                "{query:?} was answered as of {block:?}, after {told:?}"
            );
            self.history.add(Record::Reply { block, query: query.into(), reply: reply.into() });
        }
    }

    pub async fn orders(&self, account: AccountId) -> Vec<OrderInfo> {
        until("a list of orders", async || self.client.orders(account).await.ok()).await
    }

    pub async fn query(&self, query: Query) -> (BlockHead, Reply) {
        until("a reply", async || self.client.query(query.clone()).await.ok()).await
    }
}

/// Sends a request again while it is refused for a reason that passes, as in a slow election.
pub async fn insist(client: &Client, ops: Vec<Op>) -> Result<Ack, ClientError> {
    until("room for a request", async || match client.request(ops.clone()).await {
        Err(ClientError::Refused(Refusal::NoMajority | Refusal::Overloaded)) => None,
        answer => Some(answer),
    })
    .await
}

/// Tries until an attempt gives something.
pub async fn until<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = tokio::time::Instant::now() + PATIENCE;
    loop {
        if let Some(found) = attempt().await {
            return found;
        }
        assert!(tokio::time::Instant::now() < deadline, "waited too long for {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
