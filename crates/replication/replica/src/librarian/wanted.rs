//! What can be looked up, and where in the archive.

use kestrel_archive::ArchiveReader;
use kestrel_types::*;

pub(crate) enum Wanted {
    /// `end` is the stream's last number as of the lookup's head.
    History {
        stream: Stream,
        after: u64,
        limit: u32,
        end: u64,
    },
    Sweep(Sweep),
    Receipts(BlockId),
    Receipt(CallId),
    BlockTime(BlockId),
    FirstAnswer(NotRun),
    /// `first` is the account's first update, and `furthest` the latest time from which the venue
    /// has stepped back.
    Activity {
        account: AccountId,
        first: Option<UpdateSeq>,
        furthest: Millis,
        wanted: Activity,
    },
    /// `live` is what the state has of `orders`.
    Stories {
        account: AccountId,
        first: Option<UpdateSeq>,
        furthest: Millis,
        rules: Rules,
        orders: Orders,
        live: Vec<OrderInfo>,
    },
    Records(Box<RecordsScan>, RecordsReply),
    Chart(ChartQuery),
}

/// Makes the reply that was asked for from a page and its keys.
pub(crate) type RecordsReply = fn(RecordsPage, Vec<Option<KeyId>>) -> Reply;

impl Wanted {
    /// The account whose past it reads.
    pub fn account(&self) -> Option<AccountId> {
        match *self {
            Self::History { stream: Stream::Account(account), .. }
            | Self::FirstAnswer(NotRun { account, .. })
            | Self::Activity { account, .. }
            | Self::Stories { account, .. } => Some(account),
            _ => None,
        }
    }

    /// One whose length an account's past decides fails with [`QueryError::Busy`] once it is late.
    pub fn look_up(
        &self,
        archive: &ArchiveReader,
        head: BlockId,
        is_late: &dyn Fn() -> bool,
    ) -> Result<Reply, QueryError> {
        let past = |account, first, furthest| {
            archive.past(account, first, head).stepped_back_from(furthest).until(is_late)
        };
        match *self {
            Self::History { stream, after, limit, end } => {
                archive.history(stream, after, limit, end).map(Reply::History)
            }
            Self::Sweep(ref sweep) => archive.sweep(sweep).map(Reply::Sweep),
            Self::Receipts(block) | Self::BlockTime(block) if block > head => {
                Err(QueryError::BeyondEnd)
            }
            Self::BlockTime(block) => archive.block_time(block).map(Reply::BlockTime),
            Self::Receipts(block) => archive.last_receipts(block).map(Reply::Receipts),
            Self::Receipt(call) => {
                archive.receipt(call, head).map(|it| Reply::Receipts(Vec::from_iter(it)))
            }
            Self::FirstAnswer(request) => archive.first_answer(request).map(Reply::FirstAnswer),
            Self::Activity { account, first, furthest, wanted } => {
                past(account, first, furthest).activity(wanted).map(Reply::Activity)
            }
            Self::Stories { account, first, furthest, rules, ref orders, ref live } => {
                past(account, first, furthest)
                    .under(rules)
                    .stories(orders, live)
                    .map(Reply::Stories)
            }
            Self::Records(..) | Self::Chart(_) => Err(QueryError::Unavailable),
        }
    }
}
