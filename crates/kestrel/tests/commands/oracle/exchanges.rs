//! The flags that `docs/operators/deployment.md` gives for five exchanges, on messages in their public shapes.

use super::{Feeder, Mock, mark};
use crate::Up;

/// By the names in the page's table. `PRICE` is BTC's, and the last message has it.
const SHAPES: [(&str, &[&str]); 10] = [
    (
        "Binance, polled",
        &[r#"[{"symbol":"ETHBTC","price":"0.04"},{"symbol":"BTCUSDT","price":"PRICE.00000000"}]"#],
    ),
    (
        "Binance, stream",
        &[
            r#"{"result":null,"id":1}"#,
            r#"{"e":"24hrTicker","E":NOW,"s":"BTCUSDT","p":"12.5","c":"PRICE.00","o":"64000"}"#,
        ],
    ),
    (
        "Coinbase, polled",
        &[r#"{"ask":"65999","bid":"64001","trade_id":7,"price":"PRICE","size":"1","time":"ISO"}"#],
    ),
    (
        "Coinbase, stream",
        &[
            r#"{"type":"subscriptions","channels":[{"name":"ticker","product_ids":["BTC-USD"]}]}"#,
            r#"{"type":"open","product_id":"BTC-USD","price":"60000","time":"ISO","side":"buy"}"#,
            r#"{"type":"ticker","product_id":"ETH-USD","price":"2500","time":"ISO"}"#,
            r#"{"type":"ticker","sequence":9,"product_id":"BTC-USD","price":"PRICE","time":"ISO"}"#,
        ],
    ),
    (
        "Kraken, polled",
        &[
            r#"{"error":[],"result":{"XXBTZUSD":{"a":["65999.0","1","1.000"],"c":["PRICE.0","0.1"]}}}"#,
        ],
    ),
    (
        "Kraken, stream",
        &[
            r#"{"channel":"status","type":"update","data":[{"system":"online","version":"2.0.0"}]}"#,
            r#"{"channel":"heartbeat"}"#,
            r#"{"channel":"ticker","type":"update",
                "data":[{"symbol":"BTC/USD","bid":64001.5,"last":PRICE.0,"timestamp":"ISO"}]}"#,
        ],
    ),
    (
        "Bybit, polled",
        &[r#"{"retCode":0,"retMsg":"OK","result":{"category":"spot","list":[
            {"symbol":"NEWUSDT","lastPrice":""},{"symbol":"BTCUSDT","lastPrice":"PRICE"}]},"time":NOW}"#],
    ),
    (
        "Bybit, stream",
        &[
            r#"{"success":true,"ret_msg":"subscribe","conn_id":"a","op":"subscribe"}"#,
            r#"{"topic":"tickers.BTCUSDT","type":"delta","ts":NOW,
                "data":{"symbol":"BTCUSDT","bid1Price":"64001"}}"#,
            r#"{"topic":"tickers.BTCUSDT","type":"snapshot","cs":1,"ts":NOW,
                "data":{"symbol":"BTCUSDT","lastPrice":"PRICE"}}"#,
        ],
    ),
    (
        "Bitfinex, polled",
        &[r#"[["fUSD",0.0003,0.0002,30,9.5,0.0001,2,3.5,0,0,0.0002,1.5,0.1,0.1,null,null,3.5],
            ["tBTCUSD",64001,3.5,65999,4.5,-50,-0.01,PRICE,831.5,66000,64000]]"#],
    ),
    (
        "Bitfinex, stream",
        &[
            r#"{"event":"info","version":2,"platform":{"status":1}}"#,
            r#"{"event":"subscribed","channel":"ticker","chanId":5,"symbol":"tBTCUSD","pair":"BTCUSD"}"#,
            r#"{"event":"subscribed","channel":"ticker","chanId":6,"symbol":"tETHUSD","pair":"ETHUSD"}"#,
            r#"[5,"hb"]"#,
            r#"[6,[2499,3.5,2501,4.5,-5,-0.01,2500,831.5,2600,2400]]"#,
            r#"[5,[64001,3.5,65999,4.5,-50,-0.01,PRICE,831.5,66000,64000]]"#,
        ],
    ),
];

fn documented_flags(name: &str) -> String {
    let page = include_str!("../../../../../docs/operators/deployment.md");
    let row = page.lines().find(|row| row.starts_with(&format!("| {name} |"))).unwrap();
    row.rsplit('`').nth(1).unwrap().into()
}

#[test]
fn each_exchange_is_read_over_tls_and_only_its_last_price_counts() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let mock = Mock::start(Some(&dir.path().join(super::CERTIFICATE)));
    up.play(
        "admin price BTC 65000 => done
         marks --gateway 1 ~> key 1: 65000
         marks --gateway 2 ~> key 1: 65000",
    );
    for ((name, messages), price) in SHAPES.into_iter().zip(65_101..) {
        let scheme = if name.ends_with("stream") { "wss" } else { "https" };
        let mut flags = documented_flags(name);
        if !flags.contains("--market") {
            flags += " --market BTC";
        }
        let (before, (ticker, others)) = (mark(&up), messages.split_last().unwrap());
        mock.say(if others.is_empty() { &["{}"] } else { others });
        let feeder = Feeder::start(&up, &mock, &format!("{scheme}://MOCK {flags}"));
        feeder.shows("metrics", 200, r#"skipped_total{reason="no_quote"}"#);
        let quote = |price: i64| {
            mock.say(&[others, &[&ticker.replace("PRICE", &price.to_string())]].concat());
        };
        // This key has sent prices, so one without a time counts once it has moved.
        if !flags.contains("--time") {
            quote(64_000);
            feeder.shows("metrics", 200, r#"skipped_total{reason="unchanged"}"#);
        }
        quote(price);
        assert_eq!(feeder.first_price(), price.to_string(), "{name}");
        assert_eq!((mark(&up), before == price), (price, false), "{name}");
    }
}

#[test]
fn a_source_with_an_unknown_certificate_is_not_believed() {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path());
    let _trusted = Mock::start(Some(&dir.path().join(super::CERTIFICATE)));
    let mock = Mock::start(Some(&dir.path().join("unknown.pem")));
    mock.say(&["BTC 65100"]);
    for scheme in ["https", "wss"] {
        let feeder = Feeder::start(&up, &mock, &format!("{scheme}://MOCK --lines"));
        feeder.shows("health", 503, "certificate");
    }
    assert!(mock.script().visits.is_empty());
}
