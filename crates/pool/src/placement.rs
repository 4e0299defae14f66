//! Where areas should run, and where their standbys should wait. It only reads a [`View`].

use std::collections::{BTreeMap, BTreeSet};

use summary::Digest;

use crate::{Order, Speed, Standing, View};

/// An area's active machine, and its standby.
pub type Pair = (String, Option<String>);

/// Two measurements may differ by this much with no cause, so it moves no area.
const NOISE: f64 = 0.1;
/// A move must gain more than this.
const SMALL: f64 = 0.02;

/// Unless a person asks for them, moves must take this many seconds off the slowest machine's storm, and a share
/// of it that two storms' costs don't differ by.
const WORTH_S: f64 = 2.0;
const WORTH: f64 = 0.08;
/// What an area is taken to cost while none has measured that.
pub(crate) const USUAL_COST_S: f64 = 0.5;
/// Any figure will do while no machine has been measured, since it cancels out.
const USUAL_PER_PROCESSOR_SECOND: f64 = 10_000.0;

fn median(mut all: Vec<f64>) -> Option<f64> {
    all.sort_by(f64::total_cmp);
    all.get(all.len() / 2).copied()
}

fn usual_core(view: &View) -> f64 {
    let measured = view.machines.values().filter_map(|it| it.report.speed);
    median(measured.map(|it| it.per_processor_second).collect())
        .unwrap_or(USUAL_PER_PROCESSOR_SECOND)
}

/// A machine that hasn't been measured is taken to have usual cores. If they are slow, its areas' costs show it.
fn speed_of(view: &View, machine: &str) -> Speed {
    let report = &view.machines[machine].report;
    report.speed.unwrap_or_else(|| {
        let per_processor_second = usual_core(view);
        Speed {
            per_second: report.cores.max(0.1) * per_processor_second,
            per_processor_second,
        }
    })
}

/// An area's work, if any of its copies has measured it or it has been placed before.
pub fn work_of(view: &View, area: &str) -> Option<f64> {
    let work = |(machine, it): (&str, &Standing)| {
        Some(it.cost_s? * speed_of(view, machine).per_processor_second)
    };
    let measured = view.active(area).and_then(work);
    // What was noted is in rounds of the measured sum.
    let is_measured = view.machines.values().any(|it| it.report.speed.is_some());
    let noted = view.orders.work_of(area).filter(|_| is_measured);
    (measured.or(noted)).or_else(|| view.standings(area).find_map(work))
}

/// Each working machine's speed, and each area's work. One that isn't known is taken to be usual.
struct Scales<'a> {
    speeds: BTreeMap<&'a str, f64>,
    work: BTreeMap<&'a str, f64>,
}

impl<'a> Scales<'a> {
    fn equal(view: &'a View) -> Self {
        Self {
            speeds: view.at_work().map(|it| (it, 1.0)).collect(),
            work: view.areas().into_iter().map(|it| (it, 1.0)).collect(),
        }
    }

    fn of(view: &'a View) -> Self {
        let speed = |name: &str| speed_of(view, name).per_second;
        let usual = median(view.at_work().map(speed).collect()).unwrap_or(1.0);
        let odd = |name| Some(speed(name)).filter(|it| (it / usual - 1.0).abs() > NOISE);
        let work = Vec::from_iter(view.areas().into_iter().map(|it| (it, work_of(view, it))));
        let known = Vec::from_iter(work.iter().filter_map(|it| it.1));
        let mean = match known.len() {
            0 => USUAL_COST_S * usual_core(view),
            count => (known.iter().sum::<f64>() / count as f64).max(1.0),
        };
        Self {
            speeds: view
                .at_work()
                .map(|it| (it, odd(it).unwrap_or(usual)))
                .collect(),
            work: work
                .into_iter()
                .map(|it| (it.0, it.1.unwrap_or(mean)))
                .collect(),
        }
    }
}

pub(crate) fn storm_seconds(view: &View) -> BTreeMap<String, f64> {
    let scales = Scales::of(view);
    let loads = Layout::of(view).loads(&scales).into_iter();
    loads.map(|it| (it.0.into(), it.1)).collect()
}

