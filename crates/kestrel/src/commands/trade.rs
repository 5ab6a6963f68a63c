//! Commands that change a trader's own account.

use super::reference::{self, ReferenceArg};
use super::*;
use crate::sending::{Answered, Draft, Naming};

#[derive(clap::Subcommand)]
pub enum TradeCommand {
    /// Place an order, and wait until it is durable
    ///
    /// For example: kestrel order buy 0.5 BTC 65000.5
    Order(With<OrderArgs>),
    /// Give a live order a new size and price. A new price or a larger size loses its place in the queue
    Replace(With<ReplaceArgs>),
    /// Cancel an order
    Cancel(With<CancelArgs>),
    /// Cancel every order, or those in one market
    CancelAll(With<CancelAllArgs>),
    /// Arm the switch that cancels every order unless it is armed again in time
    DeadMan(With<DeadManArgs>),
    /// Choose the leverage and margin mode for a market
    Leverage(With<LeverageArgs>),
    /// Move collateral into an isolated position, or out of it with a negative amount
    Isolate(With<IsolateArgs>),
    /// Take money out of the venue
    Withdraw(With<WithdrawArgs>),
    /// List your withdrawals that wait for custody, or show what has become of one
    Withdrawals {
        /// The reference of a request
        request: Option<Reference>,
        #[command(flatten)]
        common: Plain,
    },
    /// Show whether a withdrawal or a transfer has run under a reference
    Reference {
        /// The reference
        reference: Reference,
        #[command(flatten)]
        common: Plain,
    },
}

#[derive(clap::Args)]
pub struct With<A: clap::Args> {
    #[command(flatten)]
    args: A,
    /// Reject the request if it has not run within this many milliseconds
    #[arg(long, value_name = "MS")]
    expires_in: Option<u32>,
    #[command(flatten)]
    common: Plain,
}

/// For how long a request may run.
pub(super) type Within = Option<Millis>;

/// Arguments that stand for one operation.
pub(super) trait ToOp: clap::Args {
    async fn to_op(&self, client: &Client, markets: &Markets) -> Result<Op>;

    /// Most only set or remove something, and so do no harm twice.
    async fn send(&self, sender: &Sender, markets: &Markets, within: Within) -> Result<Answered> {
        sender.again(self.to_op(&sender.client, markets).await?, within).await
    }
}

#[derive(clap::Args)]
pub struct OrderArgs {
    /// buy or sell
    #[arg(value_parser = parse_word::<Side>)]
    side: Side,
    /// In units of the asset
    size: String,
    /// A market's name, or with a price also its number
    market: String,
    /// The limit price. Without one, this is a market order bounded by --slippage
    price: Option<String>,
    /// Trade what can trade now, and remove the rest
    #[arg(long, group = "tif")]
    ioc: bool,
    /// Trade in full now, or not at all
    #[arg(long, group = "tif")]
    fok: bool,
    /// Rest, or be rejected if it would trade
    #[arg(long, group = "tif", requires = "price")]
    post_only: bool,
    /// Only shrink the position
    #[arg(long)]
    reduce_only: bool,
    /// Wait until the mark rises to this price for a buy, or falls to it for a sell
    #[arg(long, value_name = "PRICE", group = "trigger")]
    stop: Option<String>,
    /// Wait until the mark falls to this price for a buy, or rises to it for a sell
    #[arg(long, value_name = "PRICE", group = "trigger")]
    take_profit: Option<String>,
    /// How far past the mark, or the trigger, a market order may trade, in percent
    #[arg(long, value_name = "PERCENT", default_value = "1", conflicts_with = "price")]
    slippage: String,
    /// Your id for the order [default: a random one]
    #[arg(long)]
    id: Option<ClientOrderId>,
}

impl ToOp for OrderArgs {
    async fn to_op(&self, _: &Client, markets: &Markets) -> Result<Op> {
        let market = markets.find(&self.market)?;
        // In `order buy 1 2`, the market has been left out more likely than the price.
        anyhow::ensure!(
            self.price.is_some() || self.market.contains(char::is_alphabetic),
            "`{}` could be a price or a market's number; for a market order, write its name, {}",
            self.market.trim(),
            market.spec.name
        );
        let level = self.stop.as_ref().or(self.take_profit.as_ref());
        let level = level.map(|text| parse_price(market, text)).transpose()?;
        let trigger =
            level.map(if self.stop.is_some() { Trigger::Stop } else { Trigger::TakeProfit });
        let price = match &self.price {
            Some(text) => parse_price(market, text)?,
            None => self.bound(level.unwrap_or(market.mark))?,
        };
        let tif = match self {
            Self { fok: true, .. } => TimeInForce::FillOrKill,
            Self { post_only: true, .. } => TimeInForce::PostOnly,
            Self { ioc: true, .. } | Self { price: None, .. } => TimeInForce::ImmediateOrCancel,
            _ => TimeInForce::GoodTillCancel,
        };
        let order = Order {
            client_id: self.id.unwrap_or_else(new_order_id),
            market: market.id,
            side: self.side,
            price,
            lots: parse_size(market, &self.size)?,
            tif,
            reduce_only: self.reduce_only,
        };
        let extras = trigger.map(|_| Box::new(OrderExtras { tag: None, trigger }));
        Ok(Op::Place { order, extras })
    }

