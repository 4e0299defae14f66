//! The optimiser's main loop: step until a schedule and a lower bound are close enough.

use std::sync::Arc;

use grid::Complex;

use crate::day::{Candidate, Day};
use crate::head_start::Start;
use crate::incumbent::Incumbent;
use crate::joint::{Bound, Joint};
use crate::log::timed;
use crate::margin::Room;
use crate::network::PENALTY_LEFT;
use crate::ramp::Warm;
use crate::roster::Roster;
use crate::secure::{check_all, mend_apart};
use crate::{Ending, Haste, Hurry};

const MOST_STEPS: usize = 70;
/// After this many steps it looks for a proof every few steps, whatever the gap.
/// The second is for a [straight](crate::straight) solve, whose proofs are dear.
const PATIENT_STEPS: [usize; 2] = [36, 64];
const STEPS_A_LATE_PROOF: usize = 6;
/// The most steps for which a proof waits for more than the gap.
const MOST_WAITS: usize = 6;
/// In haste it looks for one once the gap is this share of the penalty, which is then near being proven.
const HASTY_GAP: f64 = 0.5 * PENALTY_LEFT;
/// The fewest steps before each attempt at a proof.
const STEPS_BEFORE_PROOFS: [usize; 10] = [1, 1, 2, 2, 3, 4, 5, 6, 7, 8];
/// After this many steps, and steps times areas, it asks for less, so that a hard day is on time.
const LATE_STEPS: usize = 30;
const LATE_AREA_STEPS: usize = 10_000;
/// The complementarity gap to aim for at first, and at least, as a multiple of what may be left.
/// Limits that are far from binding make up most of that gap, but little of the proven one.
const GAP_MULTIPLES: [f64; 2] = [1.5, 0.7];
/// A straight solve aims at the first multiple, since only the second share of its gap shows in a proof.
const STRAIGHT_MULTIPLE: f64 = 2.0;
const SHOWN_SHARE: f64 = 0.45;

/// Guards are reviewed whenever the gap has fallen to this share of what it was, and before a proof.
const REVIEW_FALL: f64 = 0.1;
/// Within this share of the cost, two reviews should be enough.
const LATE_GAP: f64 = 1e-3;
/// Guards that an earlier schedule left wait for this share of the cost, or this multiple of the wanted gap.
const TAUGHT_GAP: [f64; 2] = [2e-2, 30.0];
/// Within this share, the flows have all but stopped moving.
const CALM_GAP: f64 = 3e-5;
/// Within this multiple of the wanted gap, periods that finish apart leave their reviews until then.
const LAST_REVIEW: f64 = 3.0;

/// Within this multiple of it, a dispatch shows what room its voltages will need. They are fitted to that once.
const VOLTAGES_GAP: f64 = 100.0;

/// The most times that they may put off a proof, and that a whole check may put off the end.
const MOST_REVIEWS: usize = 8;
const MOST_AUDITS: usize = 4;
/// Each review that does allows so many more steps, and each check twice as many.
const STEPS_A_REVIEW: usize = 5;

/// A rehearsal leaves its waypoint at this multiple of the wanted gap. Any deeper, and new sets would jam there.
const WAYPOINT_GAP: f64 = 30.0;
/// A slow day's savings may be so slight that the grid itself would jam there. It leaves one at this share of its cost,
/// times the share of its areas that are still to come, if that is sooner.
const SLOW_WAYPOINT_GAP: f64 = 3e-3;

/// A solve from there has jammed if it is still at the second multiple after the first count of steps.
const JAMMED: (usize, f64) = (10, 10.0);
/// A slow day may start much further out. It has jammed if, after so many steps, each has left more than this share of the gap.
const SLOW_JAMMED: (usize, f64) = (6, 0.875);
/// New sets are taken in by at least so many steps, the first of which is followed by a review.
const FEWEST_WAVE_STEPS: usize = 2;

