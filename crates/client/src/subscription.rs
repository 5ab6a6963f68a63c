//! Streams that survive the loss of a gateway.
//!
//! Each has its own connection, which is read only when the caller asks for more. So a slow
//! caller delays nothing else, and one that the gateway drops resumes from its cursor.

use crate::{ClientError, Goodbye, Notice, SessionError, link::Link};
use kestrel_types::{BlockHead, StreamItem, Watched};

/// One stream's items, in order, with no gap or repeat.
pub struct Subscription {
    link: Link<()>,
    after: u64,
    snapshot: Option<(BlockHead, StreamItem)>,
    ended: Option<ClientError>,
}

impl Subscription {
    /// Waits until the gateway has said where the stream starts.
    pub(crate) async fn start(link: Link<()>) -> Result<Self, ClientError> {
        let mut this = Self { link, after: 0, snapshot: None, ended: None };
        loop {
            match next_notice(&mut this.link, &mut this.ended).await? {
                Notice::Snapshot { head, book } => {
                    this.snapshot = Some((head, StreamItem::Book(book)))
                }
                Notice::Subscribed { after, .. } => return Ok(Self { after, ..this }),
                _ => {}
            }
        }
    }

    /// The number of the last item returned, from which a later subscription can resume.
    pub fn cursor(&self) -> u64 {
        self.after
    }

    /// The next item and its block. A book followed from now on gives its snapshot first.
    ///
    /// It waits through outages, and may be cancelled. An error is final.
    pub async fn next(&mut self) -> Result<(BlockHead, StreamItem), ClientError> {
        self.next_or_warn(|| ()).await
    }

    /// The same. Meanwhile it calls `behind` whenever the gateway says that the stream is still catching up.
    pub async fn next_or_warn(
        &mut self,
        mut behind: impl FnMut(),
    ) -> Result<(BlockHead, StreamItem), ClientError> {
        if let Some(snapshot) = self.snapshot.take() {
            return Ok(snapshot);
        }
        loop {
            match next_notice(&mut self.link, &mut self.ended).await {
                Ok(Notice::Item { head, item, .. }) => {
                    self.after = item.place().1;
                    return Ok((head, item));
                }
                Ok(Notice::Behind(_)) => behind(),
                // The caller has had only items, and the cursor tells whether a restore kept those.
                Err(ClientError::Ended(SessionError::Bye(Goodbye::Abandoned(history))))
                    if self.link.session.forget_blocks(history) =>
                {
                    self.ended = None;
                }
                other => drop(other?),
            }
        }
    }
}

/// The marks, or a book's orders: a snapshot, and then what each block changes. Another snapshot can come at any
/// time, as it does after a failover, and is never of an earlier block than the last item.
pub struct Watching<T> {
    link: Link<()>,
    pick: fn(Watched) -> Option<T>,
    first: Option<(BlockHead, T)>,
    ended: Option<ClientError>,
}

impl<T> Watching<T> {
    /// Waits for the first snapshot.
    pub(crate) async fn start(
        link: Link<()>,
        pick: fn(Watched) -> Option<T>,
    ) -> Result<Self, ClientError> {
        let mut this = Self { link, pick, first: None, ended: None };
        this.first = Some(this.next().await?);
        Ok(this)
    }

    /// The next item and its block. It waits through outages, and may be cancelled. An error is final.
    pub async fn next(&mut self) -> Result<(BlockHead, T), ClientError> {
        if let Some(first) = self.first.take() {
            return Ok(first);
        }
        loop {
            if let Notice::Watched { head, item } =
                next_notice(&mut self.link, &mut self.ended).await?
            {
                return (self.pick)(item).map(|it| (head, it)).ok_or(ClientError::Unexpected);
            }
        }
    }
}

/// The heads of blocks as they close. Those that close during a reconnection are skipped.
pub struct Blocks {
    link: Link<()>,
    ended: Option<ClientError>,
}

impl Blocks {
    pub(crate) fn new(link: Link<()>) -> Self {
        Self { link, ended: None }
    }

    /// The next block. It waits through outages, and may be cancelled.
    pub async fn next(&mut self) -> Result<BlockHead, ClientError> {
        loop {
            if let Notice::Closed(head) = next_notice(&mut self.link, &mut self.ended).await? {
                return Ok(head);
            }
        }
    }
}

/// What arrived before an error is given before it.
async fn next_notice(
    link: &mut Link<()>,
    ended: &mut Option<ClientError>,
) -> Result<Notice<()>, ClientError> {
    loop {
        match (link.notices.pop_front(), &ended) {
            (
                Some(
                    Notice::Ended { why, .. }
                    | Notice::Watched { item: Watched::Ended { why, .. }, .. },
                ),
                _,
            ) => *ended = Some(why.into()),
            (Some(notice), _) => return Ok(notice),
            (None, Some(error)) => return Err(error.clone()),
            (None, None) => *ended = link.step().await.err().map(ClientError::Ended),
        }
    }
}
