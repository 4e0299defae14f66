//! Solves that go on from a rehearsal, each judged against the same day's solve from nothing.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use flexgate_optimiser::{
    AreaSet, Ending, Haste, HeadStart, Hurry, Leads, Outcome, Outlook, Problem,
};
use grid::matpower::Cost;
use rayon::prelude::*;
use summary::Miss;
use synthetic::summaries::stand_in;

use crate::ac::check_stated_violations;
use crate::fleet::{Fleet, start};
use crate::large::enlarged;
use crate::secure::{dilemma, later_dilemma, meshed, weak_lines};
use crate::voltages::{MORE_LOAD, down_a_long_line};

const AREAS: usize = 40;
const PERIODS: usize = 48;
const AT_EASE: Hurry = &|| Haste::None;

/// A fleet after a storm in its first few areas, whose old sets stand in for a rehearsal.
struct Storm {
    fleet: Fleet,
    sets: Vec<AreaSet>,
    old: Vec<AreaSet>,
}

impl Storm {
    fn new(fleet: Fleet, areas: usize) -> Self {
        let periods = fleet.outlooks.len();
        let old = fleet.members.iter().take(areas).map(|it| {
            let peak_mva = it
                .summary
                .periods
                .iter()
                .map(|it| it.plan[0].abs())
                .fold(1.0, f64::max);
            stand_in("old", peak_mva, start(), periods, 99)
        });
        let old = AreaSet::prepare(&Vec::from_iter(old)).into_iter();
        Self {
            sets: fleet.sets(),
            old: old.map(Result::unwrap).collect(),
            fleet,
        }
    }

    /// The first `late` old sets stand in, and each one's plan is false by so many MW.
    fn on_guesses<T>(&self, late: usize, lie_mw: f64, work: impl FnOnce(Problem) -> T) -> T {
        let shifts = self.old[..late].iter().zip(&self.sets).map(|(old, new)| {
            let each = old.plans().iter().zip(new.plans());
            Vec::from_iter(each.map(|(old, new)| vec![new.re - old.re + lie_mw, new.im - old.im]))
        });
        let shifts = Vec::from_iter(shifts);
        let sets = Vec::from_iter(self.old[..late].iter().chain(&self.sets[late..]));
        self.fleet.on_problem(&sets, |day| {
            let moves = day
                .areas
                .iter()
                .zip(&shifts)
                .map(|(area, it)| area.shifted_by(it));
            let areas = &Vec::from_iter(day.areas.iter().copied().chain(moves));
            work(Problem { areas, ..day })
        })
    }

    fn rehearsed(&self, lie_mw: f64, haste: Hurry) -> HeadStart {
        let head_start = HeadStart::default();
        self.on_guesses(self.old.len(), lie_mw, |day| {
            let day = Problem {
                most_threads: 1,
                ..day
            };
            head_start.rehearse(&Leads::default(), day, haste);
        });
        head_start
    }

    /// Also returns how often the rehearsal asked whether to stop.
    fn stopped_after(&self, most: usize) -> (HeadStart, usize) {
        let asked = AtomicUsize::new(0);
        let head_start = self.rehearsed(0.0, &|| match asked.fetch_add(1, Relaxed) < most {
            true => Haste::None,
            false => Haste::Cancelled,
        });
        (head_start, asked.into_inner())
    }

    /// Returns that solve, and the one from nothing.
    fn solve_from(&self, head_start: HeadStart) -> [Outcome; 2] {
        let leads = [
            Leads::default().with_head_start(Arc::new(head_start)),
            Leads::default(),
        ];
        let [own, cold] = leads.map(|it| self.fleet.solve_sets_from(&self.sets, &it, 2, AT_EASE));
        check_stated_violations(&self.fleet, &own).unwrap();
        assert!(crate::is_proven(own.ending), "{own}");
        // Stored energy may have a slightly other worth, so the two costs aren't quite of one problem.
        let slack = 0.02 * (cold.costs.cost_on_plan - cold.costs.cost) + 1e-3 * cold.costs.cost;
        assert!(
            (own.costs.cost - cold.costs.cost).abs() <= slack,
            "{own}\n{cold}"
        );
        assert!(
            own.costs.cost_lower_bound <= cold.costs.cost + slack,
            "{own}\n{cold}"
        );
        let lost = |it: &Outcome| it.security.unsecured().count();
        assert!(lost(&own) <= lost(&cold));
        [own, cold]
    }
}

