//! The last summary, which a successor takes over with no solving if it answers its own input too.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use agent::{Proof, Setting};
use certificate::Evidence;
use proofs::archive::PrivateProof;
use proofs::store::{decode_proof, proof_path};
use station::inputs::AGEING;
use station::record::{Model, Proved};
use station::search::Case;
use station::state::{Event, State};
use summary::{Digest, Quality, Summary};

use super::Pair;
use crate::runner::{StationRunner, lock};

impl Pair {
    /// The last summary of an active copy that no longer answers, if this one has been sent its proof.
    pub fn left_by_lost_copy(&self) -> Option<Digest> {
        let digest = self.outbox.borrow().0.proved.as_ref()?.digest;
        (self.is_heir.load(Relaxed) && lock(&self.stock).has(digest)).then_some(digest)
    }
}

impl StationRunner {
    pub(in crate::runner) fn note_made(&self, case: &Case, quality: Quality, proof: &Proof) {
        if let Some(pair) = &self.pair {
            let proved = Proved {
                digest: Digest::of(&proof.summary),
                summary: proof.summary.clone().into(),
                study: case.study(),
                conditions: (*case.conditions).clone(),
                spreads: case.conditions.spreads.clone(),
            };
            let unsaved = &mut *lock(&pair.unsaved);
            unsaved.retain(|it| it.0 != quality);
            unsaved.push((quality, proved));
        }
    }

    /// Only once it is saved: one that ends after the gate never is, and the frozen one must stay on record.
    pub(in crate::runner) fn leave_for_successor(&self, pair: &Pair, quality: Quality) {
        for (_, proved) in lock(&pair.unsaved).extract_if(.., |it| it.0 == quality) {
            self.post.send(Event::Proved(Arc::new(proved)));
        }
    }

    /// Whether the active copy's summary answers this one's input too. It blocks.
    pub(in crate::runner) fn has_inputs_of_summary(&self, pair: &Pair) -> bool {
        self.judge();
        let is_unfit = self.step(State::is_unfit);
        let refused = self.status.borrow().refused.clone();
        !is_unfit
            && refused.keys().all(|it| AGEING.contains(&&**it))
            && pair.has_same_documents(&self.kept.holdings())
    }

    /// As [`agent::Site::inherit`]. It blocks.
    pub(in crate::runner) fn inherited(&self, setting: &Setting) -> Option<(Digest, Proof)> {
        let (cycle, digest) = setting.saved.filter(|_| self.pair.is_some())?;
        let (revision, record) = self.step(|it| (it.revision(), it.record()));
        let proved = (record.proved)
            .filter(|it| (it.digest, it.conditions.start) == (digest, setting.start))?;
        let area = &revision.value.as_ref().ok()?.area;
        let private = decode_proof(&self.around.disk.read(&proof_path(cycle, digest)).ok()??)?;
        let PrivateProof { evidence, origin } = PrivateProof::decode("the proof", &private).ok()?;
        let evidence = Evidence::from_bytes(&evidence, Some(&self.solver.pages)).ok()?;
        let case_with = |held| {
            let (area, restated) = (area.clone(), None);
            let mut conditions = proved.conditions.clone();
            (conditions.spreads, conditions.held) = (proved.spreads.clone(), held);
            let model = Model { area, restated };
            let case = Case::new(&revision, model, conditions, Default::default(), None).ok();
            case.filter(|it| it.study() == proved.study)
        };
        // What the batteries hold back follows the running outputs, which a summary outlasts.
        let held_then = || match evidence.basis().ok()? {
            grid::Basis::Day(stored) => Some(stored.day().ok()?.held_mwh()),
            grid::Basis::Reading(_) => None,
        };
        let case = case_with(record.held.at(setting.start)).or_else(|| case_with(held_then()?))?;
        let summary = Summary::decode(&proved.summary).ok()?;
        let can_be_archived = origin.is_some() || self.config.archive.is_none();
        (can_be_archived && evidence.is_intact()).then(|| {
            self.solver.adopt(&case, summary, evidence);
            let summary = proved.summary.to_vec();
            (proved.study, Proof { summary, private })
        })
    }
}
