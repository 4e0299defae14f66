//! What a copy holds, by digest, and the one test of whether another has all of that.
//!
//! The record and the meter's rows aren't listed. They go whole, and are answered once they are taken.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use documents::{Conflict, Holdings, Id};
use planted::Bug;
use pool::{Holding, Lack, Remedy};
use proofs::archive;
use serde::{Deserialize, Serialize};
use station::state::{State, TICK};
use station::telecontrol::Points;
use summary::Digest;
use tokio::time::timeout_at;

use super::messages::{FileBatch, Request};
use super::{Pair, Place, first};
use crate::runner::{StationRunner, lock};

/// How often a standby that lacked nothing is asked again.
const SURVEY_EVERY: Duration = Duration::from_secs(5);
/// Begins the name of each setting that stands for a tie.
const TIE: &str = "the tie ";

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// With whether the other must have it as accepted.
    pub documents: BTreeMap<Id, bool>,
    conflicts: Vec<Conflict>,
    /// Why each file in the folder can't be taken. It holds the area only while that copy runs it.
    strays: BTreeSet<String>,
    /// The names of those in the state, which end with their summaries' digests.
    proofs: BTreeSet<String>,
    /// Only of a copy that may go. Two that stay compare their archives whenever one changes.
    pub archive: BTreeSet<Digest>,
    settings: BTreeMap<String, Digest>,
    /// Likewise. Between two that stay, they go with the record.
    pub points: Option<Arc<Points>>,
}

/// One thing of a manifest that a copy lacks.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Gap {
    /// It can save nothing more, for this cause.
    Room(String),
    /// The homes name another folder on its machine, so it may not claim.
    Name,
    Document(Id),
    Conflict(String),
    Stray(String),
    /// Such a file lies in its own folder, so it would hold the area.
    OwnStray(String),
    Proof(String),
    Archived(Digest),
    Setting(String),
    Points,
}

impl Gap {
    pub fn of(&self) -> Holding {
        match self {
            Self::Room(_) => Holding::Room,
            Self::Name | Self::Points => Holding::Record,
            Self::Document(_) | Self::Conflict(_) => Holding::Documents,
            Self::Stray(_) | Self::OwnStray(_) => Holding::Strays,
            Self::Proof(_) => Holding::Proofs,
            Self::Archived(_) => Holding::Archive,
            Self::Setting(_) => Holding::Config,
        }
    }

    /// Whether no shipment brings it.
    pub fn is_lasting(&self) -> bool {
        !matches!(
            self.of(),
            Holding::Documents | Holding::Proofs | Holding::Archive
        )
    }

    /// Its text follows the name of the copy.
    pub fn as_lack(&self) -> Lack {
        let text = match self {
            Self::Room(cause) => format!("can't save what it is given: {cause}"),
            Self::Name => "has yet to be noted in place of that machine's last disk".into(),
            Self::Document(id) => format!("lacks its newest documents: {}", id.name),
            Self::Conflict(file) => format!("lacks its newest alarm about {file}"),
            Self::Stray(cause) => format!("knows nothing of a file that waits here: {cause}"),
            Self::OwnStray(cause) => format!("has a file that it can't take: {cause}"),
            Self::Proof(name) => format!("lacks its newest proofs: {name}"),
            Self::Archived(digest) => format!("has yet to archive the proof {digest:.12}"),
            Self::Setting(key) => format!("has another config: make {key} the same in both"),
            Self::Points => "has yet to save the last state of a point".into(),
        };
        let remedy = match self.of() {
            // Nothing tells which config is the right one, so a new standby could spread the wrong one.
            Holding::Strays | Holding::Config => Remedy::Person,
            _ => Remedy::AnotherStandby,
        };
        let of = self.of();
        Lack { of, remedy, text }
    }
}

fn digest_of(value: &impl Serialize) -> Digest {
    Digest::of(&serde_json::to_vec(value).expect("it is plain data"))
}

