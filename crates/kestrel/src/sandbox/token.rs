//! The token in a sandbox's URLs, which reads every account, and there also trades for it.

use super::{Sandbox, patience::patiently};
use anyhow::Result;
use kestrel_client::{ClientError, ReadError};
use kestrel_net::KeyFile;
use kestrel_net::remark;
use kestrel_types::*;

/// The one from the last start, unless it was revoked. None under rules that have no tokens.
pub async fn token(sandbox: &Sandbox) -> Result<Option<String>> {
    let operator_key = sandbox.cluster.config().operator_key();
    let path = operator_key.with_file_name("reader.key");
    let operator = sandbox.client(operator_key).await?;
    if !operator.rules().await?.hides_accounts() {
        return Ok(None);
    }
    loop {
        let key = KeyFile::load_or_generate(&path, AccountId::VENUE)?;
        let find = Query::Key { account: Some(key.account), key: key.public() };
        match operator.query(find).await {
            Err(ClientError::Read(ReadError::Query(QueryError::Rejected(_)))) => {}
            found => return Ok(found.map(|_| Some(key.token()))?),
        }
        let add = Op::AddKey(KeyGrant { key: key.public(), role: Role::Reader }.into());
        match patiently(|| operator.run(add.clone())).await {
            Err(ClientError::Rejected(Reject::AlreadyInUse)) => std::fs::remove_file(&path)?,
            // A venue that is short of room must still start.
            Err(error @ (ClientError::Rejected(_) | ClientError::Refused(_))) => {
                remark!("The URLs have no token, since adding one was {error}.");
                return Ok(None);
            }
            added => return Ok(added.map(|_| Some(key.token()))?),
        }
    }
}
