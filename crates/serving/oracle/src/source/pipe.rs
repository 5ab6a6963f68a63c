//! Standard input, a line at a time.

use super::{End, Hear, MESSAGE_BYTES_MAX, Message};
use anyhow::{Context, Result, ensure};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::sockopt::socket_recv_buffer_size;
use rustix::{fd::AsFd, io::retry_on_intr, pipe::fcntl_setpipe_size, stdio::stdin};
use std::io::{self, BufRead, BufReader, Read};
use tokio::{sync::mpsc, time::Instant};

const LOOK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 50_000_000 };
/// What a pipe holds by default.
const PIPE_BYTES: usize = 64 << 10;
/// The most that anybody may have it hold. One message of all markets must not pass for a full pipe.
const WANTED_PIPE_BYTES: usize = 1 << 20;
const LINES_WAITING_MAX: usize = 16;

pub(crate) struct Pipe(mpsc::Receiver<Result<Message>>);

impl Pipe {
    pub fn watch() -> Self {
        let (lines, inbox) = mpsc::channel(LINES_WAITING_MAX);
        let mut input = Input::buffered(stdin());
        std::thread::spawn(move || {
            while let Some(line) = next_line(&mut input).transpose()
                && lines.blocking_send(line).is_ok()
            {}
        });
        Self(inbox)
    }

    pub async fn read(mut self, hear: Hear<'_>) -> Result<()> {
        while let Some(line) = self.0.recv().await {
            hear(Ok(line.context("cannot read standard input")?));
        }
        Ok(())
    }
}

/// A line is as old as its first byte.
fn next_line(input: &mut BufReader<Input<impl AsFd>>) -> Result<Option<Message>> {
    if input.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let (since, mut line) = (input.get_ref().since, Vec::new());
    input.take(MESSAGE_BYTES_MAX as u64 + 1).read_until(b'\n', &mut line)?;
    ensure!(line.len() <= MESSAGE_BYTES_MAX, "a line is over {MESSAGE_BYTES_MAX} bytes");
    let text = String::from_utf8_lossy(&line).into();
    Ok(Some(Message { text, since, end: End::Unmarked, may_repeat: false }))
}

/// Reads standard input, and keeps track of when it was last seen to be empty.
struct Input<Fd> {
    fd: Fd,
    empty_at: Instant,
    /// What was last read had been written no earlier than this.
    since: Instant,
}

impl<Fd: AsFd> Input<Fd> {
    /// The buffer is as large as the pipe, so each read empties that.
    fn buffered(fd: Fd) -> BufReader<Self> {
        // Some parents give a socket.
        let bytes = fcntl_setpipe_size(&fd, WANTED_PIPE_BYTES);
        let (bytes, now) = (bytes.or_else(|_| socket_recv_buffer_size(&fd)), Instant::now());
        BufReader::with_capacity(
            bytes.unwrap_or(PIPE_BYTES),
            Self { fd, empty_at: now, since: now },
        )
    }
}

impl<Fd: AsFd> Read for Input<Fd> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            // Taken first, since this process may be stopped at any point.
            let before = Instant::now();
            let mut input = [PollFd::new(&self.fd, PollFlags::IN)];
            if retry_on_intr(|| poll(&mut input, Some(&LOOK_EVERY)))? == 0 {
                self.empty_at = before;
                continue;
            }
            let count = retry_on_intr(|| rustix::io::read(&self.fd, &mut *buffer))?;
            self.since = self.empty_at;
            // Behind a pipe that was nearly full, its writer may have more that is as old.
            if count < buffer.len() / 2 {
                self.empty_at = before;
            }
            return Ok(count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;

    #[test]
    fn large_messages_are_no_backlog_unless_they_have_nearly_filled_the_pipe() {
        let (reader, mut writer) = io::pipe().unwrap();
        let mut input = Input::buffered(reader);
        let mut pass = |messages: usize| {
            let written = Instant::now();
            writer.write_all(("x".repeat(45_000) + "\n").repeat(messages).as_bytes()).unwrap();
            let lines = (0..messages).map(|_| next_line(&mut input).unwrap().unwrap().since);
            (written, lines.max().unwrap())
        };
        let [(first, _), (_, second)] = [1, 1].map(&mut pass);
        assert!(second >= first, "the pipe was emptied after the first");
        let [(flood, _), (_, next)] = [20, 1].map(&mut pass);
        assert!(next <= flood, "its writer may have been waiting");
    }

    #[test]
    fn a_large_message_is_no_backlog_on_a_socket_either() {
        let (reader, mut writer) = std::os::unix::net::UnixStream::pair().unwrap();
        let (mut input, written) = (Input::buffered(reader), Instant::now());
        let [_, second] = [(); 2].map(|()| {
            writer.write_all(("x".repeat(35_000) + "\n").as_bytes()).unwrap();
            next_line(&mut input).unwrap().unwrap().since
        });
        assert!(second >= written);
    }
}
