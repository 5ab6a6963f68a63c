//! Whose share something comes out of.

use kestrel_types::{AccountId, KeyId};
use std::net::{IpAddr, Ipv6Addr};

/// Those who have one share between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Group {
    /// A customer's live credentials that may trade. The venue's own are one more such.
    Customer(AccountId),
    /// Those that only read, which it may have handed to anybody.
    Readers(AccountId),
    /// Callers without a live credential, by their network.
    Stranger(IpAddr),
}

/// One of a group, which shares the group's part with the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Member {
    /// A network for which a proxy says that it forwards.
    Network(IpAddr),
    Key(AccountId, KeyId),
}

/// Who asks for room or for a turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Party {
    pub(super) group: Group,
    pub(super) member: Option<Member>,
    pub(super) is_stopping: bool,
}

impl From<Group> for Party {
    fn from(group: Group) -> Self {
        Self { group, member: None, is_stopping: false }
    }
}

impl Party {
    /// The gateway itself, the operator, or a program on the gateway's machine.
    pub const VENUE: Self = Self::customer(AccountId::VENUE);

    /// A customer, by its master.
    pub const fn customer(master: AccountId) -> Self {
        Self { group: Group::Customer(master), member: None, is_stopping: false }
    }

    /// A caller at an address, which may say that it forwards for another.
    pub fn stranger(peer: IpAddr, forwarded: Option<IpAddr>) -> Self {
        let member = forwarded.map(|it| Member::Network(network_of(it)));
        Self { member, ..Group::Stranger(network_of(peer)).into() }
    }

    /// The same in the lane for [stops](kestrel_types::Precedence::Stop). There each credential is a member by
    /// itself, since it may be used against another of its group.
    pub fn stopping(self, credential: Option<(AccountId, KeyId)>) -> Self {
        let own = credential.map(|(account, key)| Member::Key(account, key));
        Self { member: own.or(self.member), is_stopping: true, ..self }
    }

    /// Whether it is in that lane.
    pub fn is_stopping(self) -> bool {
        self.is_stopping
    }

    /// Its group.
    pub fn group(self) -> Group {
        self.group
    }

    /// Whether it has no live credential.
    pub fn is_stranger(self) -> bool {
        matches!(self.group, Group::Stranger(_))
    }

    /// Those whose holdings its places count among.
    pub(super) fn holders(self) -> impl Iterator<Item = (Group, Option<Member>)> {
        [(self.group, None)].into_iter().chain(self.member.map(|it| (self.group, Some(it))))
    }
}

/// One host may have a whole /64.
pub fn network_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip => ip,
    }
}