/// Where each area is, or is ordered to be.
#[derive(Clone, Default)]
pub struct Layout(pub BTreeMap<String, Pair>);

impl Layout {
    pub fn of(view: &View) -> Self {
        let place = |area: &str| {
            let pair = match (view.orders.of_area(area), view.homes(area)) {
                (Order::Stop | Order::Retire, _) => return None,
                (Order::Move { active, standby }, _) => (active.clone(), standby.clone()),
                (Order::Run, Some(homes)) => (homes.active.clone(), homes.standby.clone()),
                (Order::Run, None) => {
                    let mut started = view.copies(area).filter(|it| it.1.has_process);
                    (started.next()?.0.into(), None)
                }
            };
            Some((area.into(), pair))
        };
        Self(view.areas().into_iter().filter_map(place).collect())
    }

    /// Each machine places its own, and would otherwise send them to one that has as many waiting.
    pub(crate) fn add_others_new_areas(&mut self, view: &View) {
        for (machine, sight) in view.machines.iter().filter(|it| *it.0 != view.own) {
            for area in sight.report.copies.keys() {
                if !self.0.contains_key(area) && view.orders.lets_run(area) {
                    self.0.insert(area.clone(), (machine.clone(), None));
                }
            }
        }
    }

    fn count(&self, is_meant: impl Fn(&str, Option<&str>) -> bool) -> usize {
        let pairs = self.0.values();
        pairs.filter(|it| is_meant(&it.0, it.1.as_deref())).count()
    }

    /// The machine that runs the fewest areas. `own` wins a draw, which saves sending a folder.
    pub fn machine_for_new_area<'a>(&self, view: &'a View) -> Option<&'a str> {
        let load = |machine: &&str| (self.count(|it, _| it == *machine), *machine != view.own);
        view.at_work().min_by_key(load)
    }

    /// Spreads the standbys of `active`'s areas over the others, so that its loss costs each a little.
    /// A machine that has a copy already goes first, or last if its key is refused.
    pub fn standby_for<'a>(
        &self,
        view: &'a View,
        (area, active): (&str, &str),
        is_allowed: impl Fn(&str) -> bool,
    ) -> Option<&'a str> {
        let rank = |machine: &&str| {
            let shared = self.count(|own, other| (own, other) == (active, Some(machine)));
            let all = self.count(|_, other| other == Some(machine));
            // Machines choose at the same time, and must not all break a draw alike.
            let lot = Digest::of(format!("{active} {machine}").as_bytes());
            let lacks = (
                view.is_refused(machine, area),
                view.copy(machine, area).is_none(),
            );
            (lacks, shared, all, lot)
        };
        let others = view.at_work().filter(|it| *it != active && is_allowed(it));
        others.min_by_key(rank)
    }

    /// In seconds.
    fn loads<'a>(&self, scales: &'a Scales) -> BTreeMap<&'a str, f64> {
        let mut loads = BTreeMap::from_iter(scales.speeds.keys().map(|it| (*it, 0.0)));
        for (area, (active, _)) in &self.0 {
            if let Some(load) = loads.get_mut(&**active) {
                *load += scales.work[&**area] / scales.speeds[&**active];
            }
        }
        loads
    }

    /// Each step takes one area to the least loaded machine that `takes` one, by a handover alone where that will do.
    fn even_out(
        &mut self,
        scales: &Scales,
        movable: &BTreeSet<&str>,
        takes: impl Fn(&str, &Pair) -> bool,
    ) {
        let loads = self.loads(scales);
        let work = loads
            .iter()
            .map(|(name, it)| it * scales.speeds[name])
            .sum::<f64>();
        let even = work / scales.speeds.values().sum::<f64>();
        if loads.values().all(|it| (it / even - 1.0).abs() <= NOISE) {
            return;
        }
        loop {
            let loads = self.loads(scales);
            let mut takers = Vec::from_iter(loads.iter().map(|it| (*it.0, *it.1)));
            takers.sort_by(|a, b| a.1.total_cmp(&b.1));
            let merit = |(to, least): (&str, f64), (area, pair): (&String, &Pair)| {
                let (active, standby) = pair;
                let may_go = movable.contains(&**area) && takes(to, pair);
                let load = *loads.get(&**active).filter(|_| may_go)?;
                let work = scales.work[&**area];
                let (left, joined) = (
                    load - work / scales.speeds[&**active],
                    least + work / scales.speeds[to],
                );
                let fits = left >= even * (1.0 - SMALL) && joined <= even * (1.0 + SMALL);
                let is_near = standby.as_deref() == Some(to);
                // The largest that fits saves moves. Failing that, the smallest overshoots least.
                let size = if fits { work } else { -work };
                let merit = ((fits, fits && is_near), [load, size, is_near.into()]);
                (load > even && joined < load * (1.0 - SMALL)).then(|| (merit, area.clone()))
            };
            let best_for = |taker| {
                let all = self.0.iter().filter_map(|it| merit(taker, it));
                all.reduce(|best, it| if it.0 > best.0 { it } else { best })
            };
            let step = |taker| Some((taker, best_for(taker)?.1));
            let Some(((to, _), area)) = takers.into_iter().find_map(step) else {
                return;
            };
            let (active, standby) = self.0.get_mut(&area).expect("it was found there");
            // A move passes through that pair, so it needs only one new copy.
            *standby = Some(std::mem::replace(active, to.into()));
        }
    }

    /// No machine has two more of any other's standbys than a third has.
    fn spread_standbys(&mut self, machines: &[&str], movable: &BTreeSet<&str>) {
        for &active in machines {
            loop {
                let others = machines.iter().copied().filter(|it| *it != active);
                let shares = Vec::from_iter(others.map(|machine| {
                    let shared = self.count(|own, other| (own, other) == (active, Some(machine)));
                    (
                        shared,
                        self.count(|_, other| other == Some(machine)),
                        machine,
                    )
                }));
                let Some((least, most)) = shares.iter().min().zip(shares.iter().max()) else {
                    break;
                };
                let is_there = |(area, pair): &(&String, &mut Pair)| {
                    movable.contains(&***area)
                        && pair.0 == active
                        && pair.1.as_deref() == Some(most.2)
                };
                match self.0.iter_mut().find(is_there) {
                    Some((_, pair)) if most.0 > least.0 + 1 => pair.1 = Some(least.2.into()),
                    _ => break,
                }
            }
        }
    }
}

