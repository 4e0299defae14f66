//! Reads of the ledger, the archive and summaries.

use std::time::Duration;

use futures::future::try_join_all;
use ledger::{AreaView, Frozen, Ledger, Overview, Record, Rule, Shelf};
use protocol::calls::{
    Fetch, ListRevocations, MAX_FETCH, Payloads, Ping, ReadFrozen, Revocations, Watch, WatchFleet,
    With,
};
use protocol::{Error, Health, Role, Span};
use summary::{Schedule, Share, Summary};
use tokio::time::{Instant, timeout};

use super::Visit;
use crate::Missing;
use crate::consensus::Topic;

pub(super) const MAX_WAIT: Duration = Duration::from_mins(1);

impl Visit<'_> {
    pub async fn ping(
        self,
        With(_, alarms): With<Ping, Option<Vec<String>>>,
    ) -> Result<Health, Error> {
        self.check_certificate()?;
        let identity = &self.caller.identity;
        // `status` asks with a scheduler's certificate too, perhaps because that has died.
        let is_alive =
            alarms.is_some() && identity.role == Role::Scheduler && self.is_vouched_for();
        let scheduler = is_alive.then_some(&*identity.name);
        let schedulers = self.replica.peek(|ledger| {
            let last = ledger.last_ended().and_then(|it| it.schedule.as_ref());
            (self.service.schedulers).alive(scheduler, last)
        });
        if let Some((scheduler, alarms)) = scheduler.zip(alarms) {
            self.service.schedulers.set_alarms(scheduler, alarms);
        }
        let alarms = self.reads_all().then(|| self.service.schedulers.alarms());
        let mut ending = match identity.role {
            Role::Area => Vec::from_iter(self.replica.vitals.endings.of(identity)),
            _ => self.replica.vitals.endings.list(),
        };
        ending.retain(|(holder, _)| self.may_know_of(holder));
        let ending = ending.into_iter().map(|(who, end)| (who.to_string(), end));
        let now = (self.replica.clock.own)();
        let mut health = self.replica.health();
        health.store_alarms.retain(|_| self.reads_all());
        Ok(Health {
            schedulers,
            scheduler_alarms: alarms.unwrap_or_default(),
            certificates_ending: ending.collect(),
            now,
            ping_gap_ms: self.ping_gap_ms(),
            time_is_doubtful: self.replica.clock.is_doubtful(),
            stamps_ahead_s: self
                .replica
                .clock
                .agreed()
                .duration_since(now)
                .as_secs_f64(),
            ..health
        })
    }

    /// Any caller may have these, since a client needs them before it can trust a replica.
    pub async fn list_revocations(
        self,
        With(_, renews): With<ListRevocations, bool>,
    ) -> Result<Revocations, Error> {
        if renews {
            self.replica.vitals.endings.note_renewer(self.caller);
        }
        let notices = self.replica.revoked.notices();
        let health = Some(self.replica.vitals.health_with_every_address());
        Ok(Revocations { notices, health })
    }

    pub async fn watch(self, call: Watch) -> Result<AreaView, Error> {
        let area = &call.area;
        let check = |ledger: &Ledger| self.check_reads(ledger, area);
        self.wait(check, Topic::Area(area), call.after, call.wait_ms)
            .await?;
        self.peek(|ledger| {
            check(ledger)?;
            let mut view = ledger.view(area).ok_or_else(not_begun)?;
            // An area would wait for such a schedule, and verify no new one meanwhile.
            let is_near = |&cycle: &u64| cycle >= ledger.horizon().extent.due;
            (view.owed).retain(|it| is_near(it) || self.replica.keeper.are_stores_well());
            self.withhold_from_cycles(&mut view.last_ended);
            Ok(view)
        })
    }

    pub async fn watch_fleet(self, call: WatchFleet) -> Result<Overview, Error> {
        let topic = match call.gate_only {
            true => Topic::Gate,
            false => Topic::Anything,
        };
        let check = |ledger: &Ledger| ledger.cycle().map(drop).ok_or_else(not_begun);
        self.wait(check, topic, call.after, call.wait_ms).await?;
        self.peek(|ledger| {
            // A lower revision means a restored backup, after which anything may differ.
            let lists_all = !call.changed_only || ledger.revision() < call.after;
            let is_news = |area: &str| lists_all || ledger.area_revision(area) > call.after;
            let overview = ledger.overview(|area| is_news(area) && self.may_read(ledger, area));
            let mut overview = overview.ok_or_else(not_begun)?;
            self.withhold_from_cycles(&mut overview.last_ended);
            Ok(overview)
        })
    }

    /// Like [`Self::check_in`], but it returns only once the cycle has ended.
    pub async fn await_end(self, cycle: u64, wait_ms: u32) -> Result<(), Error> {
        let running = |ledger: &Ledger| {
            let has_ended = ledger.cycle().is_some_and(|now| now.number > cycle);
            Ok((!has_ended).then(|| ledger.cycle_revision()))
        };
        let end = Instant::now() + Duration::from_millis(wait_ms.into()).min(MAX_WAIT);
        loop {
            // The gate's closing wakes it too.
            let after = self.peek(running).ok().flatten();
            let left = end.saturating_duration_since(Instant::now()).as_millis() as u32;
            let wait_ms = after.map_or(0, |_| left);
            (self.wait(|_| Ok(()), Topic::Gate, after.unwrap_or(0), wait_ms)).await?;
            if self.peek(running)?.is_none() {
                return Ok(());
            }
            if left == 0 || Instant::now() >= end {
                return Err(Error::still_running(cycle));
            }
        }
    }

    /// Waits for a change, unless the caller fails `check`. Later peeks are then linearizable.
    ///
    /// The barrier passes during the wait, so that a change is usually answered with no round trip.
    pub async fn wait(
        self,
        check: impl Fn(&Ledger) -> Result<(), Error>,
        topic: Topic<'_>,
        after: u64,
        wait_ms: u32,
    ) -> Result<(), Error> {
        let barrier = self.replica.leader.barrier()?;
        if self.peek(check).is_ok() {
            let limit = Duration::from_millis(wait_ms.into()).min(MAX_WAIT);
            _ = timeout(limit, self.replica.node.machine.wait(topic, after)).await;
        }
        Ok(barrier.pass().await?)
    }

    pub async fn read_frozen(self, call: ReadFrozen) -> Result<Frozen, Error> {
        self.frozen(call.cycle).await
    }

    pub async fn frozen(self, cycle: u64) -> Result<Frozen, Error> {
        let refusal = match self
            .read(|ledger| Ok(ledger.frozen(cycle).cloned()))
            .await?
        {
            Ok(frozen) => return Ok(frozen),
            Err(refusal) if refusal.rule == Rule::Cycle => refusal,
            Err(refusal) => return Err(refusal.into()),
        };
        let found = self.list(Shelf::Frozen, None, Span::cycles(cycle, cycle), |it| {
            Some(it)
        });
        let frozen = found.await?.pop().and_then(Record::into_frozen);
        frozen.ok_or(refusal.into())
    }

    pub async fn fetch(
        self,
        With(Fetch { digests }, takes_patches): With<Fetch, bool>,
    ) -> Result<Payloads, Error> {
        if digests.len() > MAX_FETCH {
            let limit = format!("one call fetches {MAX_FETCH} summaries at most");
            return Err(Error::Invalid(limit));
        }
        self.check_in().await?;
        if takes_patches && self.reads_all() {
            let find = async |&digest| match self.replica.spreader.patches.get(digest) {
                Some(patch) => Ok((patch.bytes, Some(patch.base))),
                None => self.replica.payload(digest).await.map(|it| (it, None)),
            };
            let (payloads, bases) = try_join_all(digests.iter().map(find))
                .await?
                .into_iter()
                .unzip();
            return Ok(Payloads { payloads, bases });
        }
        let payloads = try_join_all(digests.iter().map(|&it| self.replica.payload(it))).await?;
        if !self.reads_all() {
            // A summary names its area, and only that area could have submitted it.
            for (payload, digest) in payloads.iter().zip(digests) {
                // Every party may read every area's setpoints.
                if Share::is_in(payload) {
                    continue;
                }
                let area = Summary::decode(payload).map(|summary| summary.area);
                // An input file may be short enough to guess, and a denial would confirm the guess.
                if area.is_err() && Schedule::decode(payload).is_err() {
                    return Err(Missing::ForGood(digest).into());
                }
                self.peek(|ledger| self.check_reads(ledger, &area.unwrap_or_default()))?;
            }
        }
        Ok(Payloads {
            payloads,
            bases: Vec::new(),
        })
    }
}

fn not_begun() -> Error {
    Error::NotFound("the exchange has not begun; see `flexgate admin form`".into())
}
