//! Chooses an area's witnesses for a whole day and has them certified.
//!
//! Nothing here is trusted: the checker proves whatever this crate drafts. The steps are
//!
//! 1. a day of store outputs that the network can carry (`anchor`);
//! 2. how far the stores may leave it (`allowances`), and cycle around it (`poles`);
//! 3. in each period, rings of witnesses placed by error (`layout`), joined into a sheet
//!    (`sketch`), proved (`walk`), and wrapped in facets (`facets`).

mod across;
mod allowances;
mod anchor;
mod error;
mod facets;
mod hold;
mod hull;
mod join;
mod layout;
mod outer;
mod poles;
mod progress;
mod retreat;
mod reuse;
mod sketch;
mod walk;

use certificate::{Certified, Checker, ProvenPeriod};
use grid::Day;
use summary::Quality;

use across::{Across, Traced};
pub use error::Error;
pub use hold::{Held, hold};
use progress::Meter;
pub use progress::Progress;
pub use reuse::WarmStart;
use walk::Job;

/// A thread's first period starts cold, which a shorter walk wouldn't repay.
const SHORTEST_WALK: usize = 6;

/// How much work to spend on a summary.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Settings {
    pub quality: Quality,
    pub threads: usize,
    /// The share of a period's region that a full summary may lose between its witnesses.
    pub tolerance: f64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            quality: Quality::Full,
            threads: 1,
            tolerance: 0.008,
        }
    }
}

/// What a quality and a tolerance come to.
#[derive(Clone, Copy, Debug)]
struct Effort {
    tolerance: f64,
    /// The share of the stores' joint range of power that the outermost ring must reach.
    reach: f64,
    most_rings: usize,
    most_probes: usize,
    settling_rounds: usize,
    /// The share of the day's energy that thin periods may need between them, even on plan.
    standing_use: f64,
    /// Whether to offer the poles, and to tighten the outer bound.
    is_full: bool,
}

impl Settings {
    fn effort(&self) -> Effort {
        let tolerance = self.tolerance;
        match self.quality {
            Quality::Coarse => Effort {
                tolerance,
                reach: 0.6,
                most_rings: 2,
                most_probes: 9,
                settling_rounds: 1,
                standing_use: 0.6,
                is_full: false,
            },
            Quality::Full => Effort {
                tolerance,
                reach: 0.998,
                most_rings: 4,
                most_probes: 8 * tracer::LANES,
                settling_rounds: 4,
                standing_use: 0.25,
                is_full: true,
            },
        }
    }
}

/// Computes and proves the day's summary. A coarse run neither uses nor changes `warm`.
pub fn summarise(
    day: &Day,
    settings: &Settings,
    warm: &mut WarmStart,
    progress: &dyn Progress,
) -> Result<Certified, Error> {
    let (checker, mut model) = (
        Checker::new(day)?.spooling_to(warm.spool.clone()),
        tracer::Model::new(day),
    );
    for period in 0..day.periods {
        if let Some(reserves) = checker.model().reserves(period) {
            model.reserve(period, |limit| reserves.at(limit));
        }
    }
    let (meter, effort) = (Meter::new(progress, day.periods), settings.effort());
    let anchor = anchor::find(day, &mut Across::new(&model, &meter))?;
    let mut frames = allowances::frames(day, anchor.outputs);
    let mut levels = allowances::levels(day, &frames, &effort);
    allowances::rescale(&mut frames, &mut levels);

    let mut cold = WarmStart::default();
    let warm = if effort.is_full { warm } else { &mut cold };
    let proven = warm.carry(day, settings.tolerance, &checker, &mut frames);
    let open = anchor
        .centres
        .into_iter()
        .enumerate()
        .filter(|(period, _)| proven[*period].is_none());
    let open: Vec<_> = open.collect();
    meter.finish(day.periods - open.len())?;
    let job = Job {
        day,
        effort,
        checker: &checker,
        model: &model,
        meter: &meter,
        frames: &frames,
        levels,
        has_poles: effort.is_full && frames[0].pattern.iter().any(|energy| *energy > 0.0),
        steps: sketch::steps(day),
    };
    for (period, fresh) in share_out(&job, open, settings.threads)? {
        proven[period] = Some(fresh);
    }
    let periods: Vec<ProvenPeriod> = proven.iter().flatten().cloned().collect();
    Ok(checker.certify(settings.quality, &periods)?)
}

/// Gives each thread a run of consecutive periods. The first failure stops them all.
fn share_out(
    job: &Job,
    mut periods: Vec<(usize, Traced)>,
    threads: usize,
) -> Result<Vec<(usize, ProvenPeriod)>, Error> {
    let length = periods.len().div_ceil(threads.max(1)).max(SHORTEST_WALK);
    let walk = |run| job.walk(run).inspect_err(|_| job.meter.stop());
    let walks = std::thread::scope(|scope| {
        let mut others = Vec::new();
        while periods.len() > length {
            let run = periods.split_off(periods.len() - length);
            others.push(scope.spawn(|| walk(run)));
        }
        let own = walk(periods);
        let others = others.into_iter().rev().map(|other| {
            other
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        });
        [own].into_iter().chain(others).collect::<Vec<_>>()
    });
    let mut failures = walks.iter().filter_map(|walk| walk.as_ref().err());
    match failures.find(|failure| **failure != Error::Cancelled) {
        Some(failure) => Err(failure.clone()),
        None => Ok(walks.into_iter().collect::<Result<Vec<_>, _>>()?.concat()),
    }
}
