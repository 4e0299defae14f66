use grid::Complex;
use summary::Miss;

use super::*;
use crate::conditions::Conditions;
use crate::crew::Crew;
use crate::day::{Candidate, Day};
use crate::margin::{margins, shortages};
use crate::secure::{check_all, set_watches};
use crate::{Area, Contingency, Haste, Offer, Outlook, Rules, Transmission, optimise};

const SIDE: usize = 12;

/// The same in every run, and from 0 to 1.
fn noise(seed: usize) -> f64 {
    (seed as f64 * 12.9898).sin().abs() * 437.585 % 1.0
}

/// A square with a generator at every third bus. Each branch and each generator may trip, and so may some groups.
fn mesh(rating: f64) -> (Transmission, Rules) {
    let (buses, plants) = (1..=SIDE * SIDE, (1..=SIDE * SIDE).step_by(3));
    let across = buses
        .clone()
        .filter(|it| it % SIDE > 0)
        .map(|it| (it, it + 1));
    let lines = Vec::from_iter(across.chain((SIDE + 1..=SIDE * SIDE).map(|it| (it - SIDE, it))));
    let case = format!(
        "mpc.baseMVA = 100; mpc.bus = [{}]; mpc.gen = [{}]; mpc.branch = [{}]; mpc.gencost = [{}];",
        String::from_iter(buses.map(|it| {
            let (kind, mw) = (if it == 1 { 3 } else { 1 }, 30.0 * noise(it));
            format!("{it} {kind} {mw} 4 0 0 1 1 0 220 1 1.05 0.95;")
        })),
        String::from_iter((plants.clone()).map(|it| format!("{it} 0 0 60 -60 1 100 1 100 0;"))),
        String::from_iter(lines.iter().map(|(from, to)| {
            let x = 0.02 + 0.1 * noise(from + 1000 * to);
            format!("{from} {to} 0.01 {x} 0.01 {rating} 0 0 0 0 1;")
        })),
        String::from_iter((plants.clone()).map(|it| format!("2 0 0 3 0.1 {} 0;", 5.0 * noise(it)))),
    );
    let case = grid::matpower::Case::parse("case", case.as_bytes()).unwrap();
    let trip = |branches, generators| Contingency {
        branches,
        generators,
        ..Contingency::default()
    };
    let singles = (0..lines.len()).map(|it| trip(vec![it], Vec::new()));
    let units = (0..plants.count()).map(|it| trip(Vec::new(), vec![it]));
    let groups = [2, 3, 14].map(|size| trip((0..size).map(|it| 17 * it + 5).collect(), vec![size]));
    let rules = Rules {
        contingencies: singles.chain(units).chain(groups).collect(),
        ..Rules::default()
    };
    (Transmission::new("case", case).unwrap(), rules)
}

fn on_mesh(work: impl FnOnce(&Point)) {
    let ((grid, rules), outlook) = (mesh(500.0), [Outlook::intact(1.0)]);
    let periods = optimise(&grid, &outlook, &[], 1, &|| Haste::None).periods;
    let is_fed = Vec::from_iter((0..grid.pattern.size()).map(|it| it < grid.buses.len()));
    let island = Topology::of_islands(&grid, &[], &is_fed, &rules.contingencies).remove(0);
    work(&Point::new((&grid, &island), &outlook[0], &[], &periods[0]));
}

#[test]
fn releasing_many_buses_takes_no_solves_of_a_trials_own_and_gives_newtons_answer() {
    on_mesh(|point| {
        let mut sweep = Sweep::new(point);
        for (contingencies, mut trials) in point.in_batches((0..310).step_by(7)) {
            for (contingency, trial) in contingencies.iter().zip(&mut trials) {
                for (row, unit) in point.running() {
                    let is_chosen = noise(100 * contingency + row) < 0.6 * noise(*contingency);
                    if is_chosen && !trial.released.contains(&unit.bus) {
                        trial.released.push(unit.bus);
                        trial.drawn.push((unit.bus, noise(row) * Complex::I));
                    }
                }
                let mut correction = correction::Correction::default();
                correction.begin(point, trial, SIDE * SIDE - 1);
                assert!(correction.own().len() <= 6);
            }
            sweep.solve_easy(&trials);
            for (lane, trial) in trials.iter().enumerate() {
                let (changes, _) = newton::solve(point, trial, |_| Complex::ZERO, 0.0).unwrap();
                assert!(sweep.is_solved[lane]);
                for (bus, change) in changes.iter().enumerate().take(SIDE * SIDE) {
                    assert!((change - sweep.change(lane, bus)).norm() < 1e-4);
                }
            }
        }
    });
}

