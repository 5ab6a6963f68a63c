//! Changing some of the operator's settings, and leaving the rest as they are.

mod turn;

use super::*;
use crate::sending::Answered;

pub async fn change(sender: &Sender, change: Amendment) -> Result<Answered> {
    let (client, op) = (&sender.client, Op::Admin(Admin::Amend(change).into()));
    if Rules::needed_for(std::slice::from_ref(&op)) <= client.rules().await? {
        return sender.again(op, None).await;
    }
    // Earlier rules take only all the settings together, so none may change between reading and setting.
    loop {
        let ends = turn::take(client).await?;
        let op = Op::Admin(spell_out(client, change).await?.into());
        let answered = sender.until(op, ends).await?;
        if answered.rejection() != Some(Reject::Expired) {
            turn::end(client).await;
            return Ok(answered);
        }
        answered.settle_after(|| Ok(()))?;
    }
}

/// The action that sets what is in force, with the change.
async fn spell_out(client: &Client, change: Amendment) -> Result<Admin> {
    Ok(match change {
        Amendment::Terms { market, terms } => {
            let markets = client.markets().await?;
            let old = markets.get(usize::from(market.0)).context("unknown market")?.spec.terms;
            Admin::SetTerms { market, terms: terms.over(old) }
        }
        Amendment::Limits(limits) => {
            Admin::SetLimits(limits.over(ask!(client, Query::Venue, Reply::Venue(it) => it.limits)))
        }
        Amendment::Guards(guards) => {
            Admin::SetGuards(guards.over(marks::load(client).await?.1.guards))
        }
        Amendment::AccountLimits { .. } => anyhow::bail!(kestrel_client::Refusal::RulesNotActive),
    })
}
