//! `kestrel oracle`, between a mock source on loopback and a real venue.

mod exchanges;
mod mock;

use crate::{Up, kestrel, number, outcome};
use mock::Mock;
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use serde_json::Value;
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

/// The only authority that a feeder trusts, if the file is there.
const CERTIFICATE: &str = "source.pem";

#[track_caller]
pub fn until(what: &str, mut is_so: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while !is_so() {
        assert!(Instant::now() < deadline, "waited in vain for {what}");
        sleep(Duration::from_millis(20));
    }
}

struct Feeder<'a> {
    mock: &'a Mock,
    child: Child,
    health: String,
}

impl<'a> Feeder<'a> {
    fn start(up: &Up, mock: &'a Mock, flags: &str) -> Self {
        let mut command = kestrel(up.dir, "oracle --health 127.0.0.1:0 --subscribe tickers");
        command.args(shlex::split(&flags.replace("MOCK", &mock.address)).unwrap());
        if up.dir.join(CERTIFICATE).exists() {
            command.env("SSL_CERT_FILE", CERTIFICATE);
        }
        command.env("NO_PROXY", "*").stdin(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let mut log = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
        let first = log.next().unwrap();
        let first: Value = serde_json::from_str(&first).expect(&first);
        std::thread::spawn(|| log.for_each(|line| eprintln!("{line}")));
        Self { mock, child, health: first["address"].as_str().unwrap().to_owned() }
    }

    fn page(&self, page: &str) -> (u16, String) {
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        self.mock.runtime.block_on(async {
            let page = client.get(format!("http://{}/{page}", self.health)).send().await.unwrap();
            (page.status().as_u16(), page.text().await.unwrap())
        })
    }

    /// Waits until a page of the feeder's has this status and text.
    #[track_caller]
    fn shows(&self, page: &str, status: u16, text: &str) {
        until(
            text,
            || matches!(self.page(page), (it, page) if it == status && page.contains(text)),
        );
    }

    fn first_price(&self) -> String {
        self.shows("health", 200, "");
        let health: Value = serde_json::from_str(&self.page("health").1).unwrap();
        health["markets"]["BTC"]["price"].as_str().unwrap().into()
    }

    fn write(&mut self, text: &str) {
        self.child.stdin.as_mut().unwrap().write_all(text.as_bytes()).unwrap();
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }
}

impl Drop for Feeder<'_> {
    fn drop(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
    }
}

/// BTC's, in whole units.
fn mark(up: &Up) -> i64 {
    number(&up.json("markets")[0]["mark"]) / 10
}

fn assert_nothing_is_sent(up: &Up, meanwhile: impl FnOnce()) {
    let mark = || ["mark", "mark_time"].map(|it| number(&up.json("markets")[0][it]));
    let before = mark();
    meanwhile();
    sleep(Duration::from_millis(500));
    assert_eq!(mark(), before, "a price was sent");
}

/// Whether a feeder of this text succeeds, and all that it prints.
fn pipe(up: &Up, flags: &str, text: &str) -> (bool, String) {
    let mut command = kestrel(up.dir, &format!("oracle - --age-max 60000 {flags}"));
    let command = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    child.stdin.take().unwrap().write_all(text.as_bytes()).unwrap();
    outcome(child.wait_with_output().unwrap())
}

