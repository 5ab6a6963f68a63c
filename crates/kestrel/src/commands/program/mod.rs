//! `kestrel program`: from an empty folder to a call's receipt.

mod granting;
mod input;
mod owning;
mod receipt;

use super::{Plain, ask, parse_money, parse_seconds};
use crate::markets::Markets;
use crate::output::{facts, money};
use crate::sending::Sender;
use anyhow::{Context, Result, anyhow, ensure};
use input::{Example, Input};
use kestrel_client::{Client, ClientError};
use kestrel_net::{announce, remark, say};
use kestrel_schema::Schema;
use kestrel_types::*;
use kestrel_vm::{Code, gas};
use std::path::{Path, PathBuf};

/// The source of the authors' libraries, which `build.rs` lists.
const LIBRARIES: &[(&str, &[u8])] = include!(concat!(env!("OUT_DIR"), "/libraries.rs"));

#[derive(clap::Subcommand)]
pub enum ProgramCommand {
    /// Create a crate with a small vault and its tests
    New {
        /// The folder to create, which also names the program
        folder: PathBuf,
        /// A checkout of Kestrel, or its git URL [default: a copy of the libraries in the crate]
        #[arg(long, value_name = "SOURCE")]
        kestrel: Option<String>,
    },
    /// Build a program to WebAssembly, and check it as the venue will
    Build {
        /// The program's crate
        #[arg(default_value = ".")]
        folder: PathBuf,
    },
    /// Deploy a program, and run its constructor
    Deploy(DeployArgs),
    /// Call a program, and wait for the receipt
    Call(CallArgs),
    /// Run a call alone on the current state, undo it, and show its receipt
    DryRun(DryRunArgs),
    /// Show the JSON that a program takes and gives
    Schema {
        /// The program's account
        program: AccountId,
        #[command(flatten)]
        common: Plain,
    },
    /// Show a program's owner, its code's hash, its cash and any pending upgrade
    Show {
        /// The program's account
        program: AccountId,
        #[command(flatten)]
        common: Plain,
    },
    /// Show why calls have taken the slow path within the last minute, and what to change
    Slow {
        /// Only calls to this program
        program: Option<AccountId>,
        #[command(flatten)]
        common: Plain,
    },
    /// Keep one of your queued calls from committing
    Cancel {
        /// The call's number
        call: CallId,
        /// Only if it still waits after this long
        #[arg(long, value_name = "SECONDS")]
        after: Option<u32>,
        #[command(flatten)]
        common: Plain,
    },
    /// Pay a deposit for the memory of all programs by one deployer, or take it back
    ///
    /// Past the first 16 MiB, each needs 10.48576. Without a size, it shows your own programs' use.
    Reserve {
        /// How many MiB you pay for from now on
        mebibytes: Option<u32>,
        /// For the deployer of this program [default: for yourself]
        #[arg(long, requires = "mebibytes")]
        program: Option<AccountId>,
        #[command(flatten)]
        common: Plain,
    },
    /// Show how many calls wait ahead of one
    Place {
        /// The call's number
        call: CallId,
        #[command(flatten)]
        common: Plain,
    },
    #[command(flatten)]
    Owner(owning::OwnerCommand),
    #[command(flatten)]
    Granting(granting::GrantCommand),
}

#[derive(clap::Args)]
pub struct DeployArgs {
    /// A .wasm file or a crate's folder [default: this folder, or the code of --example]
    #[arg(long, value_name = "PATH")]
    code: Option<PathBuf>,
    /// Use the code of this deployed program
    #[arg(long, value_name = "PROGRAM", conflicts_with = "code")]
    copy: Option<AccountId>,
    /// How long its users have to leave before an upgrade [default: a day, or the venue's minimum if that is more]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    upgrade_delay: Option<Millis>,
    #[command(flatten)]
    terms: Terms,
}

#[derive(clap::Args)]
pub struct CallArgs {
    /// The program's account
    program: AccountId,
    #[command(flatten)]
    terms: Terms,
}