fn storm(seed: u64) -> Storm {
    Storm::new(Fleet::generated(AREAS, PERIODS, seed), 3)
}

#[test]
fn a_rehearsal_on_stand_ins_leaves_fewer_steps_to_the_same_schedule() {
    let steps = (1..5).into_par_iter().map(|seed| {
        let storm = storm(seed);
        let [own, cold] = storm.solve_from(storm.rehearsed(0.0, AT_EASE));
        assert!(own.is_resumed && own.ending == cold.ending, "{seed}: {own}");
        [own.steps, cold.steps]
    });
    let [own, cold] = steps.reduce(|| [0; 2], |a, b| [a[0] + b[0], a[1] + b[1]]);
    assert!(4 * own < 3 * cold, "{own} of {cold}");
}

#[test]
fn sets_that_come_before_the_gate_are_taken_in() {
    let storm = storm(1);
    let head_start = storm.rehearsed(0.0, AT_EASE);
    assert!(storm.on_guesses(1, 0.0, |day| head_start.catch_up(day, 0.025, AT_EASE)));
    assert!(!storm.on_guesses(1, 500.0, |day| {
        head_start.copy().catch_up(day, 0.025, AT_EASE)
    }));
    assert!(storm.solve_from(head_start)[0].is_resumed);
}

#[test]
fn a_slow_day_goes_deeper_with_each_wave_though_its_rehearsal_has_not_ended() {
    let fleet = enlarged(Fleet::generated(AREAS, 16, 1).with_ramps(0.1), 0);
    let (storm, head_start) = (Storm::new(fleet, 3), HeadStart::default());
    storm.on_guesses(3, 0.0, |day| {
        let is_stopped = std::sync::OnceLock::new();
        let haste = || {
            if head_start.is_past_waypoint() {
                _ = is_stopped.set(Haste::Cancelled);
            }
            *is_stopped.get().unwrap_or(&Haste::None)
        };
        head_start.rehearse(&Leads::default(), day, &haste);
    });
    assert!(!head_start.has_chosen());
    let [before, cold] = storm.solve_from(head_start.copy());
    // However many waves there are, the waypoint stays where a late set can still come in.
    for _wave in 0..6 {
        assert!(storm.on_guesses(1, 0.0, |day| head_start.catch_up(day, 0.0, AT_EASE)));
    }
    let [after, _] = storm.solve_from(head_start);
    let steps = [&after, &before, &cold].map(|it| it.steps);
    assert!(before.is_resumed && after.is_resumed);
    assert!(steps.is_sorted_by(|a, b| a < b), "{steps:?}");
}

#[test]
fn only_the_last_period_may_be_out_by_what_a_quarter_of_an_hour_changes() {
    for (period, factor, is_resumed) in [(15, 1.02, true), (15, 1.1, false), (14, 1.02, false)] {
        let fleet = enlarged(Fleet::generated(AREAS, 16, 1).with_ramps(0.1), 0);
        let mut storm = Storm::new(fleet, 3);
        let head_start = storm.rehearsed(0.0, AT_EASE);
        storm.fleet.outlooks[period].load *= factor;
        let [own, _] = storm.solve_from(head_start);
        assert_eq!(own.is_resumed, is_resumed, "{period}, {factor}: {own}");
    }
}

