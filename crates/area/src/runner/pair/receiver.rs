//! Answers the other copy.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use serde::Serialize;
use station::inputs::AGEING;
use station::record::Entry;
use station::state::Event;
use station::status::{FALLBACK, STANDBY};
use tokio::time::Instant;

use super::handover::PRESSING_AFTER;
use super::messages::{CopyStatus, Origin, Receipt, Request, Role, Update};
use super::sender::ALARM_AFTER;
use super::{Counting, Pair, RECENT};
use crate::runner::{StationRunner, lock};

/// An update is under way for about this long.
const MOMENT: Duration = Duration::from_millis(500);
/// How far a standby may be behind a busy feed, and still be handed the area.
const MOST_BEHIND: Duration = Duration::from_secs(10);

fn encode<T: Serialize>(reply: Result<T>) -> Bytes {
    let bytes = postcard::to_stdvec(&reply.map_err(|it| format!("{it:#}")));
    bytes.expect("it is plain data").into()
}

impl Pair {
    pub fn is_waiting(&self) -> bool {
        matches!(*self.role.borrow(), Role::Waiting { .. })
    }

    /// Whether the other copy has sent it.
    pub fn has_proof_of(&self, summary: summary::Digest) -> bool {
        lock(&self.stock).has(summary)
    }

    /// Gives the incarnation that it waits behind.
    pub(super) fn check_waiting(&self) -> Result<u64> {
        match *self.role.borrow() {
            Role::Waiting { behind } => Ok(behind),
            Role::Unknown => bail!("it has not reached the registry"),
            Role::Active { incarnation, .. } => bail!("it runs on as incarnation {incarnation}"),
        }
    }

    fn has_answer_within(&self, time: Duration) -> bool {
        lock(&self.answered_at).is_some_and(|it| it.elapsed() < time)
    }
}

impl StationRunner {
    /// Answers a request of the other copy's, or of [`super::hand_over`]'s.
    pub async fn answer(self: &Arc<Self>, request: Bytes) -> Bytes {
        let request = postcard::from_bytes::<(Origin, Request)>(&request);
        let (Some(pair), Ok((origin, request))) = (self.pair.clone(), request) else {
            return encode::<()>(Err(anyhow!("it can't read this version's requests")));
        };
        if self.has_left() {
            return encode::<()>(Err(anyhow!("it is being removed")));
        }
        self.pool_place()
            .inspect(|it| it.hear(origin.homes.clone()));
        pair.note_caller(&origin);
        match request {
            // A copy that has been displaced unawares must not make this one drop or rename proofs.
            Request::Compare(_) | Request::Offer(..) | Request::Piece(..)
                if !pair.is_partner(&origin) =>
            {
                encode::<()>(Err(anyhow!("it follows another copy")))
            }
            Request::Ask => encode(Ok(self.copy_status(&pair, Counting::AlsoLasting(MOMENT)))),
            Request::Look(waited) => {
                pair.expect_handover(waited.is_none());
                let counting = match waited.filter(|it| *it >= PRESSING_AFTER) {
                    Some(waited) => Counting::AsOf(Instant::now() - waited.min(MOST_BEHIND)),
                    None => Counting::AlsoLasting(MOMENT),
                };
                self.catch_up(&pair).await;
                let unheard = self.survey_for_handover(&pair).await.err();
                let mut status = self.copy_status(&pair, counting);
                status.lag = status.lag.or(unheard.map(|it| format!("{it:#}")));
                status.unshared = pair.unshared(&self.inlet().shown());
                if status.lag.is_none() {
                    lock(&pair.looks).note_ready();
                }
                encode(Ok(status))
            }
            Request::GiveWay(tokens, keeps) => encode(pair.check_waiting().map(|_| {
                *lock(&pair.keeps) = keeps;
                *lock(&pair.given) = Some((Instant::now(), tokens));
                pair.was_given_way.notify_one();
            })),
            Request::Update(update) => {
                pair.updates_taken.fetch_add(1, SeqCst);
                encode(self.blocking(move |it| it.take_update(&pair, update)).await)
            }
            Request::OutputsLock(offer) => encode(self.take_share(&pair, &origin, offer).await),
            Request::Has(ids) => encode(Ok(
                pair.is_standby_of(&origin) && self.has_synced(&pair, &ids)
            )),
            Request::Survey(theirs) => encode(
                self.blocking(move |it| it.take_survey(&pair, &theirs))
                    .await,
            ),
            Request::Pages(digest, sound) => {
                encode(self.blocking(move |it| it.pages_but(digest, &sound)).await)
            }
            Request::Readings(history) => {
                self.meter_log.merge(history);
                let saved = self.on_disk(|it| it.meter_log.save()).await;
                encode(saved.map_err(anyhow::Error::msg))
            }
            Request::Relieve(legacy) => encode(self.relieve(&origin, legacy).await),
            Request::Fates(names) => encode(self.tell_fates(&pair, names).await),
            Request::Judge(id) => encode(self.answer_relayed(&pair, &id).await),
            Request::Compare(all) => encode(
                self.blocking(move |it| it.take_catalogue(&pair, &all))
                    .await,
            ),
            Request::Describe(wanted) => {
                encode(self.blocking(move |it| it.describe(&wanted)).await)
            }
            Request::Read(item, span) => {
                encode(self.blocking(move |it| it.read_piece(&item, span)).await)
            }
            // It would remove the earliest, and be sent them again.
            Request::Offer(_, _, true) if self.config.archive_bytes.is_some() => {
                encode::<()>(Err(anyhow!("its config has no archive")))
            }
            Request::Offer(batch, items, _) => encode(
                self.blocking(move |it| it.take_offer(&pair, batch, items))
                    .await,
            ),
            Request::Piece(item, offset, bytes) => encode(
                self.on_disk(move |it| it.take_piece(&pair, &item, offset, &bytes))
                    .await,
            ),
        }
    }

