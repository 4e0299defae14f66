//! Iterating until every lane has its answer at one end of the band.

use grid::lanes::{C32s, F32s, dispatch};

use crate::course::{Answer, Course, Decision};
use crate::limits::Limits;
use crate::plan::Plan;
use crate::ring::Path;
use crate::search::Search;
use crate::{LANES, Status};

/// What a solve leaves.
#[derive(Default)]
pub struct Solved {
    pub answers: [Answer; LANES],
    /// By slot.
    pub positions: Vec<C32s>,
    /// As at the last iterate.
    pub limits: Limits,
}

impl Solved {
    /// Solves the active lanes, from where `path` stands. Returns the number of steps taken.
    pub fn solve(&mut self, search: &mut Search, path: &mut Path, plans: &[Plan; LANES]) -> usize {
        let Self {
            answers,
            positions,
            limits,
        } = self;
        positions.resize(path.positions.len(), C32s::ZERO);
        limits.prepare(search.model, plans);
        path.recall(limits);
        let mut courses: [Course; LANES] =
            std::array::from_fn(|lane| Course::new(plans[lane], path.warm[lane]));
        let mut steps = 0;
        search.start(plans, path.warm.map(|warm| !warm), path, limits);
        loop {
            search.devices.barrier =
                F32s(courses.map(|course| course.plan.device_barrier * course.heat));
            limits.aim.barrier =
                F32s(courses.map(|course| course.plan.limit_barrier * course.heat));
            search.devices.damping = F32s(courses.map(|course| course.damping()));
            let report = search.evaluate(path, limits);
            let decisions: [Decision; LANES] =
                std::array::from_fn(|lane| courses[lane].decide(&report, lane));
            let [keep, retreat, restart] = [Decision::Keep, Decision::Retreat, Decision::Restart]
                .map(|kind| decisions.map(|decision| decision == kind));
            if keep.contains(&true) {
                let keep = F32s(keep.map(f32::from));
                dispatch!(simd => search.devices.copy_lanes(keep.load(simd), &path.positions, positions));
            }
            if courses.iter().all(|course| course.finished) {
                break;
            } else if retreat.contains(&true) || restart.contains(&true) {
                for lane in (0..LANES).filter(|&lane| retreat[lane]) {
                    search.devices.retreat(lane, &mut path.positions);
                }
                search.start(plans, restart, path, limits);
            } else {
                search.step(&F32s(courses.map(|course| course.share())), path, limits);
                steps += 1;
            }
        }
        path.remember(limits);
        for (lane, course) in courses
            .iter()
            .enumerate()
            .filter(|(_, course)| course.plan.active)
        {
            answers[lane] = course.answer;
            path.warm[lane] = course.answer.status != Status::Infeasible;
        }
        steps
    }
}
