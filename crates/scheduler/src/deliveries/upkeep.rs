//! Keeps the store in step with what the registry has had. No schedule waits for this.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use documents::{Document, Holdings, Id, Name};
use ledger::InputFile;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::desk::{Desk, Shared, State, timestamp};
use super::forecasts::Place;
use super::{Deliveries, HISTORY_PATIENCE, MOST_LOOKED_BACK, first};
use crate::alarms::Alarms;

const CHECK_EVERY: Duration = Duration::from_secs(2);
/// How many refused documents of a file wait for other files to change.
const MOST_MISFITS: usize = 8;
/// How many causes are kept for retries of documents that have gone.
const MOST_CAUSES: usize = 256;

impl Deliveries {
    /// Finds out whether the registry ever had the documents that it can no longer take.
    pub(super) async fn keep_judging_late(&self) -> Infallible {
        let (desk, mut changed) = (&self.desk, self.changes());
        loop {
            let (shared, holdings) = (desk.shared(), desk.kept.holdings());
            let mut late = BTreeMap::<_, Vec<_>>::new();
            for document in holdings.documents() {
                let (state, id) = (desk.state(), &document.id);
                let is_open = !state.is_saved(id, &holdings) && !state.passed.contains_key(id);
                if is_open && state.is_late(id, &shared.version) {
                    late.entry(&id.name.file).or_default().push(document);
                }
            }
            for (file, documents) in late {
                let search = desk.history_from(&documents[0].id.name, &shared.version);
                let Ok(Ok(had)) = timeout(HISTORY_PATIENCE, search).await else {
                    continue;
                };
                let version = shared.version.files.get(file).map_or(0, |it| it.version);
                for document in documents {
                    let id = document.id.clone();
                    let judged = desk.judge_late(document, &had, &shared);
                    match timeout(HISTORY_PATIENCE, judged).await {
                        Ok(Ok(Late::Saved)) => _ = desk.state().saved.insert(id),
                        Ok(Ok(Late::Passed)) => _ = desk.state().passed.insert(id, version),
                        Ok(Ok(Late::Due)) => {
                            let bytes = Bytes::from_owner(document.bytes.clone());
                            desk.make_due(id.name.revision, bytes);
                        }
                        Ok(Ok(Late::Misfit(cause))) => {
                            desk.state().causes.insert(id.clone(), cause);
                            desk.state().passed.insert(id, version);
                        }
                        _ => break,
                    }
                }
                desk.judged.send_replace(());
            }
            _ = timeout(CHECK_EVERY, changed.changed()).await;
        }
    }

    pub(super) async fn keep_comparing_forecasts(&self) -> Infallible {
        let mut changed = self.changes();
        loop {
            if self.desk.compare_forecasts(&self.shared()).await.is_ok() {
                self.desk.judged.send_replace(());
            }
            _ = timeout(CHECK_EVERY, changed.changed()).await;
        }
    }

    /// The gate must not wait for a search through every forecast that has dropped its first row.
    pub(super) async fn keep_finding_rows(&self) -> Infallible {
        let (mut changed, mut last) = (self.changes(), None);
        loop {
            let (shared, reader) = (self.shared(), self.desk.state().reader.clone());
            let now = Some((shared.version.version, reader.start, reader.periods));
            if let Some(inputs) = shared
                .inputs()
                .ok()
                .filter(|_| now != last && reader.periods > 0)
            {
                let (client, version) = (&self.desk.client, &shared.version);
                let search = inputs.completed_rows(client, version, reader.start, reader.periods);
                last = search.await.ok().and(now);
            }
            _ = timeout(CHECK_EVERY, changed.changed()).await;
        }
    }

    pub(super) async fn keep_tidy(&self, alarms: &Alarms) -> Infallible {
        let mut judged = self.desk.judged.subscribe();
        loop {
            for (name, file) in &self.shared().version.files {
                // A disk that fails here fails below too.
                _ = self
                    .inlet
                    .note_accepted(Name::new(name, file.revision))
                    .await;
            }
            match self.tidy().await {
                Ok(()) => alarms.clear("state"),
                Err(error) => alarms.fail("state", format!("the inputs can't be saved: {error}")),
            }
            _ = timeout(CHECK_EVERY, judged.changed()).await;
        }
    }

    async fn tidy(&self) -> io::Result<()> {
        let (desk, kept) = (self.desk.clone(), &self.desk.kept);
        let stored = async {
            let done = desk.state().first.done.clone();
            if let Some(documents) = done.filter(|_| !kept.holdings().has_begun()) {
                kept.mark_shared().await?;
                kept.begin(documents).await?;
                let (folder, state) = (self.folder.clone(), self.state.clone());
                spawn_blocking(move || first::remove_earlier(&folder, &state)).await?;
            }
            let saved = desk.state().saved_of(&kept.holdings());
            if !saved.is_empty() {
                kept.accept(saved).await?;
            }
            let (holdings, own) = (kept.holdings(), desk.clone());
            desk.keep_accepted_forecasts(&holdings).await;
            let saved = spawn_blocking(move || own.forecasts.save()).await?;
            let spent = desk.state().spent(&holdings);
            match spent.is_empty() {
                true => saved,
                false => kept.retire(spent).await.and(saved),
            }
        };
        let stored = stored.await;
        desk.state().forget(&kept.holdings());
        // After a restart, only the files that were last known show that these were overtaken.
        let may_save = {
            let state = desk.state();
            !state.overtaken.iter().any(|it| state.could_stand(it))
        };
        match may_save {
            true => stored.and(spawn_blocking(move || desk.lost.save()).await?),
            false => stored,
        }
    }
}

