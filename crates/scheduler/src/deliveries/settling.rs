//! Takes the documents that are due to the registry.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use documents::{Document, Holdings, Id, Revision, read_plain};
use jiff::{SignedDuration, Timestamp};
use ledger::Rule;
use protocol::calls::FileChange;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};

use super::desk::{system_time, timestamp};
use super::offers::{Offers, Round};
use super::{DISK_PATIENCE, Deliveries, Shared};
use crate::inputs::{FILES, InputReader};

/// A file that is dated this far ahead had a wrong clock, which must not pass to the next.
const FAR_AHEAD: SignedDuration = SignedDuration::from_mins(1);

/// What was last found not to fit, which isn't read again until one of these changes.
#[derive(PartialEq)]
pub struct Tried {
    version: ledger::Inputs,
    reader: InputReader,
    offers: Vec<Id>,
}

impl Deliveries {
    /// Returns once the registry has every document that was due and fits. It leaves those that come
    /// meanwhile to the next turn, since a busy feed always has another.
    pub(super) async fn settle(&self, until: Instant) -> anyhow::Result<Arc<Shared>> {
        let (mut tried, desk) = (self.turn.lock().await, &self.desk);
        let (holdings, unsaved) = (desk.kept.holdings(), desk.state().unsaved.clone());
        let has_read_plain = self.read_first().await.unwrap_or(false);
        loop {
            let shared = desk.refresh().await?;
            let mut changes = self.undoing(&shared).await;
            if changes.is_empty() {
                changes = desk.returning(&shared).await?;
            }
            let (is_sound, mut ids) = (changes.is_empty(), Vec::new());
            if is_sound
                && let Some(round) = self.due((&holdings, &unsaved), &shared, &mut tried).await?
            {
                let taken = round.taken;
                ids.extend(taken.iter().map(|it| it.id.clone()).chain(round.replaced));
                changes = BTreeMap::from_iter(taken.iter().map(|it| self.change(it, &shared)));
            }
            if changes.is_empty() {
                changes = desk.forecasts.take_due(&shared.version, desk.time_now());
            }
            if changes.is_empty() {
                if has_read_plain && shared.version.version > 0 {
                    desk.state().first.finish(&shared.version);
                }
                desk.judged.send_replace(());
                return Ok(shared);
            }
            // However this ends, there is more to settle.
            desk.changed.send_replace(());
            let (previous, files) = (
                shared.version.version,
                Vec::from_iter(changes.keys().cloned()),
            );
            match desk.client.deliver_inputs(previous, changes).await {
                Ok(()) => {
                    tracing::info!(version = previous + 1, ?files, "saved new inputs");
                    let (numbered, plain): (Vec<_>, _) = ids.into_iter().partition(is_numbered);
                    desk.state().saved.extend(numbered);
                    desk.state().first.sent.extend(plain);
                }
                Err(error) if matches!(error.rule(), Some(Rule::Overtaken | Rule::Revision)) => {
                    if is_sound && until <= Instant::now() {
                        return Ok(shared);
                    }
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Reads the plain files, unless the first start is over. Gives whether it did.
    pub(super) async fn read_first(&self) -> anyhow::Result<bool> {
        let (kept, files) = (&self.desk.kept, FILES.map(String::from).into());
        if self.desk.state().first.done.is_some() {
            return Ok(false);
        }
        let read = read_plain(kept.disk(), files, system_time(self.desk.time_now()));
        let plain = timeout(DISK_PATIENCE, read).await??;
        self.desk.state().first.plain = plain;
        Ok(true)
    }

    /// The next delivery. If there is none, it notes why the rest are refused.
    async fn due(
        &self,
        (holdings, unsaved): (&Holdings, &[Document]),
        shared: &Arc<Shared>,
        last: &mut Option<Tried>,
    ) -> anyhow::Result<Option<Round>> {
        let offers = self.desk.offers(&shared.version);
        let was_here = |it: &&Document| {
            let is_unsaved = || unsaved.iter().any(|own| own.id == it.id);
            !is_numbered(&it.id) || holdings.knows(&it.id) || is_unsaved()
        };
        let offers = Offers::from_iter(offers.documents().filter(was_here).cloned());
        let reader = self.desk.state().reader.clone();
        let tried = Tried {
            version: shared.version.clone(),
            reader: reader.clone(),
            offers: offers.documents().map(|it| it.id.clone()).collect(),
        };
        if last.take().is_some_and(|it| it == tried) {
            *last = Some(tried);
            return Ok(None);
        }
        let mut all = Vec::from_iter(offers.documents().cloned());
        let (grounds, unchecked) = self.desk.grounds(&all, shared).await;
        all.retain(|it| !unchecked.contains(&it.id));
        let (desk, base) = (self.desk.clone(), shared.clone());
        let judge = move || {
            let offers = Offers::from_iter(all.clone()).on(grounds.clone());
            let round = offers.next_round(&reader, &base.set);
            if round.taken.is_empty() {
                all.iter().for_each(|it| desk.strand(it, &grounds, &base));
            }
            round
        };
        let round = spawn_blocking(judge).await?;
        self.desk.state().causes.extend(round.refused.clone());
        if !round.taken.is_empty() {
            return Ok(Some(round));
        }
        let misfits = tried.offers.iter().filter(|it| !unchecked.contains(it));
        self.desk.state().misfits = misfits.cloned().collect();
        self.desk.state().unchecked = unchecked;
        *last = Some(tried).filter(|_| self.desk.state().unchecked.is_empty());
        Ok(None)
    }

    /// Its date follows that of the file which it replaces, so that a restore shows in both.
    fn change(&self, document: &Document, shared: &Shared) -> (String, FileChange) {
        let (name, now) = (&document.id.name, self.desk.time_now());
        let standing = shared.version.files.get(&name.file).map(|it| it.dated);
        let least = standing.filter(|it| it.duration_since(now) < FAR_AHEAD);
        let least = least.map_or(Timestamp::MIN, |it| it + Duration::from_micros(1));
        let change = FileChange {
            content: Some(Bytes::from_owner(document.bytes.clone())),
            revision: Some(name.revision)
                .filter(|_| is_numbered(&document.id) || standing.is_none()),
            dated: timestamp(document.arrived).max(least),
            is_late: false,
        };
        (name.file.clone(), change)
    }
}

/// Otherwise it is a plain file of the first start.
fn is_numbered(id: &Id) -> bool {
    id.name.revision > Revision::FIRST
}
