//! The one judge of scheduled outputs, whichever search has made them. They must keep the area's limits,
//! and also what the grid was told of how far the exchange may miss.

use certificate::{ALLOWED_MISS, Claim, Dispatch, Evidence, Failure, Judge, Reach};
use grid::{Complex, Day};

use super::cheap;
use super::first::{First, Grade, Unheld, pinned};
use super::tilt::tilted;
use crate::record::Schedule;

/// Outputs that pass the claim give way to others only if those leave at most this share of the excess.
const BETTER: f64 = 0.75;
const ROUNDING_MVA: f64 = 0.05 * ALLOWED_MISS;

/// What the area owes in a day's first period.
pub struct Promise<'a> {
    day: &'a Day,
    pub exchange: [f64; 2],
    claim: Claim,
    /// The saved summary's, with the schedule's setpoints.
    proof: Option<(&'a Evidence, &'a [Vec<f64>])>,
}

impl<'a> Promise<'a> {
    pub fn new(day: &'a Day, schedule: &'a Schedule) -> Self {
        let (evidence, setpoints) = (schedule.evidence.as_ref(), &schedule.setpoints[..]);
        let fallback = Self::of_fallback(day, [setpoints[0][0], setpoints[0][1]]);
        Self {
            claim: evidence.and_then(Evidence::claim).unwrap_or(fallback.claim),
            proof: evidence.map(|it| (it, setpoints)),
            ..fallback
        }
    }

    pub fn of_fallback(day: &'a Day, exchange: [f64; 2]) -> Self {
        Self {
            day,
            exchange,
            claim: Claim::of_fallback(day),
            proof: None,
        }
    }

    /// Outputs that swing past the claim get ends that undo that, if any can.
    pub fn grant(&self, dispatch: Dispatch) -> Result<First, Failure> {
        self.grant_within(dispatch, 0.0)
    }

    fn grant_within(&self, dispatch: Dispatch, slack_mva: f64) -> Result<First, Failure> {
        let (day, judge) = (self.day, Judge::new(self.day));
        let setpoint = Complex::new(self.exchange[0], self.exchange[1]);
        let excess = |reach: &Reach| self.claim.excess_mva(day, setpoint, reach);
        let first = |dispatch, reach: &Reach| First {
            dispatch,
            made: reach.made,
            grade: Grade::Scheduled,
            excess_mva: excess(reach),
            plain: None,
        };
        let reach = judge.reach(&dispatch)?;
        let own = first(dispatch, &reach);
        let tilt = |way @ (axes, _): ([bool; 2], bool)| {
            let mut hoped = reach.clone();
            for (swing, _) in hoped.swing.iter_mut().zip(axes).filter(|it| it.1) {
                *swing = [0.0; 2];
            }
            // Moving P costs the stores their certainty, so Q goes alone only where that is enough.
            let enough = if axes[0] {
                BETTER * own.excess_mva
            } else {
                0.0
            };
            (excess(&hoped) <= enough).then_some(())?;
            let dispatch = tilted(day, judge.figures(), &own.dispatch, way)?;
            let reach = judge.reach(&dispatch).ok()?;
            Some(first(dispatch, &reach))
        };
        let ways = [[false, true], [true, true]].map(|axes| [(axes, false), (axes, true)]);
        let tilts = ways.into_iter().flatten().filter_map(tilt);
        let all = [own.clone()].into_iter().chain(tilts);
        Ok(best_within(slack_mva, all).expect("it has its own"))
    }

    /// The same, if they make the exchange too.
    fn grant_exactly(&self, dispatch: Dispatch) -> Option<First> {
        (self.grant(dispatch).ok()).filter(|it| it.miss(self.exchange) <= ALLOWED_MISS)
    }

    /// Outputs from another day with the same devices, if they still make the exchange safely.
    pub fn again(&self, standing: &First) -> Option<First> {
        let again = self.grant_within(standing.dispatch.clone(), standing.slack_mva());
        Some(First {
            plain: standing.plain.clone(),
            ..again
                .ok()
                .filter(|it| it.miss(self.exchange) <= ALLOWED_MISS)?
        })
    }

    /// From a proof's `blend`. One dispatch for the whole band is preferred, if it leaves the stores
    /// where the later periods need them.
    pub fn of_blend(&self, blend: Dispatch) -> Result<First, Failure> {
        let (middle, mut failure) = (&blend.middle, None);
        let steady = || {
            let (evidence, setpoints) = self.proof?;
            let steady = dispatcher::steady(self.day, evidence, setpoints);
            self.grant(steady?).ok()
        };
        let found = (0..4).filter_map(|way| match way {
            0 => self.grant(middle.clone().into()).ok(),
            1 => self.with_stores_at(middle),
            2 => (self.grant(blend.clone()).map_err(|it| failure = Some(it))).ok(),
            _ => steady(),
        });
        best(found).ok_or_else(|| failure.expect("the blend has failed"))
    }

