//! Verifies each schedule, reports the result, and follows only after an acknowledged pass.

use std::convert::Infallible;

use ledger::{Ended, Verdict, Verification};
use protocol::Error;
use summary::{Basis, Delivery};
use tokio::time::sleep;

use super::{Agent, RETRY, Setting, Site, persist, survive};

impl<S: Site> Agent<'_, S> {
    pub(super) async fn report_results(&self) -> Result<Infallible, Error> {
        let mut views = self.views.subscribe();
        let mut reported = Vec::new();
        loop {
            let view = views.borrow_and_update().clone();
            reported.retain(|cycle| view.owed.contains(cycle));
            let owed = view.owed.iter().find(|cycle| !reported.contains(*cycle));
            let outcome = if *self.settled.borrow() < view.cycle.number {
                let outcome = match &view.last_ended {
                    Some(ended) => self.settle(ended, &view.owed).await,
                    None => Ok(None),
                };
                if outcome.is_ok() {
                    self.settled.send_replace(view.cycle.number);
                }
                outcome
            } else if let Some(&cycle) = owed {
                self.report_expired(cycle).await.map(|()| Some(cycle))
            } else {
                views.changed().await.ok();
                continue;
            };
            match survive(outcome)? {
                Some(cycle) => reported.extend(cycle),
                None => sleep(RETRY).await,
            }
        }
    }

    /// Deals with the cycle that ended last. Returns it if a result was reported.
    async fn settle(&self, ended: &Ended, owed: &[u64]) -> Result<Option<u64>, Error> {
        let cycle = ended.cycle.number;
        let view = self.view();
        let setting = Setting {
            start: ended.cycle.start,
            periods: ended.cycle.periods as usize,
            ..Setting::of(&view)
        };
        // A crash between the report and following it leaves nothing owed, but work to do.
        let last_report = view.status.last_report.map(|report| report.cycle);
        let to_follow = !self.site.has_followed(setting.start);
        if !(owed.contains(&cycle) || to_follow && last_report == Some(cycle)) {
            if to_follow {
                self.follow(cycle, &setting, None).await?;
            }
            return Ok(None);
        }

        let delivery = self.receive(cycle).await?;
        let (own, checked) = match delivery.part.basis {
            Basis::Fallback(_) => self.site.verify(&setting, &delivery, None).await,
            Basis::Summary { digest, .. } => match self.store.proof(cycle, digest).await {
                Some(proof) => self.site.verify(&setting, &delivery, Some(proof)).await,
                None => (unverifiable("its private files are lost"), None),
            },
        };
        let stands = self.report(&delivery, own.clone()).await?;
        let expired = self.view().cycle.number > cycle + 1;
        let checked = checked.filter(|_| stands == Verdict::Passed && !expired);
        self.follow(cycle, &setting, checked).await?;
        if stands == Verdict::Passed && own.verdict != Verdict::Passed {
            let why = &own.detail;
            tracing::error!(
                cycle,
                why,
                "it holds: the schedule that passed no longer does"
            );
            self.site.holds_despite_pass(cycle, &setting, why);
        }
        Ok(Some(cycle))
    }

    async fn follow(
        &self,
        cycle: u64,
        setting: &Setting,
        checked: Option<S::Checked>,
    ) -> Result<(), Error> {
        let followed = self.site.follow(cycle, setting, checked).await;
        followed.map_err(Error::Unavailable)
    }

    async fn report_expired(&self, cycle: u64) -> Result<(), Error> {
        let delivery = self.receive(cycle).await?;
        let result = unverifiable("the schedule expired before the area received it");
        self.report(&delivery, result).await.map(drop)
    }

    async fn receive(&self, cycle: u64) -> Result<Delivery, Error> {
        persist(|| self.client.receive(self.area, cycle)).await
    }

    /// Sends the result saved for this schedule, or else `fresh`. Returns the one that stands.
    async fn report(&self, delivery: &Delivery, fresh: Verification) -> Result<Verdict, Error> {
        let (cycle, id) = (delivery.header.cycle, delivery.id());
        let result = match self.store.result(cycle, id).await {
            Some(saved) => saved,
            None => {
                self.store.save_result(cycle, id, fresh.clone()).await;
                fresh
            }
        };
        let stands = persist(|| self.session.report(cycle, id, result.clone())).await?;
        tracing::info!(cycle, result = %stands.verdict, detail = stands.detail, "reported");
        Ok(stands.verdict)
    }
}

fn unverifiable(why: &str) -> Verification {
    Verification {
        verdict: Verdict::Unverifiable,
        detail: why.into(),
        nearest_safe: None,
    }
}