impl Desk {
    /// What a file has been in the registry, from the newest back to the revision of this name.
    pub async fn history_from(
        &self,
        name: &Name,
        version: &ledger::Inputs,
    ) -> anyhow::Result<Vec<InputFile>> {
        let (mut had, mut next) = (Vec::new(), version.files.get(&name.file).cloned());
        for _ in 0..MOST_LOOKED_BACK {
            let Some(file) = next.take() else { break };
            had.push(file.clone());
            if file.revision > name.revision && file.version > 1 {
                let mut earlier = self.client.inputs_at(file.version - 1).await?;
                next = earlier.files.remove(&name.file);
            }
        }
        Ok(had)
    }

    /// What becomes of a document whose file has a revision at least as high.
    pub async fn judge_late(
        &self,
        document: &Document,
        had: &[InputFile],
        shared: &Shared,
    ) -> anyhow::Result<Late> {
        let was_in_time = self.state().was_in_time(document, had);
        let place = match had
            .iter()
            .any(|it| it.revision == document.id.name.revision)
        {
            true => Place::Idle,
            false => self.place(document, shared).await?,
        };
        Ok(match place {
            Place::Due => Late::Due,
            Place::Misfit(cause) => Late::Misfit(cause),
            Place::There { is_ahead: false } => Late::Saved,
            _ if was_in_time => Late::Saved,
            _ => Late::Passed,
        })
    }
}

pub enum Late {
    /// It has had all the effect that it would have had in order.
    Saved,
    /// Its sender must hear that a higher one stands.
    Passed,
    /// It is a forecast with rows that the registry has yet to get.
    Due,
    Misfit(String),
}

impl State {
    /// Whether the registry has `had` it, or a higher revision that came after it. The other scheduler
    /// may have sent only that one. The dates decide the answer and the alarm, but not what stands.
    fn was_in_time(&self, Document { id, arrived, .. }: &Document, had: &[InputFile]) -> bool {
        match had.iter().rfind(|it| it.revision >= id.name.revision) {
            Some(same) if same.revision == id.name.revision => same.digest == Some(id.digest),
            _ if self.overtaken.contains(id) || self.causes.contains_key(id) => false,
            next => next.is_some_and(|it| timestamp(*arrived) <= it.dated),
        }
    }

    fn saved_of(&self, holdings: &Holdings) -> Vec<Id> {
        let ids = holdings.documents().map(|it| it.id.clone());
        (ids.filter(|it| !holdings.is_accepted(it) && self.is_saved(it, holdings))).collect()
    }

    /// Each file's last accepted document stays, for offline commands and an emptied registry. One
    /// that came too late stays until its file next changes, so that its alarm outlasts a restart.
    fn spent(&self, holdings: &Holdings) -> Vec<Id> {
        let (mut spent, mut misfits) = (Vec::new(), BTreeMap::<_, usize>::new());
        for id in holdings.documents().rev().map(|it| &it.id) {
            let standing = self.shared.version.files.get(&id.name.file);
            let is_spent = match self.passed.get(id) {
                _ if holdings.is_accepted(id) => holdings.is_passed(&id.name),
                Some(_) if self.causes.contains_key(id) || self.could_stand(id) => true,
                Some(version) => standing.is_some_and(|it| it.version != *version),
                None if self.misfits.contains(id) => {
                    let count = misfits.entry(&id.name.file).or_default();
                    *count += 1;
                    *count > MOST_MISFITS
                }
                None => false,
            };
            spent.extend(is_spent.then(|| id.clone()));
        }
        spent
    }

    /// Whether the registry would take it.
    fn could_stand(&self, id: &Id) -> bool {
        let standing = self.shared.version.files.get(&id.name.file);
        standing.is_none_or(|it| it.revision < id.name.revision)
    }

    fn forget(&mut self, holdings: &Holdings) {
        let unsaved = &self.unsaved;
        let is_held = |id: &Id| holdings.get(id).is_some() || unsaved.iter().any(|it| it.id == *id);
        self.saved
            .retain(|it| !holdings.is_accepted(it) && !holdings.is_retired(it));
        self.overtaken
            .retain(|it| is_held(it) && !holdings.is_accepted(it));
        self.misfits.retain(is_held);
        let files = &self.shared.version.files;
        (self.passed).retain(|id, version| {
            is_held(id)
                || files
                    .get(&id.name.file)
                    .is_some_and(|it| it.version == *version)
        });
        if self.causes.len() > MOST_CAUSES {
            self.causes.retain(|it, _| is_held(it));
        }
    }
}
