//! Commands for operators' roles, safeguards and approvals. See `docs/operators/customers.md`.

use super::key::{change_keys, operators_after, parse_public_key, public_text};
use super::*;
use crate::actions::{describe_proposed, roles_text, safeguards_text};
use crate::output::{money, table};
use anyhow::ensure;

#[derive(clap::Subcommand)]
pub enum OperatorCommand {
    /// Show the operators' keys and roles, the safeguards, and what waits for approval
    Operators,
    /// Give an operator's key just these roles, and add the key if it is new
    Roles {
        /// Its public half in hex, or its number in `kestrel admin operators`
        operator: String,
        /// Any of custody, markets, risk and cluster, with commas between them
        #[arg(required = true, value_delimiter = ',', value_parser = parse_word::<OperatorRole>)]
        roles: Vec<OperatorRole>,
    },
    /// Have a second key approve large amounts and changes of keys
    ///
    /// It takes two keys with every role. What is not given stays as it is, and loosening needs approval.
    #[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
    Safeguards {
        /// What each key may move alone in a day, or `none`
        #[arg(long, group = "change", value_name = "AMOUNT", value_parser = parse_limit)]
        daily_cap: Option<Limit>,
        /// What a key may move alone at once, or `none`
        #[arg(long, group = "change", value_name = "AMOUNT", value_parser = parse_limit)]
        approval_above: Option<Limit>,
        /// Let each key do alone all that its roles allow
        #[arg(long, group = "change", conflicts_with_all = ["daily_cap", "approval_above"])]
        off: bool,
    },
    /// Run what another key has proposed. Read it first in `kestrel admin operators`
    Approve {
        /// Its number
        proposal: ProposalId,
        /// The key that it lets give controls, if it does, as that key's holder has told you
        #[arg(long, value_parser = parse_public_key)]
        public_key: Option<PublicKey>,
    },
    /// Take back what this key has proposed
    Retract {
        /// Its number
        proposal: ProposalId,
    },
}

#[derive(Clone)]
pub struct Limit(Option<Atoms>);

fn parse_limit(text: &str) -> Result<Limit> {
    let is_set = !text.trim().eq_ignore_ascii_case("none");
    Ok(Limit(is_set.then(|| parse_money(text)).transpose()?))
}

pub async fn run(
    sender: &Sender,
    command: OperatorCommand,
    connect: &ConnectArgs,
    output: Output,
) -> Result<()> {
    ensure!(sender.client.rules().await?.has_operator_roles(), QueryError::RulesNotActive);
    let (info, op) = (sender.client.operators().await?, |it: Admin| Op::Admin(it.into()));
    let answered = match command {
        OperatorCommand::Operators => return output.print(&info, || describe(&info)),
        OperatorCommand::Roles { operator, roles } => {
            let (key, roles) = (find_key(&operator, &info)?, roles.into_iter().collect());
            let op = op(Admin::SetOperator { key, roles });
            return change_keys(sender, &op, sender.once(op.clone()), connect, output).await;
        }
        OperatorCommand::Safeguards { daily_cap, approval_above, off } => {
            let old = info.safeguards.unwrap_or_default();
            let new = Safeguards {
                daily_cap: daily_cap.map_or(old.daily_cap, |it| it.0),
                approval_above: approval_above.map_or(old.approval_above, |it| it.0),
            };
            sender.again(op(Admin::SetSafeguards((!off).then_some(new))), None).await
        }
        OperatorCommand::Retract { proposal } => sender.once(op(Admin::Retract(proposal))).await,
        OperatorCommand::Approve { proposal, public_key } => {
            if let Some(waiting) = info.proposals.iter().find(|it| it.id == proposal) {
                check_named(&waiting.op, public_key, sender, connect).await?;
                closing::check_nothing_is_left(&sender.client, &waiting.op).await?;
            }
            let answered = sender.once(op(Admin::Approve(proposal))).await?;
            if let Some(Event::Approved(approved)) = answered.ack.update.events.last().cloned() {
                check_named(&approved.op, public_key, sender, connect).await?;
                return change_keys(sender, &approved.op, async { Ok(answered) }, connect, output)
                    .await;
            }
            Ok(answered)
        }
    };
    answered?.report(&Markets(Vec::new()), output)
}

/// A proposal comes through a gateway, on whose word no key may enter the cluster file.
async fn check_named(
    op: &Op,
    named: Option<PublicKey>,
    sender: &Sender,
    connect: &ConnectArgs,
) -> Result<()> {
    let listed = connect.config()?.operators();
    let after = operators_after(op, listed.clone(), sender).await?.unwrap_or_default();
    ensure!(
        after.iter().all(|it| listed.contains(it) || named == Some(PublicKey::Ed25519(it.0))),
        "the proposal is to {}. Ask that key's holder for its public half, and give it as --public-key",
        describe_proposed(op)
    );
    Ok(())
}

fn find_key(text: &str, info: &OperatorsInfo) -> Result<PublicKey> {
    parse_public_key(text).or_else(|error| {
        let id: KeyId = text.parse().or(Err(error))?;
        let found = info.keys.iter().find(|it| it.id == id);
        Ok(found.with_context(|| format!("no live operator's key has the number {id}"))?.key)
    })
}

fn describe(OperatorsInfo { keys, safeguards, proposals }: &OperatorsInfo) -> String {
    let keys = keys.iter().map(|it| {
        [it.id.to_string(), roles_text(&it.roles), money(it.moved_today), public_text(it.key)]
    });
    let waiting = proposals.iter().map(|it| {
        [
            it.id.to_string(),
            it.key.to_string(),
            records::time_text(it.expires),
            describe_proposed(&it.op),
        ]
    });
    format!(
        "{}\n\nsafeguards: {}\n\n{}",
        table(["key", "roles", "moved alone today", "public key"], keys),
        safeguards_text(*safeguards),
        match proposals.is_empty() {
            true => "nothing waits for approval".into(),
            false => table(["proposal", "of key", "expires", "to"], waiting),
        }
    )
}