/// How one solve of the day ended, in its own money and penalties.
pub struct Found {
    pub ending: Ending,
    pub best: Candidate,
    pub bound: Bound,
    pub cost_on_plan: f64,
    /// Of stored energy, by place among all areas.
    pub worths: Vec<(usize, f64)>,
    pub doubtful_areas: Vec<usize>,
    /// Where it can be resumed, if that was wanted.
    pub start: Option<Start>,
    pub steps: usize,
    pub rounds: usize,
}

/// Tries to better the incumbent, from a warm start for each period. The prices set what stored energy is worth.
pub fn search(
    day: &Day,
    prices: &[Vec<Complex>],
    incumbent: Incumbent,
    starts: Warm,
    haste: Hurry,
) -> Found {
    let (roster, is_taught) = (Roster::new(day, prices), starts.is_taught);
    let mut joint = Joint::new(&roster, starts);
    let mut search = Search::new(&roster, &mut joint, incumbent, is_taught);
    search.run(day, &mut joint, haste);
    search.found(&joint)
}

/// The same from a waypoint, unless it jams.
pub fn resume<'a>(
    roster: &'a Roster<'a>,
    mut joint: Joint<'a>,
    incumbent: Incumbent,
    from: &Start,
    haste: Hurry,
) -> Option<Found> {
    let mut search = Search::new(roster, &mut joint, incumbent, true);
    search.go_on(from);
    search.run(roster.day, &mut joint, haste);
    (!search.is_abandoned).then(|| search.found(&joint))
}

/// Steps on to where a waypoint is left with this share of the areas still to come, and returns that, unless it jams.
pub fn descend<'a>(
    roster: &'a Roster<'a>,
    mut joint: Joint<'a>,
    (to_come, from): (f64, &Start),
    haste: Hurry,
) -> Option<Start> {
    let mut search = Search::new(roster, &mut joint, Incumbent::new(Candidate::none()), true);
    search.to_come = Some(to_come);
    search.go_on(from);
    search.step_to_proof(&mut joint, FEWEST_WAVE_STEPS, STRAIGHT_MULTIPLE, haste);
    search.start
}

struct Search<'a> {
    roster: &'a Roster<'a>,
    incumbent: Incumbent,
    wanted_gap: f64,
    /// How many are flexible.
    areas: usize,
    haste: Haste,
    /// If there are contingencies, the gap when the guards were last reviewed.
    reviewed_gap: Option<f64>,
    is_taught: bool,
    finishes_apart: bool,
    is_calm: bool,
    /// By period, what its voltages' room has been fitted to. It is empty until then.
    needs: Arc<[Option<Room>]>,
    late_reviews: usize,
    reviews: usize,
    audits: usize,
    /// The best that has been checked whole.
    audited: Option<Candidate>,
    /// The last step's gap, as that.
    share_of_savings: Option<f64>,
    start: Option<Start>,
    /// It is abandoned if it has tried no proof after so many steps.
    patience: usize,
    first_gap: Option<f64>,
    is_abandoned: bool,
    /// If it only goes as far as a waypoint, the share of the areas that are still to come.
    to_come: Option<f64>,
}

#[derive(PartialEq)]
enum Halt {
    Proof,
    LastProof,
    /// The iterate is no longer finite, or no longer wanted.
    Abandoned,
}

impl<'a> Search<'a> {
    fn new(
        roster: &'a Roster<'a>,
        joint: &mut Joint,
        mut incumbent: Incumbent,
        is_taught: bool,
    ) -> Self {
        let day = roster.day;
        if incumbent.is_empty() || day.is_guarded() || day.has_margins() {
            joint.price_plans(incumbent.is_empty());
        }
        incumbent.bound_by(|best| joint.first_bound(best));
        if day.is_guarded() {
            incumbent.allow_for_guards();
        }
        Self {
            roster,
            incumbent,
            wanted_gap: 0.0,
            areas: day.flexible.len(),
            haste: Haste::None,
            reviewed_gap: day.is_guarded().then_some(0.0),
            is_taught,
            finishes_apart: day.finishes_apart(),
            is_calm: false,
            needs: Arc::default(),
            late_reviews: 0,
            reviews: 0,
            audits: 0,
            audited: None,
            share_of_savings: None,
            start: None,
            patience: usize::MAX,
            first_gap: None,
            is_abandoned: false,
            to_come: None,
        }
    }

