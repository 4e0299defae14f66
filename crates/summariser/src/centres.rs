//! Finds each period's centre: a dispatch with slack at every limit, at both ends of the band.

use std::sync::Arc;

use certificate::Checker;
use certificate::physics::Prover;
use grid::{Complex, Day, Excess, Limit, Period};
use tracer::{Goal, Margin, Status, Task, Witness};

use crate::Error;
use crate::across::{Across, Traced};
use crate::interface::Interface;
use crate::model::firmly;
use crate::reserves::{self, Reserves, SURE_SLACK};

/// A centre with less slack than this makes its period troubled.
pub const AMPLE_SLACK: f64 = 0.008;
/// A centre with less slack than this can't carry a proof.
pub const LEAST_SLACK: f64 = 5e-4;
/// That of a centre in which only the prover finds room.
pub const VOUCHED_SLACK: f64 = 1.01 * LEAST_SLACK;
/// A low centre with less slack than this is worse than a plain one.
const LOW_SLACK: f64 = 0.02;
/// What a calm centre earns for importing P and absorbing Q, and the room that it seeks at ratings.
const CALM_LEAN: [f64; 2] = [0.6, 0.03];
const CALM_MARGIN: Margin = Margin {
    voltage: 0.0,
    current: 0.3,
};

/// The centres to choose from. The boundary is pulled far in unless every blend with the centre is safe.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Centre {
    /// Most of its room is below the ceilings, which is what blends break in a tree.
    Low,
    /// Low, with the plants nearly off. On very weak feeders any flow of its own is too far from some witness's.
    Calm,
    /// As much room at the floors, which blends in a mesh break too.
    Even,
}

/// The centres that an earlier run found for a period with the same inputs.
#[derive(Clone, Debug)]
pub struct Known {
    /// The stores' outputs at which they hold.
    pub baseline: Arc<[f64]>,
    pub held: Arc<Traced>,
    pub low: Option<Arc<Traced>>,
    /// Whether a proof stands round them, so that the prover needn't judge them again.
    pub is_proved: bool,
}

impl Known {
    /// Unless a reserve for forecast error could be in doubt.
    pub fn if_sure(self) -> Option<Self> {
        (self.held.slack() > SURE_SLACK).then_some(self)
    }
}

/// Something of each period: `pick`ed where it is known at these `outputs`, and otherwise `trace`d.
pub fn unless_known<T>(
    known: &[Option<Known>],
    outputs: &[Vec<f64>],
    pick: impl Fn(&Known) -> T,
    trace: impl FnOnce(&[usize]) -> Result<Vec<T>, Error>,
) -> Result<Vec<T>, Error> {
    let picked = |(period, outputs): (usize, &Vec<f64>)| {
        let known = known.get(period)?.as_ref()?;
        (*known.baseline == **outputs).then(|| pick(known))
    };
    let picked: Vec<_> = outputs.iter().enumerate().map(picked).collect();
    let open = (0..outputs.len()).filter(|&period| picked[period].is_none());
    let mut traced = trace(&Vec::from_iter(open))?.into_iter();
    let either = |picked: Option<T>| picked.or_else(|| traced.next());
    Ok(picked.into_iter().filter_map(either).collect())
}

/// The centres of some periods, with the stores held on `outputs`.
pub fn held(
    checker: &Checker,
    across: &mut Across,
    periods: &[usize],
    outputs: &[Vec<f64>],
    firm_aims: &[f64],
) -> Result<Vec<Traced>, Error> {
    let held = fixed_powers(periods, outputs);
    roomiest(checker, across, periods, firm_aims, |period| Task {
        store_power: &held[period],
        one_dispatch: true,
        ..Task::new(period, Goal::Centre)
    })
}

/// For each of `periods`, ranges that hold the stores on `outputs`.
pub fn fixed_powers(periods: &[usize], outputs: &[impl AsRef<[f64]>]) -> Vec<Vec<[f64; 2]>> {
    let mut held = vec![Vec::new(); outputs.len()];
    for &period in periods {
        held[period] = outputs[period]
            .as_ref()
            .iter()
            .map(|&power| [power; 2])
            .collect();
    }
    held
}

/// Traces centres. One with too little slack gives way to a dispatch that holds an aim as a firm margin.
pub fn roomiest<'t>(
    checker: &Checker,
    across: &mut Across,
    periods: &[usize],
    firm_aims: &[f64],
    task: impl Fn(usize) -> Task<'t>,
) -> Result<Vec<Traced>, Error> {
    let mut found = across.trace(periods, &task)?;
    let doubt = doubtful_slack(checker.day());
    for (&period, centre) in periods.iter().zip(&mut found) {
        confirm(checker, doubt, period, centre);
    }
    for &aim in firm_aims {
        let is_short = |place: &usize| found[*place].slack() < AMPLE_SLACK.min(aim / 2.0);
        let short: Vec<usize> = (0..periods.len()).filter(is_short).collect();
        let firm = across.trace(&short, |place| Task {
            goal: Goal::Support([0.0; 2]),
            margin: margin_for(aim),
            one_dispatch: false,
            ..task(periods[place])
        })?;
        for (place, mut firm) in short.into_iter().zip(firm) {
            confirm(checker, doubt, periods[place], &mut firm);
            if firm.slack() > found[place].slack().max(LEAST_SLACK) {
                found[place] = firm;
            }
        }
    }
    Interface::new(checker).admit(across, periods, &mut found, task)?;
    Ok(found)
}

