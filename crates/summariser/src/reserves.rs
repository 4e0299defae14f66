//! Leaves the centres the room that the proof sets aside for forecast error.
//!
//! The tracer only has an estimate of that room, so the prover judges each centre that has little more.

use std::sync::Arc;

use certificate::Checker;
use certificate::physics::{Proof, Prover};
use num_complex::Complex32;
use tracer::Witness;

use crate::Error;
use crate::across::{Across, Traced};
use crate::baseline::{self, Baseline};
use crate::centres::{Known, VOUCHED_SLACK};
use crate::classes::Fleet;
use crate::last_resort::or_refusal;
use crate::model::Model;
use crate::progress::Meter;
pub use dispatcher::Reserves;

/// A centre with more slack than this has room for any estimate's error.
pub const SURE_SLACK: f64 = 0.1;
/// The estimate is raised by each of these in turn, in the periods for which it was too low.
const RAISES: [f32; 3] = [1.3, 1.7, 2.5];
/// It is lowered by each of these where it leaves no centre. Too high an estimate at one limit pushes a centre past another.
const LOWERINGS: [f32; 2] = [0.85, 0.7];
/// It is lowered by this where it leaves no room though the prover finds some.
const LOWERED: f32 = 0.7;

/// Finds a baseline whose centres can carry a proof, and leaves in `model` the reserves that it took.
pub fn baseline(
    checker: &Checker,
    model: &mut Model,
    meter: &Meter,
    fleet: &Fleet,
    known: &[Option<Known>],
) -> Result<Baseline, Error> {
    let find =
        |model: &Model| baseline::find(checker, &mut Across::new(model, meter), fleet, known);
    let mut baseline = find(model).or_else(|refusal| lowered(checker, model, refusal, find))?;
    let mut prover = Prover::new(checker.model());
    for raise in RAISES {
        let mut short = Vec::from_iter(0..checker.day().periods);
        short.retain(|&period| !is_known(known, period, &baseline.outputs));
        short.retain(|&period| !has_room(checker, &mut prover, period, &baseline.centres[period]));
        if short.is_empty() {
            break;
        }
        model.leave(checker, &short, raise);
        baseline = find(model)?;
    }
    for (period, centre) in baseline.centres.iter().enumerate() {
        if centre.slack() == VOUCHED_SLACK {
            model.leave(checker, &[period], LOWERED);
        }
    }
    Ok(baseline)
}

/// What `find` gives with less than the estimate, in the periods that are refused only for that.
fn lowered(
    checker: &Checker,
    model: &mut Model,
    refusal: Error,
    find: impl Fn(&Model) -> Result<Baseline, Error>,
) -> Result<Baseline, Error> {
    let mut found = Err(refusal.clone());
    for share in LOWERINGS {
        if let Err(Error::Infeasible {
            periods,
            is_for_error: true,
            ..
        }) = &found
        {
            model.leave(checker, &periods.all, share);
            found = find(model);
        }
    }
    or_refusal(found, refusal)
}

/// Whether an earlier run has proved a period round its centres, with the stores on these `outputs`.
pub fn is_known(known: &[Option<Known>], period: usize, outputs: &[Vec<f64>]) -> bool {
    let known = known.get(period).and_then(Option::as_ref);
    known.is_some_and(|it| it.is_proved && *it.baseline == *outputs[period])
}

/// Drops each period's centre if it has too little room, unless that is known to be enough.
pub fn sift(
    checker: &Checker,
    centres: &mut [Option<Arc<Traced>>],
    is_known: impl Fn(usize) -> bool,
) {
    let mut prover = Prover::new(checker.model());
    for (period, centre) in centres.iter_mut().enumerate().filter(|it| !is_known(it.0)) {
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
    (prover.prove_period(
        (period, &checker.figures(period)),
        &mut outputs,
        (&[[0]], &[]),
    ))
    .ok()
}
