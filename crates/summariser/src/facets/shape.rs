//! A triangulation's outline, and the planes of its own cells, which are the ones worth trying as facets.

use certificate::polygon::{Polygon, cross, dot};
use certificate::{Cell, Corner, Triangulation};
use grid::Complex;

pub struct Shape<'a> {
    triangulation: &'a Triangulation,
    /// The slots of the rings' corners. The centre is no part of the outline, and may lie outside a
    /// lowest ring that falls short.
    pub outline: Vec<u8>,
    pub boundary: Vec<Cell>,
    /// The root mean square of the corners' distances from their middle, in MVA.
    pub radius: f64,
    /// The boundary's area over the square of that radius.
    pub fullness: f64,
    /// Each corner's exchange at the end of the band that usually counts.
    exchanges: Vec<Complex>,
}

impl<'a> Shape<'a> {
    /// `None` if the triangulation is a single point.
    pub fn new(triangulation: &'a Triangulation) -> Option<Self> {
        let mut is_corner = vec![false; triangulation.corners.len()];
        for &slot in triangulation.triangles.as_flattened() {
            is_corner[usize::from(slot)] = true;
        }
        let slots = (1..triangulation.corners.len()).filter(|&slot| is_corner[slot]);
        let outline: Vec<u8> = slots.map(|slot| slot as u8).collect();
        let lows = || {
            outline
                .iter()
                .map(|&slot| triangulation.corner(slot).exchange[0])
        };
        let middle = lows().sum::<Complex>() / outline.len() as f64;
        let spread: Complex = lows()
            .map(|exchange| exchange - middle)
            .map(|offset| Complex::new(offset.re.powi(2), offset.im.powi(2)))
            .sum();
        // An ellipse's normal says which end of the band counts at a corner.
        let exchanges = triangulation.corners.iter().map(|corner| {
            let offset = corner.exchange[0] - middle;
            inner_end(
                corner,
                Complex::new(offset.re * spread.im, offset.im * spread.re),
            )
        });
        let exchanges: Vec<Complex> = exchanges.collect();
        let boundary = triangulation.boundary();
        let swept = |edge: &Cell| {
            let [tail, head, _] = edge.corners.map(|slot| exchanges[usize::from(slot)]);
            cross(tail, head) / 2.0
        };
        let radius = (spread.l1_norm() / outline.len() as f64).sqrt();
        let area: f64 = boundary.iter().map(swept).sum();
        (radius > 0.0).then(|| Self {
            triangulation,
            fullness: area / radius.powi(2),
            outline,
            boundary,
            radius,
            exchanges,
        })
    }

    /// The outward normal of each edge of the boundary that has any length. At a sharp corner, one end
    /// of the band counts on one side and the other end on the other.
    pub fn walls(&self) -> impl Iterator<Item = Complex> {
        let outward = |[tail, head]: [Complex; 2]| (tail - head) * Complex::I;
        let normals = self.boundary.iter().map(move |edge| {
            let slots = [edge.corners[0], edge.corners[1]];
            let inner =
                |ends| slots.map(|slot| inner_end(self.triangulation.corner(slot), outward(ends)));
            outward(inner(inner(slots.map(|k| self.exchanges[usize::from(k)]))))
        });
        normals.filter(|normal| *normal != Complex::ZERO)
    }

    /// The outward normals of the convex hull of the boundary.
    pub fn hull_walls(&self) -> Vec<Complex> {
        let corner = |edge: &Cell| self.exchanges[usize::from(edge.corners[0])];
        let Polygon(hull) = Polygon::hull(self.boundary.iter().map(corner).collect());
        let heads = hull.iter().cycle().skip(1);
        let normals = hull
            .iter()
            .zip(heads)
            .map(|(tail, head)| (tail - head) * Complex::I);
        normals.filter(|it| *it != Complex::ZERO).collect()
    }

    /// Half of how far its outline reaches from side to side along a normal.
    pub fn extent(&self, normal: Complex) -> f64 {
        let heights =
            || (self.outline.iter()).map(|&k| dot(normal, self.exchanges[usize::from(k)]));
        0.5 * (heights().fold(f64::MIN, f64::max) - heights().fold(f64::MAX, f64::min))
    }

    /// The normal and slope of a triangle's plane, unless it is level or folded over.
    pub fn floor(&self, triangle: &Cell) -> Option<(Complex, f64)> {
        let [a, b, c] = triangle.corners.map(|k| self.exchanges[usize::from(k)]);
        let [at_a, at_b, at_c] = triangle.corners.map(|k| self.triangulation.corner(k).share);
        let normal = ((b - a) * (at_c - at_a) - (c - a) * (at_b - at_a)) * Complex::I;
        let slope = cross(b - a, c - a);
        (slope >= 0.0 && normal != Complex::ZERO).then_some((normal, slope))
    }
}

/// Of a corner's exchanges at the two ends of the band, the one that reaches less far.
fn inner_end(corner: &Corner, outward: Complex) -> Complex {
    let [low, high] = corner.exchange;
    if dot(outward, high - low) > 0.0 {
        low
    } else {
        high
    }
}
