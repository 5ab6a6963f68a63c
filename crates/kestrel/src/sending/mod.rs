//! How commands send requests, so that one left in doubt can simply be run again.
//!
//! Before a command sends anything, it notes the request and its identity in a file, and it removes
//! the file once it has shown the answer. A run that finds such a file from an equal command first
//! closes that request, and so learns whether it ran. Money also moves under a reference, which
//! settles it from any machine.

mod answered;
mod deploying;
mod doubt;
mod earlier;
mod hints;
mod line;
mod money;
mod note;
mod unsettled;

pub use answered::Answered;
pub use doubt::{InDoubt, control};
pub use hints::hint_for;
pub use money::{Naming, new_reference};
pub use note::Note;
pub use unsettled::Sent;

use anyhow::{Context, Result, bail, ensure};
use doubt::{Advice, answer};
use earlier::Fate;
use kestrel_client::{Client, ClientError, ConnectArgs, Refusal};
use kestrel_net::ClusterConfig;
use kestrel_types::*;
use serde::Serialize;
use std::path::PathBuf;
use unsettled::Unsettled;

/// A client that sends one request.
#[derive(Clone)]
pub struct Sender {
    pub client: Client,
    pub key: KeyInfo,
    public: PublicKey,
    key_file: PathBuf,
    cluster: [u8; 16],
    /// The doubt that this run is to settle, if it may do nothing else.
    settles: Option<String>,
}

/// How a second run is kept from doing harm.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Guard {
    /// It does none.
    Needless,
    /// By a note, or nothing is sent.
    Note,
    /// By the reference in its line.
    Reference,
    /// By a note of its own, which only this place has.
    Pending,
}

/// What a price would do to its market's mark.
pub enum PriceEffect {
    /// It would become the mark, or stand against a jump.
    Tame,
    /// It could start or confirm a jump.
    Wild,
    /// A jump to this very price waits, which an earlier run may have started however long ago.
    RepeatsJump,
}

/// A request to send.
pub struct Draft {
    pub op: Op,
    /// For how long it may run.
    pub within: Option<Millis>,
    /// A secret that showing the answer needs.
    pub secret: Option<String>,
}

impl Draft {
    pub fn new(op: Op, within: Option<Millis>) -> Self {
        Self { op, within, secret: None }
    }
}

impl Sender {
    /// Connects with `--key`, or as account 1.
    pub async fn trader(connect: &ConnectArgs) -> Result<Self> {
        Self::connect(connect, first_account).await
    }

    /// Connects with `--key`, or with the key file that `default` names.
    pub async fn connect(
        connect: &ConnectArgs,
        default: fn(&ClusterConfig) -> PathBuf,
    ) -> Result<Self> {
        let config = connect.config()?;
        let key_file = connect.key.clone().unwrap_or_else(|| default(&config));
        let secret = connect.load_key(&key_file)?;
        let client = Client::connect_with(&config, Some(&secret), connect.options()).await?;
        let key = client.key().context("the gateway did not take the key")?;
        let (public, settles) = (secret.public(), connect.settle.clone());
        Ok(Self { client, key, public, key_file, cluster: config.id, settles })
    }

    /// Sends what does no harm twice: a cancel or a halt that is given again has to act on what is
    /// there now. An earlier run's request is closed first, or it could undo what comes next.
    pub async fn again(&self, op: Op, within: Option<Millis>) -> Result<Answered> {
        let unsettled = self.unsettled(&timeless(&op));
        let note = unsettled.take(|_, sent| sent.key == self.key.id).unwrap_or_default();
        let first = match &note {
            Some(note) => match self.close(note, Guard::Needless).await? {
                Fate::Ran(ack) if !note.content.is_stale() => Some(ack),
                _ => None,
            },
            None => None,
        };
        let sent = self.sent(Draft::new(op, within));
        let answered = self.send(sent, within, &unsettled, note, Guard::Needless).await?;
        Ok(match (first, answered.ack.update.events.first()) {
            // The first run removed what this one did not find.
            (
                Some(ack),
                Some(
                    Event::Gone(_)
                    | Event::Rejected { reason: Reject::UnknownCall | Reject::UnknownOrder, .. },
                ),
            ) => Answered { ack, is_old: true, ..answered },
            _ => answered,
        })
    }

    /// Sends what must happen once, and is the same in every run.
    pub async fn once(&self, op: Op) -> Result<Answered> {
        self.once_within(op, None).await
    }

    /// The same, for a request that may expire.
    pub async fn once_within(&self, op: Op, within: Option<Millis>) -> Result<Answered> {
        let draft = async { Ok(Draft::new(op.clone(), within)) };
        match op {
            Op::RevokeKey(id) => self.revoke(id, draft).await,
            _ => self.once_as(&op, draft).await,
        }
    }

    /// Sends a revocation, which no trouble with a folder may hold up.
    pub async fn revoke(
        &self,
        id: KeyId,
        draft: impl Future<Output = Result<Draft>>,
    ) -> Result<Answered> {
        let unsettled = self.unsettled(&Op::RevokeKey(id)).where_listable();
        self.once_after(self.left_behind(&unsettled)?, &unsettled, draft, Guard::Note).await
    }

