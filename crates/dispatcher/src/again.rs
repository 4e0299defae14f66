//! Verifies a series at the cost of what has changed since the last one.
//!
//! Between two cycles most periods keep their input, their page of the proof and, but for a solver's
//! tolerance, their setpoint. The blend that a power flow passed then is still good, so only the other
//! periods get new ones. The stores are followed through the whole day all the same.

use std::collections::BTreeMap;
use std::sync::Arc;

use certificate::{ALLOWED_MISS, Devices, POLES};
use grid::Complex;
use summary::Digest;

use crate::Carried;
use crate::follow::Course;
use crate::lane::Lane;
use crate::lapse::Change;

/// How far a setpoint may move, in MVA, before its period gets new outputs. Stores sum these differences.
pub const MOST_MOVE: f64 = 0.4 * ALLOWED_MISS;
/// The same for each pole's weight.
const MOST_WEIGHT: f64 = 1e-4;

/// By the start of their periods, in Unix seconds.
pub type Blends = BTreeMap<i64, Arc<Blend>>;

/// Outputs that keep the devices' ratings, and that a power flow has passed.
pub struct Blend {
    /// Its period's [digest](grid::Day::period_digests), and that of the page which it was read from.
    basis: ([u8; 32], Digest),
    setpoint: Vec<f64>,
    /// How many of its columns are poles' weights.
    poles: usize,
    outputs: Vec<Complex>,
    /// The exchange, and the part of its period's declared tolerance that it uses, in MVA.
    made: Complex,
    tolerance: f64,
}

impl Blend {
    fn suits(&self, setpoint: &[f64]) -> bool {
        let (own, target) = (exchange(&self.setpoint), exchange(setpoint));
        let mut poles = self
            .setpoint
            .iter()
            .zip(setpoint)
            .skip(POLES)
            .take(self.poles);
        (own - target).norm() <= MOST_MOVE
            && (self.made - target).norm() <= ALLOWED_MISS + self.tolerance
            && poles.all(|(own, new)| (own - new).abs() <= MOST_WEIGHT)
    }
}

fn exchange(setpoint: &[f64]) -> Complex {
    Complex::new(setpoint[0], setpoint[1])
}

impl Course<'_> {
    /// `None` unless the proof holds, and blends carry the whole day as they are. The slower ways then decide.
    /// It leaves the blends for the next series in `earlier`.
    pub fn follow_again(&self, earlier: &mut Blends) -> Option<Carried> {
        let day = self.day;
        let holds = self.changes.iter().all(|it| *it == Change::Energy);
        (holds && self.evidence.is_for(day)).then_some(())?;
        let pages = (0..day.periods).map(|it| self.evidence.page_digest(it));
        let bases = day.period_digests().into_iter().zip(pages);
        let bases = Vec::from_iter(bases.map(|(own, page)| page.map(|it| (own, it))));
        let bases = bases.into_iter().collect::<Option<Vec<_>>>()?;
        // The first period is the one that is followed, so it is always aimed afresh.
        let kept = |period: usize| {
            let blend = earlier.get(&day.time(period).as_second())?;
            let suits = blend.basis == bases[period] && blend.suits(&self.setpoints[period]);
            (period > 0 && suits).then(|| blend.clone())
        };
        let mut blends = Vec::from_iter((0..day.periods).map(kept));
        let open = Vec::from_iter((0..day.periods).filter(|&it| blends[it].is_none()));

        let (mut devices, mut ends) = (Devices::new(day), None);
        let aimed = self.aim_at(&open, |periods, mut lanes, flows| {
            for (&period, lane) in periods.iter().zip(&mut lanes) {
                let (figures, outputs) = lane.case_mut();
                match period {
                    0 => drop(
                        devices
                            .keep_limits(0, &mut [(figures, outputs)])
                            .remove(0)?,
                    ),
                    _ => devices.keep_ratings(figures, outputs),
                }
            }
            let setpoints = periods.iter().zip(&lanes);
            let setpoints =
                setpoints.map(|it| (exchange(&self.setpoints[*it.0]), it.1.tolerance_mva()));
            let cases = Vec::from_iter(lanes.iter().map(Lane::case));
            let verdicts = flows.judge(&cases, None, &Vec::from_iter(setpoints));
            for ((&period, lane), verdict) in periods.iter().zip(&mut lanes).zip(verdicts) {
                let Ok(made) = verdict else { continue };
                if period == 0 {
                    self.afresh().prove(0, lane)?;
                    ends = self.ends(lane);
                }
                blends[period] = Some(Arc::new(Blend {
                    basis: bases[period],
                    setpoint: self.setpoints[period].clone(),
                    poles: lane.poles(),
                    tolerance: lane.tolerance_mva(),
                    outputs: std::mem::take(&mut lane.outputs),
                    made,
                }));
            }
            Ok(())
        });
        aimed.ok()?;
        let blends = blends.into_iter().collect::<Option<Vec<_>>>()?;
        let later = (1..).zip(&blends[1..]);
        *earlier = later
            .map(|it| (day.time(it.0).as_second(), it.1.clone()))
            .collect();
        let mut later = (1..).zip(&blends[1..]);
        later
            .all(|it| devices.give(it.0, &it.1.outputs))
            .then(|| Carried {
                outputs: blends.iter().map(|it| it.outputs.clone()).collect(),
                ends,
                ..Carried::default()
            })
    }
}
