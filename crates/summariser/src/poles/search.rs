//! Finds the fastest pace at which the network carries each pole, by bisection. Spare lanes try more paces at once.

use std::ops::Range;

use certificate::{Leeway, Rates, Role};
use grid::Period;
use tracer::{Goal, LANES, Margin, Seed, Status, Task, Witness};

use super::purpose::Purpose;
use crate::across::Across;
use crate::model::firmly;
use crate::{Error, Run, centres, pace};

/// The shares of its rates that a pole may have. Most have the first, so that is tried alone.
const PACES: [f32; 8] = [1.0, 0.95, 0.89, 0.8, 0.7, 0.58, 0.45, 0.31];
/// A release may curtail plants by this share of its power, beyond what they lose while the stores charge.
const MOST_SPILT: f64 = 0.05;
/// A pole seeks no more than this share of the margin that its period has with the stores at rest.
const MOST_OF_REST: f64 = 0.6;
/// Where a pole that curtails leans, on a weak network.
const WEAK_IMPORT: [f64; 2] = [0.5, 0.0];

/// One period, as its poles see it.
pub struct Setting<'a> {
    pub period: usize,
    pub figures: Period,
    pub baseline: &'a [f64],
    pub leeway: Leeway<'a>,
}

/// One pole in one period.
pub struct Search<'a> {
    pub setting: &'a Setting<'a>,
    pub purpose: Purpose,
    rates: Rates,
    /// The paces between the slowest that has failed and the fastest that has passed.
    open: Range<usize>,
    /// The best dispatch so far, and the share of its rates that it has.
    pub found: Option<(f32, Witness)>,
}

/// The role of some rates at a share of their pace.
pub fn slowed(rates: Rates, pace: f32) -> Role {
    Role::Pole(rates.map(|rate| rate * pace))
}

/// Those that charge must come first, since they show what plants lose in any case.
pub fn run_all(
    run: &Run,
    searches: &mut [Search],
    is_weak: bool,
    seeds: &mut [Seed],
    across: &mut Across,
) -> Result<(), Error> {
    let (margin, mut least_spilt) = (pace::margin(run.day), vec![f64::MAX; run.day.periods]);
    while let count @ 1.. = searches.iter().filter(|it| !it.open.is_empty()).count() {
        let mut tries = Vec::new();
        for (index, search) in searches.iter().enumerate() {
            let powers = |place: usize| {
                search
                    .setting
                    .leeway
                    .powers(slowed(search.rates, PACES[place]))
            };
            tries.extend(
                search
                    .next(LANES / count)
                    .map(|place| (index, place, powers(place))),
            );
        }
        // These have many local optima, and a cold lane finds one with lower voltages.
        if is_weak {
            seeds.fill(Seed::default());
        }
        // The rest can share a batch with the next tries of these.
        tries.truncate(LANES);
        let keys = searches.len() / seeds.len();
        let tasks = tries.iter().map(|(index, _, powers)| {
            let search = &searches[*index];
            let period = search.setting.period;
            let at_rest = centres::margin_for(run.centres[period].slack()).voltage;
            let margin = Margin {
                voltage: margin.voltage.min(MOST_OF_REST * at_rest),
                ..margin
            };
            let period = match search.purpose.curtails {
                true => firmly(&run.checker, period),
                false => period,
            };
            let task = Task {
                store_power: powers,
                tentative: true,
                ..pace::task(period, search.goal(run, powers, is_weak), margin)
            };
            (index / keys, task)
        });
        let traced = across.trace_from(seeds, &Vec::from_iter(tasks))?;
        for (witness, (index, place, powers)) in traced.into_iter().zip(tries) {
            let search = &mut searches[index];
            if !search.open.contains(&place) {
                continue;
            }
            let setting = search.setting;
            let (spilt, least) = (
                setting.spilt(run, &witness),
                &mut least_spilt[setting.period],
            );
            let is_carried = witness.slack > 0.0 && witness.status != Status::Infeasible;
            if is_carried && !search.purpose.releases() {
                *least = least.min(spilt);
            }
            let moves = powers.iter().zip(setting.baseline);
            let moved: f64 = moves
                .map(|(power, baseline)| (power[0] - baseline).abs())
                .sum();
            let spills = search.purpose.releases() && spilt - *least > MOST_SPILT * moved;
            let (passes, has_passed) = (is_carried && !spills, search.open.end < PACES.len());
            match passes {
                true => search.open.end = place,
                false => search.open.start = place + 1,
            }
            // Until one passes, a dispatch that spills or lacks its margin is better than none.
            let will_do = is_carried || witness.slack > 0.0 && search.found.is_none();
            if passes || will_do && !has_passed {
                search.found = Some((PACES[place], witness));
            }
        }
    }
    Ok(())
}

impl Setting<'_> {
    /// The power that a dispatch leaves unused in the plants.
    fn spilt(&self, run: &Run, witness: &Witness) -> f64 {
        let unused = (self.figures.p_max.iter().zip(&witness.ends[0].outputs))
            .map(|(most, output)| most - f64::from(output[0]));
        let devices = unused.zip(&run.day.devices);
        (devices.filter(|it| it.1.kind.is_weather()).map(|it| it.0)).sum()
    }
}

impl<'a> Search<'a> {
    pub fn new(run: &Run, setting: &'a Setting<'a>, purpose: Purpose) -> Self {
        Self {
            setting,
            purpose,
            rates: purpose.rates(&run.fleet, &setting.leeway, setting.period),
            open: 0..PACES.len(),
            found: None,
        }
    }

    /// The paces to try if it may have so many lanes, from the fastest.
    fn next(&self, lanes: usize) -> impl Iterator<Item = usize> {
        let (first, left) = (self.open.start, self.open.len());
        let left = if first == 0 { left.min(1) } else { left };
        let count = lanes.max(1).min(left);
        (1..=count).map(move |it| first + it * (left + 1) / (count + 1) - 1)
    }

    fn goal(&self, run: &Run, powers: &[[f64; 2]], is_weak: bool) -> Goal {
        match (is_weak, self.purpose.curtails) {
            (true, true) => return Goal::LowSupport(WEAK_IMPORT),
            (true, false) => return Goal::LowSupport([-1.0, 0.0]),
            (false, false) => return Goal::Support([-1.0, 0.0]),
            (false, true) => {}
        }
        // Seeking the most import would make the losses large, so it aims a little beyond the load.
        let fixed = self.setting.figures.fixed.iter().map(|it| it.re);
        let drawn = -fixed.chain(powers.iter().map(|it| it[0])).sum::<f64>();
        let planned = run.checker.planned(self.setting.period).exchange;
        Goal::Nearest([
            drawn + 0.1 * drawn.abs(),
            planned.im / run.day.network.base_mva,
        ])
    }
}
