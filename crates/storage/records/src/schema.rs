//! The records' columns, and how an event becomes a row and comes back. See `docs/operators/records.md`.

use crate::table::{Damaged, Group, Rows, Type::*, columns};
use anyhow::Result;
use kestrel_types::*;

columns! {
    /// The timeline, which is 0 until the first restore.
    History: "history" Signed,
    /// The block's number.
    Block: "block" Signed,
    /// The block's lane: `fast` or `slow`.
    Lane: "lane" Word,
    /// The block's time, in UTC.
    Time: "time" Time,
    /// Whose row it is. A mark or a funding rate has none.
    Account: "account" Signed,
    /// The number of the row's update in the account's stream.
    Update: "update_seq" Signed,
    /// The row's place within that update.
    Item: "item" Signed,
    /// What the row is of. The next table lists the kinds.
    Kind: "kind" Word,
    /// The market's number.
    Market: "market" Signed,
    /// The change in collateral or, for a fill, the profit realised before the fee.
    Amount: "amount" Decimal(6),
    /// What a fill or a call cost. A rebate is negative.
    Fee: "fee" Decimal(6),
    /// The other account or the program.
    Counterparty: "counterparty" Signed,
    /// The trade's number in its market. The other side's row has the same `market` and `trade`.
    Trade: "trade" Signed,
    /// How the account came to trade: `maker`, `taker`, `liquidated`, `deleveraged`, `settled`, or the insurance
    /// fund's `takeover`.
    Role: "role" Word,
    /// `buy` or `sell`.
    Side: "side" Word,
    /// A fill's price, or the mark price.
    Price: "price" Signed,
    /// A fill's size.
    Lots: "lots" Signed,
    /// What is left of the order after a fill.
    LotsLeft: "lots_left" Signed,
    /// The position after a fill, or the one that paid or got funding. It is negative when short.
    Position: "position" Signed,
    /// The account's name for the order, which is HTTP's `oid`.
    ClientId: "client_id" Unsigned,
    /// The funding rate, in parts per million.
    Rate: "rate_ppm" Signed,
    /// What one long lot has paid in funding since the market's listing.
    FundingIndex: "funding_index" Decimal(12),
    /// The call's number.
    Call: "call_id" Signed,
    /// If the account's own request caused the row, the key that sent it.
    Key: "key_id" Signed,
    /// That request's session.
    Session: "session" Unsigned,
    /// That request's number in its session.
    Request: "request" Unsigned,
    /// JSON, as the row's kind says.
    Detail: "detail" Text,
    /// A whole receipt, in the encoding of `docs/reference/messages.md`.
    Receipt: "receipt" Binary,
    /// The venue's number for the order when it traded.
    OrderId: "order_id" Signed,
    /// The order's tag, which is HTTP's `cloid`, in hex.
    Tag: "tag" Text,
}

/// The texts that stand for an enum's variants, in the variants' order.
pub struct Words<T: 'static>(&'static [(T, &'static str)]);

impl<T: Copy + PartialEq> Words<T> {
    pub fn of(&self, value: T) -> &'static str {
        self.0.iter().find(|it| it.0 == value).expect("each variant has its word").1
    }

    /// False if a group has only words that are known, and not wanted.
    pub fn may_have(
        &self,
        group: &Group,
        column: impl Into<usize>,
        wants: impl Fn(T) -> bool,
    ) -> Result<bool> {
        group.may_have(column, |word| self.find(word).is_none_or(&wants))
    }

    fn find(&self, word: &[u8]) -> Option<T> {
        self.0.iter().find(|it| it.1.as_bytes() == word).map(|it| it.0)
    }

    pub fn read(&self, group: &Group, column: impl Into<usize>, row: usize) -> Result<T> {
        let word = group.bytes(column, row)?.ok_or(Damaged)?;
        let unknown = || anyhow::anyhow!("the records have a kind that only a newer build knows");
        self.find(word).ok_or_else(unknown)
    }
}

pub const KINDS: Words<RecordKind> = Words(&[
    (RecordKind::Fill, "fill"),
    (RecordKind::Funding, "funding"),
    (RecordKind::Deposit, "deposit"),
    (RecordKind::Withdrawal, "withdrawal"),
    (RecordKind::Insurance, "insurance"),
    (RecordKind::LiquidationFee, "liquidation_fee"),
    (RecordKind::LiquidationReward, "liquidation_reward"),
    (RecordKind::Program, "program"),
    (RecordKind::Gas, "gas"),
    (RecordKind::Receipt, "receipt"),
    (RecordKind::Reference, "reference"),
    (RecordKind::Balance, "balance"),
    (RecordKind::Key, "key"),
    (RecordKind::Action, "action"),
    (RecordKind::Custody, "custody"),
    (RecordKind::Mark, "mark"),
    (RecordKind::FundingRate, "funding_rate"),
    (RecordKind::Removal, "removal"),
    (RecordKind::WithdrawalRequest, "withdrawal_request"),
    (RecordKind::WithdrawalVoid, "withdrawal_void"),
    (RecordKind::DepositReversal, "deposit_reversal"),
    (RecordKind::Transfer, "transfer"),
    (RecordKind::SubAccountTransfer, "sub_account_transfer"),
    (RecordKind::CustodyStep, "custody_step"),
]);
pub const ROLES: Words<FillKind> = Words(&[
    (FillKind::Maker, "maker"),
    (FillKind::Taker, "taker"),
    (FillKind::Liquidated, "liquidated"),
    (FillKind::Deleveraged, "deleveraged"),
    (FillKind::Settled, "settled"),
    (FillKind::Takeover, "takeover"),
]);
pub const SIDES: Words<Side> = Words(&[(Side::Buy, "buy"), (Side::Sell, "sell")]);
pub const LANES: Words<Lane> = Words(&[(Lane::Fast, "fast"), (Lane::Slow, "slow")]);

/// One record, with what only the operator may see.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Row {
    /// Whose it is.
    pub subject: Subject,
    /// What its subject was told.
    pub record: Recorded,
    /// The subject's own request that caused it, if one did.
    pub request: Option<RequestId>,
    /// The other party to a fill.
    pub counterparty: Option<AccountId>,
}

