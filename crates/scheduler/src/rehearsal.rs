//! Gives each gate's solve a [head start](HeadStart) while summaries are still coming in.
//!
//! A day whose solve is slow is rehearsed as soon as it is known, and then takes in each wave of summaries.
//! If the gate is near, or has no clock, a wave doesn't wait for the rehearsal's end.
//! Any other day waits for its last few, since its solve goes too deep to take in many, and areas may need the cores until then.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use futures::future::OptionFuture;
use ledger::Frozen;
use optimiser::{Area, AreaSet, Haste, HeadStart, Hurry, Leads, Offer, Problem};
use protocol::Client;
use tokio::sync::watch;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Instant, sleep, timeout_at};

use crate::earlier::Recall;
use crate::metrics::Metrics;
use crate::ordered::within_orders;
use crate::sets::Sets;
use crate::stand_ins::{Guess, StandIns, change_of_plans};
use crate::supplies::Supplies;
use crate::{Earlier, Inputs, plan};

/// With fewer areas, on a grid that isn't slow to solve, there is too little to gain.
const FEWEST_AREAS: usize = 32;
/// Such a day is rehearsed once no more than this share of its areas is still to come.
const LAST_SHARE: f64 = 0.125;
/// A wave is at least this share of all areas.
const WAVE_SHARE: f64 = 0.1;
/// On a slow day it may also be the first share of those that were still to come, if that is the second share of all.
const LAST_WAVE_SHARES: [f64; 2] = [0.5, 0.005];
/// Work that is under way is stopped if the plans change by this share of their size.
const NEW_PLANS: f64 = 0.03;
/// A storm's plans come together. A slow day waits until none has come for the first time, or else for the second.
const PLANS_SETTLE: [Duration; 2] = [Duration::from_millis(150), Duration::from_secs(1)];
/// Between looks, for each area, since a look goes through them all.
const PAUSE_AN_AREA: Duration = Duration::from_micros(50);

pub struct Rehearsals {
    recall: Arc<Recall>,
    leads: Arc<Leads>,
    threads: usize,
    view: watch::Sender<Option<Arc<View>>>,
    latest: Mutex<Latest>,
}

/// What the gate would freeze now.
pub struct View {
    pub frozen: Frozen,
    /// Those that are prepared.
    pub sets: Sets,
    pub to_come: BTreeSet<String>,
    /// Only if a rehearsal is due.
    pub inputs: Option<Arc<Inputs>>,
    /// Whether the gate may close before a slow day's rehearsal could end.
    pub is_gate_near: bool,
}

#[derive(Default)]
struct Latest {
    head_start: Arc<HeadStart>,
    given: Option<Arc<Given>>,
    /// The work stops when this is dropped.
    is_wanted: Arc<()>,
    /// The view that was the latest when the gate's own solve began.
    overtaken: Weak<View>,
    /// Whether that stopped work which was under way.
    was_cut_short: bool,
}

struct Given {
    inputs: Arc<Inputs>,
    frozen: Frozen,
    guesses: Vec<Guess>,
}

impl Rehearsals {
    pub fn new(recall: Arc<Recall>, leads: Arc<Leads>, threads: usize) -> Self {
        let (view, latest) = Default::default();
        Self {
            recall,
            leads,
            threads,
            view,
            latest,
        }
    }

    /// Whether a day is worth rehearsing, with so many of its areas still to come.
    pub fn is_due(inputs: &Inputs, areas: usize, to_come: usize) -> bool {
        inputs.is_slow_to_solve()
            || areas >= FEWEST_AREAS && to_come as f64 <= LAST_SHARE * areas as f64
    }

    pub fn show(&self, view: View) {
        self.view.send_replace(Some(view.into()));
    }

    /// Stops any work until the next view, and gives what it has left for this cycle.
    pub fn end(&self, frozen: &Frozen) -> Arc<HeadStart> {
        let mut latest = self.latest();
        latest.was_cut_short |= Arc::weak_count(&std::mem::take(&mut latest.is_wanted)) > 0;
        latest.overtaken = self
            .view
            .borrow()
            .as_ref()
            .map(Arc::downgrade)
            .unwrap_or_default();
        let given = latest.given.as_ref();
        match given.is_some_and(|it| it.frozen.cycle.start == frozen.cycle.start) {
            true => latest.head_start.clone(),
            false => Arc::default(),
        }
    }

