//! The operator's and the oracle's commands. Each goes through the log.

use super::key::{check_is_a_wallets, parse_public_key};
use super::new_key::{self, Opening};
use super::reference::{self, ReferenceArg};
use super::*;
use crate::actions::percent;

use crate::sending::Naming;
use kestrel_net::{ClusterConfig, remark};
use std::path::PathBuf;

#[derive(clap::Subcommand)]
pub enum AdminCommand {
    /// Open an account
    ///
    /// If all its owners are addresses, this also prints a token, with which their wallets can read
    /// and trade over HTTP.
    OpenAccount {
        /// An owner's public key in hex, or a 0x address. May be repeated
        #[arg(long, value_parser = parse_public_key, required_unless_present = "new_key")]
        owner: Vec<PublicKey>,
        /// Make an owner's key, and write it to this file
        #[arg(long, value_name = "FILE")]
        new_key: Option<PathBuf>,
        /// A first deposit
        #[arg(long, default_value = "0", value_parser = parse_money)]
        deposit: Atoms,
        #[command(flatten)]
        reference: ReferenceArg,
    },
    /// List markets or open accounts from a CSV file
    ///
    /// Nothing changes unless every row is good. Running it again adds only what is missing.
    Import(import::ImportArgs),
    /// Show every account, with its money and its owners
    Accounts,
    /// Show an account's status, limits, sub-accounts and agents, or set its status
    Account {
        /// The account
        account: AccountId,
        /// active, no-withdrawals, reduce-only or frozen. Each forbids all that the earlier ones do, in its sub-accounts too
        #[arg(value_parser = parse_word::<AccountStatus>)]
        status: Option<AccountStatus>,
    },
    /// Cancel the orders of an account and its sub-accounts
    CancelOrders {
        /// The account
        account: AccountId,
        /// Only in this market
        #[arg(long)]
        market: Option<String>,
    },
    /// Show every program, with its deployer and its money
    Programs,
    /// Give an owner to an account that only wallets own, or that a restore has left with none
    GrantOwner {
        /// The account
        account: AccountId,
        /// The owner's public key in hex, or a 0x address
        #[arg(value_parser = parse_public_key)]
        owner: PublicKey,
    },
    /// Make a read token for an account that only wallets own, and print it this once
    GrantToken {
        /// The account
        account: AccountId,
        /// Make a trade token, with which its wallets can also trade
        #[arg(long)]
        trade: bool,
    },
    /// Credit money that has arrived for an account
    Deposit {
        /// Whose it is
        account: AccountId,
        /// How much
        #[arg(value_parser = parse_money)]
        amount: Atoms,
        #[command(flatten)]
        reference: ReferenceArg,
    },
    /// Take a wrong deposit back, as far as its account could withdraw it
    Reverse {
        /// The deposit's reference
        deposit: Reference,
        #[command(flatten)]
        reference: ReferenceArg,
    },
    /// Add outside money to the insurance fund. It repays the venue's debt first
    Insure {
        /// How much
        #[arg(value_parser = parse_money)]
        amount: Atoms,
        #[command(flatten)]
        reference: ReferenceArg,
    },
    /// Take out trading and gas fees, as far as they exceed the venue's debt
    WithdrawFees {
        /// How much
        #[arg(value_parser = parse_money)]
        amount: Atoms,
        #[command(flatten)]
        reference: ReferenceArg,
    },
    /// Confirm or void requested withdrawals, or show, begin or end a hold on all
    Withdrawals {
        #[command(subcommand)]
        change: Option<withdrawals::Change>,
    },
    #[command(flatten)]
    Operator(operators::OperatorCommand),
    #[command(flatten)]
    Recovery(recovery::RecoveryCommand),
    #[command(flatten)]
    Closing(closing::ClosingCommand),
    /// Show whether money has moved under a reference
    Reference {
        /// The reference
        reference: Reference,
        /// Look among this account's withdrawals [default: among the operator's movements]
        #[arg(long)]
        account: Option<AccountId>,
    },
    /// List a market
    ///
    /// For example: kestrel admin list DOGE --lot-decimals 0 --tick 0.000001 --mark 0.12
    List {
        /// Its name, which needs a letter and must not look like another market's
        name: String,
        /// The decimal places of a size: 3 makes a lot 0.001
        #[arg(long)]
        lot_decimals: u8,
        /// The step of its prices. One tick of one lot must be worth whole millionths
        #[arg(long)]
        tick: String,
        /// Its first mark price
        #[arg(long)]
        mark: String,
        #[command(flatten)]
        terms: TermsArgs,
    },
    /// Let a market trade again
    Open(OneMarket),
    /// Let a market accept only cancels
    CancelOnly(OneMarket),
    /// Stop a market's trading, triggers and liquidations
    Halt(OneMarket),
    /// Close a market for good, and its positions at a final price
    Settle(MarketPrice),
    /// Send a market's price, with an oracle's key
    Price(MarketPrice),
    /// Change a market's margin rates, fees or position limit
    Terms {
        /// A market's name or number
        market: String,
        #[command(flatten)]
        terms: TermsArgs,
    },
    /// Replace the table of fee tiers, which `kestrel fees` shows
    ///
    /// For example: kestrel admin fee-tiers --tier 0.005%/0.035% --tier -0.01%/0.03%
    FeeTiers {
        /// The next tier's rates, from tier 1 on. A negative maker's rate is a rebate
        #[arg(long, value_name = "MAKER/TAKER", value_parser = fees::parse_tier)]
        #[arg(allow_hyphen_values = true, required_unless_present = "none")]
        tier: Vec<FeeRates>,
        /// Have no tiers
        #[arg(long, conflicts_with = "tier")]
        none: bool,
    },
    /// Put an account in a fee tier
    FeeTier {
        /// The account
        account: AccountId,
        /// Its tier, or 0 for each market's own fees
        tier: FeeTier,
    },
    /// Change the most that one account's position in a market may be worth
    Cap {
        /// A market's name or number
        market: String,
        /// The value at the mark. `kestrel fund` shows the present one
        #[arg(value_parser = parse_money)]
        value: Atoms,
    },
    /// Choose whether a market's takers wait for their block's close, behind cancels and quotes
    HoldTakers {
        /// A market's name or number
        market: String,
        /// on or off
        #[arg(action = clap::ArgAction::Set, value_parser = clap::builder::BoolishValueParser::new())]
        #[arg(hide_possible_values = true)]
        setting: bool,
    },
    /// Change the venue's limits, or one account's
    Limits(LimitsArgs),
    /// Change the guards on marks and prices, which `kestrel marks` shows
    Guards(marks::GuardsArgs),
    /// Set the least delay of upgrades for programs that are deployed later. Go below a day only in a sandbox
    UpgradeDelay {
        /// That delay
        #[arg(value_parser = parse_seconds)]
        seconds: Millis,
    },
    /// Let the delay of a program's announced upgrade run, although some of its users cannot leave
    ///
    /// The new code can take what they have in the program.
    WaiveExits {
        /// The program's account
        program: AccountId,
    },
    /// Have every call to a program revert, from the next boundary on, and cancel its orders
    PauseProgram {
        /// The program's account
        program: AccountId,
        /// Let it run again
        #[arg(long)]
        resume: bool,
    },
}

