//! The `kestrel` command: every node, and every tool for users and operators.

mod actions;
mod allocator;
mod arguments;
mod commands;
mod interrupt;
mod logging;
mod markets;
mod output;
mod sandbox;
mod sending;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser};
use commands::*;
use std::process::ExitCode;

/// A replicated perpetuals venue whose programs trade atomically against its books.
///
/// New here? Run `kestrel demo`, then `kestrel up`.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Start a cluster, trade, call a vault, kill the leader, check the result and clean up
    Demo,
    /// Run a lasting local venue with markets, funded accounts and a vault
    Up(sandbox::up::UpArgs),
    #[command(flatten)]
    Trade(trade::TradeCommand),
    #[command(flatten)]
    Making(making::MakingCommand),
    #[command(flatten)]
    Show(show::ShowCommand),
    #[command(flatten)]
    Stream(stream::StreamCommand),
    /// Write statements, which lead from an account's opening to its closing equity
    Statement(records::statement::StatementArgs),
    /// Read the permanent records: old fills, all deposits and withdrawals, and who traded with whom
    #[command(subcommand)]
    Records(records::RecordsCommand),
    /// Write, deploy and call programs
    #[command(subcommand)]
    Program(program::ProgramCommand),
    /// Deposit into a vault, withdraw from it, and see or lower its fees
    #[command(subcommand)]
    Vault(vault::VaultCommand),
    /// Send money to another account of the venue
    Transfer(accounts::TransferArgs),
    /// Open and list sub-accounts, and move money to and from them
    SubAccount(Connected<accounts::SubAccountCommand>),
    /// Stop your own bots with a kill switch, and limit their orders, positions and markets
    Risk(Connected<risk::RiskCommand>),
    /// Make, add, list and revoke keys
    Key(Connected<key::KeyCommand>),
    /// Write a QuickFIX settings file for a key, with the data dictionary and the venue's certificate
    Fix(fix::FixArgs),
    /// Make, list and revoke tokens that read your account over HTTP
    Token(Connected<privacy::TokenCommand>),
    /// Show your margin and positions to another account or a program, or stop
    Viewer(Connected<privacy::ViewerCommand>),
    /// Allow or deny traders' calls to a program, and actions that name no venue
    Permission(Connected<permission::PermissionCommand>),
    /// List the accounts that can be liquidated now
    Liquidatable(Plain),
    /// Run the venue: accounts, deposits, markets, prices and limits
    Admin(Connected<admin::AdminCommand>),
    /// Show every replica's role, lag and state hash, and every node's build and rules
    Status(Plain),
    /// Hand over leadership, add or remove replicas, and activate newer rules
    Cluster(Connected<cluster::ClusterCommand>),
    /// Write the keys and the cluster file for a set of hosts
    Init(init::InitArgs),
    /// Renew and retire the nodes' certificates and their authority
    #[command(subcommand)]
    Certs(certs::CertsCommand),
    /// Run a gateway, which serves clients and keeps nothing that matters
    Gateway(gateway::GatewayArgs),
    Oracle(Box<kestrel_oracle::OracleArgs>),
    /// Run a load scenario, and check every promise meanwhile
    #[cfg(feature = "bench")]
    Bench(kestrel_bench::BenchArgs),
    Replica(kestrel_node::ReplicaArgs),
    Verify(kestrel_node::VerifyArgs),
    Log(kestrel_node::LogArgs),
    Backup(kestrel_node::BackupArgs),
    Restore(kestrel_node::RestoreArgs),
    /// Check a recorded history against each promise
    #[cfg(feature = "bench")]
    Check(kestrel_check::CheckArgs),
}

fn main() -> ExitCode {
    allocator::start();
    kestrel_local::exit_with_parent_if_asked();
    kestrel_node::share_fingerprints_if_asked();
    let matches = arguments::parse(Command::command(), &Vec::from_iter(std::env::args_os()));
    let command = matches.and_then(|it| Command::from_arg_matches(&it));
    let command = command.unwrap_or_else(|error| error.exit());
    logging::start(matches!(
        command,
        Command::Replica(_) | Command::Gateway(_) | Command::Oracle(_)
    ));
    let outcome = run(command);
    logging::flush();
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if output::reader_left(&error) => ExitCode::SUCCESS,
        Err(error) => {
            let hint = sending::hint_for(&error).map(|it| format!("\n{it}")).unwrap_or_default();
            logging::last_words(format_args!("error: {error:#}{hint}"));
            ExitCode::FAILURE
        }
    }
}

fn run(command: Command) -> Result<()> {
    match command {
        Command::Demo => block_on(sandbox::demo::run()),
        Command::Up(args) => block_on(sandbox::up::run(args)),
        Command::Making(command) => block_on(making::run(command)),
        Command::Trade(command) => block_on(trade::run(command)),
        Command::Show(command) => block_on(show::run(command)),
        Command::Stream(command) => block_on(stream::run(command)),
        Command::Statement(args) => block_on(records::statement::run(args)),
        Command::Records(command) => block_on(records::run(command)),
        Command::Program(command) => block_on(program::run(command)),
        Command::Vault(command) => block_on(vault::run(command)),
        Command::Transfer(args) => block_on(accounts::transfer(args)),
        Command::SubAccount(args) => block_on(accounts::run(args.command, args.common)),
        Command::Risk(args) => block_on(risk::run(args.command, args.common)),
        Command::Key(args) => block_on(key::run(args.command, args.common)),
        Command::Token(args) => block_on(privacy::token(args.command, args.common)),
        Command::Viewer(args) => block_on(privacy::viewer(args.command, args.common)),
        Command::Permission(args) => block_on(permission::run(args.command, args.common)),
        Command::Liquidatable(common) => block_on(privacy::liquidatable(common)),
        Command::Admin(args) => block_on(admin::run(args.command, args.common)),
        Command::Status(common) => block_on(status::run(common)),
        Command::Cluster(args) => block_on(cluster::run(args.command, args.common)),
        Command::Fix(args) => fix::run(args),
        Command::Init(args) => init::run(args),
        Command::Certs(command) => certs::run(command),
        Command::Gateway(args) => gateway::run(args),
        Command::Oracle(args) => block_on(kestrel_oracle::run(*args)),
        #[cfg(feature = "bench")]
        Command::Bench(args) => kestrel_bench::run(args),
        Command::Replica(args) => kestrel_node::run_replica(args),
        Command::Verify(args) => kestrel_node::run_verify(args),
        Command::Log(args) => kestrel_node::run_log(args),
        Command::Backup(args) => kestrel_node::run_backup(args),
        Command::Restore(args) => kestrel_node::run_restore(args),
        #[cfg(feature = "bench")]
        Command::Check(args) => kestrel_check::run(args),
    }
}

fn block_on(work: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg(feature = "bench")]
    fn the_reference_in_the_manual_is_current() {
        kestrel_reference::check(Command::command());
    }

    #[test]
    fn the_new_owner_of_an_account_is_not_taken_for_the_key_that_signs() {
        let owner = format!("0x{}", "12".repeat(20));
        let line = ["kestrel", "admin", "grant-owner", "7", &owner, "--key", "operator.key"];
        assert!(Command::try_parse_from(line).is_ok());
    }
}
