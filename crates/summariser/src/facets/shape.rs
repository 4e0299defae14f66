//! A sheet's outline, and the planes of its own cells, which are the ones worth trying as facets.

use certificate::polygon::{cross, dot};
use certificate::{Cell, Corner, Sheet};
use grid::Complex;

pub struct Shape<'a> {
    sheet: &'a Sheet,
    /// The slots of the rings' corners. The centre is no part of the outline, and may lie outside a
    /// lowest ring that falls short.
    pub outline: Vec<u8>,
    pub rim: Vec<Cell>,
    /// The root mean square of the corners' distances from their middle, in MVA.
    pub radius: f64,
    /// The rim's area over the square of that radius.
    pub fullness: f64,
    /// Each corner's exchange at the end of the band that usually counts.
    exchanges: Vec<Complex>,
}

impl<'a> Shape<'a> {
    /// `None` if the sheet is a single point.
    pub fn new(sheet: &'a Sheet) -> Option<Self> {
        let mut is_corner = vec![false; sheet.corners.len()];
        for &slot in sheet.triangles.as_flattened() {
            is_corner[usize::from(slot)] = true;
        }
        let slots = (1..sheet.corners.len()).filter(|&slot| is_corner[slot]);
        let outline: Vec<u8> = slots.map(|slot| slot as u8).collect();
        let lows = || outline.iter().map(|&slot| sheet.corner(slot).exchange[0]);
        let middle = lows().sum::<Complex>() / outline.len() as f64;
        let spread: Complex = lows()
            .map(|exchange| exchange - middle)
            .map(|offset| Complex::new(offset.re.powi(2), offset.im.powi(2)))
            .sum();
        // An ellipse's normal says which end of the band counts at a corner.
        let exchanges = sheet.corners.iter().map(|corner| {
            let offset = corner.exchange[0] - middle;
            inner_end(
                corner,
                Complex::new(offset.re * spread.im, offset.im * spread.re),
            )
        });
        let exchanges: Vec<Complex> = exchanges.collect();
        let rim = sheet.rim();
        let swept = |edge: &Cell| {
            let [tail, head, _] = edge.corners.map(|slot| exchanges[usize::from(slot)]);
            cross(tail, head) / 2.0
        };
        let radius = (spread.l1_norm() / outline.len() as f64).sqrt();
        let area: f64 = rim.iter().map(swept).sum();
        (radius > 0.0).then(|| Self {
            sheet,
            fullness: area / radius.powi(2),
            outline,
            rim,
            radius,
            exchanges,
        })
    }

    /// The outward normal of each edge of the rim that has any length. At a sharp corner, one end
    /// of the band counts on one side and the other end on the other.
    pub fn walls(&self) -> impl Iterator<Item = Complex> {
        let outward = |[tail, head]: [Complex; 2]| (tail - head) * Complex::I;
        let normals = self.rim.iter().map(move |edge| {
            let slots = [edge.corners[0], edge.corners[1]];
            let inner = |ends| slots.map(|slot| inner_end(self.sheet.corner(slot), outward(ends)));
            outward(inner(inner(slots.map(|k| self.exchanges[usize::from(k)]))))
        });
        normals.filter(|normal| *normal != Complex::ZERO)
    }

    /// The normal and slope of a triangle's plane, unless it is level or folded over.
    pub fn floor(&self, triangle: &Cell) -> Option<(Complex, f64)> {
        let [a, b, c] = triangle.corners.map(|k| self.exchanges[usize::from(k)]);
        let [at_a, at_b, at_c] = triangle.corners.map(|k| self.sheet.corner(k).share);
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
