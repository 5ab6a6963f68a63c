//! A market maker's commands.

use super::trade::{ToOp, With, Within, new_order_id, parse_size, send};
use super::*;
use crate::output::{facts, money, or_dash, table};
use crate::sending::{Answered, Draft};
use kestrel_client::{ClientError, Goodbye, SessionError};

#[derive(clap::Subcommand)]
pub enum MakingCommand {
    /// Make these your post-only orders in a market. Those that are unchanged keep their place
    ///
    /// For example: kestrel quote BTC --bid 0.5@64990 --bid 1@64980 --ask 0.5@65010
    Quote(With<QuoteArgs>),
    /// Have your quotes pulled and frozen once too much of them fills. Setting it ends a freeze
    ///
    /// For example: kestrel protect BTC --size 500000 --net 200000 --window-ms 1000
    Protect(With<ProtectArgs>),
    /// Stay connected, and have your quotes pulled when this command ends or is cut off
    CancelOnDisconnect {
        /// Only in these markets
        markets: Vec<String>,
        /// The longest that the venue waits for a sign of life
        #[arg(long, value_name = "MS", default_value = "3000")]
        within_ms: Millis,
        #[command(flatten)]
        common: Plain,
    },
    /// Show an account's limits and protections, and the markets that hold takers
    Maker {
        /// The account [default: the key's]
        account: Option<AccountId>,
        #[command(flatten)]
        common: Plain,
    },
}

#[derive(clap::Args)]
pub struct QuoteArgs {
    /// A market's name or number
    market: String,
    /// A bid. May be repeated
    #[arg(long, value_name = "SIZE@PRICE")]
    bid: Vec<String>,
    /// An ask. May be repeated
    #[arg(long, value_name = "SIZE@PRICE")]
    ask: Vec<String>,
    /// The first id for new orders [default: a random one]
    #[arg(long)]
    first_id: Option<ClientOrderId>,
}

impl ToOp for QuoteArgs {
    async fn to_op(&self, _: &Client, markets: &Markets) -> Result<Op> {
        let market = markets.find(&self.market)?;
        let level = |text: &String| {
            let (size, price) = text.split_once('@').context("write a level as SIZE@PRICE")?;
            anyhow::Ok(Level {
                price: parse_price(market, price)?,
                lots: parse_size(market, size)?,
            })
        };
        let mut bids = self.bid.iter().map(level).collect::<Result<Vec<_>>>()?;
        let mut asks = self.ask.iter().map(level).collect::<Result<Vec<_>>>()?;
        bids.sort_by_key(|it| std::cmp::Reverse(it.price));
        asks.sort_by_key(|it| it.price);
        anyhow::ensure!(
            bids.iter().rev().chain(&asks).is_sorted_by(|a, b| a.price < b.price),
            "each price may come once, and every bid must be below every ask"
        );
        let first_id = self.first_id.unwrap_or_else(new_order_id);
        Ok(Op::Quote(Ladder { market: market.id, first_id, bids, asks }.into()))
    }

    /// A second run would quote again what has filled since the first. An empty ladder only cancels.
    async fn send(&self, sender: &Sender, markets: &Markets, within: Within) -> Result<Answered> {
        let op = self.to_op(&sender.client, markets).await?;
        let Op::Quote(ladder) = &op else { unreachable!("it was just made") };
        if ladder.levels() == 0 {
            return sender.again(op, within).await;
        }
        let first_id = self.first_id.unwrap_or_default();
        let meaning = Op::Quote(Ladder { first_id, ..(**ladder).clone() }.into());
        sender.once_as(&meaning, async { Ok(Draft::new(op, within)) }).await
    }
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("limit").required(true).multiple(true))]
pub struct ProtectArgs {
    /// A market's name or number [default: all of them together]
    market: Option<String>,
    /// The money's worth, bought and sold at the mark, that pulls the quotes. The last fill is not cut
    #[arg(long, value_parser = parse_money, group = "limit")]
    size: Option<Atoms>,
    /// The same for what is bought less sold, or sold less bought
    #[arg(long, value_parser = parse_money, group = "limit")]
    net: Option<Atoms>,
    /// How long fills add up, from the first
    #[arg(long, value_name = "MS", default_value = "1000")]
    window_ms: Millis,
    /// How long new quotes are then refused [default: until this is run again]
    #[arg(long, value_name = "MS")]
    freeze_ms: Option<Millis>,
    /// End the protection
    #[arg(long, group = "limit", conflicts_with_all = ["size", "net", "freeze_ms"])]
    off: bool,
}

