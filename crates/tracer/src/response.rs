//! How a subtree answers, to first order, a change in the price and voltage at its top.
//!
//! With `S` the power it draws, `λ` the price of power, `w` the squared voltage and `ν` the price
//! of `w`, nine numbers say everything:
//!
//! ```text
//! dS = drift − compliance dλ + coupling dw
//! dν = push  + coupling · dλ + stiffness dw
//! ```
//!
//! Subtrees at one bus add. A rigid subtree has no compliance, so nothing is ever inverted that
//! could be singular.

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use crate::algebra::{Symmetric, Symmetrics, scale_add};

#[derive(Clone, Copy)]
pub struct Response<S: Simd> {
    pub drift: C32<S>,
    pub compliance: Symmetric<S>,
    pub coupling: C32<S>,
    pub push: F32<S>,
    pub stiffness: F32<S>,
}

/// A [`Response`] in memory.
#[derive(Clone, Copy, Default)]
pub struct Responses {
    pub drift: C32s,
    pub compliance: Symmetrics,
    pub coupling: C32s,
    pub push: F32s,
    pub stiffness: F32s,
}

impl Responses {
    /// The step in price and voltage. It takes the place of the response that gave it.
    #[inline(always)]
    pub fn change<S: Simd>(&self, simd: S) -> (C32<S>, F32<S>) {
        (self.drift.load(simd), self.push.load(simd))
    }

    #[inline(always)]
    pub fn set_change<S: Simd>(&mut self, price: C32<S>, voltage: F32<S>) {
        self.drift.store(price);
        self.push.store(voltage);
    }

    #[inline(always)]
    pub fn load<S: Simd>(&self, simd: S) -> Response<S> {
        Response {
            drift: self.drift.load(simd),
            compliance: self.compliance.load(simd),
            coupling: self.coupling.load(simd),
            push: self.push.load(simd),
            stiffness: self.stiffness.load(simd),
        }
    }

    #[inline(always)]
    pub fn store<S: Simd>(&mut self, value: Response<S>) {
        self.drift.store(value.drift);
        self.compliance.store(value.compliance);
        self.coupling.store(value.coupling);
        self.push.store(value.push);
        self.stiffness.store(value.stiffness);
    }

    #[inline(always)]
    pub fn accumulate<S: Simd>(&mut self, value: Response<S>) {
        self.drift.accumulate(value.drift);
        self.compliance.accumulate(value.compliance);
        self.coupling.accumulate(value.coupling);
        self.push.accumulate(value.push);
        self.stiffness.accumulate(value.stiffness);
    }
}

/// A quadratic cost on the change in a flow: `force · dS + dS · curvature dS / 2`.
#[derive(Clone, Copy)]
pub struct Toll<S: Simd> {
    pub force: C32<S>,
    pub curvature: Symmetric<S>,
}

impl<S: Simd> Toll<S> {
    /// How much the price rises across the toll when the flow changes.
    #[inline(always)]
    pub fn at(self, flow: C32<S>) -> C32<S> {
        self.curvature.full().apply_add(flow, self.force)
    }
}

impl<S: Simd> Response<S> {
    /// That of a subtree whose power follows only the voltage.
    #[inline(always)]
    pub fn rigid(coupling: C32<S>) -> Self {
        let zero = C32::zero(coupling.re.simd);
        Self {
            drift: zero,
            compliance: Symmetric::uniform(zero.re),
            coupling,
            push: zero.re,
            stiffness: zero.re,
        }
    }

    /// `(dS, dν)` for given changes.
    #[inline(always)]
    pub fn at(self, price: C32<S>, voltage: F32<S>) -> (C32<S>, F32<S>) {
        let flow = scale_add(self.coupling, voltage, self.drift) - self.compliance * price;
        (
            flow,
            self.stiffness.mul_add(voltage, self.push) + self.coupling.dot(price),
        )
    }

    /// The response as seen through a toll.
    #[inline(always)]
    pub fn through(self, toll: Toll<S>) -> Self {
        let compliance = self.compliance.full();
        let gain = (compliance * toll.curvature.full())
            .plus_identity()
            .inverse();
        let drift = gain * (self.drift - compliance * toll.force);
        let coupling = gain * self.coupling;
        Self {
            drift,
            compliance: Symmetric::of(gain * compliance),
            coupling,
            push: self.push + self.coupling.dot(toll.at(drift)),
            stiffness: self.stiffness + self.coupling.dot(toll.curvature * coupling),
        }
    }

    /// [`Response::through`] a toll with no force and the same curvature in every direction.
    #[inline(always)]
    pub fn through_losses(self, curvature: F32<S>) -> Self {
        let Symmetric { pp, pq, qq } = self.compliance;
        let spread = pp.mul_sub(qq, pq * pq) * curvature;
        let scale = (pp + qq + spread).mul_add(curvature, 1.0).recip();
        let share = scale * curvature;
        let gain = Symmetric {
            pp: qq.mul_add(share, scale),
            pq: -pq * share,
            qq: pp.mul_add(share, scale),
        };
        let (drift, coupling) = (gain * self.drift, gain * self.coupling);
        Self {
            drift,
            compliance: Symmetric {
                pp: (pp + spread) * scale,
                pq: pq * scale,
                qq: (qq + spread) * scale,
            },
            coupling,
            push: self.coupling.dot(drift).mul_add(curvature, self.push),
            stiffness: self
                .coupling
                .dot(coupling)
                .mul_add(curvature, self.stiffness),
        }
    }

    /// The response with a line's losses added, which grow by `impedance * (growth · dS)`.
    #[inline(always)]
    pub fn with_losses(self, impedance: C32<S>, growth: C32<S>) -> Self {
        let relief = self.compliance * growth;
        let half = scale_add(impedance, relief.dot(growth) * 0.5, relief);
        Self {
            drift: scale_add(impedance, growth.dot(self.drift), self.drift),
            compliance: self
                .compliance
                .plus_outer(impedance, half)
                .plus_outer(half, impedance),
            coupling: scale_add(impedance, growth.dot(self.coupling), self.coupling),
            ..self
        }
    }

    /// The response from the far side of an impedance, across which `w` falls by `drop · dS` and
    /// `λ` falls by `drop * dν`.
    #[inline(always)]
    pub fn across(self, drop: C32<S>) -> Self {
        let Self {
            drift,
            compliance,
            coupling,
            push,
            stiffness,
        } = self;
        let relief = compliance * drop;
        let (gain, softness, sag) = (coupling.dot(drop) + 1.0, relief.dot(drop), drift.dot(drop));
        let scale = gain.mul_add(gain, stiffness * softness).recip();
        let (gain, softness, stiffness) = (gain * scale, softness * scale, stiffness * scale);
        let by_voltage = scale_add(relief, stiffness, coupling * gain);
        let by_price = scale_add(relief, gain, coupling * -softness);
        Self {
            drift: scale_add(by_price, push, scale_add(by_voltage, -sag, drift)),
            compliance: compliance
                .plus_outer(-by_voltage, relief)
                .plus_outer(-by_price, coupling),
            coupling: by_voltage,
            push: gain.mul_sub(push, stiffness * sag),
            stiffness,
        }
    }
}
