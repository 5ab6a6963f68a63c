//! A read's answer. A list of orders or fills becomes JSON only as it is sent: as a tree it would
//! take over ten times the memory of its text, and hold up other clients meanwhile.

use crate::error::{Result, invalid};
use crate::past::Partial;
use crate::venue::Pen;
use axum::body::Body;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures_util::stream;
use kestrel_types::OPEN_PAGE_MAX;
use serde_json::Value;
use std::convert::Infallible;

const ROWS_AT_ONCE: usize = 200;

pub enum Answer {
    Json(Value),
    Rows(Box<dyn Iterator<Item = Value> + Send>, Pen),
}

impl Answer {
    /// For a socket, whose messages are whole.
    pub fn into_json(self) -> Result<Value> {
        match self {
            Self::Json(value) => Ok(value),
            Self::Rows(rows, _) if rows.size_hint().1 > Some(OPEN_PAGE_MAX as usize) => {
                invalid(format!("A list of over {OPEN_PAGE_MAX} rows is only sent over HTTP."))
            }
            Self::Rows(rows, _) => Ok(rows.collect()),
        }
    }

    fn into_body(self) -> Body {
        let (mut rows, pen) = match self {
            Self::Json(value) => return value.to_string().into(),
            Self::Rows(rows, pen) => (rows, pen),
        };
        let mut separator = "";
        let rows = std::iter::from_fn(move || {
            let mut text = String::new();
            for row in rows.by_ref().take(ROWS_AT_ONCE) {
                text += std::mem::replace(&mut separator, ",");
                text += &row.to_string();
            }
            (!text.is_empty()).then_some(text)
        });
        let parts = ["[".to_owned()].into_iter().chain(rows).chain(["]".to_owned()]);
        Body::from_stream(stream::unfold((parts, pen), |(mut parts, pen)| async move {
            // A body that is not being sent must not keep a place in the queue, so a task waits for it.
            let piece = tokio::spawn(async move {
                let held = pen.lock().await;
                let text = parts.next();
                tokio::task::yield_now().await;
                drop(held);
                text.map(|text| (Ok::<_, Infallible>(text), (parts, pen)))
            });
            piece.await.expect("a panic ends the process")
        }))
    }
}

/// An answer that may lack its oldest part has a status of its own, which clients take for success.
impl IntoResponse for Partial<Answer> {
    fn into_response(self) -> Response {
        let whole = ([(header::CONTENT_TYPE, "application/json")], self.value.into_body());
        match self.since {
            Some(time) => {
                (StatusCode::PARTIAL_CONTENT, [("kestrel-since", time.0)], whole).into_response()
            }
            None => whole.into_response(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::{Arc, atomic::AtomicUsize, atomic::Ordering::Relaxed};

    #[tokio::test]
    async fn a_hundred_lists_of_one_account_delay_anothers_no_more_than_one() {
        const ROWS: usize = 10 * ROWS_AT_ONCE;
        let (written, pen) = (Arc::new(AtomicUsize::new(0)), Pen::default());
        let send = |pen| {
            let written = written.clone();
            let rows = (0..ROWS).map(move |_| written.fetch_add(1, Relaxed).into());
            axum::body::to_bytes(Answer::Rows(Box::new(rows), pen).into_body(), usize::MAX)
        };
        (0..100).for_each(|_| drop(tokio::spawn(send(pen.clone()))));
        let text = send(Pen::default()).await.unwrap();
        assert_eq!(serde_json::from_slice::<Vec<usize>>(&text).unwrap().len(), ROWS);
        assert!(written.load(Relaxed) < 5 * ROWS, "{written:?} rows went first");
    }
}
