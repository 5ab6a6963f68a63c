//! `kestrel up`: a lasting local venue.

use super::{Sandbox, stock, token::token, traffic, until_interrupted};
use anyhow::{Context, Result};
use kestrel_net::{ClusterConfig, DEFAULT_DIR, NodeName, remark, say};
use kestrel_records::Location;
use serde_json::json;
use std::os::unix::fs::DirBuilderExt;
use std::{fs::File, path::PathBuf, time::Duration};

#[derive(clap::Args)]
pub struct UpArgs {
    /// The folder for its keys, data and logs
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// Add gentle simulated trading, so that there is something to watch
    #[arg(long)]
    traffic: bool,
    /// Leave mark prices to you: trading needs one every 5 s. Otherwise each is published again
    /// every second
    #[arg(long, conflicts_with = "traffic")]
    no_oracle: bool,
    /// Keep the permanent records in s3://BUCKET/PREFIX [default: a folder for each replica]
    #[arg(long, value_name = "BUCKET", value_parser = parse_bucket)]
    records: Option<Location>,
    /// Back up all the time, to a folder or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    backup_to: Option<Location>,
    /// Write every order, change, fill and removal to a folder or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    order_records: Option<Location>,
    /// How much of the archive each replica keeps, in MiB [default: 1024]
    #[arg(long)]
    archive_mib: Option<u64>,
    /// Show every account to callers on this machine, and put no token into the URLs. A tunnel or a
    /// plain proxy then shows them to anyone
    #[arg(long)]
    local_accounts: bool,
}

fn parse_bucket(text: &str) -> Result<Location> {
    let bucket = Some(text.parse()?).filter(|it| matches!(it, Location::S3 { .. }));
    bucket.context("one folder is one disk, so replicas can share only s3://BUCKET/PREFIX")
}

pub async fn run(args: UpArgs) -> Result<()> {
    let dir = &args.dir;
    let open = || {
        std::fs::DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(dir)
            .and_then(|()| File::open(dir))
    };
    let lock = open().with_context(|| format!("cannot create {}", dir.display()))?;
    lock.try_lock().ok().with_context(|| format!("a venue already runs in {}", dir.display()))?;
    // Scripts wait for this file, so it exists only while the venue is ready.
    let endpoints = dir.join("endpoints.json");
    _ = std::fs::remove_file(&endpoints);
    let outcome = until_interrupted(serve(&args, &endpoints)).await;
    _ = std::fs::remove_file(&endpoints);
    outcome
}

async fn serve(args: &UpArgs, endpoints: &std::path::Path) -> Result<()> {
    remark!("Starting five replicas and two gateways in {} ...", args.dir.display());
    let records = args.records.iter().map(|bucket| format!("--records={bucket}"));
    let archive = args.archive_mib.map(|mib| format!("--archive-mib={mib}"));
    let backup = args.backup_to.clone().map(Location::absolute).transpose()?;
    let backup = backup.map(|place| format!("--backup-to={place}"));
    let orders = args.order_records.clone().map(Location::absolute).transpose()?;
    let orders = orders.map(|place| format!("--order-records={place}"));
    let replica_args = records.chain(archive).chain(backup).chain(orders).collect();
    let mut sandbox =
        Sandbox::open(Some(args.dir.clone()), replica_args, args.local_accounts).await?;
    let token = if args.local_accounts { None } else { token(&sandbox).await? };
    let path = token.map_or(String::new(), |token| format!("/t/{token}/"));
    let oracle = match args.no_oracle {
        true => None,
        false => Some(traffic::oracle(&sandbox, args.traffic).await?),
    };
    let trading = traffic::trading(&sandbox).await?;
    let config = sandbox.cluster.config();
    let urls = Vec::from_iter(config.gateways.iter().map(|it| format!("http://{}{path}", it.http)));
    let fix = Vec::from_iter(config.gateways.iter().map(kestrel_fix::usual_address));
    let addresses = json!({"http": urls[0], "all_http": urls, "fix": fix, "cluster": config.path(), "vault": stock::VAULT});
    kestrel_net::write_secret(endpoints, &format!("{addresses:#}\n"))?;
    // A reader that has gone is no reason to stop the venue.
    _ = say!("{}", welcome(&sandbox, &urls[0]));
    let rules = sandbox.client(config.operator_key()).await?.rules().await?;
    if rules < kestrel_types::Rules::OLDEST_SERVED {
        kestrel_net::remark!(
            "It has rules {rules}, and takes no request until `kestrel cluster activate`."
        );
    }
    tokio::select! {
        Some(outcome) = async { Some(oracle?.await) } => outcome,
        outcome = trading, if args.traffic => outcome,
        outcome = supervise(&mut sandbox) => outcome,
    }
}

/// Starts again, a few seconds later, any node that has stopped, so that killing one can be tried.
async fn supervise(sandbox: &mut Sandbox) -> Result<()> {
    loop {
        tokio::time::sleep(Duration::from_millis(250)).await;
        if !report_deaths(sandbox) {
            continue;
        }
        tokio::time::sleep(Duration::from_secs(5)).await;
        report_deaths(sandbox);
        for node in nodes(sandbox.cluster.config()) {
            if sandbox.cluster.pid(node).is_none() {
                sandbox.cluster.restart(node)?;
                let pid = sandbox.cluster.pid(node).context("a node that started has no id")?;
                _ = say!("Started again: {node} {pid}");
            }
        }
    }
}

/// Says which nodes have stopped since the last look, and returns whether any has.
fn report_deaths(sandbox: &mut Sandbox) -> bool {
    let (logs, mut any) = (sandbox.cluster.config().dir.join("logs"), false);
    while let Err(death) = sandbox.cluster.check_alive() {
        let death = death.to_string();
        let cause = death.lines().next().unwrap_or_default();
        remark!("{cause}. Its log is in {}. Starting it again within 5 s.", logs.display());
        any = true;
    }
    any
}

fn nodes(config: &ClusterConfig) -> Vec<NodeName> {
    let replicas = config.replicas.iter().map(|it| NodeName::Replica(it.id));
    replicas.chain(config.gateways.iter().map(|it| NodeName::Gateway(it.id))).collect()
}

fn welcome(sandbox: &Sandbox, url: &str) -> String {
    let (cluster, vault) = (&sandbox.cluster, stock::VAULT);
    let (config, state) = (cluster.config(), if cluster.resumed() { "resumed" } else { "new" });
    let pids =
        nodes(config).into_iter().flat_map(|node| Some(format!("{node} {}", cluster.pid(node)?)));
    let (pids, dir) = (Vec::from_iter(pids).join(", "), config.dir.display());
    let (file, second_key) = (config.path(), config.account_key(kestrel_types::AccountId(2)));
    let (file, second_key) = (file.display(), second_key.display());
    let fix = config.gateways.iter().map(|it| kestrel_fix::usual_address(it).to_string());
    let fix = Vec::from_iter(fix).join(", ");
    let name = std::env::args().next().unwrap_or("kestrel".into());
    format!(
        "The venue is up ({state}): markets BTC, ETH and SOL, accounts 1 to 8, and vault {vault}.

  Console                      {url}
  Hyperliquid API              {url}
  FIX 4.4                      {fix}
  Wallets for bots             {dir}/accounts.json
  Process ids                  {pids}

In another terminal, try:

  export KESTREL_CLUSTER={file}
  {name} order sell 0.1 BTC 65010
  {name} order buy 0.04 BTC --key {second_key}
  {name} book BTC
  {name} fills
  {name} status

Ctrl-C stops it. Its data stays, and the next `up` resumes it."
    )
}