#[derive(clap::Args)]
pub struct OneMarket {
    /// A market's name or number
    market: String,
}

#[derive(clap::Args)]
pub struct MarketPrice {
    /// A market's name or number
    market: String,
    /// The price
    price: String,
}

/// Rates are fractions, so 0.03 is 3%. What is not given stays as it is.
#[derive(clap::Args)]
pub struct TermsArgs {
    /// The highest leverage
    #[arg(long)]
    pub(super) leverage_max: Option<u16>,
    /// The margin below which programs may liquidate, such as 0.025. At listing it defaults to
    /// 1 / (2 × the highest leverage), which Hyperliquid's clients assume
    #[arg(long, value_parser = parse_rate)]
    pub(super) maintenance: Option<Ppm>,
    /// The margin below which the engine liquidates, such as 0.02. At listing it defaults to
    /// 80% of the maintenance margin
    #[arg(long, value_parser = parse_rate)]
    pub(super) backstop: Option<Ppm>,
    /// The fee on liquidated value, such as 0.005
    #[arg(long, value_parser = parse_rate)]
    pub(super) liquidation_fee: Option<Ppm>,
    /// The resting side's fee, such as 0.0001; negative for a rebate
    #[arg(long, value_parser = parse_rate, allow_negative_numbers = true)]
    pub(super) maker_fee: Option<Ppm>,
    /// The incoming side's fee, such as 0.0004
    #[arg(long, value_parser = parse_rate)]
    pub(super) taker_fee: Option<Ppm>,
    /// The largest position of one account, in units of the asset
    #[arg(long, value_name = "SIZE")]
    pub(super) position_max: Option<String>,
}

