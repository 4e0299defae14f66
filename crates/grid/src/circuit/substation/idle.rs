//! Branches that hang on the high side and feed nothing, such as a standby cable or a spare
//! transformer. What they draw depends on the supply, so it is no part of the exchange.

use super::Scene;
use crate::circuit::energise::{bridged, open};
use crate::{Branch, Complex, Error, Result};

pub(super) struct Idle {
    pub nodes: Vec<usize>,
    pub admittance: Complex,
    /// The most that it draws at any of its nodes together.
    pub current: f64,
}

impl Scene<'_> {
    /// Each must keep its own rating at the `highest` supply.
    pub(super) fn idle_branches(&self, zone: &[bool], highest: f64) -> Result<Vec<Idle>> {
        let mut found = Vec::new();
        for (at, link) in self.circuit.links.iter().enumerate() {
            let (branch, [from, to]) = (&link.branch, link.ends());
            let (nodes, drawn) = match (self.is_closed(at), self.states[at]) {
                (true, _) if zone[from] && zone[to] => {
                    (vec![from, to], bridged(branch, self.circuit.base_mva))
                }
                (false, [true, false]) if zone[from] => (vec![from], open(branch, 0)),
                (false, [false, true]) if zone[to] => (vec![to], open(branch, 1)),
                _ => continue,
            };
            let currents = drawn.ends.map(|it| it.norm() * highest);
            self.check_idle(branch, currents)?;
            found.extend((currents != [0.0; 2]).then(|| Idle {
                nodes,
                admittance: drawn.total,
                current: currents[0] + currents[1],
            }));
        }
        Ok(found)
    }

    pub(super) fn check_idle(&self, branch: &Branch, currents: [f64; 2]) -> Result<()> {
        if (0..2).any(|end| currents[end] > branch.limits[end]) {
            let cause = "it feeds nothing, yet draws more current than its limit";
            return Err(Error::new(&self.circuit.file, &branch.name, cause));
        }
        Ok(())
    }
}
