//! The forecasts that the registry has below the one that stands, from the highest revision down.
//!
//! They are those that once stood, and those that came late. Neither kind ranks above the other.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use grid::Forecast;
use jiff::Timestamp;
use ledger::{InputFile, Revision};
use protocol::Client;
use summary::Digest;
use tokio::task::spawn_blocking;

use super::{Inputs, PROFILES, profiles};
use crate::deliveries::{is_direct, put_back_from};

/// How many forecasts that start before the cycle are searched: a day of one for each cycle.
const MOST_OLDER: usize = 96;

pub struct Found {
    pub revision: Revision,
    pub bytes: Bytes,
    pub forecast: Arc<Forecast>,
}

pub struct Lower<'a> {
    client: &'a Client,
    start: Timestamp,
    /// The last that was found to have stood, until history ends.
    pub stood: Option<InputFile>,
    /// That one's forecast, while late ones above it go first.
    waiting: Option<Found>,
    late: BTreeMap<Revision, Digest>,
    /// How many have started before the cycle.
    pub older: usize,
}

impl<'a> Lower<'a> {
    pub fn new(client: &'a Client, standing: &InputFile, start: Timestamp) -> Self {
        Self {
            client,
            start,
            stood: Some(standing.clone()),
            waiting: None,
            late: late_of(standing).collect(),
            older: 0,
        }
    }

    pub async fn next(&mut self) -> anyhow::Result<Option<Found>> {
        if self.older == MOST_OLDER {
            return Ok(None);
        }
        if let Some(file) = self.stood.as_ref().filter(|_| self.waiting.is_none()) {
            (self.stood, self.waiting) = self.in_force_before(file).await?.unzip();
            self.late.extend(self.stood.iter().flat_map(late_of));
        }
        let floor = self.waiting.as_ref().map(|it| it.revision);
        let found = match (self.late.last_entry()).filter(|it| Some(*it.key()) > floor) {
            Some(late) => {
                let (revision, digest) = late.remove_entry();
                self.fetch(revision, digest).await?
            }
            None => self.waiting.take(),
        };
        self.older +=
            usize::from((found.as_ref()).is_some_and(|it| it.forecast.start < self.start));
        Ok(found)
    }

    /// Whether all that is left is what a search from this `file` has found, in so many `older` ones.
    pub fn skip(&mut self, file: &InputFile, older: usize) -> bool {
        let key = |it: &InputFile| (it.version, it.digest, it.dated, it.late.clone());
        let is_known = self.waiting.is_none()
            && self.stood.as_ref().map(key) == Some(key(file))
            && (self.late.iter()).all(|(revision, digest)| file.has_late(*revision, *digest))
            && self.older + older < MOST_OLDER;
        self.older += if is_known { older } else { 0 };
        is_known
    }

    /// Searches history no further, so that only what has been found there is left.
    pub fn end_history(&mut self) {
        self.stood = None;
    }

    /// The forecast that this one replaced, unless there was none, or the history leaves that in doubt.
    async fn in_force_before(
        &self,
        file: &InputFile,
    ) -> anyhow::Result<Option<(InputFile, Found)>> {
        // The step from one that was put back is to its original, past all that were refused.
        let original = put_back_from(self.client, PROFILES, file).await?;
        let version = match original.unwrap_or(file.version - 1) {
            0 => return Ok(None),
            number => self.client.inputs_at(number).await?,
        };
        let file = version.files.get(PROFILES);
        let Some((file, digest)) = file.and_then(|it| Some((it.clone(), it.digest?))) else {
            return Ok(None);
        };
        if is_direct(&file) && original.is_none() {
            // It may have been replaced before a scheduler could undo it, so it must fit its own lists.
            let files = self.client.fetch_inputs(&version).await?;
            let then = spawn_blocking(move || Inputs::of(files)).await?;
            if !then.is_ok_and(|it| it.check_shares(self.start).is_ok()) {
                return Ok(None);
            }
        }
        let found = self.fetch(file.revision, digest).await?;
        Ok(found.map(|it| (file, it)))
    }

    async fn fetch(&self, revision: Revision, digest: Digest) -> anyhow::Result<Option<Found>> {
        let bytes = self.client.fetch(&[digest]).await?.concat().into();
        Ok(Found::read(revision, bytes).await)
    }
}

impl Found {
    /// `None` if it is no forecast.
    pub async fn read(revision: Revision, bytes: Bytes) -> Option<Self> {
        let forecast = read(bytes.clone()).await.ok()?;
        Some(Self {
            revision,
            bytes,
            forecast,
        })
    }
}

fn late_of(file: &InputFile) -> impl Iterator<Item = (Revision, Digest)> {
    file.late.iter().map(|it| (it.revision, it.digest))
}

pub async fn read(bytes: Bytes) -> anyhow::Result<Arc<Forecast>> {
    Ok(spawn_blocking(move || profiles::forecast(&bytes))
        .await??
        .into())
}
