//! Leaves the centres the room that the proof sets aside for forecast error.
//!
//! The tracer only has an estimate of that room, so the prover judges each centre that has little more.

mod estimate;

use std::cell::LazyCell;
use std::sync::Arc;

use certificate::Checker;
use certificate::physics::{Proof, Prover};
use grid::lanes::F32s;
use num_complex::Complex32;
use tracer::Witness;

use crate::across::{Across, Traced};
use crate::baseline::{self, Baseline};
use crate::centres::{Known, VOUCHED_SLACK};
use crate::classes::Fleet;
use crate::progress::Meter;
use crate::{Error, firm};
pub use estimate::Reserves;

/// A centre with more slack than this has room for any estimate's error.
pub const SURE_SLACK: f64 = 0.1;
/// The estimate is raised by each of these in turn, in the periods for which it was too low.
const RAISES: [f64; 3] = [1.3, 1.7, 2.5];
/// It is lowered by this where it leaves no room though the prover finds some.
const LOWERED: f64 = 0.7;

/// A model of the day in which the tracer leaves the estimated room.
pub fn model(checker: &Checker) -> tracer::Model {
    let mut model = tracer::Model::new(checker.day());
    if checker.day().forecast_error.solar > 0.0 {
        (0..checker.day().periods).for_each(|period| _ = model.copy_period(period));
    }
    leave(checker, &mut model, 0..checker.day().periods, 1.0);
    model
}

/// The tracer's number for a period with its plants held to their firm power. A witness that has no use
/// for the top of their range is better off there, since it needs no room for their shortfall.
pub fn firmly(checker: &Checker, period: usize) -> usize {
    let day = checker.day();
    match day.forecast_error.solar > 0.0 && !checker.is_firm(period) && firm::may_lack(day, period)
    {
        true => day.periods + period,
        false => period,
    }
}

/// The same for another run of the day. With no room to leave, nothing has changed the `first`'s.
pub fn model_again(checker: &Checker, first: &Arc<tracer::Model>) -> Arc<tracer::Model> {
    match checker.day().has_doubts() {
        false => first.clone(),
        true => model(checker).into(),
    }
}

/// Gives the tracer some periods as the proof takes them.
pub fn leave(
    checker: &Checker,
    model: &mut tracer::Model,
    periods: impl IntoIterator<Item = usize>,
    raise: f64,
) {
    let day = checker.day();
    if !day.has_doubts() {
        return;
    }
    // Each with the tracer's number for it.
    let (mut cases, mut numbers) = (Vec::new(), Vec::new());
    for period in periods {
        cases.push((period, checker.is_firm(period)));
        numbers.push(period);
        let copy = firmly(checker, period);
        if copy != period {
            cases.push((period, true));
            numbers.push(copy);
        }
    }
    let pieces = LazyCell::new(|| checker.model().pieces());
    for (cases, numbers) in cases.chunks(F32s::LANES).zip(numbers.chunks(F32s::LANES)) {
        let reserves = Reserves::of(day, &pieces, cases);
        model.reserve(numbers, raise as f32, |limit| reserves.lanes(limit));
        for (lane, &number) in numbers.iter().enumerate() {
            model.restrict(number, |device| reserves.range(lane, device));
        }
    }
}

/// Finds a baseline whose centres can carry a proof, and leaves in `model` the reserves that it took.
pub fn baseline(
    checker: &Checker,
    model: &mut Arc<tracer::Model>,
    meter: &Meter,
    fleet: &Fleet,
    known: &[Option<Known>],
) -> Result<Baseline, Error> {
    let find = |model: &tracer::Model| {
        baseline::find(checker, &mut Across::new(model, meter), fleet, known)
    };
    let (mut baseline, mut prover) = (find(model)?, Prover::new(checker.model()));
    for raise in RAISES {
        let mut short = Vec::from_iter(0..checker.day().periods);
        short.retain(|&period| !has_room(checker, &mut prover, period, &baseline.centres[period]));
        if short.is_empty() {
            break;
        }
        let own = Arc::get_mut(model).expect("a model with reserves is not shared");
        leave(checker, own, short, raise);
        baseline = find(model)?;
    }
    for (period, centre) in baseline.centres.iter().enumerate() {
        if centre.slack() == VOUCHED_SLACK {
            let own = Arc::get_mut(model).expect("a model with reserves is not shared");
            leave(checker, own, [period], LOWERED);
        }
    }
    Ok(baseline)
}

/// Drops each period's centre if it has too little room.
pub fn sift(checker: &Checker, centres: &mut [Option<Arc<Traced>>]) {
    let mut prover = Prover::new(checker.model());
    for (period, centre) in centres.iter_mut().enumerate() {
        centre.take_if(|centre| !has_room(checker, &mut prover, period, centre));
    }
}

fn has_room(checker: &Checker, prover: &mut Prover, period: usize, centre: &Traced) -> bool {
    centre.slack() > SURE_SLACK
        || !checker.day().has_doubts()
        || is_proved(checker, prover, period, centre)
}

/// Whether the prover finds room at every limit in a dispatch, with nothing round it.
pub fn is_proved(checker: &Checker, prover: &mut Prover, period: usize, centre: &Traced) -> bool {
    prove(checker, prover, period, &centre.witness).is_some()
}

/// The proof of that.
pub fn prove(
    checker: &Checker,
    prover: &mut Prover,
    period: usize,
    witness: &Witness,
) -> Option<Proof> {
    let ends = &witness.ends;
    let mut outputs = |_, end: usize, outputs: &mut [Complex32]| {
        for (output, &[p, q]) in outputs.iter_mut().zip(&ends[end % ends.len()].outputs) {
            *output = Complex32::new(p, q);
        }
    };
    (prover.prove(&checker.figures(period), &mut outputs, &[[0]], &[])).ok()
}
