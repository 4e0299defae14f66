//! A case's rows, as live inputs name them and as the next case must keep them.

use super::{BusKind, Case};
use crate::elements::{BusLimits, Element, Label, lost_limits};
use crate::{Elements, limits};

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
        let lost = lost_limits((&then, earlier.bus_limits()), (&now, self.bus_limits()));
        (!lost.is_empty()).then(|| lost.join("; "))
    }

    fn bus_limits(&self) -> BusLimits {
        let buses = self.buses.iter().filter(|it| it.kind != BusKind::Isolated);
        buses
            .map(|it| (it.id, limits::are_real([it.v_min, it.v_max])))
            .collect()
    }
}
