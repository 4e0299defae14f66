//! What a sender is told of its document.

use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use documents::{Answer, Document, Id, Numbering, Role};
use futures::FutureExt;
use futures::future::BoxFuture;
use station::inputs::{FIXED_NAMES, Judge, METER, NO_CYCLE, Verdict, meter};
use station::state::State;
use tokio::time::timeout;

use super::ReviewState;
use crate::runner::{StationRunner, lock};

/// How long an answer waits for its verdict to be saved.
const SAVING: Duration = Duration::from_secs(2);

/// The station, as its inlet sees it.
pub struct InletRole(pub Weak<StationRunner>);

fn stopped() -> Answer {
    Answer::Unsaved("the area has stopped".into())
}

impl Role for InletRole {
    fn now(&self) -> SystemTime {
        (self.0.upgrade()).map_or_else(SystemTime::now, |it| it.now().files)
    }

    fn reads(&self, file: &str) -> bool {
        self.0.upgrade().is_some_and(|it| it.reads(file))
    }

    fn check_file(&self, file: &str) -> Result<(), String> {
        self.0.upgrade().map_or(Ok(()), |it| it.check_file(file))
    }

    fn nested(&self) -> Vec<String> {
        self.0
            .upgrade()
            .map_or_else(Vec::new, |it| it.nested_networks())
    }

    fn reread<'a>(&'a self, document: &'a Document) -> BoxFuture<'a, Result<(), String>> {
        async move {
            let (station, own) = (
                self.0.upgrade().ok_or("the area has stopped")?,
                document.clone(),
            );
            if own.id.name.file != METER || !station.kept.holdings().is_accepted(&own.id) {
                return Ok(());
            }
            station.blocking(move |it| it.log_meter(&own)).await;
            station.on_disk(StationRunner::save_meter_log).await
        }
        .boxed()
    }

    fn vet_plain<'a>(&'a self, document: &'a Document) -> BoxFuture<'a, Result<(), Answer>> {
        async move {
            let (station, bytes) = (
                self.0.upgrade().ok_or_else(stopped)?,
                document.bytes.clone(),
            );
            if document.id.name.file != METER {
                return Ok(());
            }
            let admitted = station
                .blocking(move |it| it.admit_plain_meter(&bytes))
                .await;
            admitted.map_err(Answer::Invalid)
        }
        .boxed()
    }

    fn numbering(&self, file: &str) -> Result<Numbering, Answer> {
        let station = self.0.upgrade().ok_or_else(stopped)?;
        let mut numbering = station.numbering(file)?;
        if file == METER {
            numbering.above = numbering.above.max(station.meter_log.highest());
        }
        Ok(numbering)
    }

    fn vet<'a>(&'a self, documents: &'a [Document]) -> BoxFuture<'a, Result<(), Answer>> {
        async move {
            let (station, sent) = (self.0.upgrade().ok_or_else(stopped)?, documents.to_vec());
            station.blocking(move |it| it.vet(&sent)).await
        }
        .boxed()
    }

    fn answer<'a>(&'a self, id: &'a Id) -> BoxFuture<'a, Answer> {
        async move {
            match self.0.upgrade() {
                Some(station) => station.answer_for(id).await,
                None => stopped(),
            }
        }
        .boxed()
    }

    /// Such rows have no place in the order, so they count as a gateway's do.
    fn salvage(&self, file: &str, bytes: &Arc<[u8]>) {
        if let (METER, Some(station)) = (file, self.0.upgrade()) {
            let rows = meter::parse(bytes).unwrap_or_default();
            station.meter_log.add_samples(&rows);
        }
    }
}

impl StationRunner {
    pub(super) fn reads(&self, file: &str) -> bool {
        FIXED_NAMES.contains(&file) || self.revision.borrow().files.contains_key(file)
    }

    /// A file that is no input may be a network that new settings will name.
    pub(super) fn check_file(&self, file: &str) -> Result<(), String> {
        let may_be_network = [".m", ".json"]
            .iter()
            .any(|it| file.to_lowercase().ends_with(it));
        match may_be_network || self.reads(file) {
            true => Ok(()),
            false => Err(format!(
                "{file}: the inputs are {}, and the network that area.toml names",
                FIXED_NAMES.join(", ")
            )),
        }
    }