    async fn send(&self, sender: &Sender, markets: &Markets, within: Within) -> Result<Answered> {
        let op = self.to_op(&sender.client, markets).await?;
        // A retry makes up another id, and finds another mark to bound a market order.
        let mut meaning = op.clone();
        if let Op::Place { order, .. } = &mut meaning {
            order.client_id = self.id.unwrap_or_default();
            order.price = if self.price.is_some() { order.price } else { Ticks(0) };
        }
        sender.once_as(&meaning, async { Ok(Draft::new(op, within)) }).await
    }
}

impl OrderArgs {
    fn bound(&self, from: Ticks) -> Result<Ticks> {
        let ppm: u32 = Scale::places(4).parse(self.slippage.trim_end_matches('%'))?;
        let room = u32::try_from(u64::from(from.0) * u64::from(ppm) / 1_000_000)?;
        Ok(Ticks(match self.side {
            Side::Buy => from.0.saturating_add(room),
            Side::Sell => from.0.saturating_sub(room).max(1),
        }))
    }
}

#[derive(clap::Args)]
pub struct ReplaceArgs {
    /// The order's id
    id: ClientOrderId,
    /// Its new open size
    size: String,
    /// Its new price
    price: String,
}

impl ToOp for ReplaceArgs {
    async fn to_op(&self, client: &Client, markets: &Markets) -> Result<Op> {
        let (account, order) = (account_or_own(None, client)?, OrderRef::Id(self.id));
        let live =
            ask!(client, Query::Order { account, order: order.clone() }, Reply::Orders(it) => it);
        let live = live.first().with_context(|| format!("order {} is not live", self.id))?;
        let market = markets.0.get(usize::from(live.order.market.0)).context("unknown market")?;
        let (price, lots) = (parse_price(market, &self.price)?, parse_size(market, &self.size)?);
        Ok(Op::Replace { order, price, lots })
    }

    /// It sets the open size, so a second run would buy again what the first has bought. That may
    /// have been all of the order, whose market is then unknown.
    async fn send(&self, sender: &Sender, markets: &Markets, within: Within) -> Result<Answered> {
        let number =
            |text: &str| Scale::places(24).parse::<i128>(text).map_err(|_| text.to_owned());
        let meaning = ("replace", self.id, number(&self.size), number(&self.price));
        let draft = async { Ok(Draft::new(self.to_op(&sender.client, markets).await?, within)) };
        sender.once_as(&meaning, draft).await
    }
}

#[derive(clap::Args)]
pub struct CancelArgs {
    /// The order's id
    id: ClientOrderId,
}

impl ToOp for CancelArgs {
    async fn to_op(&self, _: &Client, _: &Markets) -> Result<Op> {
        Ok(Op::cancel(self.id))
    }
}

#[derive(clap::Args)]
pub struct CancelAllArgs {
    /// Only in this market
    market: Option<String>,
}

impl ToOp for CancelAllArgs {
    async fn to_op(&self, _: &Client, markets: &Markets) -> Result<Op> {
        Ok(Op::CancelAll { market: markets.find_id(self.market.as_deref())? })
    }
}

#[derive(clap::Args)]
pub struct DeadManArgs {
    /// Seconds until it fires; 0 disarms it
    seconds: u32,
}

impl ToOp for DeadManArgs {
    async fn to_op(&self, client: &Client, _: &Markets) -> Result<Op> {
        let at = client.venue_time() + Millis(u64::from(self.seconds) * 1_000);
        Ok(Op::SetDeadMan { at: (self.seconds > 0).then_some(at) })
    }
}

#[derive(clap::Args)]
pub struct LeverageArgs {
    /// A market's name or number
    market: String,
    /// From 1 to the market's highest
    leverage: u16,
    /// Give the position its own collateral: what its orders take from the account, and what
    /// `kestrel isolate` moves
    #[arg(long)]
    isolated: bool,
}

