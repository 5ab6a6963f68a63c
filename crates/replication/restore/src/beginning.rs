//! Writes the entries that begin a history, in a restored folder or in the best of the trusted ones.
//!
//! ```text
//! the kept log   Branch   the entries that may not have been committed   [Seal]   Restore   an Addendum for each history read
//! the kept log   Branch   the entries that may not have been committed   [Seal]   Requests   Amend     rules 4
//! the whole log  Fork     [Seal]   Requests                                                            rules 1 to 3
//! ```
//!
//! A change of members follows if the log has observers that no founder's cluster file lists, since those could never link.
//!
//! Earlier rules end so only if they are [kept](Findings::rules_after). Otherwise empty blocks lead to the next
//! boundary, where the newest rules are activated, and `Restore` follows.

use crate::{Begun, Ending, Origin, describe_deposits, describe_ending, outline::*};
use kestrel_archive::Archive;
use kestrel_disk::Disk;
use kestrel_log::*;
use kestrel_types::{BlockNumber, Entry, Findings, HistoryId, NodeId, Rules};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, io, sync::Arc};

/// How a log is to go on in a new history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequel {
    /// The index after which it branches off, unless it forks at its end.
    pub(crate) branch: Option<u64>,
    /// What is known of the histories that it abandons.
    pub findings: Box<Findings>,
}

impl Sequel {
    /// For a restored folder. It moves the origin's block back to the last that is sure.
    pub fn of_restore(origin: &mut Origin, log: &Outline) -> Self {
        let branch;
        (branch, origin.block) = log.fork(log.commit);
        Self { branch, findings: Box::default() }
    }

    /// How many entries it adds to a log that ends here.
    pub(crate) fn adds(&self, end: &Position) -> u64 {
        let rules = self.findings.rules_after(end.cursor.rules);
        1 + lead_in(end.cursor, rules).len() as u64
            + Ending::length(rules, &self.findings)
            + u64::from(self.members_after(&end.membership).is_some())
    }

    /// The observers that the new history leaves out.
    pub fn unlisted_observers(&self, members: &Membership) -> BTreeSet<NodeId> {
        let listed = &self.findings.listed;
        if listed.is_empty() { BTreeSet::new() } else { &members.observers - listed }
    }

    /// The members without those, if there are any.
    fn members_after(&self, members: &Membership) -> Option<Membership> {
        let (unlisted, mut after) = (self.unlisted_observers(members), members.clone());
        after.observers.retain(|id| !unlisted.contains(id));
        after.addresses.retain(|id, _| !unlisted.contains(id));
        after.removed.extend(&unlisted);
        (!unlisted.is_empty()).then_some(after)
    }
}

/// What takes a log from its end to where a restore can end under these rules.
fn lead_in(mut at: Cursor, rules: Rules) -> Vec<Entry> {
    let next = || {
        let entry = match at.settling {
            Some((boundary, _)) => Entry::Seal { boundary, calls: 0 },
            None if at.rules == rules => return None,
            None if at.at_boundary => Entry::Activate(rules),
            None => Entry::Close { block: BlockNumber(at.block.0 + 1), time: at.time },
        };
        at.advance(&entry);
        Some(entry)
    };
    std::iter::from_fn(next).collect()
}

/// How a restore of this folder ends, which takes a replay. Only the entries depend on `history`.
pub fn plan(
    (disk, log): (Arc<dyn Disk>, &Outline),
    findings: &Findings,
    history: HistoryId,
    threads: usize,
) -> io::Result<Ending> {
    let (last, mut repeated) = (log.end().index, Vec::new());
    let (branch, kept) = log.fork(log.commit);
    let stops = [branch.unwrap_or(last), log.commit.max(findings.committed), last];
    let replayed = kestrel_replica::replay_to_end(disk, threads, stops, &mut |_, chunk| {
        let updates =
            chunk.updates.iter().flatten().filter(|_| branch.is_some() && chunk.block > kept);
        let events = updates.flat_map(|it| it.events);
        repeated.extend(events.filter(kestrel_machine::is_custody_line));
    });
    let (mut machine, committed) = replayed.map_err(io::Error::other)?;
    let end = log.end().cursor;
    lead_in(end, findings.rules_after(end.rules)).iter().for_each(|it| _ = machine.apply(it));
    let mut ending = machine.end_restore(committed.as_ref(), &findings.clone().settled(), history);
    repeated.extend(ending.repeated.drain(..).filter(|_| branch.is_some()));
    Ok(Ending { repeated, repeats_in_feed: !end.rules.tells_custody_once(), ..ending })
}

/// A folder's log, and whose it is.
pub(crate) struct Beginner {
    pub disk: Arc<dyn Disk>,
    pub witness: Witness,
    pub options: Options,
    pub threads: usize,
}

