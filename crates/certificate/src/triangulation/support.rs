//! Proves that a triangulation's blends reach every point within some facets.
//!
//! A cell *clears* a facet if none of its blends lies strictly inside that facet. A facet's *wall*
//! is where it stands when `energy_use` has its greatest value, 1 - sum y. The facets are safe if
//!
//! 1. every edge of the triangulation's boundary clears a wall;
//! 2. those walls' normals turn through a nonzero angle on the way round the boundary; and
//! 3. every triangle clears a facet.
//!
//! Take a point inside all facets, and fix its poles' weights and interface voltage. More `energy_use` only
//! relaxes a facet, so the point is inside all walls too. By 1, the vector from the point to the
//! boundary's exchange is always within a right angle of the local wall's normal, so by 2 it winds round
//! the point. The exchange is continuous on the triangulation, so some blend makes exactly that point. By 3,
//! that blend uses no more energy than the point declares.

use std::cell::OnceCell;
use std::iter::successors;

use grid::Complex;
use grid::lanes::dispatch;

use super::{Cell, Facet, PoleView, Triangulation};
use crate::polygon::{cross, dot};

impl Triangulation {
    /// Whether a cell clears a facet, or with `is_wall` its wall.
    fn clears<'a>(
        &'a self,
        cell: &Cell,
        (facet, view): (&Facet, &OnceCell<PoleView<'a>>),
        (is_wall, is_thorough): (bool, bool),
    ) -> bool {
        let (slope, least) = facet.slope_and_least(is_wall);
        let spare = self.height(cell, facet.normal, slope) - least;
        let poles_clear = |view: &PoleView, spare: f64| {
            let heights = view.heights(cell, spare);
            (heights.iter().zip(facet.poles)).all(|(height, weight)| height + weight >= facet.bound)
        };
        let view = || view.get_or_init(|| self.pole_view(facet.normal, true));
        facet.slope >= 0.0
            && spare >= 0.0
            && (self.poles.is_empty()
                || poles_clear(view(), spare)
                || poles_clear(&self.pole_view(facet.normal, false), 0.0)
                || (is_thorough && self.has_edges() && self.clears_exactly(cell, facet, is_wall)))
    }

    /// The same by the verifier's test, which is slower but chooses no places for the poles. So tighter
    /// bounds never fail it.
    fn clears_exactly(&self, cell: &Cell, facet: &Facet, is_wall: bool) -> bool {
        let ((slope, least), normal) = (facet.slope_and_least(is_wall), facet.normal);
        // Its own corners come first, and then the poles.
        let own = 3 - usize::from(cell.corners[1] == cell.corners[2]);
        let height = |k: usize| match k.checked_sub(own) {
            None => self.corner_height(cell.corners[k], normal, slope) - least,
            Some(pole) => {
                self.corner_height(self.poles[pole], normal, 0.0) + facet.poles[pole] - facet.bound
            }
        };
        let edge = |j: usize, k: usize| match (j.min(k), j.max(k)) {
            (j, k) if k < own => cell.sides[3 - j - k],
            (j, k) if j < own => self.to_poles(cell.corners[j])[k - own],
            (j, k) => self.to_poles(self.poles[k - own])[j - own],
        };
        let all = Vec::from_iter(0..own + self.poles.len());
        verifier::is_positive(&all, height, |j, k| {
            -edge(j, k).sag(normal, normal.l1_norm())
        })
    }

    /// Finds the first of some facets that a cell clears. Nearly all fail at a corner, which a table shows.
    fn finder(
        &self,
        facets: &[Facet],
        test @ (is_wall, _): (bool, bool),
    ) -> impl Fn(&Cell) -> Option<Facet> {
        let tests = facets.iter().map(|it| it.slope_and_least(is_wall));
        let (slopes, mut leasts): (Vec<f64>, Vec<f64>) = tests.unzip();
        if !self.has_edges() {
            // A corner's boxes may be tighter than its own error.
            let error = self.corners.iter().map(|it| it.error).fold(0.0, f64::max);
            for (least, facet) in leasts.iter_mut().zip(facets) {
                *least -= 2.0 * error * facet.normal.l1_norm();
            }
        }
        let planes = facets.iter().map(|facet| facet.normal).zip(slopes);
        let heights = self.corner_heights(&planes.collect());
        let views = vec![OnceCell::new(); facets.len()];
        move |cell| {
            let rows = (cell.corners).map(|k| &heights[usize::from(k) * facets.len()..]);
            let after = |&last: &usize| first_hopeful(rows, &leasts, last + 1);
            let hopeful = successors(first_hopeful(rows, &leasts, 0), after);
            let mut cleared = hopeful.filter(|&k| self.clears(cell, (&facets[k], &views[k]), test));
            cleared.next().map(|k| facets[k])
        }
    }