impl StationRunner {
    /// What its standby must have, with these proofs. It blocks.
    fn manifest(&self, holdings: &Holdings, proofs: BTreeSet<String>) -> Manifest {
        let ids = holdings.documents().map(|it| it.id.clone());
        let all = ids.map(|id| (holdings.is_accepted(&id), id));
        let documents = all.filter(|(is_accepted, id)| *is_accepted || !first::is_first(id));
        Manifest {
            documents: documents.map(|it| (it.1, it.0)).collect(),
            conflicts: holdings.conflicts().cloned().collect(),
            strays: self.strays().into_values().collect(),
            proofs,
            archive: BTreeSet::new(),
            settings: self.settings(),
            points: None,
        }
    }

    /// What would be lost with this copy. It blocks.
    pub(super) fn legacy(&self, pair: &Pair, holdings: &Holdings) -> Result<Manifest> {
        let mut own = self.manifest(holdings, self.saved_proofs()?);
        // The named copies' verdicts and first files stand, whatever this one began with.
        own.documents.retain(|id, _| !first::is_first(id));
        own.documents.values_mut().for_each(|it| *it = false);
        // Its config may be from before an edit, which only matters if the others' lack a tie.
        own.settings = self.ties();
        // After the list of proofs and before that of the archive, so that none slips between them.
        let settled = lock(&pair.settled).clone();
        (own.proofs).retain(|it| self.config.archive.is_some() && !settled.contains(it));
        own.proofs.retain(|it| !lock(&pair.stock).is_spent(it));
        own.archive = self.archived()?;
        own.points = Some(self.step(State::points));
        Ok(own)
    }

    /// It blocks.
    pub(super) fn gaps_in(&self, theirs: &Manifest) -> Result<Vec<Gap>> {
        let own = self.kept.holdings();
        let mut gaps = Vec::from_iter(self.status.borrow().disk_fault().map(Gap::Room));
        let has = |id, is_accepted: bool| own.knows(id) && (own.is_accepted(id) || !is_accepted);
        let documents = theirs.documents.iter().filter(|it| !has(it.0, *it.1));
        gaps.extend(documents.map(|it| Gap::Document(it.0.clone())));
        let conflicts = theirs.conflicts.iter().filter(|it| own.lacks(it));
        gaps.extend(conflicts.map(|it| Gap::Conflict(it.above.file.clone())));
        let strays = BTreeSet::from_iter(self.strays().into_values());
        gaps.extend((&theirs.strays - &strays).into_iter().map(Gap::Stray));
        let proofs = &theirs.proofs - &self.saved_proofs()?;
        gaps.extend(proofs.into_iter().map(Gap::Proof));
        if !theirs.archive.is_empty() {
            let archived = &(&theirs.archive - &self.archived()?) - &self.pruned()?;
            gaps.extend(archived.into_iter().map(Gap::Archived));
        }
        let lacks_points = |points| self.step(|it| it.lacks_move_of(points));
        gaps.extend((theirs.points.as_deref().is_some_and(lacks_points)).then_some(Gap::Points));
        let settings = self.settings();
        // On a pair's way to a pool, only one of the two lists all its settings.
        let is_listed = |key: &str| self.pool_place().is_some() || key.starts_with(TIE);
        let others = theirs.settings.iter().filter(|it| is_listed(it.0));
        let others = others.filter(|it| settings.get(it.0) != Some(it.1));
        gaps.extend(others.map(|it| Gap::Setting(it.0.clone())));
        Ok(gaps)
    }

    /// It blocks.
    pub(super) fn saved_proofs(&self) -> Result<BTreeSet<String>> {
        let all = self.items(FileBatch::Proofs, false, proofs::store::is_proof)?;
        Ok(all.into_iter().map(|it| it.name).collect())
    }

    /// It blocks.
    fn archived(&self) -> Result<BTreeSet<Digest>> {
        let Some(folder) = &self.config.archive else {
            return Ok(BTreeSet::new());
        };
        Ok(self.catalogue(folder)?.into_values().collect())
    }

    /// Those that have left its archive for the store. It blocks.
    pub(super) fn pruned(&self) -> Result<BTreeSet<Digest>> {
        let pruned = self.config.archive.as_deref().map(archive::pruned);
        Ok(pruned.transpose()?.unwrap_or_default())
    }

    fn ties(&self) -> BTreeMap<String, Digest> {
        let ties = self.config.ties.iter();
        (ties.map(|it| (format!("{TIE}{}", it.tie), digest_of(&())))).collect()
    }

