//! What can happen to a replica between a stop and a start.

use crate::{Bounds, state::*};

/// One of those.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// It loses its role, and the news that its last change of members was committed.
    Kill,
    /// It loses its witness too.
    Reboot,
    /// Its disk is empty.
    Wipe,
    /// Its disk is from when it had just taken this many entries, and looks whole.
    RollBack(u8),
    /// It runs from a copy of its folder.
    Move,
    /// It runs from the first folder again, whose witness agrees with it.
    MoveBack,
}

impl Fault {
    pub(crate) fn all(node: &Node) -> impl Iterator<Item = Self> {
        let plain = [Self::Kill, Self::Reboot, Self::Wipe, Self::Move, Self::MoveBack];
        plain.into_iter().chain((0..=node.log.len).map(Self::RollBack))
    }
}

impl Bounds {
    pub(crate) fn suffer(&self, state: &mut State, id: u8, fault: Fault) -> Option<()> {
        let mut node = Node { role: Role::Follower, ..*state.node(id) };
        let was_lost = node.doubt.take().map(|doubt| doubt.is_lost(id));
        let is_lost = match fault {
            // For one in doubt, this is the same as a reboot.
            Fault::Kill | Fault::Move if was_lost.is_some() => return None,
            Fault::Kill => None,
            Fault::Reboot => spend(&mut state.budget.reboots).map(|()| was_lost.or(Some(false)))?,
            Fault::Wipe => {
                spend(&mut state.budget.wipes)?;
                node = Node::default();
                Some(true)
            }
            Fault::RollBack(len) => {
                spend(&mut state.budget.rollbacks)?;
                let log = node.log.prefix(len);
                node = Node { log, term: log.last().term, ..Node::default() };
                Some(false)
            }
            Fault::Move => {
                spend(&mut state.budget.moves)?;
                state.left_behind = Some((id, node));
                Some(false)
            }
            Fault::MoveBack => {
                (_, node) = state.left_behind.take_if(|(owner, _)| *owner == id)?;
                None
            }
        };
        if matches!(fault, Fault::Wipe | Fault::RollBack(_) | Fault::MoveBack) {
            state.forgetful = state.forgetful.with(id);
            (state.forgetful.len() <= self.forgetful.into()).then_some(())?;
        }
        // A commit index alone is not synced.
        node.is_pending = node.log.memberships(self.founders()).any(|it| it.index > 0);
        *state.node_mut(id) = node;
        is_lost.into_iter().for_each(|is_lost| self.doubt(state, id, is_lost));
        Some(())
    }
}
