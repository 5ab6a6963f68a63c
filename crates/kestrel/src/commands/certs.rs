//! Commands that renew and retire certificates, in the folder that `kestrel init` wrote.

use super::init::write_host_folders;
use crate::output::table;
use anyhow::Result;
use kestrel_net::*;
use std::path::PathBuf;

#[derive(clap::Subcommand)]
#[command(after_help = "To rotate without downtime: `renew`, copy the hosts' folders, `retire`, \
    and copy them again. Running nodes take both up by themselves.")]
pub enum CertsCommand {
    /// Show when each certificate expires, and whether older ones still hold
    List(Folder),
    /// Sign new keys for nodes. Their old ones hold until `retire`
    Renew {
        #[command(flatten)]
        folder: Folder,
        /// Such as replica-3, gateway-1 or tool [default: all]
        nodes: Vec<NodeName>,
        /// How long the new certificates last
        #[arg(long, default_value_t = CERTIFICATE_DAYS,
            value_parser = clap::value_parser!(u16).range(1..=3_650))]
        days: u16,
    },
    /// End the rights of every certificate and authority that has been renewed or replaced
    Retire(Folder),
    /// Make a new authority. Give everyone the cluster file, then `renew` and `retire`
    NewAuthority(Folder),
}

#[derive(clap::Args)]
pub struct Folder {
    /// The cluster's folder, with the authority's key
    dir: PathBuf,
}

impl Folder {
    fn config(&self) -> Result<ClusterConfig> {
        ClusterConfig::load(&self.dir.join(CLUSTER_FILE_NAME))
    }
}

pub fn run(command: CertsCommand) -> Result<()> {
    let (authority, next) = match command {
        CertsCommand::List(folder) => {
            return Ok(print_line(list(&folder.config()?)?)?);
        }
        CertsCommand::Renew { folder, nodes, days } => {
            let mut authority = Authority::open(folder.config()?)?;
            let nodes = if nodes.is_empty() { authority.config.names() } else { nodes };
            authority.renew(&nodes, days.into())?;
            (authority, "Once every host has its folder, run `kestrel certs retire`.")
        }
        CertsCommand::Retire(folder) => {
            let mut authority = Authority::open(folder.config()?)?;
            authority.retire()?;
            (authority, "Each node and client refuses the old certificates once it has this file.")
        }
        CertsCommand::NewAuthority(folder) => (
            Authority::replace(folder.config()?)?,
            "Once every host and client has the cluster file, run `kestrel certs renew`.",
        ),
    };
    let (advice, list) = (write_host_folders(&authority.config)?, list(&authority.config)?);
    announce(format!("{list}\n{advice}{next}"))
}

fn list(config: &ClusterConfig) -> Result<String> {
    let row = |name: String, it: &Certificate, older_ones_hold: bool| {
        let notes = [
            (it.serial == 0 && name != "authority", "from the first release: renew it"),
            (it.is_expired(), "EXPIRED: renew it"),
            (it.is_due() && !it.is_expired(), "expires soon"),
            (older_ones_hold, "older ones hold until `retire`"),
        ];
        let notes = Vec::from_iter(notes.iter().filter(|it| it.0).map(|it| it.1));
        [name, it.expires.date().to_string(), notes.join("; ")]
    };
    let mut rows = Vec::new();
    for (at, it) in Certificate::authorities(config)?.iter().enumerate() {
        rows.push(row("authority".into(), it, at > 0));
    }
    for name in config.names() {
        let it = Certificate::of(config, name)?;
        rows.push(row(name.to_string(), &it, it.serial > config.lowest_serial.of(name).max(1)));
    }
    Ok(table(["certificate", "expires", "note"], rows))
}
