//! Solves one period on its own by steps that aren't checked. It can pause on the way.

use grid::Complex;

use super::dispatch::{AFRESH_MW, Solved, Warm, keep_better};
use super::{Dispatch, GridIterate, Model};
use crate::conditions::Conditions;
use crate::flood::is_plainly_flooded;
use crate::{Haste, Hurry};

const MOST_STEPS: usize = 100;
/// A rough solve stops after so many if its period is [flooded](crate::flood), since that never settles.
const FLOODED_STEPS: usize = 30;
/// It also stops once two looks have found the same violation, to within this share.
const SETTLED_SHARE: f64 = 0.02;
/// It looks this often whether it is still wanted.
const STEPS_A_LOOK: usize = 10;
/// The first barriers to try, in MW at the dearest price. The first suits a grid that can meet its
/// limits. One that can't has prices as high as the penalties, and jams unless the barrier is too.
/// A strict solve is only asked for then, so it has the second alone, times its strictness.
const FIRST_BARRIERS_MW: [f64; 2] = [10.0, 1e4];
/// It has jammed after this many steps in a row that are shorter than this share.
const JAM: (usize, f64) = (3, 0.1);

pub struct Bold<'a, 'o> {
    pub period: GridIterate<'a>,
    pub outlook: &'o Conditions<'o>,
    warm: Warm<'a>,
    /// The first barrier, and the one to start again with.
    barriers_mw: (f64, Option<f64>),
    steps: usize,
    short_steps: usize,
}

impl<'a, 'o> Bold<'a, 'o> {
    /// From a flat start. It keeps the iterate from when the barrier falls to `warmth` MW.
    pub fn new(
        model: &'a Model,
        outlook: &'o Conditions,
        exchanges: Vec<Complex>,
        warmth: f64,
    ) -> Self {
        let [first, second] = FIRST_BARRIERS_MW;
        let barriers_mw = match model.strictness > 1.0 {
            true => (second * model.strictness, None),
            false => (first, Some(second)),
        };
        Self {
            period: GridIterate::new(model, outlook, exchanges, barriers_mw.0 * model.dearest_mwh),
            outlook,
            warm: Warm::at(warmth),
            barriers_mw,
            steps: 0,
            short_steps: 0,
        }
    }

    pub fn start_again(&mut self) {
        let exchanges = std::mem::take(&mut self.period.exchanges);
        *self = Self::new(self.period.model, self.outlook, exchanges, self.warm.mw);
    }

    fn start_at(&mut self, mw: f64) {
        let (model, exchanges) = (
            self.period.model,
            std::mem::take(&mut self.period.exchanges),
        );
        self.period = GridIterate::new(model, self.outlook, exchanges, mw * model.dearest_mwh);
        (self.warm.kept, self.steps, self.short_steps) = (None, 0, 0);
    }

    /// Steps until it is solved, or the gap is within this share of the cost. Returns whether it got there.
    pub fn approach(&mut self, share: f64, haste: Hurry) -> bool {
        self.approach_within(MOST_STEPS, share, haste)
    }

    fn approach_within(&mut self, most_steps: usize, share: f64, haste: Hurry) -> bool {
        while self.steps < most_steps {
            if self.steps.is_multiple_of(STEPS_A_LOOK) && haste() == Haste::Cancelled {
                break;
            }
            self.steps += 1;
            let period = &mut self.period;
            let wanted_gap = period.wanted_gap();
            // Damped steps close the gap without nearing the optimum, so it must wait for them.
            let still_to_go = if period.damping > 0.0 {
                period.cost() - period.lower_bound()
            } else {
                0.0
            };
            let reach = period.improve(wanted_gap.max(still_to_go));
            let (gap, is_short) = (reach.gap(), reach.step().shorter() < JAM.1);
            if gap.after <= wanted_gap && period.is_balanced() {
                return true;
            }
            if gap.after <= wanted_gap {
                period.hold_still();
            }
            // Prices follow a barrier that is still far too high, and would make that look low.
            if period.guards.is_none() || gap.after < period.cost().abs() {
                self.warm.offer(period, gap.mean());
            }
            if !is_short && gap.after < share * period.cost().abs() {
                return true;
            }
            self.short_steps = if is_short { self.short_steps + 1 } else { 0 };
            let is_broken = !gap.after.is_finite();
            if let Some(mw) =
                (self.barriers_mw.1).take_if(|_| self.short_steps >= JAM.0 || is_broken)
            {
                self.start_at(mw);
            } else if is_broken {
                // A flat start at least has finite numbers, and shows all of its load as unserved.
                self.start_at(self.barriers_mw.0);
                self.steps = MOST_STEPS;
            }
        }
        false
    }