    /// Checks the three conditions.
    pub fn supports(&self, facets: &[Facet]) -> Result<(), &'static str> {
        self.meets_conditions(facets, false)
    }

    /// The same for facets that were drawn against another proof's bounds.
    pub(crate) fn supports_stored(&self, facets: &[Facet]) -> Result<(), &'static str> {
        self.supports(facets)
            .or_else(|_| self.meets_conditions(facets, true))
    }

    fn meets_conditions(&self, facets: &[Facet], is_thorough: bool) -> Result<(), &'static str> {
        let floors = [facets, &[Facet::GROUND]].concat();
        let floor_of = self.finder(&floors, (false, is_thorough));
        if !self.cells().all(|cell| floor_of(&cell).is_some()) {
            return Err("its facets allow less energy use than a witness needs");
        }
        let mut walls = facets.to_vec();
        walls.retain(|facet| facet.normal != Complex::ZERO);
        let (boundary, wall_of) = (self.boundary(), self.finder(&walls, (true, is_thorough)));
        let mut leaving = vec![None; self.corners.len()];
        let mut normals = Vec::new();
        for edge in &boundary {
            let wall = wall_of(edge);
            let normal = wall.ok_or("its facets reach beyond the witnesses")?.normal;
            let tail = usize::from(edge.corners[0]);
            if leaving[tail].replace(normal).is_some() {
                return Err("the boundary of its triangles crosses itself");
            }
            normals.push(normal);
        }
        let turn = |(edge, &before): (&Cell, &Complex)| {
            let head = usize::from(edge.corners[1]);
            let after = leaving[head].expect("a boundary is made of closed loops");
            cross(before, after).atan2(dot(before, after))
        };
        let angle: f64 = boundary.iter().zip(&normals).map(turn).sum();
        if angle.abs() > std::f64::consts::PI {
            Ok(())
        } else {
            Err("its witnesses don't surround its set")
        }
    }
}

