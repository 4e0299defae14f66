//! Chooses the periods in which `dispatch` keeps one blend across the band, and [trims](crate::trim) it.
//!
//! The choice doesn't depend on the voltages that are asked for. So the outputs at one voltage and
//! at another are those whose tap steps were judged together.

use certificate::Flows;
use grid::{Complex, Day, Period};

use crate::blender::{self, Opened, Stand};
use crate::follow::Course;
use crate::lane::{self, Lane, TRIMMED_MISS};
use crate::search::Spot;
use crate::trim::{Anchor, Freedom};

/// Voltages at which some busbar is at an end of the band.
pub struct Extreme {
    pub voltages: Vec<f64>,
    pub day: Day,
    stand: Stand,
}

/// A period at one extreme.
struct State {
    spot: Spot,
    outputs: Vec<Complex>,
    drawn: Vec<Complex>,
}

impl Course<'_> {
    /// For each period, the blend to keep, if there is one that makes no step jump.
    /// Here the day has all its busbars at one voltage.
    pub fn anchors(&self) -> Vec<Option<Anchor>> {
        let Self { day, evidence, .. } = *self;
        if !day.may_trade_across_steps() {
            return Vec::new();
        }
        let (extremes, places) = (extremes(day), blender::places(day, evidence));
        let mut buffer = Vec::new();
        let anchor = |period: usize| {
            let page = (period, &mut buffer);
            let opened = Opened::new(day, evidence, places.as_deref(), page, self.overlooked)?;
            let states = |anchor: Option<&Anchor>| -> Option<Vec<State>> {
                let state = |it: &Extreme| it.state(&opened, &self.setpoints[period], anchor);
                extremes.iter().map(state).collect()
            };
            let figures = day.period(period);
            let jumps = |busbar, ends: [&State; 2]| {
                let ends = ends.map(|it| (&it.outputs[..], &it.drawn[..]));
                (day.jumping_taps((period, &figures), true, busbar, ends)).is_some()
            };
            let places = 0..extremes.len();
            let pairs = || {
                places
                    .clone()
                    .flat_map(|a| places.clone().map(move |b| [a, b]))
            };
            // With the others inside the band, a busbar may trade as much as between any two extremes.
            let aimed = states(None)?;
            let may_jump =
                |&busbar: &usize| pairs().any(|pair| jumps(busbar, pair.map(|it| &aimed[it])));
            // Aiming afresh may find quite another blend between the extremes, so none at risk there proves nothing.
            let at_risk = (0..extremes.first()?.voltages.len()).find(may_jump);
            let at_risk = at_risk.unwrap_or_default();
            let is_kept = |states: &[State]| {
                !pairs().any(|pair @ [low, high]| {
                    let risen = extremes[low].rises_to(&extremes[high]);
                    risen.is_some_and(|busbar| jumps(busbar, pair.map(|it| &states[it])))
                })
            };
            let find = |freedom| {
                let mut anchors =
                    candidates(day, &opened.figures, &aimed, at_risk, freedom).into_iter();
                anchors.find(|anchor| states(Some(anchor)).is_some_and(|it| is_kept(&it)))
            };
            let proved = find(Freedom::Proved);
            if proved.is_some() || is_kept(&aimed) {
                return proved;
            }
            // At no `energy_use`, only losses could take out the kilowatts that the band adds.
            let is_certain = day.forecast_error == Default::default();
            find(Freedom::Borrowing).or_else(|| is_certain.then(|| find(Freedom::Mending))?)
        };
        (0..day.periods).map(anchor).collect()
    }
}

/// The blend of each extreme, with each way to trim it, from the surest on.
fn candidates(
    day: &Day,
    figures: &Period,
    aimed: &[State],
    at_risk: usize,
    freedom: Freedom,
) -> Vec<Anchor> {
    let busbars = 0..aimed[0].drawn.len();
    // A still busbar doesn't feel the others' voltages, so what holds for it at the extremes holds between them.
    let others = busbars.clone().filter(|&it| it != at_risk);
    let stills = [Some(at_risk), None].into_iter().chain(others.map(Some));
    let ways = stills.flat_map(|still| [(still, false), (still, true)]);
    // A mender has no ways to choose from.
    let ways = ways.take(if freedom == Freedom::Mending {
        1
    } else {
        usize::MAX
    });
    let mut anchors = Vec::new();
    for (still, holds) in ways {
        for State {
            spot,
            outputs,
            drawn,
        } in aimed
        {
            let held = busbars.clone().filter(|_| holds);
            let held = held
                .map(|it| day.behind(figures, outputs, drawn, it))
                .collect();
            anchors.push(Anchor {
                spot: *spot,
                freedom,
                still,
                held,
            });
        }
    }
    anchors
}

/// All busbars at one end, or one at an end and the others together at the other or half way.
pub fn extremes(day: &Day) -> Vec<Extreme> {
    let (count, [low, high]) = (day.split_busbars.len().max(1), day.band);
    let mut all: Vec<Vec<f64>> = Vec::new();
    let middle = day.middle_voltage();
    for [most, one] in [[low, high], [high, low], [middle, low], [middle, high]] {
        for odd in 0..count + usize::from(most != middle) {
            let voltages = Vec::from_iter((0..count).map(|it| if it == odd { one } else { most }));
            if !all.contains(&voltages) {
                all.push(voltages);
            }
        }
    }
    let extreme = |voltages: Vec<f64>| {
        Some(Extreme {
            day: day.with_busbars_at(&voltages)?,
            stand: Stand::new(day, &voltages),
            voltages,
        })
    };
    all.into_iter().filter_map(extreme).collect()
}

impl Extreme {
    /// The busbar that goes from the bottom of the band to its top, if nothing else differs in the other.
    fn rises_to(&self, other: &Self) -> Option<usize> {
        let (own, other) = (&self.voltages, &other.voltages);
        let mut moved = (0..own.len()).filter(|&it| own[it] != other[it]);
        (moved.next()).filter(|&it| [own[it], other[it]] == self.day.band && moved.next().is_none())
    }

    /// `None` if it misses the setpoint.
    fn state(&self, opened: &Opened, setpoint: &[f64], anchor: Option<&Anchor>) -> Option<State> {
        let (day, voltage) = (&self.day, self.stand.voltage);
        let mut lanes = [Lane::new(day, opened, setpoint, &self.stand)];
        let flows = &mut Flows::new(day, voltage);
        if let Some(anchor) = anchor {
            lanes[0].keep(anchor, false, flows);
        }
        lane::aim(&mut lanes, flows, crate::NO_PAUSE);
        let [lane] = lanes;
        let flow = day.solve(&opened.figures, &lane.outputs, voltage)?;
        (lane.miss() <= TRIMMED_MISS).then(|| State {
            spot: lane.spot,
            drawn: day.by_busbar(&flow),
            outputs: lane.outputs,
        })
    }
}