    /// Judges documents as if they were kept. It blocks.
    fn vet(&self, sent: &[Document]) -> Result<(), Answer> {
        self.judge();
        let (before, first) = {
            let ReviewState { judge, first, .. } = &*lock(&self.intake.review_state);
            (judge.clone(), first.clone())
        };
        // A standby that has yet to be filled can't tell.
        if !before.has_model() && !self.may_judge() {
            return Ok(());
        }
        let mut judge = before.clone();
        judge.spare_itself(sent);
        self.hear_documents(&mut judge, &first, sent);
        for Document { id, .. } in sent {
            match self.answer_by(&judge, id) {
                Some(Answer::Pending(_)) | None => {}
                Some(refusal) => return Err(refusal),
            }
        }
        let file = &sent[0].id.name.file;
        (judge.admit_sent(&before)).map_err(|cause| Answer::Invalid(format!("{file}: {cause}")))
    }

    fn admit_plain_meter(&self, bytes: &[u8]) -> Result<(), String> {
        let (rows, now) = (
            meter::parse(bytes).unwrap_or_default(),
            self.step(State::revision),
        );
        let arrivals = self.horizon.borrow().clone().at(self.now());
        let admitted = arrivals.admit_plain_meter(&rows, &now.meter, now.value.as_deref().ok());
        admitted.map_err(|it| {
            format!(
                "{it}. To send only older rows, give the file a revision, or run `flexgate deliver`"
            )
        })
    }

    /// `None` if it is accepted, or has yet to be judged.
    fn answer_by(&self, judge: &Judge, id: &Id) -> Option<Answer> {
        let file = &id.name.file;
        Some(match judge.verdict(id) {
            Some(Verdict::Refused(cause)) if cause.ends_with(NO_CYCLE) => {
                Answer::Pending(format!("it will be judged again: {cause}"))
            }
            Some(Verdict::Refused(cause)) => Answer::Invalid(cause.clone()),
            Some(Verdict::Replaced) => self.replaced(id, "higher revisions had replaced all of it"),
            Some(Verdict::Unread) => Answer::Pending(judge.misnaming(id).cloned().unwrap_or_else(|| {
                format!("{file} counts once area.toml names it as the network. If it is one, the area holds if that takes 10 s")
            })),
            Some(Verdict::Accepted) | None => return None,
        })
    }

    fn replaced(&self, Id { name, .. }: &Id, sign: &str) -> Answer {
        let highest = self.kept.holdings().highest(&name.file).unwrap_or_default();
        Answer::Conflict(format!(
            "{name}: {sign}. If it is the newest, send it with a revision above {highest}, or raise \
             the epoch if its feed has lost count"
        ))
    }

    /// What has come of a document that is kept or retired.
    pub(in crate::runner) async fn answer_for(self: &Arc<Self>, id: &Id) -> Answer {
        let own = id.clone();
        if let Some(answer) = self.blocking(move |it| it.refusal_of(&own)).await {
            return answer;
        }
        if self.may_judge() {
            let mut holdings = self.kept.watch();
            let saved = timeout(SAVING, holdings.wait_for(|it| it.is_accepted(id)));
            if saved.await.is_err() {
                let cause = "it is saved on this machine, but has yet to be accepted";
                return Answer::Pending(cause.into());
            }
        }
        self.confirm(id).await
    }

    /// Any answer but one that depends on the other copy or the registry. It blocks.
    fn refusal_of(&self, id: &Id) -> Option<Answer> {
        self.judge_news();
        while self.is_resting(id) && self.judge_aside() {}
        self.step(|_| ());
        let (review_state, holdings) = (lock(&self.intake.review_state), self.kept.holdings());
        if holdings.is_disputed(&id.name) {
            return Some(self.replaced(id, "the two copies were given different contents for it"));
        }
        if review_state.judge.has_fallen(id, &holdings) {
            let sign = "it rolls on from a higher revision, so only a part of it counts";
            return Some(self.replaced(id, sign));
        }
        // What a waiting copy makes of its first files is no verdict.
        if holdings.is_accepted(id) || !self.may_judge() && !holdings.is_retired(id) {
            return None;
        }
        match self.answer_by(&review_state.judge, id) {
            Some(Answer::Pending(_)) | None if holdings.is_retired(id) => {
                Some(self.replaced(id, "higher revisions had replaced it, or it was invalid"))
            }
            answer => answer,
        }
    }
}