#[test]
fn a_polled_source_sets_marks_only_while_it_answers_with_new_and_whole_quotes() {
    let (dir, mock) = (tempfile::tempdir().unwrap(), Mock::start(None));
    let up = Up::start(dir.path());
    let flags = "http://MOCK --lines --header x-key:secret --market btc=XBTUSD --market ETH";
    let feeder = Feeder::start(&up, &mock, &format!("{flags} --every 100"));
    let quotes = "eth 3.1e3 NOW\nX 1\nXBTUSD 65123.4 NOW\n";
    mock.say(&[quotes]);
    feeder.shows("health", 200, r#""price":"3100""#);
    up.play("markets => 65123.4");
    assert!(mock.script().visits[0].1.contains("x-key: secret"));

    for (head, says, cause) in [
        (Some("502 Bad Gateway"), quotes, "the source failed: it answered 502"),
        (None, "XBTUSD 65200 1700000000\n", "behind the venue's"),
        (None, "XBTUSD 65,200\n", "`65,200` is not a price"),
        (None, "XBTUSD 0\n", "is out of range"),
        (None, "XBTUSD 652", "`XBTUSD 652` has no line end"),
        (Some("200 OK"), "XBTUSD 6520", "`XBTUSD 6520` has no line end"),
        (Some("200 OK\r\ncontent-length: 12"), "XBTUSD 6520", "the source failed"),
        (Some("200 OK\r\nage: 9"), "XBTUSD 65200\n", "may have waited"),
    ] {
        let mut script = mock.script();
        (script.head, script.messages) = (head, vec![says.into()]);
        drop(script);
        feeder.shows("health", 503, cause);
        assert_nothing_is_sent(&up, || {});
    }
    up.play("markets => 65123.4");
    feeder.shows("metrics", 200, "kestrel_feeder_markets_late 2");
    mock.script().head = None;
    mock.say(&[&quotes.replace("65123.4", "65001")]);
    feeder.shows("health", 200, r#""price":"65001""#);
}

#[test]
fn a_source_that_asks_for_fewer_requests_gets_them() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    for (scheme, head, pauses, price) in [
        ("http", "429 Too Many Requests", &[1, 2][..], "65100"),
        ("ws", "429 Too Many Requests\r\nretry-after: 2", &[2], "65101"),
    ] {
        let mock = Mock::start(None);
        mock.script().head = Some(head);
        let feeder = Feeder::start(&up, &mock, &format!("{scheme}://MOCK --lines --market BTC"));
        for (visits, pause) in mock.next_visits(pauses.len() + 1).windows(2).zip(pauses) {
            assert!(visits[1] - visits[0] >= Duration::from_secs(*pause), "{scheme}");
        }
        mock.say(&[&format!("BTC {price} NOW\n")]);
        mock.script().head = None;
        assert_eq!(feeder.first_price(), price);
    }
}

#[test]
fn a_stream_is_followed_again_after_its_server_hangs_up() {
    let (dir, mock) = (tempfile::tempdir().unwrap(), Mock::start(None));
    let up = Up::start(dir.path());
    mock.say(&["BTC 65100"]);
    let feeder = Feeder::start(&up, &mock, "ws://MOCK --lines --market BTC --market ETH");
    // One market without a price is enough to make it unhealthy.
    feeder.shows("health", 503, r#""price":"65100""#);
    for (is_polite, price) in [(false, 65_200), (true, 65_300)] {
        mock.script().hangs_up = Some(is_polite);
        feeder.shows("health", 503, "the source failed");
        mock.say(&[&format!("BTC {price}"), "ETH 3002"]);
        mock.script().hangs_up = None;
        feeder.shows("health", 200, &format!(r#""price":"{price}""#));
        assert_eq!(mark(&up), price);
    }
}

#[test]
fn a_stream_without_quotes_is_opened_again_and_its_snapshot_is_not_sent_twice() {
    let (dir, mock) = (tempfile::tempdir().unwrap(), Mock::start(None));
    let up = Up::start(dir.path());
    mock.script().greeting = vec!["BTC 65100".into()];
    let feeder = Feeder::start(&up, &mock, "ws://MOCK --lines --market BTC");
    assert_eq!(feeder.first_price(), "65100");
    for idle in [&[][..], &["# heartbeat", "DOGE 1", "BTC 65200 1700000000"]] {
        mock.say(idle);
        assert_nothing_is_sent(&up, || drop(mock.next_visits(1)));
    }
    feeder.shows("health", 503, "");
    mock.say(&["BTC 65200"]);
    feeder.shows("health", 200, r#""price":"65200""#);
    assert_eq!(mark(&up), 65_200);
}

#[test]
fn a_quote_that_waited_in_a_pipe_a_socket_or_the_network_is_not_fresh() {
    let (dir, mock) = (tempfile::tempdir().unwrap(), Mock::start(None));
    let up = Up::start(dir.path());
    let (moment, long) = (Duration::from_millis(300), Duration::from_millis(2_200));

    let feeder = Feeder::start(&up, &mock, "ws://MOCK --lines --market BTC --age-max 1000");
    let by_pause = |is_on| feeder.signal(if is_on { Signal::STOP } else { Signal::CONT });
    let by_network = |is_on| mock.script().is_blocked = is_on;
    for (hold, price) in [(&by_pause as &dyn Fn(bool), 65_102), (&by_network, 65_103)] {
        mock.say(&[&format!("BTC {price}")]);
        until("a price", || mark(&up) == price);
        hold(true);
        sleep(moment);
        mock.say(&["BTC 65200"]);
        sleep(moment);
        mock.say(&[]);
        sleep(long - moment);
        hold(false);
        sleep(2 * moment);
        assert_eq!(mark(&up), price);
    }
    drop(feeder);

    let mut feeder = Feeder::start(&up, &mock, "- --market BTC");
    assert_nothing_is_sent(&up, || {
        feeder.signal(Signal::STOP);
        sleep(moment);
        feeder.write("BTC 65100\n");
        sleep(long);
        feeder.signal(Signal::CONT);
    });
    feeder.shows("metrics", 200, r#"skipped_total{reason="too_old"} 1"#);
    feeder.write("BTC 65101\n");
    assert_eq!(feeder.first_price(), "65101");
}

#[test]
fn lines_are_fed_until_they_end_and_what_is_no_quote_moves_no_mark() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    up.play("admin list ID --lot-decimals 0 --tick 0.1 --mark 1.1 => listed");
    assert!(pipe(&up, "", "\u{feff}btc, 65010.123456789\r\nETH 3010\r\n").0);
    let ticker = "{\"type\":\"ticker\",\"product_id\":\"ETH-USD\",\"price\":\"60000\"}\n";
    for (flags, text, cause) in [
        ("--market BTC=BTC-USD", ticker, "with --symbol and --price"),
        ("", "{\"result\":null,\"id\":1}\n", "with --symbol and --price"),
        ("--market BTC", "60000\n", "--fixed-symbol"),
        ("", "ETH 3010\nBTC 6500", "`BTC 6500` has no line end"),
        ("", "BTC NaN\n", "out of range"),
        ("", "DOGE 1\n", "none of the markets"),
        ("--market BTC=BTC-USD --symbol @.product_id --price @.price", ticker, "`ETH-USD`"),
    ] {
        let (succeeded, said) = pipe(&up, flags, text);
        assert!(!succeeded && said.contains(cause), "{text} gave {said}");
    }
    up.play(
        "markets => 65010.1
        markets => 3010
        markets => ID open 1.1
        oracle - --market DOGE !> unknown market `DOGE`
        oracle - as2 !> not an oracle's key
        oracle ftp://127.0.0.1/ !> and not ftp
        oracle - --at /data !> Write --quotes '$.data[*]'
        oracle - --time-field t !> Write --time @.FIELD
        oracle - --price @.p !> --fixed-symbol
        oracle - --symbol s --price @.p !> as in '@.s'
        oracle - --pattern USDT !> needs {}
        oracle - --market BTC=A --market btc=B !> two symbols",
    );
    let mock = Mock::start(None);
    up.play(&format!("oracle http://{} !> say where a message has its quotes", mock.address));
}

#[test]
fn a_restarted_feeder_does_not_confirm_its_own_wild_quote() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let (before, time) = (mark(&up), number(&up.json("markets")[0]["mark_time"]));
    let (timed, untimed) = (format!("BTC 130000 {time}\n"), "{\"p\":130000}\n");
    assert!(pipe(&up, "", &timed).0);
    for (flags, text) in
        [("", &*timed), ("", "BTC 130000\n"), ("--fixed-symbol BTC --price @.p", untimed)]
    {
        let (succeeded, said) = pipe(&up, flags, text);
        assert!(!succeeded && said.contains("may have sent that wild quote"), "{said}");
    }
    assert_eq!(mark(&up), before);
    assert!(pipe(&up, "", "BTC 130001\n").0);
    until("the jump", || mark(&up) == 130_001);
}

#[test]
fn idle_callers_of_its_health_leave_a_feeder_its_open_files() {
    let (dir, mock) = (tempfile::tempdir().unwrap(), Mock::start(None));
    let up = Up::start(dir.path());
    let feeder = Feeder::start(&up, &mock, "http://MOCK --lines --market BTC --every 100");
    let few = Rlimit { current: Some(256), maximum: Some(256) };
    prlimit(Some(Pid::from_child(&feeder.child)), Resource::Nofile, few).unwrap();
    let (address, patience) = (feeder.health.parse().unwrap(), Duration::from_secs(30));
    let dial = |_| std::net::TcpStream::connect_timeout(&address, patience).unwrap();
    let _idle = Vec::from_iter((0..300).map(dial));
    mock.say(&["BTC 65100 NOW\n"]);
    until("a price", || mark(&up) == 65_100);
    assert_eq!(feeder.first_price(), "65100");
}

#[test]
fn a_dry_run_shows_each_quotes_fate_and_sends_none() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let file = "\u{feff}Market;Symbol\r\n# ours\r\nbtc;XBT/USD;\r\n;;\r\nETH\r\n";
    let utf16 = Vec::from_iter(file.encode_utf16().flat_map(u16::to_le_bytes));
    for bytes in [file.as_bytes(), &utf16] {
        std::fs::write(dir.path().join("markets.csv"), bytes).unwrap();
        let flags = "--dry-run --key none --markets-file markets.csv --pattern {}/USD";
        assert_nothing_is_sent(&up, || {
            let said = pipe(&up, flags, "SOL/USD 150\nXBT/USD 65100.26\neth/usd 3001\n");
            let lines = "skip other_symbol: no market has the symbol `SOL/USD` \
                send BTC 65100.3 send ETH 3001";
            assert!(said.0 && said.1.contains(lines), "{}", said.1);
        });
    }
}

#[test]
fn a_feeder_whose_key_is_revoked_exits_and_says_so() {
    let (dir, mock) = (tempfile::tempdir().unwrap(), Mock::start(None));
    let up = Up::start(dir.path());
    let operator = "--key kestrel-data/keys/operator.key";
    let public = up.run("key new second.key --account 0").1;
    let added = up.run(&format!("key add {public} --role oracle {operator}")).1;
    let mut feeder = Feeder::start(&up, &mock, "- --key second.key");
    let id = added.split(' ').nth(1).unwrap();
    up.play(&format!("key revoke {id} {operator} => revoked"));
    until("its exit", || feeder.child.try_wait().unwrap().is_some());
    assert_eq!(feeder.child.wait().unwrap().code(), Some(1));
}

#[test]
fn a_number_is_not_taken_for_the_market_of_a_market_order() {
    let dir = tempfile::tempdir().unwrap();
    Up::start(dir.path()).play(
        "order buy 1 2 !> `2` could be a price or a market's number
        order buy 1 2 100 => SOL",
    );
}

#[test]
fn a_quote_that_is_under_way_when_the_feeder_logs_on_again_counts_for_its_exit() {
    let dir = tempfile::tempdir().unwrap();
    let mut options = kestrel_local::Options::new(env!("CARGO_BIN_EXE_kestrel"));
    options.dir = Some(dir.path().join("kestrel-data"));
    let mut cluster = kestrel_local::LocalCluster::start(options).unwrap();
    let run = |line: &str| outcome(kestrel(dir.path(), line).output().unwrap());
    until("a venue", || run("cluster wait").0);
    for market in ["BTC", "ETH"] {
        assert!(run(&format!("admin list {market} --lot-decimals 0 --tick 1 --mark 100")).0);
    }
    let has_marks = |marks: [i64; 2]| {
        let markets = serde_json::from_str::<Value>(&run("markets --json").1);
        markets.is_ok_and(|it| [0, 1].map(|at| number(&it[at]["mark"])) == marks)
    };
    let mut feeder = kestrel(dir.path(), "oracle - --timeout 6");
    let mut feeder = feeder.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let input = feeder.stdin.take().unwrap();
    let write = |quote: &str| writeln!(&input, "{quote}").unwrap();
    let feed = |quote, marks| {
        until(quote, || {
            write(quote);
            // So that no copy is under way afterwards.
            sleep(Duration::from_millis(500));
            has_marks(marks)
        });
    };
    feed("BTC 101", [101, 100]);

    let gateways = [1, 2].map(kestrel_net::NodeName::Gateway);
    gateways.into_iter().for_each(|it| cluster.kill(it));
    // Its question about the markets, which comes every 2 s, then fails before the quote does.
    sleep(Duration::from_secs(3));
    write("BTC 102");
    sleep(Duration::from_secs(3));
    let mut log = BufReader::new(feeder.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(log.any(|line| line.contains("logging on to the venue again")));
    gateways.into_iter().for_each(|it| cluster.restart(it).unwrap());
    // The quote has expired by now, and the feeder is back.
    feed("ETH 101", [101, 101]);
    drop(input);
    let last_words = log.last().unwrap_or_default();
    assert_eq!(feeder.wait().unwrap().code(), Some(1), "{last_words}");
    assert!(last_words.starts_with("error: BTC: "), "{last_words}");
}

#[test]
fn a_snapshot_that_was_held_up_from_the_start_is_not_fresh() {
    let (dir, mock) = (tempfile::tempdir().unwrap(), Mock::start(None));
    let up = Up::start(dir.path());
    mock.script().greeting = vec!["BTC 65200".into()];
    mock.script().is_blocked = true;
    let _feeder = Feeder::start(&up, &mock, "ws://MOCK --lines --market BTC --age-max 500");
    assert_nothing_is_sent(&up, || {
        until("a subscription", || mock.script().subscriptions > 0);
        mock.script().greeting.clear();
        sleep(Duration::from_millis(2_500));
        mock.script().is_blocked = false;
        sleep(Duration::from_millis(500));
    });
}

#[test]
fn the_first_quote_of_a_market_that_has_just_been_listed_is_sent() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let mut feeder = kestrel(up.dir, "oracle - --age-max 60000");
    let mut feeder = feeder.stdin(Stdio::piped()).spawn().unwrap();
    let mut input = feeder.stdin.take().unwrap();
    writeln!(input, "BTC 65100").unwrap();
    until("a price", || mark(&up) == 65_100);
    up.play("admin list NEW --lot-decimals 0 --tick 1 --mark 100 => listed");
    writeln!(input, "NEW 110").unwrap();
    drop(input);
    assert!(feeder.wait().unwrap().success());
    up.play("markets => NEW open 110");
}
