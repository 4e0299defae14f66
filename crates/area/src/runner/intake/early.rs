//! Reads the documents that lie ready in the folder while a slow or full disk keeps them from being kept.
//!
//! Outputs that they make wrong must not wait for a sync. They count at once, and are answered once kept.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use documents::{Document, MARKER, Ready, Sent, check_size};
use tokio::time::{sleep, timeout};

use crate::runner::{StationRunner, lock};

const POLL: Duration = Duration::from_millis(400);
/// After this many polls with no answer, the folder has hung. Counting them keeps a pause from doing that.
const HUNG_AFTER: usize = 25;

#[derive(Default)]
pub struct Early {
    /// By entry, each that had a marker at the last look, and its document once it has had that at two.
    ready: BTreeMap<String, Option<Ready>>,
    /// Those of them whose lots are whole.
    documents: Vec<Document>,
    /// Why news may be lying in the folder unread.
    pub fault: Option<String>,
}

impl Early {
    pub fn documents(&self) -> impl Iterator<Item = &Document> {
        self.documents.iter()
    }

    fn is_empty(&self) -> bool {
        self.ready.is_empty() && self.fault.is_none()
    }
}

impl StationRunner {
    pub(super) async fn keep_reading_early(self: &Arc<Self>) -> Infallible {
        let mut quiet = self.inlet().quiet();
        loop {
            // While the inlet finds the folder quiet, there is nothing to be early for.
            let may_rest = lock(&self.intake.early).is_empty();
            _ = quiet.wait_for(|it| !(*it && may_rest)).await;
            let rests = timeout(POLL / 2, quiet.wait_for(|it| *it && may_rest));
            if rests.await.is_err() {
                self.read_early(false).await;
                sleep(POLL / 2).await;
            }
        }
    }

    /// Unless it `is_late` already, the inlet gets one poll's time to keep a document.
    pub(in crate::runner) async fn read_early(self: &Arc<Self>, is_late: bool) {
        let look = async {
            let _turn = self.intake.early_turn.lock().await;
            self.blocking(move |it| it.look_for_markers(is_late)).await
        };
        let hang = async {
            for _ in 0..HUNG_AFTER {
                sleep(POLL).await;
            }
            self.note_look(Err(io::Error::other("it doesn't answer")))
                .await;
            std::future::pending().await
        };
        let outcome = tokio::select! {
            biased;
            outcome = look => outcome,
            never = hang => never,
        };
        self.note_look(outcome).await;
    }

    async fn note_look(self: &Arc<Self>, outcome: io::Result<bool>) {
        let fault = outcome.as_ref().err();
        let fault = fault.map(|it| format!("the input folder can't be read: {it}"));
        let before = std::mem::replace(&mut lock(&self.intake.early).fault, fault.clone());
        if before != fault || outcome.is_ok_and(|is_news| is_news) {
            self.blocking(StationRunner::judge).await;
        }
    }

    /// Returns whether it has other documents than before. It blocks.
    fn look_for_markers(&self, is_late: bool) -> io::Result<bool> {
        let (folder, holdings) = (self.kept.disk(), self.kept.holdings());
        // A folder that is gone lists nothing, but has no room either.
        let entries = folder.free_bytes().and_then(|_| folder.list(""))?;
        let read = |entry: &str| {
            let Ok(Sent::Numbered(name)) = Sent::parse(entry, |it| self.reads(it)) else {
                return None;
            };
            self.check_file(&name.file).ok()?;
            holdings.digests(&name).is_empty().then_some(())?;
            let written = folder.changed(entry).ok()?;
            check_size(&name.file, folder.length(entry).ok()??).ok()?;
            let document = Document::new(name, folder.read(entry).ok()??, self.now().files);
            Ready::read(&**folder, entry, document, written).ok()?
        };
        let before = lock(&self.intake.early).ready.clone();
        let marked = entries.iter().filter_map(|it| it.strip_suffix(MARKER));
        let marked = marked.filter(|it| entries.binary_search_by(|own| (**own).cmp(it)).is_ok());
        let mut ready = BTreeMap::from_iter(marked.map(|entry| {
            let document = match before.get(entry) {
                Some(Some(known)) => Some(known.clone()),
                None if !is_late => None,
                _ => read(entry),
            };
            (entry.to_owned(), document)
        }));
        let found = ready.values().flatten().cloned().collect();
        let (whole, _) = self.kept.rules().gather(&holdings, found);
        let documents = Vec::from_iter(whole.iter().map(|it| it.document.clone()));
        // Each keeps the basis that it was first found with.
        ready.extend(whole.into_iter().map(|it| (it.entry.clone(), Some(it))));
        let early = &mut *lock(&self.intake.early);
        let is_new = |it: &&Document| !holdings.knows(&it.id);
        let [old, new] =
            [&early.documents, &documents].map(|it| it.iter().filter(is_new).map(|it| &it.id));
        let is_news = !old.eq(new);
        (early.ready, early.documents) = (ready, documents);
        Ok(is_news)
    }
}
