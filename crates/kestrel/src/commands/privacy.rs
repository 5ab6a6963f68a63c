//! Commands for who may read an account.

use super::*;
use crate::output::{facts, or_dash, table};
use crate::sending::{Answered, Draft};
use kestrel_client::ClientError;
use kestrel_http::TokenKind;
use kestrel_net::{ClusterConfig, remark};

#[derive(clap::Subcommand)]
pub enum TokenCommand {
    /// Make a token that only reads, and print it this once. One made with the operator's key reads
    /// every account
    New {
        /// Make a trade token, with which a bot's wallet can also trade
        #[arg(long, conflicts_with = "owner")]
        trade: bool,
        /// Make an owner token, with which your owner wallets can also move money and approve agents
        #[arg(long)]
        owner: bool,
        /// Make a trade token whose WebSockets need only one logon. Their later orders, cancels and modifies are
        /// not verified, so whoever can write to such a socket can trade
        #[arg(long, conflicts_with = "owner")]
        one_logon: bool,
    },
    /// List the ids and kinds of the tokens that still count. JSON has only the ids
    List {
        /// List only owner tokens
        #[arg(long)]
        owner: bool,
    },
    /// End a token for good, and close the sockets that were opened with it
    Revoke {
        /// Its id
        id: KeyId,
    },
}

#[derive(clap::Subcommand)]
pub enum ViewerCommand {
    /// Show your margin and positions to a program, or to an account and the programs it deploys
    Add {
        /// Its account
        viewer: AccountId,
    },
    /// List who is shown them
    List,
    /// Stop showing them
    Remove {
        /// Its account
        viewer: AccountId,
    },
}

pub async fn token(command: TokenCommand, Plain { output, connect }: Plain) -> Result<()> {
    let sender = Sender::trader(&connect).await?;
    match command {
        TokenCommand::New { trade, owner, one_logon } => {
            let kind = if one_logon { TokenKind::Logon } else { TokenKind::asked(trade, owner) };
            new_token(&sender, (sender.key.account, kind), &connect, output).await
        }
        TokenCommand::List { owner } => {
            let mut tokens = live_tokens(&sender).await?;
            tokens.retain(|&(_, kind)| kind == TokenKind::Owner || !owner);
            let row = |&(id, kind): &(KeyId, TokenKind)| [id.to_string(), kind.name().into()];
            let ids = Vec::from_iter(tokens.iter().map(|it| it.0));
            output.print(&ids, || table(["token", "kind"], tokens.iter().map(row)))
        }
        TokenCommand::Revoke { id } => {
            let draft = async {
                // A slip of the finger must not revoke the key that trades.
                let is_token = live_tokens(&sender).await?.iter().any(|it| it.0 == id);
                anyhow::ensure!(is_token, "no live token has id {id}");
                Ok(Draft::new(Op::RevokeKey(id), None))
            };
            sender.revoke(id, draft).await?.report(&Markets(Vec::new()), output)
        }
    }
}

/// Makes a token of the sender's account or, with the operator's key, of one that only wallets own.
pub async fn new_token(
    sender: &Sender,
    (account, kind): (AccountId, TokenKind),
    connect: &ConnectArgs,
    output: Output,
) -> Result<()> {
    anyhow::ensure!(
        kind == TokenKind::Read || account != AccountId::VENUE,
        "the operator's tokens only read; a bot needs a token of its own account"
    );
    match ask_for_token(sender, (account, kind), async { Ok(()) }, connect).await? {
        (answered, Some(token)) => answered.settle_after(|| output.print(&token, || token.text())),
        (answered, None) => answered.report(&Markets(Vec::new()), output),
    }
}

/// Reports the opening of an account that only wallets own, with a trade token.
/// The money has moved by now, so the command succeeds without it too.
pub async fn report_with_token(
    opening: Answered,
    connect: &ConnectArgs,
    output: Output,
) -> Result<()> {
    let markets = Markets(Vec::new());
    let Some(&Event::AccountOpened(account)) = opening.ack.update.events.first() else {
        return opening.report(&markets, output);
    };
    let made = async {
        let sender = Sender::connect(connect, ClusterConfig::operator_key).await?;
        let is_first = check_first_token(&sender, account, &opening.sent.op);
        ask_for_token(&sender, (account, TokenKind::Trade), is_first, connect).await
    };
    let why = match made.await {
        Ok((answered, Some(token))) => {
            let more = (serde_json::to_value(&token)?, token.text());
            return answered
                .settle_after(|| opening.report_with(&markets, output, Some(more), || Ok(())));
        }
        Ok((answered, None)) => {
            let why = or_dash(answered.rejection());
            answered.settle_after(|| Ok(())).map(|()| why)?
        }
        Err(error) => format!("{error:#}"),
    };
    remark!(
        "No token was made ({why}); `kestrel admin grant-token {account}` makes one. Without any, the \
         wallet cannot read the account, and acts only with the vaultAddress {}.",
        kestrel_http::account_address(&connect.config()?.id, account)
    );
    opening.report(&markets, output)
}

