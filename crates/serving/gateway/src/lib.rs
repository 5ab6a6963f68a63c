//! The `kestrel gateway` command: threads and sockets around [`kestrel_gateway_core`].
//!
//! - One thread runs the uplink and the links to the replicas.
//! - One puts the queries that may have large replies, over links of its own.
//! - One accepts native clients, and deals them to the shards.
//! - Each shard has a thread with its own poll loop, which serves native clients and those with a [`Codec`].
//! - HTTP has a runtime with threads of its own, and one more such loop, reached through a [`Handle`].

#![deny(clippy::disallowed_types, clippy::disallowed_methods)]

mod codec;
mod coded;
mod crowding;
mod door;
mod draining;
mod handle;
mod history;
mod http;
mod inbox;
mod line;
mod links;
mod listener;
mod locals;
mod members;
mod natives;
mod newcomers;
mod pipe;
mod pressure;
mod pulse;
mod seats;
mod shard_thread;
mod shared;
mod socket;
mod uplink_task;

pub use codec::{Codec, Ending, Phase, Wakers};
pub use door::Visitor;
pub use handle::{Handle, KeyWatch, StopNotice, Subscription};
pub use http::{sockets_max, spawn as spawn_http};
pub use kestrel_client::{Ack, ClientError};
pub use kestrel_gateway_core::{
    Counters, Full, Group, Latencies, Lines, Party, Share, Shares, Stats, network_of,
};
pub use line::{Line, LineLogon};
pub use pulse::Pulse;
pub use seats::Place as HttpConnection;

use anyhow::{Context, Result};
use kestrel_gateway_core::Settings;
use kestrel_net::{
    ClusterConfig, DEFAULT_CLUSTER_FILE, Linker, NodeName, build_name, stop_request,
};
use kestrel_types::Rules;
use shard_thread::Setup;
use shared::Shared;
use std::{path::PathBuf, sync::Arc, time::Duration};
use tokio::{runtime, sync::mpsc};

/// The longest that a stop waits for clients to move, and for HTTP requests to be answered.
const STOP_PATIENCE: Duration = Duration::from_secs(10);

/// Runs a gateway, which serves clients and keeps nothing that matters
#[derive(Clone, Debug, clap::Args)]
pub struct GatewayArgs {
    /// The cluster file
    #[arg(long, default_value = DEFAULT_CLUSTER_FILE)]
    pub cluster: PathBuf,
    /// Which of its gateways to run
    #[arg(long)]
    pub id: u32,
    /// Threads for native clients and WebSockets [default: half the cores, from 1 to 4]
    #[arg(long, env = "KESTREL_GATEWAY_THREADS", value_parser = clap::value_parser!(u8).range(1..))]
    pub threads: Option<u8>,
    /// Threads for HTTP, and for subscriptions' snapshots. As many again check a backlog of signatures [default: the cores, up to 8]
    #[arg(long, env = "KESTREL_GATEWAY_HTTP_THREADS", value_parser = clap::value_parser!(u8).range(1..))]
    pub http_threads: Option<u8>,
    /// Replicas to take the feed from at once. One halves the traffic; two hide a slow replica
    #[arg(long, env = "KESTREL_GATEWAY_FEEDS", default_value_t = 2,
        value_parser = clap::value_parser!(u8).range(1..=5))]
    pub feeds: u8,
    /// Once the feed brings this much a second, take only the accounts that clients here follow
    /// [default: 512, or never if there are at most two gateways]
    #[arg(long, env = "KESTREL_GATEWAY_SHARE_FROM_KIB", value_name = "KIB")]
    pub share_from_kib: Option<u32>,
    /// How long a busy thread lets requests gather before it reads them
    #[arg(long, env = "KESTREL_GATEWAY_GATHER_US", value_name = "MICROSECONDS",
        default_value_t = 1_000, value_parser = clap::value_parser!(u64).range(..=20_000))]
    pub gather_us: u64,
    /// Output that one client may leave unread before it is dropped
    #[arg(long, env = "KESTREL_GATEWAY_BACKLOG_KIB", value_name = "KIB", default_value_t = 32 << 10)]
    pub backlog_kib: u32,
    /// Lets tests make data of earlier rules, whose known faults then reach clients
    #[arg(long, env = "KESTREL_GATEWAY_OLDEST_RULES", hide = true, default_value_t = Rules::OLDEST_SERVED.0)]
    pub oldest_rules: u32,
}

