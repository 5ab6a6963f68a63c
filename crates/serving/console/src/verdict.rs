//! The one rule for whether orders can really trade, and the line that says so.

use crate::{Sight, Trouble, trouble};
use serde::Serialize;

/// How the venue is, in one word. They are the page's colours.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Tone {
    /// Orders trade in every market, and there is no trouble.
    Good,
    /// Orders trade in every market, and traders feel no trouble yet.
    Slow,
    /// Anything else.
    Bad,
}

/// What heads `kestrel status` and the console, and what the metric `trading` goes by.
#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    /// Whether there are markets, and an order sent through this gateway can trade in each.
    pub trading: bool,
    /// The markets in which it can.
    pub markets_trading: usize,
    /// Its colour.
    pub tone: Tone,
    /// Its words.
    pub headline: String,
}

impl Verdict {
    /// Trading has to be seen: what cannot be read does not trade.
    pub fn new(sight: &Sight, troubles: &[Trouble]) -> Self {
        let refusal = trouble::refusal(&sight.status);
        let is_open = refusal.is_none() && trouble::no_room(&sight.status).is_none();
        let markets = sight.markets.as_deref().filter(|_| is_open).unwrap_or_default();
        let markets_trading = markets.iter().filter(|it| it.trades()).count();
        let trading = markets_trading > 0 && markets_trading == markets.len();

        let grave = troubles.iter().filter(|it| it.grave);
        let mut grave = Vec::from_iter(grave.map(|it| it.name.replace('_', " ")));
        grave.dedup();
        let tone = match (trading && grave.is_empty(), troubles.is_empty()) {
            (true, true) => Tone::Good,
            (true, false) => Tone::Slow,
            (false, _) => Tone::Bad,
        };
        let state = match markets_trading {
            0 => "Not taking orders".into(),
            count if !trading => format!("Only {count} of {} markets trade", markets.len()),
            _ if tone == Tone::Bad => "In trouble".into(),
            _ => "Taking orders".into(),
        };
        let is_held = troubles.iter().any(|it| it.name == "withdrawals_held");
        grave.extend(is_held.then(|| "withdrawals held".into()));
        let headline = match refusal.unwrap_or(grave.join(", ")) {
            cause if cause.is_empty() => state,
            cause => format!("{state}: {cause}"),
        };
        Self { trading, markets_trading, tone, headline }
    }
}
