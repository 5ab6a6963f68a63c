//! Opening an account for a key that is made on the spot.
//!
//! The secret has to be safe before the money moves, but a key file names its account, which is
//! known only afterwards. So the secret waits in `FILE.pending`, with what was asked for. The same
//! command goes on from there, and `FILE` appears only once it is right.

use super::*;
use crate::output::money;
use crate::sending::{Answered, InDoubt, Naming, Note, new_reference};
use anyhow::{bail, ensure};
use kestrel_net::{KeyFile, is_written};
use serde::{Deserialize, Serialize};
use std::path::Path;

/// An account to open, apart from its new key.
#[derive(Serialize, Deserialize)]
pub struct Opening {
    pub owners: Vec<PublicKey>,
    pub deposit: Atoms,
    pub reference: Option<Reference>,
}

#[derive(Serialize, Deserialize)]
struct Pending {
    #[serde(with = "hex")]
    secret: [u8; 32],
    opening: Opening,
}

impl Opening {
    fn funds(&self, key: &KeyFile) -> Funds {
        let owners = self.owners.iter().copied().chain([key.public()]).collect();
        Funds::OpenAccount { owners, deposit: self.deposit }
    }
}

/// Opens the account, writes its key to `path`, and reports it.
pub async fn open_account(
    sender: &Sender,
    mut asked: Opening,
    path: &Path,
    output: Output,
) -> Result<()> {
    ensure!(!path.is_dir(), "{} is a folder", path.display());
    let (pending_path, markets) = (path.with_added_extension("pending"), Markets(Vec::new()));
    let (note, is_first_try) = match Note::<Pending>::take(&pending_path)? {
        Some(note) => (check_same(note, &asked)?, false),
        None if is_written(path) => {
            return repeat(sender, asked, path).await?.report(&markets, output);
        }
        None => {
            ensure!(!path.is_symlink(), "{} already exists", path.display());
            if sender.has_references(asked.reference.is_some()).await? {
                asked.reference.get_or_insert_with(new_reference);
            }
            (Note::write(&pending_path, Pending { secret: rand::random(), opening: asked })?, true)
        }
    };
    let Pending { secret, opening } = &note.content;
    let mut key = KeyFile::new(AccountId::VENUE, *secret);
    let naming = Naming::Pending(opening.reference.clone());
    let answered = match sender.move_money(opening.funds(&key), naming, None).await {
        Err(error) if is_first_try && !error.is::<InDoubt>() => {
            return note.remove().and(Err(error));
        }
        answered => answered?,
    };
    if let Some(&Event::AccountOpened(account)) = answered.ack.update.events.first() {
        key.account = account;
        // An earlier run may have got this far.
        if !KeyFile::load(path).is_ok_and(|it| (it.account, it.public()) == (account, key.public()))
            && let Err(error) = key.save(path)
        {
            bail!(
                answered
                    .doubt(format!("account {account} is open; make room for its key ({error:#})"))
            );
        }
    } else if answered.is_proposed() {
        kestrel_net::remark!("Once it is approved, run this command again to get the key file.");
        return answered.report(&markets, output);
    } else if !is_first_try && answered.rejection() == Some(Reject::NotPermitted) {
        // That comes before the reference is looked up, so the account may be open.
        return answered.report(&markets, output);
    }
    answered.report_then(&markets, output, || note.remove())
}

fn check_same(note: Note<Pending>, asked: &Opening) -> Result<Note<Pending>> {
    let Opening { owners, deposit, reference } = &note.content.opening;
    ensure!(
        (owners, deposit) == (&asked.owners, &asked.deposit)
            && (asked.reference.is_none() || asked.reference == *reference),
        "{} holds the key of an opening in doubt, with a deposit of {}, {} other owners and the \
         reference {}. Run that command again, or choose another file",
        note.path().display(),
        money(*deposit),
        owners.len(),
        crate::output::or_dash(reference.as_ref()),
    );
    Ok(note)
}

/// The key file exists, which is right only if this very opening has already run.
async fn repeat(sender: &Sender, asked: Opening, path: &Path) -> Result<Answered> {
    let Ok(key) = KeyFile::load(path) else { bail!("{} already exists", path.display()) };
    let funds = asked.funds(&key);
    if let Some(reference) = asked.reference
        && let Some(first) = sender.client.movement(sender.key.account, reference.clone()).await?
        && first.movement.funds == funds
    {
        return sender.move_money(funds, Naming::Pending(Some(reference)), None).await;
    }
    bail!("{} already exists, with a key of account {}", path.display(), key.account)
}
