//! The `kestrel oracle` command: reads prices from a source, and sends them to the venue.
//!
//! It guesses nothing: a message gives a price only where the operator says, and all else is
//! skipped and counted. A mark's age counts from when it is set. So each quote is sent once, soon or
//! never, and a source that stops leaves the marks to go stale. Wild prices are passed on: judging
//! them is the venue's job, since only it hears the other oracles.
//!
//! Some streams send a whole row once, and then only the fields that change. With times, an update that leaves the
//! price out keeps the last price fresh, but confirms no jump. That price must have been accepted on the same
//! connection, with no unreadable or skipped price since.
//!
//! A restarted feeder cannot tell how long a price without a time has stood. So in a market that its key has priced
//! before, it waits until that price moves. Standard input may bring only one message, so there it is enough that a
//! price differs from the key's last, and a line need not even do that. A repeated line never confirms a jump.

mod clocks;
mod health;
mod json;
mod layout;
mod ledger;
mod quote;
mod skip;
mod source;
mod symbols;
mod venue;

use anyhow::{Context, Result, ensure};
use kestrel_client::ConnectArgs;
use ledger::{Ages, Ledger};
use parking_lot::Mutex;
use skip::Skip;
use source::{Message, Source};
use std::{cell::Cell, net::SocketAddr, sync::Arc, time::Duration};
use symbols::Symbols;
use tokio::time::Instant;
use venue::Venue;

/// Feed the venue with mark prices from a stream or an HTTP source
///
/// For example: kestrel oracle https://prices.example/all --quotes '$[*]' --symbol @.s --price @.p
/// --time @.t --pattern '{}USD' --dry-run
#[derive(clap::Args)]
pub struct OracleArgs {
    #[command(flatten)]
    source: source::SourceArgs,
    /// Send nothing, and print what would be sent and skipped. It needs no key
    #[arg(long)]
    dry_run: bool,
    /// Drop a price that cannot reach the venue within this many milliseconds
    #[arg(long, value_name = "MS", default_value_t = 2_000,
        value_parser = clap::value_parser!(u64).range(200..=60_000))]
    age_max: u64,
    /// Stop sending a price that has no time once it has stood still for this many seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 60, conflicts_with = "time")]
    quiet_max: u64,
    /// Serve /health and /metrics at this address, such as 127.0.0.1:7400
    #[arg(long, value_name = "ADDRESS", conflicts_with = "dry_run")]
    health: Option<SocketAddr>,
    #[command(flatten)]
    layout: layout::Layout,
    #[command(flatten)]
    symbols: symbols::SymbolArgs,
    #[command(flatten)]
    connect: ConnectArgs,
}

impl OracleArgs {
    fn ages(&self) -> Ages {
        let (max, quiet_max) =
            (Duration::from_millis(self.age_max), Duration::from_secs(self.quiet_max));
        let (is_stream, is_pipe) = (self.source.is_stream(), self.source.is_pipe());
        Ages { max, quiet_max, is_relayed: self.layout.is_json() || !is_pipe, is_stream, is_pipe }
    }
}

/// Runs until standard input ends, if that is the source, or until the venue refuses its key.
pub async fn run(args: OracleArgs) -> Result<()> {
    let ages = args.ages();
    let OracleArgs { source, dry_run, health, mut layout, symbols, connect, .. } = args;
    let (source, symbols) = (Source::new(source, ages.max)?, Symbols::load(symbols)?);
    ensure!(
        layout.is_given() || matches!(source, Source::Pipe(_)),
        "say where a message has its quotes, as in --quotes '$[*]' --symbol @.symbol \
         --price @.price, or that it is --lines of `SYMBOL PRICE`. Check it with --dry-run"
    );
    let (venue, news) = Venue::log_on(&connect, dry_run).await?;
    symbols.check(news.markets.iter().map(|it| it.spec.name.as_str()))?;
    let report = if dry_run { show_skip } else { log_skip };
    let mut ledger = Ledger::new(symbols, ages, Box::new(report));
    venue.tell(&mut ledger, news);
    venue.tell_votes(&mut ledger).await?;
    let ledger = Arc::new(Mutex::new(ledger));
    if let Some(address) = health {
        let listener = std::net::TcpListener::bind(address);
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        tracing::info!(address = %listener.local_addr()?, "serving its health");
        health::serve(listener, ledger.clone())?;
    }
    tokio::spawn(health::log_changes(ledger.clone()));

    let mut hear = |message: Result<Message>| match message {
        Ok(message) => {
            let quotes = layout.quotes(&message);
            ledger.lock().hear(quotes, &message, Instant::now())
        }
        Err(error) => {
            if dry_run {
                show(format_args!("fail {error:#}"));
            }
            ledger.lock().source_failed(&error);
            false
        }
    };
    let has_ended = Cell::new(false);
    let read = async { source.read(&mut hear).await.map(|()| has_ended.set(true)) };
    tokio::try_join!(read, venue.feed(&ledger, &has_ended))?;
    ledger.lock().outcome()
}

fn show_skip(Skip { reason, detail }: &Skip, _count: u64) {
    show(format_args!("skip {reason}: {detail}"));
}

/// Logs the first, tenth, hundredth and so on of each kind that a sound source does not give.
fn log_skip(Skip { reason, detail }: &Skip, count: u64) {
    if !reason.is_routine() && 10u64.pow(count.ilog10()) == count {
        tracing::warn!(%reason, count, detail, "skipped");
    }
}

/// Prints a line of a dry run, which is over once nobody reads it, as after `| head`.
fn show(line: std::fmt::Arguments) {
    match kestrel_net::print_line(line) {
        Ok(()) => {}
        Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => std::process::exit(0),
        Err(error) => {
            kestrel_net::remark!("error: {error}");
            std::process::exit(1);
        }
    }
}
