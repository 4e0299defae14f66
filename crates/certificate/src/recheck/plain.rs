//! Hands a stored proof to the verifier, as dispatches in plain numbers.

use std::collections::BTreeSet;
use std::sync::Mutex;

use grid::{Complex, widen};
use num_complex::Complex32;
use rayon::prelude::*;
use verifier::{Budget, Cause, Cells, Claim, Comparison, Refused, Verifier};

use super::misses;
use super::record::{CHANGED, DAMAGED, Record, Sheet, TOO_TOLERANT};
use crate::comparison::Plan;
use crate::physics::{CENTRE, Unproven};
use crate::{Decoder, Flows, LANES, Rejected, follow_curves};

/// How far a power flow may be from its exact solution, in MVA.
const FLOW_ERROR_MVA: f64 = 1e-5;

/// A prover's tolerance for the dead bands may be this many times the verifier's bound on them. It doubles a small one.
const LOOSEST_PLAY: f64 = 3.0;

/// Confirms some periods, with the links. Each may have the `most_chosen` tolerance, besides that for its dead bands.
/// Where that is far above the verifier's bound, it must be what the fast prover declares. No safety rests on this.
pub fn confirm(
    record: &Record,
    periods: &[usize],
    most_chosen: f64,
    budget: Budget,
    advance: &(dyn Fn() + Sync),
) -> Result<(), Rejected> {
    if periods.is_empty() {
        return Ok(());
    }
    // Files that have changed are the usual cause of a refusal, and far quicker to see.
    each(periods, |period| {
        let sheet = record.sheet(period)?;
        let is_same = has_flows_on_record(record, &sheet, &cells(record, period, &sheet));
        is_same
            .then_some(())
            .ok_or(Rejected::period(period, CHANGED))
    })?;
    let claim = claim(record);
    let verifier = Verifier::new(&claim)?.within(budget);
    let loose = Mutex::new(BTreeSet::new());
    each(periods, |period| {
        let sheet = record.sheet(period)?;
        let cells = cells(record, period, &sheet);
        let play = match &sheet.triangulation.compared {
            Some(compared) => {
                let comparison = comparison(record, period, &sheet, &compared.plan);
                verifier.compared_period(period, &cells, &comparison.ok_or(DAMAGED)?)?
            }
            None => verifier.period(period, &cells)?,
        };
        let claimed = record.summary.periods[period].tolerance_mva;
        if claimed.is_some_and(|it| it > most_chosen + LOOSEST_PLAY * play) {
            loose.lock().expect("no holder panics").insert(period);
        }
        advance();
        Ok(())
    })?;
    let mut loose = loose.into_inner().expect("no holder panics");
    if !loose.is_empty()
        && let Some(doubted) = super::quick::doubted(record, &|| ())
    {
        loose.retain(|it| doubted.sets.contains(it));
    }
    match loose.first() {
        Some(&period) => Err(Rejected::period(period, TOO_TOLERANT)),
        None => Ok(()),
    }
}

/// Refuses the first of these periods whose `miss` a power flow passes.
pub fn try_misses(record: &Record, periods: &[usize]) -> Result<(), Rejected> {
    each(periods, |period| {
        let sheet = record.sheet(period)?;
        (misses::hold(record, period, &sheet, &cells(record, period, &sheet)))
            .then_some(())
            .ok_or(Rejected::period(period, misses::TOO_SMALL))
    })
}

/// Gives the earliest refusal, however the threads run.
fn each(
    periods: &[usize],
    judge: impl Fn(usize) -> Result<(), Rejected> + Sync,
) -> Result<(), Rejected> {
    let verdicts = periods.par_iter().with_max_len(1).map(|&it| judge(it));
    verdicts.find_first(Result::is_err).unwrap_or(Ok(()))
}

