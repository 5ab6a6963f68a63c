//! Changes of membership. Each adds or removes at most one voter, so old and new majorities meet.

use kestrel_log::Membership;
use kestrel_types::{NodeId, Rules};

/// The most voters and observers together.
const MEMBERS_MAX: usize = 32;
const ADDRESS_BYTES_MAX: usize = 255;

/// What a replica that is no member waits for. Only the operator can give a replica its rights.
pub(crate) fn awaited_by_stranger(members: &Membership, id: NodeId) -> String {
    match members.removed.contains(&id) {
        true => "an operator to stop it, as it was removed from the cluster".into(),
        false => format!("an operator to run `kestrel cluster add-observer {id}`"),
    }
}

/// An operator's change to the members.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant's text covers its fields")]
pub enum Change {
    /// Adds a replica without a vote.
    AddObserver { id: NodeId, address: String },
    /// Gives a level observer a vote.
    Promote(NodeId),
    /// Removes a voter or an observer.
    Remove(NodeId),
}

/// Why a change or a handover was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message says what it means")]
pub enum ChangeError {
    #[error("this replica is not the leader")]
    NotLeader,
    #[error("an election, a handover or another change has not finished; try again")]
    Busy,
    #[error("replica ids start at 1")]
    ZeroId,
    #[error("an address has at most {ADDRESS_BYTES_MAX} bytes")]
    AddressTooLong,
    #[error("a cluster has at most {MEMBERS_MAX} members")]
    TooMany,
    #[error("replica {0} is already a member")]
    AlreadyMember(NodeId),
    #[error("replica {0} was removed, and an id is never used again; give it a new one")]
    WasRemoved(NodeId),
    #[error("replica {0} is not a member")]
    NotMember(NodeId),
    #[error("replica {0} is not an observer")]
    NotObserver(NodeId),
    #[error("replica {0} is not a voter")]
    NotVoter(NodeId),
    #[error("replica {0} is unreachable or has not caught up")]
    NotLevel(NodeId),
    /// It stores entries long after they commit, which may soon pass.
    #[error("replica {0} does not keep up with the log; check its disk and its link")]
    Trails(NodeId),
    #[error("replica {0} is unreachable, so nothing shows which rules it supports")]
    Unreachable(NodeId),
    #[error("replica {0} does not support rules {1}; upgrade it first")]
    Lacks(NodeId, Rules),
    #[error("no other voter is reachable and caught up")]
    NoSuccessor,
    #[error("replica {0} leads; hand over first")]
    Leads(NodeId),
    #[error("the voters that would remain have no reachable majority")]
    NoMajority,
    #[error("too few of the voters that would remain are ready; the status says what they lack")]
    NotWhole,
}

impl Change {
    /// The members after this change, logged at `index`.
    pub(crate) fn apply(self, old: &Membership, index: u64) -> Result<Membership, ChangeError> {
        let mut new = Membership { index, ..old.clone() };
        match self {
            Self::AddObserver { id: NodeId(0), .. } => return Err(ChangeError::ZeroId),
            Self::AddObserver { id, .. } if old.contains(id) => {
                return Err(ChangeError::AlreadyMember(id));
            }
            Self::AddObserver { id, .. } if old.removed.contains(&id) => {
                return Err(ChangeError::WasRemoved(id));
            }
            Self::AddObserver { address, .. } if address.len() > ADDRESS_BYTES_MAX => {
                return Err(ChangeError::AddressTooLong);
            }
            Self::AddObserver { .. } if old.members().count() >= MEMBERS_MAX => {
                return Err(ChangeError::TooMany);
            }
            Self::AddObserver { id, address } => {
                new.observers.insert(id);
                new.addresses.insert(id, address);
            }
            Self::Promote(id) => {
                new.voters.insert(new.observers.take(&id).ok_or(ChangeError::NotObserver(id))?);
            }
            Self::Remove(id) => {
                new.voters
                    .take(&id)
                    .or(new.observers.take(&id))
                    .ok_or(ChangeError::NotMember(id))?;
                new.addresses.remove(&id);
                new.removed.insert(id);
            }
        }
        assert!(new.voters.is_disjoint(&new.observers), "a member is both: {new:?}");
        assert!(new.members().all(|id| !new.removed.contains(&id)), "back from removal: {new:?}");
        Ok(new)
    }
}
