//! Documents whose sender waits for the answer. These are judged before they are kept.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::{Inlet, wait_awake};
use crate::{Answer, Document, Holdings, Name, Sent, check_size};

/// A write to a disk that has hung never fails, so one that takes this long counts as failed.
const WRITE_PATIENCE: Duration = Duration::from_secs(30);
/// How long the server gets to see that a connection was closed behind its request.
const HANGING_UP: Duration = Duration::from_millis(10);

/// How long a 409 waits for its alarm to be saved.
const SAVING_CONFLICT: Duration = Duration::from_secs(1);

type Parsed = (Sent, Arc<[u8]>);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Sender<'a> {
    Feed,
    /// With the numbers that it was given for its plain files.
    Relay(&'a [Name]),
    /// A person, whose plain file is no late retry.
    Hand,
}

/// Plain files that go to [`super::Role::salvage`] if their call is dropped.
struct Abandoned<'a> {
    inlet: &'a Inlet,
    files: &'a [Parsed],
}

impl Drop for Abandoned<'_> {
    fn drop(&mut self) {
        for (name, bytes) in self.files {
            if let Sent::Plain(file) = name {
                self.inlet.role.salvage(file, bytes);
            }
        }
    }
}

impl Inlet {
    /// Takes all of these files or none, and gives an answer for each. A name may be plain.
    pub async fn send(&self, files: Vec<(String, Arc<[u8]>)>) -> Vec<Answer> {
        let answered = self.send_named(files, Sender::Feed).await;
        answered.into_iter().map(|it| it.1).collect()
    }

    /// What the plain ones among these names would now be numbered as. It reserves nothing.
    pub async fn number(&self, names: &[String]) -> Result<Vec<Name>, Answer> {
        self.role.catch_up().await;
        let _turn = self
            .turn_for(&Vec::from_iter(names.iter().map(|it| &**it)))
            .await;
        let holdings = self.received().await;
        let plain = names.iter().filter_map(|it| match self.parse_name(it) {
            Ok(Sent::Plain(file)) => Some(self.next_name(&holdings, &file)),
            _ => None,
        });
        plain.collect()
    }

    /// As [`Self::send`], for a relay that may give up while its request is still on the way. If a plain file's
    /// [number](Self::number) has been passed since, nothing is taken, and the answer is [`Answer::Elsewhere`].
    pub async fn send_as(&self, files: Vec<(String, Arc<[u8]>)>, numbers: &[Name]) -> Vec<Answer> {
        let answered = self.send_named(files, Sender::Relay(numbers)).await;
        answered.into_iter().map(|it| it.1).collect()
    }

    fn next_name(&self, holdings: &Holdings, file: &str) -> Result<Name, Answer> {
        let revision = self.role.numbering(file)?.next(holdings, file);
        Ok(Name::new(file, revision))
    }

    /// Each answer has the name that its file was kept under, or else was sent with.
    pub(super) async fn send_named(
        &self,
        files: Vec<(String, Arc<[u8]>)>,
        sender: Sender<'_>,
    ) -> Vec<(String, Answer)> {
        let admitted = tokio::select! {
            biased;
            admitted = self.admit(&files, sender) => admitted,
            () = wait_awake(WRITE_PATIENCE) => Err(unsaved("the disk doesn't answer")),
        };
        let answer = async |Document { id, .. }| {
            let answer = self.role.answer(&id).await;
            self.note_answer(&id.name, &answer);
            (id.name.to_string(), answer)
        };
        let answers: Vec<_> = match admitted {
            Ok(documents) => join_all(documents.into_iter().map(answer)).await,
            Err(answer) => files.into_iter().map(|it| (it.0, answer.clone())).collect(),
        };
        if answers.iter().any(|it| matches!(it.1, Answer::Conflict(_))) {
            _ = timeout(SAVING_CONFLICT, self.save_conflicts()).await;
        }
        answers
    }

    async fn admit(
        &self,
        files: &[(String, Arc<[u8]>)],
        sender: Sender<'_>,
    ) -> Result<Vec<Document>, Answer> {
        let files = self.parse(files).map_err(Answer::Invalid)?;
        let mut abandoned = Abandoned {
            inlet: self,
            files: &files,
        };
        self.role.catch_up().await;
        let turn = self
            .turn_for(&Vec::from_iter(files.iter().map(|it| it.0.file())))
            .await;
        if files.iter().any(|it| matches!(it.0, Sent::Plain(_))) {
            // A sender that gave up may since have sent a newer file, which this would be numbered
            // above. The server drops this call once it sees that.
            sleep(HANGING_UP).await;
        }
        let (holdings, now) = (self.received().await, self.role.now());
        abandoned.files = &[];
        let mut documents = Vec::new();
        for (name, bytes) in &files {
            let name = match name {
                Sent::Numbered(name) => name.clone(),
                Sent::Plain(file) => {
                    let name = self.next_name(&holdings, file)?;
                    if matches!(sender, Sender::Relay(numbers) if !numbers.contains(&name)) {
                        let cause = format!("{file}: another of that name came first");
                        return Err(Answer::Elsewhere(cause));
                    }
                    name
                }
            };
            let document = Document::new(name, bytes.clone(), now);
            (holdings.check_name(&document.id))
                .inspect_err(|it| self.note_answer(&document.id.name, it))?;
            documents.push(document);
        }
        self.kept.rules().bind(&mut documents);
        self.kept.rules().ground(&holdings, &mut documents);
        let new = documents.iter().filter(|it| !holdings.knows(&it.id));
        let new = Vec::from_iter(new.cloned());
        if let Some(first) = new.first() {
            self.role.vet(&new).await.inspect_err(|answer| {
                let is_named = |it: &&Document| answer.text().starts_with(&it.id.name.to_string());
                self.note_answer(&new.iter().find(is_named).unwrap_or(first).id.name, answer);
            })?;
        }
        for (document, (name, _)) in documents.iter().zip(&files) {
            if matches!(name, Sent::Plain(_)) && sender != Sender::Hand {
                self.role.vet_plain(document).await?;
            }
        }
        self.expect(&new);
        let kept = self.keep_in_turn(documents.clone(), turn).await;
        self.expect(&[]);
        kept.map_err(unsaved)?;
        for retry in documents.iter().filter(|it| holdings.is_retired(&it.id)) {
            self.role.reread(retry).await.map_err(unsaved)?;
        }
        Ok(documents)
    }

    fn parse(&self, files: &[(String, Arc<[u8]>)]) -> Result<Vec<Parsed>, String> {
        let mut seen = BTreeSet::new();
        let parse = |(text, bytes): &(String, Arc<[u8]>)| {
            let name = self.parse_name(text)?;
            check_size(name.file(), bytes.len() as u64)?;
            let revision = match &name {
                Sent::Numbered(name) => Some(name.revision),
                Sent::Plain(_) => None,
            };
            match seen.insert((name.file().to_owned(), revision)) {
                true => Ok((name, bytes.clone())),
                false => Err(format!("{text}: it is given twice")),
            }
        };
        files.iter().map(parse).collect()
    }
}

fn unsaved(cause: impl std::fmt::Display) -> Answer {
    Answer::Unsaved(format!("it can't be saved, so send it again: {cause}"))
}