fn claim<'a>(record: &'a Record) -> Claim<'a> {
    let widened = |list: &[f32]| Vec::from_iter(list.iter().map(|&it| f64::from(it)));
    let frames = &record.frames;
    Claim {
        day: &record.day,
        summary: &record.summary,
        baselines: frames.iter().map(|it| it.baseline.to_vec()).collect(),
        patterns: frames[0].patterns.iter().map(|it| widened(it)).collect(),
        play: widened(&frames[0].play),
        covers_drift: record.day.covers_drift,
    }
}

fn cells(record: &Record, period: usize, sheet: &Sheet) -> Cells {
    let Sheet { figures, draft, .. } = sheet;
    let mut decoder = Decoder::new(&record.day, figures, &record.frames[period]);
    let mut decode = |slot: usize| {
        [0, 1].map(|end| {
            let mut outputs = vec![Complex32::ZERO; record.day.devices.len()];
            decoder.decode_into(&draft.witnesses[slot], end, &mut outputs);
            outputs
        })
    };
    let centre = decode(CENTRE);
    let witness = |(slot, corner): (usize, &crate::Corner)| {
        let (own, pull) = (decode(slot), corner.pull);
        let pulled = |(&own, &central)| widen(own) * (1.0 - pull) + widen(central) * pull;
        let outputs = [0, 1].map(|end| {
            let mut outputs = Vec::from_iter(own[end].iter().zip(&centre[end]).map(pulled));
            follow_curves(&record.day, figures, &mut outputs);
            outputs
        });
        verifier::Witness {
            outputs,
            energy_use: corner.share,
            nudge_mva: draft.witnesses[slot].nudge_mva(),
        }
    };
    Cells {
        witnesses: sheet
            .triangulation
            .corners
            .iter()
            .enumerate()
            .map(witness)
            .collect(),
        triangles: draft
            .triangles
            .iter()
            .map(|it| it.map(usize::from))
            .collect(),
        poles: draft.poles.iter().map(|&it| it.into()).collect(),
    }
}

/// `None` if the plan doesn't fit its witnesses.
fn comparison(record: &Record, period: usize, sheet: &Sheet, plan: &Plan) -> Option<Comparison> {
    let Sheet { figures, draft, .. } = sheet;
    let mut decoder = Decoder::new(&record.day, figures, &record.frames[period]);
    let mut outputs = |slot: usize, end: usize, outputs: &mut [Complex32]| {
        decoder.decode_into(&draft.witnesses[slot], end, outputs);
    };
    plan.claim(
        (&record.day, figures),
        (draft.witnesses.len(), &mut outputs),
    )
}

/// Whether each witness makes the exchange of its stored corner. Dispatch steers by those.
fn has_flows_on_record(record: &Record, sheet: &Sheet, cells: &Cells) -> bool {
    let slots = Vec::from_iter(sheet.draft.used());
    (0..2).all(|end| {
        let mut flows = Flows::new(&record.day, record.day.band[end]);
        slots.chunks(LANES).all(|slots| {
            let case = |&slot: &usize| (&sheet.figures, &cells.witnesses[slot].outputs[end][..]);
            let is_near = |(&slot, made): (&usize, Option<Complex>)| {
                let (corner, nudge) = (
                    sheet.triangulation.corners[slot],
                    cells.witnesses[slot].nudge_mva,
                );
                made.is_some_and(|it| {
                    (it + nudge - corner.exchange[end]).norm() <= corner.error + FLOW_ERROR_MVA
                })
            };
            let made = flows.solve(&Vec::from_iter(slots.iter().map(case)));
            slots.iter().zip(made).all(is_near)
        })
    })
}

impl From<Refused> for Rejected {
    fn from(refused: Refused) -> Self {
        match refused {
            Refused::Energy(store)
            | Refused::Period {
                cause: Cause::Store(store),
                ..
            } => Self::Energy(store),
            Refused::Period { period, cause } => Self::period(period, cause),
            Refused::Malformed(cause) => Self::Differs(cause),
            Refused::IllConditioned => Unproven::IllConditioned.into(),
        }
    }
}
