//! Iterating until every lane has its answer at one end of the band.

use std::array::from_fn;

use grid::lanes::{C32s, F32s, dispatch};

use crate::algebra::mask;
use crate::course::{Answer, Course, Decision, Wish};
use crate::limits::Limits;
use crate::plan::Plan;
use crate::ring::{Estimates, Path};
use crate::search::{Report, Search};
use crate::{LANES, Model, Status};

/// A tolerance so wide that nothing needs mending.
const UNMENDED: f32 = 1e9;
/// For each step of the grids.
const MOST_TRUNK_STEPS: usize = 5;
/// What a step must be able to gain in all its lanes together, in their plans' gaps.
const WORTH_A_STEP: f32 = 128.0;
/// With fewer buses than this, a step is cheap beside the rest of a period, and is worth less in proportion.
const DEAR_BUSES: f32 = 1000.0;

/// What a solve leaves.
#[derive(Default)]
pub struct Solved {
    pub answers: [Answer; LANES],
    /// By slot.
    pub positions: Vec<C32s>,
    /// As at the last iterate. The search has them during a solve.
    pub limits: Limits,
}

impl Solved {
    /// Solves the active lanes, from where `path` stands. A follower has its `leader`'s positions.
    /// Returns the number of steps taken.
    pub fn solve(
        &mut self,
        search: &mut Search,
        path: &mut Path,
        estimates: &Estimates,
        plans: &[Plan; LANES],
        leader: &[C32s],
    ) -> usize {
        self.positions.resize(path.positions.len(), C32s::ZERO);
        let mut courses = from_fn(|lane| Course::new(plans[lane], path.warm[lane]));
        let mut steps = 0;
        std::mem::swap(&mut self.limits, &mut search.limits);
        path.clear(path.warm.map(|warm| !warm));
        search.start(plans, path, Some(estimates));
        loop {
            let report = search.evaluate(&courses, path, leader);
            let spared = spared(search.model, &courses, &report);
            let decisions: [Decision; LANES] =
                from_fn(|lane| courses[lane].decide(&report, lane, spared));
            let [keep, retreat, restart] = [Decision::Keep, Decision::Retreat, Decision::Restart]
                .map(|kind| decisions.map(|decision| decision == kind));
            self.keep(search, path, keep);
            self.mend(search, path, &report, &mut courses);
            if courses.iter().all(|course| course.finished) {
                break;
            } else if retreat.contains(&true) || restart.contains(&true) {
                dispatch!(simd => search.devices.retreat(simd, search.model, mask(simd, retreat), &mut path.positions));
                dispatch!(simd => path.multipliers.remember(simd, &search.limits));
                path.clear(restart);
                search.start(plans, path, None);
            } else {
                step(search, &mut courses, path, leader);
                steps += 1;
            }
        }
        dispatch!(simd => path.multipliers.remember(simd, &search.limits));
        std::mem::swap(&mut self.limits, &mut search.limits);
        path.exchange = search.exchange;
        for lane in (0..LANES).filter(|&lane| plans[lane].active) {
            self.answers[lane] = courses[lane].answer;
            path.warm[lane] = courses[lane].answer.status != Status::Infeasible;
        }
        steps
    }

    /// Makes the present positions some lanes' answers.
    fn keep(&mut self, search: &Search, path: &Path, lanes: [bool; LANES]) {
        if lanes.contains(&true) {
            let (from, to) = (&path.positions, &mut self.positions);
            dispatch!(simd => search.devices.copy_lanes(simd, mask(simd, lanes), from, to));
        }
    }

    /// Ends the lanes that a mend would do for. While any other needs a step, they take it too.
    fn mend(
        &mut self,
        search: &mut Search,
        path: &Path,
        report: &Report,
        courses: &mut [Course; LANES],
    ) {
        let mut open = courses.iter().filter(|course| !course.finished).peekable();
        if open.peek().is_none() || !open.all(|course| course.awaits_mend) {
            return;
        }
        let tolerances = courses.each_ref().map(|course| match course.awaits_mend {
            true => course.plan.excess,
            false => UNMENDED,
        });
        let report = search.plan_mend(&F32s(tolerances), path, report);
        let mended = from_fn(|lane| courses[lane].accept_mend(&report, lane));
        if mended.contains(&true) {
            search.mend(mended, &path.positions, &mut self.positions);
        }
    }
}

/// A step costs as much for one lane as for all. So the thrifty lanes that lag share what it would have to gain.
fn spared(model: &Model, courses: &[Course; LANES], report: &Report) -> f32 {
    let lagging = (0..LANES).filter(|&lane| courses[lane].lags(report, lane));
    let worth = WORTH_A_STEP * (model.members.len() as f32 / DEAR_BUSES).min(1.0);
    worth / lagging.count().max(1) as f32
}

/// One step of the grids. The trunk, where most of the work lies, takes as many as it needs to settle.
fn step(search: &mut Search, courses: &mut [Course; LANES], path: &mut Path, leader: &[C32s]) {
    let share = F32s(courses.each_ref().map(Course::share));
    if !(search.model.has_small_trunk && courses.iter().all(Course::is_steady)) {
        return search.step(&share, path);
    }
    search.step_trunk(&share, path);
    for _ in 1..MOST_TRUNK_STEPS {
        let report = search.evaluate_trunk(courses, path, leader);
        let wishes: [Wish; LANES] = from_fn(|lane| courses[lane].judge_trunk(&report, lane));
        let wish = wishes.into_iter().max();
        if matches!(wish, Some(Wish::Step | Wish::LastStep)) {
            search.step_trunk_again(&share, path);
        }
        if wish != Some(Wish::Step) {
            break;
        }
    }
    search.step_grids(&share, path);
}
