//! A mesh, as one step of the sweep from the leaves to the interface.
//!
//! Multiply its voltages and currents by the conjugate of its root's voltage, whose square is w.
//! The root's angle then drops out. A bus with flow F injects a scaled current i, and its scaled
//! voltage is w + e, where e = Z i is linear. What is left to solve is
//!
//! ```text
//! w (F - i) = e* i
//! ```
//!
//! Each bus then gets a row with e as its flow, since its squared voltage is `w + 2 Re e + |e|²/w`.
//! That row passes nothing on. The root gets its share of the currents.

use std::collections::BTreeMap;
use std::ops::Range;

use super::circuit::{Link, Terminal, pivots};
use super::disc::Disc;
use super::junctions::{Junctions, LEAST_SHARE};
use super::row::Outlet;
use super::sweep::Sweep;
use crate::physics::error::Unproven;

#[derive(Clone, Debug)]
pub struct Mesh {
    /// The row of its root, and those of its other buses. In its sweeps' slots they follow the root.
    pub root: usize,
    pub rows: Range<usize>,
    pub outlet: Outlet,
    /// Its buses' places among those of all meshes, but for the roots.
    pub places: Range<usize>,
    /// Its terminals' places in the model's list of ratings.
    pub ratings: Range<usize>,
    /// One sweep with the terminals, and a shorter one without.
    pub sweep: Sweep,
    pub bare_sweep: Sweep,
    /// A sharper bound than the first of those, if there is one.
    pub junctions: Option<Junctions>,
}

/// A mesh's two sweeps, for currents that have its `twist`. The first of the buses is the root.
pub fn sweeps(
    (buses, links): (&[usize], &[Link]),
    twist: Disc,
    terminals: impl Iterator<Item = Terminal>,
) -> Result<([Sweep; 2], Option<Junctions>), Unproven> {
    let places: BTreeMap<usize, usize> = buses.iter().copied().zip(0..).collect();
    let renumbered = |terminal: Terminal| Terminal {
        near: places[&terminal.near],
        far: places[&terminal.far],
        ..terminal
    };
    let twisted = |link: &Link| Link {
        couplings: link.couplings.map(|coupling| coupling * twist),
        ..*link
    };
    let pivots = pivots(&Vec::from_iter(links.iter().map(twisted)), buses);
    let terminals: Vec<Terminal> = terminals.map(renumbered).collect();
    let sweeps = [Sweep::new(&pivots, &terminals)?, Sweep::new(&pivots, &[])?];
    let junctions = Junctions::new(&pivots, &terminals, sweeps[0].rounding as f32);
    Ok((sweeps, junctions))
}

impl Mesh {
    pub fn sweep_with(&self, has_terminals: bool) -> &Sweep {
        if has_terminals {
            &self.sweep
        } else {
            &self.bare_sweep
        }
    }

    pub fn rounding(&self) -> f32 {
        self.sweep.rounding.max(self.bare_sweep.rounding) as f32
    }

    /// The share of each current's centre that covers a sweep's rounding, if it passes the junctions' bound.
    pub fn sharp_rounding(&self) -> f32 {
        self.junctions
            .as_ref()
            .map_or(0.0, |_| 2.0 * self.rounding() / LEAST_SHARE)
    }

    /// Takes bounds on the buses' currents, and gives those on every slot of the longer sweep.
    pub fn bound(&self, currents: impl Iterator<Item = f32>) -> Vec<f32> {
        self.sweep.bound_one([0.0].into_iter().chain(currents))
    }
}
