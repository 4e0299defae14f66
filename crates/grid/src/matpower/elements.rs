//! A case's rows, as live inputs name them and as the next case must keep them.

use std::collections::{BTreeMap, BTreeSet};

use super::{Branch, BusKind, Case};
use crate::elements::{BusLimits, Buses, Element, Label, Layout, lost_limits, site};
use crate::{Elements, Renumbering, limits, some_of};

/// A table of a case whose rows can be out of service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Part {
    Branches,
    Generators,
    DcLines,
}

/// An element's limits, each with what its loss is called.
struct Limited {
    runs: bool,
    limits: Vec<(&'static str, Option<f64>)>,
}

/// What the running elements of one site have lost. One that only starts or stops has lost nothing.
fn losses(mut had: Vec<Limited>, mut has: Vec<Limited>) -> Vec<&'static str> {
    has.sort_by_key(|it| it.runs);
    has.retain(|new| {
        let same = had.iter().position(|old| old.limits == new.limits);
        same.map(|at| had.swap_remove(at)).is_none()
    });
    // How many more lack each limit, and how many more have it.
    let mut changes = BTreeMap::<_, [i64; 2]>::new();
    for (what, limit) in had.iter().flat_map(|it| &it.limits) {
        changes.entry(*what).or_default()[usize::from(limit.is_some())] -= 1;
    }
    for new in &has {
        for (what, limit) in new.limits.iter().filter(|it| new.runs || it.1.is_some()) {
            changes.entry(*what).or_default()[usize::from(limit.is_some())] += 1;
        }
    }
    changes.retain(|_, [without, with]| *without > 0 && *with < 0);
    changes.into_keys().collect()
}

impl Case {
    pub fn elements(&self, part: Part) -> Elements {
        let element = |buses: &[usize], figures: &[f64]| {
            let numbers = buses.iter().map(|&it| self.buses[it].id);
            Element::new(Label::default(), numbers, figures)
        };
        match part {
            Part::Branches => Elements::new(
                "branch",
                self.branches.iter().map(|it| {
                    element(&[it.from, it.to], &[it.impedance.re, it.impedance.im])
                        .rated(it.limit_mva())
                }),
            ),
            Part::Generators => Elements::new(
                "generator",
                (self.generators.iter())
                    .map(|it| element(&[it.bus], &[it.p_min, it.p_max, it.q_min, it.q_max])),
            ),
            Part::DcLines => Elements::new(
                "dc_line",
                (self.dc_lines.iter()).map(|it| element(&it.buses, &it.p_range)),
            ),
        }
    }

    /// Names the ratings and voltage limits that an `earlier` case had and this one lacks.
    pub fn lost_limits(&self, earlier: &Self) -> Option<String> {
        let [then, now] = [earlier, self].map(|it| it.elements(Part::Branches));
        let renumbering = self.renumbering(earlier);
        let (mut limits, inner) = (self.bus_limits(), self.inner_points());
        limits.retain(|it, _| !inner.contains(it));
        let mut lost = lost_limits((&then, earlier.bus_limits()), (&now, limits), &renumbering);
        if lost.is_empty() {
            let emergency = self
                .emergency_ratings()
                .lost_ratings(&earlier.emergency_ratings(), &renumbering);
            lost.extend((!emergency.is_empty()).then(|| {
                format!(
                    "branches have lost their emergency ratings: {}",
                    some_of(&emergency)
                )
            }));
        }
        let mut had = earlier.other_limits(&renumbering);
        let mut sites = BTreeMap::<_, Vec<_>>::new();
        for (key, has) in self.other_limits(&Renumbering::default()) {
            for what in losses(had.remove(&key).unwrap_or_default(), has) {
                sites.entry(what).or_default().push(site(&key.1));
            }
        }
        lost.extend(
            sites
                .iter()
                .map(|(what, it)| format!("{what}: {}", some_of(it))),
        );
        (!lost.is_empty()).then(|| lost.join("; "))
    }

    /// Where the buses of an `earlier` case went.
    pub fn renumbering(&self, earlier: &Self) -> Renumbering {
        Renumbering::between(&earlier.known_buses(), &self.known_buses())
    }

