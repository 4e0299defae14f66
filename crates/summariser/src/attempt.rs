//! Takes a period's sketch to a proof, giving up as little of it as the checker needs.

use certificate::physics::Prover;
use certificate::polygon::Polygon;
use certificate::{Facet, Frame, ProvenPeriod, ProvenSheet, Rejected, Sheet, Weights};

use crate::point::Scribe;
use crate::sketch::Sketch;
use crate::{Error, Run, facets, retreat};

/// The most of the day's energy that one period may need however it is scheduled.
const MOST_STANDING_USE: f64 = 0.04;
/// What all periods together may need beyond their own shares.
const SPARE_USE: f64 = 0.2;
const STRAINED_PULL: f64 = 0.05;

/// Hears of each sheet that is proved, with its sketch.
pub type Learn<'a> = &'a mut dyn FnMut(&Sketch, &Sheet);

/// One thread's attempts, over a run of periods.
pub struct Attempts<'a> {
    run: &'a Run<'a>,
    /// The share of the day's energy that a unit of each period's `energy_use` takes.
    prices: Vec<f64>,
    prover: Prover<'a>,
    /// What the last thin period needed.
    last_nudge_mva: f64,
    /// The share of the day's energy that thin periods may need between them, even on plan.
    standing_use: f64,
    /// The share of the day's energy that its periods may still need beyond their own shares.
    spare_use: f64,
}

/// A period that is ready for the checker to bound.
pub struct Attempt {
    proven: ProvenSheet,
    facets: Vec<Facet>,
    /// Within its walls, in MVA².
    pub area: f64,
    /// Whether its set had no inside of its own.
    pub is_nudged: bool,
    /// The standing use that it needs beyond its own share.
    spare_use: f64,
}

/// Why an attempt at a proof failed.
pub enum Setback {
    /// The set has no inside. Across the band, its centre's exchange swings by this many MVA.
    Thin(f64),
    /// The same, but after the proof had to pull the rings far in. A smaller copy strains it less.
    Strained(f64),
    Rejected(Rejected),
}

impl<'a> Attempts<'a> {
    pub fn new(run: &'a Run<'a>, frames: &[Frame], standing_use: f64, periods: usize) -> Self {
        // Frames that overrun a store have no prices, and the checker will say so.
        let weights = Weights::new(run.day, &frames.iter().collect::<Vec<_>>());
        let shares = weights.into_iter().flat_map(|weights| weights.shares);
        Self {
            run,
            prices: shares.map(|[stock, room]| stock.max(room)).collect(),
            prover: Prover::new(run.checker.model()),
            last_nudge_mva: 0.0,
            standing_use,
            spare_use: SPARE_USE * periods as f64 / run.day.periods as f64,
        }
    }

    /// Settles on an attempt, and has the checker bound it.
    pub fn accept(&mut self, attempt: Attempt) -> Result<ProvenPeriod, Error> {
        self.spare_use -= attempt.spare_use;
        Ok(self.run.checker.bound(attempt.proven, attempt.facets)?)
    }

    /// Proves a sketch. One that can't be proved is shrunk, and one with no inside is nudged.
    pub fn prove(
        &mut self,
        scribe: &mut Scribe,
        traced: &Sketch,
        learn: Learn,
    ) -> Result<Attempt, Error> {
        let mut setback = match self.attempt(scribe, traced, learn) {
            Ok(proven) => return Ok(proven),
            Err(setback) => setback,
        };
        if !matches!(setback, Setback::Thin(_)) {
            for retreat in retreat::shrinking() {
                self.run.meter.pulse()?;
                let sketch = traced.retreated(scribe, retreat);
                match self.attempt(scribe, &sketch, learn) {
                    Ok(proven) => return Ok(proven),
                    Err(next) => setback = next,
                }
                if let Setback::Thin(_) = setback {
                    break;
                }
            }
        }
        let swing = match setback {
            Setback::Thin(swing) | Setback::Strained(swing) => swing,
            Setback::Rejected(cause) => return Err(cause.into()),
        };
        let retreats = retreat::nudging(swing, self.run.checker.most_nudge_mva());
        // Thin periods come in runs, so start just short of what the last one needed.
        let least_mva = 0.4 * self.last_nudge_mva;
        for retreat in retreats.into_iter().filter(|it| it.nudge_mva >= least_mva) {
            self.run.meter.pulse()?;
            let sketch = traced.retreated(scribe, retreat);
            if let Ok(proven) = self.attempt(scribe, &sketch, learn) {
                self.last_nudge_mva = retreat.nudge_mva;
                return Ok(Attempt {
                    is_nudged: true,
                    ..proven
                });
            }
        }
        // Spending more of the day's energy than planned is better than having no summary.
        if self.spare_use < MOST_STANDING_USE {
            self.spare_use = MOST_STANDING_USE;
            return self.prove(scribe, traced, learn);
        }
        Err(Error::TooRigid {
            period: scribe.stage.period(),
        })
    }

    pub fn attempt(
        &mut self,
        scribe: &mut Scribe,
        sketch: &Sketch,
        learn: Learn,
    ) -> Result<Attempt, Setback> {
        let (day, period) = (self.run.day, scribe.stage.period());
        let proven = scribe.stage.prove(&mut self.prover, sketch.draft(day));
        let proven = proven.map_err(Setback::Rejected)?;
        let sheet = proven.sheet();
        learn(sketch, sheet);
        let [low, high] = sheet.corners[0].exchange;
        let swing = (high - low).norm() / 2.0 + sheet.corners[0].error;
        let of_rings = &sheet.corners[..sheet.corners.len() - sheet.poles.len()];
        let mean_pull =
            of_rings.iter().map(|corner| corner.pull).sum::<f64>() / of_rings.len() as f64;
        let setback = || {
            if mean_pull > STRAINED_PULL {
                Setback::Strained(swing)
            } else {
                Setback::Thin(swing)
            }
        };
        // Each period has its share of the standing use, and a few may draw on the spare.
        let own_use = self.standing_use / day.periods as f64;
        let most_use = (own_use + self.spare_use).min(own_use.max(MOST_STANDING_USE));
        let (facets, least) = facets::choose(sheet, own_use).ok_or_else(setback)?;
        let least = least * self.prices.get(period).unwrap_or(&1.0);
        if least > most_use {
            return Err(setback());
        }
        let area = Polygon::within(facets.iter().map(|facet| facet.side(1.0))).area();
        Ok(Attempt {
            proven,
            facets,
            area,
            is_nudged: false,
            spare_use: (least - own_use).max(0.0),
        })
    }
}
