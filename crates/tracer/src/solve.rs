//! Iterating until every lane has its answer at one end of the band.

use grid::lanes::{C32s, F32s, dispatch};
use num_complex::Complex32;

use crate::limits::Limits;
use crate::ring::Path;
use crate::search::{Report, Search};
use crate::tune::T;
use crate::{LANES, Status};

/// A multiplier this large on a broken limit means that no dispatch can mend it.
const HOPELESS: f32 = 200.0;
/// A lane gives up after this many iterations at its final barrier.
const MOST_ITERATIONS: u32 = 30;

/// What a lane is to achieve.
#[derive(Clone, Copy)]
pub struct Standard {
    /// The barriers' μ.
    pub device_barrier: f32,
    pub limit_barrier: f32,
    /// How far past its aim a limit may end.
    pub excess: f32,
    /// How large a gap may remain.
    pub gap: f32,
}

/// A lane's answer, apart from its positions.
#[derive(Clone, Copy)]
pub struct Answer {
    pub status: Status,
    pub exchange: Complex32,
    pub slack: f32,
    excess: f32,
}

#[derive(Clone, Copy)]
struct Lane {
    standard: Standard,
    /// The barriers' multiple of their final size.
    heat: f32,
    /// Iterations since the heat reached 1.
    age: u32,
    /// Whether it started warm, and so may try again cold.
    may_restart: bool,
    finished: bool,
    best: Answer,
}

/// What an iterate means for its lane.
#[derive(Default)]
struct Decision {
    keep: bool,
    restart: bool,
}

impl Lane {
    fn new(standard: Standard, warm: bool) -> Self {
        let best = Answer {
            status: Status::Infeasible,
            exchange: Complex32::ZERO,
            slack: -1.0,
            excess: f32::INFINITY,
        };
        let heat = if warm { 1.0 } else { cold_heat(standard) };
        Self {
            standard,
            heat,
            age: 0,
            may_restart: warm,
            finished: false,
            best,
        }
    }

    fn decide(&mut self, report: &Report, lane: usize) -> Decision {
        let (excess, gap) = (report.limits.excess.0[lane], report.gap.0[lane]);
        let sound = gap.is_finite() && report.exchange.lane(lane).is_finite();
        let feasible = sound && excess <= self.standard.excess && report.moved.0[lane] <= T.moved;
        let found = feasible && self.heat == 1.0 && gap <= self.standard.gap;
        let hopeless = !feasible && report.limits.largest_multiplier.0[lane] > HOPELESS;
        let stuck = !found && (!sound || hopeless || self.age >= MOST_ITERATIONS);
        let less_broken =
            stuck && sound && self.best.status == Status::Infeasible && excess < self.best.excess;
        let keep = found || less_broken || (feasible && self.age > 4);
        if keep {
            let status = match (found, feasible) {
                (true, _) => Status::Found,
                (false, true) => Status::Unsettled,
                (false, false) => Status::Infeasible,
            };
            self.best = Answer {
                status,
                exchange: report.exchange.lane(lane),
                slack: report.limits.slack.0[lane],
                excess,
            };
        }
        let restart =
            stuck && !hopeless && self.may_restart && self.best.status == Status::Infeasible;
        if restart {
            *self = Self {
                best: self.best,
                ..Self::new(self.standard, false)
            };
        } else {
            self.finished = found || stuck;
            self.age += u32::from(self.heat == 1.0);
            self.heat = (self.heat * T.cool).max(1.0);
        }
        Decision { keep, restart }
    }

    /// Shorter steps break the cycles that full ones can fall into.
    fn share(&self) -> f32 {
        match self.best.status {
            Status::Infeasible if self.finished => 0.0,
            _ if self.age as f32 > T.slow_after => T.slow,
            _ => 1.0,
        }
    }
}

/// A cold lane starts with barriers so large that its problem is nearly quadratic.
fn cold_heat(standard: Standard) -> f32 {
    (T.heat * 1e-3 / standard.device_barrier).max(1.0)
}

/// One end's solve.
pub struct Solve<'a, 'm> {
    pub search: &'a mut Search<'m>,
    pub path: &'a mut Path,
    pub limits: &'a mut Limits,
    /// The positions of each lane's answer.
    pub kept: &'a mut Vec<C32s>,
}

impl Solve<'_, '_> {
    /// Solves the first `used` lanes at the given squared interface voltages. Returns their
    /// answers, and the number of steps taken.
    pub fn run(
        self,
        used: usize,
        interface: F32s,
        standards: &[Standard; LANES],
    ) -> ([Answer; LANES], usize) {
        let Self {
            search,
            path,
            limits,
            kept,
        } = self;
        limits.clear(search.model);
        path.recall(limits);
        kept.resize(path.positions.len(), C32s::ZERO);
        let mut lanes: [Lane; LANES] =
            std::array::from_fn(|lane| Lane::new(standards[lane], path.warm[lane]));
        for (index, lane) in lanes.iter_mut().enumerate() {
            lane.finished = index >= used;
            if !path.warm[index] {
                Search::reset(index, path, limits);
            }
        }
        let (mut steps, mut fresh) = (0, true);
        loop {
            search.devices.barrier =
                F32s(lanes.map(|lane| lane.standard.device_barrier * lane.heat));
            limits.aim.barrier = F32s(lanes.map(|lane| lane.standard.limit_barrier * lane.heat));
            if std::mem::take(&mut fresh) {
                search.start(interface, path);
                search.sweep(path, limits);
            }
            let report = search.evaluate(path, limits);
            let mut keep = [false; LANES];
            for (index, lane) in lanes
                .iter_mut()
                .enumerate()
                .filter(|(_, lane)| !lane.finished)
            {
                let decision = lane.decide(&report, index);
                keep[index] = decision.keep;
                if decision.restart {
                    fresh = true;
                    path.warm[index] = false;
                }
            }
            if keep.contains(&true) {
                let keep = F32s(keep.map(f32::from));
                dispatch!(simd => search.devices.copy_lanes(keep.load(simd), &path.positions, kept));
            }
            if lanes.iter().all(|lane| lane.finished) {
                break;
            }
            if fresh {
                for index in (0..used).filter(|&index| {
                    lanes[index].age == 0
                        && !lanes[index].finished
                        && lanes[index].heat == cold_heat(standards[index])
                }) {
                    Search::reset(index, path, limits);
                }
                continue;
            }
            search.step(&F32s(lanes.map(|lane| lane.share())), path, limits);
            steps += 1;
        }
        path.remember(limits);
        for (warm, lane) in path.warm.iter_mut().zip(&lanes[..used]) {
            *warm = lane.best.status != Status::Infeasible;
        }
        (lanes.map(|lane| lane.best), steps)
    }
}
