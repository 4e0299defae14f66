//! Two copies of an area. The active one ships its journal and proofs to the one that waits, and each gives
//! the other its documents. A takeover is then no more than a restart on a disk that may be a little old.
//!
//! Only the registry makes a copy active. Nothing that is lost or late on this link can make an output
//! unsafe: it only lengthens a gap. See `journal/standby.md`.

mod archives;
mod confirm;
mod first;
mod handover;
mod joining;
mod lacks;
mod last_summary;
mod leaving;
mod manifest;
mod mending;
mod messages;
#[cfg(test)]
mod model;
mod names;
mod place;
mod proof_files;
mod receiver;
mod refusal;
mod sender;
mod settling;
mod sharing;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use jiff::Timestamp;
use serde::de::DeserializeOwned;
use station::record::{Entry, Record};
use station::state::Homes;
use summary::Digest;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};

pub use confirm::NoteRequests;
pub use handover::{hand_over, relieve};
pub use lacks::Counting;
use messages::{CopyStatus, Freshness, Origin, Request};
pub use messages::{Remote, Role};
pub use place::{Place, Whereabouts};

use super::lock;

/// How long the other copy gets to say how it stands.
const ANSWER: Duration = Duration::from_millis(700);
/// How long an answer from the registry shows that a copy could take over, and tokens that it was given last.
const RECENT: Duration = Duration::from_secs(4);
/// How long a copy that may be behind leaves the area to the other, once it reaches the registry. It
/// outlasts the registry's 8 s of silence, with its round and the other's next claim.
const HEAD_START: Duration = Duration::from_secs(11);
/// Past this many unsent entries, the whole record is sent instead.
const MOST_UNSENT: usize = 1000;

pub struct Pair {
    /// In a pool, its address counts only until the area has homes.
    other: Remote,
    pub place: Option<Place>,
    pub role: watch::Sender<Role>,
    refusals: refusal::Refusals,
    /// For what a refused copy asks of the registry.
    client: OnceLock<protocol::Client>,
    /// When the registry last answered this copy's wish to run the area.
    answered_at: Mutex<Option<Instant>>,
    /// When the other copy's [`HEAD_START`] ends.
    defers_until: Mutex<Instant>,
    /// The tokens with which the other copy last gave way.
    given: Mutex<Option<(Instant, Vec<u64>)>>,
    /// The summary that it then left to this one.
    pub keeps: Mutex<Option<Digest>>,
    /// The last summary of each quality that this copy has made, until the registry has saved it.
    unsaved: Mutex<Vec<(summary::Quality, station::record::Proved)>>,
    /// Whether the other copy didn't answer when this one last conferred, and had sent it the record of the last incarnation.
    is_heir: AtomicBool,
    /// The writer of the other copy's record, when this one last conferred with it.
    others_writer: AtomicU64,
    /// When this copy last gave way by itself. Two that are both unfit must not take turns fast.
    gave_way_at: Mutex<Option<Instant>>,
    pub was_given_way: Notify,
    looks: Mutex<handover::Looks>,
    /// When this copy last took back rows.
    corrected_at: watch::Sender<Option<Instant>>,
    /// The documents that this copy's last note cites.
    noted: Mutex<Vec<documents::Name>>,
    /// The record, and the entries since the last update, unless those have been given up.
    outbox: watch::Sender<(Record, Option<Vec<Entry>>)>,
    /// Change when there may be more to ship.
    pub proofs: watch::Sender<()>,
    pub archive: watch::Sender<()>,
    lacks_readings: Notify,
    /// A proof has come from the other copy's archive.
    collected: tokio::sync::Notify,
    /// Held while the archive is sent, when no name may pass to another proof.
    names: tokio::sync::Mutex<()>,
    shortfall: Mutex<lacks::Shortfall>,
    survey_due: Notify,
    /// The proofs that its state had at the last offer.
    offered: Mutex<BTreeSet<String>>,
    /// The alarm about a standby that lacks nothing.
    remark: Mutex<Option<String>>,
    /// Why this copy can't go, while it is not named.
    pub stays_for: Mutex<Option<pool::Lack>>,
    /// The proofs in its state that are archived, or that no schedule will name.
    settled: Mutex<BTreeSet<String>>,
    /// Has it settle them all, and not only those of its own making.
    settling_due: Notify,
    /// How many the other copy last said that it had settled.
    others_archived: Mutex<usize>,
    checked: Mutex<mending::Checked>,
    /// How many updates this process has tried to send, and has been sent.
    updates_sent: AtomicU64,
    updates_taken: AtomicU64,
    is_other_cut_off: AtomicBool,
    /// What the other copy last said of its documents.
    heard: watch::Sender<Option<messages::Stock>>,
    /// The same, if it was a reply.
    replied: watch::Sender<Option<messages::Stock>>,
    /// Since when it has had one that this copy lacks.
    ahead: Mutex<Option<(Instant, documents::Id)>>,
    /// As [`messages::Stock::replaced`], of this copy.
    replaced: Mutex<Option<String>>,
    /// When this copy was last active, or last got an update, by the boot clock.
    updated_at: Mutex<Option<Duration>>,
    /// The number of the last update. It is held while one is taken.
    pub mirror: Mutex<(u64, u64)>,
    stock: Mutex<proof_files::Stock>,
}