/// The moves that give each working machine a share of the work that fits its speed. An even pool needs none.
pub fn balance(view: &View) -> BTreeMap<String, Pair> {
    balance_by(view, &Scales::of(view))
}

/// The same, as if all areas and all machines were alike.
pub fn balance_by_count(view: &View) -> BTreeMap<String, Pair> {
    balance_by(view, &Scales::equal(view))
}

/// The moves that a pool makes by itself. They are only handovers: while a new copy is filled, which may
/// never end, the standby is sent nothing.
pub(crate) fn worthwhile_moves(view: &View) -> BTreeMap<String, Pair> {
    let (scales, before) = (Scales::of(view), Layout::of(view));
    let mut movable = view.areas();
    movable.retain(|area| {
        view.has_standby(area) && view.running(area).is_some_and(|it| !it.1.is_summarising)
    });
    let mut after = before.clone();
    after.even_out(&scales, &movable, |to, pair| {
        let report = &view.machines[to].report;
        pair.1.as_deref() == Some(to) && !report.was_relieved && report.trouble.is_none()
    });
    let [was, will_be] =
        [&before, &after].map(|it| it.loads(&scales).into_values().fold(0.0, f64::max));
    let is_worth_it = was - will_be >= WORTH_S.max(WORTH * was);
    (after.0).retain(|area, pair| is_worth_it && before.0[area] != *pair);
    after.0
}

fn balance_by(view: &View, scales: &Scales) -> BTreeMap<String, Pair> {
    let (before, machines) = (Layout::of(view), Vec::from_iter(view.at_work()));
    let mut movable = view.areas();
    movable.retain(|it| view.running(it).is_some_and(|it| it.1.homes.is_some()));
    let mut after = before.clone();
    after.even_out(scales, &movable, |_, _| true);
    after.spread_standbys(&machines, &movable);
    after.0.retain(|area, pair| before.0[area] != *pair);
    after.0
}

