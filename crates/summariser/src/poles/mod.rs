//! Traces the poles: the dispatches in which whole classes of store charge or release.
//!
//! Only *key* periods are traced. Those beside one take its slowing, its reactive powers and its
//! plants' shares of what they have, and the poles' margin covers the difference.

mod purpose;
mod search;

use certificate::{Frame, Role, Triangulation};
use grid::Day;
use tracer::{Seed, Witness};

use crate::across::Across;
use crate::classes::Fleet;
use crate::{Error, Run};
use purpose::purposes;
use search::{Search, Setting, slowed};

/// A key serves a run of at most this many periods. The first, which are followed, are their own keys.
const STRIDE: usize = 4;
const FIRST_KEYS: usize = 2;
/// A network is weak once a proof pulls the poles in by this much, on average. Ordinary ones stay below 0.25.
const WEAK_PULL: f64 = 0.5;

/// A pole's role and dispatch, where the network can carry one.
pub type Pole = Option<(Role, Witness)>;

/// Whether a proof shows the network to be weak.
pub fn show_weakness(triangulation: &Triangulation) -> bool {
    let pulls = triangulation
        .poles
        .iter()
        .map(|&pole| triangulation.corner(pole).pull);
    pulls.sum::<f64>() > WEAK_PULL * triangulation.poles.len() as f64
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
        let (figures, frame) = (day.period_on_forecast(period), &frames[period]);
        Setting {
            period,
            leeway: frame.leeway(day, &figures),
            baseline: &frame.baseline,
            figures,
        }
    };
    let settings: Vec<Setting> = periods.iter().map(setting).collect();
    let runs = periods.chunk_by(|&one, &next| one + 1 == next && one >= FIRST_KEYS);
    let (mut keys, mut keys_of) = (Vec::new(), Vec::new());
    for served in runs.flat_map(|run| run.chunks(run.len().div_ceil(run.len().div_ceil(STRIDE)))) {
        let first = keys_of.len();
        keys_of.resize(first + served.len(), keys.len());
        keys.push(first + served.len() / 2);
    }
    // One pole after another, so that a lane mostly moves only through time.
    let mut searches = Vec::new();
    for &purpose in &purposes {
        searches.extend((keys.iter()).map(|&key| Search::new(run, &settings[key], purpose)));
    }
    // Lanes from hours away would keep reactive powers that the proof then pulls back.
    let seeds = &mut vec![Seed::default(); purposes.len()];
    search::run_all(run, &mut searches, is_weak, seeds, across)?;
    let poles = |(first, setting): (usize, &Setting)| {
        let searches = searches.iter().skip(first).step_by(keys.len());
        searches
            .map(|search| pole(day, &run.fleet, search, setting))
            .collect()
    };
    Ok(keys_of.into_iter().zip(&settings).map(poles).collect())
}

/// What a search found, for its own period or one beside it.
fn pole(day: &Day, fleet: &Fleet, search: &Search, setting: &Setting) -> Pole {
    let (pace, mut witness) = search.found.clone()?;
    let mosts = (search.setting.figures.p_max.iter()).zip(&setting.figures.p_max);
    let outputs = witness.ends[0].outputs.iter_mut().zip(mosts);
    for (([power, _], (&before, &now)), device) in outputs.zip(&day.devices) {
        if device.kind.is_weather() {
            let share = match before > 0.0 {
                true => f64::from(*power) / before,
                false => f64::from(!search.purpose.curtails),
            };
            *power = (share * now) as f32;
        }
    }
    let rates = search.purpose.rates(fleet, &setting.leeway, setting.period);
    Some((slowed(rates, pace), witness))
}
