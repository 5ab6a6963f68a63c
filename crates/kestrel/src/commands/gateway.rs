//! Runs a gateway, with everything that it serves over HTTP.

use axum::{http::Uri, response::Redirect, routing::get};
use kestrel_console::Messages;
use kestrel_gateway::Handle;
use kestrel_http::{AccountData, Token, TokenKind};
use kestrel_net::Address;

#[derive(clap::Args)]
pub struct GatewayArgs {
    #[command(flatten)]
    gateway: kestrel_gateway::GatewayArgs,
    /// Show any account's orders, fills and balances to whoever reaches the HTTP address, as
    /// Hyperliquid does. An action must still name its account
    #[arg(long)]
    public_accounts: bool,
    /// Show them to callers on this machine, if HTTP is on loopback. A proxy or a tunnel may pass
    /// for such a caller
    #[arg(long)]
    local_accounts: bool,
    /// Let the operator's token trade for every account, if HTTP is on loopback. It gives `kestrel up` one URL
    /// for all its wallets. On a real venue, that token could replay what customers have signed elsewhere
    #[arg(long, hide = true)]
    sandbox: bool,
    /// Serve FIX too, 50 ports above the native address. It is off unless asked for, so that an upgrade opens no
    /// port. The service file and `kestrel up` ask for it
    // See journal/fix-without-state-in-gateways.md.
    #[arg(long, env = "KESTREL_GATEWAY_FIX", value_parser = clap::builder::BoolishValueParser::new())]
    fix: bool,
    /// Serve FIX at this address instead
    #[arg(long, env = "KESTREL_GATEWAY_FIX_ADDRESS", value_name = "HOST:PORT")]
    fix_address: Option<Address>,
}

pub fn run(
    GatewayArgs { gateway, public_accounts, local_accounts, sandbox, fix, fix_address }: GatewayArgs,
) -> anyhow::Result<()> {
    crate::allocator::keep_little_ready();
    kestrel_gateway::run(gateway, |handle| {
        let own = handle.config().gateway(handle.id())?;
        if let Some(address) = fix_address.or_else(|| fix.then(|| kestrel_fix::usual_address(own)))
        {
            let read_token = |text: &str| Token::parse(text).map(|it| (it.account, it.public()));
            kestrel_fix::serve(&handle, &address, read_token)?;
        }
        let is_loopback = own.http.is_loopback();
        let account_data = if public_accounts {
            AccountData::Public
        } else if local_accounts && is_loopback {
            AccountData::Local
        } else {
            AccountData::Hidden
        };
        Ok(routes(handle, account_data, TokenKind::asked(sandbox && is_loopback, false)))
    })
}

fn routes(handle: Handle, account_data: AccountData, operators_tokens: TokenKind) -> axum::Router {
    let messages = move |headers: &_| {
        if account_data.is_shown_to(headers) { Messages::Shown } else { Messages::Hidden }
    };
    kestrel_http::router(handle.clone(), account_data, operators_tokens)
        .merge(kestrel_console::router(handle, messages))
        .route("/t/{token}", get(without_token))
        .route("/t/{token}/", get(without_token))
        .route("/t/{token}/{*page}", get(without_token))
}

/// Leads from a base URL to the console and its pages, which take no token in their paths.
async fn without_token(uri: Uri) -> Redirect {
    let path = &uri.path()["/t/".len()..];
    let (token, page) = path.split_once('/').unwrap_or((path, ""));
    Redirect::temporary(&match page.trim_start_matches(['/', '\\']) {
        "" => format!("/#token={token}"),
        page => format!("/{page}"),
    })
}
