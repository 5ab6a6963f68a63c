//! What a client of protocol version 2 is sent in place of what it could not decode.

use crate::{client_wire::*, *};

impl FromGateway {
    /// A message of version 3, with nothing in it that is newer than version 2.
    pub(crate) fn for_version_2(mut self) -> Self {
        if let Self::Refused { why: why @ Refusal::RecordsFull, .. } = &mut self {
            *why = Refusal::Overloaded;
        }
        // A list without its read-only keys would hide who can see the account.
        if let Self::Reply { result, .. } = &mut self
            && let Ok((_, Reply::Keys(keys))) = &**result
            && keys.iter().any(|(_, grant)| grant.role == Role::Reader)
        {
            **result = Err(ReadError::NotPermitted);
        }
        self
    }
}