/// The column that a subject's rows are sorted by, and its value there.
pub fn key(subject: Subject) -> (Col, i64) {
    match subject {
        Subject::Account(account) => (Col::Account, account.0.into()),
        Subject::Market(market) => (Col::Market, market.0.into()),
    }
}

pub fn write(row: &Row, history: HistoryId, to: &mut Rows) {
    let Row { subject, record: Recorded { place, time, event }, request, counterparty } = row;
    to.unsigned(Col::History, history.0);
    to.unsigned(Col::Block, place.block.number.0);
    to.text(Col::Lane, LANES.of(place.block.lane));
    to.unsigned(Col::Time, time.0);
    to.unsigned(Col::Update, place.update.0);
    to.signed(Col::Item, place.item);
    to.text(Col::Kind, KINDS.of(RecordKind::of(event).expect("only kept events become rows")));
    let (column, id) = key(*subject);
    to.signed(column, id);
    if let Some(RequestId { key, session, seq }) = request {
        to.signed(Col::Key, key.0);
        to.unsigned(Col::Session, session.0);
        to.unsigned(Col::Request, *seq);
    }
    counterparty.iter().for_each(|other| to.signed(Col::Counterparty, other.0));
    match event {
        Event::Filled(fill) => write_fill(fill, to),
        Event::Transfer { amount, reason } => write_transfer(**amount, *reason, to),
        Event::Marked(marks) => write_mark(&marks[0], to),
        Event::Receipt(receipt) => {
            to.unsigned(Col::Call, receipt.call.0);
            to.decimal(Col::Fee, receipt.fee.0);
            receipt.program.iter().for_each(|program| to.signed(Col::Counterparty, program.0));
            receipt.outcome.as_ref().err().iter().for_each(|why| write_json(why, to));
            to.text(Col::Receipt, codec::encode(receipt));
        }
        Event::Custody(custody) => {
            to.decimal(Col::Amount, custody.amount.0);
            to.signed(Col::Counterparty, custody.account.0);
            write_json(event, to);
        }
        Event::CustodyStep(step) => {
            to.decimal(Col::Amount, -step.outflow().0);
            to.signed(Col::Counterparty, step.account.0);
            write_json(event, to);
        }
        rare => write_json(rare, to),
    }
}

fn write_json(value: &impl serde::Serialize, to: &mut Rows) {
    to.text(Col::Detail, serde_json::to_vec(value).expect("every event has a JSON form"));
}