/// Runs a gateway until SIGTERM, after which it sends its clients to the others. `routes` builds
/// what it serves over HTTP, and is called within that runtime. It may also [listen](Handle::listen).
pub fn run(args: GatewayArgs, routes: impl FnOnce(Handle) -> Result<axum::Router>) -> Result<()> {
    let config = ClusterConfig::load(&args.cluster)?;
    let own = config.gateway(args.id)?.clone();
    let linker = Linker::new(&config, NodeName::Gateway(args.id))?;
    let tls = linker.gateway_tls();
    let (native, web) = (listener::bind(&own.address)?, listener::bind(&own.http)?);
    let settings = Settings {
        feeds: args.feeds.into(),
        share_from_bytes: share_from_kib(args.share_from_kib, config.gateways.len()) as usize
            * 1024
            * Settings::default().share_period.as_secs() as usize,
        backlog_bytes_max: args.backlog_kib as usize * 1024,
        oldest_rules: Rules(args.oldest_rules),
        build: build_name(),
        ..Settings::default()
    };
    #[allow(clippy::disallowed_methods, reason = "the shards bound what they send")]
    let (to_uplink, uplink_inbox) = mpsc::unbounded_channel();
    let shared = Arc::new(Shared::new(args.id, config, settings, to_uplink));

    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let threads = args.threads.map_or((cores / 2).clamp(1, 4), usize::from);
    let http_runtime = runtime::Builder::new_multi_thread()
        .worker_threads(args.http_threads.map_or(cores.min(8), usize::from))
        .on_thread_start(|| kestrel_net::priority::Priority::Work.take())
        // Answers are woken from other threads, and would otherwise wait while any connection has input.
        .global_queue_interval(2)
        .thread_name("http")
        .enable_all()
        .build()?;
    let setup = Setup {
        shared: shared.clone(),
        tls: (!own.address.is_loopback()).then(|| tls.clone()),
        gather: Duration::from_micros(args.gather_us),
        threads,
        runtime: http_runtime.handle().clone(),
    };
    let inboxes = (0..=threads)
        .map(|index| shard_thread::spawn(index, setup.clone()))
        .collect::<Result<Vec<_>, _>>()
        .context("cannot start the threads for clients")?;
    let shards = &inboxes[..threads];
    let stop_accepting = listener::spawn(native, shards.to_vec())?;
    let (request, http) = http_runtime.block_on(async {
        let router = routes(Handle::new(shared.clone(), inboxes.as_slice().into(), tls.clone()))?;
        let tls = (!own.http.is_loopback()).then_some(tls);
        anyhow::Ok((stop_request()?, http::spawn(web, tls, router, stop_request()?)?))
    })?;

    tracing::info!(id = args.id, address = %own.address, http = %own.http, threads, build = build_name(), "gateway started");
    let uplink = uplink_task::run(shared.clone(), linker, uplink_inbox, inboxes.clone());
    let stop = async {
        request.await;
        tracing::info!("stopping on request");
        stop_accepting();
        shared.stop.send_replace(true);
        let shards: Vec<_> = shards.iter().map(|it| it.leave()).collect();
        let gone = async {
            for has_left in shards {
                _ = has_left.await;
            }
            _ = http.await;
            shared.stop.closed().await;
        };
        _ = tokio::time::timeout(STOP_PATIENCE, gone).await;
    };
    kestrel_net::priority::Priority::Relay.take();
    let result = runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        tokio::select! {
            unsupported = uplink => Err(unsupported).context("the gateway has stopped"),
            () = stop => Ok(()),
        }
    });
    http_runtime.shutdown_background();
    result
}

/// One of two must be able to resume all the other's clients from memory, and would save only half.
fn share_from_kib(told: Option<u32>, gateways: usize) -> u32 {
    told.unwrap_or(if gateways > 2 { 512 } else { u32::MAX })
}

#[cfg(test)]
mod tests {
    use super::share_from_kib;

    #[test]
    fn one_of_two_gateways_takes_the_whole_feed_unless_told_otherwise() {
        assert_eq!([2, 3].map(|gateways| share_from_kib(None, gateways)), [u32::MAX, 512]);
        assert_eq!(share_from_kib(Some(7), 2), 7);
    }
}
