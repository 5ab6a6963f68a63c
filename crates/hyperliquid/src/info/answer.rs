//! A read's answer. A list of orders or fills becomes JSON only as it is sent: as a tree it would
//! take over ten times the memory of its text, and hold up other clients meanwhile.

use crate::error::{Result, invalid};
use crate::past::Partial;
use axum::body::Body;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use kestrel_types::OPEN_PAGE_MAX;
use serde_json::Value;
use std::convert::Infallible;

const ROWS_AT_ONCE: usize = 200;

pub enum Answer {
    Json(Value),
    Rows(Box<dyn Iterator<Item = Value> + Send>),
}

impl Answer {
    /// For a socket, whose messages are whole.
    pub fn into_json(self) -> Result<Value> {
        match self {
            Self::Json(value) => Ok(value),
            Self::Rows(rows) if rows.size_hint().1 > Some(OPEN_PAGE_MAX as usize) => {
                invalid(format!("A list of over {OPEN_PAGE_MAX} rows is only sent over HTTP."))
            }
            Self::Rows(rows) => Ok(rows.collect()),
        }
    }

    fn into_body(self) -> Body {
        let mut rows = match self {
            Self::Json(value) => return value.to_string().into(),
            Self::Rows(rows) => rows,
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
        Body::from_stream(stream::iter(parts).then(|text| async {
            tokio::task::yield_now().await;
            Ok::<_, Infallible>(text)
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
