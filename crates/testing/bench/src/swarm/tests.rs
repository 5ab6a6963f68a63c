use super::*;
use kestrel_net::{Address, GatewayConfig, found_cluster};
use kestrel_types::{client_wire::*, frame};
use std::io::Write;
use std::net::{TcpListener, TcpStream};

/// Fewer than a test's listener lets wait.
const DIALS_MAX: usize = 64;

/// A swarm without clients, and its stand-in gateways. Until the test accepts, they are dark.
fn swarm_among<const N: usize>(sites: [Option<&str>; N]) -> (Swarm<()>, [TcpListener; N]) {
    let listeners = [(); N].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let gateways = (1..).zip(&listeners).zip(sites).map(|((id, listener), site)| {
        let address = Address::loopback(listener.local_addr().unwrap().port());
        GatewayConfig {
            id,
            http: address.clone(),
            address,
            site: site.map(|it| it.to_string().try_into().unwrap()),
        }
    });
    let dir = tempfile::tempdir().unwrap();
    let config = found_cluster(dir.path(), Vec::new(), gateways.collect()).unwrap();
    let mut swarm = Swarm::new(Gateway::all(&config, false).unwrap()).unwrap();
    swarm.dials.at_once_max = DIALS_MAX;
    (swarm, listeners)
}

fn welcome(mut socket: TcpStream) -> TcpStream {
    let mut greeting = Vec::new();
    let hello = FromGateway::Hello { version: GREETING_VERSION, challenge: [0; 32] };
    [hello, FromGateway::Welcome(None)].iter().for_each(|it| frame::put(it, &mut greeting));
    // Its client may have taken another gateway.
    _ = socket.write_all(&greeting);
    socket
}

/// One client, which dials the first of some stand-in gateways.
fn lone_client<const N: usize>() -> (Swarm<()>, [TcpListener; N]) {
    let (mut swarm, listeners) = swarm_among([None; N]);
    swarm.add(Talk::Native(Session::guest()), 0);
    swarm.poll(Duration::ZERO).unwrap();
    (swarm, listeners)
}

#[test]
fn a_client_that_two_full_gateways_turn_away_reaches_the_third() {
    for roomy in [1, 2] {
        let (mut swarm, listeners) = lone_client::<3>();
        listeners.iter().for_each(|listener| listener.set_nonblocking(true).unwrap());
        let began = Instant::now();
        while !listeners.each_ref().map(|listener| listener.accept().is_ok())[roomy] {
            assert!(began.elapsed() < Duration::from_secs(30), "it never tried gateway {roomy}");
            swarm.poll(Duration::from_millis(5)).unwrap();
            swarm.deliver(|_, _, _| {});
        }
    }
}

#[test]
fn an_idle_client_leaves_a_gateway_that_vanished_without_a_word() {
    let (mut swarm, listeners) = lone_client::<2>();
    let _mute = welcome(listeners[0].accept().unwrap().0);

    listeners[1].set_nonblocking(true).unwrap();
    let (began, mut heard, mut kept) = (Instant::now(), Vec::new(), Vec::new());
    let mut has_dialled = false;
    while heard.len() < 2 || !has_dialled {
        has_dialled |= listeners[1].accept().map(|it| kept.push(it)).is_ok();
        assert!(began.elapsed() < Duration::from_secs(120), "it stayed, and heard {heard:?}");
        swarm.flush();
        swarm.poll(Duration::from_millis(5)).unwrap();
        swarm.deliver(|_, _, news| heard.push(news));
    }
    assert!(matches!(heard[..], [Heard::Notice(Notice::Ready(None), _), Heard::Dropped(_)]));
}

#[test]
fn clients_that_are_behind_take_turns_and_each_writes_all_that_it_has() {
    let (mut swarm, _listeners) = lone_client::<1>();
    (1..100).for_each(|_| _ = swarm.add(Talk::Native(Session::guest()), 0));
    let sent = [(); 2].map(|()| {
        for client in 0..100 {
            swarm.session(client).submit(&[], None, ());
            swarm.note_due(client, Instant::now());
        }
        swarm.flush();
        std::mem::take(&mut swarm.lateness).send.count()
    });
    assert_eq!(sent, [64, 36 * 2 + 28]);
}

/// Plays one gateway until all clients are logged on there. Gives its sockets.
fn gather_at(gateway: usize, swarm: &mut Swarm<()>, listeners: &[TcpListener]) -> Vec<TcpStream> {
    let (began, mut sockets) = (Instant::now(), Vec::new());
    let mut pong = Vec::new();
    frame::put(&FromGateway::Pong { serving: true }, &mut pong);
    listeners[gateway].set_nonblocking(true).unwrap();
    while !swarm.clients.iter().all(|it| it.session.is_ready() && it.itinerary.current() == gateway)
    {
        assert!(began.elapsed() < Duration::from_secs(120), "some never came");
        sockets.extend(listeners[gateway].incoming().map_while(Result::ok).map(welcome));
        sockets.last_mut().map(|it| it.write_all(&pong));
        std::thread::sleep(Duration::from_millis(2));
        swarm.flush();
        swarm.poll(Duration::ZERO).unwrap();
        swarm.deliver(|_, _, _| {});
    }
    sockets
}

fn unanswered_dials(listener: &TcpListener) -> usize {
    listener.set_nonblocking(true).unwrap();
    listener.incoming().map_while(Result::ok).count()
}

#[test]
fn the_clients_of_a_dark_site_leave_it_without_trying_its_other_gateways() {
    let (mut swarm, listeners) = swarm_among(["west", "west", "west", "east"].map(Some));
    (0..100).for_each(|_| _ = swarm.add(Talk::Native(Session::guest()), 0));
    let _mute = gather_at(0, &mut swarm, &listeners);
    listeners.iter().for_each(|it| _ = unanswered_dials(it));
    // After a stall some have dialled other gateways too, which would still count as dark.
    for number in 0..swarm.clients.len() {
        swarm.clients[number].itinerary.stay();
        swarm.drop_dials(number);
    }
    swarm.dials = dials::Dials::new(&swarm.gateways);
    swarm.dials.at_once_max = DIALS_MAX;
    let began = Instant::now();
    while swarm.dials.made == 0 {
        assert!(began.elapsed() < Duration::from_secs(120), "none left");
        swarm.poll(Duration::from_millis(5)).unwrap();
    }
    assert_eq!(listeners[..3].iter().map(unanswered_dials).sum::<usize>(), 0);
    assert_eq!(swarm.dials.made, DIALS_MAX, "each waits for its own timeout");
    gather_at(3, &mut swarm, &listeners);
}

#[test]
fn dials_to_a_dark_gateway_hold_up_no_others_and_are_not_repeated_for_each_client() {
    let (mut swarm, listeners) = swarm_among([None; 2]);
    (0..120).for_each(|_| _ = swarm.add(Talk::Native(Session::guest()), 0));
    gather_at(1, &mut swarm, &listeners);
    let in_vain = swarm.dials.made - 120;
    assert!(in_vain < DIALS_MAX + 8, "{in_vain} dials went to the dark gateway");
}

#[test]
fn a_thread_that_was_starved_takes_the_greeting_that_came_meanwhile() {
    let (mut swarm, listeners) = lone_client::<1>();
    let _socket = welcome(listeners[0].accept().unwrap().0);
    std::thread::sleep(kestrel_client::GREETING_WITHIN);
    gather_at(0, &mut swarm, &listeners);
    assert_eq!(swarm.dials.made, 1);
}
