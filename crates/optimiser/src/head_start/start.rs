//! Where a rehearsal had got to and what it had chosen, and the solve that goes on from there.

use std::sync::Arc;
use std::time::Instant;

use grid::Complex;

use super::setting::Setting;
use super::standard::Standard;
use crate::answer::Answer;
use crate::attempts::Attempts;
use crate::conditions::Conditions;
use crate::crew::Crew;
use crate::day::{Candidate, Day};
use crate::direction::hold_to_one_way;
use crate::incumbent::Incumbent;
use crate::joint::{Joint, Waypoint};
use crate::log::{self, no_head_start, timed};
use crate::margin::voltage::{fitted, refitted};
use crate::margin::{Lack, Margins, Room, Voltages, foreseen, margins};
use crate::roster::Roster;
use crate::search::{descend, resume};
use crate::secure::{Memory, Watch, check_all, discount_limits, has_carried_limits, mend};
use crate::{Ending, GridState, Haste, Hurry, Leads, Outcome, Problem, straight};

/// The steps in which a waypoint takes in sets that have come, and more room.
const HOVERING_STEPS: [usize; 2] = [2, 5];
/// The most areas that may have fallen back, as a share. Nothing takes up what they no longer move.
const MOST_LOST: f64 = 0.03;
/// New sets come in at the barrier at which the day's gap would be this multiple of the savings. They are then
/// elastic enough to take up what they differ by from their stand-ins. At the waypoint's own, they jam behind full lines.
const ARRIVAL_GAP: f64 = 1.8;
/// They come in at no less than this multiple of the waypoint's barrier.
const LEAST_SOFTNESS: f64 = 3.0;
/// With more than this for their share of all areas times their softness, a solve from nothing is as quick.
const MOST_SOFTNESS: f64 = 30.0;
/// A solve is given up if it has tried no proof after this share of the rehearsal's steps, or these if they are more.
const PATIENCE: (f64, usize) = (0.7, 15);
/// The same for a slow day, whose waypoint is further out.
const SLOW_PATIENCE: (f64, usize) = (1.0, 25);

#[derive(Clone)]
pub struct Start {
    pub(super) setting: Arc<Setting>,
    pub(super) waypoint: Arc<Waypoint>,
    /// By site, what a MWh left in store is worth, as one period's prices.
    pub(super) worths: Arc<[Vec<Complex>]>,
    /// The latest dispatch, and what each period's watch had learnt by then.
    pub(super) states: Arc<[GridState]>,
    pub(super) memories: Arc<[Option<Memory>]>,
    /// By period, the room that the latest dispatch's voltages needed. It is empty if that was too early to tell.
    pub needs: Arc<[Option<Room>]>,
    pub(super) has_carried_limits: bool,
    /// New sets come in at this multiple of its barrier.
    pub(super) softness: f64,
    /// The steps after which a solve from here is given up.
    pub patience: usize,
    pub(super) standard: Option<Arc<Standard>>,
}

impl Start {
    /// Takes its gap as a share of the savings, and whether it was stopped before it got as far as it should.
    pub fn new(roster: &Roster, joint: &mut Joint, gap: f64, is_early: bool) -> Self {
        let day = roster.day;
        let worths = roster.worths.iter().map(Complex::from);
        Self {
            setting: Setting::of(day).into(),
            waypoint: joint.waypoint().into(),
            worths: [worths.collect()].into(),
            states: joint.states().into(),
            memories: memories(day),
            needs: Arc::default(),
            has_carried_limits: has_carried_limits(day.model.grid, day.model.rules),
            softness: (ARRIVAL_GAP / gap).max(LEAST_SOFTNESS),
            patience: if is_early {
                usize::MAX
            } else {
                patience(day, joint.steps)
            },
            standard: None,
        }
    }

    /// With all that the rest of its solve has learnt.
    pub fn ended(self, day: &Day, schedule: &Candidate, steps: usize) -> Self {
        Self {
            states: schedule.periods.iter().map(|it| it.state.clone()).collect(),
            memories: memories(day),
            needs: (schedule.periods.iter().map(|it| it.voltage_needs.clone())).collect(),
            patience: self.patience.max(patience(day, steps)),
            ..self
        }
    }

    /// Whether it was stopped before it got as far as it should.
    pub(super) fn is_early(&self) -> bool {
        self.patience == usize::MAX
    }

    /// Call it once limits that were found afresh have done no better than the carried ones.
    pub fn trust_limits(&mut self) {
        self.has_carried_limits = false;
    }