impl TermsArgs {
    fn amend(self, market: &MarketInfo) -> Result<Admin> {
        let terms = self.given(&market.spec)?;
        remark_on_margin(terms, market.spec.terms);
        Ok(Admin::Amend(Amendment::Terms { market: market.id, terms }))
    }

    fn given(self, spec: &MarketSpec) -> Result<SomeTerms> {
        let Self { leverage_max, maintenance, backstop, liquidation_fee, .. } = self;
        let position_max = self.position_max.map(|text| spec.sizes().parse(&text)).transpose()?;
        Ok(SomeTerms {
            leverage_max,
            maintenance,
            backstop,
            liquidation_fee,
            maker_fee: self.maker_fee,
            taker_fee: self.taker_fee,
            position_max: position_max.map(Lots),
        })
    }
}

/// A change of the highest leverage leaves the margin rates alone, since higher ones can liquidate positions.
fn remark_on_margin(given: SomeTerms, old: MarketTerms) {
    let new = given.over(old);
    let implied = MarketTerms::implied_maintenance(new.leverage_max);
    let changes_margin = given.leverage_max.is_some() || given.maintenance.is_some();
    if changes_margin && new.maintenance != implied {
        remark!(
            "With a highest leverage of {}, Hyperliquid's clients will assume a maintenance margin of {}, \
             and not {}. --maintenance changes it.",
            new.leverage_max,
            percent(implied),
            percent(new.maintenance),
        );
    }
}

/// A new market and its first mark, from what a user has written.
pub(super) fn listing(
    name: String,
    lot_decimals: u8,
    [tick, mark]: [&str; 2],
    terms: TermsArgs,
) -> Result<(MarketSpec, Ticks)> {
    anyhow::ensure!(lot_decimals <= 18, "a lot has at most 18 decimal places");
    let mut spec = MarketSpec { name, tick_value: 1, lot_decimals, terms: Default::default() };
    spec.tick_value = spec.prices().parse(tick).context("bad tick for such lots")?;
    anyhow::ensure!(spec.tick_value > 0, "the tick is zero");
    spec.terms = MarketTerms::of_a_new_market(terms.given(&spec)?);
    let mark = Ticks(spec.prices().parse(mark).context("bad mark")?);
    Ok((spec, mark))
}