impl Pair {
    pub fn new(other: Remote, place: Option<Place>, record: &Record) -> Self {
        Self {
            other,
            place,
            role: watch::Sender::new(Role::Unknown),
            refusals: Default::default(),
            client: OnceLock::new(),
            answered_at: Mutex::default(),
            defers_until: Instant::now().into(),
            given: Mutex::default(),
            keeps: Mutex::default(),
            unsaved: Mutex::default(),
            is_heir: false.into(),
            others_writer: 0.into(),
            gave_way_at: Mutex::default(),
            was_given_way: Notify::new(),
            looks: Mutex::default(),
            corrected_at: watch::Sender::default(),
            noted: Mutex::default(),
            outbox: watch::Sender::new((record.clone(), None)),
            proofs: watch::Sender::default(),
            archive: watch::Sender::default(),
            lacks_readings: Notify::new(),
            collected: Default::default(),
            names: Default::default(),
            shortfall: Mutex::default(),
            survey_due: Notify::new(),
            offered: Mutex::default(),
            remark: Mutex::default(),
            stays_for: Mutex::default(),
            settled: Mutex::default(),
            settling_due: Notify::new(),
            others_archived: Mutex::default(),
            checked: Mutex::default(),
            updates_sent: 0.into(),
            updates_taken: 0.into(),
            is_other_cut_off: false.into(),
            heard: watch::Sender::default(),
            replied: watch::Sender::default(),
            ahead: Mutex::default(),
            replaced: Mutex::default(),
            updated_at: Mutex::default(),
            mirror: Mutex::default(),
            stock: Mutex::default(),
        }
    }

    fn first_partner(&self) -> Option<&str> {
        Some(&*self.other.address).filter(|it| !it.is_empty())
    }

    /// Where its other copy is.
    pub fn partner(&self) -> Option<String> {
        match &self.place {
            Some(place) => place.partner(self.first_partner()),
            None => Some(self.other.address.clone()),
        }
    }

    /// The same, for a message.
    fn address(&self) -> String {
        (self.partner()).unwrap_or_else(|| "a second machine".into())
    }

    /// Returns once that is no longer its partner.
    async fn parted_from(&self, partner: &Option<String>) {
        let Some(place) = &self.place else {
            return std::future::pending().await;
        };
        let mut changes = place.whereabouts.subscribe();
        while self.partner() == *partner {
            _ = changes.changed().await;
        }
    }

    fn is_named(&self) -> bool {
        self.place.iter().all(Place::is_named)
    }

    /// A copy outside any pool calls only its partner.
    fn is_partner(&self, origin: &Origin) -> bool {
        let is_same = origin.machine == self.partner() && !origin.is_replaced;
        self.place.is_none() || origin.machine.is_none() || is_same
    }

    /// Whether its word counts for a 200. A caller that has been displaced unawares must get none: this copy
    /// may have been active since, and have named a machine that lacks the document.
    fn is_standby_of(&self, origin: &Origin) -> bool {
        let (Some(place), Some(caller)) = (&self.place, &origin.machine) else {
            return self.is_named();
        };
        let is_named =
            |it: Homes| it.active == *caller && it.standby.as_ref() == Some(&place.machine);
        // One that has just started may not have heard of its own last note.
        self.is_waiting()
            && place.is_named()
            && !origin.is_replaced
            && place.now().homes.is_some_and(is_named)
    }

    async fn call<T: DeserializeOwned>(&self, request: Request) -> Result<T> {
        let partner = self.partner().context("the pool has yet to choose one")?;
        self.call_at(&partner, request).await
    }

