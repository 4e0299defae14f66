//! A proof, made before the gate, of prices at which an area does best to stay on its plan.
//!
//! The search for the point nearest the plan ends with multipliers `n`, such that over the whole set
//! `n · (exchange − plan) − stored ≥ floor`. Let stored energy be worth `w`. If every price is within
//! the area's tariff of `w · n`, then nothing in the set costs less than `price · plan + w · floor`.
//! Such an area can be left out of the solve, and the lower bound still covers it.

use grid::{Complex, PERIOD_HOURS};

use super::bound::Least;
use super::shape::Shape;
use super::{Point, Tariff};
use crate::lanes::along;

/// That search prices power and stored energy alike, and too low to draw an area off its plan.
pub const PRICE: Complex = Complex::new(0.5, 0.0);
pub const TARIFF: Tariff = Tariff {
    off_plan: [1.0, 0.1],
    stored: PRICE.re / PERIOD_HOURS,
};
/// A point is on plan within this share of the area's size, on average.
const ON_PLAN: f64 = 1e-6;

pub struct Rest {
    normals: Vec<Complex>,
    floor: f64,
}

pub fn is_on_plan(shape: &Shape, point: &Point) -> bool {
    let [p, q] = super::off_plan(shape, point);
    p + TARIFF.off_plan[1] * q <= ON_PLAN * shape.size * shape.plans.len() as f64
}

impl Rest {
    /// Takes the bound at [`PRICE`] and [`TARIFF`].
    pub fn new(shape: &Shape, least: Least) -> Option<Self> {
        let on_plan: f64 = shape.plans.iter().map(|plan| along(PRICE, *plan)).sum();
        let normals = least.slopes.iter().map(|it| (PRICE + it) / TARIFF.stored);
        least.is_tight.then(|| Self {
            normals: normals.collect(),
            floor: (least.cost - on_plan) / TARIFF.stored,
        })
    }

    /// The least that the area can pay, if no price uses more than this share of its tariff.
    pub fn least_bill(
        &self,
        shape: &Shape,
        (tariff, share): (Tariff, f64),
        price: impl Fn(usize) -> Complex,
    ) -> Option<f64> {
        let [p, q] = tariff.off_plan.map(|price| share * price);
        let mut bill = tariff.stored * self.floor;
        for (period, (normal, plan)) in self.normals.iter().zip(&shape.plans).enumerate() {
            let lure = price(period) - normal * tariff.stored;
            if !(lure.re.abs() <= p && lure.im.abs() <= q) {
                return None;
            }
            bill += along(price(period), *plan);
        }
        Some(bill)
    }
}