    /// All that decides what the area says and keeps. Addresses and threads are each machine's own. It blocks.
    fn settings(&self) -> BTreeMap<String, Digest> {
        // A pair's configs are written one for each machine, and may be changed in turns.
        if self.pool_place().is_none() {
            return self.ties();
        }
        let config = &self.config;
        let ties = BTreeMap::from_iter(config.ties.iter().map(|it| (&it.tie, &it.branch)));
        let keys = [
            ("`ties`", digest_of(&ties)),
            ("`tolerance`", digest_of(&config.tolerance)),
            ("`coarse`", digest_of(&config.coarse)),
            ("`gate_waits`", digest_of(&config.gate_waits)),
            ("`trial`", digest_of(&config.trial)),
            ("`max_age`", digest_of(&config.max_age)),
            ("`archive`", digest_of(&config.keeps_every_proof())),
            ("`archive_days`", digest_of(&config.archive_days)),
            ("`archive_store`", digest_of(&config.archive_store)),
        ];
        // One with an absolute path is its machine's.
        let files = config.named_files().filter(|it| it.is_relative());
        let files = files.map(|it| (it.display().to_string(), digest_of(&std::fs::read(it).ok())));
        let keys = keys.into_iter().map(|it| (it.0.to_owned(), it.1));
        keys.chain(files).chain(self.ties()).collect()
    }

    /// The active copy asks the other what it lacks of this one's manifest.
    pub(super) async fn survey(self: &Arc<Self>, pair: &Pair) -> Result<Vec<Gap>> {
        let (partner, holdings) = (pair.partner(), self.inlet().shown());
        // It doesn't list its state, since a disk that hangs is a reason to hand over.
        let proofs = lock(&pair.offered).clone();
        let own = self
            .blocking(move |it| it.manifest(&holdings, proofs))
            .await;
        let Findings {
            gaps,
            folder,
            archived,
            awaits_offers,
        } = pair.call(Request::Survey(own)).await?;
        ensure!(pair.partner() == partner, "it has another standby now");
        lock(&pair.shortfall).note_gaps(&gaps);
        if let (Some(place), Some(machine), Some(folder)) = (&pair.place, partner, folder) {
            place.meet(
                machine,
                folder,
                self.horizon.borrow().clock.time(self.now()),
            );
        }
        if std::mem::replace(&mut *lock(&pair.others_archived), archived) != archived
            || awaits_offers
        {
            pair.archive.send_replace(());
        }
        if awaits_offers {
            pair.proofs.send_replace(());
        }
        Ok(gaps)
    }

    pub(super) async fn keep_surveying(self: &Arc<Self>, pair: &Pair) -> Infallible {
        loop {
            let Some(gaps) = pair.attempt(Holding::Manifest, self.survey(pair)).await else {
                continue;
            };
            if gaps.iter().any(|it| it.of() == Holding::Proofs) {
                pair.proofs.send_replace(());
            }
            let pause = if gaps.is_empty() { SURVEY_EVERY } else { TICK };
            _ = timeout_at(idling::rest(pause).deadline(), pair.survey_due.notified()).await;
        }
    }

    /// It blocks.
    pub(super) fn take_survey(&self, pair: &Pair, theirs: &Manifest) -> Result<Findings> {
        pair.check_waiting()?;
        let (mut gaps, strays) = (self.gaps_in(theirs)?, self.strays().into_values());
        gaps.extend((strays.filter(|it| !theirs.strays.contains(it))).map(Gap::OwnStray));
        gaps.extend((pair.place.iter().any(Place::is_replaced)).then_some(Gap::Name));
        gaps.retain(|_| !Bug::ManifestUnread.is_planted());
        Ok(Findings {
            gaps,
            folder: pair.place.as_ref().map(|it| it.folder),
            archived: lock(&pair.settled).len(),
            awaits_offers: lock(&pair.stock).awaits_offers(),
        })
    }
}

#[derive(Serialize, Deserialize)]
pub struct Findings {
    gaps: Vec<Gap>,
    /// As [`Place::folder`].
    folder: Option<u64>,
    /// Changes when it may have archived a proof of its own.
    archived: usize,
    /// As [`super::proof_files::Stock::awaits_offers`].
    awaits_offers: bool,
}