    /// A slow day also goes deeper, the smaller the share of its areas that are still to come.
    pub(super) fn caught_up(self, problem: Problem, to_come: f64, haste: Hurry) -> Option<Self> {
        self.on_day(problem, &self.margins(problem)?, &Leads::default(), |day| {
            let roster = self.roster(day);
            let mut joint = Joint::resumed(&roster, &self.waypoint, self.softness);
            if !self.setting.is_slow {
                return self.hovered(&mut joint, HOVERING_STEPS[0], haste);
            }
            let deeper = descend(&roster, joint, (to_come, &self), haste)?;
            Some(Self {
                waypoint: deeper.waypoint,
                memories: deeper.memories,
                needs: deeper.needs,
                patience: if self.is_early() {
                    deeper.patience
                } else {
                    self.patience
                },
                ..self.clone()
            })
        })
    }

    /// A schedule with no violation, if one solve finds it soon. If it is as good as the rehearsal's, also the room that that lacked.
    pub fn finish(&self, task: Attempts, haste: Hurry) -> Option<(Outcome, Option<Lack>)> {
        let problem = task.problem;
        let mut margins = timed("margins", || self.margins(problem))?;
        // So early a dispatch says less of the room that other misses will need than the plans' does.
        if self.is_early() && self.setting.is_slow && !self.has_misses_like(&margins) {
            margins = foreseen(problem, haste);
        }
        let outcome = self.solve(task, &margins, haste)?;
        let standard = self.standard.clone();
        let standard = standard.unwrap_or_else(|| Standard::without_rehearsal(problem).into());
        let is_met = standard.is_met_by(&outcome, problem.grid.is_large());
        Some((outcome, is_met.then_some(standard.lack)))
    }

    /// The same day with more room. Only a slow day's waypoint is far enough from the end for that.
    pub fn with_margins(
        &self,
        task: Attempts,
        margins: &[Margins],
        haste: Hurry,
    ) -> Option<Outcome> {
        self.setting.is_slow.then_some(())?;
        let each = margins.iter().zip(&self.setting.outlooks);
        let margins = Vec::from_iter(each.map(|(own, it)| own.clone().giving_way_as(&it.margins)));
        self.solve(task, &margins, haste)
    }

    fn solve(&self, task: Attempts, margins: &[Margins], haste: Hurry) -> Option<Outcome> {
        let problem @ Problem {
            grid, rules, areas, ..
        } = task.problem;
        let began = Instant::now();
        let mut outcome = self.on_day(problem, margins, task.leads, |day| {
            // The plans have watches of their own, since they would fit the day's guards to themselves.
            let plans = (!straight::suits(day)).then(|| {
                let outlooks = self.conditions(day.crew, problem, margins);
                Day::new(day.crew, grid, rules, &outlooks, areas, 1.0)
                    .on_plan(haste)
                    .0
            });
            let incumbent = Incumbent::new(plans.clone().unwrap_or_else(Candidate::none));
            let roster = self.roster(day);
            let mut joint = timed("catching up", || {
                Joint::resumed(&roster, &self.waypoint, self.softness)
            });
            let own = match task.rehearsal {
                Some(_) => self.hovered(&mut joint, HOVERING_STEPS[1], haste)?,
                None => self.clone(),
            };
            let mut found = resume(&roster, joint, incumbent, self, haste).or_else(|| {
                (haste() < Haste::Cancelled).then(|| no_head_start("its steps jammed"))?
            })?;
            let own = found.start.take().unwrap_or(own);
            found.start = (straight::suits(day) && day.has_margins()).then(|| Self {
                setting: Setting::of(day).into(),
                ..own
            });
            let mut answer = Answer::new(day, found, plans.as_ref());
            answer.schedule().is_lawful().then_some(())?;
            check_all(day, answer.schedule_mut(), haste);
            mend(day, answer.schedule_mut(), haste);
            answer.learn_for_start(day);
            Some(answer.into_outcome(day, areas, self.has_carried_limits, haste))
        })?;
        let mut outlooks = Vec::from_iter(problem.outlooks.iter().map(Conditions::from));
        let is_wasteful = hold_to_one_way(grid, &mut outlooks, &outcome.periods);
        outcome.is_resumed = true;
        log::solved(task.leads, "a waypoint", began, &outcome);
        // Only a solve from nothing finds limits afresh, and without them the bound may say nothing.
        let is_limited = discount_limits(grid, rules, &mut outcome) && haste() == Haste::None;
        let is_lawful = outcome.ending != Ending::Failed && outcome.violations.is_none();
        (is_lawful && !is_wasteful && !is_limited).then_some(outcome)
    }

    /// With a waypoint that has taken in what is new, at the same depth.
    fn hovered(&self, joint: &mut Joint, steps: usize, haste: Hurry) -> Option<Self> {
        for _ in 0..steps {
            let gap = (haste() < Haste::Cancelled).then(|| joint.hover(&self.waypoint))?;
            gap.is_finite().then_some(())?;
        }
        Some(Self {
            waypoint: joint.waypoint().into(),
            ..self.clone()
        })
    }