    /// A [`crate::Target`] gives its kind as `part as usize`.
    pub fn layout(&self) -> Layout {
        let mut parts = [Part::Branches, Part::Generators, Part::DcLines];
        parts.sort();
        Layout {
            buses: self.known_buses(),
            parts: parts.map(|it| self.elements(it)).into(),
        }
    }

    fn known_buses(&self) -> Buses {
        let mut generators = vec![0.0; self.buses.len()];
        (self.generators.iter()).for_each(|it| generators[it.bus] += 1.0);
        let buses = self.buses.iter().enumerate().map(|(at, it)| {
            (
                it.id,
                self.bus_names.get(at),
                vec![it.base_kv, it.v_min, it.v_max, generators[at]],
                [it.load.re, it.base_kv],
            )
        });
        Buses::new(buses, &self.elements(Part::Branches), 100.0 / self.base_mva)
    }

    fn emergency_ratings(&self) -> Elements {
        let element = |it: &Branch| {
            let buses = [it.from, it.to].map(|it| self.buses[it].id);
            let rating = it.rate_c_mva.unwrap_or(it.limit_mva());
            Element::new(Label::default(), buses, &[it.impedance.re, it.impedance.im]).rated(rating)
        };
        Elements::new("branch", self.branches.iter().map(element))
    }

    /// The limits of each element, by its table and its buses.
    fn other_limits(&self, renumbering: &Renumbering) -> BTreeMap<(Part, Vec<u64>), Vec<Limited>> {
        let mut sites = BTreeMap::<_, Vec<_>>::new();
        let mut add = |part, buses: &[usize], runs, limits| {
            let mut numbers = Vec::from_iter(
                buses
                    .iter()
                    .filter_map(|&it| renumbering.number(self.buses[it].id)),
            );
            numbers.sort_unstable();
            sites
                .entry((part, numbers))
                .or_default()
                .push(Limited { runs, limits });
        };
        let real = |limit: f64| (limit.abs() < limits::PLACEHOLDER_MVA).then_some(limit);
        for it in &self.branches {
            let limits = it
                .angle_limits_degrees
                .map(|it| ("branches have lost an angle limit", it));
            add(Part::Branches, &[it.from, it.to], true, limits.to_vec());
        }
        for it in &self.generators {
            let ranges = [it.p_min, it.p_max, it.q_min, it.q_max];
            let mut limits = ranges
                .map(|it| ("generators have lost a limit", real(it)))
                .to_vec();
            let curve = it.capability.is_some().then_some(0.0);
            limits.push(("generators have lost their capability curves", curve));
            add(Part::Generators, &[it.bus], it.in_service, limits);
        }
        for it in &self.dc_lines {
            let ranges = it.p_range.iter().chain(it.q_ranges.as_flattened());
            let limits = ranges.map(|&it| ("DC lines have lost a limit", real(it)));
            add(Part::DcLines, &it.buses, it.in_service, limits.collect());
        }
        sites
    }

    /// Such as a star point: it has no load and states the widest limits, and all its terminals have real ones.
    fn inner_points(&self) -> BTreeSet<u64> {
        let limits = |at: usize| [self.buses[at].v_min, self.buses[at].v_max];
        let is_bare =
            |at: &usize| limits(*at) == limits::VOLTAGE && self.buses[*at].load.norm() == 0.0;
        let mut inner = BTreeSet::from_iter((0..self.buses.len()).filter(is_bare));
        for it in &self.branches {
            for [own, other] in [[it.from, it.to], [it.to, it.from]] {
                if limits::are_real(limits(other)) != [true; 2] {
                    inner.remove(&own);
                }
            }
        }
        inner.into_iter().map(|at| self.buses[at].id).collect()
    }

    fn bus_limits(&self) -> BusLimits {
        let buses = self.buses.iter().filter(|it| it.kind != BusKind::Isolated);
        buses
            .map(|it| (it.id, limits::are_real([it.v_min, it.v_max])))
            .collect()
    }
}
