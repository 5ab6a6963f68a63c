//! Keeps a venue out of a place that another uses.
//!
//! Queries read every venue's folder in a place, so a drill's records there would pass for real ones.
//! Only the folders tell whose a place is, since every release leaves those.

use super::{Home, Store};
use crate::{hosts::HOSTS, tidy::MARKER, trail};
use anyhow::{Result, ensure};
use kestrel_disk::RECORDS_FOLDER;

/// A venue's folder has one of these. The last is of version 3.
const SIGNS: [&str; 3] = [MARKER, HOSTS, "history-0/lineage.json"];

impl Store {
    /// The same store of a venue, for [`Self::check_is_alone`].
    pub fn alone(self, venue: &str) -> Result<Self> {
        let mut place = Self::top(&self.location)?;
        if let (Home::Folder(place), Some(own)) = (&mut place.home, self.folder()) {
            place.deadline = own.deadline.clone();
        }
        Ok(Self { place: Some((place, venue.into()).into()), ..self })
    }

    /// Fails if its venue has yet to use its place, and another has. It writes nothing.
    pub fn check_is_alone(&self) -> Result<()> {
        self.place.as_deref().map_or(Ok(()), |(place, venue)| place.check_is_free_for(venue))
    }

    /// The same for the [place itself](Self::top).
    pub fn check_is_free_for(&self, venue: &str) -> Result<()> {
        if self.is_a_venues(venue)? {
            return Ok(());
        }
        // A backup has them one level down.
        for within in ["", &format!("{RECORDS_FOLDER}/")] {
            for other in self.folders_in(within)?.iter().filter(|it| *it != venue) {
                let is_used = match self.is_a_venues(&format!("{within}{other}")) {
                    // As with `lost+found`.
                    Err(_) if self.is_folder() => false,
                    is_used => is_used?,
                };
                ensure!(
                    !is_used,
                    "another venue keeps its records there, in `{within}{other}`. Give a drill a \
                     place of its own. If that venue is gone for good, move its folder away"
                );
            }
        }
        Ok(())
    }

    fn is_a_venues(&self, folder: &str) -> Result<bool> {
        for sign in SIGNS {
            if self.has(&format!("{folder}/{sign}"))? {
                return Ok(true);
            }
        }
        // Release 0.7.0 left nothing else beside the order records.
        Ok(self
            .folders_in(&format!("{folder}/{}/", trail::FOLDER))?
            .iter()
            .any(|it| it.starts_with("history-")))
    }

    /// The name of the outer one ends with a slash, unless it is the root.
    fn folders_in(&self, within: &str) -> Result<Vec<String>> {
        at_home!(self.folders(within))
    }
}
