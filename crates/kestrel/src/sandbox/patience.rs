//! Waits out elections. On a busy machine one can come at any time, and outlast a gateway's hold.

use kestrel_client::{ClientError, Refusal};
use kestrel_types::BLOCK_MS;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// How long a sandbox waits for a majority, and for each answer.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// Sends a request again while it is refused for want of a majority, and so has not run.
pub async fn patiently<T, F: Future<Output = Result<T, ClientError>>>(
    send: impl Fn() -> F,
) -> Result<T, ClientError> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match send().await {
            Err(ClientError::Refused(Refusal::NoMajority)) if Instant::now() < deadline => {
                sleep(Duration::from_millis(BLOCK_MS)).await;
            }
            answer => return answer,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use ClientError::{InDoubt, Refused};
    use kestrel_client::Doubt;
    use std::{cell::RefCell, future::ready};

    #[tokio::test]
    async fn only_a_request_that_an_election_has_refused_is_sent_again() {
        for last in [Ok(()), Err(InDoubt(Doubt::NoMajority)), Err(Refused(Refusal::RecordsFull))] {
            let refused = Err(Refused(Refusal::NoMajority));
            let answers = RefCell::new([refused.clone(), refused, last.clone()].into_iter());
            assert_eq!(patiently(|| ready(answers.borrow_mut().next().unwrap())).await, last);
        }
    }
}
