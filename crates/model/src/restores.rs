//! What a restore does to sessions, keys and accounts, as `docs/backups.md` gives it.

use crate::{Model, exchange::need};
use kestrel_types::*;

impl Model {
    /// What a new nonce, and a new native session, must be above.
    pub(crate) fn cutoffs(&self) -> [SessionId; 2] {
        let history = self.now.exchange.history;
        let nonces = if history == HistoryId::ORIGINAL { 0 } else { history.time().0 };
        self.cutoffs.unwrap_or([nonces, 0].map(SessionId))
    }

    /// Begins a new history, in which the restored log's last entries can still run.
    pub fn branch(&mut self, history: HistoryId) {
        self.cutoffs = Some(self.cutoffs());
        self.fork(history);
    }

    /// Ends a restore.
    pub fn amend(&mut self, amends: &Amends) {
        self.run_held();
        let (venue, exchange) = (AccountId::VENUE, &mut self.now.exchange);
        let known = amends.accounts.max(exchange.account_ids().len() as u32);
        while (exchange.account_ids().len() as u32) < known + amends.unnumbered {
            exchange.open_account();
        }
        amends.added.iter().for_each(|(who, id)| self.keys.use_up_to(*who, *id));

        let mut revoked = amends.revoked.clone();
        revoked.retain(|(who, id)| self.keys.get(*who, *id).is_some());
        let mut operators = self.keys.live(venue);
        operators.retain(|(_, key)| key.role == Role::Operator);
        let is_unlisted = |(_, key): &&(KeyId, KeyGrant)| !amends.operators.contains(&key.key);
        let was_replaced = operators.iter().any(|it| is_unlisted(&it))
            || operators.iter().all(|(id, _)| revoked.contains(&(venue, *id)));
        for &key in amends.operators.iter().filter(|_| was_replaced) {
            if !self.keys.has_had(venue, key) {
                let id = self.keys.grant(venue, KeyGrant { key, role: Role::Operator });
                exchange.tell(venue, Event::KeyAdded(id));
                revoked.extend(operators.iter().filter(is_unlisted).map(|(id, _)| (venue, *id)));
            }
        }
        for (who, id) in revoked {
            if self.keys.strike(who, id) {
                if who == venue {
                    exchange.oracle_keys = self.keys.oracles();
                    exchange.forget_oracle(id);
                }
                exchange.tell(who, Event::KeyRevoked(id));
            }
        }
        self.keys.shut_out(&amends.sessions);
        let time = exchange.history.time();
        self.cutoffs = Some([SessionId(time.0), SessionId::at(time, u64::MAX)]);
        self.publish();
    }

    pub(crate) fn grant_owner(&mut self, who: AccountId, key: PublicKey) -> Result<(), Reject> {
        let exchange = &mut self.now.exchange;
        exchange.check_account(who)?;
        let is_owned = self.keys.live(who).iter().any(|(_, key)| key.role == Role::Owner);
        let is_nobodys = self.now.programs.contains_key(&who) || exchange.fund.account == Some(who);
        need(!is_owned && !is_nobodys, Reject::NotPermitted)?;
        let id = self.keys.add(who, KeyGrant { key, role: Role::Owner })?;
        exchange.tell(AccountId::VENUE, Event::Done);
        exchange.tell(who, Event::KeyAdded(id));
        Ok(())
    }
}
