//! Runs a gateway, with everything that it serves over HTTP.

use kestrel_console::Messages;
use kestrel_gateway::Handle;
use kestrel_hyperliquid::AccountData;

#[derive(clap::Args)]
pub struct GatewayArgs {
    #[command(flatten)]
    gateway: kestrel_gateway::GatewayArgs,
    /// Show any account's orders, fills and balances to whoever reaches the HTTP address, as
    /// Hyperliquid does. Otherwise they are shown only on loopback
    #[arg(long)]
    public_accounts: bool,
}

pub fn run(args: GatewayArgs) -> anyhow::Result<()> {
    kestrel_gateway::run(args.gateway, |handle| routes(handle, args.public_accounts))
}

fn routes(handle: Handle, public_accounts: bool) -> axum::Router {
    let on_loopback = handle.config().gateway(handle.id()).is_ok_and(|own| own.http.is_loopback());
    let account_data = match (public_accounts, on_loopback) {
        (true, _) => AccountData::Public,
        (false, true) => AccountData::Local,
        (false, false) => AccountData::Hidden,
    };
    let messages = if public_accounts || on_loopback { Messages::Shown } else { Messages::Hidden };
    kestrel_hyperliquid::router(handle.clone(), account_data)
        .merge(kestrel_console::router(handle, messages))
}