    pub async fn run(&self, client: &Client, metrics: &Metrics) -> Infallible {
        let (mut views, mut plans) = (self.view.subscribe(), client.watch_plans());
        let (mut stand_ins, mut work) = (StandIns::default(), None::<JoinHandle<bool>>);
        let mut is_first = true;
        loop {
            let mut has_plans = false;
            tokio::select! {
                _ = views.changed() => {}
                new = plans.next() => has_plans = stand_ins.take_plans(new),
                Some(ended) = OptionFuture::from(work.as_mut()) => {
                    metrics.rehearsals.inc_by(ended.unwrap_or_default().into());
                    work = None;
                }
            }
            let inputs = views.borrow().as_ref().and_then(|it| it.inputs.clone());
            let [quiet, most] = PLANS_SETTLE;
            let (until, is_slow) = (
                Instant::now() + most,
                inputs.is_some_and(|it| it.is_slow_to_solve()),
            );
            // A scheduler that has just started has yet to hear those that were sent before.
            has_plans |= is_slow && std::mem::take(&mut is_first);
            while has_plans && is_slow && Instant::now() < until {
                let new = timeout_at(Instant::now() + quiet, plans.next()).await;
                has_plans = new.is_ok_and(|it| stand_ins.take_plans(it));
            }
            let Some(view) = views.borrow_and_update().clone() else {
                continue;
            };
            stand_ins.take_sets(&view.frozen, &view.sets);
            if let Some(inputs) = view.inputs.clone() {
                let given = Given {
                    inputs,
                    frozen: view.frozen.clone(),
                    guesses: stand_ins.guesses(&view),
                };
                self.follow(&view, given, &mut work);
            } else {
                // A storm has begun, or the gate's own solve, and either needs the cores.
                self.latest().is_wanted = Arc::default();
            }
            sleep(PAUSE_AN_AREA * view.frozen.areas.len() as u32).await;
        }
    }

    /// Begins more work, if enough has changed. New inputs or plans stop what is under way.
    fn follow(&self, view: &Arc<View>, given: Given, work: &mut Option<JoinHandle<bool>>) {
        let mut latest = self.latest();
        let last = latest.given.as_ref().filter(|it| it.is_same_day(&given));
        let is_as_planned =
            |it: &&Arc<Given>| change_of_plans(&it.guesses, &given.guesses) < NEW_PLANS;
        let is_slow = given.inputs.is_slow_to_solve();
        let has_no_time = view.is_gate_near && is_slow;
        let may_stop = work.is_none() || has_no_time && latest.head_start.is_past_waypoint();
        let is_wave = |it: &Arc<Given>| is_slow && latest.was_cut_short || given.is_wave_after(it);
        if latest.overtaken.ptr_eq(&Arc::downgrade(view))
            || last
                .filter(is_as_planned)
                .is_some_and(|it| !(may_stop && is_wave(it)))
        {
            return;
        }
        let start = given.frozen.cycle.start;
        if (latest.given.as_ref()).is_none_or(|it| it.frozen.cycle.start != start) {
            latest.head_start = Arc::default();
        }
        let (given, head_start) = (Arc::new(given), latest.head_start.clone());
        (latest.given, latest.is_wanted) = (Some(given.clone()), Arc::default());
        latest.was_cut_short = false;
        let (is_wanted, before) = (Arc::downgrade(&latest.is_wanted), work.take());
        let (recall, leads, threads) = (self.recall.clone(), self.leads.clone(), self.threads);
        *work = Some(tokio::spawn(async move {
            _ = OptionFuture::from(before).await;
            // The solve at the gate asks again, and reports any failure.
            let earlier = recall.before(&given.frozen.cycle, &given.inputs).await;
            let Some(earlier) = earlier.ok().filter(|_| is_wanted.strong_count() > 0) else {
                return false;
            };
            let may_go_on = has_no_time || head_start.has_chosen();
            let work = move || {
                given.work(
                    (&earlier, &leads),
                    (&head_start, may_go_on),
                    threads,
                    &is_wanted,
                )
            };
            spawn_blocking(work).await.unwrap_or_default()
        }));
    }

    fn latest(&self) -> MutexGuard<'_, Latest> {
        self.latest.lock().expect("no holder panics")
    }
}

