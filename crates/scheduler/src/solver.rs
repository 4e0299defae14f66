//! Runs the optimiser, at the gate or ahead of it. A solve that began ahead is used only if the
//! gate froze the very problem that it was given, and either may go on from a rehearsal.

use std::future::pending;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use ledger::{Frozen, FrozenArea};
use optimiser::{Haste, Hurry, Leads};
use summary::Basis;
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;

use crate::clock::SOLVES_IN_TIME;
use crate::deliveries::Deliveries;
use crate::earlier::Recall;
use crate::misses;
use crate::plan::Plan;
use crate::punctual::{Allowance, solve_in_time};
use crate::rehearsal::Rehearsals;
use crate::sets::Cache;
use crate::{Inputs, drafts, plan};

pub struct Solver {
    pub deliveries: Arc<Deliveries>,
    pub cache: Cache,
    pub recall: Arc<Recall>,
    pub rehearsals: Rehearsals,
    pub drafts: drafts::Latest,
    threads: usize,
    /// Without one, a solve waits for every summary.
    has_deadline: bool,
    ahead: Mutex<Ahead>,
    leads: Arc<Leads>,
    /// How long the last solve took that wasn't stopped.
    taken: Arc<Mutex<Duration>>,
    last_rough: Arc<Mutex<Duration>>,
    /// The latest solve watches this, and stops its search when it is dropped.
    latest: Mutex<Arc<()>>,
}

#[derive(Default)]
struct Ahead {
    job: Option<Job>,
    /// The last cycle that was asked for at its gate.
    closed: u64,
}

/// A solve, which stops when this is dropped.
struct Job {
    inputs: Arc<Inputs>,
    frozen: Arc<Frozen>,
    allowance: Arc<Allowance>,
    result: oneshot::Receiver<anyhow::Result<Plan>>,
}

pub struct Solved {
    pub inputs: Arc<Inputs>,
    pub plan: Plan,
    pub began_ahead: bool,
}

impl Solver {
    pub fn new(
        deliveries: Arc<Deliveries>,
        cache: Cache,
        recall: Recall,
        threads: usize,
        has_deadline: bool,
    ) -> Self {
        let (ahead, recall, leads) = (Mutex::default(), Arc::new(recall), Arc::<Leads>::default());
        Self {
            deliveries,
            cache,
            rehearsals: Rehearsals::new(recall.clone(), leads.clone(), threads),
            drafts: drafts::Latest::default(),
            recall,
            threads,
            has_deadline,
            ahead,
            leads,
            taken: Arc::default(),
            last_rough: Arc::default(),
            latest: Mutex::default(),
        }
    }

    /// Takes what an open gate would freeze now. It stops a solve of anything else, and with a
    /// time for it, begins this one.
    pub fn expect(&self, frozen: &Frozen, time: Option<Duration>) {
        let (Ok(inputs), mut ahead) = (self.deliveries.shared().inputs(), self.ahead()) else {
            return;
        };
        ahead.job.take_if(|job| !job.is_for(&inputs, frozen));
        if let Some(time) =
            time.filter(|_| ahead.job.is_none() && frozen.cycle.number != ahead.closed)
        {
            ahead.job = Some(self.begin(inputs, frozen.clone().into(), time));
        }
    }

    pub async fn solve(
        &self,
        inputs: Arc<Inputs>,
        frozen: &Arc<Frozen>,
        time: Duration,
    ) -> anyhow::Result<Solved> {
        let (job, gate) = (self.close(frozen.cycle.number), Instant::now());
        if let Some(job) = job.filter(|job| job.is_for(&inputs, frozen)) {
            // Only the solve shows which summaries are unusable, and so which fallbacks and declared misses count.
            let begun = job.frozen.clone();
            let holds = |plan: &Plan| {
                let areas = begun.areas.values().zip(frozen.areas.values());
                (plan.parts.iter().zip(&plan.sets).zip(areas)).all(|((part, set), (then, now))| {
                    match part.basis.version().and(set.as_ref()) {
                        Some(set) => {
                            set.states_misses() || misses::unstated(then) == misses::unstated(now)
                        }
                        None => falls_back_alike(then, now),
                    }
                })
            };
            if let Ok(solved) = job.finish(frozen, (gate, time), true).await
                && holds(&solved.plan)
            {
                return Ok(solved);
            }
        }
        self.begin(inputs, frozen.clone(), time)
            .finish(frozen, (gate, time), false)
            .await
    }

    /// Whether this cycle's own solve has begun.
    pub fn has_begun(&self, cycle: u64) -> bool {
        let ahead = self.ahead();
        ahead.job.is_some() || ahead.closed == cycle
    }

    pub fn last_took(&self) -> Duration {
        *self.taken.lock().expect("no holder panics")
    }

    fn close(&self, cycle: u64) -> Option<Job> {
        let mut ahead = self.ahead();
        ahead.closed = cycle;
        ahead.job.take()
    }

