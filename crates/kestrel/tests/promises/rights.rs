//! Removed nodes and replaced certificates lose their rights, and each node has only its own.

use crate::disks::{copy_folder, text};
use crate::traffic::*;
use crate::user::*;
use crate::venue::*;
use kestrel_client::{Client, Options};
use kestrel_net::{CLUSTER_FILE_NAME, ClusterConfig, KeyFile, LinkReader, Linker, NodeName};
use kestrel_types::node_wire::*;
use kestrel_types::*;
use std::{fs, path::Path, time::Duration};
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

/// Long enough for every node to have taken up a file.
const TAKEN_UP: Duration = Duration::from_secs(3);

/// The cluster's file and keys as they are now, out of the reach of later changes.
struct Copy(ClusterConfig, tempfile::TempDir);

impl Copy {
    fn of(venue: &Venue) -> Self {
        let (config, dir) = (venue.cluster.config(), tempfile::tempdir().unwrap());
        copy_folder(&config.keys_dir(), &dir.path().join("keys"));
        let file = dir.path().join(CLUSTER_FILE_NAME);
        fs::copy(config.path(), &file).unwrap();
        Self(ClusterConfig::load(&file).unwrap(), dir)
    }

    /// Starts a node that goes by this copy.
    fn start(&self, kind: &str, id: u64, flags: &[&str]) -> Child {
        let mut command = Command::new(env!("CARGO_BIN_EXE_kestrel"));
        command.args([kind, "--id", &id.to_string(), "--cluster"]).arg(self.0.path());
        command.args(flags);
        let log = fs::File::create(self.1.path().join(format!("{kind}.log"))).unwrap();
        command.stderr(log).kill_on_drop(true).spawn().unwrap()
    }

    /// A link that was accepted, under one of this copy's certificates.
    async fn link(&self, name: NodeName, to: NodeId) -> std::io::Result<LinkReader> {
        let address = &self.0.replica(to).unwrap().address;
        let (mut reader, _) = Linker::new(&self.0, name).unwrap().connect(to, address).await?;
        // A replica says nothing to a peer until that has named its history.
        if !matches!(name, NodeName::Replica(_)) {
            reader.next_frame().await?;
        }
        Ok(reader)
    }

    /// Waits until each replica in turn lets the tool in, and checks that it keeps `name` out.
    async fn assert_shut_out(&self, name: NodeName, replicas: &[NodeId], venue: &Venue) {
        let now = Self::of(venue);
        for &id in replicas {
            until("a replica", async || now.link(NodeName::Tool, id).await.ok()).await;
            let is_out = async || self.link(name, id).await.is_err().then_some(());
            let what = format!("replica {id} still lets {name} in");
            timeout(3 * TAKEN_UP, until("a refusal", is_out)).await.expect(&what);
        }
    }
}

async fn assert_ends(mut link: LinkReader) {
    let ends = async { while link.next_frame().await.is_ok() {} };
    timeout(3 * TAKEN_UP, ends).await.expect("the open link goes on");
}

impl Venue {
    /// Runs a command whose last argument is the cluster's folder.
    async fn in_folder(&self, line: &str) -> String {
        let dir = self.cluster.config().dir.to_str().unwrap();
        kestrel(&Vec::from_iter(line.split(' ').chain([dir]))).await.unwrap()
    }

    fn edit_file(&self, edit: impl FnOnce(&mut ClusterConfig)) {
        let mut config = ClusterConfig::load(&self.cluster.config().path()).unwrap();
        edit(&mut config);
        config.save().unwrap();
    }

    async fn restart_replicas(&mut self, ids: &[NodeId]) {
        ids.iter().for_each(|id| self.cluster.restart(NodeName::Replica(*id)).unwrap());
        self.cluster.leader().await.unwrap();
    }
}

