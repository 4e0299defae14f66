//! The active copy's side. Nothing waits for it, and a standby that stays behind raises an alarm.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use summary::Digest;
use tokio::time::{Instant, sleep, timeout};

use super::Pair;
use super::messages::{Item, Lot, RECORD, Receipt, Request, Role, Update};
use crate::station::inputs::{AGEING, METER, TIE_SWITCHES};
use crate::station::meter_files::Ages;
use crate::station::record::Entry;
use crate::station::state::{Event, State, TICK};
use crate::station::{Revision, Station, lock};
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
                        self.post.send(Event::Received(None));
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
        before: Option<Revision>,
    ) -> Result<Revision> {
        let is_whole = before.is_none();
        // Either clock may have jumped since the last file. The answer's delay can only make one seem older.
        let (mut revision, mut clock, mut deliveries, mut began) =
            (self.revision.borrow().clone(), None, BTreeMap::new(), None);
        if !before.iter().any(|it| Arc::ptr_eq(it, &revision)) {
            // Only then has it dated every file that it vouches for.
            self.until(State::has_dated_as_active).await;
            let other = pair.other.ask().await?;
            (revision, deliveries, began) = self
                .ask(|it| (it.revision(), it.deliveries(), it.pair_began()))
                .await;
            clock = Some(other.clock);
        }
        let (mut entries, mut refusals) = Default::default();
        pair.outbox.send_if_modified(|(record, unsent)| {
            let unsent = unsent.replace(Vec::new());
            entries = is_whole.then(|| record.entries()).or(unsent);
            refusals = record.refusals.clone();
            false
        });
        let mut entries = entries.context("it has fallen far behind")?;
        entries.retain(|it| !it.is_local());
        if clock.is_some() || entries.iter().any(|it| matches!(it, Entry::Refusals(_))) {
            for (name, cause) in &revision.refused {
                if !AGEING.contains(&&**name)
                    && name != inbox::WHOLE_FOLDER
                    && self.can_read(name.clone()).await
                {
                    let stands = revision.files.get(name).map(|it| Digest::of(&it.bytes));
                    refusals.insert(name.clone(), (cause.clone(), stands));
                }
            }
            entries.push(Entry::Refusals(refusals));
        }
        let before = before.filter(|it| it.value.is_ok());
        let describe = |name: &String, file: &inbox::File, clock: SystemTime| {
            let old = before.as_ref().and_then(|it| it.files.get(name));
            let came = (clock - self.age(&revision, name)).max(SystemTime::UNIX_EPOCH);
            let bytes = || {
                old.is_none_or(|it| it.bytes != file.bytes)
                    .then(|| file.bytes.to_vec().into())
            };
            (name.clone(), (old != Some(file)).then(|| (came, bytes())))
        };
        let files = revision.in_force().zip(clock).map(|((files, _), clock)| {
            (files.iter().map(|(name, file)| describe(name, file, clock))).collect()
        });
        let update = Update {
            number,
            is_whole,
            entries,
            files,
            deliveries,
            began,
        };
        let receipt: Receipt = pair.other.call(Request::Update(update)).await?;
        pair.is_other_cut_off.store(!receipt.is_in_touch, Relaxed);
        self.post.send(Event::Received(Some(receipt.held)));
        if receipt.other_file.as_deref() != Some(TIE_SWITCHES) {
            self.post.send(Event::NoOtherSwitches);
        }
        let mut ahead = lock(&pair.ahead);
        let since = ahead.take().map_or_else(Instant::now, |it| it.0);
        *ahead = receipt.other_file.map(|it| (since, it));
        Ok(revision)
    }

    /// A file that is missing or unreadable is this machine's fault, and says nothing of the standby's.
    async fn can_read(self: &Arc<Self>, name: String) -> bool {
        self.blocking(move |it| it.folder.can_read(&name)).await
    }

    fn age(&self, revision: &Revision, name: &str) -> Duration {
        let (now, delivered) = (self.now(), revision.files[name].delivered);
        let clock = self.horizon.borrow().clock;
        let restored = (name == METER).then(|| Ages(clock, now).if_restored(revision));
        let own = match revision.value.iter().find_map(|it| it.sightings.get(name)) {
            Some(sighting) => clock.age(sighting, now),
            None => now.files.duration_since(delivered).unwrap_or_default(),
        };
        own.max(restored.flatten().unwrap_or_default().unsigned_abs())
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
