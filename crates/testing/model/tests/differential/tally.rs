//! Names for what happened in a block, so that a test can require that its rare cases came up.

use kestrel_model::Block;
use kestrel_types::*;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;

fn variant(value: &dyn Debug) -> String {
    format!("{value:?}").split(|c: char| !c.is_alphanumeric()).next().unwrap().to_owned()
}

/// `replies` are of the state after the block.
pub fn names(block: &Block, replies: &[Option<Reply>]) -> Vec<String> {
    let mut names = vec!["NotRun".to_owned(); block.not_run.len()];
    let replies = || replies.iter().flatten();
    names.extend(replies().filter_map(of_reply).map(String::from));
    let fund =
        replies().find_map(|it| if let Reply::Fund(fund) = it { fund.account } else { None });
    let has_requests =
        block.updates.iter().any(|it| it.head.answer.is_some() && it.head.account.0 > 0);
    names.extend(of_held_orders(block));
    let is_hourly = replies()
        .any(|it| matches!(it, Reply::Venue(it) if it.limits.funding_interval.0 >= 60_000));
    let mut last_fill = None;
    for update in &block.updates {
        for event in &update.events {
            let name = of_event(event, block.head.id.lane);
            names.extend((update.head.account.0 >= 1 << 25).then(|| format!("Fresh:{name}")));
            names.extend(
                (is_hourly && name == "FundingPaid").then(|| "FundingOfPartOfAnHour".into()),
            );
            names.push(name);
            match event {
                Event::Marked(marks) => {
                    let has_passed = marks.windows(2).any(|it| it[0].market == it[1].market);
                    names.extend(has_passed.then(|| "PassedMark".into()));
                }
                Event::ProgramChanged(it) => names.push(format!("Program:{}", variant(&it.change))),
                Event::Queued { .. } if update.head.answer.is_none() => names.push("WakeUp".into()),
                Event::Memo(memo) => names.push(format!("Memo:{}", variant(memo))),
                Event::Closing(it) => names.push(format!("Closing:{:?}", it.stage)),
                Event::Recovery(it) => names.push(format!("Recovery:{:?}", it.stage)),
                Event::Administered(admin) => names.push(format!("Admin:{}", variant(admin))),
                Event::KeyAdded(key) if key.0 >= 1 << 16 => names.push("FreshKey".into()),
                Event::Filled(fill) => {
                    let met_an_order = last_fill.replace(fill.kind) == Some(FillKind::Maker);
                    let is_sale = met_an_order && Some(update.head.account) == fund;
                    names.extend(is_sale.then(|| "FundSold".into()));
                }
                Event::Removed { reason, .. } if !has_requests => {
                    names.push(format!("RemovedAtAClose:{reason:?}"));
                }
                _ => {}
            }
        }
    }
    names
}

/// What shows that an order was held while other things happened to its account.
fn of_held_orders(block: &Block) -> Vec<String> {
    let (mut names, mut last_trades, mut takers) = (Vec::new(), BTreeMap::new(), BTreeSet::new());
    for Update { head, events } in &block.updates {
        for (at, event) in events.iter().enumerate() {
            match (event, events.get(at + 1)) {
                (
                    Event::Placed { order, extras: None, .. },
                    Some(Event::Removed { client_id, reason, .. }),
                ) if order.tif.is_immediate() && order.client_id == *client_id => {
                    names.push(format!("Held:{reason:?}"));
                }
                (Event::Filled(fill), _) => {
                    let last = last_trades.insert((head.account, fill.market), fill.trade);
                    let is_first_of_turn = matches!(events[0], Event::Turn(_)) && at <= 2;
                    let follows_a_fill = is_first_of_turn && last.is_some();
                    names.extend(follows_a_fill.then(|| "TurnAfterAnEarlierFill".into()));
                }
                (Event::Turn(turn), _) if turn.remainder.is_some() => {
                    names.push("Remainder".into())
                }
                (Event::Held { .. }, _) => _ = takers.insert(head.account),
                (Event::Queued { .. }, _) if takers.contains(&head.account) => {
                    names.push("QueuedBehindATaker".into());
                }
                _ => {}
            }
        }
    }
    names
}

fn of_reply(reply: &Reply) -> Option<&'static str> {
    let is_unfinished = |it: &OrderInfo| {
        matches!(it.extras.trigger, Some(Trigger::Stop(Ticks(0)) | Trigger::TakeProfit(Ticks(0))))
    };
    match reply {
        Reply::Venue(venue) if venue.insurance.0 < 0 => Some("Debt"),
        Reply::Withdrawals(it) if !it.owed.is_empty() => Some("Owes"),
        Reply::Withdrawals(it) if it.taken_again.0 > 0 => Some("TakenAgain"),
        Reply::Withheld(amount) if amount.0 > 0 => Some("Withheld"),
        Reply::Fund(fund) if !fund.positions.is_empty() => Some("FundHolds"),
        Reply::Orders(orders) if orders.iter().any(is_unfinished) => Some("Unfinished"),
        _ => None,
    }
}

fn of_event(event: &Event, lane: Lane) -> String {
    match event {
        Event::Placed { order, .. } if order.client_id.0 == kestrel_abi::CLOSING_ID => {
            if lane == Lane::Slow { "Unwinding" } else { "FundingRefused" }.into()
        }
        Event::Filled(fill) if fill.kind == FillKind::Maker && fill.client_id.is_none() => {
            "InKind".into()
        }
        Event::Rejected { reason, .. } => variant(reason),
        Event::Filled(fill) => variant(&fill.kind),
        Event::Removed { reason, .. } => format!("Removed:{reason:?}"),
        Event::Transfer { reason, .. } => variant(reason),
        Event::Moved(it) if it.repeat => format!("Repeat:{}", variant(&it.movement.funds)),
        Event::Receipt(receipt) => match &receipt.outcome {
            Ok(_) if receipt.fills.is_empty() => "Committed".into(),
            Ok(_) => "CallTraded".into(),
            Err(Revert::Trapped(why)) if why.contains("E25") => "TradersWrite".into(),
            Err(revert) => variant(revert),
        },
        other => variant(other),
    }
}