impl Given {
    fn is_same_day(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.inputs, &other.inputs)
            && self.frozen.cycle.start == other.frozen.cycle.start
            && self.frozen.areas.keys().eq(other.frozen.areas.keys())
    }

    /// Whether enough areas now have another set, or none.
    fn is_wave_after(&self, last: &Self) -> bool {
        let each = self.guesses.iter().zip(&last.guesses);
        let news =
            each.filter(|(own, last)| own.set().map(Arc::as_ptr) != last.set().map(Arc::as_ptr));
        let (news, all) = (news.count() as f64, self.guesses.len() as f64);
        let of_the_last =
            (LAST_WAVE_SHARES[0] * last.stand_ins() as f64).max(LAST_WAVE_SHARES[1] * all);
        news >= WAVE_SHARE * all || self.inputs.is_slow_to_solve() && news >= of_the_last
    }

    fn stand_ins(&self) -> usize {
        let each = self.guesses.iter();
        each.filter(|it| matches!(it, Guess::StandIn(..))).count()
    }

    /// Returns whether it was a whole rehearsal.
    fn work(
        &self,
        (earlier, leads): (&Earlier, &Leads),
        (head_start, may_go_on): (&HeadStart, bool),
        most_threads: usize,
        is_wanted: &Weak<()>,
    ) -> bool {
        let haste: Hurry = &|| match is_wanted.strong_count() {
            0 => Haste::Cancelled,
            _ => Haste::None,
        };
        let _claim = crate::spare_time::CORES.claim();
        let (inputs, cycle) = (&self.inputs, &self.frozen.cycle);
        let _span = tracing::info_span!("rehearsal", cycle = cycle.number).entered();
        let Ok(outlooks) = inputs.outlooks(cycle.start, cycle.periods as usize) else {
            return false;
        };
        let members = self
            .frozen
            .areas
            .keys()
            .zip(&self.guesses)
            .map(|(id, guess)| match guess {
                Guess::Real(set) => Some((&**id, set, &[][..])),
                Guess::StandIn(set, shifts) => Some((&**id, set, &shifts[..])),
                Guess::Fixed(_) => None,
            });
        let sets = within_orders(inputs, cycle, members, most_threads);
        let problem = Problem {
            grid: &inputs.grid,
            rules: &inputs.rules(cycle.start, earlier),
            outlooks: &outlooks,
            areas: &self.areas(&sets),
            most_threads,
        };
        let stand_ins = self.stand_ins();
        let (began, to_come) = (
            Instant::now(),
            stand_ins as f64 / self.guesses.len().max(1) as f64,
        );
        let has_caught_up = may_go_on && head_start.catch_up(problem, to_come, haste);
        if !has_caught_up && haste() < Haste::Cancelled {
            head_start.rehearse(leads, problem, haste);
        }
        let (took_s, was_stopped) = (began.elapsed().as_secs_f64(), haste() == Haste::Cancelled);
        tracing::debug!(
            cycle = cycle.number,
            stand_ins,
            has_caught_up,
            took_s,
            was_stopped,
            "rehearsed"
        );
        !has_caught_up && !was_stopped
    }

    /// As the gate's solve will list them, and then what moves each stand-in.
    fn areas<'a>(&'a self, ordered: &'a [Option<Arc<AreaSet>>]) -> Vec<Area<'a>> {
        let mut supplies = Supplies::new(&self.inputs, &self.frozen);
        supplies.settle_each_bus(|index| self.guesses[index].set().is_some());
        let (mut areas, mut shifts) = (Vec::new(), Vec::new());
        for (index, ((id, area), guess)) in self.frozen.areas.iter().zip(&self.guesses).enumerate()
        {
            let offer = match guess {
                Guess::Real(set) | Guess::StandIn(set, _) => {
                    plan::flexible(area, ordered[index].as_ref().unwrap_or(set))
                }
                Guess::Fixed(setpoints) => Offer::Fixed(setpoints),
            };
            let own = plan::place(&self.inputs, (id, area), supplies.kept(index), offer);
            if let (Some(own), Guess::StandIn(_, shift)) = (own, guess) {
                shifts.push(own.shifted_by(shift));
            }
            areas.extend(own);
        }
        areas.extend(shifts);
        areas
    }
}