    /// Finishes, but does without its guards if they keep it from balancing in time.
    pub fn finish_somehow(mut self, haste: Hurry) -> Solved<'a> {
        let (model, outlook, exchanges) = (
            self.period.model,
            self.outlook,
            self.period.exchanges.clone(),
        );
        let (found, warm) = match haste() < Haste::Utmost {
            true => self.finish(),
            false => self.so_far(),
        };
        match found.is_balanced || haste() == Haste::Cancelled {
            true => (found, warm),
            false => (model.dispatch(&outlook.owned(), &exchanges, 0.0).0, warm),
        }
    }

    /// The whole way, unless it is cancelled. A solve gives its cores up only where it asks about haste.
    pub fn solve(mut self, haste: Hurry) -> Solved<'a> {
        self.approach(0.0, haste);
        match haste() {
            Haste::Cancelled => self.so_far(),
            _ => self.finish(),
        }
    }

    /// Takes checked steps only if it doesn't balance without them, since they can cost a hundred ordinary solves.
    pub fn roughly(mut self, haste: Hurry) -> Dispatch {
        let (grid, outlook) = (self.period.model.grid, self.outlook);
        let mut best: Option<Dispatch> = None;
        for most in (FLOODED_STEPS..=MOST_STEPS).step_by(STEPS_A_LOOK) {
            if self.approach_within(most, 0.0, haste) || haste() == Haste::Cancelled {
                best = Some(self.period.dispatch());
                break;
            }
            let is_last =
                most == MOST_STEPS || is_plainly_flooded(grid, outlook, &self.period.state());
            // Where losses pay, the steps pass through wild states, and the last may be one. So each look counts.
            let found = match self.period.is_concave() {
                true => self.period.at_rest(),
                // Any look that balances would outrank one that doesn't quite, however wild it was.
                false if is_last && best.is_some() => self.period.at_rest(),
                false if is_last => self.period.dispatch(),
                false => continue,
            };
            let is_same = |it: &Dispatch| {
                (it.is_balanced && found.is_balanced)
                    && (it.penalty - found.penalty).abs() < SETTLED_SHARE * found.penalty
            };
            let is_settled = best.as_ref().is_some_and(is_same);
            best = best.filter(|it| !found.is_better_than(it)).or(Some(found));
            if is_last || is_settled {
                break;
            }
        }
        match best {
            Some(best) if best.is_balanced || haste() == Haste::Cancelled => best,
            _ => self.finish().0,
        }
    }

    fn so_far(&mut self) -> Solved<'a> {
        let mut warm = self.warm.kept.take().unwrap_or_else(|| self.period.clone());
        warm.take_guards(self.outlook, 0.0);
        (self.period.dispatch(), warm)
    }

    /// Goes on by checked steps, unless it has a lawful dispatch or a proof.
    pub fn finish(mut self) -> Solved<'a> {
        let (model, warmth) = (self.period.model, self.warm.mw);
        let mut best = self.so_far();
        if !best.0.is_solved() {
            keep_better(&mut best, self.period.resume(warmth));
        }
        if !best.0.is_solved() {
            model.start_afresh(
                self.outlook,
                AFRESH_MW * model.strictness,
                warmth,
                &mut best,
                &|| true,
            );
        }
        best
    }
}
