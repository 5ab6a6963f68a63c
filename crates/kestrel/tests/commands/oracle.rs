//! `kestrel oracle`, between a mock source on loopback and a real venue.

use crate::{Up, kestrel, number, outcome};
use axum::extract::{State, WebSocketUpgrade, ws::Message};
use axum::http::{HeaderMap, StatusCode};
use axum::{Router, response::IntoResponse, routing::get};
use serde_json::Value;
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Stdio};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};
use tokio::runtime::Runtime;

/// What the mock says, with `NOW` for the time. None makes it fail.
type Says = Arc<Mutex<Option<String>>>;

fn message(says: &Says) -> Option<String> {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis();
    Some(says.lock().unwrap().as_ref()?.replace("NOW", &now.to_string()))
}

async fn poll(State(says): State<Says>, headers: HeaderMap) -> Result<String, StatusCode> {
    headers.get("x-key").filter(|key| *key == "secret").ok_or(StatusCode::UNAUTHORIZED)?;
    message(&says).ok_or(StatusCode::BAD_GATEWAY)
}

async fn stream(State(says): State<Says>, upgrade: WebSocketUpgrade) -> impl IntoResponse {
    upgrade.on_upgrade(async move |mut socket| {
        assert_eq!(socket.recv().await.unwrap().unwrap(), Message::text("mids"));
        let mut next = Some(r#"{"subscribed": true}"#.to_owned());
        while let Some(text) = next
            && socket.send(Message::text(text)).await.is_ok()
        {
            tokio::time::sleep(Duration::from_millis(50)).await;
            next = message(&says);
        }
    })
}

/// A mock source, and a feeder that reads it.
struct Feeder {
    runtime: Runtime,
    says: Says,
    child: Child,
    health: String,
}

impl Feeder {
    fn start(up: &Up, flags: &str) -> Self {
        let (runtime, says) = (Runtime::new().unwrap(), Says::default());
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let flags = flags.replace("MOCK", &listener.local_addr().unwrap().to_string());
        let routes = Router::new().route("/poll", get(poll)).route("/stream", get(stream));
        runtime.spawn(axum::serve(listener, routes.with_state(says.clone())).into_future());
        let mut command = kestrel(up.dir, &format!("oracle {flags} --health 127.0.0.1:0"));
        let mut child = command.env("NO_PROXY", "*").stderr(Stdio::piped()).spawn().unwrap();
        let mut log = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
        let first: Value = serde_json::from_str(&log.next().unwrap()).unwrap();
        std::thread::spawn(|| log.for_each(|line| eprintln!("{line}")));
        Self { runtime, says, child, health: first["address"].as_str().unwrap().to_owned() }
    }

    fn say(&self, text: Option<&str>) {
        *self.says.lock().unwrap() = text.map(str::to_owned);
    }

    /// Waits until a page of the feeder's has this status and text.
    fn shows(&self, page: &str, status: u16, text: &str) {
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let deadline = Instant::now() + Duration::from_secs(30);
        loop {
            let found = self.runtime.block_on(async {
                let page = client.get(format!("http://{}/{page}", self.health)).send().await;
                let page = page.unwrap();
                (page.status().as_u16(), page.text().await.unwrap())
            });
            if found.0 == status && found.1.contains(text) {
                return;
            }
            assert!(Instant::now() < deadline, "wanted {status} with {text}, got {found:?}");
            std::thread::sleep(Duration::from_millis(50));
        }
    }
}

impl Drop for Feeder {
    fn drop(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
    }
}

fn mark_time(up: &Up) -> i64 {
    number(&up.json("markets")[0]["mark_time"])
}

#[test]
fn a_polled_source_sets_marks_only_while_it_answers_with_recent_quotes() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let flags = "http://MOCK/poll --header x-key:secret --at /data --time-field time \
        --market btc=XBTUSD --market ETH --every 100";
    let feeder = Feeder::start(&up, flags);
    let quotes = r#"{"data": [{"symbol": "XBTUSD", "price": "65123.4", "time": NOW},
        {"symbol": "eth", "price": 3.1e3, "time": NOW}, {"symbol": "X", "price": 1}]}"#;
    feeder.say(Some(quotes));
    feeder.shows("health", 200, r#""price":"3100""#);
    up.play("markets => 65123.4");

    for (says, cause) in [
        (None, "the source failed: it answered 502".to_owned()),
        (Some(quotes.replace("NOW", "1700000000")), "s from the venue's".to_owned()),
        (Some(quotes.replace("65123.4", "65,200")), "`65,200` is not a price".to_owned()),
        (Some(quotes.replace("65123.4", "0")), "is out of range".to_owned()),
    ] {
        feeder.say(says.as_deref());
        feeder.shows("health", 503, &cause);
        let before = mark_time(&up);
        std::thread::sleep(Duration::from_millis(500));
        assert_eq!(mark_time(&up), before, "an old price was sent again");
    }
    feeder.shows("metrics", 200, "kestrel_feeder_markets_late 1");
    feeder.say(Some(&quotes.replace("65123.4", "65001")));
    feeder.shows("health", 200, r#""price":"65001""#);
}

#[test]
fn a_stream_is_followed_again_after_it_breaks() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let feeder = Feeder::start(&up, "ws://MOCK/stream --subscribe mids --at /mids");
    feeder.say(Some(r#"{"mids": {"BTC": "65100", "ETH": "3001"}}"#));
    feeder.shows("health", 503, r#""price":"65100""#);
    feeder.say(None);
    feeder.shows("health", 503, "the source failed");
    feeder.say(Some(r#"{"mids": {"BTC": "65200", "ETH": "3002", "SOL": "151"}}"#));
    feeder.shows("health", 200, r#""price":"65200""#);
    up.play("markets => 65200");
}

#[test]
fn lines_are_fed_until_they_end_and_mistakes_are_named() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let pipe = |text: &str| {
        let mut command = kestrel(up.dir, "oracle -");
        let command = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        child.stdin.take().unwrap().write_all(text.as_bytes()).unwrap();
        outcome(child.wait_with_output().unwrap())
    };
    assert!(pipe("\u{feff}btc, 65010.123456789\r\nETH 3010\r\n").0);
    for (text, cause) in [("BTC NaN\n", "out of range"), ("DOGE 1\n", "none of the markets")] {
        let (succeeded, said) = pipe(text);
        assert!(!succeeded && said.contains(cause), "{said}");
    }
    up.play(
        "markets => 65010.1
        markets => 3010
        oracle - --market DOGE !> unknown market `DOGE`
        oracle - as2 !> not an oracle's key
        oracle ftp://127.0.0.1/ !> and not ftp",
    );
}

#[test]
fn a_number_is_not_taken_for_the_market_of_a_market_order() {
    let dir = tempfile::tempdir().unwrap();
    Up::start(dir.path()).play(
        "order buy 1 2 !> `2` could be a price or a market's number
        order buy 1 2 100 => SOL",
    );
}