#[derive(clap::Args)]
pub struct LimitsArgs {
    /// Only for this account. A limit below the venue's binds its sub-accounts too
    #[arg(long, conflicts_with_all = ["price_age_ms", "funding_interval_ms"])]
    account: Option<AccountId>,
    /// Give that account the venue's limits again
    #[arg(long, requires = "account", conflicts_with_all = ["open_orders", "ops_per_block"])]
    reset: bool,
    /// Live orders of one account
    #[arg(long)]
    open_orders: Option<u32>,
    /// Operations of one account in one block, cancels aside
    #[arg(long)]
    ops_per_block: Option<u32>,
    /// The age of a mark price beyond which it is stale, and its market takes no new risk
    #[arg(long)]
    price_age_ms: Option<Millis>,
    /// The time between funding payments. From a minute to a day, it does not change the daily rate
    #[arg(long)]
    funding_interval_ms: Option<Millis>,
}

impl LimitsArgs {
    /// The actions that set them, of which there is at least one.
    async fn send(self, client: &Client, connect: &ConnectArgs, output: Output) -> Result<()> {
        for action in self.given(client).await? {
            // A sender can settle only its first request.
            let sender = Sender::connect(connect, ClusterConfig::operator_key).await?;
            let answered = sender.again(Op::Admin(action.into()), None).await?;
            answered.report(&Markets(Vec::new()), output)?;
        }
        Ok(())
    }

    async fn given(self, client: &Client) -> Result<Vec<Admin>> {
        let (open_orders_max, ops_per_block_max) = (self.open_orders, self.ops_per_block);
        if let Some(account) = self.account {
            let limits = SomeAccountLimits { open_orders_max, ops_per_block_max };
            return account_limits(client, account, (!self.reset).then_some(limits)).await;
        }
        if let Some(funding_interval) = self.funding_interval_ms {
            remark_on_daily_rate(funding_interval, client.rules().await?);
        }
        Ok(vec![Admin::Amend(Amendment::Limits(SomeLimits {
            open_orders_max,
            ops_per_block_max,
            price_age_max: self.price_age_ms,
            funding_interval: self.funding_interval_ms,
        }))])
    }
}

/// A limit below the venue's is a ceiling, and any other is raised. Without `limits`, both are taken back.
async fn account_limits(
    client: &Client,
    account: AccountId,
    limits: Option<SomeAccountLimits>,
) -> Result<Vec<Admin>> {
    let venue = ask!(client, Query::Venue, Reply::Venue(it) => it.limits);
    let (mut raised, mut old) = (limits.unwrap_or_default(), SomeAccountLimits::default());
    let rules = client.rules().await?;
    if rules.has_sub_accounts() {
        old = client.profile(account).await?.ceilings;
    } else if raised.is_any_below(&venue) {
        anyhow::bail!(
            "before rules 5, an account's limits cannot be below the venue's {} open orders and {} operations a block; `--reset` gives it those again",
            venue.open_orders_max,
            venue.ops_per_block_max
        );
    }
    let ceilings = limits.map(|it| it.as_ceilings(old, &venue)).unwrap_or_default();
    raised.open_orders_max.take_if(|it| *it < venue.open_orders_max);
    raised.ops_per_block_max.take_if(|it| *it < venue.ops_per_block_max);
    let raising = match limits {
        None => Some(Admin::SetAccountLimits { account, limits: AccountLimits::default() }),
        Some(given) if raised == SomeAccountLimits::default() && given != raised => None,
        Some(_) => Some(Admin::Amend(Amendment::AccountLimits { account, limits: raised })),
    };
    let lowering = (limits.map(|limits| Admin::Amend(Amendment::Ceilings { account, limits })))
        .filter(|it| Rules::needed_for(&[Op::Admin(it.clone().into())]) <= rules)
        .unwrap_or(Admin::SetAccountCeilings { account, ceilings });
    let lowering = (ceilings != old || raising.is_none()).then_some(lowering);
    Ok(lowering.into_iter().chain(raising).collect())
}

fn remark_on_daily_rate(funding_interval: Millis, rules: Rules) {
    let span = Limits { funding_interval, ..Limits::default() }.funding_span(rules);
    if span != funding_interval {
        let span = span_text(span);
        kestrel_net::remark!(
            "each such interval pays the funding of {span}, so the daily rate changes"
        );
    }
}

