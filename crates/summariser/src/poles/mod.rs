//! Traces the poles: the dispatches in which whole classes of store charge or release.
//!
//! Only *key* periods are traced. Those beside one take its slowing, its reactive powers and its
//! plants' shares of what they have, and the poles' margin covers the difference.

mod purpose;
mod search;

use std::sync::Arc;

use certificate::{Frame, Leeway, Role};
use tracer::{Seed, Witness};

use crate::across::Across;
use crate::{Error, Run};
use purpose::{Purpose, purposes};
use search::{Search, Setting, slowed};

/// A key serves a run of at most this many periods. The first, which are followed, are their own keys.
const STRIDE: usize = 4;
const FIRST_KEYS: usize = 2;

/// A pole's role and dispatch, where the network can carry one.
pub type Pole = Option<(Role, Witness)>;

/// What the searches of a key period found. It is empty in an area without stores.
#[derive(Default)]
pub struct Key {
    /// Each device's most power then.
    p_max: Vec<f64>,
    /// Each pole's purpose, and any dispatch for it with the share of its rates that this has.
    found: Vec<(Purpose, Option<(f32, Witness)>)>,
}

/// For each of `periods`, its key. On a weak network the poles keep their voltages low wherever they
/// can, since a pull for one bus's sake slows every store and curtails every plant.
pub fn trace(
    run: &Run,
    frames: &[Frame],
    periods: &[usize],
    is_weak: bool,
    across: &mut Across,
) -> Result<Vec<Arc<Key>>, Error> {
    let (day, purposes) = (run.day, purposes(run.day, &run.fleet));
    if purposes.is_empty() {
        return Ok(periods.iter().map(|_| Arc::default()).collect());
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
    let runs = periods.chunk_by(|&one, &next| one + 1 == next && one >= FIRST_KEYS);
    let served = runs.flat_map(|run| run.chunks(run.len().div_ceil(run.len().div_ceil(STRIDE))));
    let served = Vec::from_iter(served);
    let settings = Vec::from_iter(served.iter().map(|it| setting(&it[it.len() / 2])));
    // One pole after another, so that a lane mostly moves only through time.
    let mut searches = Vec::new();
    for &purpose in &purposes {
        searches.extend(settings.iter().map(|it| Search::new(run, it, purpose)));
    }
    // Lanes from hours away would keep reactive powers that the proof then pulls back.
    let seeds = &mut vec![Seed::default(); purposes.len()];
    search::run_all(run, &mut searches, is_weak, seeds, across)?;
    let keys = served.iter().enumerate().flat_map(|(first, served)| {
        let searches = searches.iter_mut().skip(first).step_by(settings.len());
        let key = Key {
            p_max: settings[first].figures.p_max.clone(),
            found: searches.map(|it| (it.purpose, it.found.take())).collect(),
        };
        std::iter::repeat_n(Arc::new(key), served.len())
    });
    Ok(keys.collect())
}

impl Key {
    /// The poles of its own period, or of one beside it.
    pub fn poles(&self, run: &Run, period: usize, leeway: &Leeway) -> Vec<Pole> {
        let day = run.day;
        let plants = (0..self.p_max.len()).filter(|&it| day.devices[it].kind.is_weather());
        let plants = Vec::from_iter(plants.map(|it| (it, self.p_max[it], day.range(period, it).1)));
        let pole = |(purpose, found): &(Purpose, Option<(f32, Witness)>)| {
            let (pace, mut witness) = found.clone()?;
            for &(plant, before, now) in &plants {
                let power = &mut witness.ends[0].outputs[plant][0];
                let share = match before > 0.0 {
                    true => f64::from(*power) / before,
                    false => f64::from(!purpose.curtails),
                };
                *power = (share * now) as f32;
            }
            Some((
                slowed(purpose.rates(&run.fleet, leeway, period), pace),
                witness,
            ))
        };
        self.found.iter().map(pole).collect()
    }
}
