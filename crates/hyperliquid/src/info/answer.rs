//! A read's answer. A list of orders becomes JSON only as it is sent: as a tree it would take over
//! ten times the memory of its text.

use crate::error::{Result, invalid};
use crate::past::{OrderList, Partial};
use crate::shapes::{self, OrderShape};
use crate::venue::Markets;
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
    /// To be listed from the last to the first.
    Orders(OrderList, Markets, OrderShape),
}

impl Answer {
    /// For a socket, whose messages are whole.
    pub fn into_json(self) -> Result<Value> {
        match self {
            Self::Json(value) => Ok(value),
            Self::Orders(list, ..) if list.stories.len() > OPEN_PAGE_MAX as usize => {
                invalid(format!("A list of over {OPEN_PAGE_MAX} orders is only sent over HTTP."))
            }
            Self::Orders(list, markets, shape) => {
                Ok(shapes::each_order(&markets, list.stories.iter().rev(), shape).collect())
            }
        }
    }

    fn into_body(self) -> Body {
        let (mut list, markets, shape) = match self {
            Self::Json(value) => return value.to_string().into(),
            Self::Orders(list, markets, shape) => (list, markets, shape),
        };
        let mut separator = "";
        let rows = std::iter::from_fn(move || {
            let stories = list.take_last(ROWS_AT_ONCE)?;
            let mut text = String::new();
            for row in shapes::each_order(&markets, stories.iter().rev(), shape) {
                text += std::mem::replace(&mut separator, ",");
                text += &row.to_string();
            }
            Some(text)
        });
        let parts = ["[".to_owned()].into_iter().chain(rows).chain(["]".to_owned()]);
        Body::from_stream(stream::iter(parts.map(Ok::<_, Infallible>)))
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
