//! The operator's list of accounts.

use crate::Machine;
use kestrel_types::*;

impl Machine {
    pub(crate) fn directory(&mut self, from_slot: u32) -> Result<Vec<AccountSummary>, Reject> {
        let ids = self.exchange.account_ids().starting_at(from_slot).take(DIRECTORY_PAGE as usize);
        let (mut page, mut work) = (Vec::new(), 0);
        for id in Vec::from_iter(ids) {
            let info = self.exchange.account(id)?;
            let (collateral, equity) = (info.total_collateral(), info.total_equity());
            let AccountInfo { open_orders, positions, .. } = info;
            let keys = Vec::from_iter(self.keys.live(id).map(|(_, grant)| grant));
            page.push(AccountSummary {
                id,
                owners: keys.iter().filter(|it| it.role == Role::Owner).map(|it| it.key).collect(),
                collateral,
                equity,
                positions: positions.iter().filter(|it| it.lots.0 != 0).count() as u32,
                open_orders,
                program: self.slow.program(id),
            });
            work += keys.len() + positions.len();
            if work >= PAGE_MAX as usize {
                break;
            }
        }
        Ok(page)
    }
}