    /// A standby may start with none, and must not then keep the area from a copy that has them.
    pub(in crate::runner) fn has_inputs(&self) -> bool {
        self.revision
            .borrow()
            .files
            .contains_key(grid::AreaFiles::SETTINGS)
    }

    /// The folder is only polled, and a document that came a moment ago may end the summary.
    /// It doesn't wait long, since a disk that hangs is a reason to hand over.
    pub(in crate::runner) async fn catch_up(self: &Arc<Self>, pair: &Pair) {
        let catch_up = async {
            self.take_in().await;
            if matches!(*pair.role.borrow(), Role::Active { .. }) {
                let own = self.ask(|it| it.revision().highest()).await.into_iter();
                let own = BTreeMap::from_iter(own.map(|it| (it.0, it.1.to_string())));
                _ = self
                    .status
                    .subscribe()
                    .wait_for(|it| it.revisions == own)
                    .await;
            }
        };
        _ = tokio::time::timeout(2 * MOMENT, catch_up).await;
    }

    /// A file or a fault that came a moment ago counts too.
    async fn survey_for_handover(self: &Arc<Self>, pair: &Pair) -> Result<()> {
        if matches!(*pair.role.borrow(), Role::Active { .. }) {
            let answer = tokio::time::timeout(RECENT, self.survey(pair)).await;
            answer.map_err(|_| anyhow!("it doesn't say what it has"))??;
        }
        Ok(())
    }

    fn copy_status(&self, pair: &Pair, counting: Counting) -> CopyStatus {
        let (status, role) = (self.status.borrow().clone(), *pair.role.borrow());
        let proved = pair.outbox.borrow().0.proved.as_ref().map(|it| it.digest);
        CopyStatus {
            role,
            peer: pair.partner(),
            is_candidate: self.has_inputs()
                && pair.is_named()
                && pair.is_waiting()
                && pair.has_answer_within(RECENT),
            freshness: pair.freshness(),
            time: self.horizon.borrow().clock.time(self.now()),
            lag: (pair.lack(counting).map(|it| it.text))
                .or_else(|| pair.lack_of_noted(&self.inlet().shown())),
            unshared: Vec::new(),
            named: status.incarnation,
            saved_in: status.saved.as_ref().map(|it| it.cycle),
            proved: proved.filter(|it| !pair.is_waiting() || pair.has_proof_of(*it)),
            is_outrun: lock(&pair.looks).is_outrun(),
            trouble: status.own_trouble(),
            is_stopped: status
                .refused
                .keys()
                .any(|it| !AGEING.contains(&&**it) && it != FALLBACK),
        }
    }

    /// A waiting copy is no standby until the active one has sent it inputs, or once that sends nothing.
    pub(in crate::runner) fn check_updates(&self, pair: &Pair) {
        let is_recent =
            lock(&pair.updated_at).is_some_and(|it| self.now().steady <= it + ALARM_AFTER);
        let text = || "the active copy doesn't keep this one up to date".into();
        self.warn(STANDBY, (!is_recent || !self.has_inputs()).then(text));
    }

    /// It blocks.
    fn take_update(&self, pair: &Pair, update: Update) -> Result<Receipt> {
        let (mut last, (incarnation, count)) = (lock(&pair.mirror), update.number);
        let behind = pair.check_waiting()?;
        ensure!(incarnation >= behind, "incarnation {behind} has taken over");
        let is_next = match update.is_whole {
            true => incarnation != last.0 || count > last.1,
            false => update.number == (last.0, last.1 + 1),
        };
        ensure!(is_next, "it has missed an update");
        ensure!(self.step(|it| it.is_waiting()), "it is about to take over");
        let afresh = update.is_whole.then_some(Entry::Afresh).into_iter();
        // The step below takes it, so no other need be woken.
        _ = (self.post.0).send(Event::Mirrored(afresh.chain(update.entries).collect()));
        (*last, *lock(&pair.updated_at)) = (update.number, Some(self.now().steady));
        let (switches, points) = self.step(|it| (it.own_switches(), it.points_ahead()));
        self.check_updates(pair);
        Ok(Receipt {
            is_in_touch: pair.has_answer_within(ALARM_AFTER),
            switches,
            points,
            readings: self.meter_log.count(),
        })
    }
}