    async fn call_at<T: DeserializeOwned>(&self, address: &str, request: Request) -> Result<T> {
        let origin = Origin {
            machine: self.place.as_ref().map(|it| it.machine.clone()),
            homes: self.place.as_ref().and_then(|it| it.now().homes),
            is_replaced: self.place.iter().any(Place::is_replaced),
            is_refused: self.is_refused(),
        };
        let way = self.way_to(address, &request);
        way.call_from(origin, request).await
    }

    async fn ask(&self) -> Result<CopyStatus> {
        self.call(Request::Ask).await
    }

    pub fn take_over(&self, incarnation: u64, token: u64, now: Timestamp) {
        (self.place.as_ref()).inspect(|it| it.take_over(self.first_partner(), now));
        self.role.send_replace(Role::Active { incarnation, token });
        lock(&self.keeps).take();
        lock(&self.unsaved).clear();
    }

    /// Takes the `entries` that have led to `record`. It waits for nothing.
    pub fn note(&self, entries: &[Entry], record: &Record) {
        self.outbox.send_modify(|(own, unsent)| {
            *own = record.clone();
            unsent.take_if(|it| it.len() > MOST_UNSENT);
            if let Some(unsent) = unsent {
                unsent.extend_from_slice(entries);
            }
        });
    }

    pub fn others_writer(&self) -> u64 {
        self.others_writer.load(Relaxed)
    }

    fn freshness(&self) -> Freshness {
        let record = &self.outbox.borrow().0;
        let cycle = record.orders.last().map_or(0, |it| it.cycle);
        (
            record.writer,
            cycle,
            record.quota,
            [record.active, record.until],
        )
    }

    /// As [`agent::Site::confer`]. A copy that comes back on an old or empty disk lets the other go first.
    pub async fn confer(
        &self,
        previous: u64,
        mut tokens: Vec<u64>,
        has_inputs: bool,
        has_missed_input: bool,
    ) -> Result<Vec<u64>, &'static str> {
        let now = Instant::now();
        self.refusals.own.store(false, Relaxed);
        self.is_heir.store(false, Relaxed);
        let before = lock(&self.answered_at).replace(now);
        if previous > 0 && before.is_none_or(|it| now > it + RECENT) {
            *lock(&self.defers_until) = now + HEAD_START;
        }
        self.role.send_replace(Role::Waiting { behind: previous });
        if let Some(place) = &self.place {
            place.stand_by();
            if !place.may_claim() {
                return Err("other machines have this area");
            }
        }
        if !has_inputs {
            return Err("its folder has no area.toml");
        }
        if let Some((_, given)) = lock(&self.given).take_if(|it| it.0.elapsed() < RECENT) {
            return Ok(given);
        }
        let other = timeout(ANSWER, self.ask()).await;
        let is_early = now < *lock(&self.defers_until);
        let (has_last_record, is_foreign) = {
            let record = &self.outbox.borrow().0;
            (
                record.writer == previous && !has_missed_input,
                record.is_foreign,
            )
        };
        let was_last = has_last_record && !is_foreign;
        let Ok(Ok(other)) = other else {
            self.is_heir.store(has_last_record && is_foreign, Relaxed);
            return match (was_last, is_early) {
                (true, _) => Ok(tokens),
                (false, true) => {
                    Err("the other copy may have the newer state, and has yet to answer")
                }
                (false, false) => Ok(Vec::new()),
            };
        };
        self.others_writer.store(other.freshness.0, Relaxed);
        let order = other.freshness.cmp(&self.freshness());
        // An input need leave no trace in the record, so a tie doesn't clear a restored disk.
        let is_in_doubt = order.is_eq() && !was_last && !matches!(other.role, Role::Active { .. });
        let gives_way = match other.is_candidate {
            true => order.is_gt() || is_in_doubt && is_early && !tokens.is_empty(),
            false => order.is_gt() && is_early,
        };
        if gives_way {
            if other.is_candidate && !tokens.is_empty() {
                _ = timeout(ANSWER, self.call::<()>(Request::GiveWay(tokens, None))).await;
            }
            return Err("the other copy has the newer state");
        }
        if is_in_doubt {
            return Ok(Vec::new());
        }
        *lock(&self.defers_until) = now;
        // This disk may be a clone of the active copy's.
        tokens.retain(|own| !matches!(other.role, Role::Active { token, .. } if token == *own));
        Ok(tokens)
    }
}
