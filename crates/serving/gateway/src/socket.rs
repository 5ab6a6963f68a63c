//! A client's non-blocking socket, with or without TLS.

use crate::crowding::{Origin, network_of};
use kestrel_net::rustls::{ServerConfig, ServerConnection, StreamOwned};
use mio::net::TcpStream;
use std::io::{self, ErrorKind, Read, Write};
use std::{net::Ipv4Addr, sync::Arc, time::Duration};

enum Transport {
    Plain(TcpStream),
    Tls(Box<StreamOwned<ServerConnection, TcpStream>>),
}

pub(crate) struct Socket {
    transport: Transport,
    pub origin: Origin,
    /// Whether the last write left something for the next event.
    pub is_blocked: bool,
    /// Whether the peer has hung up, which only reading to the end shows.
    pub is_ending: bool,
    /// Whether it is on the list of those to read.
    pub is_listed: bool,
}

impl Socket {
    pub fn new(tcp: TcpStream, tls: Option<&Arc<ServerConfig>>, now: Duration) -> io::Result<Self> {
        // One that has no peer any more is closed at its first read.
        let peer = tcp.peer_addr().map_or(Ipv4Addr::UNSPECIFIED.into(), |it| it.ip());
        let origin = (network_of(peer), now);
        let transport = match tls {
            None => Transport::Plain(tcp),
            Some(config) => {
                let tls = ServerConnection::new(config.clone()).map_err(io::Error::other)?;
                Transport::Tls(Box::new(StreamOwned::new(tls, tcp)))
            }
        };
        Ok(Self { transport, origin, is_blocked: false, is_ending: false, is_listed: false })
    }

    /// Reads once. Returns the count, and whether more may be there without a new event.
    pub fn read(&mut self, buffer: &mut [u8]) -> io::Result<(usize, bool)> {
        let (result, is_buffered) = match &mut self.transport {
            Transport::Plain(tcp) => (tcp.read(buffer), false),
            Transport::Tls(tls) => (tls.read(buffer), true),
        };
        match result {
            Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
            // A short read has emptied a plain socket, which saves the call that would say so.
            Ok(count) => Ok((count, is_buffered || self.is_ending || count == buffer.len())),
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok((0, false)),
            Err(error) if error.kind() == ErrorKind::Interrupted => Ok((0, true)),
            Err(error) => Err(error),
        }
    }

    /// Whether TLS holds input that no event will announce: a blocked write may read.
    pub fn has_hidden_input(&self) -> bool {
        matches!(&self.transport, Transport::Tls(tls) if !tls.conn.wants_read() && !tls.conn.is_handshaking())
    }

    /// Writes as much as the socket takes, and returns the count.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let stream: &mut dyn Write = match &mut self.transport {
            Transport::Plain(tcp) => tcp,
            Transport::Tls(tls) => tls,
        };
        let mut rest = bytes;
        let mut write_all = || {
            while !rest.is_empty() {
                match stream.write(rest)? {
                    0 => return Err(ErrorKind::WouldBlock.into()),
                    count => rest = &rest[count..],
                }
            }
            stream.flush()
        };
        self.is_blocked = match write_all() {
            Ok(()) => false,
            Err(error) if error.kind() == ErrorKind::WouldBlock => true,
            Err(error) => return Err(error),
        };
        Ok(bytes.len() - rest.len())
    }
}