    fn on_day<T>(
        &self,
        problem: Problem,
        margins: &[Margins],
        leads: &Leads,
        work: impl for<'a> FnOnce(&'a Day<'a>) -> Option<T>,
    ) -> Option<T> {
        let Problem {
            grid, rules, areas, ..
        } = problem;
        Crew::with(problem.useful_threads(), |crew| {
            let outlooks = self.conditions(crew, problem, margins);
            let mut day = Day::new(crew, grid, rules, &outlooks, areas, 1.0);
            day.listener = leads.listener.as_deref().map(|it| (it, areas));
            day.sentinel = leads.sentinel.as_deref();
            // A further solve should not have to go back so far.
            day.leaves_start = self.is_early() && self.setting.is_slow && day.has_margins();
            work(&day)
        })
    }

    /// For the real misses and the rehearsal's choices, if the day is much like that one's.
    fn margins(&self, problem: Problem) -> Option<Vec<Margins>> {
        let Problem {
            grid,
            rules,
            outlooks,
            areas,
            ..
        } = problem;
        if !self.setting.has_equipment_of(problem) {
            return no_head_start("the equipment has changed");
        }
        Crew::with(problem.useful_threads(), |crew| {
            let plain = Vec::from_iter(outlooks.iter().map(Conditions::from));
            let day = Day::new(crew, grid, rules, &plain, areas, 1.0);
            if !self.has_few_changes(&day) {
                return no_head_start("too many areas have changed");
            }
            if !self.setting.is_much_like(&day) {
                return no_head_start("the plans or the loads have changed too much");
            }
            let (all, earlier) = (
                margins(crew, grid, rules, outlooks, areas),
                &self.setting.outlooks,
            );
            let has_room = earlier.iter().any(|it| it.margins.has_voltages());
            // A slow day mends what its voltages still lack as it settles.
            let needs = match has_room && !(self.setting.is_slow && self.has_misses_like(&all)) {
                true => {
                    let states = Vec::from_iter(self.states.iter().enumerate());
                    let found = Voltages(problem).needs(crew, &states);
                    found.into_iter().map(Some).collect()
                }
                false => self.needs.clone(),
            };
            let rule = if self.setting.is_slow {
                fitted
            } else {
                refitted
            };
            Some(crew.map(all.into_iter().enumerate(), |(period, own)| {
                let needs = needs.get(period).and_then(Option::as_deref);
                own.with_choices_of(&earlier[period].margins, needs, rule)
            }))
        })
    }

    fn has_misses_like(&self, margins: &[Margins]) -> bool {
        let mut each = margins.iter().zip(&self.setting.outlooks);
        each.all(|(own, earlier)| own.has_misses_like(&earlier.margins))
    }

    fn has_few_changes(&self, day: &Day) -> bool {
        let (all, flexible) = (self.waypoint.areas(), day.flexible.iter());
        let new = (flexible.clone())
            .filter(|it| !self.waypoint.knows(it.index, it.set))
            .count();
        let lost = all
            - flexible
                .filter(|it| self.waypoint.mark(it.index).is_some())
                .count();
        new as f64 * self.softness <= MOST_SOFTNESS * day.flexible.len() as f64
            && lost as f64 <= MOST_LOST * all as f64
    }

    fn conditions<'a>(
        &self,
        crew: &Crew,
        problem: Problem<'a>,
        margins: &[Margins],
    ) -> Vec<Conditions<'a>> {
        crew.map(problem.outlooks.iter().enumerate(), |(period, outlook)| {
            let mut outlook = Conditions::from(outlook);
            outlook.margins = margins.get(period).cloned().unwrap_or_default();
            let (given, state) = ((problem.grid, problem.rules), &self.states[period]);
            let watch = self.memories[period].as_ref();
            outlook.watch = watch.map(|it| Watch::recalled(it, given, &outlook, state).into());
            outlook
        })
    }

    /// Areas with new sets are in teams of their own, since catching up takes a team as long for one as for all.
    fn roster<'a>(&self, day: &'a Day<'a>) -> Roster<'a> {
        Roster::apart_by(day, &self.worths, |it| {
            self.waypoint.knows(it.index, it.set)
        })
    }
}

fn patience(day: &Day, steps: usize) -> usize {
    let (share, least) = if straight::suits(day) {
        SLOW_PATIENCE
    } else {
        PATIENCE
    };
    ((share * steps as f64) as usize).max(least)
}

fn memories(day: &Day) -> Arc<[Option<Memory>]> {
    let each = (day.crew).map(day.outlooks, |it| it.watch.as_deref().map(Watch::memory));
    each.into()
}