    /// The day that a search must keep to. Where the summary held plants firm, its `miss` has none of their shortfall.
    fn firm(&self, day: &Day) -> Option<Day> {
        let (evidence, _) = self.proof?;
        (evidence.is_firm(0) || evidence.is_held_firm()).then(|| day.held_firm())
    }

    /// Outputs in which the stores give what they do in `outputs`, whatever the voltage. The area
    /// doesn't know the voltage, so only then does it know what they will hold.
    fn with_stores_at(&self, outputs: &[Complex]) -> Option<First> {
        let day = pinned(self.day, outputs);
        let held = summariser::hold_quickly(&self.firm(&day).unwrap_or(day), self.exchange);
        self.grant_exactly(held.ok()?.outputs)
    }

    /// Others that make the same exchange, if that keeps the stores from following the voltage.
    fn steadied(&self, held: &Dispatch) -> Option<First> {
        let [low, high] = held.ends.as_ref()?;
        let varies = (self.day.stores.iter()).any(|it| low[it.device].re != high[it.device].re);
        let mut tries = [&held.middle, low, high].into_iter().filter(|_| varies);
        tries.find_map(|it| self.with_stores_at(it))
    }

    /// With no proof. A `blend` that has too little room for error is the last resort.
    pub fn hold(&self, blend: Option<Dispatch>) -> Result<First, Unheld> {
        let (day, exchange) = (self.day, self.exchange);
        let failure = |limit: String, shortfall_mw| Failure {
            period: 0,
            limit,
            shortfall_mw,
        };
        let firm = (self.firm(day)).and_then(|it| summariser::hold_quickly(&it, exchange).ok());
        let held = (firm.filter(|it| it.exact))
            .map_or_else(|| summariser::hold(day, exchange), Ok)
            .map_err(|it| failure(format!("its limits: {it}"), summariser::least_overload(day)));
        match held.and_then(|held| First::judged(day, held.outputs, Grade::Safest)) {
            Ok(held) if held.miss(exchange) <= ALLOWED_MISS => {
                let (held, evidence) = (held.dispatch, self.proof.map(|it| it.0));
                let found = (0..3).filter_map(|way| match way {
                    0 => self
                        .grant(cheap::held(day, &held.middle, exchange, evidence)?.into())
                        .ok(),
                    1 => self.steadied(&held),
                    _ => self.grant(held.clone()).ok(),
                });
                // A fallback's claim is only a rough one, and not worth the stores' certainty.
                Ok(best_within(ALLOWED_MISS, found).expect("the last has just been judged"))
            }
            Ok(held) => {
                let Complex { re: p, im: q } = held.made;
                let limit =
                    format!("its limits: the nearest safe exchange is {p:.3} MW and {q:.3} Mvar");
                Err(Unheld {
                    failure: failure(limit, held.miss(exchange)).into(),
                    safest: Some(held),
                })
            }
            Err(failure) => {
                let unsure = |dispatch| First::judged(day, dispatch, Grade::Unsure).ok();
                let safest = (blend.and_then(unsure))
                    .or_else(|| unsure(on_forecast(day, exchange)?.outputs));
                Err(Unheld {
                    failure: failure.into(),
                    safest,
                })
            }
        }
    }
}

impl First {
    /// So nearly that no other outputs are worth a search.
    pub fn keeps_claim(&self) -> bool {
        self.excess_mva <= ROUNDING_MVA
    }

    /// The excess at which they still stand. The next summary rests on them, so only news may replace them.
    pub fn slack_mva(&self) -> f64 {
        self.excess_mva + ALLOWED_MISS
    }

    /// Whether these should replace the `other` outputs, which are cheaper or stand already.
    pub fn is_truer_than(&self, other: &Self) -> bool {
        self.excess_mva < BETTER * other.excess_mva
    }
}

/// The first that keep the claim. If none do, a fallback would miss as far, so the nearest are taken.
fn best(found: impl Iterator<Item = First>) -> Option<First> {
    best_within(ROUNDING_MVA, found)
}

fn best_within(slack_mva: f64, mut found: impl Iterator<Item = First>) -> Option<First> {
    let mut best = found.next()?;
    while best.excess_mva > slack_mva
        && let Some(other) = found.next()
    {
        if other.is_truer_than(&best) {
            best = other;
        }
    }
    Some(best)
}

/// What could be held with no room for error, if the area states any.
fn on_forecast(day: &Day, exchange: [f64; 2]) -> Option<summariser::Held> {
    let may_err = day.forecast_error != Default::default();
    may_err.then(|| summariser::hold_on_forecast(day, exchange).ok())?
}
