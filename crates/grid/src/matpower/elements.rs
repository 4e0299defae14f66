//! A case's rows, as live inputs name them and as the next case must keep them.

use std::collections::BTreeMap;

use super::{Branch, BusKind, Case};
use crate::elements::{BusLimits, Buses, Element, Label, lost_limits, site};
use crate::{Elements, Renumbering, limits, some_of};

/// A table of a case whose rows can be out of service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Part {
    Branches,
    Generators,
    DcLines,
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
        let mut lost = lost_limits((&then, earlier.bus_limits()), (&now, self.bus_limits()));
        if lost.is_empty() {
            let emergency = self
                .emergency_ratings()
                .lost_ratings(&earlier.emergency_ratings());
            lost.extend((!emergency.is_empty()).then(|| {
                format!(
                    "branches have lost their emergency ratings: {}",
                    some_of(&emergency)
                )
            }));
        }
        let renumbering = self.renumbering(earlier);
        let (had, has) = (
            earlier.other_limits(&renumbering),
            self.other_limits(&Renumbering::default()),
        );
        let mut sites = BTreeMap::<_, Vec<_>>::new();
        for (key, [without, with]) in has {
            if had
                .get(&key)
                .is_some_and(|had| without > had[0] && with < had[1])
            {
                sites.entry(key.0).or_default().push(site(&key.1));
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
        let [then, now] = [earlier, self].map(|case| {
            let mut generators = vec![0.0; case.buses.len()];
            case.generators
                .iter()
                .for_each(|it| generators[it.bus] += 1.0);
            let buses = case.buses.iter().enumerate().map(|(at, it)| {
                (
                    it.id,
                    case.bus_names.get(at),
                    vec![it.base_kv, it.v_min, it.v_max, generators[at]],
                )
            });
            Buses::new(buses, &case.elements(Part::Branches))
        });
        Renumbering::between(&then, &now)
    }

    fn emergency_ratings(&self) -> Elements {
        let element = |it: &Branch| {
            let buses = [it.from, it.to].map(|it| self.buses[it].id);
            let rating = it.rate_c_mva.unwrap_or(it.limit_mva());
            Element::new(Label::default(), buses, &[]).rated(rating)
        };
        Elements::new("branch", self.branches.iter().map(element))
    }

    /// By what its loss is called and by its buses, how many elements lack a limit, and how many have it.
    fn other_limits(
        &self,
        renumbering: &Renumbering,
    ) -> BTreeMap<(&'static str, Vec<u64>), [usize; 2]> {
        let mut counts = BTreeMap::<_, [usize; 2]>::new();
        let mut count = |what, buses: &[usize], has: bool| {
            let mut numbers = Vec::from_iter(
                buses
                    .iter()
                    .filter_map(|&it| renumbering.number(self.buses[it].id)),
            );
            numbers.sort_unstable();
            counts.entry((what, numbers)).or_default()[usize::from(has)] += 1;
        };
        let is_real = |limit: f64| limit.abs() < limits::PLACEHOLDER_MVA;
        for it in &self.branches {
            for limit in it.angle_limits_degrees {
                count(
                    "branches have lost an angle limit",
                    &[it.from, it.to],
                    limit.is_some(),
                );
            }
        }
        for it in self.generators.iter().filter(|it| it.in_service) {
            count(
                "generators have lost their capability curves",
                &[it.bus],
                it.capability.is_some(),
            );
            for limit in [it.p_min, it.p_max, it.q_min, it.q_max] {
                count("generators have lost a limit", &[it.bus], is_real(limit));
            }
        }
        for it in self.dc_lines.iter().filter(|it| it.in_service) {
            for &limit in it.p_range.iter().chain(it.q_ranges.as_flattened()) {
                count("DC lines have lost a limit", &it.buses, is_real(limit));
            }
        }
        counts
    }

    fn bus_limits(&self) -> BusLimits {
        let buses = self.buses.iter().filter(|it| it.kind != BusKind::Isolated);
        buses
            .map(|it| (it.id, limits::are_real([it.v_min, it.v_max])))
            .collect()
    }
}
