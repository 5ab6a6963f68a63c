//! `/info`: reads, each as of a closed block.

mod account;
mod answer;
mod charts;
mod fees;
mod grouping;
mod history;
mod market;
mod portfolio;
mod profile;
mod programs;
mod slow_reader;

pub use answer::Answer;
pub use charts::{Days, RecentDays};
pub use grouping::Grouping;
pub use market::{PublicReads, book};

use crate::calls::{self, CallWire};
use crate::error::{Result, invalid};
use crate::exchange::action::OrderName;
use crate::past::Partial;
use crate::venue::ask;
use crate::{Caller, Hex, shapes, vaults};
use history::Range;
use kestrel_types::*;
use serde::Deserialize;
use serde_json::{Value, json};

/// The most accounts of one request.
const USERS_MAX: usize = 100;

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "camelCase", rename_all_fields = "camelCase")]
pub enum Info {
    Meta,
    AllPerpMetas,
    MarginTable {
        id: u16,
    },
    PredictedFundings,
    RecentTrades {
        coin: String,
    },
    CandleSnapshot {
        req: charts::CandleRequest,
    },
    FundingHistory(charts::Period),
    MetaAndAssetCtxs,
    AllMids,
    ExchangeStatus,
    L2Book {
        coin: String,
        n_sig_figs: Option<u8>,
        mantissa: Option<u8>,
    },
    SpotMeta,
    SpotMetaAndAssetCtxs,
    SpotClearinghouseState,
    PerpDexs,
    OutcomeMeta,
    UserAbstraction,
    UserDexAbstraction,
    MaxBuilderFee,
    Referral,
    #[serde(
        alias = "userTwapSliceFills",
        alias = "userTwapSliceFillsByTime",
        alias = "approvedBuilders"
    )]
    TwapHistory,
    BatchClearinghouseStates {
        users: Vec<Hex<20>>,
    },
    ActiveAssetData {
        user: Hex<20>,
        coin: String,
    },
    UserFees {
        user: Hex<20>,
    },
    UserRateLimit {
        user: Hex<20>,
    },
    Portfolio {
        user: Hex<20>,
    },
    KestrelFirmLimits {
        user: Hex<20>,
    },
    KestrelProtections {
        user: Hex<20>,
    },
    ClearinghouseState {
        user: Hex<20>,
    },
    #[serde(alias = "frontendOpenOrders")]
    OpenOrders {
        user: Hex<20>,
    },
    HistoricalOrders {
        user: Hex<20>,
    },
    OrderStatus {
        user: Hex<20>,
        oid: OrderName,
    },
    #[serde(alias = "userFillsByTime")]
    UserFills(Range),
    UserFunding(Range),
    UserNonFundingLedgerUpdates(Range),
    KestrelAccount {
        user: Hex<20>,
    },
    KestrelLiquidatable {
        #[serde(default)]
        from: AccountId,
    },
    KestrelProgram {
        program: AccountId,
    },
    KestrelGrants {
        user: Hex<20>,
    },
    ExtraAgents {
        user: Hex<20>,
    },
    SubAccounts {
        user: Hex<20>,
    },
    UserRole {
        user: Hex<20>,
    },
    KestrelProfile {
        user: Hex<20>,
    },
    KestrelSchema {
        program: AccountId,
    },
    VaultDetails {
        vault_address: Hex<20>,
        user: Option<Hex<20>>,
    },
    UserVaultEquities {
        user: Hex<20>,
    },
    KestrelVenue,
    KestrelBoundaries,
    KestrelMarks,
    KestrelDryRun {
        user: Hex<20>,
        call: CallWire,
        #[serde(default)]
        trace: bool,
    },
    KestrelReceipt {
        user: Hex<20>,
        call: CallId,
        command: Option<String>,
    },
    KestrelHistory {
        stream: Stream,
        after: u64,
        after_time: Option<Millis>,
        limit: Option<u32>,
    },
    #[serde(other)]
    Unsupported,
}

/// The venue has only what Hyperliquid calls the first dex, whose name is empty.
pub fn check_dex(request: &Value) -> Result<()> {
    match &request["dex"] {
        dex if dex.is_null() || dex == "" => Ok(()),
        dex => invalid(format!("Unknown dex {dex}.")),
    }
}

/// What is kept of a request while it waits. Its tree can be many times its text.
pub struct Request {
    /// Its `type`, as it was spelt.
    pub kind: String,
    pub info: Info,
}

impl Request {
    pub fn of(text: &[u8]) -> Result<Self> {
        crate::json::check_fits_a_tree(text)?;
        let tree: Value = serde_json::from_slice(text)?;
        let info = Info::deserialize(&tree)?;
        check_dex(&tree)?;
        match info {
            Info::Unsupported => invalid(format!("Unsupported info request {}.", tree["type"])),
            info => Ok(Self { kind: tree["type"].as_str().unwrap_or_default().into(), info }),
        }
    }
}

pub async fn answer(caller: &Caller, info: Info) -> Result<Partial<Answer>> {
    let _permit = caller.api.reads.take(caller.sender.party)?;
    read(caller, info).await
}

