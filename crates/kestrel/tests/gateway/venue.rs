//! Three replicas, two gateways and one market.

pub use crate::common::{PATIENCE, Patient};
use anyhow::{Result, bail};
use kestrel_client::{Client, Identity, Notice, Options, Session, SessionError};
use kestrel_local::LocalCluster;
use kestrel_net::KeyFile;
use kestrel_types::{client_wire::Updates, *};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::{net::TcpStream, time::timeout};

pub const MARKET: MarketId = MarketId(0);

pub struct Venue {
    pub cluster: LocalCluster,
    pub operator: Patient,
}

impl Venue {
    pub async fn start(gateway_args: &[&str]) -> Result<Self> {
        let mut options =
            kestrel_local::Options::new(env!("CARGO_BIN_EXE_kestrel")).allowing_faults();
        options.voters = 3;
        options.gateway_args = gateway_args.iter().map(|arg| arg.to_string()).collect();
        let mut cluster = LocalCluster::start(options)?;
        cluster.leader().await?;
        let operator =
            connect(&cluster, Some(&KeyFile::load(&cluster.config().operator_key())?), None)
                .await?;
        let spec = MarketSpec {
            name: "A".into(),
            tick_value: 1,
            lot_decimals: 0,
            terms: MarketTerms::default(),
        };
        operator.admin(Admin::ListMarket { spec, mark: Ticks(1_000) }).await?;
        // It has no oracle.
        let limits = Limits { price_age_max: Millis(u64::MAX), ..Limits::default() };
        operator.admin(Admin::SetLimits(limits)).await?;
        operator
            .admin(Admin::SetGuards(Guards { funding_depth: Atoms(1), ..Guards::default() }))
            .await?;
        // Tests dial gateways by hand, so both must be serving.
        let key = KeyFile::load(&cluster.config().operator_key())?;
        for gateway in [1, 2] {
            connect(&cluster, Some(&key), Some(gateway)).await?;
        }
        Ok(Self { cluster, operator })
    }

    pub async fn open_account(&self) -> Result<KeyFile> {
        let mut key = KeyFile::generate(AccountId::VENUE);
        let open = Admin::OpenAccount { owners: vec![key.public()], deposit: Atoms(1 << 50) };
        let Event::AccountOpened(account) = self.operator.admin(open).await? else {
            bail!("not opened")
        };
        key.account = account;
        Ok(key)
    }

    pub async fn client(&self, key: Option<&KeyFile>, gateway: Option<u32>) -> Result<Patient> {
        connect(&self.cluster, key, gateway).await
    }

    pub async fn dial(&self, gateway: u32) -> Result<TcpStream> {
        Ok(TcpStream::connect(self.cluster.config().gateway(gateway)?.address.resolve()?).await?)
    }
}

async fn connect(
    cluster: &LocalCluster,
    key: Option<&KeyFile>,
    gateway: Option<u32>,
) -> Result<Patient> {
    Client::connect_with(cluster.config(), key, Options { gateway, timeout: PATIENCE })
        .await
        .map(Patient)
}

pub fn order(client_id: u64, side: Side, price: u32) -> Op {
    Op::place(Order {
        client_id: ClientOrderId(client_id),
        market: MARKET,
        side,
        price: Ticks(price),
        lots: Lots(1),
        tif: TimeInForce::GoodTillCancel,
        reduce_only: false,
    })
}

pub fn session(key: &KeyFile, updates: Updates) -> Session {
    let identity = Identity { account: key.account, key: key.signing_key() };
    Session::new(identity, kestrel_client::new_session_id(), updates)
}

/// Runs a session over one connection until `is_done` says so. False if the connection ends first.
pub async fn pump(
    session: &mut Session,
    socket: &mut TcpStream,
    mut is_done: impl FnMut(Notice<()>) -> bool,
) -> Result<bool> {
    let (mut buffer, mut done) = (vec![0; 1 << 16], false);
    while !done {
        socket.write_all(session.output()).await?;
        session.wrote(session.output().len());
        let Ok(count @ 1..) = timeout(PATIENCE, socket.read(&mut buffer)).await? else {
            return Ok(false);
        };
        match session.receive(&buffer[..count], |notice| done |= is_done(notice)) {
            Err(SessionError::Bye(why)) if why.is_transient() => return Ok(false),
            other => other?,
        }
    }
    Ok(true)
}
