//! Commands that read the venue as of one block.

use super::*;
use crate::output::{facts, money, or_dash, table, word};

#[derive(clap::Subcommand)]
pub enum ShowCommand {
    /// List the markets, with their prices and terms
    Markets(Plain),
    /// Show how far each mark is trusted, each oracle key's price, and the guards
    Marks(Plain),
    /// Show a market's best bids and asks
    Book {
        /// A market's name or number
        market: String,
        /// Levels on each side
        #[arg(long, default_value_t = 10)]
        depth: u32,
        #[command(flatten)]
        common: Plain,
    },
    /// Show an account's money, positions and holdings in vaults
    Account {
        /// The account [default: the key's]
        account: Option<AccountId>,
        #[command(flatten)]
        common: Plain,
    },
    /// List an account's live orders
    Orders {
        /// The account [default: the key's]
        account: Option<AccountId>,
        /// Only the order with this id
        #[arg(long)]
        id: Option<ClientOrderId>,
        #[command(flatten)]
        common: Plain,
    },
    /// Show the fee tiers, and what an account pays in each market
    Fees {
        /// The account [default: the key's]
        account: Option<AccountId>,
        #[command(flatten)]
        common: Plain,
    },
    /// Show the venue's totals and limits
    Venue(Plain),
    /// Show the insurance fund's positions, and each market's cap on anyone else's
    Fund(Plain),
}

pub async fn run(command: ShowCommand) -> Result<()> {
    match command {
        ShowCommand::Markets(common) => {
            let markets = Markets::load(&common.connect.connect_guest().await?).await?;
            common.output.print(&markets.0, || market_table(&markets))
        }
        ShowCommand::Fees { account, common } => fees::show(account, common).await,
        ShowCommand::Marks(common) => marks::show(common).await,
        ShowCommand::Book { market, depth, common } => {
            let client = common.connect.connect_guest().await?;
            let markets = Markets::load(&client).await?;
            let book = client.book(markets.find(&market)?.id, depth).await?;
            common.output.print(&book, || book_table(&book, &markets))
        }
        ShowCommand::Account { account, common } => {
            let client = common.connect.connect().await?;
            let account = client.account(account_or_own(account, &client)?).await?;
            let markets = Markets::load(&client).await?;
            // A viewer may not ask.
            let withheld = withheld(&client, Some(account.id)).await.unwrap_or_default();
            let vaults = &vault::holdings(&client, account.id).await?;
            let owed = owed(&client, account.id).await;
            let rest = WithWithheld { rest: &account, withheld };
            let shown = WholeAccount { rest, owed, vaults };
            recovery::warn_of_pending(&client, account.id).await;
            let status = restriction(&client, account.id).await;
            status.inspect(|it| {
                kestrel_net::remark!("The operator has set this account to {}.", word(it))
            });
            if client.firm_limits(account.id).await.is_ok_and(|it| it.is_blocked()) {
                kestrel_net::remark!(
                    "A kill switch has blocked this account. See `kestrel risk show`."
                );
            }
            common.output.print(&shown, || {
                let text = account_text(&account, [owed, withheld], &markets);
                if vaults.is_empty() {
                    text
                } else {
                    format!("{text}\n\n{}", vault::holding_table(vaults))
                }
            })
        }
        ShowCommand::Orders { account, id, common } => {
            let client = common.connect.connect().await?;
            let account = account_or_own(account, &client)?;
            let orders = match id.map(OrderRef::Id) {
                Some(order) => {
                    ask!(client, Query::Order { account, order }, Reply::Orders(it) => it)
                }
                None => client.orders(account).await?,
            };
            let markets = Markets::load(&client).await?;
            common.output.print(&orders, || order_table(&orders, &markets))
        }
        ShowCommand::Venue(common) => {
            let client = common.connect.connect_guest().await?;
            let venue = ask!(client, Query::Venue, Reply::Venue(it) => it);
            let withheld = withheld(&client, None).await?;
            common
                .output
                .print(&WithWithheld { rest: &venue, withheld }, || venue_text(&venue, withheld))
        }
        ShowCommand::Fund(common) => {
            let client = common.connect.connect_guest().await?;
            let fund = ask!(client, Query::Fund, Reply::Fund(it) => it);
            let markets = Markets::load(&client).await?;
            common.output.print(&fund, || fund_text(&fund, &markets))
        }
    }
}

/// Totals, and what has been withheld from withdrawals, if anything.
#[derive(serde::Serialize)]
struct WithWithheld<T> {
    #[serde(flatten)]
    rest: T,
    #[serde(skip_serializing_if = "Option::is_none")]
    withheld: Option<Atoms>,
}

/// An account, and its debt and its holdings if it has any.
#[derive(serde::Serialize)]
struct WholeAccount<'a, T> {
    #[serde(flatten)]
    rest: T,
    #[serde(skip_serializing_if = "Option::is_none")]
    owed: Option<Atoms>,
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    vaults: &'a [vault::Holding],
}

/// An account's status, unless it is active or the caller may not know.
async fn restriction(client: &Client, account: AccountId) -> Option<AccountStatus> {
    client.rules().await.ok().filter(|it| it.has_sub_accounts())?;
    Some(client.profile(account).await.ok()?.status).filter(|it| *it != AccountStatus::Active)
}

