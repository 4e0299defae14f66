//! Solves one period on its own, with every area's exchange given.

use std::sync::Arc;

use grid::Complex;
use summary::Kind;

use super::{Bold, CLEAR_SHARE, GridIterate, GridState, Model, SLIGHT_SHARE};
use crate::Haste;
use crate::conditions::Conditions;
use crate::margin::Room;
use crate::secure::Checked;

/// A period is solved to this share of its cost.
const ACCURACY: f64 = 1e-7;
/// The barrier from which checked steps set out: from a flat start, in MW at the dearest price times
/// the strictness, and from where others ended, in MW at the prices there.
pub(super) const AFRESH_MW: f64 = 1e3;
const RESUMING_MW: f64 = 0.01;
/// A warm start has this many times the barrier if penalties set its prices. The areas will move
/// those far, and it would jam on the way.
const STRAINED_WARMTH: f64 = 100.0;
/// A supply that is held pays this share of an overload's penalty for each MW squared.
const HOLDING: f64 = 1e-6;
/// Less than this past a period's guards and margins is rounding.
const ROUNDING_MVA: f64 = 0.01;
/// A violation counts as unavoidable once no more than this share of its penalty is left unproven.
pub const PENALTY_LEFT: f64 = 0.1;

/// The generation that carries one period.
#[derive(Clone)]
pub struct Dispatch {
    pub state: GridState,
    /// For an hour.
    pub cost: f64,
    /// The parts of that which are for generation, insecurity and violations. The rest is for rounding.
    generation_cost: f64,
    pub insecurity: f64,
    pub penalty: f64,
    /// What is charged only for entering margins: branches' and voltages', in the penalty or else the rest, and guards', in the insecurity.
    pub for_margins: [f64; 2],
    /// With these exchanges, no hour costs less if losses are linear, and they earn no more than this.
    pub lower_bound: f64,
    pub gain_from_losses: f64,
    pub is_balanced: bool,
    pub site_prices: Vec<Complex>,
    /// What every contingency would do to each island, if that is known.
    pub checked: Option<Arc<[Checked]>>,
    /// The MVA of that which its guards had not foreseen.
    pub surprise: f64,
    /// The room that the audit has found its voltages to need, if it has.
    pub voltage_needs: Option<Room>,
}

impl Dispatch {
    pub fn is_lawful(&self) -> bool {
        self.is_balanced && self.state.violations.is_none()
    }

    /// The part of its cost that is for rounding, and for margins that it enters with no violation.
    fn rest(&self) -> f64 {
        self.cost - self.generation_cost - self.insecurity - self.penalty
    }

    /// Where a margin's penalty sets the prices, it is also what makes rounding dear.
    pub fn for_all_margins(&self) -> f64 {
        let [flows, guards] = self.for_margins;
        match flows + guards > (self.rest() - flows).abs() {
            true => flows.min(self.penalty) + guards + self.rest(),
            false => flows + guards,
        }
    }

    /// Whether it breaks a limit, or goes further past guards or into margins than a lawful one.
    pub(super) fn is_more_strained_than(&self, other: &Self, model: &Model) -> bool {
        let mva = |it: &Self| {
            it.insecurity / model.penalties.insecure_per_mva
                + it.for_margins[0] / model.penalties.overload_per_mva
        };
        !self.is_lawful() || mva(self) > (1.0 + SLIGHT_SHARE) * mva(other) + ROUNDING_MVA
    }

    pub fn charge_insecurity(&mut self, more: f64) {
        self.insecurity += more;
        self.cost += more;
    }

