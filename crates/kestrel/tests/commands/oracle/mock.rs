//! A source of prices on loopback, which can be polled or followed, with or without TLS.

use futures_util::{SinkExt, StreamExt, TryStreamExt};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use time::{OffsetDateTime, format_description::well_known::Rfc3339};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::{net::TcpListener, runtime::Runtime};
use tokio_rustls::rustls::{ServerConfig, crypto::aws_lc_rs, pki_types::PrivateKeyDer};
use tokio_tungstenite::tungstenite::Message;

/// What it says, with `NOW` and `ISO` for the time.
#[derive(Clone, Default)]
pub struct Script {
    /// The status and headers of every HTTP answer [default: 200, with a length].
    pub head: Option<&'static str>,
    /// The body of an answer is the first. A stream says them all, again and again.
    pub messages: Vec<String>,
    /// What a stream says once, after it has been sent something.
    pub greeting: Vec<String>,
    /// Whether a stream's path is blocked, in both directions.
    pub is_blocked: bool,
    /// Whether streams end at once, and if so whether with a closing frame.
    pub hangs_up: Option<bool>,
    /// How many streams have been asked for.
    pub subscriptions: usize,
    /// When each connection came, and what it asked.
    pub visits: Vec<(Instant, String)>,
}

type Shared = Arc<Mutex<Script>>;

pub struct Mock {
    pub runtime: Runtime,
    pub address: String,
    script: Shared,
}

impl Mock {
    /// With a path it speaks TLS, and writes its certificate there.
    pub fn start(certificate: Option<&Path>) -> Self {
        let (runtime, script) = (Runtime::new().unwrap(), Shared::default());
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let (address, shared) = (listener.local_addr().unwrap().to_string(), script.clone());
        let tls = certificate.map(acceptor);
        runtime.spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let (tls, script) = (tls.clone(), shared.clone());
                tokio::spawn(async move {
                    match tls {
                        Some(tls) => serve(tls.accept(socket).await?, script).await,
                        None => serve(socket, script).await,
                    }
                });
            }
        });
        Self { runtime, address, script }
    }

    pub fn script(&self) -> std::sync::MutexGuard<'_, Script> {
        self.script.lock().unwrap()
    }

    pub fn say(&self, messages: &[&str]) {
        self.script().messages = messages.iter().map(|it| it.to_string()).collect();
    }

    /// Waits for that many more connections, and gives their times.
    pub fn next_visits(&self, count: usize) -> Vec<Instant> {
        let before = self.script().visits.len();
        super::until("a connection", || self.script().visits.len() >= before + count);
        self.script().visits[before..].iter().map(|it| it.0).collect()
    }
}

fn acceptor(certificate: &Path) -> tokio_rustls::TlsAcceptor {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    std::fs::write(certificate, made.cert.pem()).unwrap();
    let key = PrivateKeyDer::Pkcs8(made.signing_key.serialize_der().into());
    let config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    Arc::new(config.with_single_cert(vec![made.cert.der().clone()], key).unwrap()).into()
}

fn dated(text: &str) -> String {
    let now = OffsetDateTime::now_utc();
    let text = text.replace("NOW", &(now.unix_timestamp_nanos() / 1_000_000).to_string());
    text.replace("ISO", &now.format(&Rfc3339).unwrap())
}

async fn serve(socket: impl AsyncRead + AsyncWrite + Unpin, script: Shared) -> anyhow::Result<()> {
    let mut socket = BufReader::new(socket);
    let request = String::from_utf8_lossy(socket.fill_buf().await?).to_lowercase();
    script.lock().unwrap().visits.push((Instant::now(), request.clone()));
    let Script { head, messages, .. } = script.lock().unwrap().clone();
    if head.is_none() && request.contains("upgrade: websocket") {
        return stream(socket, script).await;
    }
    let body = messages.first().map(|it| dated(it)).unwrap_or_default();
    let head = head.map_or(format!("200 OK\r\ncontent-length: {}", body.len()), Into::into);
    let answer = format!("HTTP/1.1 {head}\r\nconnection: close\r\n\r\n{body}");
    socket.write_all(answer.as_bytes()).await?;
    Ok(socket.shutdown().await?)
}

async fn stream(socket: impl AsyncRead + AsyncWrite + Unpin, script: Shared) -> anyhow::Result<()> {
    let mut socket = tokio_tungstenite::accept_async(socket).await?;
    let first = socket
        .by_ref()
        .try_skip_while(|it| std::future::ready(Ok(it.is_ping())))
        .try_next()
        .await?;
    anyhow::ensure!(first == Some(Message::text("tickers")));
    socket.flush().await?;
    let mut unsent = script.lock().unwrap().greeting.clone();
    script.lock().unwrap().subscriptions += 1;
    loop {
        let Script { messages, is_blocked, hangs_up, .. } = script.lock().unwrap().clone();
        if let Some(is_polite) = hangs_up {
            if is_polite {
                socket.close(None).await?;
            }
            return Ok(());
        }
        unsent.extend(messages);
        let pause = tokio::time::sleep(Duration::from_millis(50));
        if is_blocked {
            pause.await;
            continue;
        }
        for text in unsent.drain(..) {
            socket.send(Message::text(dated(&text))).await?;
        }
        socket.send(Message::Ping(Default::default())).await?;
        // Reading answers the feeder's pings.
        socket.by_ref().take_until(pause).count().await;
    }
}
