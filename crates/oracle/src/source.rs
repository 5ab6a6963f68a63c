//! Where messages with prices come from: standard input, a URL that is polled, or a WebSocket.
//!
//! Errors never name the URL, which may hold a secret.

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::{SinkExt, StreamExt};
use reqwest::header::{HeaderMap, HeaderName, HeaderValue};
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_tungstenite::tungstenite::{
    Message, client::IntoClientRequest, protocol::WebSocketConfig,
};
use tokio_util::codec::{FramedRead, LinesCodec};

const MESSAGE_BYTES_MAX: usize = 8 << 20;
/// How long a source may take to connect, to answer or to say anything more.
const PATIENCE: Duration = Duration::from_secs(3);
const RECONNECT_AFTER: Duration = Duration::from_millis(500);

/// Takes a message or a failure, and a time no later than when the source gave it.
pub(crate) type Hear<'a> = &'a dyn Fn(Result<&str>, Instant);

#[derive(clap::Args)]
pub(crate) struct Source {
    /// An http(s):// URL to poll, a ws(s):// URL to follow, or - for lines on standard input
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

impl Source {
    /// Ends only with standard input, or if the flags are wrong.
    pub async fn read(&self, hear: Hear<'_>) -> Result<()> {
        if self.source == "-" {
            return read_lines(hear).await;
        }
        let url = reqwest::Url::parse(self.source.trim()).context("the source is not a URL")?;
        let headers = self.headers.iter().map(|it| header(it)).collect::<Result<_>>()?;
        match url.scheme() {
            "http" | "https" => self.poll(url, headers, hear).await,
            "ws" | "wss" => loop {
                let Err(error) = self.follow(&url, &headers, hear).await;
                hear(Err(error), Instant::now());
                sleep(RECONNECT_AFTER).await;
            },
            other => bail!("a source is http, https, ws, wss or -, and not {other}"),
        }
    }

    async fn poll(&self, url: reqwest::Url, headers: HeaderMap, hear: Hear<'_>) -> Result<()> {
        // A redirect would take the headers' secrets to a host that the operator never named.
        let client = reqwest::Client::builder().redirect(reqwest::redirect::Policy::none());
        let client = client.default_headers(headers).timeout(PATIENCE).build()?;
        loop {
            let asked = Instant::now();
            match fetch(client.get(url.clone())).await {
                Ok(body) => hear(Ok(&body), asked),
                Err(error) => hear(Err(error), asked),
            }
            sleep_until(asked + Duration::from_millis(self.every)).await;
        }
    }

    async fn follow(
        &self,
        url: &reqwest::Url,
        headers: &HeaderMap,
        hear: Hear<'_>,
    ) -> Result<std::convert::Infallible> {
        let mut request = url.as_str().into_client_request()?;
        request.headers_mut().extend(headers.clone());
        let limits = WebSocketConfig::default().max_message_size(Some(MESSAGE_BYTES_MAX));
        let open = tokio_tungstenite::connect_async_with_config(request, Some(limits), true);
        let (mut socket, _) = timeout(PATIENCE, open).await.context("it does not answer")??;
        for text in &self.subscribe {
            socket.send(Message::text(text)).await?;
        }
        loop {
            match timeout(PATIENCE, socket.next()).await.context("it has gone silent")? {
                Some(Ok(Message::Close(_))) | None => bail!("it closed the connection"),
                Some(Ok(Message::Ping(_) | Message::Pong(_))) => {}
                Some(message) => hear(message?.to_text().map_err(Into::into), Instant::now()),
            }
        }
    }
}

async fn read_lines(hear: Hear<'_>) -> Result<()> {
    let codec = LinesCodec::new_with_max_length(MESSAGE_BYTES_MAX);
    let mut lines = FramedRead::new(tokio::io::stdin(), codec);
    while let Some(line) = lines.next().await {
        hear(Ok(&line.context("cannot read standard input")?), Instant::now());
    }
    Ok(())
}

async fn fetch(request: reqwest::RequestBuilder) -> Result<String> {
    let mut response = request.send().await.map_err(reqwest::Error::without_url)?;
    ensure!(response.status().is_success(), "it answered {}", response.status());
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await.map_err(reqwest::Error::without_url)? {
        body.extend(chunk);
        ensure!(body.len() <= MESSAGE_BYTES_MAX, "its answer is over {MESSAGE_BYTES_MAX} bytes");
    }
    Ok(String::from_utf8(body)?)
}

fn header(text: &str) -> Result<(HeaderName, HeaderValue)> {
    let (name, value) = text.split_once(':').ok_or(anyhow!("a header is `Name: value`"))?;
    Ok((name.trim().parse()?, value.trim().parse()?))
}
