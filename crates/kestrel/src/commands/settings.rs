//! Changing some of the operator's settings, and leaving the rest as they are.

use super::*;
use crate::sending::Answered;

const VENUE: Stream = Stream::Account(AccountId::VENUE);

pub async fn change(sender: &Sender, mut change: Amendment) -> Result<Answered> {
    let (client, op) = (&sender.client, Op::Admin(Admin::Amend(change).into()));
    if Rules::needed_for(std::slice::from_ref(&op)) <= client.rules().await? {
        return sender.again(op, None).await;
    }
    // Earlier rules take only all the settings together. That undoes what another operator has
    // changed since they were read, so it is then put back.
    loop {
        let cursor = ask!(client, Query::StreamEnd(VENUE), Reply::StreamEnd(it) => it);
        let (old, new) = before_and_after(client, change).await?;
        let answered = sender.again(Op::Admin(new.into()), None).await?;
        if answered.rejection().is_some() {
            return Ok(answered);
        }
        let others = match actions_between(client, cursor, answered.ack.update.head.seq).await {
            Ok(others) => others,
            Err(error) => anyhow::bail!(answered.doubt(format!(
                "it may have undone a change that another operator made just then ({error:#})"
            ))),
        };
        let merged = others.iter().rev().fold(change, |change, other| keeping(change, &old, other));
        if std::mem::replace(&mut change, merged) == merged {
            return Ok(answered);
        }
        answered.settle_after(|| Ok(()))?;
    }
}

/// The actions that set what is in force, and that with the change.
async fn before_and_after(client: &Client, change: Amendment) -> Result<(Admin, Admin)> {
    Ok(match change {
        Amendment::Terms { market, terms } => {
            let markets = client.markets().await?;
            let old = markets.get(usize::from(market.0)).context("unknown market")?.spec.terms;
            [old, terms.over(old)].map(|terms| Admin::SetTerms { market, terms }).into()
        }
        Amendment::Limits(limits) => {
            let old = ask!(client, Query::Venue, Reply::Venue(it) => it.limits);
            [old, limits.over(old)].map(Admin::SetLimits).into()
        }
        Amendment::Guards(guards) => {
            let old = marks::load(client).await?.1.guards;
            [old, guards.over(old)].map(Admin::SetGuards).into()
        }
        Amendment::AccountLimits { .. } => anyhow::bail!(kestrel_client::Refusal::RulesNotActive),
    })
}

async fn actions_between(client: &Client, mut after: u64, end: UpdateSeq) -> Result<Vec<Admin>> {
    let mut actions = Vec::new();
    while after + 1 < end.0 {
        let query = Query::History { stream: VENUE, after, limit: PAGE_MAX };
        for (_, item) in ask!(client, query, Reply::History(it) => it) {
            let StreamItem::Update(update) = item else { continue };
            after = update.head.seq.0;
            let events = update.events.into_iter().filter(|_| after < end.0);
            actions.extend(events.filter_map(|event| match event {
                Event::Administered(action) => Some(*action),
                _ => None,
            }));
        }
    }
    Ok(actions)
}

fn keeping(change: Amendment, old: &Admin, other: &Admin) -> Amendment {
    use Admin::*;
    match (change, old, other) {
        (
            Amendment::Terms { market, terms },
            SetTerms { terms: old, .. },
            SetTerms { market: theirs, terms: new },
        ) if market == *theirs => Amendment::Terms { market, terms: terms.keeping(*old, *new) },
        (Amendment::Limits(limits), SetLimits(old), SetLimits(new)) => {
            Amendment::Limits(limits.keeping(*old, *new))
        }
        (Amendment::Guards(guards), SetGuards(old), SetGuards(new)) => {
            Amendment::Guards(guards.keeping(*old, *new))
        }
        _ => change,
    }
}
