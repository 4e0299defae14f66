//! The active copy's side. Nothing waits for it, and a standby that stays behind raises an alarm.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::{Instant, sleep, timeout};

use super::Pair;
use super::messages::{Item, Lot, RECORD, Receipt, Request, Role, Update};
use crate::station::inputs::TIE_SWITCHES;
use crate::station::state::{Event, TICK};
use crate::station::{Current, Station, lock};
use crate::status::STANDBY;

/// An update goes at least this often, which finds a standby that has restarted.
const UPDATE_EVERY: Duration = Duration::from_secs(2);
const OFFER_EVERY: Duration = Duration::from_mins(5);
pub const PIECE_BYTES: u64 = 1 << 20;
/// Longer than a standby takes to restart.
pub const ALARM_AFTER: Duration = Duration::from_secs(15);

impl Pair {
    /// Why the standby has lacked something for at least that long.
    pub fn lag(&self, least: Duration) -> Option<String> {
        let lags = lock(&self.lags);
        let lasting = lags.iter().filter(|it| it.1.0.elapsed() >= least);
        let (what, (_, cause)) = lasting.min_by_key(|it| *it.0 != RECORD)?;
        let address = &self.other.address;
        Some(format!(
            "the copy at {address} lacks its newest {what}: {cause}"
        ))
    }

    /// Whether an update has failed, or is slow.
    pub(super) fn lacks_update(&self) -> bool {
        (lock(&self.lags).get(RECORD)).is_some_and(|it| it.0.elapsed() > TICK)
    }

    /// Why the two have been out of step for some time.
    fn trouble(&self) -> Option<String> {
        let address = &self.other.address;
        let ahead = lock(&self.ahead).clone();
        let lack = match (self.lag(ALARM_AFTER), ahead) {
            (Some(lag), _) => lag,
            (_, Some((since, name))) if since.elapsed() >= ALARM_AFTER => {
                return Some(format!(
                    "the copy at {address} has another {name}: deliver it to both, or hand over"
                ));
            }
            _ if self.is_other_cut_off.load(Relaxed) => {
                format!("the copy at {address} doesn't reach the registry")
            }
            _ => return None,
        };
        Some(format!("it has no standby: {lack}"))
    }

    /// Makes one try at sending something. After a failure, it pauses.
    async fn attempt<T>(
        &self,
        what: &'static str,
        send: impl Future<Output = Result<T>>,
    ) -> Option<T> {
        let slow = || (Instant::now(), "it is slow, or doesn't answer".into());
        let since = lock(&self.lags).entry(what).or_insert_with(slow).0;
        match send.await {
            Ok(done) => {
                lock(&self.lags).remove(what);
                return Some(done);
            }
            Err(cause) => lock(&self.lags).insert(what, (since, format!("{cause:#}"))),
        };
        sleep(TICK).await;
        None
    }
}

impl Station {
    pub(in crate::station) async fn keep_shipping(self: &Arc<Self>) -> Infallible {
        let Some(pair) = &self.pair else {
            return pending().await;
        };
        let mut roles = pair.role.subscribe();
        loop {
            lock(&pair.lags).clear();
            lock(&pair.ahead).take();
            let role = *roles.borrow_and_update();
            let Role::Active { incarnation, token } = role else {
                if self.status.borrow().waiting.is_some() {
                    self.check_updates(pair);
                }
                let now = self.now();
                if lock(&pair.updated_at).is_none_or(|it| now.steady > it + 2 * UPDATE_EVERY) {
                    self.meter_log.note_apart();
                }
                _ = timeout(TICK, roles.changed()).await;
                continue;
            };
            let watch = async {
                loop {
                    *lock(&pair.updated_at) = Some(self.now().steady);
                    self.warn(STANDBY, pair.trouble());
                    if pair.lacks_update() {
                        self.meter_log.note_apart();
                    }
                    sleep(TICK).await;
                }
            };
            tokio::select! {
                biased;
                _ = roles.changed() => {}
                never = self.ship_record(pair, incarnation) => return never,
                never = self.ship_files(pair, Lot::Proofs) => return never,
                never = self.ship_files(pair, Lot::Archive) => return never,
                never = watch => return never,
                never = self.give_way_if_unfit(pair, token) => return never,
            }
        }
    }

