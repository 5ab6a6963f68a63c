//! Keeps one socket's actions in the order sent, while they are checked and answered side by side.

use tokio::sync::oneshot;

/// An action's place in a line. The default one has nobody before it.
#[derive(Default)]
pub struct Turn {
    before: Option<oneshot::Receiver<()>>,
    /// Dropped to let the next one go.
    _own: Option<oneshot::Sender<()>>,
}

#[derive(Default)]
pub struct Line(Option<oneshot::Receiver<()>>);

impl Line {
    pub fn join(&mut self) -> Turn {
        let (own, next) = oneshot::channel();
        Turn { before: self.0.replace(next), _own: Some(own) }
    }
}

impl Turn {
    /// Waits for all that joined earlier. The next goes once the result is dropped. One that has nothing to do must
    /// wait too.
    pub async fn wait(mut self) -> Self {
        if let Some(before) = self.before.take() {
            _ = before.await;
        }
        self
    }

    /// Does something in its turn.
    pub async fn take<T>(self, deed: impl FnOnce() -> T) -> T {
        let _own = self.wait().await;
        deed()
    }
}
