//! The active copy's side. Nothing waits for it, and a standby that stays behind raises an alarm.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use documents::Holdings;
use idling::{Branch, rest};
use pool::{Holding, Lack};
use station::state::{Event, TICK};
use station::status::STANDBY;
use tokio::time::{Instant, timeout};

use super::messages::{FileBatch, Item, Receipt, Request, Role, Update};
use super::proof_files::Offered;
use super::{Counting, Pair};
use crate::runner::{StationRunner, lock};

/// An update goes at least this often, which finds a standby that has restarted.
pub const UPDATE_EVERY: Duration = Duration::from_secs(2);
/// The copies compare their documents at least this often, in case the standby can't call.
const SHARE_EVERY: Duration = Duration::from_secs(5);
const OFFER_EVERY: Duration = Duration::from_mins(5);
pub const PIECE_BYTES: u64 = 1 << 20;
/// Longer than a standby takes to restart.
pub const ALARM_AFTER: Duration = Duration::from_secs(15);

impl Pair {
    /// The alarm about its standby, unless a pool sees the cause for itself.
    pub fn alarm_in_pool(&self) -> Option<String> {
        match self.lack(Counting::After(ALARM_AFTER)) {
            Some(lack) => (lack.needs_help()).then(|| format!("it has no standby: {lack}")),
            None => lock(&self.remark).clone(),
        }
    }

    /// Why the two have been out of step for some time, given what the other has lacked for that long.
    fn trouble(&self, lack: Option<&Lack>, own: &Holdings) -> Option<String> {
        let address = self.address();
        let awaited = self.awaited(own);
        let mut ahead = lock(&self.ahead);
        ahead.take_if(|it| own.knows(&it.1) || awaited.is_none());
        *ahead = ahead.take().or(awaited.map(|it| (Instant::now(), it)));
        let lack = match (lack, &*ahead) {
            (Some(lack), _) => lack.text.clone(),
            (_, Some((since, id))) if since.elapsed() >= ALARM_AFTER => {
                let name = &id.name;
                return Some(format!(
                    "the copy at {address} can't pass on {name}: mend its link to this one"
                ));
            }
            _ if self.is_other_cut_off.load(Relaxed) => {
                format!("the copy at {address} doesn't reach the registry")
            }
            _ => return self.remark_on_first_files(),
        };
        Some(format!("it has no standby: {lack}"))
    }

    fn remark_on_first_files(&self) -> Option<String> {
        let theirs = (self.heard.borrow().as_ref()).and_then(|it| it.replaced.clone());
        let theirs = theirs.map(|it| (it, format!("the copy at {}", self.address())));
        let own = lock(&self.replaced).clone();
        let (file, copy) = own.map(|it| (it, "this copy".into())).or(theirs)?;
        Some(format!(
            "{copy} began with another {file}, which is now in its kept/replaced: \
             deliver that if it is the right one, and otherwise remove it"
        ))
    }

