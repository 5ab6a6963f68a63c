//! A client that sends a request again when it is told to.

use super::PATIENCE;
use kestrel_client::{Ack, Client, ClientError, Refusal};
use kestrel_types::*;
use std::time::Duration;
use tokio::time::{Instant, sleep};

type Result<T> = std::result::Result<T, ClientError>;

/// Sends a request again if it was refused for want of a majority, and so has not run. A test that
/// is about refusals uses `submit`, or the [`Client`] within.
#[derive(Clone)]
pub struct Patient(pub Client);

impl std::ops::Deref for Patient {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.0
    }
}

async fn insist<T, F: Future<Output = Result<T>>>(send: impl Fn() -> F) -> Result<T> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match send().await {
            Err(ClientError::Refused(Refusal::NoMajority)) if Instant::now() < deadline => {
                sleep(Duration::from_millis(100)).await;
            }
            answer => return answer,
        }
    }
}

impl Patient {
    pub async fn request(&self, ops: Vec<Op>) -> Result<Ack> {
        insist(|| self.0.request(ops.clone())).await
    }

    pub async fn run(&self, op: Op) -> Result<Ack> {
        self.request(vec![op]).await?.accepted()
    }

    pub async fn cancel(&self, id: ClientOrderId) -> Result<Ack> {
        self.run(Op::cancel(id)).await
    }

    pub async fn admin(&self, action: Admin) -> Result<Event> {
        insist(|| self.0.admin(action.clone())).await
    }

    pub async fn call(&self, call: Call) -> Result<Receipt> {
        insist(|| self.0.call(call.clone())).await
    }

    pub async fn move_money(&self, movement: Movement) -> Result<Moved> {
        insist(|| self.0.move_money(movement.clone())).await
    }

    pub async fn cancel_on_disconnect(&self, lease: Option<Lease>) -> Result<Ack> {
        insist(|| self.0.cancel_on_disconnect(lease.clone())).await
    }
}
