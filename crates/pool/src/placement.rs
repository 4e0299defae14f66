//! Where areas should run, and where their standbys should wait. It only reads a [`View`].

use std::collections::{BTreeMap, BTreeSet};

use summary::Digest;

use crate::{Order, Standing, View};

/// An area's active machine, and its standby.
pub type Pair = (String, Option<String>);

/// Two measurements may differ by this much with no cause, so it moves no area.
const NOISE: f64 = 0.1;
/// A move must gain more than this.
const SMALL: f64 = 0.02;

/// An area's work, if any of its copies has measured it or it has been placed before.
pub fn work_of(view: &View, area: &str) -> Option<f64> {
    let work = |(machine, it): (&str, &Standing)| {
        Some(it.cost_s? * view.machines[machine].report.speed?.per_processor_second)
    };
    let measured = view.active(area).and_then(work);
    (measured.or(view.orders.work_of(area))).or_else(|| view.standings(area).find_map(work))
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
        let speed = |name: &str| Some(view.machines[name].report.speed?.per_second);
        let mut known = Vec::from_iter(view.at_work().filter_map(speed));
        known.sort_by(f64::total_cmp);
        let usual = known.get(known.len() / 2).copied().unwrap_or(1.0);
        let odd = |name| speed(name).filter(|it| (it / usual - 1.0).abs() > NOISE);
        let work = Vec::from_iter(view.areas().into_iter().map(|it| (it, work_of(view, it))));
        let known = Vec::from_iter(work.iter().filter_map(|it| it.1));
        let mean = (known.iter().sum::<f64>() / known.len() as f64).max(1.0);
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

    /// Each step takes one area to the least loaded machine, by a handover alone where that will do.
    fn even_out(&mut self, scales: &Scales, movable: &BTreeSet<&str>) {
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
            let Some((&to, &least)) = loads.iter().min_by(|a, b| a.1.total_cmp(b.1)) else {
                return;
            };
            let merit = |(area, (active, standby)): (&String, &Pair)| {
                let load = *loads.get(&**active).filter(|_| movable.contains(&**area))?;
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
            let all = self.0.iter().filter_map(merit);
            let Some((_, area)) = all.reduce(|best, it| if it.0 > best.0 { it } else { best })
            else {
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

fn balance_by(view: &View, scales: &Scales) -> BTreeMap<String, Pair> {
    let (before, machines) = (Layout::of(view), Vec::from_iter(view.at_work()));
    let mut movable = view.areas();
    movable.retain(|it| view.running(it).is_some_and(|it| it.1.homes.is_some()));
    let mut after = before.clone();
    after.even_out(scales, &movable);
    after.spread_standbys(&machines, &movable);
    after.0.retain(|area, pair| before.0[area] != *pair);
    after.0
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use station::state::Homes;

    use super::*;
    use crate::{Copy, Report, Sight, Speed};

    fn view_of(speeds: &[f64], costs: &[f64], layout: &Layout) -> View {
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
    fn by_count(areas: usize, machines: usize) -> Layout {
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
