//! Turns one period's traced points into a draft for the checker.

use certificate::Draft;
use certificate::polygon::{Polygon, cross, nearest_along};
use grid::Complex;

use crate::join;
use crate::point::Point;

/// A plan this far within a side, as a share of its length, is in the set without being a witness.
const WELL_INSIDE: f64 = 0.01;
/// Blends along a long edge stray far, which beside the boundary costs reach. Further in it matters more
/// that the triangulation is convex, since a facet runs on beyond its own triangle.
const BOUNDARY_LENGTH_PRICE: f64 = 0.04;
const INNER_LENGTH_PRICE: f64 = 0.006;

/// All the points of one period.
#[derive(Clone, Debug)]
pub struct Sketch {
    pub centre: Point,
    pub points: Vec<Point>,
    /// The points of each level of energy use, from the lowest up, anticlockwise. Rings may share some.
    pub rings: Vec<Vec<usize>>,
    pub poles: Vec<Point>,
}

impl Sketch {
    /// Puts the plan in the lowest ring, unless it lies well inside already. It curtails nothing,
    /// so it belongs on the side of most export, however near the other side is.
    pub fn include(&mut self, plan: Point) {
        let ring = &mut self.rings[0];
        let side = |place: usize| {
            let [tail, head] =
                [place, place + 1].map(|place| self.points[ring[place % ring.len()]].exchange);
            let nearest = tail + (head - tail) * nearest_along(tail, head, plan.exchange);
            let is_inside =
                cross(head - tail, plan.exchange - tail) > WELL_INSIDE * (head - tail).norm_sqr();
            (head.im <= tail.im).then_some((place, (nearest - plan.exchange).norm(), is_inside))
        };
        let nearest = (0..ring.len())
            .filter_map(side)
            .min_by(|a, b| a.1.total_cmp(&b.1));
        if let Some((place, _, false)) = nearest {
            ring.insert(place + 1, self.points.len());
            self.points.push(plan);
        }
    }

    pub fn is_nudged(&self) -> bool {
        self.points.iter().any(|it| it.witness.nudge != [0.0; 2])
    }

    /// Whether its points stand on two sides, in pairs.
    pub fn is_lens(&self) -> bool {
        self.points.iter().all(|it| it.aside != 0.0)
    }

    /// The area within the outermost ring once its hollows are filled, in MVA².
    pub fn area(&self) -> f64 {
        let ring = self.rings[self.rings.len() - 1].iter();
        let mut corners: Vec<Complex> = ring.map(|&index| self.points[index].exchange).collect();
        let is_hollow = |corners: &[Complex], place: usize| {
            let [before, own, after] =
                [0, 1, 2].map(|step| corners[(place + step) % corners.len()]);
            cross(own - before, after - own) < 0.0
        };
        while let Some(place) = (0..corners.len()).find(|&place| is_hollow(&corners, place)) {
            corners.remove((place + 1) % corners.len());
        }
        Polygon(corners).area().max(f64::MIN_POSITIVE)
    }

    /// The rings' points in the order of their slots, which follow the centre's.
    pub fn order(&self) -> impl Iterator<Item = usize> {
        let mut is_new = vec![true; self.points.len()];
        let points = self.rings.iter().flatten().copied();
        points.filter(move |&index| std::mem::take(&mut is_new[index]))
    }

    /// Joins the centre to the first ring and each ring to the next.
    /// Neighbours get neighbouring slots, since their differences compress best.
    pub fn draft(&self) -> Draft {
        let (mut points, mut slots) = (vec![&self.centre], vec![0; self.points.len()]);
        for index in self.order() {
            slots[index] = points.len() as u8;
            points.push(&self.points[index]);
        }
        let ring = |ring: &[usize], place: &dyn Fn(&Point) -> Complex| -> Vec<_> {
            let corner = |&index: &usize| (place(&self.points[index]), slots[index]);
            ring.iter().map(corner).collect()
        };
        let exchange =
            |point: &Point| point.exchange + point.witness.nudge_mva() + Complex::I * point.aside;
        let is_nudged =
            |ring: &Vec<usize>| self.points[ring[0]].witness.nudge != [0.0; 2] && !self.is_lens();
        let mut triangles = join::fan(0, &ring(&self.rings[0], &exchange));
        for (level, pair) in self.rings.windows(2).enumerate() {
            // Two thin rings' exchanges say nothing of which side is which, but their nudges do.
            let [inner, outer] = match pair.iter().all(is_nudged) {
                true => [
                    ring(&pair[0], &|point| point.witness.nudge_mva()),
                    ring(&pair[1], &|point| 2.0 * point.witness.nudge_mva()),
                ],
                false => [ring(&pair[0], &exchange), ring(&pair[1], &exchange)],
            };
            let price = match level + 2 == self.rings.len() {
                true => BOUNDARY_LENGTH_PRICE,
                false => INNER_LENGTH_PRICE,
            };
            triangles.extend(join::band(&inner, &outer, price));
        }
        triangles.retain(|[a, b, c]| a != b && b != c && c != a);
        let poles = (points.len() as u8..).take(self.poles.len()).collect();
        points.extend(&self.poles);

        let hint = |&index: &usize| Some((slots[index], self.points[index].hint.clone()?));
        Draft {
            witnesses: points.iter().map(|point| point.witness.clone()).collect(),
            triangles,
            poles,
            hints: self.rings[self.rings.len() - 1]
                .iter()
                .filter_map(hint)
                .collect(),
        }
    }
}
