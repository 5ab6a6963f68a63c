//! What the start of a new history means for clients, and for the record that is judged.

use crate::{
    host::{Host, last_closed},
    marks,
    simulation::Simulation,
};
use kestrel_check::Record;
use kestrel_log::{Body, Log, LogEntry, Position, Recovered};
use kestrel_restore::Begun;
use kestrel_types::*;
use std::{collections::BTreeSet, sync::Arc};

/// How a history began, as its first founder logged it.
#[derive(Clone, Debug)]
pub(crate) struct Beginning {
    pub fork: Fork,
    /// Whether the entries after the fork run again, under new numbers.
    pub branches: bool,
    /// The rules that it activates, and the boundary after which it does.
    pub activates: Option<(Boundary, Rules)>,
    /// With the last block that ends before them.
    pub amends: Option<(BlockId, Entry)>,
    /// The last block that ends before the restore does, unless it only forks after that one.
    pub ends_in: Option<BlockId>,
    /// The requests in that founder's log.
    pub logged: BTreeSet<(AccountId, RequestId)>,
    /// Those of them after the fork.
    pub tail: BTreeSet<(AccountId, RequestId)>,
}

impl Host {
    fn whole_log(&self) -> (Position, Vec<LogEntry>) {
        let inspect = || Log::inspect(Arc::new(self.disk.clone()));
        let (Recovered { base, .. }, log) = marks::unheard(inspect).expect("reads do not fail");
        let entries = log.read(base.index + 1, u64::MAX, u64::MAX).expect("it was just read");
        (base, entries)
    }

    /// Whether its log has these requests.
    pub(crate) fn has_logged(&self, requests: &BTreeSet<(AccountId, RequestId)>) -> bool {
        let own = self.whole_log().1.into_iter().flat_map(|entry| match entry.body {
            Body::Venue(Entry::Requests(run)) => Vec::from_iter(run.iter().flatten()),
            _ => Vec::new(),
        });
        requests.is_subset(&own.map(|it| (it.account, it.id)).collect())
    }

    pub(crate) fn beginning(&self, begun: &Begun) -> Beginning {
        let fork = *begun.lineage().0.last().expect("it is no original");
        let mut found = Beginning {
            fork,
            branches: false,
            activates: None,
            amends: None,
            ends_in: None,
            logged: BTreeSet::new(),
            tail: BTreeSet::new(),
        };
        let (mut at, entries) = self.whole_log();
        for entry in entries {
            at.advance(&entry);
            match entry.body {
                Body::Venue(Entry::Requests(run)) => {
                    let requests = || run.iter().flatten().map(|it| (it.account, it.id));
                    found.logged.extend(requests());
                    found.tail.extend(requests().filter(|_| last_closed(&at) >= fork.after));
                }
                Body::Venue(Entry::Activate(rules)) if last_closed(&at) >= fork.after => {
                    found.activates = at.cursor.block.boundary().map(|since| (since, rules));
                }
                Body::Venue(Entry::Branch(_)) => found.branches = true,
                Body::Venue(last @ (Entry::Amend(_) | Entry::Restore(_))) => {
                    found.amends = Some((last_closed(&at), last));
                }
                _ => {}
            }
        }
        let last = last_closed(&at);
        found.ends_in = (found.amends.is_some() || last > fork.after).then_some(last);
        found
    }
}

impl Simulation {
    /// The block by which every client had its first acknowledgement.
    pub(crate) fn opened_in(&self) -> Option<BlockId> {
        let opened = self.clients.iter().map(|it| it.opened_in);
        opened.collect::<Option<Vec<_>>>()?.into_iter().max()
    }

    /// Strikes all that was seen after the fork from the record, and has clients read afresh.
    pub(crate) fn follow(&mut self, beginning: Beginning) {
        let Fork { history, after } = beginning.fork;
        let abandons = self.env.restore.as_ref().is_some_and(|it| it.abandons);
        tracing::info!(?beginning.fork, ?beginning.amends, abandons, "a history begins");
        if abandons && self.opened_in() > Some(after) {
            self.env.has_lost_its_opening = true;
            for client in &mut self.clients {
                client.give_up("the venue's opening was abandoned", &mut self.env);
            }
        }
        if abandons || beginning.amends.is_some() {
            self.env.take_back(after, abandons);
            self.clients.iter_mut().for_each(|client| client.start_afresh(history, &mut self.env));
        } else if beginning.ends_in.is_some() {
            // A restore that was begun again seals its open boundary anew.
            self.env.take_back(after, false);
        }
        // Clients need the rest of the run to find their answers again, and it may be cut short.
        if let Some(request) = self.env.owed.difference(&beginning.logged).next() {
            self.env.violation(format!("a new log lacks {request:?}, which was acknowledged"));
        }
        if let Some((since, rules)) = beginning.activates {
            self.env.count("histories that activate the newest rules");
            self.env.record(Record::Rules { since, rules });
        }
        self.auditor.take_back(after);
        self.env.begun = Some(beginning);
    }
}
