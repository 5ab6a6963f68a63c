//! Accepts links, and passes what arrives on them to the stages.

use crate::rights::{Rights, Verdict};
use crate::{
    peers::{next_message, ping},
    wiring::Wiring,
};
use kestrel_net::{Caller, Door, LinkReader, LinkWriter, Linker, NodeName};
use kestrel_replica::{Input, StageId};
use kestrel_types::node_wire::{FromReplica, ToReplica};
use kestrel_types::{NodeId, QueryError};
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::{io, net::IpAddr, time::Duration, time::Instant};

const POLL: Duration = Duration::from_millis(1);
const TELL_OF_PARTS_EVERY: Duration = Duration::from_millis(250);

pub(crate) async fn listen(mut door: Door, linker: Linker, wiring: Arc<Wiring>) {
    loop {
        tokio::spawn(serve(door.next().await, linker.clone(), wiring.clone()));
    }
}

async fn serve(caller: Caller, linker: Linker, wiring: Arc<Wiring>) {
    let Caller { name, from, mut reader, mut writer } = caller;
    let history = &wiring.peers.history;
    let peer = match name {
        NodeName::Replica(peer) if !reader.is_visit => Some(peer),
        _ => None,
    };
    let opened = match peer {
        Some(peer) => {
            history.meet((peer, crate::history::End::Called), &mut reader, &mut writer).await
        }
        None => writer.send(&FromReplica::History(history.lineage().clone())).await,
    };
    let ended = match peer {
        _ if opened.is_err() => opened,
        Some(peer) => {
            wiring.peers.link_accepted(peer, reader.caller_address.clone());
            wiring.post(Input::peer_linked(peer, reader.version));
            // Only reading ends the link, so that every message that did arrive is heard.
            let pings = tokio::spawn(ping(writer));
            let ended = hear_peer(peer, reader, &wiring).await;
            pings.abort();
            if wiring.peers.link_ended(peer) && !wiring.peers.is_isolated() {
                Input::peer_lost(peer).into_iter().for_each(|input| wiring.post(input));
            }
            ended
        }
        None => {
            let rights = Rights::new(name, &linker, &wiring.keys_without_controls);
            serve_link(rights, from, reader, writer, &wiring).await
        }
    };
    match ended {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
            tracing::warn!(%name, %error, "closed a link that has no right to go on");
        }
        Err(error) => tracing::debug!(%name, %error, "a link ended"),
        Ok(()) => {}
    }
}

async fn hear_peer(peer: NodeId, mut reader: LinkReader, wiring: &Arc<Wiring>) -> io::Result<()> {
    let (told, mut told_at) = (wiring.clone(), Instant::now());
    reader.on_part = Some(Box::new(move || {
        if told_at.elapsed() >= TELL_OF_PARTS_EVERY && !told.peers.is_isolated() {
            told_at = Instant::now();
            told.post(Input::part_from_peer());
        }
    }));
    loop {
        let input = Input::from_peer(peer, next_message(&mut reader).await?);
        if !wiring.peers.is_isolated() {
            post_when_room(input, wiring).await;
        }
    }
}

async fn serve_link(
    mut rights: Rights<'_>,
    from: IpAddr,
    mut reader: LinkReader,
    writer: LinkWriter,
    wiring: &Wiring,
) -> io::Result<()> {
    let (link, mut drain, closed) =
        wiring.links.open(from, writer.version).ok_or(io::ErrorKind::QuotaExceeded)?;
    let name = rights.caller;
    let hear = async {
        loop {
            let message = match rights.judge(reader.receive().await?, Instant::now()) {
                Ok(Verdict::Pass(message)) => message,
                Ok(Verdict::Answer(answer)) => {
                    wiring.links.send(link, &answer);
                    continue;
                }
                Err(why) => return Err(io::Error::new(io::ErrorKind::PermissionDenied, why)),
            };
            let is_forward = matches!(message, ToReplica::Forward { .. });
            while is_forward && wiring.holds_forwards.load(Relaxed) {
                tokio::time::sleep(POLL).await;
            }
            let query = if let ToReplica::Query { id, .. } = message { Some(id) } else { None };
            let input = Input::from_link(link, message);
            match query {
                // Waiting for room would hold up the forwards behind the query.
                Some(id) if wiring.is_crowded(input.stage()) => {
                    let result = Err(QueryError::Busy);
                    wiring.links.send(link, &FromReplica::Reply { id, result });
                }
                _ if is_forward => {
                    wait_for_room(input.stage(), wiring).await;
                    if !wiring.links.in_order(name, link, || wiring.post(input)) {
                        tracing::warn!(%name, "closed a link that a later one has replaced");
                        return Ok(());
                    }
                }
                _ => post_when_room(input, wiring).await,
            }
        }
    };
    let ended = tokio::select! {
        ended = hear => ended,
        ended = drain.write_to(writer, None) => ended,
        () = closed.notified() => {
            tracing::warn!(%name, "closed a link whose queue overflowed");
            Ok(())
        }
    };
    wiring.links.close(link);
    Input::link_closed(link).into_iter().for_each(|input| wiring.post(input));
    ended
}

async fn post_when_room(input: Input, wiring: &Wiring) {
    wait_for_room(input.stage(), wiring).await;
    wiring.post(input);
}

/// Stops reading the socket while the stage is crowded, so that TCP holds the sender back.
async fn wait_for_room(stage: StageId, wiring: &Wiring) {
    while wiring.is_crowded(stage) {
        tokio::time::sleep(POLL).await;
    }
}