#[derive(clap::Args)]
pub struct DryRunArgs {
    #[command(flatten)]
    call: CallArgs,
    /// Show its host calls, any refused order, its events so far and any panic, as far as your key may read them
    #[arg(long)]
    trace: bool,
    /// Try it as this account, which takes the operator's key [default: your own]
    #[arg(long, value_name = "ACCOUNT")]
    sender: Option<AccountId>,
}

#[derive(clap::Args)]
struct Terms {
    #[command(flatten)]
    input: Input,
    /// Let the program take up to this much of your margin
    #[arg(long, value_name = "MONEY", default_value = "0", value_parser = parse_money)]
    spend: Atoms,
    /// Let the program place and cancel your orders
    #[arg(long)]
    trade: bool,
    /// The most gas to use, late gas included. You pay only for what is used
    #[arg(long, default_value_t = Gas(50_000_000))]
    gas: Gas,
    /// The most late gas to use [default: all that is allowed]
    #[arg(long, value_name = "GAS")]
    late_gas: Option<Gas>,
    #[arg(skip)]
    schema_read: std::sync::OnceLock<kestrel_client::SchemaRead>,
    /// Show the output as these types, such as `i128` or `money,u64` [default: hex]
    #[arg(long, value_name = "TYPES", value_delimiter = ',', conflicts_with = "example")]
    returns: Vec<input::Kind>,
    #[command(flatten)]
    common: Plain,
}

pub async fn run(command: ProgramCommand) -> Result<()> {
    match command {
        ProgramCommand::New { folder, kestrel } => {
            kestrel_program_build::create(&folder, kestrel.as_deref(), LIBRARIES)?;
            let folder = folder.display();
            announce(format!(
                "Created {folder}. Next:\n  cd {folder}\n  cargo test\n  kestrel program deploy"
            ))
        }
        ProgramCommand::Build { folder } => {
            let path = kestrel_program_build::build(&folder)?;
            let code = load(&path)?;
            say!(
                "{}: {} bytes, {} gas to start",
                path.display(),
                code.wasm().len(),
                code.start_gas()
            )?;
            Ok(())
        }
        ProgramCommand::Deploy(args) => {
            // A build can take minutes, and its errors need no venue.
            let call = args.call().await?;
            submit(args.name(), async { Ok(call) }, receipt::Of::Deployment, &args.terms).await
        }
        ProgramCommand::Call(args) => {
            // Such an input's mistakes need no venue.
            if !args.terms.input.needs_schema() {
                args.call().await?;
            }
            submit(args.name(), args.call(), receipt::Of::Call, &args.terms).await
        }
        ProgramCommand::DryRun(args) => dry_run(&args).await,
        ProgramCommand::Schema { program, common } => {
            let text = common.connect.connect_guest().await?.schema(program).await?;
            let schema = Schema::parse(&text.context("the program has no schema")?)?;
            common.output.print(&schema, || schema.to_string())
        }
        ProgramCommand::Show { program, common } => {
            owning::show(&common.connect.connect_guest().await?, program, &common).await
        }
        ProgramCommand::Owner(command) => owning::run(command).await,
        ProgramCommand::Granting(command) => granting::run(command).await,
        ProgramCommand::Slow { program, common } => slow(program, &common).await,
        ProgramCommand::Cancel { call, after, common } => cancel(call, after, &common).await,
        ProgramCommand::Reserve { mebibytes, program, common } => {
            reserve(mebibytes, program, &common).await
        }
        ProgramCommand::Place { call, common } => {
            let client = common.connect.connect_guest().await?;
            let ahead = ask!(client, Query::QueuePlace(call), Reply::QueuePlace(ahead) => ahead);
            common.output.print(&ahead, || match ahead {
                Some(ahead) => format!("call {call} waits behind {ahead} others"),
                None => format!("call {call} is not in the queue"),
            })
        }
    }
}

async fn reserve(mebibytes: Option<u32>, program: Option<AccountId>, common: &Plain) -> Result<()> {
    let sender = Sender::trader(&common.connect).await?;
    let deployer = match program {
        Some(id) => ask!(sender.client, Query::Program(id), Reply::Program(it) => it.deployer),
        None => super::account_or_own(None, &sender.client)?,
    };
    let Some(mebibytes) = mebibytes else {
        let memory = ask!(sender.client, Query::Memory(deployer), Reply::Memory(it) => it);
        let text = || format!("{} bytes used of {}", memory.used, memory.limit);
        return common.output.print(&memory, text);
    };
    let op = Op::ReserveMemory { deployer, bytes: u64::from(mebibytes) << 20 };
    sender.again(op, None).await?.report(&Markets(Vec::new()), common.output)
}