fn write_fill(fill: &Fill, to: &mut Rows) {
    to.signed(Col::Market, fill.market.0);
    to.decimal(Col::Amount, fill.realised.0);
    to.decimal(Col::Fee, fill.fee.0);
    to.unsigned(Col::Trade, fill.trade.0);
    if fill.kind == FillKind::TakenOver {
        to.text(Col::Role, ROLES.of(FillKind::Liquidated));
        write_json(&fill.kind, to);
    } else {
        to.text(Col::Role, ROLES.of(fill.kind));
    }
    to.text(Col::Side, SIDES.of(fill.side));
    to.signed(Col::Price, fill.price.0);
    to.unsigned(Col::Lots, fill.lots.0);
    to.unsigned(Col::LotsLeft, fill.lots_left.0);
    to.signed(Col::Position, fill.position.0);
    fill.client_id.iter().for_each(|id| to.unsigned(Col::ClientId, id.0));
    fill.order_id.iter().for_each(|id| to.unsigned(Col::OrderId, id.0));
    fill.tag.iter().for_each(|tag| to.text(Col::Tag, tag.to_hex()));
}

fn write_transfer(amount: Atoms, reason: TransferReason, to: &mut Rows) {
    use TransferReason::*;
    to.decimal(Col::Amount, amount.0);
    match reason {
        Deposit | Withdrawal | Insurance | Gas => {}
        WithdrawalRequested | WithdrawalVoided | DepositReversed => {}
        Funding(market) | LiquidationFee(market) => to.signed(Col::Market, market.0),
        Program(other) | LiquidationReward(other) | Transfer(other) | SubAccount(other) => {
            to.signed(Col::Counterparty, other.0)
        }
        FundingPaid { market, rate, position } => {
            to.signed(Col::Market, market.0);
            to.signed(Col::Rate, rate.0);
            to.signed(Col::Position, position.0);
        }
    }
}

fn write_mark(marked: &Marked, to: &mut Rows) {
    to.signed(Col::Price, marked.mark.0);
    to.unsigned(Col::Trade, marked.last_trade.0);
    to.decimal(Col::FundingIndex, marked.funding_index.0);
    marked.funding_rate.iter().for_each(|rate| to.signed(Col::Rate, rate.0));
    marked.spec.iter().for_each(|spec| write_json(spec, to));
}

/// One row of a group, being read.
pub struct Cells<'a>(pub &'a Group<'a>, pub usize);

