//! A client of protocol version 1 is sent the status in exactly the shape that it was built for.

use kestrel_types::{client_wire::*, node_wire::*, *};

/// What a gateway of ae043ac answered, for five replicas.
const SAVED: &[u8] = include_bytes!("saved/status-1.bin");

#[test]
fn a_status_of_the_first_release_is_read_and_written_byte_for_byte() {
    let Ok(FromGateway::Status1 { id, status }) = codec::decode(SAVED) else { panic!() };
    let mut status = ClusterStatus::from(status);
    assert_eq!(status.replicas.iter().flat_map(|(_, status)| status).count(), 5);
    let replica = status.replicas[0].1.as_mut().unwrap();
    replica.alarms.push(Alarm { name: "newer".into(), detail: "than version 1".into() });
    assert_eq!(codec::encode(&FromGateway::Status { id, status }.for_version(1)), SAVED);
}
