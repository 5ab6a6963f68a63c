//! What a client sends on a socket, in the form in which it may wait. That is never a tree, which can be 150 times
//! as large as its text.

use super::feeds::Feed;
use crate::error::{Result, invalid};
use crate::json::{Json, text};
use crate::{info, signing::Signed};
use serde::{Deserialize, de::Error as _};
use serde_json::{Error, Value, value::RawValue};

/// A subscription is kept for as long as it lasts, and echoed.
const SUBSCRIBE_BYTES_MAX: usize = 1 << 10;

pub enum Message {
    Ping,
    /// With its client's words for it.
    Subscribe(Json, Result<Feed>),
    Unsubscribe(Json, Feed),
    Post(u64, Result<Post>),
}

pub enum Post {
    Info(Box<info::Request>),
    Action(Box<Signed>),
}

#[derive(Deserialize)]
struct Envelope<'a> {
    method: Method,
    #[serde(borrow)]
    id: Option<&'a RawValue>,
    subscription: Option<&'a RawValue>,
    request: Option<&'a RawValue>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
enum Method {
    Ping,
    Subscribe,
    Unsubscribe,
    Post,
}

#[derive(Deserialize)]
struct Request<'a> {
    r#type: Kind,
    #[serde(borrow)]
    payload: &'a RawValue,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
enum Kind {
    Info,
    Action,
}

/// A whole message that posts an action. It is read in one pass, and others take the slow way.
#[derive(Deserialize)]
struct Posted<'a> {
    method: &'a str,
    id: u64,
    request: PostedAction<'a>,
}

#[derive(Deserialize)]
struct PostedAction<'a> {
    r#type: &'a str,
    payload: Box<Signed>,
}

pub fn action_in(message: &str) -> Option<(u64, Box<Signed>)> {
    let Posted { method, id, request } = serde_json::from_str(message).ok()?;
    ((method, request.r#type) == ("post", "action")).then_some((id, request.payload))
}

impl Message {
    pub fn of(message: &str) -> Result<Self> {
        let Envelope { method, id, subscription, request } = serde_json::from_str(message)?;
        let subscription = || -> Result<Value> {
            if message.len() > SUBSCRIBE_BYTES_MAX {
                return invalid(format!("A subscription has at most {SUBSCRIBE_BYTES_MAX} bytes."));
            }
            Ok(serde_json::from_str(needed("subscription", subscription)?)?)
        };
        Ok(match method {
            Method::Ping => Self::Ping,
            Method::Subscribe => {
                let tree = subscription()?;
                Self::Subscribe(
                    text(&tree),
                    info::check_dex(&tree).and_then(|()| Ok(Feed::deserialize(&tree)?)),
                )
            }
            Method::Unsubscribe => {
                let tree = subscription()?;
                Self::Unsubscribe(text(&tree), Feed::deserialize(&tree)?)
            }
            Method::Post => Self::Post(serde_json::from_str(needed("id", id)?)?, Post::of(request)),
        })
    }
}

impl Post {
    fn of(request: Option<&RawValue>) -> Result<Self> {
        let Request { r#type, payload } = serde_json::from_str(needed("request", request)?)?;
        match r#type {
            Kind::Info => Ok(Self::Info(info::Request::of(payload.get().as_bytes())?.into())),
            Kind::Action => Signed::of(payload.get().as_bytes()).map(Self::Action),
        }
    }
}

fn needed<'a>(name: &'static str, field: Option<&'a RawValue>) -> Result<&'a str> {
    Ok(field.ok_or_else(|| Error::missing_field(name))?.get())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_of_more_values_than_any_has_use_for_is_refused_by_its_id() {
        let read = |count| {
            let payload = format!(r#"{{"type":"meta","x":[{}[]]}}"#, "[[[[]]]],".repeat(count));
            let message = format!(
                r#"{{"method":"post","id":7,"request":{{"type":"info","payload":{payload}}}}}"#
            );
            let Ok(Message::Post(7, post)) = Message::of(&message) else { panic!() };
            post.map(drop).map_err(|it| it.to_string())
        };
        assert_eq!(read(4_000), Ok(()));
        assert!(read(5_000).is_err_and(|it| it.contains("16384 arrays and objects")));
    }
}
