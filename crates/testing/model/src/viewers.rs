//! Who may see an account, as `docs/operators/security.md` gives it.

use crate::{exchange::need, slow_lane::Lanes};
use kestrel_types::*;

const VIEWERS_MAX: usize = 64;

impl Lanes {
    pub fn viewers_of(&self, who: AccountId) -> Vec<AccountId> {
        self.viewers.iter().filter(|(of, _)| *of == who).map(|(_, viewer)| *viewer).collect()
    }

    pub fn set_viewer(&mut self, who: AccountId, to: AccountId, sees: bool) -> Result<(), Reject> {
        self.exchange.check_account(to)?;
        let is_change = self.viewers.contains(&(who, to)) != sees;
        if sees {
            let others = self.viewers_of(who).into_iter().filter(|viewer| *viewer != to);
            need(others.count() < VIEWERS_MAX, Reject::TableFull)?;
            self.viewers.insert((who, to));
        } else {
            self.viewers.remove(&(who, to));
        }
        self.exchange.tell(who, Event::Done);
        if is_change {
            let memo = Memo::Viewer { account: who, viewer: to, sees };
            self.exchange.tell(AccountId::VENUE, Event::Memo(memo.into()));
        }
        Ok(())
    }

    /// Whether `who` is a program, or has opened itself to one of `viewers`.
    pub fn is_open(&self, who: AccountId, viewers: impl IntoIterator<Item = AccountId>) -> bool {
        let opened = self.viewers_of(who);
        self.programs.contains_key(&who) || viewers.into_iter().any(|it| opened.contains(&it))
    }
}
