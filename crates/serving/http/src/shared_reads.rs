//! Reads that any number of callers share, so that a crowd costs the replicas no more than one.

use crate::error::Result;
use kestrel_types::BLOCK_MS;
use tokio::{sync::Mutex, time::Instant};

/// An answer that serves for a block's time.
#[derive(Default)]
pub struct Recent<T>(Mutex<Option<(Instant, T)>>);

impl<T: Clone> Recent<T> {
    pub async fn get(&self, read: impl Future<Output = Result<T>>) -> Result<T> {
        let mut kept = self.0.lock().await;
        if let Some((_, it)) =
            kept.as_ref().filter(|it| it.0.elapsed().as_millis() <= BLOCK_MS.into())
        {
            return Ok(it.clone());
        }
        let fresh = read.await?;
        Ok(kept.insert((Instant::now(), fresh)).1.clone())
    }
}

/// An answer that serves all who were waiting when it was asked for. So nobody waits for more than two.
pub struct Fresh<T>(Mutex<Option<(Instant, Result<T>)>>);

impl<T> Default for Fresh<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: Clone> Fresh<T> {
    pub async fn get(&self, read: impl Future<Output = Result<T>>) -> Result<T> {
        let (came_at, mut kept) = (Instant::now(), self.0.lock().await);
        match &*kept {
            Some((asked_at, answer)) if *asked_at > came_at => answer.clone(),
            _ => kept.insert((Instant::now(), read.await)).1.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{cell::Cell, time::Duration};

    #[tokio::test(start_paused = true)]
    async fn a_crowd_shares_a_read_but_nobody_gets_one_that_began_before_it_came() {
        let (fresh, reads) = (Fresh::default(), Cell::new(0));
        let read = async || {
            reads.set(reads.get() + 1);
            tokio::time::sleep(Duration::from_millis(100)).await;
            Ok(reads.get())
        };
        let crowd = futures_util::future::try_join_all((0..20).map(|_| fresh.get(read())));
        let answers = crowd.await.unwrap();
        assert_eq!((answers[0], &answers[1..]), (1, &[2; 19][..]));
        assert_eq!(fresh.get(read()).await.unwrap(), 3);
    }
}