    async fn update(&self, number: (u64, u64), is_whole: bool) -> Result<Receipt> {
        let mut entries = None;
        self.outbox.send_if_modified(|(record, unsent)| {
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
        let receipt: Receipt = self.call(Request::Update(update)).await?;
        self.is_other_cut_off.store(!receipt.is_in_touch, Relaxed);
        Ok(receipt)
    }
}

impl StationRunner {
    pub(in crate::runner) async fn keep_shipping(self: &Arc<Self>) -> Infallible {
        let Some(pair) = &self.pair else {
            return pending().await;
        };
        tokio::select! {
            biased;
            never = self.keep_following(pair).if_woken() => never,
            never = self.ship_in_each_role(pair).if_woken() => never,
            never = self.leave_when_unnamed(pair).if_woken() => never,
            never = self.keep_homes_saved().if_woken() => never,
        }
    }

    async fn ship_in_each_role(self: &Arc<Self>, pair: &Pair) -> Infallible {
        let (mut roles, mut partner) = (pair.role.subscribe(), pair.partner());
        loop {
            if std::mem::replace(&mut partner, pair.partner()) != partner {
                pair.heard.send_replace(None);
                pair.is_other_cut_off.store(false, Relaxed);
            }
            *lock(&pair.shortfall) = Default::default();
            lock(&pair.remark).take();
            lock(&pair.offered).clear();
            lock(&pair.ahead).take();
            let role = *roles.borrow_and_update();
            let Role::Active { incarnation, token } = role else {
                let watch = async {
                    loop {
                        if self.status.borrow().waiting.is_some() {
                            self.check_updates(pair);
                        }
                        let now = self.now();
                        let is_late = |it| now.steady > it + 2 * UPDATE_EVERY;
                        if lock(&pair.updated_at).is_none_or(is_late) {
                            self.meter_log.note_apart();
                        }
                        rest(TICK).await;
                    }
                };
                // A waiting copy sets its role anew every second.
                tokio::select! {
                    biased;
                    _ = roles.wait_for(|it| matches!(it, Role::Active { .. })) => {}
                    () = pair.parted_from(&partner) => {}
                    never = watch.if_woken() => return never,
                    never = self.keep_sharing(pair).if_woken() => return never,
                }
                continue;
            };
            if pair.place.iter().any(|it| it.is_alone) {
                self.warn(STANDBY, None);
                _ = roles.changed().await;
                continue;
            }
            let watch = async {
                loop {
                    *lock(&pair.updated_at) = Some(self.now().steady);
                    let lack = pair.lack(Counting::After(ALARM_AFTER));
                    let trouble = pair.trouble(lack.as_ref(), &self.kept.holdings());
                    *lock(&pair.remark) = trouble.clone().filter(|_| lack.is_none());
                    self.warn(STANDBY, trouble);
                    if pair.lacks_update() {
                        self.meter_log.note_apart();
                    }
                    rest(TICK).await;
                }
            };
            tokio::select! {
                biased;
                _ = roles.changed() => {}
                () = pair.parted_from(&partner) => {}
                never = self.ship_record(pair, incarnation).if_woken() => return never,
                never = self.ship_files(pair, FileBatch::Proofs).if_woken() => return never,
                never = self.ship_files(pair, FileBatch::Archive).if_woken() => return never,
                never = self.ship_readings(pair).if_woken() => return never,
                never = self.keep_surveying(pair).if_woken() => return never,
                never = watch.if_woken() => return never,
                never = self.give_way_if_unfit(pair, token).if_woken() => return never,
            }
        }
    }

    /// The documents go first, since a record may refer to them.
    async fn ship_record(self: &Arc<Self>, pair: &Pair, incarnation: u64) -> Infallible {
        let (mut notes, mut holdings) = (pair.outbox.subscribe(), self.kept.watch());
        let (mut is_whole, mut shared_at) = (true, Instant::now());
        loop {
            notes.mark_unchanged();
            holdings.mark_unchanged();
            let has_news = pair.has_news(&self.inlet().shown());
            let count = pair.updates_sent.fetch_add(1, Relaxed) + 1;
            let update = async {
                if is_whole || has_news || shared_at.elapsed() >= SHARE_EVERY {
                    shared_at = Instant::now();
                    self.share(pair).await?;
                }
                pair.update((incarnation, count), is_whole).await
            };
            let Some(Receipt {
                switches,
                points,
                readings,
                ..
            }) = pair.attempt(Holding::Record, update).await
            else {
                is_whole = true;
                continue;
            };
            if let Some(points) = points {
                self.post.send(Event::OthersPoints(points));
            }
            if !switches.is_empty() {
                self.post.send(Event::OthersSwitches(switches));
            }
            if std::mem::take(&mut is_whole) {
                if pair.place.is_some() && readings < self.meter_log.count() {
                    pair.lacks_readings.notify_one();
                }
                pair.proofs.send_replace(());
                pair.archive.send_replace(());
                pair.survey_due.notify_one();
            }
            tokio::select! {
                biased;
                _ = notes.changed() => {}
                _ = holdings.changed() => {}
                () = rest(UPDATE_EVERY) => {}
            }
        }
    }

    /// For a standby that has come back on an old or empty disk.
    async fn ship_readings(&self, pair: &Pair) -> Infallible {
        loop {
            pair.lacks_readings.notified().await;
            let send = || pair.call::<()>(Request::Readings(self.meter_log.history()));
            while pair.attempt(Holding::Readings, send()).await.is_none() {}
        }
    }

    async fn ship_files(self: &Arc<Self>, pair: &Pair, batch: FileBatch) -> Infallible {
        let mut changes = match batch {
            FileBatch::Proofs => pair.proofs.subscribe(),
            FileBatch::Archive => pair.archive.subscribe(),
        };
        let mut offered = Offered::default();
        loop {
            changes.mark_unchanged();
            if pair
                .attempt(batch.holding(), self.supply(pair, batch, &mut offered))
                .await
                .is_some()
            {
                _ = timeout(OFFER_EVERY, changes.changed()).await;
            }
        }
    }

    /// Returns once neither copy lacks anything.
    async fn supply(
        self: &Arc<Self>,
        pair: &Pair,
        batch: FileBatch,
        offered: &mut Offered,
    ) -> Result<()> {
        let other = pair.partner().context("the pool has yet to choose one")?;
        let _names = match batch {
            FileBatch::Proofs => None,
            FileBatch::Archive => Some(pair.names.lock().await),
        };
        let mut last_round = None;
        loop {
            let began = Instant::now();
            let owed = match batch {
                FileBatch::Proofs => Vec::new(),
                FileBatch::Archive => self.compare_archives(pair, &other).await?,
            };
            let mut own = std::mem::take(offered);
            let (items, own) = self
                .blocking(move |it| (it.list(batch, &mut own), own))
                .await;
            *offered = own;
            let items = items?;
            if batch == FileBatch::Proofs {
                let proofs = items.iter().filter(|it| !it.is_pack);
                *lock(&pair.offered) = proofs.map(|it| it.name.clone()).collect();
            }
            let is_for_good = batch == FileBatch::Archive && self.config.keeps_every_proof();
            let offer = Request::Offer(batch, items, is_for_good);
            let lacking: Vec<Item> = pair.call(offer).await?;
            if lacking.is_empty() && owed.is_empty() {
                return Ok(());
            }
            for item in lacking {
                for offset in (0..item.length).step_by(PIECE_BYTES as usize) {
                    let (own, span) = (item.clone(), offset..item.length.min(offset + PIECE_BYTES));
                    let read = move |it: &Self| match it.read_piece(&own, span) {
                        // A later summary has taken its place.
                        Err(_) if batch == FileBatch::Proofs && !it.has(&own)? => Ok(None),
                        bytes => bytes.map(Some),
                    };
                    let Some(bytes) = self.blocking(read).await? else {
                        break;
                    };
                    let piece = Request::Piece(item.clone(), offset, bytes.into());
                    pair.call::<()>(piece).await?;
                }
                lock(&pair.shortfall).note_progress(batch.holding());
            }
            for proof in owed {
                self.collect(pair, &other, proof).await?;
                pair.collected.notify_one();
                lock(&pair.shortfall).note_progress(batch.holding());
            }
            // Each round brings again whatever the one before brought damaged.
            if let Some(then) = last_round
                .replace(began)
                .filter(|_| batch == FileBatch::Proofs)
            {
                lock(&pair.shortfall).note_round(Holding::Proofs, then);
            }
        }
    }
}