impl Cells<'_> {
    fn optional<T: TryFrom<i64>>(&self, column: Col) -> Result<Option<T>> {
        let number = self.0.number(column, self.1)?;
        Ok(number.map(|number| T::try_from(number).map_err(|_| Damaged)).transpose()?)
    }

    fn get<T: TryFrom<i64>>(&self, column: Col) -> Result<T> {
        Ok(self.optional(column)?.ok_or(Damaged)?)
    }

    fn unsigned(&self, column: Col) -> Result<Option<u64>> {
        Ok(self.optional(column)?.map(i64::cast_unsigned))
    }

    fn bytes(&self, column: Col) -> Result<&[u8]> {
        Ok(self.0.bytes(column, self.1)?.ok_or(Damaged)?)
    }

    fn decimal(&self, column: Col) -> Result<i128> {
        Ok(i128::from_be_bytes(self.bytes(column)?.try_into()?))
    }

    pub fn kind(&self) -> Result<RecordKind> {
        KINDS.read(self.0, Col::Kind, self.1)
    }

    pub fn time(&self) -> Result<Millis> {
        self.get(Col::Time).map(Millis)
    }

    pub fn block(&self) -> Result<BlockId> {
        let lane = LANES.read(self.0, Col::Lane, self.1)?;
        Ok(BlockId { number: BlockNumber(self.get(Col::Block)?), lane })
    }

    pub fn subject(&self) -> Result<Subject> {
        Ok(match self.optional(Col::Account)? {
            Some(account) => Subject::Account(AccountId(account)),
            None => Subject::Market(self.market()?),
        })
    }

    /// The trade, if this is a fill.
    pub fn trade(&self) -> Result<Option<(MarketId, TradeSeq)>> {
        let is_fill = self.kind()? == RecordKind::Fill;
        is_fill.then(|| Ok((self.market()?, TradeSeq(self.get(Col::Trade)?)))).transpose()
    }

    /// The same with its terms.
    pub fn print(&self) -> Result<Option<crate::scan::Print>> {
        let Some((market, seq)) = self.trade()? else { return Ok(None) };
        let (block, time) = (self.block()?, self.time()?);
        let (price, lots) = (Ticks(self.get(Col::Price)?), Lots(self.get(Col::Lots)?));
        Ok(Some(crate::scan::Print { block, market, seq, time, price, lots }))
    }

    fn market(&self) -> Result<MarketId> {
        self.get(Col::Market).map(MarketId)
    }

    pub fn place(&self) -> Result<RecordPlace> {
        let (update, item) = (UpdateSeq(self.get(Col::Update)?), self.get(Col::Item)?);
        Ok(RecordPlace { block: self.block()?, update, item })
    }

    pub fn record(&self) -> Result<Recorded> {
        Ok(Recorded { place: self.place()?, time: self.time()?, event: self.event()? })
    }

    pub fn request(&self) -> Result<Option<RequestId>> {
        Ok(match (self.unsigned(Col::Session)?, self.unsigned(Col::Request)?) {
            (Some(session), Some(seq)) => Some(RequestId {
                key: KeyId(self.get(Col::Key)?),
                session: SessionId(session),
                seq,
            }),
            _ => None,
        })
    }

    pub fn row(&self) -> Result<Row> {
        let (request, other) = (self.request()?, self.optional(Col::Counterparty)?.map(AccountId));
        let counterparty = if self.kind()? == RecordKind::Fill { other } else { None };
        Ok(Row { subject: self.subject()?, record: self.record()?, request, counterparty })
    }

    fn event(&self) -> Result<Event> {
        use RecordKind::*;
        let other = || self.get(Col::Counterparty).map(AccountId);
        let reason = match self.kind()? {
            Fill => return Ok(Event::Filled(self.fill()?.into())),
            Mark | FundingRate => return Ok(Event::Marked([self.mark()?].into())),
            Receipt => return Ok(Event::Receipt(codec::decode(self.bytes(Col::Receipt)?)?)),
            Reference | Balance | Key | Action | Custody | CustodyStep | Removal => {
                return Ok(serde_json::from_slice(self.bytes(Col::Detail)?)?);
            }
            Funding => match self.optional(Col::Rate)? {
                Some(rate) => TransferReason::FundingPaid {
                    market: self.market()?,
                    rate: Ppm(rate),
                    position: NetLots(self.get(Col::Position)?),
                },
                None => TransferReason::Funding(self.market()?),
            },
            Deposit => TransferReason::Deposit,
            Withdrawal => TransferReason::Withdrawal,
            Insurance => TransferReason::Insurance,
            LiquidationFee => TransferReason::LiquidationFee(self.market()?),
            LiquidationReward => TransferReason::LiquidationReward(other()?),
            Program => TransferReason::Program(other()?),
            Gas => TransferReason::Gas,
            WithdrawalRequest => TransferReason::WithdrawalRequested,
            WithdrawalVoid => TransferReason::WithdrawalVoided,
            DepositReversal => TransferReason::DepositReversed,
            Transfer => TransferReason::Transfer(other()?),
            SubAccountTransfer => TransferReason::SubAccount(other()?),
        };
        Ok(Event::Transfer { amount: Atoms(self.decimal(Col::Amount)?).into(), reason })
    }

    pub fn client_id(&self) -> Result<Option<ClientOrderId>> {
        Ok(self.unsigned(Col::ClientId)?.map(ClientOrderId))
    }

    pub fn tag(&self) -> Result<Option<OrderTag>> {
        let tag = |hex: &bytes::Bytes| OrderTag::from_hex(str::from_utf8(hex).ok()?);
        Ok(self.0.bytes(Col::Tag, self.1)?.map(|hex| tag(hex).ok_or(Damaged)).transpose()?)
    }

    fn fill(&self) -> Result<Fill> {
        Ok(Fill {
            client_id: self.client_id()?,
            order_id: self.unsigned(Col::OrderId)?.map(OrderId),
            tag: self.tag()?,
            market: self.market()?,
            trade: TradeSeq(self.get(Col::Trade)?),
            side: SIDES.read(self.0, Col::Side, self.1)?,
            price: Ticks(self.get(Col::Price)?),
            lots: Lots(self.get(Col::Lots)?),
            lots_left: Lots(self.get(Col::LotsLeft)?),
            kind: match self.0.bytes(Col::Detail, self.1)? {
                Some(json) => serde_json::from_slice(json)?,
                None => ROLES.read(self.0, Col::Role, self.1)?,
            },
            fee: Atoms(self.decimal(Col::Fee)?),
            realised: Atoms(self.decimal(Col::Amount)?),
            position: NetLots(self.get(Col::Position)?),
        })
    }

    fn mark(&self) -> Result<Marked> {
        let spec = self.0.bytes(Col::Detail, self.1)?;
        Ok(Marked {
            market: self.market()?,
            mark: Ticks(self.get(Col::Price)?),
            last_trade: TradeSeq(self.get(Col::Trade)?),
            funding_index: FundingIndex(self.decimal(Col::FundingIndex)?),
            funding_rate: self.optional(Col::Rate)?.map(Ppm),
            spec: spec.map(|json| serde_json::from_slice(json)).transpose()?,
        })
    }
}
