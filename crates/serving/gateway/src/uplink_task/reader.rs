//! A second uplink, which takes no feed and only puts queries.
//!
//! It has its own thread and its own links, so that no order or answer queues behind a page of
//! history, on the wire or while that is decoded and compared. See `journal/readers.md`.

use super::{TICK, Task, ToTask};
use kestrel_gateway_core::{Settings, Uplink, UplinkEffect};
use std::{collections::BTreeMap, io, thread};
use tokio::time::{MissedTickBehavior, interval};
use tokio::{runtime, sync::mpsc};

pub(super) fn spawn(beside: &Task) -> io::Result<ToTask> {
    #[allow(clippy::disallowed_methods, reason = "the shards bound what they send")]
    let ((own, mut inbox), shared) = (mpsc::unbounded_channel(), beside.shared.clone());
    let settings = Settings { feeds: 0, ..shared.settings };
    let mut task = Task {
        uplink: Uplink::new(shared.now(), shared.id, &[], settings),
        shared,
        linker: beside.linker.clone(),
        diallers: BTreeMap::new(),
        links: BTreeMap::new(),
        shards: beside.shards.clone(),
        own: own.clone(),
        reader: None,
    };
    let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
    let run = async move {
        kestrel_net::priority::Priority::Bulk.take();
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                Some(input) = inbox.recv() => task.take(input),
                _ = ticks.tick() => task.tick(task.shared.now()),
            }
            while let Some(effect) = task.uplink.next_effect() {
                if !matches!(effect, UplinkEffect::Broadcast(_)) {
                    task.perform(effect);
                }
            }
        }
    };
    thread::Builder::new().name("reader".into()).spawn(move || runtime.block_on(run))?;
    Ok(own)
}
