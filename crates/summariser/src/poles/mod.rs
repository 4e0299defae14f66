//! Traces the poles: the dispatches in which whole classes of store charge or release.
//!
//! Only *key* periods are traced. Those beside one take its slowing, its reactive powers and its
//! plants' shares of what they have, and the poles' margin covers the difference.

mod purpose;

use std::array::from_fn;

use certificate::{Frame, Leeway, MOST_CLASSES, Rates, Role, Sheet};
use grid::{Day, Period};
use tracer::{Goal, Task, Witness};

use crate::across::Across;
use crate::classes::Fleet;
use crate::pace::{self, Wish};
use crate::{Error, Run};
use purpose::{Purpose, purposes};

/// One period in this many is a key, and so are the first, which are followed.
const STRIDE: usize = 3;
const FIRST_KEYS: usize = 2;
/// How often a pole is tried at fixed rates, and the share of them that it keeps after a failure.
const TRIES: usize = 3;
const SLOWING: f32 = 0.7;
/// A pole that keeps this share of its rates needn't be traced again.
const SLIGHT: f32 = 0.8;
/// A store that is cut to nothing says little of what an even cut must be.
const MOST_CUT: f64 = 0.6;

/// Where a pole that curtails leans, on a weak network.
const WEAK_IMPORT: [f64; 2] = [0.5, 0.0];
/// A network is weak once a proof pulls the poles in by this much, on average. Ordinary ones stay below 0.25.
const WEAK_PULL: f64 = 0.5;

/// A pole's role and dispatch, where the network can carry one.
pub type Pole = Option<(Role, Witness)>;

/// One period, as its poles see it.
struct Setting<'a> {
    period: usize,
    figures: Period,
    anchor: &'a [f64],
    leeway: Leeway<'a>,
}

/// One pole in one key period.
struct Search<'a> {
    setting: &'a Setting<'a>,
    purpose: Purpose,
    is_weak: bool,
    rates: Rates,
    /// The share of each rate that the network carries.
    kept: Rates,
    found: Option<Witness>,
}

/// Whether a proof shows the network to be weak.
pub fn show_weakness(sheet: &Sheet) -> bool {
    let pulls = sheet.poles.iter().map(|&pole| sheet.corner(pole).pull);
    pulls.sum::<f64>() > WEAK_PULL * sheet.poles.len() as f64
}

/// For each of `periods`, its poles. On a weak network they keep their voltages low wherever they
/// can, since a pull for one bus's sake slows every store and curtails every plant.
pub fn trace(
    run: &Run,
    frames: &[Frame],
    periods: &[usize],
    is_weak: bool,
    across: &mut Across,
) -> Result<Vec<Vec<Pole>>, Error> {
    let (day, purposes) = (run.day, purposes(run.day, &run.fleet));
    if purposes.is_empty() {
        return Ok(vec![Vec::new(); periods.len()]);
    }
    let setting = |&period: &usize| {
        let (figures, frame) = (day.period(period), &frames[period]);
        Setting {
            period,
            leeway: frame.leeway(day, &figures),
            anchor: &frame.anchor,
            figures,
        }
    };
    let settings: Vec<Setting> = periods.iter().map(setting).collect();
    let key = |place: usize| {
        let period = periods[place];
        let near = periods.binary_search(&((period + STRIDE / 2) / STRIDE * STRIDE));
        near.ok().filter(|_| period >= FIRST_KEYS).unwrap_or(place)
    };
    let keys: Vec<usize> = (0..periods.len())
        .filter(|&place| key(place) == place)
        .collect();
    // One pole after another, so that a lane mostly moves only through time.
    let mut searches = Vec::new();
    for &purpose in &purposes {
        searches.extend(keys.iter().map(|&key| Search {
            setting: &settings[key],
            purpose,
            is_weak,
            rates: purpose.rates(&run.fleet, &settings[key].leeway, periods[key]),
            kept: [1.0; MOST_CLASSES],
            found: None,
        }));
    }
    search(run, &mut searches, across)?;
    let poles = |(place, setting): (usize, &Setting)| {
        let first = keys.partition_point(|&it| it < key(place));
        let searches = searches.iter().skip(first).step_by(keys.len());
        searches
            .map(|search| search.pole(day, &run.fleet, setting))
            .collect()
    };
    Ok(settings.iter().enumerate().map(poles).collect())
}

