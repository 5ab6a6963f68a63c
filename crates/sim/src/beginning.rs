//! What the start of a new history means for clients, and for the record that is judged.

use crate::{host::Host, simulation::Simulation};
use kestrel_log::Body;
use kestrel_replica::history::Begun;
use kestrel_types::*;

/// How a history began, as its first founder logged it.
#[derive(Clone, Debug)]
pub(crate) struct Beginning {
    pub fork: Fork,
    /// Whether the entries after the fork run again, under new numbers.
    pub branches: bool,
    /// With the last block that ends before them.
    pub amends: Option<(BlockId, Amends)>,
}

impl Beginning {
    /// The last block that came with the history, and from no leader of it.
    pub fn last_block(&self) -> BlockId {
        self.amends.as_ref().map_or(self.fork.after, |it| it.0)
    }
}

impl Host {
    pub(crate) fn beginning(&self, begun: &Begun) -> Beginning {
        let fork = *begun.lineage().0.last().expect("it is no original");
        let (log, mut found) = (self.log(), Beginning { fork, branches: false, amends: None });
        let mut at = log.base;
        for entry in log.entries {
            at.advance(&entry);
            match entry.body {
                Body::Venue(Entry::Branch(_)) => found.branches = true,
                Body::Venue(Entry::Amend(amends)) => {
                    found.amends = Some((crate::host::last_closed(&at), *amends));
                }
                _ => {}
            }
        }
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
        tracing::info!(?beginning, abandons, "a history begins");
        if abandons && self.opened_in() > Some(after) {
            return self.env.cut_short("the venue's opening was abandoned");
        }
        if abandons || beginning.amends.is_some() {
            self.env.take_back(after, abandons);
            self.clients.iter_mut().for_each(|client| client.start_afresh(history, &mut self.env));
        }
        self.auditor.take_back(after);
        self.env.begun = Some(beginning);
    }
}