    async fn ship_record(self: &Arc<Self>, pair: &Pair, incarnation: u64) -> Infallible {
        let (mut notes, mut revisions) = (pair.outbox.subscribe(), self.revision.subscribe());
        let (mut sent, mut count) = (None, 0);
        loop {
            notes.mark_unchanged();
            revisions.mark_unchanged();
            count += 1;
            let is_whole = sent.is_none();
            let update = self.update(pair, (incarnation, count), sent);
            sent = pair.attempt(RECORD, update).await;
            if sent.is_none() {
                continue;
            }
            if is_whole {
                pair.proofs.send_replace(());
                pair.archive.send_replace(());
            }
            tokio::select! {
                biased;
                _ = notes.changed() => {}
                _ = revisions.changed() => {}
                () = sleep(UPDATE_EVERY) => {}
            }
        }
    }

    /// Takes the revision that the standby is known to have, and gives the one that it then has.
    pub(in crate::station) async fn update(
        self: &Arc<Self>,
        pair: &Pair,
        number: (u64, u64),
        before: Option<Current>,
    ) -> Result<Current> {
        let is_whole = before.is_none();
        let (revision, mut entries) = (self.revision.borrow().clone(), None);
        pair.outbox.send_if_modified(|(record, unsent)| {
            let unsent = unsent.replace(Vec::new());
            entries = is_whole.then(|| record.entries()).or(unsent);
            false
        });
        let mut entries = entries.context("it has fallen far behind")?;
        entries.retain(|it| !it.is_local());
        let update = Update {
            number,
            is_whole,
            entries,
        };
        let receipt: Receipt = pair.other.call(Request::Update(update)).await?;
        pair.is_other_cut_off.store(!receipt.is_in_touch, Relaxed);
        if receipt.other_file.as_deref() != Some(TIE_SWITCHES) {
            self.post.send(Event::NoOtherSwitches);
        }
        let mut ahead = lock(&pair.ahead);
        let since = ahead.take().map_or_else(Instant::now, |it| it.0);
        *ahead = receipt.other_file.map(|it| (since, it));
        Ok(revision)
    }

    async fn ship_files(self: &Arc<Self>, pair: &Pair, lot: Lot) -> Infallible {
        let mut changes = match lot {
            Lot::Proofs => pair.proofs.subscribe(),
            Lot::Archive => pair.archive.subscribe(),
        };
        loop {
            changes.mark_unchanged();
            if pair
                .attempt(lot.name(), self.supply(pair, lot))
                .await
                .is_some()
            {
                _ = timeout(OFFER_EVERY, changes.changed()).await;
            }
        }
    }

    /// Returns once neither copy lacks anything.
    async fn supply(self: &Arc<Self>, pair: &Pair, lot: Lot) -> Result<()> {
        let _names = match lot {
            Lot::Proofs => None,
            Lot::Archive => Some(pair.names.lock().await),
        };
        loop {
            let owed = match lot {
                Lot::Proofs => Vec::new(),
                Lot::Archive => self.compare_archives(pair).await?,
            };
            let items = self.blocking(move |station| station.list(lot)).await?;
            let lacking: Vec<Item> = pair.other.call(Request::Offer(lot, items)).await?;
            if lacking.is_empty() && owed.is_empty() {
                return Ok(());
            }
            for item in lacking {
                for offset in (0..item.length).step_by(PIECE_BYTES as usize) {
                    let (own, span) = (item.clone(), offset..item.length.min(offset + PIECE_BYTES));
                    let bytes = self.blocking(move |it| it.read_piece(&own, span)).await?;
                    let piece = Request::Piece(item.clone(), offset, bytes.into());
                    pair.other.call::<()>(piece).await?;
                }
            }
            for proof in owed {
                self.collect(pair, proof).await?;
                pair.collected.notify_one();
            }
        }
    }
}
