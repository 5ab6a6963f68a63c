//! Where messages with prices come from: standard input, a URL that is polled, or a WebSocket.
//!
//! A message may have waited in a pipe, a socket or a cache. So each source says how early it can
//! have been given, and not when it was read. Errors never name the URL, which may hold a secret.

mod backoff;
mod pipe;
mod poll;
mod stream;

use anyhow::{Context, Result, bail};
use reqwest::Url;
use reqwest::header::{HeaderMap, HeaderName, HeaderValue};
use std::time::Duration;
use tokio::time::Instant;

const MESSAGE_BYTES_MAX: usize = 8 << 20;
/// How long a source may take to connect, to answer or to give another quote.
const PATIENCE: Duration = Duration::from_secs(3);

/// What shows that a message's writer did not die in the middle of it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum End {
    /// It was sent as one message.
    Frame,
    /// It was served whole, but may be a file that is half written.
    Length,
    /// Only the text itself can.
    Unmarked,
}

pub(crate) struct Message {
    pub text: String,
    /// The source gave it no earlier than this.
    pub since: Instant,
    pub end: End,
    /// Whether it opens a connection or comes from a cache, so that old quotes may come again.
    pub may_repeat: bool,
}

/// Takes a message or a failure, and says whether that shows the source to be alive.
pub(crate) type Hear<'a> = &'a mut dyn FnMut(Result<Message>) -> bool;

#[derive(clap::Args)]
pub(crate) struct SourceArgs {
    /// An http(s):// URL to poll, a ws(s):// URL to follow, or - for standard input
    #[arg(env = "KESTREL_ORACLE_SOURCE", hide_env_values = true)]
    source: String,
    /// Milliseconds between polls
    #[arg(long, value_name = "MS", default_value_t = 500,
        value_parser = clap::value_parser!(u64).range(50..=60_000))]
    every: u64,
    /// A header for the source, such as 'Authorization: Bearer ...'
    #[arg(long = "header", env = "KESTREL_ORACLE_HEADER", hide_env_values = true)]
    headers: Vec<String>,
    /// A message to send each time that the WebSocket opens
    #[arg(long, value_name = "TEXT")]
    subscribe: Vec<String>,
}

pub(crate) enum Source {
    Pipe(pipe::Pipe),
    Poll(poll::Poll),
    Stream(stream::Stream),
}

impl SourceArgs {
    pub fn is_stream(&self) -> bool {
        self.source.to_lowercase().starts_with("ws")
    }

    pub fn is_pipe(&self) -> bool {
        self.source == "-"
    }
}

impl Source {
    /// Standard input is watched from now on. A stream may be quiet for `age_max`, if that is long.
    pub fn new(args: SourceArgs, age_max: Duration) -> Result<Self> {
        if args.is_pipe() {
            return Ok(Self::Pipe(pipe::Pipe::watch()));
        }
        let url = Url::parse(args.source.trim()).context("the source is not a URL")?;
        let headers: HeaderMap = args.headers.iter().map(|it| header(it)).collect::<Result<_>>()?;
        Ok(match url.scheme() {
            "http" | "https" => {
                Self::Poll(poll::Poll::new(url, headers, Duration::from_millis(args.every))?)
            }
            "ws" | "wss" => {
                let (subscribe, silence_max) = (args.subscribe, age_max.max(PATIENCE));
                Self::Stream(stream::Stream { url, headers, subscribe, silence_max })
            }
            other => bail!("a source is http, https, ws, wss or -, and not {other}"),
        })
    }

    /// Ends only with standard input.
    pub async fn read(self, hear: Hear<'_>) -> Result<()> {
        match self {
            Self::Pipe(pipe) => pipe.read(hear).await,
            Self::Poll(poll) => poll.read(hear).await,
            Self::Stream(stream) => stream.read(hear).await,
        }
    }
}

fn header(text: &str) -> Result<(HeaderName, HeaderValue)> {
    let (name, value) = text.split_once(':').context("a header is `Name: value`")?;
    Ok((name.trim().parse()?, value.trim().parse()?))
}
