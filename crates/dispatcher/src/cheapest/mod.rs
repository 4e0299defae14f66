//! Replaces outputs that are known to carry a series with the cheapest that do.
//!
//! A blend of witnesses makes its setpoint, but moves every device. This goes through the day, and in each
//! period takes the devices off their plans in order of [price](prices), as far as the setpoint and the
//! limits need. `docs/internals/outputs.md` has the method. None of it is trusted: a period whose outputs
//! aren't proved keeps the known ones.

mod batch;
mod corridor;
mod kept;
mod limits;
mod market;
mod offers;
mod prices;
mod slopes;
mod terms;
mod trial;

use certificate::{Devices, Evidence, LANES};
use grid::{Complex, Day};

use self::batch::Batch;
use self::corridor::Outlook;
use self::kept::Kept;
pub(crate) use self::kept::Proved;
use self::terms::Terms;
use self::trial::{Stage, Trial};
use crate::afresh::Afresh;
use crate::lapse::Change;
use crate::{Memory, Outputs, Pause};

/// Where the stores fall short, they are steered for so many periods before, and then for this many times more.
const RUN_UP: usize = 6;
/// Once it has searched the day so many times over, it steers them throughout.
const MOST_DAYS: usize = 2;
/// Stores mostly rejoin the known outputs in this many periods.
const REJOINING: usize = 2;

/// A series of exchanges, in MW and Mvar, to make at least cost.
#[derive(Clone, Copy)]
pub struct Request<'a> {
    pub day: &'a Day,
    /// Outputs are sought for no more periods than these.
    pub exchanges: &'a [[f64; 2]],
    /// The interface's.
    pub voltage: f64,
    /// Whether the first period's outputs must keep the limits across the band, as a running area's do.
    pub is_running: bool,
    /// That of the summary that promised the series. Plants are held firm where they were in it, since
    /// it states how far the exchange may miss.
    pub evidence: Option<&'a Evidence>,
    /// How many periods need be cheap. The others rejoin the known outputs as soon as they can.
    pub cheap_periods: usize,
    pub pause: Pause<'a>,
    /// With one, only the periods that have changed since earlier requests are searched.
    pub memory: Option<&'a Memory>,
}

impl<'a> Request<'a> {
    /// For a running area.
    pub fn new(day: &'a Day, exchanges: &'a [[f64; 2]], evidence: Option<&'a Evidence>) -> Self {
        Self {
            day,
            exchanges,
            voltage: day.middle_voltage(),
            is_running: true,
            evidence,
            cheap_periods: day.periods,
            pause: crate::NO_PAUSE,
            memory: None,
        }
    }

    /// Each period of the `known` outputs must be safe, and make its setpoint. The result has as many
    /// periods, and starts with the `given` outputs if there are any.
    ///
    /// `None` if the stores can't be kept within their limits from there, or the pause ends the search.
    pub fn cheapest(&self, known: &[Vec<Complex>], given: Option<&[Complex]>) -> Option<Outputs> {
        match self.memory {
            Some(memory) => memory
                .cheapest
                .with(|it| self.search(known, given, Some(it))),
            None => self.search(known, given, None),
        }
    }

    fn search(
        &self,
        known: &[Vec<Complex>],
        given: Option<&[Complex]>,
        earlier: Option<&mut Proved>,
    ) -> Option<Outputs> {
        let (day, periods) = (self.day, known.len().min(self.exchanges.len()));
        let outlook = Outlook::new(day, known);
        let mut kept = earlier.map(|it| Kept::new(self, &outlook, it));
        let changes = vec![Change::Unforeseen(Vec::new()); periods];
        let afresh = Afresh::new(day, self.voltage, &changes, 0);
        let mut batch = Batch::new(self, &afresh);
        // The stores before each period so far, and after the last.
        let (mut outputs, mut stores) = (Outputs::new(), vec![Devices::new(day)]);
        if let Some(given) = given {
            let mut after = stores[0].clone();
            let spent = after.keep_limits(0, &mut [(&day.period(0), &mut given.to_vec())]);
            (spent == [Ok(None)]).then_some(())?;
            outputs.push(given.to_vec());
            stores.push(after);
        }
        let is_steered = |period| match period {
            0 => outlook.levelling.is_some(),
            _ => period >= self.cheap_periods,
        };
        let mut are_steered = Vec::from_iter((0..periods).map(is_steered));
        let (first, mut searched) = (outputs.len(), 0);
        // From a period that starts in the corridor, the known outputs are always left.
        let is_inside = |period: usize, stores: &[Devices]| {
            period > 0 && outlook.known.holds(period - 1, stores[period].energies())
        };
        // A period that is searched moves the stores, so the longer such a run is, the likelier it is to go on.
        let mut run = 0;
        while outputs.len() < periods {
            (self.pause)().continue_value()?;
            let from = outputs.len();
            let usable = |period: usize| kept.as_ref().filter(|_| !are_steered[period]);
            if let Some((own, after)) = usable(from).and_then(|it| it.take(from, &stores[from])) {
                outputs.push(own);
                stores.push(after);
                run = 0;
                continue;
            }
            let is_candidate =
                |it: &usize| usable(*it).is_some_and(|kept| kept.candidate(*it).is_some());
            let to = periods.min(match from >= self.cheap_periods {
                true if is_inside(from, &stores) => {
                    outputs.extend_from_slice(&known[from..periods]);
                    break;
                }
                true => from + REJOINING,
                false => (from + run + 1..periods)
                    .find(is_candidate)
                    .unwrap_or(periods)
                    .min(from + LANES)
                    .min(self.cheap_periods),
            });
            let trial = |period: usize| {
                let terms = Terms::new(
                    day,
                    &outlook,
                    period,
                    [are_steered[period], self.is_firm(period)],
                );
                Trial::new(day, period, terms, (self.target(period), &known[period]))
            };
            let settled = batch.settle(&stores[from], (from..to).map(trial).collect())?;
            searched += to - from;
            run += to - from;
            for (period, (own, after, stage)) in (from..).zip(settled) {
                if let (Some(kept), Stage::Proved(made), false) =
                    (&mut kept, stage, are_steered[period])
                {
                    kept.put(period, &stores[period], &own, made);
                }
                outputs.push(own);
                stores.push(after);
            }
            let stuck = outputs.len();
            if stuck == to {
                continue;
            }
            let sure = (first..=stuck)
                .rfind(|&it| is_inside(it, &stores))
                .unwrap_or(first);
            let steered = are_steered[..=stuck]
                .iter()
                .rev()
                .take_while(|it| **it)
                .count();
            if stuck + 1 - steered <= sure {
                return None;
            }
            let (back, until) = match searched < MOST_DAYS * periods {
                true => (
                    sure.max(stuck.saturating_sub(RUN_UP * steered.max(1))),
                    stuck + 1,
                ),
                false => (sure, periods),
            };
            are_steered[back..until].fill(true);
            outputs.truncate(back);
            stores.truncate(back + 1);
        }
        Some(outputs)
    }

    fn target(&self, period: usize) -> Complex {
        let [p, q] = self.exchanges[period];
        Complex::new(p, q)
    }

    fn is_firm(&self, period: usize) -> bool {
        (self.evidence).is_some_and(|it| it.is_firm(period) || it.is_held_firm())
    }

    fn is_across(&self, period: usize) -> bool {
        period == 0 && self.is_running
    }
}