/// A dry run reads the last boundary, but a call that was sent now would read the next.
async fn await_next_boundary(client: &Client) -> Result<()> {
    let head = async || anyhow::Ok(client.query(Query::Rules).await?.0.id);
    let number = BlockNumber(head().await?.number.0.next_multiple_of(BLOCKS_PER_BOUNDARY));
    while head().await? < (BlockId { number, lane: Lane::Slow }) {
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    Ok(())
}

async fn dry_run(args: &DryRunArgs) -> Result<()> {
    let (call, terms) = (args.call.call().await?, &args.call.terms);
    let client = terms.common.connect.connect().await?;
    let sender = super::account_or_own(args.sender, &client)?;
    let query = match args.trace {
        true => Query::Trace { sender, call: call.into(), reader: TraceReader::Sender },
        false => Query::DryRun { sender, call },
    };
    await_next_boundary(&client).await?;
    let (receipt, trace) = match client.query(query).await {
        Ok((_, Reply::DryRun(receipt))) => (receipt, None),
        Ok((_, Reply::Trace(trace))) => (trace.with_events_so_far(), Some(trace)),
        Ok(_) => return Err(ClientError::Unexpected.into()),
        Err(ClientError::Read(client_wire::ReadError::NotPermitted)) => {
            return Err(Reject::NotPermitted.into());
        }
        Err(error) => return Err(error.into()),
    };
    let of = receipt::Of::DryRun;
    let more = receipt::More { trace, ..receipt::More::fetch(&client, &receipt, terms, of).await };
    receipt::report(&receipt, &more, terms, of)
}

async fn submit(
    name: Option<String>,
    call: impl Future<Output = Result<Call>>,
    of: receipt::Of,
    terms: &Terms,
) -> Result<()> {
    let fetch = async |client: &Client, receipt: &Receipt| {
        receipt::More::fetch(client, receipt, terms, of).await
    };
    settle(name, call, &terms.common, fetch, |receipt, more| {
        receipt::report(receipt, more, terms, of)
    })
    .await
}

/// Sends a call as [`Sender::call`] does, and has its receipt reported with what `fetch` adds.
pub async fn settle<M: Default>(
    name: Option<String>,
    call: impl Future<Output = Result<Call>>,
    common: &Plain,
    fetch: impl AsyncFnOnce(&Client, &Receipt) -> M,
    report: impl FnOnce(&Receipt, &M) -> Result<()>,
) -> Result<()> {
    let sender = Sender::trader(&common.connect).await?;
    let answered = sender.call(name, call).await?;
    let call = match answered.ack.update.events.first() {
        Some(&Event::Queued { call, ahead }) => {
            remark!("call {call} is queued behind {ahead} others");
            call
        }
        Some(&Event::Rejected { reason, .. }) => {
            return answered.settle_after(|| Err(ClientError::Rejected(reason).into()));
        }
        _ => return Err(ClientError::Unexpected.into()),
    };
    let receipt = answered.receipt(&sender.client, call).await?;
    let more = match &receipt {
        Ok(receipt) => fetch(&sender.client, receipt).await,
        Err(_) => M::default(),
    };
    answered.settle_after(|| {
        let receipt =
            receipt.with_context(|| format!("call {call} ran, but its receipt is lost"))?;
        report(&receipt, &more)
    })
}

async fn cancel(call: CallId, after: Option<u32>, common: &Plain) -> Result<()> {
    let sender = Sender::trader(&common.connect).await?;
    let later = |seconds| sender.client.venue_time() + Millis(u64::from(seconds) * 1_000);
    let op = Op::ExpireCall { call: Some(call), at: after.map_or(Millis::ZERO, later) };
    sender.again(op, None).await?.report(&Markets(Vec::new()), common.output)
}

/// Replicas plan apart. The leader's window is the one that limits calls, so it goes by that.
async fn slow(program: Option<AccountId>, common: &Plain) -> Result<()> {
    let status = common.connect.connect_guest().await?.status().await?;
    let reached = status.replicas.into_iter().filter_map(|(id, replica)| Some((id, replica?)));
    let leader = reached.min_by_key(|(id, _)| Some(*id) != status.leader);
    let mut slow = leader.context("the gateway reaches no replica")?.1.vitals.slow_calls;
    slow.retain(|it| program.is_none_or(|program| it.program == program));
    let line = |node_wire::SlowCalls { program, calls, blocks_ago, why }: &_| {
        format!("program {program}, {calls} in one block {blocks_ago} s ago: {why}.")
    };
    common.output.print(&slow, || match slow.is_empty() {
        true => "no slow calls were noted within the last minute".into(),
        false => Vec::from_iter(slow.iter().map(line)).join("\n"),
    })
}

/// Checks code here, so that a mistake costs no fee.
fn load(path: &Path) -> Result<Code> {
    let wasm = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    if kestrel_schema::is_left_out(&wasm) {
        remark!("{} lacks its schema; `kestrel program build` adds that", path.display());
    }
    Code::compile(wasm.into(), Rules::NEWEST)
        .map_err(|cause| anyhow!("{} is not a valid program: {cause}", path.display()))
}

/// The code of a file, a crate or an example, which `gas` must be enough for.
fn code_of(path: Option<&Path>, example: Option<Example>, gas: Gas) -> Result<Code> {
    let code = match (path, example) {
        (None, Some(example)) => Code::compile(example.wasm().into(), Rules::NEWEST)?,
        (Some(file), _) if !file.is_dir() => load(file)?,
        (folder, _) => load(&kestrel_program_build::build(folder.unwrap_or(".".as_ref()))?)?,
    };
    let needed = gas::deploy(code.wasm().len());
    ensure!(gas > needed, "this code costs {needed} gas to deploy; raise --gas");
    Ok(code)
}

impl DeployArgs {
    fn name(&self) -> Option<String> {
        self.terms.name(Target::DeployCopy(self.copy?).with_delay(self.upgrade_delay))
    }

    async fn call(&self) -> Result<Call> {
        let (target, schema) = match self.copy {
            Some(program) => (Target::DeployCopy(program), self.terms.schema_of(program).await?),
            None => {
                let code = code_of(self.code.as_deref(), self.terms.input.example, self.terms.gas)?;
                let schema = kestrel_schema::find(code.wasm()).map(Vec::from);
                (Target::Deploy(code.wasm().clone()), schema)
            }
        };
        let input = self.terms.input.for_constructor(schema.as_deref())?;
        Ok(self.terms.call(target.with_delay(self.upgrade_delay), input))
    }
}

impl CallArgs {
    fn name(&self) -> Option<String> {
        self.terms.name(Target::Program(self.program))
    }

    async fn call(&self) -> Result<Call> {
        let schema = self.terms.schema_of(self.program).await?;
        let input = self.terms.input.for_call(schema.as_deref())?;
        Ok(self.terms.call(Target::Program(self.program), input))
    }
}

impl Terms {
    /// The call with its input as JSON, if its bytes depend on the program's schema.
    fn name(&self, target: Target) -> Option<String> {
        let mut input = self.input.value().filter(|_| self.input.needs_schema())?;
        input.sort_all_objects();
        Some(serde_json::json!([self.call(target, Vec::new()), input]).to_string())
    }

    /// A program's schema, if the input needs it.
    async fn schema_of(&self, program: AccountId) -> Result<Option<Vec<u8>>> {
        if !self.input.needs_schema() {
            return Ok(None);
        }
        let found = self.common.connect.connect().await?.read_schema(program).await?;
        Ok(found.map(|(text, read)| {
            _ = self.schema_read.set(read);
            text.into()
        }))
    }

    fn call(&self, target: Target, input: Vec<u8>) -> Call {
        Call {
            target,
            input: input.into(),
            gas_limit: self.gas,
            late_gas_limit: self.late_gas.unwrap_or(gas::LATE_MAX.min(self.gas)),
            grant: Grant { spend: self.spend, trade: self.trade },
        }
    }
}
