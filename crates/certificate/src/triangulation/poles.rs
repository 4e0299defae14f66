//! How much the poles' heights must be lowered, for a blend with them to sag no further.
//!
//! With weights y on the poles, a blend's height is at least the blend of a cell's own and of the
//! poles', less `own × sum y_r a_r + sum y_r y_s sag_rs`. Here `own` is the cell's weight, and
//! a_r the worst sag from one of its corners to pole r.
//!
//! Give the cell and each pole any *place* v on a line, and write each sag as at most `(v_j - v_k)² + e_jk`.
//! The first parts sum to at most the blend of the `(v_k - o)²`, for any origin o. Sags grow with the
//! square of a distance, so places along the poles' longest edge leave little for e.
//!
//! A cell with height to spare can pay `(v_0 - o)²` to move the origin towards the poles. With d² more
//! it shortens each `sqrt(e_0r)` by d. A little goes far, since these are squares.

use std::array::from_fn;

use grid::Complex;

use super::{Cell, Triangulation};
use crate::figures::{MOST_POLES, PerPole};

/// A triangulation's poles along one normal.
#[derive(Clone)]
pub struct PoleView<'a> {
    triangulation: &'a Triangulation,
    normal: Complex,
    heights: PerPole,
    /// The two poles whose edge sags most, and that sag.
    axis: ([usize; 2], f64),
    places: PerPole,
    /// Half of each pole's largest e.
    rests: PerPole,
}

impl Triangulation {
    /// Without `has_places`, every place is 0. That is better only for a few cells.
    pub fn pole_view(&self, normal: Complex, has_places: bool) -> PoleView<'_> {
        let count = self.poles.len();
        let mut sags = [PerPole::default(); MOST_POLES];
        let (mut heights, mut axis) = ([f64::INFINITY; MOST_POLES], ([0; 2], 0.0));
        for (pole, &slot) in self.poles.iter().enumerate() {
            heights[pole] = self.corner_height(slot, normal, 0.0);
            for (other, edge) in self.to_poles(slot)[..pole].iter().enumerate() {
                let sag = edge.sag(normal, normal.l1_norm());
                (sags[pole][other], sags[other][pole]) = (sag, sag);
                if has_places && sag > axis.1 {
                    axis = ([pole, other], sag);
                }
            }
        }
        let places = sags.map(|sags| place(axis, &sags));
        let rest = |pole: usize| {
            let rest = |other: usize| sags[pole][other] - (places[pole] - places[other]).powi(2);
            (0..count).map(rest).fold(0.0, f64::max) / 2.0
        };
        PoleView {
            triangulation: self,
            normal,
            heights,
            axis,
            places,
            rests: from_fn(rest),
        }
    }
}

/// Where a point with these sags to the poles lies along the axis, if sags were squared distances.
fn place(([one, other], length): ([usize; 2], f64), sags: &PerPole) -> f64 {
    match length > 0.0 {
        true => (sags[one] - sags[other] + length).clamp(0.0, 2.0 * length) / (2.0 * length.sqrt()),
        false => 0.0,
    }
}

impl PoleView<'_> {
    /// Each pole's height when it is joined to a cell. Over their blends, the height is at least the
    /// blend of these and the cell's own less `spare`. It is infinite past the last pole.
    pub fn heights(&self, cell: &Cell, spare: f64) -> PerPole {
        if let Some(boxes) = self.triangulation.boxes_along(self.normal) {
            return boxes.poles(cell, self.normal);
        }
        let mut sags = PerPole::default();
        for corner in cell.corners {
            for (most, edge) in sags.iter_mut().zip(self.triangulation.to_poles(corner)) {
                *most = most.max(edge.sag(self.normal, self.normal.l1_norm()));
            }
        }
        let (own, count) = (place(self.axis, &sags), self.triangulation.poles.len());
        let across: PerPole = from_fn(|pole| {
            let along = (self.places[pole] - own).powi(2);
            (sags[pole] - along - self.rests[pole]).max(0.0).sqrt()
        });
        // The origin moves straight towards the middle of the axis, as far as the cell can pay for.
        let way = [
            self.axis.1.sqrt() / 2.0 - own,
            across[..count].iter().copied().fold(0.0, f64::max),
        ];
        let share = (spare / (way[0].powi(2) + way[1].powi(2))).sqrt();
        let [along, aside] = way.map(|way| {
            way * if share < 1.0 {
                share
            } else {
                f64::from(spare > 0.0)
            }
        });
        from_fn(|pole| {
            let left = [
                self.places[pole] - own - along,
                (across[pole] - aside).max(0.0),
            ];
            self.heights[pole] - left[0].powi(2) - left[1].powi(2) - self.rests[pole]
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::{Corner, Edge};

    proptest! {
        #[test]
        fn no_blend_sags_below_the_lowered_poles(
            points in vec((-2.0..2.0, 0.0..0.5), 2..=MOST_POLES + 1),
            weights in vec(prop_oneof![Just(1e-9), 0.0..1.0], MOST_POLES + 1),
            spare in prop_oneof![Just(0.0), 0.0..0.1, 0.0..5.0],
            has_places: bool,
        ) {
            let count = points.len();
            let edge = |j: usize, k: usize| {
                let [(one, noise), (other, more)]: [(f64, f64); 2] = [points[j], points[k]];
                Edge::new((-(one - other).powi(2)).into(), if j == k { 0.0 } else { noise * more })
            };
            let triangulation = Triangulation {
                corners: vec![Corner::default(); count],
                triangles: Vec::new(),
                sides: Vec::new(),
                swings: Vec::new(),
                compared: None,
                poles: (1..count as u8).collect(),
                to_poles: (0..count).flat_map(|j| (1..count).map(move |k| edge(j, k))).collect(),
            };
            let cell = Cell { corners: [0; 3], sides: Default::default() };
            let lowered = triangulation.pole_view(Complex::ONE, has_places).heights(&cell, spare);
            let total: f64 = weights[..count].iter().sum();
            let weight = |k: usize| weights[k] / total;
            let pairs = (0..count).flat_map(|j| (0..j).map(move |k| (j, k)));
            let sag: f64 = pairs.map(|(j, k)| weight(j) * weight(k) * edge(j, k).sag(Complex::ONE, 1.0)).sum();
            let allowed: f64 = (1..count).map(|k| -weight(k) * lowered[k - 1]).sum::<f64>() + weight(0) * spare;
            prop_assert!(sag <= allowed + 1e-12, "{sag} for {allowed}");
        }
    }
}
