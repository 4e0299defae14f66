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
mod attempt;
mod centres;
mod coarse;
mod error;
mod facets;
mod hold;
mod hub;
mod join;
mod layout;
mod outer;
mod point;
mod poles;
mod progress;
mod retreat;
mod reuse;
mod run;
mod sketch;
mod thin;
mod walk;

use certificate::{Certified, Frame, ProvenPeriod, Spool};
use grid::Day;
use summary::Quality;

pub use error::Error;
pub use hold::{Held, hold};
pub use progress::Progress;
pub use reuse::WarmStart;
pub use run::Run;
use walk::{Job, Walked};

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

/// Computes and proves the day's summary. A coarse run neither uses nor changes `warm`.
pub fn summarise(
    day: &Day,
    settings: &Settings,
    warm: &mut WarmStart,
    progress: &dyn Progress,
) -> Result<Certified, Error> {
    let run = Run::new(day, Spool::default(), progress)?;
    match settings.quality {
        Quality::Coarse => run.coarse(),
        Quality::Full => run.full(settings, warm),
    }
}

impl Run<'_> {
    /// The frames of a full summary, and its rings' levels of energy use.
    fn frames_and_levels(&self) -> (Vec<Frame>, Vec<f32>) {
        let mut frames = self.frames.clone();
        let mut levels = allowances::levels(self.day, &frames);
        allowances::rescale(&mut frames, &mut levels);
        (frames, levels)
    }

    /// The full summary, whatever quality `settings` name.
    pub fn full(&self, settings: &Settings, warm: &mut WarmStart) -> Result<Certified, Error> {
        let (day, tolerance) = (self.day, settings.tolerance);
        let (mut frames, levels) = self.frames_and_levels();
        warm.carry(day, tolerance, &self.checker, &mut frames);
        let open: Vec<usize> = (0..day.periods)
            .filter(|&period| warm.periods[period].is_none())
            .collect();
        self.meter.finish(day.periods - open.len())?;
        let job = Job {
            run: self,
            tolerance,
            frames: &frames,
            levels,
            outlines: &warm.outlines,
        };
        for fresh in share_out(&job, open, settings.threads)? {
            warm.periods[fresh.period] = Some(fresh.proven);
            warm.outlines[fresh.period] = Some(fresh.outline);
        }
        let periods: Vec<ProvenPeriod> = warm.periods.iter().flatten().cloned().collect();
        Ok(self.checker.certify(Quality::Full, &periods)?)
    }
}

/// Gives each thread a run of consecutive periods. The first failure stops them all.
fn share_out(job: &Job, mut periods: Vec<usize>, threads: usize) -> Result<Vec<Walked>, Error> {
    let length = periods.len().div_ceil(threads.max(1)).max(SHORTEST_WALK);
    let walk = |run| job.walk(run).inspect_err(|_| job.run.meter.stop());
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
        None => Ok(walks
            .into_iter()
            .collect::<Result<Vec<_>, _>>()?
            .into_iter()
            .flatten()
            .collect()),
    }
}