#[cfg(test)]
pub(crate) mod tests {
    use std::sync::Arc;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use station::state::Homes;

    use super::*;
    use crate::{Copy, Report, Sight, Speed};

    pub fn view_of(speeds: &[f64], costs: &[f64], layout: &Layout) -> View {
        let names = Vec::from_iter((0..speeds.len()).map(|it| format!("m{it}")));
        let sight = |(name, &per_second): (&String, _)| {
            let copy = |((area, (active, standby)), &cost): ((&String, &Pair), _)| {
                let homes = Homes::after(
                    None,
                    jiff::Timestamp::UNIX_EPOCH,
                    active,
                    standby.as_deref(),
                );
                let standing = Some(Standing {
                    incarnation: (active == name).then_some(1),
                    cost_s: Some(cost),
                    is_in_step: true,
                    homes: Some(homes.clone()),
                    ..Standing::default()
                });
                homes.has(name).then(|| {
                    (
                        area.clone(),
                        Copy {
                            standing,
                            ..Copy::default()
                        },
                    )
                })
            };
            let report = Arc::new(Report {
                hears: names.clone(),
                speed: Some(Speed {
                    per_second,
                    per_processor_second: 1000.0,
                }),
                copies: layout.0.iter().zip(costs).filter_map(copy).collect(),
                ..Report::default()
            });
            (
                name.clone(),
                Sight {
                    report,
                    contact: Some(Ok(())),
                },
            )
        };
        View {
            own: names[0].clone(),
            machines: names.iter().zip(speeds).map(sight).collect(),
            ..View::default()
        }
    }

    /// Each machine's areas have their standbys on the next.
    pub fn by_count(areas: usize, machines: usize) -> Layout {
        let name = |it| format!("m{}", it % machines);
        Layout(
            (0..areas)
                .map(|it| (format!("a{it:04}"), (name(it), Some(name(it + 1)))))
                .collect(),
        )
    }

    #[test]
    fn a_slow_machine_gets_less_work_and_a_second_balance_moves_nothing() {
        for seed in 0..8 {
            let mut random = StdRng::seed_from_u64(seed);
            let costs =
                Vec::from_iter((0..240).map(|_| 0.3 * random.random_range(0.0..3.0_f64).exp()));
            let mut speeds = [4000.0; 8];
            speeds[3] *= 0.6;
            let mut layout = by_count(240, 8);
            layout.0.extend(balance(&view_of(&speeds, &costs, &layout)));
            let mut loads =
                Vec::from_iter(storm_seconds(&view_of(&speeds, &costs, &layout)).into_values());
            loads.sort_by(f64::total_cmp);
            assert!(loads[7] < 1.1 * loads[4], "{loads:?}");
            for active in (0..8).map(|it| format!("m{it}")) {
                let others = (0..8).map(|it| format!("m{it}")).filter(|it| *it != active);
                let shares = Vec::from_iter(
                    others.map(|other| layout.count(|a, b| (a, b) == (&active, Some(&other)))),
                );
                assert!(
                    shares.iter().max().unwrap() - shares.iter().min().unwrap() <= 1,
                    "{shares:?}"
                );
            }
            let noisy = |all: &[f64], random: &mut StdRng| {
                Vec::from_iter(all.iter().map(|it| it * random.random_range(0.97..1.03)))
            };
            let again = view_of(
                &noisy(&speeds, &mut random),
                &noisy(&costs, &mut random),
                &layout,
            );
            assert_eq!(balance(&again), BTreeMap::new(), "seed {seed}");
        }
    }

    /// As a pool has it that nobody has measured.
    pub fn unmeasured(cores: &[f64], costs: &[f64], layout: &Layout) -> View {
        let mut view = view_of(cores, costs, layout);
        for sight in view.machines.values_mut() {
            let report = Arc::make_mut(&mut sight.report);
            report.cores = report.speed.take().unwrap().per_second;
        }
        view
    }