#[test]
fn a_slow_day_that_is_cancelled_does_not_go_on_to_dispatch_its_plans() {
    let fleet = enlarged(meshed(2), 3);
    for most in [0, 10] {
        let asked = AtomicUsize::new(0);
        let outcome = fleet.solve_with(1, &|| match asked.fetch_add(1, Relaxed) < most {
            true => Haste::None,
            false => Haste::Cancelled,
        });
        assert!(outcome.ending == Ending::Failed && outcome.periods.is_empty());
        assert_eq!(outcome.setpoints.len(), fleet.members.len());
    }
}

#[test]
fn a_cycle_that_is_frozen_again_goes_on_from_its_first_solve() {
    let mut fleet = enlarged(Fleet::generated(AREAS, 16, 1).with_ramps(0.1), 0);
    for period in (fleet.members.iter_mut()).flat_map(|it| &mut it.summary.periods) {
        period.miss = Some(Miss {
            p_mw: [0.1; 2],
            ..Miss::default()
        });
    }
    let storm = Storm::new(fleet, 0);
    let all = storm.stopped_after(usize::MAX).1;
    // However little its rehearsal had done.
    (0..12).into_par_iter().for_each(|part| {
        let head_start = Arc::new(storm.stopped_after(part * all / 12).0);
        let leads = Leads::default().with_head_start(head_start.clone());
        storm.fleet.solve_sets_from(&storm.sets, &leads, 2, AT_EASE);
        let [own, cold] = storm.solve_from(head_start.copy());
        assert!(
            own.is_resumed && 4 * own.steps < 3 * cold.steps,
            "{part}: {own}\n{cold}"
        );
    });
}

#[test]
fn a_false_plan_a_new_forecast_new_equipment_or_many_fallbacks_leave_the_solve_from_nothing() {
    type Change = fn(&mut Fleet);
    let changes: [(f64, Change); 6] = [
        (300.0, |_| {}),
        (-1e5, |_| {}),
        (0.0, |it| it.outlooks[5].load *= 1.2),
        (0.0, |it| it.outlooks[5].generators_out.push(1)),
        (0.0, |it| it.case.branches[1].rate_mva *= 1.1),
        (0.0, |it| it.is_held = true),
    ];
    changes.into_par_iter().for_each(|(lie_mw, change)| {
        let mut storm = storm(2);
        let head_start = storm.rehearsed(lie_mw, AT_EASE);
        change(&mut storm.fleet);
        let leads = [
            Leads::default().with_head_start(head_start.into()),
            Leads::default(),
        ];
        let [own, cold] = leads.map(|it| storm.fleet.solve_sets_from(&storm.sets, &it, 2, AT_EASE));
        assert!(!own.is_resumed, "{lie_mw}: {own}");
        assert_eq!((own.setpoints, own.costs), (cold.setpoints, cold.costs));
    });
}

#[test]
fn whenever_the_gate_stops_a_rehearsal_what_it_left_is_sound() {
    let secure = Storm::new(enlarged(meshed(2), 3), 0);
    for storm in [storm(3), secure] {
        let all = storm.stopped_after(usize::MAX).1;
        let resumed = (0..12)
            .into_par_iter()
            .filter(|part| storm.solve_from(storm.stopped_after(part * all / 12).0)[0].is_resumed);
        assert!(resumed.count() > 0);
    }
}

#[test]
fn a_secure_day_goes_on_with_the_rehearsals_guards() {
    (0..4).into_par_iter().for_each(|seed| {
        for fleet in [meshed(seed), enlarged(meshed(seed), 3)] {
            let storm = Storm::new(fleet, 0);
            let [own, _] = storm.solve_from(storm.rehearsed(0.0, AT_EASE));
            assert!(own.is_resumed, "{seed}: {own}");
        }
    });
}

#[test]
fn a_secure_day_tells_of_its_setpoints_before_it_is_checked() {
    let storm = Storm::new(enlarged(meshed(1), 3), 0);
    for head_start in [HeadStart::default(), storm.rehearsed(0.0, AT_EASE)] {
        let (sender, told) = std::sync::mpsc::channel();
        let leads = Leads::default().with_head_start(head_start.into());
        let leads = leads.telling(Arc::new(move |it| sender.send(it).unwrap()));
        let outcome = storm.fleet.solve_sets_from(&storm.sets, &leads, 2, AT_EASE);
        assert_eq!(told.try_iter().last(), Some(outcome.setpoints));
    }
}

