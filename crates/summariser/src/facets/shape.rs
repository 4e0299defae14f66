//! The convex hull of a sheet's corners, whose faces are the planes worth trying as facets.

use certificate::polygon::{cross, dot};
use certificate::{Cell, Sheet};
use grid::Complex;

use super::hull::{Hull, lower_hull};

/// A corner that the proof pulled by more than this may lie well above the hull.
const FAR_PULL: f64 = 0.02;

/// An exchange and its energy use.
type Point = (Complex, f64);

pub struct Shape {
    /// The slots of the rings' corners. The centre is no part of the outline, and may lie outside a
    /// lowest ring that falls short.
    pub outline: Vec<u8>,
    pub rim: Vec<Cell>,
    /// The root mean square of the corners' distances from their middle, in MVA.
    pub radius: f64,
    /// The rim's area over the square of that radius.
    pub fullness: f64,
    /// One for each slot.
    points: Vec<Point>,
    /// Its corners are places in `outline`.
    hull: Hull,
}

/// A plane below which the set needs more energy use.
pub struct Floor {
    pub normal: Complex,
    pub slope: f64,
    pub corners: [u8; 3],
}

impl Shape {
    /// `None` if the sheet is flat.
    pub fn new(sheet: &Sheet) -> Option<Self> {
        let mut is_corner = vec![false; sheet.corners.len()];
        for &slot in sheet.triangles.as_flattened() {
            is_corner[usize::from(slot)] = true;
        }
        let slots = (1..sheet.corners.len()).filter(|&slot| is_corner[slot]);
        let outline: Vec<u8> = slots.map(|slot| slot as u8).collect();
        let exchanges = || outline.iter().map(|&slot| sheet.corner(slot).exchange[0]);
        let middle = exchanges().sum::<Complex>() / outline.len() as f64;
        let spread: Complex = exchanges()
            .map(|exchange| exchange - middle)
            .map(|offset| Complex::new(offset.re.powi(2), offset.im.powi(2)))
            .sum();
        // Of a corner's two ends, the one that counts reaches less far along an ellipse's normal there.
        let points = sheet.corners.iter().map(|corner| {
            let [low, high] = corner.exchange;
            let offset = low - middle;
            let outward = Complex::new(offset.re * spread.im, offset.im * spread.re);
            let is_low = dot(outward, high - low) > 0.0;
            (if is_low { low } else { high }, corner.share)
        });
        let points: Vec<Point> = points.collect();
        let at = |slot: u8| points[usize::from(slot)];
        let hull = lower_hull(&outline.iter().map(|&slot| at(slot)).collect::<Vec<_>>())?;
        let rim = sheet.rim();
        let swept = |edge: &Cell| cross(at(edge.corners[0]).0, at(edge.corners[1]).0) / 2.0;
        let radius = (spread.l1_norm() / outline.len() as f64).sqrt();
        Some(Self {
            fullness: rim.iter().map(swept).sum::<f64>() / radius.powi(2),
            outline,
            rim,
            radius,
            points,
            hull,
        })
    }

    fn at(&self, slot: u8) -> Point {
        self.points[usize::from(slot)]
    }

    /// The outward normals of the hull's vertical sides.
    pub fn walls(&self) -> impl Iterator<Item = Complex> {
        self.hull.rim.iter().map(|side| {
            let [tail, head] = side.map(|place| self.at(self.outline[place]).0);
            (tail - head) * Complex::I
        })
    }

    /// The hull's sloping faces. An inner corner that was pulled far in would push such a face
    /// through the rim, so the planes of its own triangles are here too: they turn about the rim.
    pub fn floors(&self, sheet: &Sheet) -> impl Iterator<Item = Floor> {
        let is_pulled = |&slot: &u8| sheet.corner(slot).pull > FAR_PULL;
        let strained = (sheet.triangles.iter().copied())
            .filter(move |triangle| triangle.iter().any(is_pulled) && !triangle.contains(&0));
        let faces = self.hull.triangles.iter();
        let faces = faces.map(|face| face.map(|place| self.outline[place]));
        let floors = faces.chain(strained).map(|corners| {
            let [a, b, c] = corners.map(|slot| self.at(slot));
            let (u, v) = (b.0 - a.0, c.0 - a.0);
            Floor {
                normal: (u * (c.1 - a.1) - v * (b.1 - a.1)) * Complex::I,
                slope: cross(u, v),
                corners,
            }
        });
        floors.filter(|floor| floor.slope >= 0.0 && floor.normal != Complex::ZERO)
    }
}