    #[test]
    fn an_uneven_pool_evens_itself_out_by_handovers_and_then_stays_put() {
        for seed in 0..4 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut draw = |most: f64| random.random_range(0.0..most).exp();
            let costs = Vec::from_iter((0..640).map(|_| 0.3 * draw(3.0)));
            let mut cores = [8.0; 8];
            cores[3] *= 0.7;
            // The last machine has come back late, and has only standbys.
            let pair = |it: usize| {
                let [own, other] = [it % 8, (it + 1 + it / 8 % 7) % 8];
                let [own, other] = if own == 7 { [other, own] } else { [own, other] };
                (format!("m{own}"), Some(format!("m{other}")))
            };
            let mut layout = Layout((0..640).map(|it| (format!("a{it:04}"), pair(it))).collect());
            let moves = worthwhile_moves(&unmeasured(&cores, &costs, &layout));
            let is_handover = |it: &(&String, &Pair)| layout.0[it.0].1.as_ref() == Some(&it.1.0);
            let handovers = moves.iter().filter(is_handover).count();
            assert_eq!(handovers, moves.len(), "{moves:?}");
            layout.0.extend(moves);
            let loads = storm_seconds(&unmeasured(&cores, &costs, &layout));
            let even = costs.iter().sum::<f64>() / cores.iter().sum::<f64>();
            assert!(loads.values().all(|it| *it < 1.1 * even), "{loads:?}");
            for _storm in 0..5 {
                let costs = Vec::from_iter(costs.iter().map(|it| it * draw(0.4)));
                let again = worthwhile_moves(&unmeasured(&cores, &costs, &layout));
                assert_eq!(again, BTreeMap::new(), "seed {seed}");
            }
        }
    }

    #[test]
    fn areas_that_cost_little_stay_where_they_were_put() {
        let mut layout = by_count(12, 2);
        (layout.0.values_mut()).for_each(|it| *it = ("m0".into(), Some("m1".into())));
        let moves = |cost| worthwhile_moves(&unmeasured(&[2.0; 2], &[cost; 12], &layout)).len();
        assert_eq!([moves(0.5), moves(1.0)], [0, 6]);
    }

    #[test]
    fn only_a_person_moves_an_area_to_a_machine_that_is_not_its_standby() {
        let view = unmeasured(&[1.0; 3], &[2.0; 12], &by_count(12, 2));
        assert_eq!(worthwhile_moves(&view), BTreeMap::new());
        assert_eq!(balance(&view).values().filter(|it| it.0 == "m2").count(), 4);
    }

    #[test]
    fn what_a_slow_machine_has_left_to_others_in_a_storm_does_not_come_back() {
        let mut layout = by_count(12, 2);
        (layout.0.values_mut()).for_each(|it| *it = ("m0".into(), Some("m1".into())));
        let mut view = unmeasured(&[2.0; 2], &[1.0; 12], &layout);
        Arc::make_mut(&mut view.machines.get_mut("m1").unwrap().report).was_relieved = true;
        assert_eq!(worthwhile_moves(&view), BTreeMap::new());
    }

    #[test]
    fn a_new_area_stays_if_the_others_have_as_many_waiting() {
        let mut view = view_of(&[1.0; 2], &[1.0; 2], &by_count(2, 2));
        let machine_for = |view: &View| {
            let mut layout = Layout::of(view);
            layout.0.insert("first".into(), ("m0".into(), None));
            layout.add_others_new_areas(view);
            layout.machine_for_new_area(view).unwrap().to_owned()
        };
        assert_eq!(machine_for(&view), "m1");
        let other = Arc::make_mut(&mut view.machines.get_mut("m1").unwrap().report);
        other.copies.insert("waiting".into(), Copy::default());
        assert_eq!(machine_for(&view), "m0");
    }

    #[test]
    fn a_machine_that_was_drained_gets_its_areas_back_by_handovers_alone() {
        let mut layout = by_count(12, 2);
        layout
            .0
            .values_mut()
            .for_each(|it| *it = ("m0".into(), Some("m1".into())));
        let moves = balance(&view_of(&[1.0; 2], &[1.0; 12], &layout));
        assert_eq!(
            Vec::from_iter(moves.into_values()),
            vec![("m1".into(), Some("m0".into())); 6]
        );
    }
}
