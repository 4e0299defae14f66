//! The power that enters one end of a branch, with its derivatives and its limit.
//!
//! Derivatives are in the angle across the branch, the near voltage and the far voltage. The limit
//! is `(|S|² − rating²) / (2 · rating) ≤ 0`, which is smooth, and near the rating is in MVA.

use grid::Complex;

use super::block::{ANGLE, Block, PRICE, VOLTAGE, Vector};
use crate::barrier::Soft;
use crate::transmission::End;

#[derive(Clone)]
pub struct Flow<'a> {
    pub end: &'a End,
    pub power: Complex,
    pub limit: Option<Soft>,
    /// The part of `power` that the far bus takes part in.
    across: Complex,
    /// The reciprocals of the near and far voltage.
    reciprocals: [f64; 2],
}

impl<'a> Flow<'a> {
    pub fn new(end: &'a End) -> Self {
        Self {
            end,
            power: Complex::ZERO,
            limit: None,
            across: Complex::ZERO,
            reciprocals: [1.0; 2],
        }
    }

    /// Each bus is given as its phasor and the reciprocal of its magnitude.
    #[inline(always)]
    pub fn measure(&mut self, near: (Complex, f64), far: (Complex, f64)) {
        self.across = self.end.across * near.0 * far.0.conj();
        self.power = self.end.own * near.0.norm_sqr() + self.across;
        self.reciprocals = [near.1, far.1];
        let excess = self.excess();
        if let Some(limit) = &mut self.limit {
            limit.value = excess;
        }
    }

    #[inline(always)]
    pub fn excess(&self) -> f64 {
        0.5 * (self.power.norm_sqr() / self.end.rating - self.end.rating)
    }

    /// Adds this end's Jacobian and curvature. `damping` is extra curvature, as a price.
    #[inline(always)]
    pub fn assemble(&self, price: Complex, damping: f64, blocks: &mut [Block]) {
        let slopes = self.slopes();
        let dual = self.limit.as_ref().map_or(0.0, Soft::dual);
        let price = self.with_limit(price, dual);
        let [near, far] = self.reciprocals;
        let (value, turned) = (along(price, self.across), along(price, slopes[0]));
        let damping = damping * self.end.across.l1_norm();
        let both = value * near * far - damping;
        let mut curvature = [
            [damping - value, turned * near, turned * far],
            [
                turned * near,
                2.0 * along(price, self.end.own) + damping,
                both,
            ],
            [turned * far, both, damping],
        ];
        if let Some(limit) = &self.limit {
            let (rises, weight) = (self.limit_slopes(), 1.0 / limit.compliance());
            let bend = dual / self.end.rating;
            for (i, row) in curvature.iter_mut().enumerate() {
                for (j, entry) in row.iter_mut().enumerate() {
                    *entry += bend * along(slopes[i], slopes[j]) + weight * rises[i] * rises[j];
                }
            }
        }
        let [[aa, an, af], [_, nn, nf], [_, _, ff]] = curvature;
        let [by_angle, by_near, by_far] = slopes;
        let own = [
            [aa, an, by_angle.re, by_angle.im],
            [an, nn, by_near.re, by_near.im],
            [by_angle.re, by_near.re, 0.0, 0.0],
            [by_angle.im, by_near.im, 0.0, 0.0],
        ];
        blocks[self.end.near].add(&Block(own));
        let other = [[aa, -af, 0.0, 0.0], [-af, ff, 0.0, 0.0], [0.0; 4], [0.0; 4]];
        blocks[self.end.far].add(&Block(other));
        // Its rows are the near bus's, and its columns the far bus's.
        let joint = Block([
            [-aa, af, 0.0, 0.0],
            [-an, nf, 0.0, 0.0],
            [-by_angle.re, by_far.re, 0.0, 0.0],
            [-by_angle.im, by_far.im, 0.0, 0.0],
        ]);
        if self.end.near > self.end.far {
            blocks[self.end.position].add(&joint);
        } else {
            blocks[self.end.position].add(&joint.transposed());
        }
    }

    /// Subtracts the gradient of this end's power at `price`, and of its limit at `dual`.
    #[inline(always)]
    pub fn pull(&self, price: Complex, dual: f64, pull: &mut [Vector]) {
        let price = self.with_limit(price, dual);
        let [angle, near, far] = self.slopes();
        pull[self.end.near][ANGLE] -= along(price, angle);
        pull[self.end.far][ANGLE] += along(price, angle);
        pull[self.end.near][VOLTAGE] -= along(price, near);
        pull[self.end.far][VOLTAGE] -= along(price, far);
    }

    /// How the limit's value changes along a direction.
    #[inline(always)]
    pub fn change(&self, direction: &[Vector]) -> f64 {
        let (near, far) = (
            &direction[self.end.near][..PRICE],
            &direction[self.end.far][..PRICE],
        );
        let rises = self.limit_slopes();
        rises[0] * (near[ANGLE] - far[ANGLE]) + rises[1] * near[VOLTAGE] + rises[2] * far[VOLTAGE]
    }

    #[inline(always)]
    fn slopes(&self) -> [Complex; 3] {
        [
            Complex::new(-self.across.im, self.across.re),
            (self.power * 2.0 - self.across) * self.reciprocals[0],
            self.across * self.reciprocals[1],
        ]
    }

    #[inline(always)]
    fn limit_slopes(&self) -> [f64; 3] {
        let (loading, [angle, near, far]) = (self.power * self.end.rating.recip(), self.slopes());
        [
            along(loading, angle),
            along(loading, near),
            along(loading, far),
        ]
    }

    /// To first order, a limit only adds to the price of the power.
    #[inline(always)]
    fn with_limit(&self, price: Complex, dual: f64) -> Complex {
        match self.limit {
            Some(_) => price + self.power * (dual / self.end.rating),
            None => price,
        }
    }
}

/// Treats both as vectors of P and Q.
#[inline(always)]
pub fn along(a: Complex, b: Complex) -> f64 {
    a.re * b.re + a.im * b.im
}