    fn begin(&self, inputs: Arc<Inputs>, frozen: Arc<Frozen>, time: Duration) -> Job {
        let (sender, result) = oneshot::channel();
        let (cache, threads, began) = (self.cache.clone(), self.threads, Instant::now());
        let (leads, recall, is_latest) =
            (self.leads.clone(), self.recall.clone(), self.supersede());
        let allowance = Arc::new(Allowance::new(began + time, self.last_rough.clone()));
        let head_start = self.rehearsals.end(&frozen);
        let job = Job {
            inputs: inputs.clone(),
            frozen: frozen.clone(),
            allowance: allowance.clone(),
            result,
        };
        let (taken, has_deadline) = (self.taken.clone(), self.has_deadline);
        let (listener, drafts) = (self.listener(is_latest.clone()), self.drafts.clone());
        tokio::spawn(async move {
            let digests = frozen.areas.values().filter_map(|it| digest(it.basis));
            let digests = Vec::from_iter(digests);
            let too_late = async {
                if has_deadline {
                    allowance.until_too_late_to_fetch().await;
                }
                // A solve that was given up must not stop the next one's fetches.
                if !has_deadline || sender.is_closed() {
                    pending::<()>().await;
                }
            };
            let given = tokio::try_join!(
                cache.load_by(&digests, too_late, || sender.is_closed()),
                recall.before(&frozen.cycle, &inputs)
            );
            let (cycle, waited_s) = (frozen.cycle.number, began.elapsed().as_secs_f64());
            if !sender.is_closed() {
                tracing::debug!(cycle, waited_s, "every summary is prepared");
            }
            spawn_blocking(move || {
                let _claim = crate::spare_time::CORES.claim();
                let _span = tracing::info_span!("solve", cycle).entered();
                let is_first = std::cell::Cell::new(true);
                let solve = |haste: Hurry| match &given {
                    Ok((sets, earlier)) => {
                        let leads = if is_first.get() {
                            &leads.with_head_start(head_start.clone())
                        } else {
                            &leads.at_leisure()
                        };
                        let listener = Some(&listener).filter(|_| is_first.get());
                        let plan = plan::plan(
                            &inputs,
                            &frozen,
                            sets,
                            (earlier, leads),
                            threads,
                            haste,
                            listener,
                        );
                        if is_latest.strong_count() > 0 {
                            drafts.send_replace(None);
                        }
                        if haste() < Haste::Cancelled && is_first.replace(false) {
                            *taken.lock().expect("no holder panics") =
                                began.elapsed().min(time * SOLVES_IN_TIME);
                        }
                        plan
                    }
                    Err(error) => Err(anyhow!("{error:#}")),
                };
                let is_unfinished = |it: &anyhow::Result<Plan>, was_hurried: bool| {
                    it.as_ref().is_ok_and(|Plan { outcome, .. }| {
                        outcome.is_search_put_off || was_hurried && outcome.penalty > 0.0
                    })
                };
                let stopgap = |kind, haste: Hurry| {
                    let (sets, earlier) = given.as_ref().ok()?;
                    plan::stopgap(kind, &inputs, &frozen, sets, earlier, threads, haste).map(Ok)
                };
                solve_in_time(
                    solve,
                    stopgap,
                    is_unfinished,
                    |first, second| Ok(first?.or_searched(second)),
                    &allowance,
                    sender,
                    &is_latest,
                );
            });
        });
        job
    }

    fn listener(&self, is_latest: Weak<()>) -> drafts::Listener {
        let latest = self.drafts.clone();
        Arc::new(move |outline, setpoints| {
            if is_latest.strong_count() > 0 {
                latest.send_replace(Some(Arc::new((outline.clone(), setpoints))));
            }
        })
    }

    fn supersede(&self) -> Weak<()> {
        let mut latest = self.latest.lock().expect("no holder panics");
        *latest = Arc::default();
        Arc::downgrade(&latest)
    }

    fn ahead(&self) -> MutexGuard<'_, Ahead> {
        self.ahead.lock().expect("no holder panics")
    }
}

pub fn digest(basis: Basis) -> Option<summary::Digest> {
    match basis {
        Basis::Summary { digest, .. } => Some(digest),
        Basis::Fallback(_) => None,
    }
}

fn falls_back_alike(a: &FrozenArea, b: &FrozenArea) -> bool {
    (a.fallback, misses::unstated(a)) == (b.fallback, misses::unstated(b))
}

impl Job {
    fn is_for(&self, inputs: &Arc<Inputs>, frozen: &Frozen) -> bool {
        let span = |it: &Frozen| (it.cycle.number, it.cycle.start, it.cycle.periods);
        let is_same = |(a, b): (&FrozenArea, &FrozenArea)| {
            (a.basis, &a.terms) == (b.basis, &b.terms)
                && (a.basis.version().is_some() || falls_back_alike(a, b))
        };
        Arc::ptr_eq(&self.inputs, inputs)
            && span(&self.frozen) == span(frozen)
            && self.frozen.areas.keys().eq(frozen.areas.keys())
            && self
                .frozen
                .areas
                .values()
                .zip(frozen.areas.values())
                .all(is_same)
    }

    async fn finish(
        self,
        frozen: &Frozen,
        (gate, time): (Instant, Duration),
        began_ahead: bool,
    ) -> anyhow::Result<Solved> {
        self.allowance.start(gate, time);
        let mut plan = self.result.await.context("the optimiser crashed")??;
        for (part, area) in plan.parts.iter_mut().zip(frozen.areas.values()) {
            part.ties.clone_from(&area.ties);
        }
        let inputs = self.inputs;
        Ok(Solved {
            inputs,
            plan,
            began_ahead,
        })
    }
}
