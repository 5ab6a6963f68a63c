//! How far each mark is trusted, and the guards that decide it.

use super::*;
use crate::output::{facts, money, or_dash, table, word};
use crate::sending::PriceEffect;

/// Rates are fractions, so 0.25 is 25%. What is not given stays as it is.
#[derive(clap::Args)]
pub struct GuardsArgs {
    /// A move of a mark by more than this, such as 0.25, waits before it counts
    #[arg(long, value_parser = parse_rate)]
    jump: Option<Ppm>,
    /// How long it waits; 0 lets every price through
    #[arg(long)]
    jump_wait_ms: Option<Millis>,
    /// How wrong a stale, halted or jumping mark is taken to be, such as 0.25
    #[arg(long, value_parser = parse_rate)]
    doubt: Option<Ppm>,
    /// How far apart oracle keys still agree, and how far one left alone is followed, such as 0.02
    #[arg(long, value_parser = parse_rate)]
    tolerance: Option<Ppm>,
    /// How far through the mark an order may trade or rest, such as 0.4
    #[arg(long, value_parser = parse_rate)]
    band: Option<Ppm>,
    /// The value that a side of a book needs through the mark to count for funding. An order
    /// that can rest must be worth a thousandth of it
    #[arg(long, value_parser = parse_money)]
    funding_depth: Option<Atoms>,
}

impl GuardsArgs {
    pub fn given(self) -> SomeGuards {
        let Self { jump, jump_wait_ms: jump_wait, doubt, tolerance, band, funding_depth } = self;
        SomeGuards { jump, jump_wait, doubt, tolerance, band, funding_depth }
    }
}

/// The marks, and the time as of which they are.
pub async fn load(client: &Client) -> Result<(Millis, MarksInfo)> {
    anyhow::ensure!(
        client.rules().await?.guards_prices(),
        "marks are not guarded until the venue's rules are upgraded"
    );
    match client.query(Query::Marks).await? {
        (head, Reply::Marks(marks)) => Ok((head.time, marks)),
        _ => Err(kestrel_client::ClientError::Unexpected.into()),
    }
}

pub async fn show(Plain { output, connect }: Plain) -> Result<()> {
    let client = connect.connect_guest().await?;
    let (now, marks) = load(&client).await?;
    let markets = Markets::load(&client).await?;
    output.print(&marks, || {
        format!("{}\n\n{}", mark_table(&marks, &markets, now), guards_text(&marks.guards))
    })
}

fn mark_table(marks: &MarksInfo, markets: &Markets, now: Millis) -> String {
    let age = |time: Millis| span_text(Millis(now.0.saturating_sub(time.0)));
    let rows = marks.markets.iter().map(|it| {
        let price = |ticks| markets.price(it.market, ticks);
        let range = || format!("{} to {}", price(it.low), price(it.high));
        let vote = |it: &Vote| format!("key {}: {} ({})", it.key, price(it.price), age(it.time));
        let votes: Vec<_> = it.votes.iter().map(vote).collect();
        [
            markets.name(it.market),
            word(it.trust),
            price(it.mark),
            or_dash(it.jump.map(price)),
            or_dash((it.trust != Trust::Fresh).then(range)),
            age(it.mark_time),
            or_dash((!votes.is_empty()).then(|| votes.join(", "))),
        ]
    });
    table(["market", "trust", "mark", "jump to", "plausible", "age", "oracle keys"], rows)
}

fn guards_text(guards: &Guards) -> String {
    let rate = |rate: Ppm| Scale::RATE.format(rate.0);
    facts([
        ("jump", rate(guards.jump)),
        ("jump wait (ms)", guards.jump_wait.to_string()),
        ("doubt", rate(guards.doubt)),
        ("tolerance", rate(guards.tolerance)),
        ("band", rate(guards.band)),
        ("funding depth", money(guards.funding_depth)),
    ])
}

/// Tells whoever set a price by hand that it is not the mark, which a bare "done" would hide.
pub async fn warn_unless_mark(client: &Client, (market, price): (MarketId, Ticks)) {
    let Ok(markets) = Markets::load(client).await else { return };
    if let Some(it) = markets.0.iter().find(|it| it.id == market && it.mark != price) {
        let mark = markets.price(market, it.mark);
        kestrel_net::remark!(
            "the mark is {mark}: a jump must be sent again and stand, and keys must agree; see `kestrel marks`"
        );
    }
}

pub async fn effect(client: &Client, (market, price): (MarketId, Ticks)) -> Result<PriceEffect> {
    let MarksInfo { guards, markets } = ask!(client, Query::Marks, Reply::Marks(it) => it);
    let Some(MarkInfo { mark, jump, .. }) = markets.into_iter().find(|it| it.market == market)
    else {
        return Ok(PriceEffect::Tame);
    };
    let step = price.0.abs_diff(mark.0);
    let is_far = i64::from(step) * 1_000_000 > i64::from(mark.0) * i64::from(guards.jump.0);
    let confirms = jump.is_some_and(|it| price.0.abs_diff(it.0) <= step);
    Ok(match (jump == Some(price), is_far || confirms) {
        (true, _) => PriceEffect::RepeatsJump,
        (false, true) => PriceEffect::Wild,
        (false, false) => PriceEffect::Tame,
    })
}
