//! The word that a restore leaves in its backup, for old replicas that cannot reach the restored ones.

use super::place::*;
use anyhow::Result;
use kestrel_records::Location;
use kestrel_types::HistoryId;

/// Says that a history has been given up for a restore.
pub struct Fence {
    /// Where it is.
    pub file: Location,
    /// The addresses of the restored replicas.
    pub hosts: Vec<String>,
}

fn fence_name(history: HistoryId) -> String {
    format!("{}/fence", folder_of(history))
}

impl BackupPlace {
    /// Says that a history is being restored at these addresses.
    pub fn fence(&self, history: HistoryId, hosts: &[String]) -> Result<()> {
        self.put(&fence_name(history), &hosts)
    }

    /// That of a cluster's history, if it has one.
    pub fn fence_of(&self, cluster: &str, history: HistoryId) -> Result<Option<Fence>> {
        let name = fence_name(history);
        let Some(hosts) = self.get_unless_lost(&name)? else { return Ok(None) };
        let file = self.0.location().join(&name);
        Ok((!self.is_anothers(cluster)?).then_some(Fence { file, hosts }))
    }
}
