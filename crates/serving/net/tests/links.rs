//! Nodes accept only the cluster's own certificates, each under its own name.

use kestrel_net::*;
use kestrel_types::NodeId;
use tokio::net::TcpListener;

const ONE: NodeName = NodeName::Replica(NodeId(1));
const TWO: NodeName = NodeName::Replica(NodeId(2));

fn cluster(dir: &tempfile::TempDir) -> ClusterConfig {
    let replica = |id| ReplicaConfig {
        id: NodeId(id),
        address: Address::loopback(1),
        voter: true,
        site: None,
    };
    found_cluster(dir.path(), vec![replica(1), replica(2)], vec![]).unwrap()
}

/// The name that replica 1 accepts when `caller` dials it, expecting replica `expected`.
async fn accepted(config: &ClusterConfig, caller: Linker, expected: u64) -> Option<NodeName> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = Address::loopback(listener.local_addr().unwrap().port());
    let server = Linker::new(config, ONE).unwrap();
    let accept = async { server.accept(listener.accept().await.unwrap().0).await };
    let (_link, accepted) = tokio::join!(caller.connect(NodeId(expected), &address), accept);
    accepted.ok().map(|(name, ..)| name)
}

#[tokio::test]
async fn only_a_node_with_its_own_certificate_gets_in() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (ours, theirs) = (cluster(&dirs[0]), cluster(&dirs[1]));
    let linker = |config| Linker::new(config, TWO).unwrap();
    assert_eq!(accepted(&ours, linker(&ours), 1).await, Some(TWO));
    assert_eq!(accepted(&ours, linker(&ours), 2).await, None, "the wrong replica answered");

    let trusting = ClusterConfig { authority: ours.authority.clone(), ..theirs };
    assert_eq!(accepted(&ours, linker(&trusting), 1).await, None, "another cluster's node");

    std::fs::rename(NodeName::Tool.identity_path(&ours), TWO.identity_path(&ours)).unwrap();
    assert_eq!(accepted(&ours, linker(&ours), 1).await, None, "a tool posing as a replica");
}

#[test]
fn a_named_host_listens_on_both_families() {
    let listener = Address { host: "r1".into(), port: 0 }.bind(|_| Ok(())).unwrap();
    let port = listener.local_addr().unwrap().port();
    for host in ["127.0.0.1", "::1"] {
        let is_here = std::net::TcpListener::bind((host, 0)).is_ok();
        assert_eq!(std::net::TcpStream::connect((host, port)).is_ok(), is_here, "{host}");
    }
}

#[test]
fn a_cluster_file_saved_on_windows_reads_the_same() {
    let dir = tempfile::tempdir().unwrap();
    let config = cluster(&dir);
    let text = std::fs::read_to_string(config.path()).unwrap();
    std::fs::write(config.path(), format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    let read = ClusterConfig::load(&config.path()).unwrap();
    assert_eq!((&read.id, &read.replicas), (&config.id, &config.replicas));
    Linker::new(&read, ONE).unwrap();
}

#[test]
fn a_site_whose_loss_leaves_no_majority_is_warned_of_however_its_name_is_typed() {
    let dir = tempfile::tempdir().unwrap();
    let plain = cluster(&dir);
    let text = std::fs::read_to_string(plain.path()).unwrap();
    assert!(!text.contains("site ="), "the last release would refuse the file");
    let warning = |sites: &[&str]| {
        let replicas = (3..).zip(sites).map(|(id, site)| {
            format!("[[replica]]\nid = {id}\naddress = 'r:1'\nvoter = true\nsite = '{site}'\n")
        });
        std::fs::write(plain.path(), text.clone() + &String::from_iter(replicas)).unwrap();
        let voters = (3..).take(sites.len()).map(NodeId).collect();
        ClusterConfig::load(&plain.path()).map(|it| it.site_warning(&voters))
    };
    assert_eq!(plain.site_warning(&plain.likely_voters()), None);
    assert_eq!(warning(&["a", "a", "b", "b", "c"]).unwrap(), None);
    assert!(
        warning(&["East", "east ", "EAST", "b", "c"])
            .unwrap()
            .unwrap()
            .starts_with("site east has 3 of the 5")
    );
    assert!(warning(&["a", "a", "b", "c"]).unwrap().is_some());
    assert!(warning(&[" "]).is_err());
}

#[test]
fn replicas_share_a_host_if_it_has_one_name_or_is_this_machine() {
    let dir = tempfile::tempdir().unwrap();
    let mut config = cluster(&dir);
    let first = config.replicas[0].clone();
    let hosts = ["127.0.0.1", "localhost", "a.example", "a.example", "b.example"];
    config.replicas = Vec::from_iter((1..).zip(hosts).map(|(id, host)| {
        let mut replica = first.clone();
        (replica.id, replica.address.host) = (NodeId(id), host.into());
        replica
    }));
    assert_eq!([1, 3, 5].map(|id| config.on_host_of(NodeId(id))), [2, 2, 1]);
}
