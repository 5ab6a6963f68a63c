//! A loop's sockets that speak the native protocol, whose codec is the shard itself.

use crate::listener::{FILES_MAX, SHORTAGES};
use crate::{crowding, newcomers::Newcomers, shared::Shared, socket::Socket};
use kestrel_gateway_core::{ConnId, Shard};
use kestrel_net::rustls::{ServerConfig, ServerConnection};
use mio::{Interest, Registry, Token, event::Event};
use slotmap::{Key, KeyData, SecondaryMap};
use std::sync::atomic::Ordering::Relaxed;
use std::{collections::VecDeque, io, io::IoSlice, net::TcpStream, sync::Arc, time::Duration};

/// One socket's share of a round.
const READ_BYTES: usize = 64 << 10;
/// After a vain search for connections that must give way, the next waits this long.
const SEARCH_GAP: Duration = Duration::from_millis(100);

/// What a connection needs next before its logon.
enum Newcomer {
    Arrived(TcpStream),
    Readable(ConnId),
}

pub(crate) struct Natives {
    shared: Arc<Shared>,
    tls: Option<Arc<ServerConfig>>,
    sockets: SecondaryMap<ConnId, Socket>,
    origins: SecondaryMap<ConnId, crowding::Origin>,
    pub readable: VecDeque<ConnId>,
    newcomers: Newcomers<Newcomer>,
    buffer: Vec<u8>,
    /// Those whose sockets failed while the shard could not be told.
    failed: Vec<ConnId>,
    /// This thread's part of the connections that one holder may keep when files are short.
    kept: usize,
    shortages_seen: u64,
    search_due: Duration,
}

impl Natives {
    pub fn new(shared: Arc<Shared>, tls: Option<Arc<ServerConfig>>, threads: usize) -> Self {
        Self {
            shared,
            tls,
            sockets: SecondaryMap::new(),
            origins: SecondaryMap::new(),
            readable: VecDeque::new(),
            newcomers: Newcomers::new(),
            buffer: vec![0; READ_BYTES],
            failed: Vec::new(),
            kept: (*FILES_MAX / 4) as usize / threads,
            shortages_seen: 0,
            search_due: Duration::ZERO,
        }
    }

    pub fn has(&self, conn: ConnId) -> bool {
        self.sockets.contains_key(conn)
    }

    pub fn arrive(&mut self, stream: TcpStream) {
        self.newcomers.line.push_back(Newcomer::Arrived(stream));
    }

    /// Says whether there were any, whose greetings and look-ups the next round passes on.
    pub fn serve_newcomers(
        &mut self,
        shard: &mut Shard,
        registry: &Registry,
        round_start: Duration,
    ) -> bool {
        let has_any = !self.newcomers.line.is_empty();
        let mut next = self.newcomers.first(round_start, self.shared.now());
        while let Some(newcomer) = next {
            match newcomer {
                Newcomer::Arrived(stream) => self.adopt(shard, registry, stream),
                Newcomer::Readable(conn) => self.read(shard, conn),
            }
            next = self.newcomers.next(self.shared.now());
        }
        has_any
    }

    fn adopt(&mut self, shard: &mut Shard, registry: &Registry, stream: TcpStream) {
        let now = self.shared.now();
        let conn = shard.connect(now, rand::random());
        let mut tcp = mio::net::TcpStream::from_std(stream);
        let (token, both) =
            (Token(conn.data().as_ffi() as usize), Interest::READABLE | Interest::WRITABLE);
        let registered = registry.register(&mut tcp, token, both);
        let tls = self.tls.clone().map(ServerConnection::new).transpose();
        match registered.and(tls.map_err(io::Error::other)) {
            Ok(tls) => {
                let socket = Socket::new(tcp, tls);
                self.origins.insert(conn, socket.origin(now));
                self.sockets.insert(conn, socket);
            }
            Err(error) => {
                tracing::warn!(%error, "cannot take a client");
                shard.disconnect(conn);
            }
        }
    }

    pub fn make_room(&mut self, shard: &mut Shard, now: Duration) {
        let shortages = SHORTAGES.load(Relaxed);
        if now < self.search_due
            || std::mem::replace(&mut self.shortages_seen, shortages) == shortages
        {
            return;
        }
        let all = self.origins.iter().map(|(conn, it)| (conn, shard.customer_of(conn), *it));
        let excess = crowding::excess(all, self.kept);
        if excess.is_empty() {
            self.search_due = now + SEARCH_GAP;
        }
        excess.into_iter().for_each(|conn| self.close(shard, conn));
    }

    pub fn note(&mut self, shard: &mut Shard, event: &Event) {
        let conn = ConnId::from(KeyData::from_ffi(event.token().0 as u64));
        let Some(socket) = self.sockets.get_mut(conn) else { return };
        let was_full = socket.is_full();
        if socket.note(event) {
            self.list(shard, conn);
        }
        if was_full {
            self.write(shard, conn);
        }
    }

    fn list(&mut self, shard: &Shard, conn: ConnId) {
        match shard.awaits_logon(conn) {
            true => self.newcomers.line.push_back(Newcomer::Readable(conn)),
            false => self.readable.push_back(conn),
        }
    }

    pub fn read_next(&mut self, shard: &mut Shard) {
        if let Some(conn) = self.readable.pop_front() {
            self.read(shard, conn);
        }
    }

    fn read(&mut self, shard: &mut Shard, conn: ConnId) {
        let Some(socket) = self.sockets.get_mut(conn) else { return };
        let Ok(count) = socket.read(&mut self.buffer) else { return self.close(shard, conn) };
        socket.is_listed = socket.may_have_input();
        shard.receive(self.shared.now(), conn, &self.buffer[..count]);
        if socket.is_listed {
            self.list(shard, conn);
        }
    }

    /// Writes while the shard is busy, and gives the count. Call [`Self::close_failed`] afterwards.
    pub fn send(&mut self, conn: ConnId, bytes: &[u8]) -> usize {
        let written = self.sockets[conn].write(&mut [IoSlice::new(bytes)]);
        written.unwrap_or_else(|_| {
            // A failed write may have sent some bytes, so the socket must get no other.
            self.sockets.remove(conn);
            self.failed.push(conn);
            0
        })
    }

    pub fn close_failed(&mut self, shard: &mut Shard) {
        while let Some(conn) = self.failed.pop() {
            self.close(shard, conn);
        }
    }

    pub fn write(&mut self, shard: &mut Shard, conn: ConnId) {
        match self.sockets[conn].write(&mut [IoSlice::new(shard.output(conn))]) {
            Ok(count) if !shard.is_closing(conn) => shard.wrote(conn, count),
            _ => self.close(shard, conn),
        }
    }

    fn close(&mut self, shard: &mut Shard, conn: ConnId) {
        self.sockets.remove(conn);
        self.origins.remove(conn);
        shard.disconnect(conn);
    }
}