/// An opening can be repeated, and gives a token only while the account has had no key but its first owners.
async fn check_first_token(sender: &Sender, account: AccountId, opening: &Op) -> Result<()> {
    let Op::Move(movement) = opening else { return Ok(()) };
    let Funds::OpenAccount { owners, .. } = &movement.funds else { return Ok(()) };
    let (key, among) = (*owners.last().context("it has no owner")?, Among::Only(account));
    let last = ask!(sender.client, Query::Holder { key, among }, Reply::Key(it) => it.id);
    // No other query tells of a revoked key by its number.
    let id = RequestId { key: KeyId(last.0 + 1), session: SessionId(0), seq: 1 };
    match sender.client.query(Query::IsSpent { account, id }).await {
        Ok(_) => anyhow::bail!("the account was opened before, and has had a token or a key since"),
        Err(ClientError::Read(why)) if why == QueryError::Rejected(Reject::UnknownKey).into() => {
            Ok(())
        }
        Err(error) => Err(error.into()),
    }
}

/// A new token, as it is shown.
#[derive(serde::Serialize)]
struct Token {
    id: KeyId,
    token: String,
    address: String,
    urls: Vec<String>,
}

impl Token {
    fn text(&self) -> String {
        let head = [
            ("id", self.id.to_string()),
            ("token", self.token.clone()),
            ("vaultAddress", self.address.clone()),
        ];
        facts(head.into_iter().chain(self.urls.iter().map(|url| ("base URL", url.clone()))))
    }
}

/// Gives no token if that was rejected. `check` must pass unless an earlier run has made the token.
async fn ask_for_token(
    sender: &Sender,
    (account, kind): (AccountId, TokenKind),
    check: impl Future<Output = Result<()>>,
    connect: &ConnectArgs,
) -> Result<(Answered, Option<Token>)> {
    let (secret, config) =
        (kestrel_http::Token { account, secret: rand::random(), kind }, connect.config()?);
    let key = PublicKey::Ed25519(secret.public());
    let op = match account == sender.key.account {
        true => Op::AddKey(KeyGrant { key, role: Role::Reader }.into()),
        false => Op::Admin(Admin::GrantReader { account, key }.into()),
    };
    let meaning = format!("{} token of {account}", kind.name());
    let draft = Draft { secret: Some(secret.text()), ..Draft::new(op, None) };
    let answered = sender.once_as(&meaning, async { check.await.map(|()| draft) }).await?;
    if answered.rejection().is_some() {
        return Ok((answered, None));
    }
    let token = answered.sent.secret.clone().context("the token's note lacks its secret")?;
    if answered.is_proposed() {
        remark!("The token is {token}, and works once it is approved.");
        return Ok((answered, None));
    }
    let id = match answered.ack.update.events.first() {
        Some(&Event::KeyAdded(id)) => id,
        // Only the account itself was told the number.
        _ => {
            let made = kestrel_http::Token::parse(&token).context("the token's note is damaged")?;
            let key = PublicKey::Ed25519(made.public());
            ask!(sender.client, Query::Holder { key, among: Among::Only(account) }, Reply::Key(it) => it.id)
        }
    };
    let address = kestrel_http::account_address(&config.id, account).to_string();
    // Without the last slash, resolving `info` against it would drop the token.
    let urls = config.gateways.iter().map(|it| format!("{}/t/{token}/", it.http_url())).collect();
    Ok((answered, Some(Token { id, token, address, urls })))
}

/// Each one's id and kind.
async fn live_tokens(sender: &Sender) -> Result<Vec<(KeyId, TokenKind)>> {
    let keys = ask!(sender.client, Query::Keys(sender.key.account), Reply::Keys(it) => it);
    let tokens = keys.into_iter().filter(|(_, it)| it.role == Role::Reader);
    let kind_of = |key| match sender.key.account {
        AccountId::VENUE => TokenKind::Read,
        _ => TokenKind::of_key(key),
    };
    Ok(tokens.map(|(id, it)| (id, kind_of(it.key))).collect())
}

pub async fn viewer(command: ViewerCommand, Plain { output, connect }: Plain) -> Result<()> {
    let sender = Sender::trader(&connect).await?;
    let op = match command {
        ViewerCommand::Add { viewer } => Op::SetViewer { viewer, sees: true },
        ViewerCommand::Remove { viewer } => Op::SetViewer { viewer, sees: false },
        ViewerCommand::List => {
            let query = Query::Viewers(sender.key.account);
            let viewers = ask!(sender.client, query, Reply::Accounts(it) => it);
            return print_numbers(output, "viewer", &viewers);
        }
    };
    sender.again(op, None).await?.report(&Markets(Vec::new()), output)
}

pub async fn liquidatable(Plain { output, connect }: Plain) -> Result<()> {
    print_numbers(output, "account", &connect.connect_guest().await?.liquidatable().await?)
}

fn print_numbers<T>(output: Output, title: &str, numbers: &[T]) -> Result<()>
where
    T: ToString + serde::Serialize,
{
    output.print(&numbers, || table([title], numbers.iter().map(|it| [it.to_string()])))
}
