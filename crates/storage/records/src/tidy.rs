//! Leaves in sight one history's rows, each once, so that any tool can read a store as one table.
//!
//! What a restore abandons is renamed, and never deleted: the next restore may be to a later backup.
//! Each step can be taken again, after a crash or by another replica at the same time.

use crate::batch;
use crate::part::Part;
use crate::store::{Store, unless_lost};
use crate::survey::{File, Survey, choose, is_near};
use crate::table::TableFile;
use anyhow::{Context, Result, ensure};
use kestrel_types::{HistoryId, Lineage};
use std::collections::BTreeSet;

/// Names the restores that led to the history which is in sight.
pub const MARKER: &str = "_lineage.json";

/// Names the histories that it has shown, and that the one in sight does not come from.
const GIVEN_UP: &str = "_given_up.json";

/// Those histories. One that was short may have left no other trace, and yet have given out numbers.
pub fn given_up(store: &Store) -> Result<BTreeSet<HistoryId>> {
    let json = unless_lost(store.read_own(GIVEN_UP))?;
    Ok(json.and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_default())
}

/// Has a file with the descent of each of those, named after the last history of that descent.
const DESCENTS: &str = "_descents";

/// Where they came from. Releases before 0.7.0 did not keep that.
pub fn descents(store: &Store) -> Result<Vec<Lineage>> {
    let read = |name: &String| unless_lost(store.read_own(&format!("{DESCENTS}/{name}")));
    let files = store.at_once(&store.names_in(DESCENTS)?, read)?;
    Ok(files.iter().flatten().filter_map(|json| serde_json::from_slice(json).ok()).collect())
}

/// The history that a store shows, unless it is blank or only version 3 has used it.
pub fn shown(store: &Store) -> Result<Option<Lineage>> {
    let json = unless_lost(store.read_own(MARKER))?;
    Ok(json.and_then(|json| serde_json::from_slice(&json).ok()))
}

/// Notes the history that a store now shows.
pub fn show(store: &Store, lineage: &Lineage) -> Result<()> {
    store.replace(MARKER, serde_json::to_vec(lineage)?.into())
}

/// A store that replicas share follows a restore, and not an old replica that has come back. So it shows another
/// history only for a replica that [runs](crate::Source::runs) in that.
pub fn check_may_show(store: &Store, lineage: &Lineage, runs: bool) -> Result<()> {
    // Version 3 did not say.
    let other = shown(store)?.unwrap_or_default();
    ensure!(
        runs || other == *lineage,
        "it shows {}, until a majority of the voters runs this one",
        other.history()
    );
    Ok(())
}

/// The same as [`shown`], or else the last history that version 3 brought to it.
pub fn latest(store: &Store) -> Result<Lineage> {
    let lineage = shown(store)?.map_or_else(|| of_version_3(store), |it| Ok(Some(it)))?;
    lineage.with_context(|| format!("{} has no records of this venue", store.location()))
}

/// The last history that version 3 brought to a store, unless a later version has tidied that.
pub fn of_version_3(store: &Store) -> Result<Option<Lineage>> {
    let mut last = None;
    store.list(|name| last = last.max(old_marker(name)))?;
    let Some(HistoryId(last)) = last else { return Ok(None) };
    let json = unless_lost(store.read_own(&format!("history-{last}/lineage.json")))?;
    Ok(json.map(|json| serde_json::from_slice(&json)).transpose()?)
}

fn old_marker(name: &str) -> Option<HistoryId> {
    name.strip_prefix("history-")?.strip_suffix("/lineage.json")?.parse().ok().map(HistoryId)
}

/// Makes a store show a history. Of the parts near its restore, those that the caller `can_replace`
/// are put away too.
pub fn tidy(store: &Store, lineage: &Lineage, can_replace: impl Fn(Part) -> bool) -> Result<()> {
    let survey = Survey::of(store, lineage)?;
    let is_new = survey.shown.as_ref() != Some(lineage);
    if let Some(first) = &survey.first {
        crate::columns::show_despite(TableFile::open(store, first.clone()), store)?;
    }
    for name in &survey.strays {
        if let Some((folder, index)) = name.rsplit_once('/').filter(|it| it.1.ends_with(".index")) {
            unless_lost(store.rename(name, &format!("{folder}/_{index}")))?;
        } else if name.ends_with(".damaged") {
            store.set_aside(name)?;
        }
    }
    let fork = lineage.0.last().filter(|_| is_new);
    let is_doubted = |part| fork.is_some_and(|it| is_near(part, it.after) && can_replace(part));
    for (span, files) in &survey.odd {
        let is_fit = |it: &File| (is_new || !it.is_away) && !is_doubted(it.part);
        let chosen = choose(files.iter().copied().filter(is_fit).collect(), lineage);
        if files.iter().any(|file| is_doubted(file.part)) {
            store.remove(&span.volume().index_name(lineage))?;
        }
        show_only(store, lineage, files, &chosen)?;
    }
    let left = survey.shown.iter().flat_map(|it| &it.0).filter(|fork| !lineage.0.contains(fork));
    let left = BTreeSet::from_iter(left.map(|fork| fork.history));
    if let Some(old) = survey.shown.as_ref().filter(|_| !left.is_empty()) {
        let name = format!("{DESCENTS}/{}", old.history().0);
        store.replace(&name, serde_json::to_vec(old)?.into())?;
        store.replace(GIVEN_UP, serde_json::to_vec(&(&given_up(store)? | &left))?.into())?;
    }
    if is_new {
        show(store, lineage)?;
    }
    let mut old_markers = survey.strays.iter().filter(|name| old_marker(name).is_some());
    old_markers.try_for_each(|name| store.remove(name))
}

/// Puts away a span's other files, and brings what is kept of the `chosen` into sight.
fn show_only(store: &Store, lineage: &Lineage, files: &[File], chosen: &[File]) -> Result<()> {
    let put_away = |file: &File| {
        let away = File { is_away: true, ..*file };
        match files.contains(&away) {
            true => store.remove(&file.name()),
            false => unless_lost(store.rename(&file.name(), &away.name())).map(drop),
        }
    };
    let in_sight = |file: &&File| !file.is_away;
    files.iter().filter(in_sight).filter(|it| !chosen.contains(it)).try_for_each(put_away)?;
    for file in chosen {
        let is_whole = file.part.kept(lineage) == Some(file.part.blocks());
        if is_whole && in_sight(&file) {
            continue;
        }
        // A copy, since no race between two replicas can lose a file that stays put away. One that
        // is damaged is left to peers to give.
        let read = || batch::kept_of(file.part, store.read_own(&file.name())?, lineage);
        if let Some((part, bytes)) = unless_lost(read())? {
            store.create(&part.name(), bytes)?;
        }
        Some(file).filter(in_sight).map_or(Ok(()), put_away)?;
    }
    Ok(())
}
