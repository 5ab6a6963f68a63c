//! Where a replica with an empty, a restored or a trusted folder waits until it knows its history.
//!
//! It asks its peers for their claims, answers theirs, and tells gateways what it waits for.

use super::{answer, ask};
use anyhow::Result;
use kestrel_disk::Disk;
use kestrel_net::{
    Caller, Door, LinkReader, LinkWriter, Linker, NodeName, ReplicaConfig, build_name,
};
use kestrel_restore::{Claim, Claims};
use kestrel_types::{NodeId, Rules, node_wire::*};
use parking_lot::Mutex;
use std::{io, sync::Arc, time::Duration};
use tokio::task::JoinSet;
use tokio::time::{interval, sleep, timeout};

/// How long a round of questions waits for a peer to take its call.
const ROUND_MAX: Duration = Duration::from_secs(1);
const ROUND_GAP: Duration = Duration::from_millis(50);

pub(super) struct Lobby {
    id: NodeId,
    rules: Rules,
    linker: Linker,
    disk: Arc<dyn Disk>,
    own: Mutex<Arc<Claim>>,
    /// The claims of those who have called since the last round.
    heard: Mutex<Claims>,
    waiting_for: Mutex<String>,
}

impl Lobby {
    pub fn new(
        (id, rules): (NodeId, Rules),
        linker: Linker,
        disk: Arc<dyn Disk>,
        claim: Claim,
    ) -> Arc<Self> {
        Arc::new(Self {
            id,
            rules,
            linker,
            disk,
            own: Mutex::new(claim.into()),
            heard: Mutex::default(),
            waiting_for: Mutex::new("its peers to answer".into()),
        })
    }

    pub fn set_claim(&self, claim: Claim) {
        *self.own.lock() = claim.into();
    }

    /// The claims of those who have called since it was last asked.
    pub fn take_heard(&self) -> Claims {
        std::mem::take(&mut self.heard.lock())
    }

    /// Gives `judge` each round's answers, until it no longer says what it waits for.
    pub async fn wait<T>(
        self: &Arc<Self>,
        judge: impl AsyncFnMut(Claims) -> Result<T, String>,
    ) -> Result<T> {
        let address = self.linker.credentials().config().replica(self.id)?.address.clone();
        let door = Door::open(&address, self.linker.clone())?;
        tokio::select! {
            found = self.rounds(judge) => Ok(found),
            () = self.linker.follow_files() => unreachable!("it follows them for ever"),
            never = self.listen(door) => match never {},
        }
    }

    async fn rounds<T>(
        self: &Arc<Self>,
        mut judge: impl AsyncFnMut(Claims) -> Result<T, String>,
    ) -> T {
        loop {
            let mut peers = self.linker.credentials().config().replicas.clone();
            peers.retain(|peer| peer.id != self.id);
            match judge(self.ask(peers).await).await {
                Ok(found) => return found,
                Err(waiting_for) if *self.waiting_for.lock() != waiting_for => {
                    tracing::info!(waiting_for, "it has no history yet");
                    *self.waiting_for.lock() = waiting_for;
                }
                Err(_) => {}
            }
            sleep(ROUND_GAP).await;
        }
    }

    async fn ask(self: &Arc<Self>, peers: Vec<ReplicaConfig>) -> Claims {
        let mut asks = JoinSet::new();
        for peer in peers {
            let lobby = self.clone();
            asks.spawn(async move {
                let call = timeout(ROUND_MAX, lobby.linker.connect(peer.id, &peer.address));
                let ((mut reader, mut writer), own) = (call.await??, lobby.own.lock().clone());
                io::Result::Ok((peer.id, ask(&own, &mut reader, &mut writer).await?))
            });
        }
        asks.join_all().await.into_iter().flatten().collect()
    }

    async fn answer(
        &self,
        peer: NodeId,
        mut reader: LinkReader,
        mut writer: LinkWriter,
    ) -> io::Result<()> {
        let claim = answer(|_| self.own.lock().clone(), &mut reader, &mut writer).await?;
        self.heard.lock().insert(peer, claim);
        Ok(())
    }

    /// Dropping it ends every link, so that callers come back to the replica itself.
    async fn listen(self: &Arc<Self>, mut door: Door) -> std::convert::Infallible {
        let mut links = JoinSet::new();
        loop {
            let (Caller { name, reader, writer, .. }, lobby) = (door.next().await, self.clone());
            links.spawn(async move {
                match name {
                    NodeName::Replica(peer) if !reader.is_visit => {
                        lobby.answer(peer, reader, writer).await
                    }
                    _ => lobby.tell_status(reader, writer).await,
                }
            });
            while links.try_join_next().is_some() {}
        }
    }

    async fn tell_status(&self, mut reader: LinkReader, mut writer: LinkWriter) -> io::Result<()> {
        let mut pulses = interval(Duration::from_millis(PULSE_MS));
        loop {
            let message = tokio::select! {
                _ = pulses.tick() => FromReplica::Pulse(Pulse::default()),
                asked = reader.receive() => {
                    let ToReplica::Control { id, control } = asked? else { continue };
                    FromReplica::Controlled { id, result: self.control(control) }
                }
            };
            writer.send(&message).await?;
        }
    }

    fn control(&self, control: Control) -> Result<ControlReply, String> {
        let waiting_for = self.waiting_for.lock().clone();
        if control != Control::Status {
            return Err(format!("it is waiting for {waiting_for}"));
        }
        let (id, waiting_for) = (self.id, Some(waiting_for));
        let (build, newest_rules) = (build_name().into(), self.rules);
        let disk_free_bytes = self.disk.free_bytes().unwrap_or(0);
        let status = ReplicaStatus {
            id,
            waiting_for,
            build,
            newest_rules,
            disk_free_bytes,
            ..Default::default()
        };
        Ok(ControlReply::Status(status.into()))
    }
}
