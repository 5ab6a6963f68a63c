//! The word that a restore leaves in its backup, for old replicas that cannot reach the restored ones.

use super::place::*;
use anyhow::Result;
use kestrel_records::Location;
use kestrel_types::HistoryId;

/// Has the addresses of the restored replicas.
fn fence_name(history: HistoryId) -> String {
    format!("{}/fence", folder_of(history))
}

impl BackupPlace {
    /// Says that the last history goes on at these addresses alone. It writes only if that is news.
    pub fn fence(&self, hosts: &[String]) -> Result<()> {
        let Some(last) = self.histories()?.pop() else { return Ok(()) };
        let is_news = match self.get_unless_lost::<Vec<String>>(&fence_name(last))? {
            Some(noted) => noted != hosts,
            None => self
                .claim_of(last)?
                .is_none_or(|old| old.hosts.iter().any(|it| !hosts.contains(it))),
        };
        if is_news { self.put(&fence_name(last), &hosts) } else { Ok(()) }
    }

    /// The file which says that a cluster's history was restored without the replica at an address, if one does.
    pub fn fence_against(
        &self,
        cluster: &str,
        history: HistoryId,
        address: &str,
    ) -> Result<Option<Location>> {
        let name = fence_name(history);
        let hosts: Option<Vec<String>> = self.get_unless_lost(&name)?;
        let is_left_out = hosts.is_some_and(|all| all.iter().all(|it| it != address));
        Ok((is_left_out && !self.is_anothers(cluster)?).then(|| self.0.location().join(&name)))
    }
}
