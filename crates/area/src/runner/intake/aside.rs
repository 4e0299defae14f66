//! Judges large documents with a copy of the judge, so that nothing urgent waits for their parsing.

use std::convert::Infallible;
use std::sync::Arc;

use documents::Id;

use super::ReviewState;
use crate::runner::{StationRunner, lock};

impl StationRunner {
    pub(super) async fn keep_judging_aside(self: &Arc<Self>) -> Infallible {
        let mut left = self.intake.left.subscribe();
        loop {
            _ = left.wait_for(|it| it.has_large_documents).await;
            self.blocking(Self::judge_aside).await;
        }
    }

    /// Whether it is kept, and has yet to be judged for the first time. It blocks.
    pub(super) fn is_resting(&self, id: &Id) -> bool {
        let ReviewState { judge, .. } = &*lock(&self.intake.review_state);
        judge.due().contains(id) && judge.verdict(id).is_none()
    }

    /// Takes one document: a new one if there is any, and of those the lowest. Returns whether there was
    /// one. It blocks.
    pub(in crate::runner) fn judge_aside(&self) -> bool {
        let _turn = lock(&self.intake.aside_turn);
        let holdings = self.kept.holdings();
        let taken = {
            let ReviewState { judge, first, .. } = &mut *lock(&self.intake.review_state);
            let due = judge.due().iter().filter_map(|it| holdings.get(it));
            let next = due.min_by_key(|it| judge.verdict(&it.id).is_some());
            next.cloned()
                .map(|it| [it])
                .map(|it| (judge.aside(&it), first.clone(), it))
        };
        let has_one = taken.is_some();
        if let Some((mut copy, first, documents)) = taken {
            self.hear_documents(&mut copy, &first, &[]);
            let id = &documents[0].id;
            let rows = copy.meter_rows().get(id);
            rows.inspect(|it| self.meter_log.add_document(id.name.revision, it));
            let ReviewState { judge, logged, .. } = &mut *lock(&self.intake.review_state);
            logged.extend(rows.map(|_| id.clone()));
            judge.adopt(&copy, &documents);
        }
        self.judge();
        has_one
    }
}
