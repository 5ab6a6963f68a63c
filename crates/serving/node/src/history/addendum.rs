//! Reads what a replica's own records tell of the blocks that its history abandoned.
//!
//! The founders may not have known: the replica came later, or its store was away.

use crate::{later, wiring::now};
use anyhow::{Result, anyhow};
use kestrel_net::ClusterConfig;
use kestrel_records::{Abandoned, Notes, Payouts, Store};
use kestrel_replica::{Evidence, Input, LateChanges, LateMoney, RecordsConfig};
use kestrel_restore::Begun;
use kestrel_types::{Amends, Findings, Fork, Lineage, Moment, NodeId, codec};
use std::{path::PathBuf, time::Duration};

const PAUSE_MIN: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_secs(60);

/// Why a replica may know more than its restore did.
#[derive(Clone, Copy)]
pub(crate) struct Sources {
    is_founder: bool,
    /// Whether this start has read an old folder.
    has_folder: bool,
}

impl Sources {
    pub fn new(history: &Begun, replica: NodeId, old_folders: &[PathBuf]) -> Self {
        Self {
            is_founder: history.founders.contains(&replica),
            has_folder: !old_folders.is_empty(),
        }
    }
}

/// Gives the replica each part as soon as it is known, from a thread that waits for as long as the store is away.
pub(crate) fn tell_addenda(
    RecordsConfig { store, lineage, .. }: RecordsConfig,
    (file, sources): (ClusterConfig, Sources),
    tell: impl Fn(Input) + Send + 'static,
) -> std::io::Result<()> {
    tell(Input::evidence(Evidence { is_unread: !lineage.0.is_empty(), ..Evidence::default() }));
    let thread = std::thread::Builder::new().name("addendum".into());
    thread.spawn(move || read_and_tell(&store, &lineage, (&file, sources), tell)).map(drop)
}

fn read_and_tell(
    store: &Store,
    lineage: &Lineage,
    (file, Sources { is_founder, has_folder }): (&ClusterConfig, Sources),
    tell: impl Fn(Input),
) {
    let Some((last, earlier)) = lineage.0.split_last() else { return };
    let mut damage = Vec::new();
    let summary = Abandoned::summary(store, last.history);
    let (is_first_reading, is_latecomers) = (summary.is_none(), !is_founder || has_folder);
    let (amends, mut notes) = match summary {
        Some(amends) => (Some(amends), Notes::default()),
        None => read_files(store, (*last, earlier), file, &mut damage),
    };
    let is_new = has_folder || (!is_founder && is_first_reading && amends.is_some());
    let new_at = is_new.then(|| now().wall);
    let damaged = patiently("may tell of paid withdrawals", || notes.read(store));
    damage.extend(damaged.iter().map(|it| format!("the note {it} of the records is damaged")));
    let unsure = notes.mix_in_unsure();
    let offer = |payouts: Payouts, (movements, deposits), doubtful, damage| {
        let paid = payouts.0.into_iter().map(|it| (it.at, it.paid)).collect();
        let (history, money) = (
            last.history,
            LateMoney { paid, movements, deposits, unsure: unsure.clone(), is_latecomers },
        );
        tell(Input::evidence(Evidence {
            history,
            money,
            is_unread: false,
            doubtful,
            damage,
            new_at,
        }));
    };
    let Notes { payouts, movements, deposits, rights, barred, gains, settings, states, .. } =
        notes.abandoned_by(lineage);
    let mut told = Findings { amends: amends.unwrap_or_default(), gains, ..Findings::default() };
    told.note_deposits(deposits.iter().cloned().collect());
    settings.iter().for_each(|(at, action)| told.note_setting(*at, action));
    let noted = Amends { rights, barred, operators: later::operators(file), ..Amends::default() };
    if !noted.is_silent() {
        told.amends.merge(noted);
    }
    let mut late = LateChanges { history: last.history, told, states: Vec::new(), is_latecomers };
    for (theirs, end, state) in states {
        match codec::decode(&state) {
            Ok(state) => late.states.push(((theirs.history(), end), state)),
            Err(why) => {
                damage.push(format!("the note of an old folder's state is unreadable: {why}"))
            }
        }
    }
    tell(Input::addendum(late));
    let [named, unnamed] = payouts.without_parts().named_and_unnamed();
    offer(
        named,
        (movements, deposits),
        unnamed.0.iter().map(|it| it.paid.clone()).collect(),
        damage,
    );
    if !unnamed.0.is_empty() {
        let what = "tell whether abandoned withdrawals have run in this history too";
        let lacking = patiently(what, || unnamed.without_those_run(store, lineage));
        offer(lacking, <_>::default(), Vec::new(), Vec::new());
    }
}

/// Gives no amends if the store has no such block.
fn read_files(
    store: &Store,
    (last, earlier): (Fork, &[Fork]),
    file: &ClusterConfig,
    damage: &mut Vec<String>,
) -> (Option<Amends>, Notes) {
    let mut found = abandoned_by(last, earlier, store, file);
    let notes_of = |it: &Abandoned| {
        let (gains, settings) = (it.findings.gains.clone(), it.findings.settings.clone());
        Notes { gains, settings, ..it.notes() }
    };
    let mut notes = notes_of(&found);
    damage.extend(found.damage());
    // The replica may have missed earlier restores too.
    for (place, fork) in earlier.iter().enumerate().rev() {
        let missed = abandoned_by(*fork, &earlier[..place], store, file);
        found.findings.amends.merge(missed.findings.amends.lasting());
        notes.merge(notes_of(&missed));
        damage.extend(missed.damage());
    }
    let amends = &found.findings.amends;
    let tells = amends.known_to != Moment::default() || !amends.is_silent();
    if tells && damage.is_empty() {
        // Otherwise the next start reads the files again.
        _ = notes.keep(store).and_then(|()| found.keep_summary(store, last.history));
    }
    (tells.then_some(found.findings.amends), notes)
}

fn abandoned_by(fork: Fork, before: &[Fork], store: &Store, file: &ClusterConfig) -> Abandoned {
    let mut found = Abandoned::new(Lineage(before.into()), fork.after, now().wall);
    found.before = Some(fork.history);
    patiently("may tell of revoked keys", || {
        let failure = later::read(&mut found, std::slice::from_ref(store), file).pop();
        failure.map_or(Ok(()), |why| Err(anyhow!(why)))
    });
    found.expect_no_hole();
    found.admit_hole();
    found
}

fn patiently<T>(what: &str, mut read: impl FnMut() -> Result<T>) -> T {
    let mut waited = Duration::ZERO;
    loop {
        match read() {
            Ok(it) => return it,
            Err(why) if waited.is_zero() => {
                tracing::warn!(why = format!("{why:#}"), "waiting for its records, which {what}");
            }
            Err(_) => {}
        }
        let pause = (waited / 32).clamp(PAUSE_MIN, PAUSE_MAX);
        std::thread::sleep(pause);
        waited += pause;
    }
}