pub async fn run(command: AdminCommand, Plain { output, connect }: Plain) -> Result<()> {
    refuse_the_venue(&command)?;
    let sender = match command {
        AdminCommand::Price(_) => Sender::connect(&connect, ClusterConfig::oracle_key).await?,
        _ => Sender::connect(&connect, ClusterConfig::operator_key).await?,
    };
    let markets = Markets::load(&sender.client).await?;
    let priced = |it: MarketPrice| {
        let market = markets.find(&it.market)?;
        anyhow::Ok((market.id, parse_price(market, &it.price)?))
    };
    let move_money =
        |funds, it: ReferenceArg| sender.move_money(funds, Naming::Given(it.reference), None);
    let once = |action: Admin| sender.once(Op::Admin(action.into()));
    let set = |action: Admin| sender.again(Op::Admin(action.into()), None);
    let pause = |program, paused| set(Admin::PauseProgram { program, paused });
    let set_status = async |it: OneMarket, status| {
        set(Admin::SetStatus { market: markets.find(&it.market)?.id, status }).await
    };
    let answered = match command {
        AdminCommand::OpenAccount { owner: owners, new_key, deposit, reference } => {
            let opening = Opening { owners, deposit, reference: reference.reference };
            return open_account(&sender, opening, new_key, &connect, output).await;
        }
        AdminCommand::Limits(limits) => return limits.send(&sender.client, &connect, output).await,
        AdminCommand::Deposit { account, amount, reference } => {
            move_money(Funds::Deposit { account, amount }, reference).await
        }
        AdminCommand::Reverse { deposit, reference } => {
            move_money(Funds::ReverseDeposit(deposit), reference).await
        }
        AdminCommand::Account { account, status: None } => {
            return accounts::show_profile(&sender.client, account, output).await;
        }
        AdminCommand::Account { account, status: Some(status) } => {
            set(Admin::SetAccountStatus { account, status }).await
        }
        AdminCommand::CancelOrders { account, market } => {
            let market = market.map(|it| markets.find(&it).map(|it| it.id)).transpose()?;
            set(Admin::CancelOrders { account, market }).await
        }
        AdminCommand::Insure { amount, reference } => {
            move_money(Funds::FundInsurance(amount), reference).await
        }
        AdminCommand::WithdrawFees { amount, reference } => {
            move_money(Funds::WithdrawFees(amount), reference).await
        }
        AdminCommand::Import(args) => {
            return import::run(&sender.client, &connect.config()?.id, args, output).await;
        }
        AdminCommand::Operator(it) => return operators::run(&sender, it, &connect, output).await,
        AdminCommand::Closing(it) => return closing::run(&sender, it, output).await,
        AdminCommand::Recovery(it) => return recovery::run(&sender, it, output).await,
        AdminCommand::Accounts => return directory::accounts(&sender.client, output).await,
        AdminCommand::Programs => return directory::programs(&sender.client, output).await,
        AdminCommand::Withdrawals { change } => {
            return withdrawals::run(&sender, change, output).await;
        }
        AdminCommand::Reference { reference, account } => {
            let account = account.unwrap_or(AccountId::VENUE);
            return reference::show(&sender.client, account, reference, output).await;
        }
        AdminCommand::Price(it) => return send_price(&sender, &markets, priced(it)?, output).await,
        AdminCommand::List { name, lot_decimals, tick, mark, terms } => {
            let (spec, mark) = listing(name, lot_decimals, [&tick, &mark], terms)?;
            once(Admin::ListMarket { spec, mark }).await
        }
        AdminCommand::Open(it) => set_status(it, MarketStatus::Open).await,
        AdminCommand::CancelOnly(it) => set_status(it, MarketStatus::CancelOnly).await,
        AdminCommand::Halt(it) => set_status(it, MarketStatus::Halted).await,
        AdminCommand::Settle(it) => {
            let (market, price) = priced(it)?;
            once(Admin::SettleMarket { market, price }).await
        }
        AdminCommand::Terms { market, terms } => set(terms.amend(markets.find(&market)?)?).await,
        AdminCommand::FeeTiers { tier, .. } => return fees::set_table(&sender, tier, output).await,
        AdminCommand::FeeTier { account, tier } => {
            let tier = fees::check_tier(tier, &sender.client.fees(None).await?)?;
            set(Admin::SetFeeTier { account, tier }).await
        }
        AdminCommand::Cap { market, value } => {
            set(Admin::SetPositionCap { market: markets.find(&market)?.id, value }).await
        }
        AdminCommand::UpgradeDelay { seconds } => set(Admin::SetUpgradeDelay(seconds)).await,
        AdminCommand::WaiveExits { program } => once(waiver(&sender.client, program).await?).await,
        AdminCommand::PauseProgram { program, resume } => pause(program, !resume).await,
        AdminCommand::Guards(guards) => set(Admin::Amend(Amendment::Guards(guards.given()))).await,
        AdminCommand::GrantOwner { account, owner: key } => {
            once(Admin::GrantOwner { account, key }).await
        }
        AdminCommand::GrantToken { account, trade } => {
            let kind = kestrel_http::TokenKind::asked(trade, false);
            return privacy::new_token(&sender, (account, kind), &connect, output).await;
        }
        AdminCommand::HoldTakers { market, setting: holds } => {
            set(Admin::HoldTakers { market: markets.find(&market)?.id, holds }).await
        }
    };
    answered?.report(&markets, output)
}