/// From nothing, each of these days takes several solves.
#[test]
fn later_concessions_and_room_in_voltages_are_decided_before_the_gate() {
    for fleet in [
        later_dilemma(),
        enlarged(later_dilemma(), 0),
        down_a_long_line(0.0, MORE_LOAD),
    ] {
        let storm = Storm::new(fleet, 0);
        let [own, _] = storm.solve_from(storm.rehearsed(0.0, AT_EASE));
        assert!(own.is_resumed && own.voltage_shortages.is_empty(), "{own}");
    }
}

#[test]
fn the_first_periods_concession_is_decided_after_the_gate() {
    for fleet in [dilemma(), enlarged(dilemma(), 0)] {
        let storm = Storm::new(fleet, 0);
        let [own, _] = storm.solve_from(storm.rehearsed(0.0, AT_EASE));
        assert!(
            !own.is_resumed && own.security.studied().unsecured == 2,
            "{own}"
        );
    }
}

#[test]
fn room_is_kept_for_the_real_misses_and_not_the_rehearsals() {
    for (rehearsed, real) in [(Miss::default(), MORE_LOAD), (MORE_LOAD, Miss::default())] {
        let head_start = Storm::new(down_a_long_line(0.0, rehearsed), 0).rehearsed(0.0, AT_EASE);
        let [own, cold] = Storm::new(down_a_long_line(0.0, real), 0).solve_from(head_start);
        assert!(own.voltage_shortages.is_empty());
        crate::fleet::assert_near(own.setpoints[0][0][0], cold.setpoints[0][0][0], 0.5);
    }
}

#[test]
fn a_solve_that_goes_on_has_the_real_plans_and_prices() {
    type Change = fn(&mut flexgate_optimiser::Bid);
    let changes: [(Change, bool); 5] = [
        (|_| {}, true),
        (|it| it.plan_mw *= 0.997, true),
        (|it| it.price_up *= 1.002, true),
        (|it| it.plan_mw *= 0.9, false),
        (|it| it.price_down = 0.0, false),
    ];
    changes
        .into_par_iter()
        .enumerate()
        .for_each(|(at, (change, is_resumed))| {
            let mut storm = Storm::new(Fleet::generated(AREAS, PERIODS, 1).with_market(), 3);
            let head_start = storm.rehearsed(0.0, AT_EASE);
            let bids = storm.fleet.outlooks.iter_mut().flat_map(|it| &mut it.bids);
            bids.flatten().for_each(change);
            let [own, cold] = storm.solve_from(head_start);
            assert_eq!(own.is_resumed, is_resumed, "{at}: {own}\n{cold}");
        });
}

/// The town's own plant is too small to keep the limit, so the last cycle's is broken at its full penalty.
#[test]
fn a_limit_that_the_rehearsal_found_no_worse_than_a_fresh_one_is_trusted() {
    let mut fleet = enlarged(weak_lines(), 0);
    fleet.members.clear();
    let plant = fleet.case.generators.last_mut().unwrap();
    (plant.p_max, plant.cost) = (20.0, Some(Cost::Polynomial(vec![0.0, 200.0])));
    fleet.outlooks = vec![Outlook::intact(2.5); 4];
    for _cycle in 0..3 {
        fleet.rules.carried = Some((fleet.solve().security.carried, 0));
    }
    let storm = Storm::new(fleet, 0);
    let [own, _] = storm.solve_from(storm.rehearsed(0.0, AT_EASE));
    assert!(own.is_resumed && own.penalty > 0.0, "{own}");
    assert!(own.costs.cost_lower_bound > 0.999 * own.costs.cost, "{own}");
}