    fn go_on(&mut self, from: &Start) {
        (self.patience, self.needs) = (from.patience, from.needs.clone());
        // New sets move the flows in the first step. On a slow day, a guard that is found broken much later takes ten more.
        if self.finishes_apart {
            self.reviewed_gap = self.reviewed_gap.map(|_| f64::INFINITY);
        }
    }

    fn found(self, joint: &Joint) -> Found {
        let cost_on_plan = self.incumbent.cost_on_plan;
        let (ending, best, bound) = self.incumbent.finish();
        let worths = self.roster.members().map(|it| (it.index, it.tariff.stored));
        Found {
            ending,
            best,
            bound,
            worths: worths.collect(),
            doubtful_areas: joint.doubtful_areas(),
            start: self.start,
            cost_on_plan,
            steps: joint.steps,
            rounds: joint.rounds,
        }
    }

    /// Takes the last step's gap, and that over the wanted one.
    fn is_at_waypoint(&self, joint: &Joint, gap: f64, distance: f64) -> bool {
        let most = SLOW_WAYPOINT_GAP * self.to_come.unwrap_or(1.0) * joint.cost.abs();
        let is_deep = distance <= WAYPOINT_GAP || self.finishes_apart && gap <= most;
        is_deep && (self.to_come.is_none() || joint.steps >= FEWEST_WAVE_STEPS)
    }

    /// Takes the same. Only a solve from a waypoint can.
    fn has_jammed(&mut self, steps: usize, gap: f64, distance: f64) -> bool {
        let first = *self.first_gap.get_or_insert(gap);
        let is_behind = match self.finishes_apart {
            true => steps >= SLOW_JAMMED.0 && gap > first * SLOW_JAMMED.1.powi(steps as i32),
            false => steps >= JAMMED.0,
        };
        self.patience < usize::MAX && is_behind && distance > JAMMED.1
    }

    /// If that is wanted, the first time that it is called after a step.
    fn leave_start(&mut self, joint: &mut Joint, is_early: bool) {
        let day = self.roster.day;
        if let Some(gap) = self
            .share_of_savings
            .filter(|_| (day.leaves_start || self.to_come.is_some()) && self.start.is_none())
        {
            let start = self
                .start
                .insert(Start::new(self.roster, joint, gap, is_early));
            start.needs = self.needs.clone();
            day.rehearsal.inspect(|it| it.leave(start));
        }
    }

    fn run(&mut self, day: &Day, joint: &mut Joint, haste: Hurry) {
        let [mut multiple, least_multiple] = GAP_MULTIPLES;
        if self.incumbent.is_empty() {
            multiple = STRAIGHT_MULTIPLE;
        } else {
            self.wanted_gap = multiple * self.incumbent.allowance(self.incumbent.cost_on_plan);
        }
        let (mut failures, mut waits) = (0, 0..MOST_WAITS);
        // Settling ramps and checking contingencies take as long as many steps, and must be left that time.
        let pressed: Hurry = &|| match haste() {
            Haste::Some if day.is_guarded() => Haste::None,
            Haste::Utmost if day.is_intricate() => Haste::Spent,
            Haste::Spent if day.is_intricate() => Haste::Overdue,
            other => other,
        };
        while let Some(&fewest_steps) = STEPS_BEFORE_PROOFS.get(failures) {
            let halt = self.step_to_proof(joint, fewest_steps, multiple, pressed);
            if halt == Halt::Abandoned {
                self.is_abandoned = true;
                break;
            }
            self.patience = usize::MAX;
            let best = self.incumbent.best_mut();
            if joint.is_unplanned() && self.haste >= Haste::Spent && !best.is_lawful() {
                let plans = joint.last_resort(haste);
                if plans.is_better_than(best) {
                    *best = plans;
                }
            }
            if haste() == Haste::Cancelled {
                break;
            }
            let allowance = self.incumbent.allowance(joint.cost);
            // There settling takes far longer than the bound, so it waits for one that will do.
            let bound = self
                .finishes_apart
                .then(|| timed("bound", || joint.lower_bound(allowance)));
            let may_wait = halt == Halt::Proof && joint.steps < PATIENT_STEPS[1];
            if may_wait
                && bound
                    .as_ref()
                    .is_some_and(|it| joint.cost - it.trusting > allowance)
                && waits.next().is_some()
            {
                continue;
            }
            let has_time = || !self.incumbent.is_balanced() || pressed() < Haste::Overdue;
            let Some(found) = timed("settling", || joint.settle(&has_time, haste)) else {
                break;
            };
            let bound = bound.unwrap_or_else(|| joint.lower_bound(allowance));
            tracing::debug!(
                gap = found.cost - bound.trusting,
                on_trust = bound.trusting - bound.cost,
                allowance,
                "tried a proof"
            );
            let is_done = self.incumbent.update(found, bound);
            let is_enough = self.haste > Haste::None && self.incumbent.is_solved();
            let may_end = is_done || is_enough || joint.steps >= self.most_steps();
            if halt == Halt::LastProof || may_end && self.passes_audit(day, joint, haste) {
                break;
            }
            if !may_end {
                failures += 1;
                joint.tighten();
                multiple = least_multiple.max(0.7 * multiple);
            }
        }
    }