pub async fn read(caller: &Caller, info: Info) -> Result<Partial<Answer>> {
    let (api, venue) = (&*caller.api, &caller.api.venue);
    let whole = match info {
        Info::Meta => Answer::Json(market::meta(api).await?),
        Info::AllPerpMetas => Answer::of([&*market::meta(api).await?]),
        Info::MetaAndAssetCtxs => Answer::Json(market::meta_and_contexts(api).await?),
        Info::AllMids => Answer::Json(market::mids(api).await?),
        Info::L2Book { coin, n_sig_figs, mantissa } => {
            let grouping = Grouping::of(n_sig_figs, mantissa)?;
            Answer::Json(book(api, &venue.listing(&coin).await?, grouping).await?)
        }
        Info::MarginTable { id } => Answer::of(shapes::margin_table(id)),
        Info::PredictedFundings => market::predicted_fundings(venue).await?,
        Info::RecentTrades { coin } => return market::recent_trades(venue, &coin).await,
        Info::CandleSnapshot { req } => return charts::candles(venue, req).await,
        Info::FundingHistory(period) => return charts::funding(venue, period).await,
        Info::ExchangeStatus => Answer::of(market::exchange_status(venue).await),
        Info::SpotMeta => Answer::of(market::spot_meta()),
        Info::SpotMetaAndAssetCtxs => Answer::of(json!([market::spot_meta(), []])),
        Info::SpotClearinghouseState => Answer::of(json!({"balances": []})),
        Info::PerpDexs => Answer::of(json!([null])),
        Info::OutcomeMeta => Answer::of(json!({"outcomes": [], "questions": []})),
        Info::UserAbstraction => Answer::of("disabled"),
        Info::UserDexAbstraction => Answer::of(false),
        Info::MaxBuilderFee => Answer::of(0),
        Info::Referral => Answer::of(market::no_referral()),
        Info::TwapHistory => Answer::of(json!([])),
        Info::ClearinghouseState { user } => account::state(caller, user).await?,
        Info::BatchClearinghouseStates { users } => states(caller, &users).await?,
        Info::ActiveAssetData { user, coin } => account::asset_data(caller, user, &coin).await?,
        Info::UserFees { user } => fees::user_fees(caller, user).await?,
        Info::UserRateLimit { user } => account::rate_limit(caller, user).await?,
        Info::Portfolio { user } => return portfolio::portfolio(caller, user).await,
        Info::KestrelProtections { user } => account::protections(caller, user).await?,
        Info::KestrelFirmLimits { user } => {
            Answer::of(crate::firm_limits::read(caller, user).await?)
        }
        Info::ExtraAgents { user } => profile::agents(caller, user).await?,
        Info::SubAccounts { user } => profile::sub_accounts(caller, user).await?,
        Info::UserRole { user } => profile::role(caller, user).await?,
        Info::KestrelProfile { user } => profile::own(caller, user).await?,
        Info::KestrelVenue => Answer::of(json!({"address": venue.address_of(AccountId::VENUE)})),
        Info::OpenOrders { user } => return history::open_orders(caller, user).await,
        Info::HistoricalOrders { user } => return history::all_orders(caller, user).await,
        Info::OrderStatus { user, oid } => {
            return history::order_status(caller, user, oid.into()).await;
        }
        Info::UserFills(range) => return history::fills(caller, range).await,
        Info::UserFunding(range) => return history::transfers(caller, Topic::Funding, range).await,
        Info::UserNonFundingLedgerUpdates(range) => {
            return history::transfers(caller, Topic::Ledger, range).await;
        }
        Info::KestrelDryRun { user, call, trace } => {
            let Some(sender) = caller.account(user).await? else { return invalid("Unknown user.") };
            Answer::Json(Box::pin(calls::dry_run(caller, sender, call, trace)).await?.into())
        }
        Info::KestrelReceipt { user, call, command } => {
            history::receipt(caller, user, call, command).await?
        }
        own => Answer::of(read_own(caller, own).await?),
    };
    Ok(whole.into())
}

async fn states(caller: &Caller, users: &[Hex<20>]) -> Result<Answer> {
    if users.len() > USERS_MAX {
        return invalid(format!("A batch has at most {USERS_MAX} users."));
    }
    let _permits = caller.api.reads.take_many(caller.sender.party, users.len())?;
    let state = async |user| account::state(caller, user).await?.into_json();
    let states = futures_util::future::try_join_all(users.iter().copied().map(state)).await?;
    Ok(Answer::of(Vec::from_iter(states.iter().map(|it| &**it))))
}

/// The reads of programs, streams and the cluster.
async fn read_own(caller: &Caller, info: Info) -> Result<Value> {
    let venue = &caller.api.venue;
    Ok(match info {
        Info::KestrelAccount { user } => {
            let account = caller.account(user).await?;
            json!({"account": account, "address": account.map(|it| venue.address_of(it))})
        }
        Info::KestrelLiquidatable { from } => {
            json!(ask!(venue, Query::Liquidatable(from), Reply::Accounts(it) => it)?.1)
        }
        Info::KestrelProgram { program } => programs::ownership(venue, program).await?,
        Info::KestrelSchema { program } => programs::schema(venue, program).await?,
        Info::KestrelGrants { user } => programs::grants(caller, user).await?,
        Info::VaultDetails { vault_address, user } => {
            vaults::details(caller, vault_address, user).await?
        }
        Info::UserVaultEquities { user } => vaults::equities(caller, user).await?,
        Info::KestrelBoundaries => market::boundaries(venue),
        Info::KestrelMarks => market::marks(venue).await?,
        Info::KestrelHistory { stream, after, after_time, limit } => {
            caller.check_may_read(stream).await?;
            venue.check_cursor(stream, StreamCursor { after, time: after_time }).await?;
            let items = venue.history(stream, after, limit.unwrap_or(PAGE_MAX)).await?;
            items.iter().map(|(head, item)| json!(shapes::stream_item(*head, item))).collect()
        }
        _ => return invalid("Unsupported info request."),
    })
}