/// At first each store may stop short, which shows how much to slow each class.
fn search(run: &Run, searches: &mut [Search], across: &mut Across) -> Result<(), Error> {
    let margin = pace::margin(run.day);
    for round in 0..=TRIES {
        let mut open: Vec<&mut Search> = searches
            .iter_mut()
            .filter(|it| it.found.is_none())
            .collect();
        let powers = open
            .iter()
            .map(|it| it.setting.leeway.powers(it.role(it.rates)));
        let powers: Vec<Vec<[f64; 2]>> = powers.collect();
        let wish = |(search, powers): (&&mut Search, &Vec<[f64; 2]>)| {
            let ends = search.setting.anchor.iter().zip(powers);
            (round == 0)
                .then(|| Wish::new(ends.map(|(&anchor, power)| [anchor, power[0]]).collect()))
        };
        let wishes: Vec<Option<Wish>> = open.iter().zip(&powers).map(wish).collect();
        let traced = across.trace(&Vec::from_iter(0..open.len()), |item| {
            let (period, goal) = (
                open[item].setting.period,
                open[item].goal(run, &powers[item]),
            );
            match &wishes[item] {
                Some(wish) => wish.task(period, goal, margin),
                None => Task {
                    store_power: &powers[item],
                    ..pace::task(period, goal, margin)
                },
            }
        })?;
        for ((search, traced), wish) in open.iter_mut().zip(traced).zip(wishes) {
            let kept = match wish {
                _ if traced.slack() <= 0.0 => [SLOWING; MOST_CLASSES],
                Some(wish) => carried(&run.fleet, &wish.cuts(run.day, &traced)),
                None => [1.0; MOST_CLASSES],
            };
            search.kept = from_fn(|class| search.kept[class] * kept[class]);
            search.found = kept
                .iter()
                .all(|it| *it >= SLIGHT)
                .then_some(traced.witness);
        }
    }
    Ok(())
}

impl Search<'_> {
    fn role(&self, rates: Rates) -> Role {
        Role::Pole(from_fn(|class| rates[class] * self.kept[class]))
    }

    fn goal(&self, run: &Run, powers: &[[f64; 2]]) -> Goal {
        match (self.is_weak, self.purpose.curtails) {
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

    /// What it found, for its own period or one beside it.
    fn pole(&self, day: &Day, fleet: &Fleet, setting: &Setting) -> Pole {
        let mut witness = self.found.clone()?;
        if setting.period == self.setting.period {
            return Some((self.role(self.rates), witness));
        }
        let mosts = self
            .setting
            .figures
            .p_max
            .iter()
            .zip(&setting.figures.p_max);
        let outputs = witness.ends[0]
            .outputs
            .iter_mut()
            .zip(mosts)
            .zip(&day.devices);
        for (([power, _], (&before, &now)), _) in outputs.filter(|it| it.1.kind.is_weather()) {
            let share = if before > 0.0 {
                f64::from(*power) / before
            } else {
                f64::from(!self.purpose.curtails)
            };
            *power = (share * now) as f32;
        }
        let rates = self.purpose.rates(fleet, &setting.leeway, setting.period);
        Some((self.role(rates), witness))
    }
}

/// The share of each class's rate that the network would carry in step, given the stores' `cuts`.
///
/// Behind one limit, each store is cut in proportion to its effect there, and an even cut would be
/// their mean weighted by that. A higher power leans towards the worst of several limits.
fn carried(fleet: &Fleet, cuts: &[f64]) -> Rates {
    from_fn(|class| {
        let members = fleet.patterns.get(class).into_iter().flatten().zip(cuts);
        let (mut cut, mut weight) = (0.0, f64::MIN_POSITIVE);
        for (&energy, &own) in members.filter(|it| *it.1 > 0.0) {
            let own_weight = f64::from(energy) * own * own;
            (cut, weight) = (cut + own_weight * own, weight + own_weight);
        }
        (1.0 - (cut / weight).min(MOST_CUT)) as f32
    })
}