/// What an account owes, unless that is nothing or the caller may not know.
async fn owed(client: &Client, account: AccountId) -> Option<Atoms> {
    client.rules().await.ok().filter(|it| it.pulls_debtors_quotes())?;
    let (_, Reply::Owed(amount)) = client.query(Query::Owed(account)).await.ok()? else {
        return None;
    };
    (amount > Atoms::ZERO).then_some(amount)
}

async fn withheld(client: &Client, account: Option<AccountId>) -> Result<Option<Atoms>> {
    if !client.rules().await?.shares_debt() {
        return Ok(None);
    }
    let amount = ask!(client, Query::Withheld(account), Reply::Withheld(it) => it);
    Ok((amount > Atoms::ZERO).then_some(amount))
}

fn market_table(markets: &Markets) -> String {
    let header =
        ["id", "name", "status", "mark", "bid", "ask", "tick", "lot", "leverage", "interest"];
    let rows = markets.0.iter().map(|market| {
        let price = |ticks| markets.price(market.id, ticks);
        [
            market.id.to_string(),
            market.spec.name.clone(),
            word(market.status),
            price(market.mark),
            or_dash(market.bid.map(price)),
            or_dash(market.ask.map(price)),
            price(Ticks(1)),
            markets.size(market.id, 1),
            market.spec.terms.leverage_max.to_string(),
            markets.size(market.id, market.open_interest.0),
        ]
    });
    table(header, rows)
}

fn book_table(book: &BookLevels, markets: &Markets) -> String {
    let asks = book.asks.iter().rev().map(|level| ("ask", level));
    let rows = asks.chain(book.bids.iter().map(|level| ("bid", level))).map(|(side, level)| {
        [
            side.into(),
            markets.price(book.market, level.price),
            markets.size(book.market, level.lots.0),
        ]
    });
    table([&markets.name(book.market), "price", "size"], rows)
}

fn account_text(
    account: &AccountInfo,
    [owed, withheld]: [Option<Atoms>; 2],
    markets: &Markets,
) -> String {
    let totals = facts([
        ("account", account.id.to_string()),
        ("collateral", money(account.collateral)),
        ("equity", money(account.equity)),
        ("initial margin", money(account.initial_margin)),
        ("maintenance margin", money(account.maintenance_margin)),
        ("withdrawable", money(account.withdrawable)),
        ("owes", or_dash(owed.map(money))),
        ("withheld for debt", or_dash(withheld.map(money))),
        // A viewer is told of none.
        ("open orders", or_dash(Some(account.open_orders).filter(|count| *count > 0))),
        ("dead-man switch (ms)", or_dash(account.dead_man)),
    ]);
    let header = ["market", "position", "cost", "unrealised", "funding", "leverage", "isolated"];
    let rows = account.positions.iter().map(|position| {
        [
            markets.name(position.market),
            markets.size(position.market, position.lots.0),
            money(position.cost),
            money(position.unrealised),
            money(position.funding),
            position.leverage.to_string(),
            or_dash(position.isolated.map(money)),
        ]
    });
    format!("{totals}\n\n{}", table(header, rows))
}

fn order_table(orders: &[OrderInfo], markets: &Markets) -> String {
    let rows = orders.iter().map(|OrderInfo { order, extras, .. }| {
        let price = |ticks| markets.price(order.market, ticks);
        [
            order.client_id.to_string(),
            markets.name(order.market),
            word(order.side),
            markets.size(order.market, order.lots.0),
            price(order.price),
            word(order.tif) + if order.reduce_only { ", reduce-only" } else { "" },
            or_dash(extras.trigger.map(|trigger| match trigger {
                Trigger::Stop(level) => format!("stop {}", price(level)),
                Trigger::TakeProfit(level) => format!("take profit {}", price(level)),
            })),
        ]
    });
    table(["id", "market", "side", "open", "price", "kind", "trigger"], rows)
}

fn fund_text(fund: &FundInfo, markets: &Markets) -> String {
    let totals = facts([
        ("account", or_dash(fund.account)),
        ("withdrawals", if fund.is_behind { "wait for liquidations" } else { "open" }.into()),
    ]);
    let rows = (0..).map(MarketId).zip(&fund.position_caps).map(|(market, cap)| {
        let held = fund.positions.iter().find(|it| it.market == market);
        [
            markets.name(market),
            markets.size(market, held.map_or(0, |it| it.lots.0)),
            or_dash(held.map(|it| money(it.cost + it.unrealised))),
            or_dash(held.map(|it| money(it.unrealised))),
            or_dash(cap.map(money)),
        ]
    });
    format!("{totals}\n\n{}", table(["market", "position", "value", "unrealised", "cap"], rows))
}

fn venue_text(venue: &VenueInfo, withheld: Option<Atoms>) -> String {
    facts([
        ("accounts", venue.accounts.to_string()),
        ("open orders", venue.open_orders.to_string()),
        ("net deposits", money(venue.net_deposits)),
        ("insurance fund", money(venue.fund())),
        ("debt", money(venue.debt())),
        ("withheld for debt", or_dash(withheld.map(money))),
        ("fees", money(venue.fees)),
        ("programs' cash", money(venue.cash)),
        ("queued calls", venue.queued_calls.to_string()),
        ("pending liquidations", venue.liquidations_pending.to_string()),
        ("open orders limit", venue.limits.open_orders_max.to_string()),
        ("operations per block", venue.limits.ops_per_block_max.to_string()),
        ("price age limit (ms)", venue.limits.price_age_max.to_string()),
        ("funding interval (ms)", venue.limits.funding_interval.to_string()),
    ])
}
