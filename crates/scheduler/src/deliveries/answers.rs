//! What a scheduler tells its senders. Its 200 means that the registry has the file.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use documents::{Answer, Document, Id, Numbering, Revision, Role, Snapshot};
use futures::future::BoxFuture;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::desk::{Desk, Shared, State, system_time};
use super::upkeep::Late;
use super::{HISTORY_PATIENCE, offers::Offers};
use crate::Inputs;
use crate::inputs::{CASE, FILES, PROFILES};

/// How long a sender waits to hear that the registry has its file.
const CONFIRM_PATIENCE: Duration = Duration::from_secs(5);
/// How long it waits for the scheduler to learn what the other has delivered.
const READ_PATIENCE: Duration = Duration::from_secs(2);

pub struct Answers(pub Arc<Desk>);

impl Role for Answers {
    fn now(&self) -> SystemTime {
        system_time(self.0.time_now())
    }

    fn reads(&self, file: &str) -> bool {
        FILES.contains(&file)
    }

    fn check_file(&self, file: &str) -> Result<(), String> {
        match self.reads(file) {
            true => Ok(()),
            false => Err(format!("{file}: the inputs are {}", FILES.join(", "))),
        }
    }

    fn catch_up(&self) -> BoxFuture<'_, ()> {
        Box::pin(async { _ = timeout(READ_PATIENCE, self.0.refresh()).await })
    }

    /// Both schedulers number from the same range, so the registry refuses the second of two that
    /// didn't know of each other.
    fn numbering(&self, file: &str) -> Result<Numbering, Answer> {
        Ok(Numbering {
            incarnation: 1,
            above: self
                .0
                .state()
                .highest
                .get(file)
                .copied()
                .unwrap_or_default(),
        })
    }

    fn standing(&self, file: &str) -> Revision {
        (self.0.shared().version.files.get(file)).map_or(Revision::FIRST, |it| it.revision)
    }

    fn vet<'a>(&'a self, documents: &'a [Document]) -> BoxFuture<'a, Result<(), Answer>> {
        Box::pin(async move {
            let mut new = Vec::new();
            for document in documents {
                let (id, shared) = (&document.id, self.0.shared());
                if !self.0.state().is_late(id, &shared.version) {
                    new.push(document.clone());
                    continue;
                }
                // It may be a retry of one that went to the other scheduler.
                let search = async {
                    let had = self.0.history_from(&id.name, &shared.version).await?;
                    self.0.judge_late(document, &had, &shared).await
                };
                match timeout(HISTORY_PATIENCE, search).await {
                    Ok(Ok(Late::Saved)) => _ = self.0.state().saved.insert(id.clone()),
                    Ok(Ok(Late::Misfit(cause))) => return Err(Answer::Invalid(cause)),
                    Ok(Ok(Late::Due)) => {}
                    // A forecast may have rows that count, so it is kept until that is known.
                    Ok(Err(_)) | Err(_) if id.name.file == PROFILES => {}
                    _ => return Err(self.0.state().conflict(id)),
                }
            }
            self.0.try_out(new).await.map_err(Answer::Invalid)
        })
    }

    fn answer<'a>(&'a self, id: &'a Id) -> BoxFuture<'a, Answer> {
        Box::pin(async {
            let mut judged = self.0.judged.subscribe();
            let wait = async {
                loop {
                    if let Some(answer) = self.0.answer(id) {
                        return answer;
                    }
                    _ = judged.changed().await;
                }
            };
            let waits = "kept, but only this scheduler has it until the registry takes it";
            (timeout(CONFIRM_PATIENCE, wait).await).unwrap_or(Answer::Pending(waits.into()))
        })
    }
}

impl Desk {
    /// Judges new documents in their place among those that wait.
    async fn try_out(self: &Arc<Self>, new: Vec<Document>) -> Result<(), String> {
        let desk = self.clone();
        let base = spawn_blocking(move || desk.base()).await;
        let base = base.map_err(|it| it.to_string())?;
        let all = Vec::from_iter(self.offers(&base.version).documents().chain(&new).cloned());
        let (grounds, _) = self.grounds(&all, &base).await;
        let (desk, reader) = (self.clone(), self.state().reader.clone());
        let judge = move || {
            let offers = Offers::from_iter(all).on(grounds.clone());
            let mut refused = offers.refusals(&reader, &base.set);
            for document in &new {
                if let Some(mut cause) = refused.remove(&document.id) {
                    desk.strand(document, &grounds, &base);
                    if document.id.name.file == CASE {
                        cause.extend(desk.state().stranded().map(|it| format!(". {}", it.1)));
                    }
                    return Err(cause);
                }
            }
            Ok(())
        };
        (spawn_blocking(judge).await).unwrap_or_else(|it| Err(it.to_string()))
    }

    /// The registry's inputs, or until it has answered, those that it had before the start.
    fn base(&self) -> Arc<Shared> {
        if self.state().has_read {
            return self.shared();
        }
        let (version, files) = self.lost.last_known();
        let value = Inputs::parse(&files, None).map(Arc::new);
        let set = Snapshot::of(files, value);
        Shared { version, set }.into()
    }

    /// `None` while it waits for the registry.
    fn answer(&self, id: &Id) -> Option<Answer> {
        let (state, holdings) = (self.state(), self.kept.holdings());
        let is_over = state.passed.contains_key(id) || holdings.is_retired(id);
        match state.causes.get(id) {
            _ if state.is_saved(id, &holdings) => Some(Answer::Accepted),
            Some(cause) if is_over || state.misfits.contains(id) => {
                Some(Answer::Invalid(cause.clone()))
            }
            _ => is_over.then(|| state.conflict(id)),
        }
    }
}

impl State {
    /// For a document that the registry never had, and can no longer take.
    pub fn conflict(&self, Id { name, .. }: &Id) -> Answer {
        let standing = self.shared.version.files.get(&name.file).cloned();
        let (revision, by) = standing.map(|it| (it.revision, it.by)).unwrap_or_default();
        Answer::Conflict(match Numbering::gave(name.revision) {
            true => format!(
                "{}: {by} delivered another before the registry had this one, and that stands. \
                 Deliver this one again if it is still meant",
                name.file
            ),
            false => format!(
                "{name}: revision {revision} from {by} stands. If this one is still meant, send it \
                 with a higher revision, or raise the epoch if its feed has lost count"
            ),
        })
    }
}