async fn operator_at(config: &ClusterConfig, gateway: u32) -> anyhow::Result<Client> {
    let key = KeyFile::load(&config.operator_key())?;
    let options = Options { gateway: Some(gateway), timeout: TAKEN_UP };
    Client::connect_with(config, Some(&key), options).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_taken_out_of_the_file_runs_nothing_and_clients_leave_it() {
    let mut venue = Venue::open(&[RICH; 2]).await;
    let (old, replicas) = (Copy::of(&venue), venue.replicas().await);
    venue.cluster.kill(NodeName::Gateway(2));
    let mut gateway = old.start("gateway", 2, &[]);
    let unaware = until("gateway 2", async || operator_at(&old.0, 2).await.ok()).await;
    let link = old.link(NodeName::Gateway(2), replicas[0]).await.unwrap();
    let traffic = Traffic::start(&venue);

    venue.edit_file(|file| file.gateways.truncate(1));
    assert_ends(link).await;
    old.assert_shut_out(NodeName::Gateway(2), &replicas, &venue).await;
    // The audit would also find this money, which no recorded request brought.
    let deposit = admin(Admin::Deposit { account: AccountId(1), amount: Atoms(5) });
    assert!(unaware.request(vec![deposit]).await.is_err());
    assert_eq!(traffic.stop().await, 0);

    venue.restart_replicas(&replicas).await;
    old.assert_shut_out(NodeName::Gateway(2), &replicas, &venue).await;
    // Dropping it would not wait until its port is free for the next.
    gateway.kill().await.unwrap();
    venue.edit_file(|file| file.gateways.clone_from(&old.0.gateways));
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_leaves_a_gateway_that_its_file_disowns_even_if_that_still_serves() {
    let mut venue = Venue::open(&[]).await;
    // This spelling is not taken for loopback, so clients check the certificate.
    venue.edit_file(|file| file.gateways[0].address.host = "::ffff:127.0.0.1".into());
    venue.cluster.restart(NodeName::Gateway(1)).unwrap();
    let theirs = Copy::of(&venue);
    let replaced = until("gateway 1", async || operator_at(&theirs.0, 1).await.ok()).await;
    let removed = operator_at(&theirs.0, 2).await.unwrap();

    ClusterConfig { gateways: theirs.0.gateways[..1].into(), ..theirs.0.clone() }.save().unwrap();
    fs::remove_file(NodeName::Gateway(1).identity_path(&theirs.0)).unwrap();
    kestrel(&["init", theirs.0.dir.to_str().unwrap()]).await.unwrap();
    sleep(TAKEN_UP).await;
    let (replaced, removed) = tokio::join!(replaced.status(), removed.status());
    assert!(replaced.unwrap_err().to_string().contains("was replaced or withdrawn"));
    assert!(removed.unwrap_err().to_string().contains("has left the cluster file"));
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_certificate_is_void_on_open_links_and_after_restarts() {
    let mut venue = Venue::open(&[RICH; 2]).await;
    let (old, replicas) = (Copy::of(&venue), venue.replicas().await);
    let (traffic, others) = (Traffic::start(&venue), &replicas[1..]);
    let names = [NodeName::Gateway(1), NodeName::Replica(replicas[0])];
    let mut links = Vec::new();
    for name in names {
        links.push(old.link(name, others[0]).await.unwrap());
        fs::remove_file(name.identity_path(venue.cluster.config())).unwrap();
    }
    venue.in_folder("init").await;
    for (name, link) in names.into_iter().zip(links) {
        assert_ends(link).await;
        old.assert_shut_out(name, others, &venue).await;
    }
    assert_eq!(traffic.stop().await, 0);

    venue.restart_replicas(&replicas).await;
    for name in names {
        old.assert_shut_out(name, others, &venue).await;
    }
    let config = venue.cluster.config();
    until("gateway 1, which never restarted", async || operator_at(config, 1).await.ok()).await;
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_authority_and_every_certificate_rotate_under_load_and_nothing_is_refused() {
    let mut venue = Venue::open(&[RICH; 2]).await;
    let (old, replicas) = (Copy::of(&venue), venue.replicas().await);
    let alarm =
        |it: &ReplicaStatus| it.alarms.iter().find(|it| it.name == "certificate_expires").cloned();
    let traffic = Traffic::start(&venue);
    venue.in_folder("certs renew --days 80").await;
    let warns = |it: &_| alarm(it).is_some_and(|it| it.detail.contains("gateway-2 on"));
    venue.status_when(replicas[0], "the alarm", warns).await;

    let link = old.link(NodeName::Tool, replicas[0]).await.unwrap();
    for step in ["certs new-authority", "certs renew", "certs retire"] {
        venue.in_folder(step).await;
        sleep(TAKEN_UP).await;
    }
    assert_ends(link).await;
    // Even one who trusts the new authority gets nowhere with an old certificate.
    let authority = Copy::of(&venue).0.authority;
    let old = Copy(ClusterConfig { authority, ..old.0 }, old.1);
    for name in [NodeName::Tool, NodeName::Gateway(1), NodeName::Replica(replicas[0])] {
        old.assert_shut_out(name, &replicas[1..], &venue).await;
    }
    assert_eq!(traffic.stop().await, 0);
    venue.cluster.reload().unwrap();
    venue.status_when(replicas[0], "no alarm", |it| alarm(it).is_none()).await;
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_replica_has_no_rights_although_the_file_still_lists_it() {
    let mut venue = Venue::open(&[RICH; 2]).await;
    let (files, mut replicas) = (Copy::of(&venue), venue.replicas().await);
    let (traffic, out) = (Traffic::start(&venue), replicas.pop().unwrap());
    let link = files.link(NodeName::Replica(out), replicas[1]).await.unwrap();
    venue.command(&format!("cluster remove {out}")).await.unwrap();
    assert_ends(link).await;
    assert_eq!(traffic.stop().await, 0);

    for restarted in [false, true] {
        if restarted {
            venue.restart_replicas(&replicas).await;
            venue.cluster.restart(NodeName::Gateway(1)).unwrap();
        }
        files.assert_shut_out(NodeName::Replica(out), &replicas, &venue).await;
        let client = until("gateway 1", async || operator_at(&files.0, 1).await.ok()).await;
        let links_only_to_members = async || {
            let all = client.status().await.unwrap().replicas;
            all.iter().all(|(id, status)| status.is_some() == (*id != out)).then_some(())
        };
        until("the gateway to drop it", links_only_to_members).await;
        venue.status_when(out, "word that it still runs", |_| true).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_gives_no_orders_and_a_tool_forwards_nothing() {
    let mut venue = Venue::open(&[RICH; 2]).await;
    let (config, replicas) = (venue.cluster.config().clone(), venue.replicas().await);
    let leader = config.replica(replicas[0]).unwrap();
    let gateway = Linker::new(&config, NodeName::Gateway(1)).unwrap();
    for control in [
        Control::Remove(replicas[1]),
        Control::AddObserver { id: NodeId(9), address: "127.0.0.1:1".into() },
        Control::Promote(NodeId(9)),
        Control::HandOver { to: None },
        Control::Activate(Rules::NEWEST),
        Control::Fault(Fault::Stall { for_ms: 1 }),
    ] {
        let refusal = format!("{:#}", gateway.control(leader, control).await.unwrap_err());
        assert!(refusal.contains("operator's signature"), "{refusal}");
    }

    let term = gateway.status(leader).await.unwrap().pulse.term;
    let (link, mut writer) =
        venue.cluster.linker().connect(leader.id, &leader.address).await.unwrap();
    let id = RequestId { key: KeyId(0), session: SessionId(u64::MAX >> 1), seq: 1 };
    let ops = vec![admin(Admin::Deposit { account: AccountId(1), amount: Atoms(5) })].into();
    let request = Request { account: AccountId::VENUE, id, expires: None, ops };
    writer.send(&ToReplica::Forward { term, requests: [request].iter().collect() }).await.unwrap();
    assert_ends(link).await;
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_forwards_nothing_after_a_later_one_of_its_gateway_has() {
    let mut venue = Venue::open(&[RICH; 2]).await;
    let (config, replicas) = (venue.cluster.config().clone(), venue.replicas().await);
    let replica = config.replica(replicas[0]).unwrap();
    let gateway = Linker::new(&config, NodeName::Gateway(1)).unwrap();
    let (mut old, mut old_writer) = gateway.connect(replica.id, &replica.address).await.unwrap();
    old.next_frame().await.unwrap();
    let (mut new, mut new_writer) = gateway.connect(replica.id, &replica.address).await.unwrap();

    let forward = ToReplica::Forward { term: 0, requests: <_>::default() };
    new_writer.send(&forward).await.unwrap();
    new_writer.send(&ToReplica::Control { id: 1, control: Control::Challenge }).await.unwrap();
    while !matches!(new.receive().await.unwrap(), FromReplica::Controlled { .. }) {}
    old_writer.send(&forward).await.unwrap();
    assert_ends(old).await;
    // The real gateway's link is older still, so it dials again and goes on.
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_operators_and_the_oracles_keys_rotate() {
    let venue = Venue::open(&[]).await;
    let (old, file) = (Copy::of(&venue), venue.cluster.config().path());
    let key = |name: &str| old.0.keys_dir().join(name).display().to_string();
    for role in ["operator", "oracle"] {
        let public = venue.command(&format!("key new {} --account 0", key(role))).await.unwrap();
        let line = format!("key add {} --role {role} --key {}", public.trim(), key("operator.key"));
        venue.command(&line).await.unwrap();
    }
    for id in [0, 1] {
        venue.command(&format!("key revoke {id} --key {}", key("operator"))).await.unwrap();
    }
    for (line, role) in [("cluster hand-over", "operator"), ("admin price BTC 10", "oracle")] {
        venue.command(&format!("{line} --key {}.key", key(role))).await.unwrap_err();
        venue.command(&format!("{line} --key {}", key(role))).await.unwrap();
    }

    // A gateway that was taken over could add a key to the venue's account, but not to the file.
    let listed = ClusterConfig::load(&file).unwrap().operators();
    let new = KeyFile::load(Path::new(&key("operator"))).unwrap();
    assert_eq!(Vec::from_iter(listed.iter().map(|it| it.0)), [new.public_bytes()]);
    let unlisted = KeyFile::generate(AccountId::VENUE);
    let grant = KeyGrant { key: unlisted.public(), role: Role::Operator };
    let client = connect(&old.0, &new).await;
    client.run(Op::AddKey(grant.into())).await.unwrap();
    let client = Client::connect(&old.0, Some(&unlisted)).await.unwrap();
    let refusal = client.control(None, Control::HandOver { to: None }).await.unwrap_err();
    assert!(refusal.to_string().contains("`operators`"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_broken_file_or_certificate_raises_an_alarm_and_changes_nothing() {
    let mut venue = Venue::open(&[RICH; 2]).await;
    let (leader, traffic) = (venue.replicas().await[0], Traffic::start(&venue));
    let config = venue.cluster.config().clone();
    let (file, pem) = (config.path(), NodeName::Replica(leader).identity_path(&config));
    let [text, own] = [&file, &pem].map(|path| fs::read_to_string(path).unwrap());
    let gateways = NodeName::Gateway(2).identity_path(&config);
    let dir = tempfile::tempdir().unwrap();
    let other = kestrel_net::found_cluster(dir.path(), config.replicas, config.gateways).unwrap();
    let foreign = fs::read_to_string(NodeName::Replica(leader).identity_path(&other)).unwrap();
    let other_id = fs::read_to_string(other.path()).unwrap();
    let other_authority = text.replace(&config.authority, &other.authority);
    for (path, broken, says) in [
        (&file, &text[..text.len() - 9], "TOML"),
        (&file, &other_id, "another cluster's"),
        (&file, &other_authority, "has not signed"),
        (&pem, &own[..own.len() / 2], ".pem"),
        (&pem, &foreign, "has not signed"),
        (&gateways, &own[..own.len() / 2], "gateway-2 cannot take up"),
    ] {
        let whole = fs::read(path).unwrap();
        fs::write(path, broken).unwrap();
        let warns = |it: &ReplicaStatus| it.alarms.iter().any(|it| it.detail.contains(says));
        venue.status_when(leader, says, warns).await;
        venue.traders[0].run(vec![Op::CancelAll { market: None }]).await;
        fs::write(path, whole).unwrap();
        let is_calm = |it: &ReplicaStatus| it.alarms.iter().all(|it| it.name != "unusable_file");
        venue.status_when(leader, "no alarm", is_calm).await;
    }
    assert_eq!(traffic.stop().await, 0);
    venue.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_was_away_follows_a_leader_that_its_file_never_listed() {
    let mut venue = forgetful_venue(1).await;
    let (away, new) = (venue.replicas().await[1], NodeId(6));
    venue.cluster.kill(NodeName::Replica(away));
    let mut old = Copy::of(&venue);
    old.0.replicas.retain(|it| it.id != new);
    old.0.save().unwrap();
    venue.command("cluster add-observer 6").await.unwrap();
    venue.status_when(new, "a level observer", |it| it.role == ReplicaRole::Observer).await;
    until("a promotion", async || venue.command("cluster promote 6").await.ok()).await;
    venue.status_when(new, "its vote", |it| it.role == ReplicaRole::Follower).await;
    venue.command("cluster hand-over 6").await.unwrap();
    venue.checkpoints_pass(new, 3).await;

    let _running = old.start("replica", away.0, &["--data", text(&venue.cluster.data_dir(away))]);
    let follows = |it: &ReplicaStatus| it.role == ReplicaRole::Follower && it.voters.contains(&new);
    venue.status_when(away, "it to follow", follows).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_missed_a_new_file_is_named_until_it_has_it() {
    let mut venue = Venue::open(&[]).await;
    let (old, leader) = (Copy::of(&venue), venue.replicas().await[0]);
    venue.cluster.kill(NodeName::Gateway(2));
    let _gateway = old.start("gateway", 2, &[]);
    venue.in_folder("certs renew").await;
    let alarm = |it: &ReplicaStatus| it.alarms.iter().find(|it| it.name == "files_differ").cloned();
    let names_it = |it: &_| alarm(it).is_some_and(|it| it.detail.contains("that of gateway-2;"));
    venue.status_when(leader, "the alarm", names_it).await;
    fs::copy(venue.cluster.config().path(), old.0.path()).unwrap();
    venue.status_when(leader, "no alarm", |it| alarm(it).is_none()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_makes_itself_the_only_voter_is_believed_by_nobody() {
    let mut venue = forgetful_venue(1).await;
    let (mut own, rogue) = (Copy::of(&venue), NodeId(6));
    venue.cluster.wipe(rogue).unwrap();
    own.0.replicas.retain(|it| it.id == rogue);
    own.0.replicas[0].voter = true;
    own.0.save().unwrap();
    let (leader, traffic) = (venue.replicas().await[0], Traffic::start(&venue));
    let term = venue.status_when(leader, "a status", |_| true).await.pulse.term;

    // Each start takes it a term further, until it is ahead of the true leader.
    let data = venue.cluster.data_dir(rogue);
    let mut process = loop {
        let mut process = own.start("replica", rogue.0, &["--create", "--data", text(&data)]);
        if venue.status_when(rogue, "it to lead", |it| it.pulse.leads).await.pulse.term > term {
            break process;
        }
        process.kill().await.unwrap();
    };
    venue.cluster.restart(NodeName::Gateway(1)).unwrap();
    for gateway in [1, 2] {
        let client =
            until("a gateway", async || operator_at(venue.cluster.config(), gateway).await.ok())
                .await;
        let linked = async || {
            let status = client.status().await.unwrap();
            status.replicas.iter().all(|(_, it)| it.is_some()).then_some(status.leader?)
        };
        assert_ne!(until("links to all six", linked).await, rogue);
    }
    venue.traders[0].run(vec![place(1, Side::Sell, MARK + 1, 1)]).await;
    traffic.stop().await;
    process.kill().await.unwrap();
    venue.audit().await;
}