/// The first place, from `first` on, at which all three rows reach `leasts`.
fn first_hopeful([a, b, c]: [&[f64]; 3], leasts: &[f64], first: usize) -> Option<usize> {
    // Reading them all has no branch, so it vectorises.
    let found = dispatch!(_simd => {
        let (count, mut found) = (leasts.len(), usize::MAX);
        let (a, b, c) = (&a[..count], &b[..count], &c[..count]);
        for k in 0..count {
            let is_hopeful = (k >= first) & (a[k] >= leasts[k]) & (b[k] >= leasts[k]) & (c[k] >= leasts[k]);
            found = found.min(if is_hopeful { k } else { usize::MAX });
        }
        found
    });
    (found < usize::MAX).then_some(found)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::{Corner, Edge, MOST_POLES};

    /// A square at half of all energy use round a centre at none, and two poles that sag by 0.1.
    fn pyramid() -> Triangulation {
        let corner = |(p, q, share)| Corner {
            exchange: [Complex::new(p, q); 2],
            share,
            ..Corner::default()
        };
        let boundary = [(1.0, 0.0), (0.0, 1.0), (-1.0, 0.0), (0.0, -1.0)].map(|(p, q)| (p, q, 0.5));
        let centre = (0.0, 0.0, 0.0);
        let corners = [&[centre][..], &boundary, &[centre; 2]].concat();
        Triangulation {
            corners: corners.into_iter().map(corner).collect(),
            triangles: vec![[0, 1, 2], [0, 2, 3], [0, 3, 4], [0, 4, 1]],
            sides: vec![[Edge::default(); 3]; 4],
            poles: vec![5, 6],
            swings: Vec::new(),
            compared: None,
            to_poles: vec![Edge::new(Complex::ZERO, 0.05); 14],
        }
    }

    #[test]
    fn a_sloping_facet_is_a_wall_only_as_far_as_all_energy_use_takes_it() {
        let supports = |slope: f64, pole: f64, bound: f64| {
            let facet = |(p, q)| Facet {
                normal: Complex::new(p, q),
                slope,
                poles: [pole; MOST_POLES],
                bound,
            };
            let facets = [(1.0, 1.0), (-1.0, 1.0), (-1.0, -1.0), (1.0, -1.0)].map(facet);
            let verdict = pyramid().supports(&facets);
            assert_eq!(verdict.is_ok(), pyramid().supports_stored(&facets).is_ok());
            verdict.is_ok()
        };
        assert!(supports(1.0, 0.1, -0.01));
        assert!(!supports(1.02, 0.1, -0.01), "it passes the boundary");
        assert!(!supports(0.9, 0.2, 0.01), "it passes the centre");
        assert!(!supports(1.0, 0.035, -0.01), "it ignores the poles' sag");
        assert!(!supports(-1.0, 0.1, -0.01), "it is widest at no energy use");
    }

    /// One triangle and three poles, with these heights along P and these sags between them.
    fn lone_cell(heights: &[f64], sag: impl Fn(usize, usize) -> f64) -> Triangulation {
        let edge = |j: usize, k: usize| Edge::new((-sag(j.min(k), j.max(k))).into(), 0.0);
        let corner = |&height: &f64| Corner {
            exchange: [height.into(); 2],
            ..Corner::default()
        };
        Triangulation {
            corners: heights.iter().map(corner).collect(),
            triangles: vec![[0, 1, 2]],
            sides: vec![[edge(1, 2), edge(2, 0), edge(0, 1)]],
            poles: vec![3, 4, 5],
            swings: Vec::new(),
            compared: None,
            to_poles: (0..18).map(|at| edge(at / 3, 3 + at % 3)).collect(),
        }
    }

    proptest! {
        #[test]
        fn a_stored_facet_is_cleared_under_any_tighter_bounds_and_none_is_that_cuts_a_blend(
            heights in vec(0.0..1.0, 6),
            sags in vec(0.0..4.0, 36),
            kept in vec(prop_oneof![Just(1.0), 0.0..1.0], 36),
            weights in vec(0.001..1.0, 6),
        ) {
            let then = lone_cell(&heights, |j, k| sags[6 * j + k]);
            let (cell, normal) = (then.cells().next().unwrap(), Complex::ONE);
            let bound = then.height(&cell, normal, 0.0) - 1e-6;
            let lowered = then.pole_view(normal, true).heights(&cell, 0.0);
            let facet = Facet { normal, slope: 0.0, poles: lowered.map(|it| (bound - it + 1e-6).max(-1e9)), bound };

            let sag = |j: usize, k: usize| sags[6 * j + k] * kept[6 * j + k];
            let now = lone_cell(&heights, sag);
            let clears = |facet: &Facet| now.clears(&now.cells().next().unwrap(), (facet, &OnceCell::new()), (false, true));
            prop_assert!(clears(&facet));

            let weight = |k: usize| weights[k] / weights.iter().sum::<f64>();
            let own = |k: usize| {
                let sagged: f64 = (0..k).map(|j| weight(j) * sag(j, k)).sum();
                weight(k) * (heights[k] + k.checked_sub(3).map_or(0.0, |it| facet.poles[it]) - sagged)
            };
            let cutting = Facet { bound: (0..6).map(own).sum::<f64>() + 1e-6, ..facet };
            prop_assert!(!clears(&cutting));
        }
    }

    #[test]
    fn facets_that_no_cell_clears_change_nothing_wherever_they_stand() {
        let facet = |(p, q), bound| Facet {
            normal: Complex::new(p, q),
            slope: 1.0,
            poles: [0.1; MOST_POLES],
            bound,
        };
        let sides = [(1.0, 1.0), (-1.0, 1.0), (-1.0, -1.0), (1.0, -1.0)];
        for idle in 0..40 {
            let mut facets = vec![facet((1.0, 0.0), 5.0); idle];
            facets.extend(sides.map(|normal| facet(normal, -0.01)));
            assert_eq!(pyramid().supports(&facets), Ok(()));
            facets.pop();
            assert!(pyramid().supports(&facets).is_err());
        }
        assert!(pyramid().supports(&[]).is_err());
    }
}
