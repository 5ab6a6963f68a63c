//! What owners allow, as `docs/traders/native-api.md` gives it.

use crate::{Model, exchange::need};
use kestrel_types::*;

const PROGRAMS_MAX: usize = 256;

impl Model {
    pub(crate) fn allows(&self, who: AccountId, permission: Permission) -> bool {
        let at_first = permission == Permission::UnboundActions;
        self.permissions.get(&(who, permission)).copied().unwrap_or(at_first)
    }

    /// The programs that may write their storage in the calls of an account's traders.
    fn allowed_programs(&self, who: AccountId) -> Vec<Permission> {
        let all = self.now.programs.keys().map(|program| Permission::TraderCalls(*program));
        all.filter(|it| self.allows(who, *it)).collect()
    }

    pub(crate) fn permissions_of(&self, who: AccountId) -> Permissions {
        let unbound = Some(Permission::UnboundActions).filter(|it| self.allows(who, *it));
        Permissions(unbound.into_iter().chain(self.allowed_programs(who)).collect())
    }

    pub(crate) fn permit(
        &mut self,
        account: AccountId,
        permission: Permission,
        allowed: bool,
    ) -> Result<(), Reject> {
        let is_change = self.allows(account, permission) != allowed;
        if let Permission::TraderCalls(program) = permission {
            need(self.now.programs.contains_key(&program), Reject::UnknownProgram)?;
            let has_room = self.allowed_programs(account).len() < PROGRAMS_MAX;
            need(has_room || !(allowed && is_change), Reject::TableFull)?;
        }
        self.permissions.insert((account, permission), allowed);
        self.now.exchange.tell(account, Event::Done);
        if is_change {
            let memo = Memo::Permit { account, permission, allowed };
            self.now.exchange.tell(AccountId::VENUE, Event::Memo(memo.into()));
        }
        Ok(())
    }

    /// Whether a request may have a new nonce.
    pub(crate) fn takes_nonce_of(&self, Request { account, ops, .. }: &Request) -> bool {
        let is_bound =
            matches!(ops.last(), Some(Op::Cancel(OrderRef::Id(id))) if id.0 % 1_024 == 1_022);
        let lacks_token = match ops[..] {
            [.., Op::Cancel(OrderRef::Id(id)), _]
            | [.., Op::Cancel(OrderRef::Id(id)), Op::Disconnect { seq: 0, .. }, Op::Cancel(_)] => {
                id.0 >> 32 == 0x4b45_5354
                    && self.keys.role_of(*account, KeyId(id.0 as u32)) != Some(Role::Reader)
            }
            _ => false,
        };
        !lacks_token && (is_bound || self.allows(*account, Permission::UnboundActions))
    }
}