impl Beginner {
    /// Begins a history. Each folder with a `sequel` logs the very same entries, as committed, and no other
    /// stands for election before it has those. The replica has promised nothing in that history, so its
    /// disk is then in no doubt.
    ///
    /// After a crash it can be called again.
    pub fn begin(self, begun: &Begun, sequel: Option<&(Sequel, u64)>) -> io::Result<()> {
        let kept = begun.origin.as_ref().map(|origin| origin.block).unwrap_or_default();
        let mut archive = Archive::open(self.disk.clone(), u64::MAX)?;
        archive.drop_after(kept).and_then(|()| archive.sync())?;

        let Options { node, seed, .. } = self.options;
        let (mut log, found) = Log::open(self.disk.clone(), self.witness, self.options)?;
        let outline = Outline::of(found, &*self.disk);
        let mut write = Write { state: first_state(begun, node, seed), ..Write::default() };
        write.reset = outline.is_reset.then(|| outline.base.clone().into());
        write.state.commit = match sequel {
            // Entries that it knew to be committed are replaced too, from the end of their block on.
            None => outline.last_sure(outline.commit).map_or(0, |it| it.index),
            Some((sequel, end)) => {
                let ending = || ending((self.disk, &outline), begun, sequel, self.threads);
                write.entries = entries(begun, (sequel, *end), (&outline, &log.reader()), ending)?;
                write.entries.last().map_or(outline.at(u64::MAX).index, |it| it.index)
            }
        };
        log.write(&[write])
    }
}

fn first_state(begun: &Begun, node: NodeId, seed: u64) -> HardState {
    let incarnations = Incarnations::first_in(begun.id, node, seed);
    HardState { term: begun.first_entry().0, incarnations, ..HardState::default() }
}

fn ending(
    (disk, log): (Arc<dyn Disk>, &Outline),
    begun: &Begun,
    Sequel { findings, .. }: &Sequel,
    threads: usize,
) -> io::Result<Ending> {
    let ending = match plan((disk, log), findings, begun.id, threads) {
        // Only trusted folders begin a new term, and of those only one writes. Its peers can mend its checkpoint.
        Err(error) if begun.first_entry().0 > log.end().term => {
            tracing::warn!(
                %error,
                "cannot execute its log, so it keeps no tightened limit, takes no withdrawal without a \
                 reference again, and leaves the rights that its last entries grant"
            );
            let rules = findings.rules_after(log.end().cursor.rules);
            Ending::without_state(rules, findings, begun.lineage().0.len() - 1)
        }
        planned => planned?,
    };
    let lines = [describe_deposits(findings, &ending), describe_ending(&ending)];
    lines.concat().iter().for_each(|what| tracing::warn!(what, "restoring"));
    Ok(ending)
}

/// What follows the kept log, of which `end` was the last entry. None if they are there already.
fn entries(
    begun: &Begun,
    (sequel, end): (&Sequel, u64),
    (outline, reader): (&Outline, &LogReader),
    ending: impl FnOnce() -> io::Result<Ending>,
) -> io::Result<Vec<LogEntry>> {
    let (kept, last) = (sequel.branch.unwrap_or(end), outline.at(end));
    let opening = if sequel.branch.is_some() { Entry::Branch } else { Entry::Fork };
    let mut bodies = vec![Body::Venue(opening(begun.id))];
    if outline.entries.iter().any(|it| it.body == bodies[0]) {
        return Ok(Vec::new());
    }
    let has_branched =
        |it: &LogEntry| it.index > kept && matches!(it.body, Body::Venue(Entry::Branch(_)));
    let is_whole = outline.base.index <= kept && outline.end().index == end;
    if !is_whole || outline.entries.iter().any(has_branched) {
        return Err(io::Error::other("its log has been damaged since; restore it again"));
    }
    bodies.extend(read_whole(reader, kept, end)?.into_iter().map(|it| it.body));
    let Ending { entries, rules, .. } = ending()?;
    bodies.extend(lead_in(last.cursor, rules).into_iter().chain(entries).map(Body::Venue));
    bodies.extend(sequel.members_after(&last.membership).map(Body::Members));
    let entry = |(index, mut body)| {
        if let Body::Members(members) = &mut body {
            members.index = index;
        }
        LogEntry { index, term: begun.first_entry().0, body }
    };
    Ok((kept + 1..).zip(bodies).map(entry).collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_disk::SimDisk;

    #[test]
    fn a_witness_of_the_abandoned_history_does_not_make_a_restored_folder_count_as_lost() {
        let (node, new_disk) = (NodeId(1), || Arc::new(SimDisk::new(0)) as Arc<dyn Disk>);
        let (first_host, restored) = (new_disk(), new_disk());
        let open = |disk| Log::open(disk, Witness::on(first_host.clone()), Options::new(node, 1));
        let mut state = HardState::default();
        (0..3).for_each(|seed| state.incarnations.renew(node, seed));
        open(new_disk()).unwrap().0.write(&[Write { state, ..Write::default() }]).unwrap();

        let (witness, options) = (Witness::on(new_disk()), Options::new(node, 2));
        let begun = Begun { id: HistoryId::above(0), ..Begun::default() };
        let elsewhere = Beginner { disk: restored.clone(), witness, options, threads: 1 };
        elsewhere.begin(&begun, None).unwrap();
        assert_eq!(open(restored).unwrap().1.finding, Finding::Unwitnessed);
    }
}
