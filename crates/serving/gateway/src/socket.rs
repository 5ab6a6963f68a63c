//! A client's non-blocking socket, with or without TLS.
//!
//! It makes no system call that is bound to fail: a short read has emptied the socket, and a full one
//! stays so, until the poll says otherwise.

use crate::crowding::Origin;
use kestrel_gateway_core::network_of;
use kestrel_net::rustls::ServerConnection;
use mio::{event::Event, net::TcpStream};
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::{net::Ipv4Addr, time::Duration};

/// A stream, and what is known of the kernel's buffers for it.
struct Tcp<S> {
    stream: S,
    may_have_input: bool,
    /// Whether the peer has hung up, which only reading to the end shows.
    is_ending: bool,
    is_full: bool,
}

impl<S: Read> Read for Tcp<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if !std::mem::take(&mut self.may_have_input) {
            return Err(ErrorKind::WouldBlock.into());
        }
        let count = self.stream.read(buffer)?;
        self.may_have_input = self.is_ending || count == buffer.len();
        Ok(count)
    }
}

impl<S: Write> Write for Tcp<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, pieces: &[IoSlice]) -> io::Result<usize> {
        if self.is_full {
            return Err(ErrorKind::WouldBlock.into());
        }
        let written = match pieces {
            [only] => self.stream.write(only),
            _ => self.stream.write_vectored(pieces),
        };
        self.is_full = written.as_ref().is_err_and(|it| it.kind() == ErrorKind::WouldBlock);
        written
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(crate) struct Socket<S = TcpStream> {
    tcp: Tcp<S>,
    tls: Option<Box<ServerConnection>>,
    /// Whether it is on a list of those to read.
    pub is_listed: bool,
}

impl Socket {
    pub fn origin(&self, now: Duration) -> Origin {
        // One that has no peer any more is closed at its first read.
        let peer = self.tcp.stream.peer_addr().map_or(Ipv4Addr::UNSPECIFIED.into(), |it| it.ip());
        (network_of(peer), now)
    }

    /// What the kernel holds for it to read.
    pub fn unread_bytes(&self) -> Option<u64> {
        rustix::io::ioctl_fionread(&self.tcp.stream).ok()
    }

    /// Tells the peer that nothing more will be written.
    pub fn shut_down(&mut self) -> io::Result<()> {
        if let Some(tls) = &mut self.tls {
            tls.send_close_notify();
            send_records(tls, &mut self.tcp)?;
        }
        self.tcp.stream.shutdown(std::net::Shutdown::Write)
    }

    /// Takes the poll's word, and says whether the socket must now be listed for reading.
    pub fn note(&mut self, event: &Event) -> bool {
        self.tcp.is_ending |= event.is_read_closed() || event.is_error();
        self.tcp.may_have_input |= event.is_readable() || self.tcp.is_ending;
        self.tcp.is_full &= !(event.is_writable() || event.is_write_closed() || event.is_error());
        self.tcp.may_have_input && !std::mem::replace(&mut self.is_listed, true)
    }
}

impl<S: Read + Write> Socket<S> {
    pub fn new(stream: S, tls: Option<ServerConnection>) -> Self {
        let tcp = Tcp { stream, may_have_input: false, is_ending: false, is_full: false };
        Self { tcp, tls: tls.map(Box::new), is_listed: false }
    }

    /// Whether a write has left something for the next event.
    pub fn is_full(&self) -> bool {
        self.tcp.is_full
    }

    /// Whether a read may find something without a new event.
    pub fn may_have_input(&self) -> bool {
        let has_text = |tls: &ServerConnection| !tls.wants_read() && !tls.is_handshaking();
        self.tcp.may_have_input || self.tls.as_deref().is_some_and(has_text)
    }

    /// Reads what has come, and returns the count. The end of the stream is an error.
    pub fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(tls) = &mut self.tls else { return read_some(&mut self.tcp, buffer) };
        let (mut count, mut taken) = (0, 0);
        loop {
            match read_some(&mut tls.reader(), &mut buffer[count..]) {
                // The next read finds it again.
                Err(_) if count > 0 => return Ok(count),
                read => count += read?,
            }
            // Records need not hold any text, so they count too.
            if count.max(taken) >= buffer.len() || !self.tcp.may_have_input {
                return Ok(count);
            }
            match tls.read_tls(&mut self.tcp) {
                Ok(0) if count > 0 => return Ok(count),
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                read => taken += unless_blocked(read)?,
            }
            let processed = tls.process_new_packets();
            // A handshake's next step, or the alert that says what was wrong.
            send_records(tls, &mut self.tcp)?;
            processed.map_err(io::Error::other)?;
        }
    }

    /// Writes as much as the socket takes, and returns the count.
    pub fn write(&mut self, mut pieces: &mut [IoSlice]) -> io::Result<usize> {
        let mut total = 0;
        IoSlice::advance_slices(&mut pieces, 0);
        if let Some(tls) = &mut self.tls {
            send_records(tls, &mut self.tcp)?;
        }
        while !pieces.is_empty() && !self.tcp.is_full {
            let count = match &mut self.tls {
                None => unless_blocked(self.tcp.write_vectored(pieces))?,
                Some(tls) => {
                    let count = tls.writer().write_vectored(pieces)?;
                    send_records(tls, &mut self.tcp)?;
                    count
                }
            };
            if count == 0 {
                break;
            }
            total += count;
            IoSlice::advance_slices(&mut pieces, count);
        }
        Ok(total)
    }
}

fn read_some(from: &mut impl Read, buffer: &mut [u8]) -> io::Result<usize> {
    match from.read(buffer) {
        Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
        read => unless_blocked(read),
    }
}

fn send_records(tls: &mut ServerConnection, tcp: &mut Tcp<impl Write>) -> io::Result<()> {
    while tls.wants_write() && unless_blocked(tls.write_tls(tcp))? > 0 {}
    Ok(())
}

fn unless_blocked(count: io::Result<usize>) -> io::Result<usize> {
    match count {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
        other => other,
    }
}

#[cfg(test)]
mod tests;
