//! A transformer as its busbar sees it, and its limits as discs of current.

use crate::{Branch, Complex, TwoPort};

/// An outer disc's radius is sought in steps of this factor, up to e times the inner one's.
const RADIUS_STEP: f64 = 1.0005;
const RADIUS_STEPS: i32 = 2000;

/// With a voltage v on the busbar and a current i into it, the high side has `a v + b i` and
/// draws `c v + d i`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Chain {
    pub a: Complex,
    pub b: Complex,
    c: Complex,
    d: Complex,
}

/// The currents with `|i + shunt v| <= radius`. That is the limit of a branch end with this shunt.
#[derive(Clone, Copy, Debug)]
pub(super) struct Disc {
    pub shunt: Complex,
    pub radius: f64,
}

impl Disc {
    pub fn about_zero(radius: f64) -> Self {
        let shunt = Complex::ZERO;
        Self { shunt, radius }
    }

    /// The same limit on a current j, where i is `share j + offset v`.
    pub fn through(self, share: Complex, offset: Complex) -> Self {
        Self {
            shunt: (self.shunt + offset) / share,
            radius: self.radius / share.norm(),
        }
    }

    /// How far it reaches past `other`, at any v up to `voltage`.
    pub fn past(self, other: Self, voltage: f64) -> f64 {
        (self.shunt - other.shunt).norm() * voltage + self.radius - other.radius
    }

    /// The largest current in it, at any v up to `voltage`.
    pub fn reach(self, voltage: f64) -> f64 {
        self.radius + self.shunt.norm() * voltage
    }
}

impl Chain {
    /// `high` is the branch's end on the high side.
    pub fn new(branch: &Branch, high: usize) -> Self {
        let TwoPort { ff, ft, tf, tt } = branch.two_port();
        let [own, across, back, far] = [[ff, ft, tf, tt], [tt, tf, ft, ff]][high];
        let (a, b) = (-far / back, -back.inv());
        Self {
            a,
            b,
            c: own * a + across,
            d: own * b,
        }
    }

    /// An ideal transformer, whose high side has `ratio` times the voltage.
    pub fn ideal(ratio: Complex) -> Self {
        Self {
            a: ratio,
            b: Complex::ZERO,
            c: Complex::ZERO,
            d: ratio.conj().inv(),
        }
    }

    /// An admittance to ground.
    pub fn shunt(admittance: Complex) -> Self {
        Self {
            c: admittance,
            ..Self::ideal(Complex::ONE)
        }
    }

    /// This, with `next` between it and the busbar.
    pub fn then(self, next: Self) -> Self {
        Self {
            a: self.a * next.a + self.b * next.c,
            b: self.a * next.b + self.b * next.d,
            c: self.c * next.a + self.d * next.c,
            d: self.c * next.b + self.d * next.d,
        }
    }

    pub fn impedance(&self) -> Complex {
        self.b / self.a
    }

    /// The currents that keep the high side's apparent power within `most` at any v up to
    /// `voltage`. It bounds |V||I| by (|V|²/s + s|I|²)/2.
    pub fn disc(&self, most: f64, voltage: f64) -> Disc {
        if most.is_infinite() {
            return Disc::about_zero(most);
        }
        let Self { a, b, c, d } = *self;
        let s = a.norm_sqr() * voltage * voltage / most;
        let of_current = s * d.norm_sqr() + b.norm_sqr() / s;
        let mixed = s * d.conj() * c + b.conj() * a / s;
        let of_voltage = s * c.norm_sqr() + a.norm_sqr() / s - mixed.norm_sqr() / of_current;
        let square = (2.0 * most - of_voltage * voltage * voltage) / of_current;
        Disc {
            shunt: mixed / of_current,
            radius: square.sqrt(),
        }
    }

    /// A disc that holds every current which keeps the high side's apparent power within `most`, at
    /// either of the `voltages`. That leaves out the currents at which the high side's voltage collapses.
    pub fn outer_disc(&self, most: f64, voltages: [f64; 2]) -> Disc {
        let Disc { shunt, radius } = self.disc(most, voltages[1]);
        let Self { a, b, c, d } = *self;
        let (a, c) = (a - b * shunt, c - d * shunt);
        // With j = i + shunt v, |V||I| is |ac v² + (ad + bc) v j + bd j²|.
        let linear = a * d + b * c;
        let turn = linear.conj() / linear.norm();
        let is_past = |size: f64, v: f64| {
            let rest = (a * c * turn).conj() * v * v + b * d * turn * size * size;
            linear.norm() * v * size - rest.norm() > most
        };
        let sizes = (0..RADIUS_STEPS).map(|step| radius * RADIUS_STEP.powi(step));
        let [low, high] = voltages.map(|v| sizes.clone().find(|&size| is_past(size, v)));
        match low.zip(high) {
            Some((low, high)) => Disc {
                shunt,
                radius: low.max(high),
            },
            None => Disc::about_zero(f64::INFINITY),
        }
    }

    pub fn most_loss(&self, current: f64, voltage: f64) -> Complex {
        let idle = (self.c * self.a.conj()).norm();
        let (impedance, series) = (self.impedance(), current + idle * voltage);
        let inner = voltage + impedance.norm() * series;
        // The margin covers the magnetising branch's small share of the impedance.
        1.01 * (impedance * series * series + idle * inner * inner * Complex::new(1.0, 1.0))
    }
}
