//! Decides which probes ask the plants for more than their firm power.
//!
//! One that does must leave room for their whole shortfall. Towards import that never pays, and towards
//! export it depends on the network. So a few directions are traced both ways, and the others follow those.

use certificate::polygon::dot;
use grid::{Complex, PERIOD};
use jiff::Timestamp;
use tracer::{Goal, LANES, Ring, Status, Task, Tracer};

use crate::layout::Probe;

/// The boundary's directions that are tried, in degrees. An inner ring tries only the most export.
const HEADINGS: [f64; 5] = [108.0, 144.0, 180.0, 216.0, 252.0];
/// A verdict serves the periods that are nearer to it than this.
const LASTS: i32 = 7;

#[derive(Clone, Default)]
pub struct Contest {
    ring: Ring,
    time: Timestamp,
    entries: Vec<Entry>,
}

#[derive(Clone, Copy)]
struct Entry {
    level: usize,
    direction: Complex,
    is_firm: bool,
}

impl Contest {
    /// Without its lanes, for the next run to go on with.
    pub fn verdict(&self) -> Self {
        Self {
            ring: Ring::default(),
            time: self.time,
            entries: self.entries.clone(),
        }
    }

    /// Takes a period's time, the tracer's numbers for it and its firm copy, and the stores' powers at each level.
    pub fn hold(
        &mut self,
        tracer: &mut Tracer,
        time: Timestamp,
        periods: [usize; 2],
        powers: &[Vec<[f64; 2]>],
    ) {
        if !self.entries.is_empty() && time.duration_since(self.time).abs() < PERIOD * LASTS {
            return;
        }
        let top = powers.len() - 1;
        let tried =
            (HEADINGS.map(|it| (top, it)).into_iter()).chain((0..top).map(|it| (it, 180.0)));
        let entry = |(level, degrees): (usize, f64)| Entry {
            level,
            direction: Complex::cis(degrees.to_radians()),
            is_firm: true,
        };
        (self.time, self.entries) = (time, tried.map(entry).take(LANES / 2).collect());
        let tasks = self.entries.iter().flat_map(|it| {
            periods.map(|period| Task {
                store_power: &powers[it.level],
                one_dispatch: true,
                rough: true,
                hasty: true,
                ..Task::new(period, Goal::Support([it.direction.re, it.direction.im]))
            })
        });
        let tasks = Vec::from_iter(tasks);
        let found = tracer.trace_as(&mut self.ring, &tasks, |_| vec![(); tasks.len()]);
        for (entry, [whole, firm]) in self.entries.iter_mut().zip(found.as_chunks().0) {
            let [p, q] = [0, 1].map(|part| whole.exchange[part] - firm.exchange[part]);
            let gain = dot(entry.direction, Complex::new(p, q));
            entry.is_firm = whole.status == Status::Infeasible || gain <= 0.0;
        }
    }

    pub fn is_firm(&self, probe: &Probe) -> bool {
        let nearness = |it: &Entry| {
            dot(it.direction, probe.direction) - 2.0 * it.level.abs_diff(probe.level) as f64
        };
        let nearest = (self.entries.iter()).max_by(|a, b| nearness(a).total_cmp(&nearness(b)));
        probe.direction.re >= 0.0 || nearest.is_some_and(|it| it.is_firm)
    }
}