/// For each of `periods`, a centre that is low or calm, if it has one with enough slack.
pub fn low(
    checker: &Checker,
    across: &mut Across,
    periods: &[usize],
    outputs: &[impl AsRef<[f64]>],
    is_calm: bool,
) -> Result<Vec<Option<Arc<Traced>>>, Error> {
    let held = fixed_powers(periods, outputs);
    let (goal, margin) = match is_calm {
        true => (Goal::LowSupport(CALM_LEAN), CALM_MARGIN),
        false => (Goal::LowCentre, Margin::default()),
    };
    let found = across.trace(periods, |period| Task {
        store_power: &held[period],
        one_dispatch: true,
        margin,
        ..Task::new(firmly(checker, period), goal)
    })?;
    let is_roomy =
        |low: &Traced| low.witness.status != Status::Infeasible && low.slack() > LOW_SLACK;
    Ok(found
        .into_iter()
        .map(|low| Some(low).filter(is_roomy).map(Arc::new))
        .collect())
}

/// The margin that leaves about this much slack.
pub fn margin_for(slack: f64) -> Margin {
    Margin {
        voltage: 0.06 * slack,
        current: slack / 2.0,
    }
}

/// The slack up to which the tracer's word isn't taken. It judges one dispatch's currents at the band's
/// low end, though what cables and capacitors draw is largest at the high end.
pub fn doubtful_slack(day: &Day) -> f64 {
    let [low, high] = day.band;
    // Unlike a cable's own, a capacitor's current may be many times a rating.
    let idle = (day.network.branches.iter()).map(|it| it.loading(&day.flow.factor.no_load));
    AMPLE_SLACK + 2.0 * (high * high - low * low) * idle.fold(1.0, f64::max)
}

/// Lowers a slack in `doubt` to what power flows find, less the room that forecast error takes. The
/// tracer's is only an estimate where a lane gave up.
pub fn confirm(checker: &Checker, doubt: f64, period: usize, centre: &mut Traced) {
    let day = checker.day();
    if centre.witness.status != Status::Infeasible && centre.slack() > doubt {
        return;
    }
    measure(checker, period, centre);
    // The reserves are generous, and no day is refused on their advice alone.
    if centre.slack() < LEAST_SLACK
        && day.forecast_error != Default::default()
        && reserves::is_proved(checker, &mut Prover::new(checker.model()), period, centre)
    {
        centre.witness.slack = VOUCHED_SLACK;
    }
}

/// The same for any slack.
pub fn measure(checker: &Checker, period: usize, centre: &mut Traced) {
    let day = checker.day();
    let Some(flows) = flows(day, &day.period(period), &centre.witness) else {
        centre.witness.slack = centre.witness.slack.min(-1.0);
        return;
    };
    let (per_slack, reserves) = (margin_for(1.0), Reserves::new(checker, period));
    for (_, voltages) in flows {
        for Excess { limit, amount } in day.network.excesses(&voltages) {
            let amount = amount + reserves.as_ref().map_or(0.0, |it| it.at(limit));
            let slack = match limit {
                Limit::Current(_) => -amount / per_slack.current,
                _ => -amount / per_slack.voltage,
            };
            if slack < centre.witness.slack {
                (centre.witness.slack, centre.tightest) = (slack, Some(limit));
            }
        }
    }
}

/// Whether a witness keeps every limit at both ends of the band, if the forecast comes true.
pub fn keeps_limits(day: &Day, period: usize, witness: &Witness) -> bool {
    let keeps = |(exchange, voltages): &(Complex, Vec<Complex>)| {
        day.exchange.worst(*exchange).0 <= 0.0
            && day.network.excesses(voltages).all(|it| it.amount <= 0.0)
    };
    flows(day, &day.period(period), witness).is_some_and(|ends| ends.iter().all(keeps))
}

/// The exchange in MVA and the voltages of some outputs, if their power flow has a solution.
pub fn flow(
    day: &Day,
    figures: &Period,
    outputs: &[Complex],
    interface_voltage: f64,
) -> Option<(Complex, Vec<Complex>)> {
    let (exchange, voltages) = day.solve(figures, outputs, interface_voltage)?;
    Some((exchange * day.network.base_mva, voltages))
}

/// The same for a witness, at each end of the band.
pub fn flows(
    day: &Day,
    figures: &Period,
    witness: &Witness,
) -> Option<[(Complex, Vec<Complex>); 2]> {
    let [low, high] =
        [0, 1].map(|end| flow(day, figures, &outputs_at(witness, end), day.band[end]));
    Some([low?, high?])
}

/// About what a witness's exchange gains from the low end of the band to the high, in MVA.
pub fn swing(day: &Day, figures: &Period, witness: &Witness) -> Option<Complex> {
    /// The last step in voltage.
    const ROUGH: f64 = 1e-6;
    let outputs = [0, 1].map(|end| outputs_at(witness, end));
    let cases = [0, 1].map(|end| (&outputs[end][..], day.band[end]));
    let (exchanges, _) = day.solve_cases(figures, &cases, ROUGH);
    Some((exchanges[1]? - exchanges[0]?) * day.network.base_mva)
}

fn outputs_at(witness: &Witness, end: usize) -> Vec<Complex> {
    let outputs = witness.ends[end % witness.ends.len()].outputs.iter();
    Vec::from_iter(outputs.map(|&[p, q]| Complex::new(p.into(), q.into())))
}
