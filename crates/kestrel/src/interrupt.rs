//! Lets a command have the last word when the user stops it.

use std::{io, sync::Mutex, task::Poll};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Once caught, a signal never ends the process again. So these are kept, and remember one that comes
/// between two waits.
static STOPS: Mutex<Option<[Signal; 2]>> = Mutex::new(None);

/// What `work` gives, or none if Ctrl-C or `kill` came first. It starts only once those are caught.
pub async fn unless_interrupted<T>(work: impl Future<Output = T>) -> io::Result<Option<T>> {
    let stopped = std::future::poll_fn(|context| {
        let mut kept = STOPS.lock().expect("nothing panics under it");
        if kept.is_none() {
            *kept = Some([signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?]);
        }
        match kept.iter_mut().flatten().any(|it| it.poll_recv(context).is_ready()) {
            true => Poll::Ready(Ok(None)),
            false => Poll::Pending,
        }
    });
    tokio::select! {
        biased;
        stopped = stopped => stopped,
        done = work => Ok(Some(done)),
    }
}

/// From now on, the loss of its terminal does not end the command.
pub fn outlast_hangups() {
    _ = signal(SignalKind::hangup());
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::process::{self, getpid, kill_process};

    #[tokio::test]
    async fn a_signal_between_two_waits_stops_the_second() {
        assert_eq!(unless_interrupted(async {}).await.unwrap(), Some(()));
        let mut witness = signal(SignalKind::terminate()).unwrap();
        kill_process(getpid(), process::Signal::TERM).unwrap();
        witness.recv().await;
        assert_eq!(unless_interrupted(async {}).await.unwrap(), None);
    }
}
