//! Verifies each schedule, reports the result, and follows only after an acknowledged pass.
//!
//! A report names the ties that it was verified under, and the registry refuses it if one has
//! switched since. So a view that was held up costs another verification, and never a wrong result.

use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use grid::PERIOD;
use ledger::{Cycle, Ended, Rule, Verdict, Verification};
use protocol::Error;
use protocol::calls::Span;
use summary::{Basis, Costs, Delivery, Header, Schedule};
use tokio::time::{Instant, timeout};

use super::{Agent, HUNG_AFTER, Pass, RETRY, Rejection, Setting, Site, persist, survive};

/// How long a result waits for the ties to stand still.
const SWITCHING: Duration = Duration::from_secs(5);
/// The same for a neighbour to confirm them after a restore.
const CONFIRMING: Duration = Duration::from_secs(30);

/// How long a start waits for an earlier schedule, which may be in a store that is down.
const OLD_SCHEDULE: Duration = Duration::from_secs(5);

const PASSED: Verification = Verification {
    verdict: Verdict::Passed,
    detail: String::new(),
    nearest_safe: None,
};

impl<S: Site> Agent<'_, S> {
    pub(super) async fn report_results(&self) -> Result<Infallible, Error> {
        let mut views = self.views.subscribe();
        let mut reported = Vec::new();
        // How often a switch has put off the next result, and when one first did.
        let mut put_off: Option<(u32, Instant)> = None;
        loop {
            let view = views.borrow_and_update().clone();
            reported.retain(|cycle| view.owed.contains(cycle));
            let owed = view.owed.iter().find(|cycle| !reported.contains(*cycle));
            let outcome = if *self.settled.borrow() < view.cycle.number {
                let patience = view.wait_for_neighbour().map_or(SWITCHING, |_| CONFIRMING);
                let is_patient =
                    put_off.is_none_or(|(times, since)| times < 3 || since.elapsed() < patience);
                let outcome = match &view.last_ended {
                    Some(ended) => self.settle(ended, &view.owed, is_patient).await,
                    None => Ok(None),
                };
                match &outcome {
                    Ok(_) => {
                        self.settled.send_replace(view.cycle.number);
                        put_off = None;
                    }
                    Err(error) if error.rule() == Some(Rule::Ties) => {
                        put_off.get_or_insert((0, Instant::now())).0 += 1;
                    }
                    Err(_) => {}
                }
                outcome
            } else if let Some(&cycle) = owed {
                // An old schedule may be in a store that is down, and must not hold up a new one.
                let report = async { self.report_expired(&self.receive(cycle).await?).await };
                tokio::select! {
                    biased;
                    done = report => done.map(|_| Some(cycle)),
                    _ = views.wait_for(|it| it.cycle.number != view.cycle.number) => continue,
                }
            } else {
                views.changed().await.ok();
                continue;
            };
            match survive(outcome)? {
                Some(cycle) => {
                    reported.extend(cycle);
                    self.store.remove_old_results().await;
                }
                None => drop(timeout(RETRY, views.changed()).await),
            }
        }
    }

    /// Deals with the cycle that ended last. Returns it if a result was reported.
    async fn settle(
        &self,
        ended: &Ended,
        owed: &[u64],
        is_patient: bool,
    ) -> Result<Option<u64>, Error> {
        let cycle = ended.cycle.number;
        let view = self.view();
        let setting = Setting {
            start: ended.cycle.start,
            periods: ended.cycle.periods as usize,
            ..Setting::of(&view)
        };
        if *self.settled.borrow() == 0 && setting.is_live {
            survive(self.resume_earlier(cycle, &setting).await)?;
        }
        if let Some(last) = &view.status.last_report {
            self.site.reported(last.cycle, last.verification.verdict);
        }
        // A crash between the report and following it leaves nothing owed, but work to do.
        let last_report = view.status.last_report.as_ref().map(|report| report.cycle);
        let to_follow = !self.site.has_followed(setting.start).await;
        if !(owed.contains(&cycle) || to_follow && last_report == Some(cycle)) {
            if to_follow {
                self.site.follow(cycle, &setting, None).await;
            }
            return Ok(None);
        }

        let delivery = self.receive(cycle).await?;
        let outcome = self.verify(&setting, &delivery).await;
        if is_patient && self.site.awaits_switch(&setting).await {
            return Err(Rule::Ties.refuse("a switch is not yet saved").into());
        }
        let own = match &outcome {
            Ok(_) => PASSED,
            Err(rejection) => rejection.verification.clone(),
        };
        let stands = match self.report(&delivery, view.ties_revision, own).await {
            Err(error) if !is_patient && error.rule() == Some(Rule::Ties) => {
                let cause = view
                    .wait_for_neighbour()
                    .map_or("its ties keep switching", |it| it);
                let restless = Rejection::unverifiable(cause).verification;
                let (session, id) = (&self.session, delivery.id());
                let report = || session.report(cycle, id, view.ties_revision, restless.clone());
                persist(report).await?
            }
            stands => stands?,
        };
        let (gave_up, stands) = (Rejection::is_given_up(&stands), stands.verdict);
        self.site.reported(cycle, stands);
        let passed = stands == Verdict::Passed;
        // A live period runs by the clock, however many gates have closed since its own.
        let expired = !setting.is_live && self.view().cycle.number > cycle + 1;
        if (stands == Verdict::Failed || gave_up) && !expired {
            self.site.make_do(&setting, delivery, gave_up).await;
            return Ok(Some(cycle));
        }
        let pass = outcome.map_or_else(|_| Pass::Earlier(delivery.into()), Pass::Checked);
        let pass = (passed && !expired).then_some(pass);
        self.site.follow(cycle, &setting, pass).await;
        Ok(Some(cycle))
    }

    /// A gate closes ahead of its period, so schedules from before `cycle` may still be in force. A start
    /// with no record of them takes them from the registry.
    async fn resume_earlier(&self, last: u64, setting: &Setting) -> Result<(), Error> {
        let (mut earlier, mut next) = (Vec::new(), setting.start);
        for cycle in (1..last).rev() {
            if !self.site.lacks_orders(setting, next - PERIOD).await {
                break;
            }
            let look = || timeout(OLD_SCHEDULE, self.judged_schedule(cycle));
            let mut found = look().await;
            if found.is_err() {
                // Only an object store is given up on, so first wait for the registry itself.
                persist(|| self.client.receive(self.area, last)).await.ok();
                found = look().await;
            }
            let Ok(found) = found else { break };
            earlier.extend(found?);
            next -= PERIOD;
        }
        for (verdict, delivery) in earlier.into_iter().rev() {
            let (cycle, start) = (delivery.header.cycle, delivery.header.start);
            if !self.site.lacks_orders(setting, start).await {
                continue;
            }
            let setting = Setting {
                start,
                ..setting.clone()
            };
            if verdict == Verdict::Passed {
                let pass = Pass::Earlier(delivery.into());
                self.site.follow(cycle, &setting, Some(pass)).await;
            } else {
                let gave_up = verdict != Verdict::Failed;
                self.site.make_do(&setting, delivery, gave_up).await;
            }
        }
        Ok(())
    }

    /// An earlier schedule, if it passed or failed, or if the search for its outputs gave up.
    async fn judged_schedule(&self, cycle: u64) -> Result<Option<(Verdict, Delivery)>, Error> {
        if self.view().owed.contains(&cycle) {
            // The last process may have saved a result that it never sent.
            survive(async { self.report_expired(&self.receive(cycle).await?).await }.await)?;
        }
        let span = Span {
            first_cycle: cycle,
            last_cycle: Some(cycle),
            ..Span::newest(1)
        };
        let reports = persist(|| self.client.reports(Some(self.area), span)).await?;
        let is_judged =
            |it: &&Verification| it.verdict != Verdict::Unverifiable || Rejection::is_given_up(it);
        let result = reports.first().map(|it| &it.verification).filter(is_judged);
        let Some(verdict) = result.map(|it| it.verdict) else {
            return Ok(None);
        };
        let delivery = persist(|| self.client.receive(self.area, cycle)).await?;
        Ok(Some((verdict, delivery)))
    }

    async fn verify(
        &self,
        setting: &Setting,
        delivery: &Delivery,
    ) -> Result<S::Checked, Rejection> {
        let private = match delivery.part.basis {
            Basis::Fallback(_) => None,
            Basis::Summary { digest, .. } => {
                let proof = self.store.proof(delivery.header.cycle, digest);
                let hung = |_| Rejection::unverifiable("the disk with its proof doesn't answer");
                let proof = timeout(HUNG_AFTER, proof).await.map_err(hung)?;
                Some(proof.ok_or_else(|| Rejection::unverifiable("its private files are lost"))?)
            }
        };
        self.site.verify(setting, delivery, private).await
    }

    async fn report_expired(&self, delivery: &Delivery) -> Result<Verification, Error> {
        let expired = Rejection::unverifiable("the schedule expired before the area received it");
        let ties = self.view().ties_revision;
        self.report(delivery, ties, expired.verification).await
    }

    /// Asks for each schedule when its gate closes, so that it comes with the news of it.
    pub(super) async fn await_schedules(&self) -> Infallible {
        let mut views = self.views.subscribe();
        loop {
            let cycle = views.borrow_and_update().cycle.clone();
            if cycle.closed_at.is_some() && cycle.number != self.awaited.borrow().0 {
                self.awaited.send_replace((cycle.number, None));
                let delivery = tokio::select! {
                    biased;
                    delivery = self.client.await_delivery(self.area, cycle.number) => delivery,
                    never = self.rehearse(&cycle), if self.site.takes_drafts() => match never {},
                };
                self.awaited
                    .send_replace((cycle.number, Some(delivery.ok())));
            } else {
                views.changed().await.ok();
            }
        }
    }

    async fn rehearse(&self, cycle: &Cycle) -> Infallible {
        if let Some(part) = self.client.await_draft(self.area, cycle.number).await
            && let Basis::Summary { digest, .. } = part.basis
            && let Some(private) = self.store.proof(cycle.number, digest).await
            && let view = self.view()
            && view.cycle.number == cycle.number
        {
            let header = Header {
                cycle: cycle.number,
                start: cycle.start,
                costs: Costs::default(),
                congested: Vec::new(),
            };
            let draft = Schedule::new(header, vec![part]).delivery(self.area);
            let draft = draft.expect("it is this area's part");
            self.site
                .rehearse(&Setting::of(&view), draft, private)
                .await;
        }
        pending().await
    }

    async fn receive(&self, cycle: u64) -> Result<Delivery, Error> {
        let mut awaited = self.awaited.subscribe();
        _ = timeout(
            RETRY,
            awaited.wait_for(|it| it.0 != cycle || it.1.is_some()),
        )
        .await;
        if let (number, Some(Some(delivery))) = awaited.borrow().clone()
            && number == cycle
        {
            return Ok(delivery);
        }
        persist(|| self.client.receive(self.area, cycle)).await
    }

    /// Sends the result saved for this schedule and `ties`, or else `fresh`. Returns the one that stands.
    async fn report(
        &self,
        delivery: &Delivery,
        ties: u64,
        fresh: Verification,
    ) -> Result<Verification, Error> {
        let (cycle, id) = (delivery.header.cycle, delivery.id());
        let result = match self.store.result(cycle, id, ties).await {
            Some(saved) => saved,
            None => {
                self.store.save_result(cycle, id, ties, fresh.clone()).await;
                fresh
            }
        };
        let stands = persist(|| self.session.report(cycle, id, ties, result.clone())).await?;
        tracing::info!(cycle, result = %stands.verdict, detail = stands.detail, "reported");
        Ok(stands)
    }
}