    fn most_steps(&self) -> usize {
        MOST_STEPS + STEPS_A_REVIEW * (self.reviews + 2 * self.audits)
    }

    /// Whether the best schedule's guards foresaw what every contingency does. If not, the solve learns of it.
    fn passes_audit(&mut self, day: &Day, joint: &mut Joint, haste: Hurry) -> bool {
        if self.reviewed_gap.is_none() {
            return true;
        }
        let surprises = timed("check", || check_all(day, self.incumbent.best_mut(), haste));
        let surprise: f64 = surprises.iter().sum();
        if surprise > 0.0 && day.finishes_apart() {
            let best = self.incumbent.best_mut();
            timed("mending", || mend_apart(day, best, haste));
            if best.periods.iter().all(|it| it.surprise == 0.0) && self.incumbent.is_optimal() {
                return true;
            }
        }
        // Settling can stray where power is free, so an earlier schedule may be the more secure.
        let best = self.incumbent.best_mut();
        if let Some(earlier) = self
            .audited
            .take()
            .filter(|it| surprise > 0.0 && it.cost < best.cost)
        {
            *best = earlier;
        }
        if surprise == 0.0 || self.audits == MOST_AUDITS || haste() >= Haste::Utmost {
            return true;
        }
        (self.audits, self.is_calm) = (self.audits + 1, false);
        self.audited = Some(best.clone());
        joint.take_guards(&surprises);
        false
    }

    /// Reviews the guards if that is due. Returns whether a proof may rest on them.
    fn review(&mut self, joint: &mut Joint, gap: f64, wants_proof: bool, haste: Hurry) -> bool {
        let Some(last) = &mut self.reviewed_gap else {
            return true;
        };
        *last = last.max(gap);

        if self.is_taught
            && !wants_proof
            && gap > (TAUGHT_GAP[0] * joint.cost.abs()).max(TAUGHT_GAP[1] * self.wanted_gap)
        {
            return true;
        }
        // So near the end, a calm review stays true. The audit would show if it hadn't.
        let is_known = self.is_calm && *last <= CALM_GAP * joint.cost.abs()
            || self.finishes_apart && self.late_reviews > 0 && gap < LAST_REVIEW * self.wanted_gap;
        if !wants_proof && gap > REVIEW_FALL * *last || is_known || self.reviews == MOST_REVIEWS {
            return true;
        }
        *last = gap;
        self.late_reviews += usize::from(wants_proof || gap <= LATE_GAP * joint.cost.abs());
        if self.late_reviews > 0 {
            joint.defer_collapses();
        }
        let is_changed = timed("review", || joint.review(self.late_reviews > 2, haste));
        self.reviews += usize::from(is_changed && wants_proof);
        self.is_calm = !is_changed;
        !is_changed
    }