/// It hears of all that are above its marks.
struct Listener<'a> {
    point: &'a Point<'a>,
    marks: Vec<f32>,
    size: Option<Complex>,
    heard: Vec<((usize, usize), f32)>,
}

impl Reader for Listener<'_> {
    fn marks(&self) -> Vec<f32> {
        self.marks.clone()
    }

    fn doubts(&self, trial: &Trial) -> Option<Vec<Doubt>> {
        let (size, share) = (self.size?, |at: usize| noise(at + self.marks[0] as usize));
        Some((self.point).doubts(trial, |at| size.re * share(at), |at| size * share(at)))
    }

    fn read(&mut self, _: &Sweep, (contingencies, _): (&[usize], &[Trial]), highs: &[High]) {
        let each = highs.iter();
        (self.heard)
            .extend(each.map(|it| ((contingencies[it.lane], it.place), it.mva + it.spread)));
    }

    fn skip(&mut self, _: &[usize]) {
        panic!("there is time");
    }
}

#[test]
fn neither_the_scans_bound_nor_another_reader_changes_what_a_reader_hears() {
    on_mesh(|point| {
        let sizes = [Complex::new(9.0, 0.0), Complex::new(4.0, 20.0)].map(Some);
        let listeners = || {
            [(None, 2.0), (sizes[0], 30.0), (sizes[1], 10.0)].map(|(size, room)| Listener {
                marks: Vec::from_iter((0..point.grid.branches.len()).map(|place| {
                    (crate::transmission::loading(point.flow(place)) + room * noise(place)) as f32
                })),
                point,
                size,
                heard: Vec::new(),
            })
        };
        let all = |readers: &mut [&mut dyn Reader]| {
            let studied = point.topology.studied.iter().copied();
            survey(point, &mut Sweep::new(point), studied, &|| true, readers);
        };
        let mut together = listeners();
        all(&mut together.each_mut().map(|it| it as _));
        for ((mut alone, mut whole), together) in
            listeners().into_iter().zip(listeners()).zip(together)
        {
            all(&mut [&mut alone]);
            whole.marks[1..].fill(-1.0);
            all(&mut [&mut whole]);
            whole.heard.retain(|it| it.1 > alone.marks[it.0.1]);
            assert!(alone.heard.len() > 100);
            for other in [whole, together] {
                assert_eq!(other.heard.len(), alone.heard.len());
                for (own, other) in alone.heard.iter().zip(other.heard) {
                    assert!(own.0 == other.0 && (own.1 - other.1).abs() < 1e-3);
                }
            }
        }
    });
}

#[test]
fn an_audit_solves_no_contingency_again_unless_its_dispatch_or_misses_are_not_the_checks() {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    let ((grid, rules), outlooks) = (mesh(80.0), [Outlook::intact(1.0)]);
    let setpoints = [vec![5.0, 0.0]];
    let areas = |mw: f64| {
        [20, 77].map(|bus| Area {
            bus: grid.bus(bus).unwrap(),
            supply_pu: None,
            miss: Miss {
                p_mw: [mw; 2],
                ..Miss::default()
            },
            offer: Offer::Fixed(&setpoints),
        })
    };
    Crew::with(1, |crew| {
        let mut conditions = [Conditions::from(&outlooks[0])];
        conditions[0].margins = margins(crew, &grid, &rules, &outlooks, &areas(1.0)).remove(0);
        set_watches(crew, &grid, &rules, &mut conditions);
        // Its margins are too small for these.
        let day = Day::new(crew, &grid, &rules, &conditions, &areas(200.0), 1.0);
        let mut checked = day.on_plan(&|| Haste::None).0;
        let unchecked = checked.clone();
        check_all(&day, &mut checked, &|| Haste::None);
        // It asks about its time before each batch.
        let audit = |schedule: &Candidate, mw: f64| {
            let batches = AtomicUsize::new(0);
            let found = shortages(&day, &areas(mw), schedule, &|| {
                batches.fetch_add(1, Relaxed);
                Haste::None
            });
            let found = found.all.into_iter();
            let found = found.map(|it| (it.branch, it.loading_mva.round()));
            (Vec::from_iter(found), batches.into_inner())
        };
        let (shared, alone) = (audit(&checked, 200.0), audit(&unchecked, 200.0));
        assert!(!alone.0.is_empty());
        let screen = rules.contingencies.len().div_ceil(TRIALS);
        assert_eq!((shared.0, shared.1 + screen), alone);
        assert_eq!(audit(&checked, 190.0), audit(&unchecked, 190.0));
        let moved = |mut it: Candidate| {
            it.periods[0].state.generation[0].re += 1.0;
            audit(&it, 200.0)
        };
        assert_eq!(moved(checked), moved(unchecked));
    });
}
