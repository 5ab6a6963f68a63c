//! What a connection may read. `docs/operators/security.md` has the same in words.

use super::{connection::Connection, owning::owners_secret_of};
use kestrel_types::{client_wire::*, *};

impl Connection {
    pub(super) fn is_known(&self) -> bool {
        self.trusted || self.caller().is_some()
    }

    pub(super) fn is_operator(&self) -> bool {
        self.trusted || self.caller().is_some_and(|caller| caller.role == Role::Operator)
    }

    pub(super) fn may_read(&self, account: AccountId) -> bool {
        self.trusted || self.caller().is_some_and(|it| it.role.reads(it.account, account))
    }

    pub(super) fn may_follow(&self, stream: Stream) -> bool {
        match stream {
            Stream::Account(account) => self.may_read(account) || self.owns(account),
            Stream::Trades(_) | Stream::Book(_) => true,
        }
    }

    /// What to ask the replicas for a client's query.
    pub(super) fn vet(&self, query: Query, rules: Rules) -> Result<Query, ReadError> {
        match query {
            Query::Sweep(_) | Query::Logon { .. } | Query::Census(_) => {
                Err(ReadError::NotPermitted)
            }
            Query::Sessions { .. } | Query::Names { .. } | Query::TradedOrders { .. }
                if !self.trusted =>
            {
                Err(ReadError::NotPermitted)
            }
            _ if query.needs_privacy() && !rules.hides_accounts() => {
                Err(QueryError::RulesNotActive.into())
            }
            Query::TradersDryRun { .. } if !rules.serves_funds() => {
                Err(QueryError::RulesNotActive.into())
            }
            Query::Ownership(_)
            | Query::WakeUps { .. }
            | Query::Grants(_)
            | Query::Holdings { .. }
                if !rules.has_owners() =>
            {
                Err(QueryError::RulesNotActive.into())
            }
            Query::Owed(_) if !rules.pulls_debtors_quotes() => {
                Err(QueryError::RulesNotActive.into())
            }
            Query::FirmLimits(_) if !rules.has_firm_limits() => {
                Err(QueryError::RulesNotActive.into())
            }
            Query::Recoveries(_) if !rules.has_recoveries() => {
                Err(QueryError::RulesNotActive.into())
            }
            Query::Closing(_) if !rules.closes_accounts() => Err(QueryError::RulesNotActive.into()),
            Query::Permissions(_) if !rules.has_permissions() => {
                Err(QueryError::RulesNotActive.into())
            }
            Query::DryRun { sender, call }
                if rules.serves_funds() && self.only_trades_for(sender) =>
            {
                Ok(Query::TradersDryRun { sender, call })
            }
            Query::Schema(_) | Query::Trace { .. } if !rules.has_owners() => {
                Err(QueryError::RulesNotActive.into())
            }
            Query::Trace { sender, call, .. } if !self.trusted && self.may_read(sender) => {
                Ok(Query::Trace { sender, call, reader: self.trace_reader(sender) })
            }
            _ if self.may_ask(&query) => Ok(query),
            // Only the state knows whom the account is shown to.
            Query::Account(account) if rules.hides_accounts() => {
                let viewer = self.caller().map(|it| it.account).filter(|it| self.may_read(*it));
                Ok(Query::ShownAccount { account, viewer })
            }
            // Until then any program can read it, so any holder of a key could anyway.
            Query::Account(_) if self.is_known() => Ok(query),
            _ => Err(ReadError::NotPermitted),
        }
    }

    fn trace_reader(&self, sender: AccountId) -> TraceReader {
        if self.may_read(AccountId::VENUE) {
            TraceReader::Operator
        } else if self.only_trades_for(sender) {
            TraceReader::Trader
        } else {
            TraceReader::Sender
        }
    }

    fn only_trades_for(&self, account: AccountId) -> bool {
        self.caller().is_some_and(|it| (it.account, it.role) == (account, Role::Trader))
    }

    fn may_ask(&self, query: &Query) -> bool {
        secret_of(query).is_none_or(|account| self.may_read(account))
            || owners_secret_of(query).is_some_and(|account| self.owns(account))
    }
}

/// The account whose readers alone may ask it. The venue's are the operator's keys and tokens.
pub(super) fn secret_of(query: &Query) -> Option<AccountId> {
    match *query {
        Query::Markets
        | Query::Book { .. }
        | Query::Venue
        | Query::Rules
        | Query::Marks
        | Query::Fund
        | Query::Depth { .. }
        | Query::Contexts
        | Query::Chart(_)
        | Query::Program(_)
        | Query::Ownership(_)
        | Query::Schema(_)
        | Query::QueuePlace(_)
        | Query::Liquidatable(_) => None,
        Query::ShownAccount { viewer, .. } => viewer,
        Query::Trace { reader: TraceReader::Operator, .. } => Some(AccountId::VENUE),
        Query::Withheld(account) | Query::Fees(account) => account,
        Query::PendingWithdrawals { account, .. } => account.or(Some(AccountId::VENUE)),
        Query::Directory { .. } | Query::Operators | Query::Payees(_) => Some(AccountId::VENUE),
        Query::Closing(_) => Some(AccountId::VENUE),
        Query::Account(account)
        | Query::Viewers(account)
        | Query::Permissions(account)
        | Query::Keys(account)
        | Query::Recoveries(account)
        | Query::Profile(account)
        | Query::Owed(account)
        | Query::FirmLimits(account)
        | Query::WithdrawalRequest { account, .. }
        | Query::Key { account: Some(account), .. }
        | Query::Logon { account, .. }
        | Query::Orders { account, .. }
        | Query::Order { account, .. }
        | Query::OrderTimes { account, .. }
        | Query::Funded(account)
        | Query::LargestTrades { account, .. }
        | Query::Maker(account)
        | Query::Memory(account)
        | Query::Grants(account)
        | Query::Holdings { account, .. }
        | Query::WakeUps { program: account, .. }
        | Query::IsSpent { account, .. }
        | Query::Sessions { account, .. }
        | Query::Names { account, .. }
        | Query::TradedOrders { account, .. }
        | Query::Activity { account, .. }
        | Query::Stories { account, .. }
        | Query::Movement { sender: account, .. }
        | Query::DryRun { sender: account, .. }
        | Query::TradersDryRun { sender: account, .. }
        | Query::Trace { sender: account, .. }
        | Query::FirstAnswer(NotRun { account, .. }) => Some(account),
        Query::Records(ref query) => query.subject.account(),
        Query::Scan(ref scan) => scan.query.subject.account(),
        // A program keeps its users' figures there, and decides itself whom to tell.
        Query::Storage { .. } => Some(AccountId::VENUE),
        Query::Key { account: None, .. }
        | Query::Holder { .. }
        | Query::Sweep(_)
        | Query::Census(_)
        | Query::Withdrawals
        | Query::BlockTime(_)
        | Query::Receipt(_)
        | Query::Receipts(_) => Some(AccountId::VENUE),
        Query::StreamEnd(stream)
        | Query::CursorBefore { stream, .. }
        | Query::History { stream, .. } => match stream {
            Stream::Account(account) => Some(account),
            Stream::Trades(_) | Stream::Book(_) => None,
        },
    }
}