/// A gateway of an earlier release could not even decode it.
async fn waiver(client: &Client, program: AccountId) -> Result<Admin> {
    let rules = client.rules().await?;
    anyhow::ensure!(rules.waits_for_users(), "under rules {rules}, no upgrade waits for a user");
    Ok(Admin::WaiveExits { program })
}

fn refuse_the_venue(command: &AdminCommand) -> Result<()> {
    match command {
        AdminCommand::Deposit { account: AccountId::VENUE, .. } => anyhow::bail!(
            "account 0 is the venue itself, and takes no deposit; `kestrel admin insure` adds to its fund"
        ),
        AdminCommand::GrantToken { account: AccountId::VENUE, .. } => anyhow::bail!(
            "account 0 is the venue itself, and its token reads every account; `kestrel token new` makes that"
        ),
        _ => Ok(()),
    }
}

async fn open_account(
    sender: &Sender,
    opening: Opening,
    new_key: Option<PathBuf>,
    connect: &ConnectArgs,
    output: Output,
) -> Result<()> {
    let cluster = connect.config()?.id;
    opening.owners.iter().try_for_each(|it| check_is_a_wallets(*it, &cluster))?;
    if let Some(path) = new_key {
        return new_key::open_account(sender, opening, &path, output).await;
    }
    let Opening { owners, deposit, reference } = opening;
    let has_only_wallets = owners.iter().all(|it| matches!(it, PublicKey::Address(_)));
    let funds = Funds::OpenAccount { owners, deposit };
    let answered = sender.move_money(funds, Naming::Given(reference), None).await?;
    match has_only_wallets {
        true => privacy::report_with_token(answered, connect, output).await,
        false => answered.report(&Markets(Vec::new()), output),
    }
}

async fn send_price(
    sender: &Sender,
    markets: &Markets,
    price: (MarketId, Ticks),
    output: Output,
) -> Result<()> {
    let market = &markets.0[usize::from(price.0.0)];
    // The venue passes over such a price, so as not to refuse the others that a feeder sends with it.
    anyhow::ensure!(
        market.status != MarketStatus::Settled,
        "the market is settled, so its price is final"
    );
    sender.price(price, marks::effect(&sender.client, price)).await?.report(markets, output)?;
    marks::warn_unless_mark(&sender.client, price).await;
    Ok(())
}
