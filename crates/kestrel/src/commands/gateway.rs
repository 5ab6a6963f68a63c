//! Runs a gateway, with everything that it serves over HTTP.

use axum::{http::Uri, response::Redirect, routing::get};
use kestrel_console::Messages;
use kestrel_gateway::Handle;
use kestrel_http::AccountData;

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
}

pub fn run(
    GatewayArgs { gateway, public_accounts, local_accounts }: GatewayArgs,
) -> anyhow::Result<()> {
    crate::allocator::keep_little_ready();
    kestrel_gateway::run(gateway, |handle| {
        let own = handle.config().gateway(handle.id());
        let account_data = if public_accounts {
            AccountData::Public
        } else if local_accounts && own.is_ok_and(|own| own.http.is_loopback()) {
            AccountData::Local
        } else {
            AccountData::Hidden
        };
        routes(handle, account_data)
    })
}

fn routes(handle: Handle, account_data: AccountData) -> axum::Router {
    let messages = move |headers: &_| {
        if account_data.is_shown_to(headers) { Messages::Shown } else { Messages::Hidden }
    };
    kestrel_http::router(handle.clone(), account_data)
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
