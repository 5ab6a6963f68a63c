//! A socket with TLS, over a stream in memory that counts its calls.

use super::*;
use kestrel_net::rustls::ClientConnection;
use kestrel_net::{Address, GatewayConfig, Linker, NodeName, client_tls, found_cluster};
use std::collections::VecDeque;

const KERNEL_BYTES: usize = 10_000;

#[derive(Default)]
struct Kernel {
    input: VecDeque<u8>,
    output: Vec<u8>,
    reads: usize,
    writes: usize,
}

impl Read for Kernel {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.reads += 1;
        self.input.make_contiguous();
        Some(self.input.read(buffer)?).filter(|it| *it > 0).ok_or(ErrorKind::WouldBlock.into())
    }
}

impl Write for Kernel {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.writes += 1;
        match bytes.len().min(KERNEL_BYTES - self.output.len()) {
            0 => Err(ErrorKind::WouldBlock.into()),
            count => self.output.write(&bytes[..count]),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct Pair {
    socket: Socket<Kernel>,
    client: ClientConnection,
}

impl Pair {
    /// One whose gateway has spoken first, as it does.
    fn greeted() -> Self {
        let (dir, address) = (tempfile::tempdir().unwrap(), Address::loopback(1));
        let gateways = vec![GatewayConfig { id: 1, http: address.clone(), address, site: None }];
        let config = found_cluster(dir.path(), Vec::new(), gateways).unwrap();
        let name = NodeName::Gateway(1);
        let tls = ServerConnection::new(Linker::new(&config, name).unwrap().gateway_tls());
        let mut client =
            ClientConnection::new(client_tls(&config).unwrap(), name.server_name()).unwrap();
        client.set_buffer_limit(None);
        let mut pair = Self { socket: Socket::new(Kernel::default(), Some(tls.unwrap())), client };
        assert_eq!(pair.socket.write(&mut [IoSlice::new(b"hello")]).unwrap(), 5);
        let mut heard = Vec::new();
        for _ in 0..2 {
            pair.send(b"");
            assert_eq!(pair.socket.read(&mut [0; 64 << 10]).unwrap(), 0);
            heard.extend(pair.hear());
        }
        assert_eq!(heard, b"hello");
        (pair.socket.tcp.stream.reads, pair.socket.tcp.stream.writes) = (0, 0);
        pair
    }

    fn send(&mut self, text: &[u8]) {
        self.client.writer().write_all(text).unwrap();
        while self.client.wants_write() {
            self.client.write_tls(&mut self.socket.tcp.stream.input).unwrap();
        }
        self.socket.tcp.may_have_input = true;
    }

    fn hear(&mut self) -> Vec<u8> {
        let (records, mut text) = (std::mem::take(&mut self.socket.tcp.stream.output), Vec::new());
        let mut rest = &records[..];
        while !rest.is_empty() {
            self.client.read_tls(&mut rest).unwrap();
            self.client.process_new_packets().unwrap();
            unless_blocked(self.client.reader().read_to_end(&mut text)).unwrap();
        }
        self.socket.tcp.is_full = false;
        text
    }

    /// Reads as a poll loop would after one event. Says whether it came to the end.
    fn read_all(&mut self, step: usize) -> (Vec<u8>, bool) {
        let (mut text, mut buffer) = (Vec::new(), vec![0; step]);
        while self.socket.may_have_input() {
            let Ok(count) = self.socket.read(&mut buffer) else { return (text, true) };
            text.extend(&buffer[..count]);
        }
        (text, false)
    }
}

#[test]
fn a_request_costs_one_read_and_its_answers_one_write() {
    let mut pair = Pair::greeted();
    pair.send(b"request");
    assert_eq!(pair.read_all(64 << 10), (b"request".to_vec(), false));
    pair.socket.write(&mut [b"one", b"two"].map(|it| IoSlice::new(it))).unwrap();
    assert_eq!(pair.hear(), b"onetwo");
    assert_eq!((pair.socket.tcp.stream.reads, pair.socket.tcp.stream.writes), (1, 1));
}

#[test]
fn nothing_is_left_unread_at_any_size_nor_lost_before_a_goodbye() {
    let mut pair = Pair::greeted();
    for size in (4_060..4_100).chain([1, 16_384, 65_536, 300_000]) {
        for step in [100, 4 << 10, 64 << 10] {
            let text = Vec::from_iter((0..size).map(|it| it as u8));
            pair.send(&text);
            assert!(pair.read_all(step) == (text, false), "{size} in steps of {step}");
        }
    }
    pair.send(b"last");
    pair.client.send_close_notify();
    pair.send(b"");
    pair.socket.tcp.is_ending = true;
    assert_eq!(pair.read_all(4), (b"last".to_vec(), true));
}

#[test]
fn a_full_socket_is_left_alone_and_loses_nothing() {
    let (mut pair, text) = (Pair::greeted(), Vec::from_iter((0..300_000).map(|it| it as u8)));
    let (mut written, mut heard) = (0, Vec::new());
    while heard.len() < text.len() {
        written += pair.socket.write(&mut [IoSlice::new(&text[written..])]).unwrap();
        if pair.socket.is_full() {
            let writes = pair.socket.tcp.stream.writes;
            assert_eq!(pair.socket.write(&mut [IoSlice::new(b"x")]).unwrap(), 0);
            assert_eq!(pair.socket.tcp.stream.writes, writes);
        }
        heard.extend(pair.hear());
    }
    assert!(heard == text);
}
