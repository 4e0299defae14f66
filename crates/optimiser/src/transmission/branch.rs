//! The branches in service. Power enters an end as `own · V_near² + across · U_near · conj(U_far)`.

use grid::{Complex, matpower};

use crate::lanes::*;
use crate::sparse::Pattern;

/// Its first end is at the bus that is eliminated later.
pub struct Branch {
    pub row: usize,
    pub buses: [usize; 2],
    /// Whether the first end is the case's to end.
    pub is_reversed: bool,
    pub rating: Option<f64>,
    own: [Complex; 2],
    across: [Complex; 2],
}

/// Eight branches. One with no rating has a limit that doesn't depend on its power, and is never met.
pub struct Branches {
    pub buses: [Places; 2],
    /// Where the Newton matrix joins the two buses.
    pub positions: Places,
    pub own: [C64s; 2],
    pub across: [C64s; 2],
    pub half_rating: F64s,
    pub per_rating: F64s,
}

impl Branch {
    pub fn new(
        row: usize,
        buses: [usize; 2],
        branch: &matpower::Branch,
        base_mva: f64,
    ) -> Result<Self, &'static str> {
        let port = branch.two_port();
        if !port.ft.is_finite() {
            return Err("it has no impedance");
        }
        let is_reversed = buses[0] < buses[1];
        let ends = if is_reversed { [1, 0] } else { [0, 1] };
        let scaled = |admittances: [Complex; 2]| ends.map(|end| admittances[end].conj() * base_mva);
        Ok(Self {
            row,
            buses: ends.map(|end| buses[end]),
            is_reversed,
            rating: Some(branch.rate_mva).filter(|mva| *mva > 0.0 && mva.is_finite()),
            own: scaled([port.ff, port.tt]),
            across: scaled([port.ft, port.tf]),
        })
    }
}

impl Branches {
    pub fn new(branches: &[Branch], spare_bus: usize, pattern: &Pattern) -> Self {
        let buses = |lane: usize| branches.get(lane).map_or([spare_bus; 2], |b| b.buses);
        let rating = |lane: usize| branches.get(lane).and_then(|branch| branch.rating);
        let admittances = |of: fn(&Branch) -> [Complex; 2]| {
            let at = |lane: usize| branches.get(lane).map_or([Complex::ZERO; 2], of);
            [0, 1].map(|end| pairs_by_lane(|lane| at(lane)[end]))
        };
        Self {
            buses: [0, 1].map(|end| std::array::from_fn(|lane| buses(lane)[end] as u32)),
            positions: std::array::from_fn(|lane| {
                let [first, second] = buses(lane);
                pattern.position(first, second) as u32
            }),
            own: admittances(|branch| branch.own),
            across: admittances(|branch| branch.across),
            half_rating: by_lane(|lane| rating(lane).map_or(1.0, |mva| 0.5 * mva)),
            per_rating: by_lane(|lane| rating(lane).map_or(0.0, f64::recip)),
        }
    }
}