    /// Sends a price: once if it is wild, since a second sending would confirm a slip of the finger.
    /// `effect` is awaited when an earlier run's request can no longer start a jump.
    pub async fn price(
        &self,
        price: (MarketId, Ticks),
        effect: impl Future<Output = Result<PriceEffect>>,
    ) -> Result<Answered> {
        let op = Op::SetPrices(vec![price]);
        // One that an outage held up would pass for fresh.
        let within = Some(Limits::default().price_age_max);
        let mut is_old = false;
        if let Ok(Some(note)) = self.unsettled(&op).take(|_, sent| sent.key == self.key.id) {
            self.close_quietly(&note, Guard::Note).await?;
            is_old = note.content.is_stale();
        }
        let may_be_a_retry = self.settles.is_some()
            || match effect.await? {
                PriceEffect::Tame => false,
                PriceEffect::Wild => !is_old,
                PriceEffect::RepeatsJump => true,
            };
        match may_be_a_retry {
            true => self.once_within(op, within).await,
            false => self.again(op, within).await,
        }
    }

    /// Sends what must happen once. `meaning` leaves out the parts that differ from run to run,
    /// such as an order's made-up id. `draft` is awaited only if no earlier run has had the effect.
    pub async fn once_as(
        &self,
        meaning: &impl Serialize,
        draft: impl Future<Output = Result<Draft>>,
    ) -> Result<Answered> {
        let unsettled = self.unsettled(meaning);
        let note = self.left_behind(&unsettled)?;
        self.once_after(note, &unsettled, draft, Guard::Note).await
    }

    async fn once_after(
        &self,
        mut note: Option<Note<Sent>>,
        unsettled: &Unsettled,
        draft: impl Future<Output = Result<Draft>>,
        guard: Guard,
    ) -> Result<Answered> {
        if let Some(left) = note.take() {
            let (key, path) = (left.content.key, left.path().display());
            ensure!(
                key == self.key.id,
                "only key {key} can settle it. To give up on it instead, remove {path}"
            );
            match self.close(&left, guard).await? {
                Fate::Ran(ack) => return self.first_answer(ack, left, guard).await,
                Fate::Nothing => note = Some(left),
                Fate::Unknown(why) => bail!(
                    "in doubt: {why}, so it may have run. Nothing new was done. See `kestrel \
                     events` or the records; to run it anew, remove {path}"
                ),
            }
        }
        match draft.await {
            Ok(draft) => {
                let within = draft.within;
                self.send(self.sent(draft), within, unsettled, note, guard).await
            }
            Err(error) if error.is::<ClientError>() => Err(error),
            Err(error) => remove(note).and(Err(error)),
        }
    }

    /// Sends a new request. `note` is that of a closed one, and becomes this one's.
    async fn send(
        &self,
        mut sent: Sent,
        within: Option<Millis>,
        unsettled: &Unsettled,
        mut note: Option<Note<Sent>>,
        guard: Guard,
    ) -> Result<Answered> {
        let mut client = self.client.clone();
        loop {
            sent.session = client.first_session();
            sent.expires = within.map(|within| client.venue_time() + within).or(sent.expires);
            note = unsettled.write(&sent, note);
            ensure!(
                note.is_some() || guard != Guard::Note || matches!(sent.op, Op::RevokeKey(_)),
                "nothing was sent: no note of it can be written, so a second run could repeat it. \
                 Set XDG_STATE_HOME to a folder that can be written, or give money a --reference"
            );
            let advice = self.advice(&sent.op, note.as_ref(), guard);
            let send = async { client.submit(vec![sent.op.clone()], sent.expires).wait().await };
            let error = match answer(&advice, send).await? {
                Ok(ack) => return Ok(Answered::new(ack, sent, note, advice)),
                // Other clients of the key have pushed the session out.
                Err(ClientError::Refused(Refusal::Superseded)) => match client.sibling().await {
                    Ok(sibling) => {
                        client = sibling;
                        continue;
                    }
                    Err(error) => error,
                },
                Err(error @ ClientError::Refused(_)) => error,
                Err(error) => bail!(advice.doubt(error)),
            };
            ensure!(!sent.may_be_under_way, advice.doubt(format!("this try was {error}")));
            return remove(note).and(Err(error.into()));
        }
    }

    fn sent(&self, Draft { op, secret, .. }: Draft) -> Sent {
        Sent::new((self.key.id, self.public), op, secret)
    }

    fn advice(&self, op: &Op, note: Option<&Note<Sent>>, guard: Guard) -> Advice {
        use doubt::Way::*;
        let way = match (op, note) {
            _ if guard == Guard::Needless => Harmless,
            (Op::Move(it), _) if guard == Guard::Pending => ReferencedHere(it.reference.clone()),
            (Op::Move(it), _) => Referenced(it.reference.clone()),
            (_, Some(note)) => Noted(unsettled::id_of(note.path())),
            (_, None) => Harmless,
        };
        Advice { way, key_file: Some(self.key_file.clone()) }
    }

    fn unsettled(&self, meaning: &impl Serialize) -> Unsettled {
        Unsettled::of(self.cluster, self.key.account, meaning, &self.key_file)
    }
}

fn first_account(config: &ClusterConfig) -> PathBuf {
    config.account_key(AccountId(1))
}

/// The operation without what its command takes from the clock or makes up.
fn timeless(op: &Op) -> Op {
    let mut op = op.clone();
    match &mut op {
        Op::SetDeadMan { at: Some(at) } | Op::ExpireCall { at, .. } => *at = Millis::ZERO,
        Op::Manage { action, .. } => {
            if let Manage::SetDeadMan { at: Some(at) } = &mut **action {
                *at = Millis::ZERO;
            }
        }
        Op::Quote(ladder) => ladder.first_id = ClientOrderId::default(),
        _ => {}
    }
    op
}

fn remove(note: Option<Note<Sent>>) -> Result<()> {
    note.map_or(Ok(()), Note::remove)
}