impl ToOp for ProtectArgs {
    async fn to_op(&self, _: &Client, markets: &Markets) -> Result<Op> {
        let Self { size, net, window_ms: window, freeze_ms: freeze, .. } = *self;
        let protection = (!self.off).then(|| Protection { window, size, net, freeze }.into());
        Ok(Op::Protect { market: markets.find_id(self.market.as_deref())?, protection })
    }

    /// A second run would end a freeze that has begun since the first.
    async fn send(&self, sender: &Sender, markets: &Markets, within: Within) -> Result<Answered> {
        sender.once_within(self.to_op(&sender.client, markets).await?, within).await
    }
}

/// A restore may have taken the lease back, and kept the quotes.
fn fate_of_quotes(end: &ClientError) -> &'static str {
    match end {
        ClientError::Ended(SessionError::Bye(
            Goodbye::Abandoned { .. } | Goodbye::CannotResume(QueryError::Abandoned),
        )) => "the quotes may rest unguarded; cancel them, or run this again",
        _ => "the quotes are pulled",
    }
}

pub async fn run(command: MakingCommand) -> Result<()> {
    match command {
        MakingCommand::Quote(it) => send(it).await,
        MakingCommand::Protect(it) => send(it).await,
        MakingCommand::CancelOnDisconnect { markets: names, within_ms: within, common } => {
            let client = Sender::trader(&common.connect).await?.client;
            let all = Markets::load(&client).await?;
            let markets = names.iter().map(|it| Ok(all.find(it)?.id)).collect::<Result<_>>()?;
            let ack = client.cancel_on_disconnect(Some(Lease { within, markets })).await?;
            let armed = || "armed; end this command to pull the quotes".into();
            common.output.announce(&ack.head, armed).context("the quotes are pulled")?;
            let end = client.ended().await;
            let fate = fate_of_quotes(&end);
            Err(end).context(fate)
        }
        MakingCommand::Maker { account, common } => {
            let client = common.connect.connect().await?;
            let account = account_or_own(account, &client)?;
            let info = ask!(client, Query::Maker(account), Reply::Maker(it) => it);
            let markets = Markets::load(&client).await?;
            common.output.print(&info, || maker_text(&info, &markets))
        }
    }
}

fn maker_text(info: &MakerInfo, markets: &Markets) -> String {
    let holding: Vec<_> = info.holding.iter().map(|it| markets.name(*it)).collect();
    let limits = facts([
        ("open orders", info.limits.open_orders_max.to_string()),
        ("ops per block", info.limits.ops_per_block_max.to_string()),
        ("takers held in", or_dash((!holding.is_empty()).then(|| holding.join(" ")))),
    ]);
    let rows = info.protections.iter().map(|(market, it, is_frozen)| {
        [
            market.map_or("all".into(), |it| markets.name(it)),
            or_dash(it.size.map(money)),
            or_dash(it.net.map(money)),
            it.window.to_string(),
            or_dash(it.freeze),
            if *is_frozen { "frozen" } else { "quoting" }.into(),
        ]
    });
    let header = ["protected", "size", "net", "window ms", "freeze ms", "now"];
    if info.protections.is_empty() {
        limits
    } else {
        format!("{limits}\n\n{}", table(header, rows))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quotes_are_not_called_pulled_after_a_restore() {
        let fate = |why| fate_of_quotes(&SessionError::Bye(why).into());
        assert!(fate(Goodbye::Abandoned(HistoryId::above(0))).contains("unguarded"));
        assert!(fate(Goodbye::Revoked).contains("are pulled"));
    }
}