    /// In another model's money, and at its penalties. Its bound doesn't carry over.
    pub fn repriced(mut self, from: &Model, to: &Model) -> Self {
        let (unit, rise) = (from.money / to.money, to.penalties.over(from.penalties));
        let rounding = self.rest();
        self.generation_cost *= unit;
        self.insecurity *= unit;
        self.penalty *= rise;
        self.for_margins[0] *= if self.penalty > 0.0 {
            rise
        } else {
            rise.min(unit)
        };
        self.for_margins[1] *= unit;
        self.cost =
            self.generation_cost + self.insecurity + self.penalty + rounding * rise.min(unit);
        self.lower_bound = f64::NEG_INFINITY;
        self.site_prices.iter_mut().for_each(|price| *price *= unit);
        if self.penalty > 0.0 {
            let most = to.penalties.unserved_per_mw * to.money;
            self.state
                .prices
                .iter_mut()
                .for_each(|it| *it = it.clamp(-most, most));
            let most = to.penalties.overload_per_mva * to.money;
            (self.state.bottlenecks.iter_mut()).for_each(|it| it.price = it.price.min(most));
        }
        self
    }

    /// Adds the penalty for the ramps that its state shows passed.
    pub fn charge_ramps(&mut self, model: &Model) {
        let charge = self.ramp_penalty(model);
        self.cost += charge;
        self.penalty += charge;
    }

    /// Undoes that, and takes them out of its state.
    pub fn forgive_ramps(&mut self, model: &Model) -> &mut GridState {
        let charge = self.ramp_penalty(model);
        self.state.forget_ramps();
        self.cost -= charge;
        self.penalty = (self.penalty - charge) * f64::from(!self.state.violations.is_none());
        &mut self.state
    }

    fn ramp_penalty(&self, model: &Model) -> f64 {
        let passed = self
            .state
            .breaches
            .iter()
            .filter(|it| it.kind == Kind::Ramp);
        passed.map(|it| it.excess).sum::<f64>() * model.penalties.ramp_per_mw
    }

    /// Whether it balances, and its bound shows that any violation is unavoidable nearby.
    pub(super) fn is_solved(&self) -> bool {
        let unproven = self.cost - self.lower_bound;
        self.is_lawful() || self.is_balanced && unproven <= PENALTY_LEFT * self.penalty
    }

    pub fn is_better_than(&self, other: &Self) -> bool {
        // A proof counts only between violations that are much the same.
        let is_close = !self.violates_less_than(other, CLEAR_SHARE)
            && !other.violates_less_than(self, CLEAR_SHARE);
        let rank = |it: &Self| (!it.is_balanced, is_close && !it.is_solved(), it.cost);
        self.cost.is_finite() && rank(self) < rank(other)
    }
}

/// A period's dispatch, and an iterate from part of the way there.
pub type Solved<'a> = (Dispatch, GridIterate<'a>);

/// Keeps the iterate at which the barrier first fell to so many MW at the period's prices.
pub(super) struct Warm<'a> {
    pub mw: f64,
    pub kept: Option<GridIterate<'a>>,
}

impl<'a> Warm<'a> {
    pub fn at(mw: f64) -> Self {
        Self { mw, kept: None }
    }

    pub fn offer(&mut self, period: &GridIterate<'a>, barrier: f64) {
        if period.least_barrier > 0.0 && !period.is_warm(self.mw, period.least_barrier) {
            self.kept = None;
        } else if self.kept.is_none() && period.is_warm(self.mw, barrier) {
            self.kept = Some(period.clone());
        }
    }
}

/// Where checked steps from `period` end.
fn descend<'a>(
    mut period: GridIterate<'a>,
    barrier: f64,
    warmth: f64,
    has_time: &dyn Fn() -> bool,
) -> Solved<'a> {
    let mut warm = Warm::at(warmth);
    period.descend(barrier, &mut warm, has_time);
    (period.dispatch(), warm.kept.unwrap_or(period))
}

pub fn keep_better<'a>(best: &mut Solved<'a>, found: Solved<'a>) {
    if found.0.is_better_than(&best.0) {
        *best = found;
    }
}

