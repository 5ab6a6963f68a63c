//! A read's answer. A list of orders or fills becomes JSON only as it is sent: as a tree it would
//! take over ten times the memory of its text, and hold up other clients meanwhile.

use crate::error::{Result, invalid};
use crate::json::{Json, text};
use crate::past::Partial;
use crate::venue::Pen;
use axum::body::{Body, Bytes};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use kestrel_gateway::{Share, Shares};
use kestrel_types::OPEN_PAGE_MAX;
use serde_json::value::RawValue;
use std::{convert::Infallible, sync::Arc};

const ROWS_AT_ONCE: usize = 200;
/// A body up to this size needs no room, so nobody else can have it refused.
const SMALL_BYTES: usize = 64 << 10;
/// About what a row takes as text, and before that.
const ROW_TEXT_BYTES: usize = 400;
const ROW_BYTES: usize = 160;
/// The most rows of which the server buffers the text.
const BUFFERED_ROWS: usize = 1_200;

/// Text that keeps its answer's room until the server has written it.
struct Piece<T> {
    text: T,
    view: fn(&T) -> &str,
    _room: Arc<Share>,
}

impl<T> AsRef<[u8]> for Piece<T> {
    fn as_ref(&self) -> &[u8] {
        (self.view)(&self.text).as_bytes()
    }
}

fn piece<T: Send + 'static>(text: T, view: fn(&T) -> &str, room: &Arc<Share>) -> Bytes {
    Bytes::from_owner(Piece { text, view, _room: room.clone() })
}

fn room_for(bytes: usize, mut room: Share) -> Result<Arc<Share>> {
    room.grow_to(if bytes > SMALL_BYTES { bytes } else { 0 })?;
    Ok(Arc::new(room))
}

pub enum Answer {
    Json(Arc<RawValue>),
    /// With the turns for long lists, of which it may hold one.
    Rows(Box<dyn Iterator<Item = Json> + Send>, Pen, Shares),
}

impl Answer {
    pub fn of(value: impl serde::Serialize) -> Self {
        Self::Json(text(&value).into())
    }

    /// For a socket, whose messages are whole.
    pub fn into_json(self) -> Result<Arc<RawValue>> {
        match self {
            Self::Json(value) => Ok(value),
            Self::Rows(rows, ..) if rows.size_hint().1 > Some(OPEN_PAGE_MAX as usize) => {
                invalid(format!("A list of over {OPEN_PAGE_MAX} rows is only sent over HTTP."))
            }
            Self::Rows(rows, ..) => Ok(text(&Vec::from_iter(rows)).into()),
        }
    }

    fn into_body(self, room: Share) -> Result<Body> {
        let (mut rows, pen, turns) = match self {
            Self::Rows(rows, pen, turns)
                if rows.size_hint().1.is_none_or(|it| it > ROWS_AT_ONCE) =>
            {
                (rows, pen, turns)
            }
            whole => {
                let text = whole.into_json()?;
                let room = room_for(text.get().len(), room)?;
                return Ok(piece(text, |it| it.get(), &room).into());
            }
        };
        // A longer list has a turn for the rest.
        let count = rows.size_hint().1.unwrap_or(usize::MAX).min(OPEN_PAGE_MAX as usize);
        let room = room_for(count * ROW_BYTES + count.min(BUFFERED_ROWS) * ROW_TEXT_BYTES, room)?;
        let is_long = rows.size_hint().1 >= Some(OPEN_PAGE_MAX as usize);
        let mut separator = "";
        let rows = std::iter::from_fn(move || {
            let mut text = String::new();
            for row in rows.by_ref().take(ROWS_AT_ONCE) {
                text += std::mem::replace(&mut separator, ",");
                text += row.get();
            }
            (!text.is_empty()).then_some(text)
        });
        let parts = ["[".to_owned()].into_iter().chain(rows).chain(["]".to_owned()]);
        let parts = parts.map(move |text| piece(text.into_boxed_str(), |it| it, &room));
        let pieces = stream::unfold((parts, pen), |(mut parts, pen)| async move {
            // A body that is not being sent must not keep a place in the queue, so a task waits for it.
            let piece = tokio::spawn(async move {
                let held = pen.lock().await;
                let text = parts.next();
                tokio::task::yield_now().await;
                drop(held);
                text.map(|text| (text, (parts, pen)))
            });
            piece.await.expect("a panic ends the process")
        });
        Ok(match is_long {
            true => Body::from_stream(super::slow_reader::giving_way(pieces, turns)),
            false => Body::from_stream(pieces.map(Ok::<_, Infallible>)),
        })
    }
}

impl Partial<Answer> {
    /// One that may lack its oldest part has a status of its own, which clients take for success.
    /// A large one is refused unless `room` can grow by its bytes.
    pub fn into_response(self, room: Share) -> Result<Response> {
        let whole = ([(header::CONTENT_TYPE, "application/json")], self.value.into_body(room)?);
        Ok(match self.since {
            Some(time) => {
                (StatusCode::PARTIAL_CONTENT, [("kestrel-since", time.0)], whole).into_response()
            }
            None => whole.into_response(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_gateway::{Party, Shares};
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    #[tokio::test]
    async fn a_hundred_lists_of_one_account_delay_anothers_no_more_than_one() {
        const ROWS: usize = 10 * ROWS_AT_ONCE;
        let (written, pen) = (Arc::new(AtomicUsize::new(0)), Pen::default());
        let send = |pen| {
            let written = written.clone();
            let rows = (0..ROWS).map(move |_| text(&written.fetch_add(1, Relaxed)));
            let room = Shares::new(1 << 20).nothing(Party::VENUE);
            let body = Answer::Rows(Box::new(rows), pen, Shares::new(1)).into_body(room).unwrap();
            axum::body::to_bytes(body, usize::MAX)
        };
        (0..100).for_each(|_| drop(tokio::spawn(send(pen.clone()))));
        let text = send(Pen::default()).await.unwrap();
        assert_eq!(serde_json::from_slice::<Vec<usize>>(&text).unwrap().len(), ROWS);
        assert!(written.load(Relaxed) < 5 * ROWS, "{written:?} rows went first");
    }
}
