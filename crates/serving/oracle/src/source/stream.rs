//! A WebSocket that is opened again whenever it stops giving prices.

use super::backoff::{Backoff, Refusal};
use super::{End, Hear, MESSAGE_BYTES_MAX, Message, PATIENCE};
use anyhow::{Context, Result, bail, ensure};
use futures_util::{SinkExt, StreamExt};
use reqwest::{Url, header::HeaderMap};
use std::{collections::VecDeque, convert::Infallible, time::Duration};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_tungstenite::tungstenite::{
    Error, Message as Frame, client::IntoClientRequest, protocol::WebSocketConfig,
};
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream, connect_async_with_config};

const PING_EVERY: Duration = Duration::from_millis(500);
/// If the feeder did not look for this long, it cannot tell how old the socket's contents are.
const ABSENCE_MAX: Duration = Duration::from_millis(1_500);

type Socket = WebSocketStream<MaybeTlsStream<TcpStream>>;

pub(crate) struct Stream {
    pub url: Url,
    pub headers: HeaderMap,
    pub subscribe: Vec<String>,
    pub silence_max: Duration,
}

impl Stream {
    pub async fn read(&self, hear: Hear<'_>) -> Result<()> {
        let (mut backoff, mut pings) = (Backoff::default(), Pings::default());
        loop {
            pings.unanswered.clear();
            let Err(error) = self.follow(hear, &mut backoff, &mut pings).await;
            let pause = backoff.before_reopening(&error);
            hear(Err(error));
            sleep(pause).await;
        }
    }

    async fn open(&self, pings: &mut Pings) -> Result<Socket> {
        let mut request = self.url.as_str().into_client_request()?;
        request.headers_mut().extend(self.headers.clone());
        let limits = WebSocketConfig::default().max_message_size(Some(MESSAGE_BYTES_MAX));
        let mut socket = match connect_async_with_config(request, Some(limits), true).await {
            Err(Error::Http(answer)) => bail!(Refusal::new(answer.status(), answer.headers())),
            opened => opened?.0,
        };
        // No snapshot is in its pong's way yet, so that shows whether the source answers pings.
        socket.send(pings.next(Instant::now())).await?;
        for text in &self.subscribe {
            socket.send(Frame::text(text)).await?;
        }
        Ok(socket)
    }

    async fn follow(
        &self,
        hear: Hear<'_>,
        backoff: &mut Backoff,
        pings: &mut Pings,
    ) -> Result<Infallible> {
        let mut socket =
            timeout(PATIENCE, self.open(pings)).await.context("it does not answer")??;
        let opened = Instant::now();
        let (mut looked, mut quoted, mut ping_at) = (opened, opened, opened);
        hear(Ok(Message { text: String::new(), since: opened, end: End::Frame, may_repeat: true }));
        loop {
            if looked >= ping_at {
                let ping = socket.send(pings.next(looked));
                timeout(PATIENCE, ping).await.context("it has stopped reading")??;
                ping_at = looked + PING_EVERY;
            }
            let frame = timeout_at(ping_at, socket.next()).await;
            let now = Instant::now();
            ensure!(now - looked < ABSENCE_MAX, "the feeder was held up, so what waited is old");
            looked = now;
            match frame {
                Ok(None | Some(Ok(Frame::Close(_)))) => bail!("it closed the connection"),
                Ok(Some(Ok(Frame::Pong(number)))) => pings.answered(&number),
                Ok(Some(Ok(Frame::Ping(_)))) | Err(_) => {}
                Ok(Some(frame)) => {
                    let text = String::from_utf8_lossy(&frame?.into_data()).into();
                    let since = pings.waiting_since().unwrap_or(now);
                    if hear(Ok(Message { text, since, end: End::Frame, may_repeat: false })) {
                        quoted = now;
                        // A source that gives one snapshot and hangs up has not recovered.
                        if now - opened > PATIENCE {
                            *backoff = Backoff::default();
                        }
                    }
                }
            }
            let seconds = self.silence_max.as_secs();
            ensure!(now - quoted < self.silence_max, "it gave no usable quote for {seconds} s");
        }
    }
}

/// Measures how far behind the stream is read. A pong queues behind all that the source has
/// written, so whatever arrives before it may be as old as its ping.
#[derive(Default)]
struct Pings {
    sent: u64,
    /// When the last few were sent, oldest first.
    unanswered: VecDeque<Instant>,
    /// A source that never answers pings tells nothing by not answering one.
    has_answered: bool,
}

impl Pings {
    fn next(&mut self, now: Instant) -> Frame {
        if !self.has_answered && self.unanswered.front().is_some_and(|at| now - *at > PATIENCE) {
            self.unanswered.pop_front();
        }
        self.sent += 1;
        self.unanswered.push_back(now);
        Frame::Ping(self.sent.to_be_bytes().to_vec().into())
    }

    /// A source may answer only the latest of several.
    fn answered(&mut self, payload: &[u8]) {
        let Ok(number) = payload.try_into().map(u64::from_be_bytes) else { return };
        let later = self.sent.saturating_sub(number) as usize;
        self.unanswered.drain(..self.unanswered.len().saturating_sub(later));
        self.has_answered = true;
    }

    fn waiting_since(&self) -> Option<Instant> {
        self.unanswered.front().copied().filter(|_| self.has_answered)
    }
}