impl Model<'_> {
    /// Solves from a flat start. The iterate is from when the barrier fell to `warmth` MW.
    pub fn dispatch(&self, outlook: &Conditions, exchanges: &[Complex], warmth: f64) -> Solved<'_> {
        Bold::new(self, outlook, exchanges.to_vec(), warmth).solve(&|| Haste::None)
    }

    /// Tries checked steps from a flat start, with a barrier of so many MW at the dearest price.
    pub fn start_afresh<'a>(
        &'a self,
        outlook: &Conditions,
        mw: f64,
        warmth: f64,
        best: &mut Solved<'a>,
        has_time: &dyn Fn() -> bool,
    ) {
        let barrier = mw * self.dearest_mwh;
        let flat = GridIterate::new(self, outlook, best.1.exchanges.clone(), barrier);
        keep_better(best, descend(flat, barrier, warmth, has_time));
    }

    /// Finds the dispatch that other prices would give, and goes on from there at the true ones.
    /// `tilt` takes each supply's bus, and gives what to add to its price, as a share of an overload's penalty.
    /// The others are held near where they are in `origin`.
    pub fn start_afar(
        &self,
        outlook: &Conditions,
        exchanges: Vec<Complex>,
        (mut tilt, origin): (impl FnMut(usize) -> Option<f64>, Option<&GridIterate>),
        warmth: f64,
        has_time: &dyn Fn() -> bool,
    ) -> Solved<'_> {
        let barrier = AFRESH_MW * self.dearest_mwh;
        let mut flat = GridIterate::new(self, outlook, exchanges, barrier);
        let penalty = self.penalties.overload_per_mva;
        for (at, outputs) in flat.outputs.iter_mut().enumerate() {
            let origin = origin.map_or(outputs.value, |it| it.outputs[at].value);
            outputs.tilt(
                (outlook, self.money),
                |bus| Some(tilt(bus)? * penalty),
                origin,
                HOLDING * penalty,
            );
        }
        let (_, mut afar) = descend(flat, barrier, RESUMING_MW, has_time);
        for outputs in &mut afar.outputs {
            outputs.tilt((outlook, self.money), |_| Some(0.0), outputs.value, 0.0);
        }
        afar.resume_while(warmth, has_time)
    }
}

impl<'a> GridIterate<'a> {
    /// Takes checked steps from here.
    pub fn resume(self, warmth: f64) -> Solved<'a> {
        self.resume_while(warmth, &|| true)
    }

    pub fn resume_while(self, warmth: f64, has_time: &dyn Fn() -> bool) -> Solved<'a> {
        let barrier = RESUMING_MW * self.price_level();
        descend(self, barrier, warmth, has_time)
    }

    /// Whether this barrier has fallen to so many MW at the period's prices.
    pub fn is_warm(&self, mw: f64, barrier: f64) -> bool {
        let is_strained = self.mean_price() > self.model.dearest_mwh;
        barrier <= mw * if is_strained { STRAINED_WARMTH } else { 1.0 } * self.price_level()
    }

    pub fn wanted_gap(&self) -> f64 {
        ACCURACY * self.cost().abs().max(1.0)
    }

    pub fn dispatch(&self) -> Dispatch {
        let is_balanced = self.is_balanced();
        // A guard that can't be kept may be passed by less than its tolerance, at its whole penalty. That is no rounding.
        let [leftover, past_guards] = match is_balanced {
            true => self.cost_of_mismatch(),
            false => [0.0; 2],
        };
        let state = self.state();
        Dispatch {
            penalty: if state.violations.is_none() {
                0.0
            } else {
                self.penalty()
            },
            state,
            cost: self.cost() + leftover + past_guards,
            generation_cost: self.generation_cost(),
            insecurity: self.insecurity() + past_guards,
            for_margins: self.for_margins(),
            checked: None,
            surprise: 0.0,
            voltage_needs: None,
            lower_bound: self.lower_bound(),
            gain_from_losses: self.gain_from_losses(),
            is_balanced,
            site_prices: self.site_prices(),
        }
    }
}