impl ToOp for LeverageArgs {
    async fn to_op(&self, _: &Client, markets: &Markets) -> Result<Op> {
        let mode = if self.isolated { MarginMode::Isolated } else { MarginMode::Cross };
        Ok(Op::SetLeverage {
            market: markets.find(&self.market)?.id,
            leverage: self.leverage,
            mode,
        })
    }
}

#[derive(clap::Args)]
pub struct IsolateArgs {
    /// A market's name or number
    market: String,
    /// How much
    #[arg(value_parser = parse_money, allow_negative_numbers = true)]
    amount: Atoms,
}

impl ToOp for IsolateArgs {
    async fn to_op(&self, _: &Client, markets: &Markets) -> Result<Op> {
        Ok(Op::AdjustIsolated {
            market: markets.find(&self.market)?.id,
            amount: self.amount.into(),
        })
    }

    async fn send(&self, sender: &Sender, markets: &Markets, within: Within) -> Result<Answered> {
        let op = self.to_op(&sender.client, markets).await?;
        sender.once_as(&op, async { Ok(Draft::new(op.clone(), within)) }).await
    }
}

#[derive(clap::Args)]
pub struct WithdrawArgs {
    /// How much
    #[arg(value_parser = parse_money)]
    amount: Atoms,
    /// Where custody is to pay it, on a venue whose withdrawals are in two steps
    #[arg(long, value_name = "DESTINATION", value_parser = parse_destination)]
    to: Option<Destination>,
    #[command(flatten)]
    reference: ReferenceArg,
}

fn parse_destination(text: &str) -> Result<Destination> {
    text.parse().ok().with_context(|| {
        format!(
            "a destination is 1 to {REFERENCE_BYTES_MAX} printable ASCII characters, without spaces"
        )
    })
}

impl ToOp for WithdrawArgs {
    async fn to_op(&self, _: &Client, _: &Markets) -> Result<Op> {
        Ok(Op::Withdraw(self.amount.into()))
    }

    async fn send(&self, sender: &Sender, _: &Markets, within: Within) -> Result<Answered> {
        let naming = Naming::Given(self.reference.reference.clone());
        let funds = match self.to.clone() {
            Some(destination) => Funds::RequestWithdrawal { amount: self.amount, destination },
            None => Funds::Withdraw(self.amount),
        };
        sender.move_money(funds, naming, within).await
    }
}

pub async fn run(command: TradeCommand) -> Result<()> {
    match command {
        TradeCommand::Order(it) => send(it).await,
        TradeCommand::Replace(it) => send(it).await,
        TradeCommand::Cancel(it) => send(it).await,
        TradeCommand::CancelAll(it) => send(it).await,
        TradeCommand::DeadMan(it) => send(it).await,
        TradeCommand::Leverage(it) => send(it).await,
        TradeCommand::Isolate(it) => send(it).await,
        TradeCommand::Withdraw(it) => send(it).await,
        TradeCommand::Withdrawals { request, common } => {
            let client = common.connect.connect().await?;
            let account = account_or_own(None, &client)?;
            match request {
                Some(request) => withdrawals::show(&client, account, request, common.output).await,
                None => withdrawals::show_pending(&client, Some(account), common.output).await,
            }
        }
        TradeCommand::Reference { reference, common } => {
            let client = common.connect.connect().await?;
            reference::show(&client, account_or_own(None, &client)?, reference, common.output).await
        }
    }
}

pub(super) async fn send(With { args, expires_in, common }: With<impl ToOp>) -> Result<()> {
    let sender = Sender::trader(&common.connect).await?;
    let markets = Markets::load(&sender.client).await?;
    let within = expires_in.map(|ms| Millis(ms.into()));
    args.send(&sender, &markets, within).await?.report(&markets, common.output)
}

pub(super) fn parse_size(market: &MarketInfo, text: &str) -> Result<Lots> {
    Ok(Lots(market.spec.sizes().parse(text).context("bad size")?))
}

/// Commands that run side by side must not draw the same. It leaves room for a ladder below 2^53,
/// so that JavaScript reads it exactly.
pub(super) fn new_order_id() -> ClientOrderId {
    ClientOrderId(rand::random_range(1 << 50..1 << 52))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    #[test]
    fn made_up_ids_do_not_clash() {
        assert_eq!(BTreeSet::from_iter((0..1_000).map(|_| super::new_order_id())).len(), 1_000);
    }
}