    /// Steps until another proof is worth trying.
    fn step_to_proof(
        &mut self,
        joint: &mut Joint,
        fewest_steps: usize,
        gap_multiple: f64,
        haste: Hurry,
    ) -> Halt {
        let (mut before, mut waits) = (joint.steps, 0..MOST_WAITS);
        while joint.steps < self.most_steps() {
            if let Some(halt) = self.heed(haste(), joint) {
                if self.roster.day.rehearsal.is_some() || self.to_come.is_some() {
                    self.leave_start(joint, true);
                }
                return halt;
            }
            let gap = joint.improve(self.wanted_gap);
            if !gap.is_finite() || joint.steps > self.patience {
                return Halt::Abandoned;
            }
            let (steps, taken) = (joint.steps, joint.steps - before);
            if steps >= LATE_STEPS && steps * self.areas >= LATE_AREA_STEPS {
                self.incumbent.ask_for_less();
            }
            joint
                .cost_on_plan()
                .inspect(|it| self.incumbent.cost_on_plan = *it);
            self.wanted_gap = gap_multiple * self.incumbent.allowance(joint.cost);
            let distance = gap / self.wanted_gap;
            tracing::debug!(steps, joint.rounds, distance, "stepped");
            if self.has_jammed(steps, gap, distance) {
                return Halt::Abandoned;
            }
            self.share_of_savings = Some(distance * gap_multiple * self.incumbent.savings_left());
            self.roster.day.rehearsal.inspect(|it| it.note_step());
            if self.to_come.is_some() && distance <= WAYPOINT_GAP {
                joint.go_no_deeper();
            }
            if self.finishes_apart && self.needs.is_empty() && distance <= VOLTAGES_GAP {
                self.needs = timed("fitting voltages", || joint.fit_voltages()).into();
            }
            if self.is_at_waypoint(joint, gap, distance) {
                self.leave_start(joint, false);
                if self.to_come.is_some() {
                    return Halt::Abandoned;
                }
            }
            let room = match joint.is_unplanned() {
                true => SHOWN_SHARE * (self.wanted_gap - gap),
                false => 0.5 * self.wanted_gap,
            };
            let is_ready = gap <= self.wanted_gap
                && taken >= fewest_steps
                && (joint.unresolved() <= room || waits.next().is_none());
            let is_due = steps >= PATIENT_STEPS[usize::from(joint.is_unplanned())]
                || self.haste > Haste::None && gap <= HASTY_GAP * joint.penalty();
            let wants_proof = is_ready || (is_due && taken >= STEPS_A_LATE_PROOF);
            // Periods that finish apart review their own guards as they do.
            let is_last_review = wants_proof && !self.finishes_apart;
            if wants_proof {
                joint.defer_collapses();
            }
            match (wants_proof, self.review(joint, gap, is_last_review, haste)) {
                (true, true) => return Halt::Proof,
                (true, false) => before = steps,
                _ => {}
            }
        }
        Halt::Proof
    }

    /// When the haste grows, it ends if a schedule is in hand. A proof that failed so early would
    /// count against the areas' sets, so it only looks whether the limits can be kept already.
    fn heed(&mut self, haste: Haste, joint: &mut Joint) -> Option<Halt> {
        if haste <= std::mem::replace(&mut self.haste, haste) {
            return None;
        }
        if haste == Haste::Cancelled {
            return Some(Halt::Abandoned);
        }
        if haste >= Haste::Spent && (self.incumbent.is_balanced() || self.incumbent.is_empty()) {
            return Some(if joint.steps > 0 {
                Halt::LastProof
            } else {
                Halt::Abandoned
            });
        }
        let has_one = self.incumbent.is_solved()
            || joint.steps > 0
                && joint
                    .settle(&|| true, &|| haste)
                    .is_some_and(|it| it.is_lawful());
        has_one.then_some(Halt::LastProof)
    }
}
