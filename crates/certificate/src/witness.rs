//! Witnesses: dispatches written so that they can't break a device's limits.
//!
//! A witness holds positions, not powers. Each says where a device stands within the range that the
//! period and the witness's [`Role`] leave it, so every pattern of bits decodes to lawful outputs.

mod lanes;

use std::sync::Arc;

use grid::cache::ahead;
use grid::lanes::dispatch;
use grid::{Complex, Day, Period};
use num_complex::Complex32;
use serde::{Deserialize, Serialize};

use crate::figures::Rates;

/// The position at the top of a range. Its low bits are zero, so coarse positions compress well.
const TOP: f32 = 31.0 * 1024.0;
/// Adding this rounds a small number to a whole one, and leaves that in the low bits.
const ROUNDER: f32 = 12_582_912.0;
/// Keeps single-precision rounding from leaving an inverter's circle.
const CIRCLE_SHARE: f64 = 1.0 - 1e-6;

/// What a witness may do with the stores.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredRole", into = "StoredRole")]
pub enum Role {
    /// Each store may leave its baseline by this share of its allowance, either way.
    Share(f32),
    /// Each store gains these shares of its patterns.
    Pole(Rates),
}

#[derive(Serialize, Deserialize)]
enum StoredRole {
    Share(f32),
    /// As evidence 4 has it.
    OneClass(f32),
    Pole(Rates),
}

impl From<StoredRole> for Role {
    fn from(stored: StoredRole) -> Self {
        match stored {
            StoredRole::Share(share) => Self::Share(share),
            StoredRole::OneClass(rate) => Self::Pole([rate, 0.0, 0.0, 0.0]),
            StoredRole::Pole(rates) => Self::Pole(rates),
        }
    }
}

impl From<Role> for StoredRole {
    fn from(role: Role) -> Self {
        match role {
            Role::Share(share) => Self::Share(share),
            Role::Pole(rates) => Self::Pole(rates),
        }
    }
}

impl Role {
    /// The `energy_use` that it stands for. The poles have columns of their own.
    pub fn energy_use(self) -> f64 {
        match self {
            Self::Share(share) => share.into(),
            Self::Pole(_) => 0.0,
        }
    }
}

/// One dispatch of every flexible device, for each end of the voltage band.
#[derive(Clone, Debug, PartialEq)]
pub struct Witness {
    pub role: Role,
    /// For one end or both: every device's position in P, then every device's position in Q.
    pub ends: Arc<[Vec<i16>]>,
    /// MVA that an imaginary device at the interface adds. It becomes the period's tolerance.
    pub nudge: [f32; 2],
}

impl Witness {
    pub fn nudge_mva(&self) -> Complex {
        Complex::new(self.nudge[0].into(), self.nudge[1].into())
    }
}

/// The limits of every flexible device in one period, under one role.
#[derive(Clone, Debug, Default)]
pub struct Ranges {
    p_min: Vec<f32>,
    p_max: Vec<f32>,
    q_min: Arc<[f32]>,
    q_max: Arc<[f32]>,
    s_squared: Arc<[f32]>,
    slants: Arc<[Slant]>,
    knees: Arc<[Knee]>,
}

/// The straight part of a curve, on which a device's Q follows from its P.
#[derive(Clone, Copy, Debug)]
struct Slant {
    device: usize,
    /// Its upper end.
    top: Complex,
    slope: f64,
}

/// A point within a device's range at which its curve leaves its [`Slant`].
#[derive(Clone, Copy, Debug)]
struct Knee {
    device: usize,
    at: f64,
    /// The slope above it, less that below.
    turn: f64,
}

/// A device's range of active power, less the part at which its circle leaves it no lawful Q.
#[inline(always)]
pub fn power_range(day: &Day, period: &Period, index: usize) -> [f64; 2] {
    let device = &day.devices[index];
    let (low, high) = (period.p_min[index], period.p_max[index]);
    if (device.q_min..=device.q_max).contains(&0.0) {
        return [low, high];
    }
    let most = device.most_active();
    [low.clamp(-most, most), high.clamp(-most, most)]
}

impl Ranges {
    /// The devices' own limits, before a role narrows the stores'.
    pub(crate) fn own(day: &Day, period: &Period) -> Self {
        let mut lists = [(); 5].map(|()| vec![0.0; day.devices.len()]);
        let (mut slants, mut knees) = (Vec::new(), Vec::new());
        for (device, (own, &most)) in day.devices.iter().map(ahead).zip(&period.p_max).enumerate() {
            let [mut low, high] = power_range(day, period, device);
            if let Some(curve) = own.curve_during(most) {
                low = own.least_offered(period.p_min[device], most);
                let (top, slope) = (Complex::new(most, curve.at(most)), curve.slope_below(most));
                slants.push(Slant { device, top, slope });
                let mut above = slope;
                let inside = |&at: &f64| low < at && (at as f32) < most as f32;
                for at in curve.knees().rev().filter(inside) {
                    let below = curve.slope_below(at);
                    let turn = std::mem::replace(&mut above, below) - below;
                    knees.push(Knee { device, at, turn });
                }
            }
            let [q_min, q_max] = own.q_range(most);
            let limits = [low, high, q_min, q_max, (own.s_max * CIRCLE_SHARE).powi(2)];
            for (list, limit) in lists.iter_mut().zip(limits) {
                list[device] = limit as f32;
            }
        }
        let [p_min, p_max, q_min, q_max, s_squared] = lists;
        Self {
            p_min,
            p_max,
            q_min: q_min.into(),
            q_max: q_max.into(),
            s_squared: s_squared.into(),
            slants: slants.into(),
            knees: knees.into(),
        }
    }

    /// The same, with these ranges of power for the stores.
    pub(crate) fn with_stores(&self, day: &Day, powers: &[[f64; 2]]) -> Self {
        let mut ranges = self.clone();
        for (store, &[low, high]) in day.stores.iter().map(ahead).zip(powers) {
            (ranges.p_min[store.device], ranges.p_max[store.device]) = (low as f32, high as f32);
        }
        ranges
    }

    /// The outputs at one end's positions, per unit.
    pub fn decode(&self, positions: &[i16]) -> Vec<Complex32> {
        let mut outputs = vec![Complex32::ZERO; self.p_min.len()];
        self.decode_into(positions, &mut outputs);
        outputs
    }

    /// The same, into a list with one place for each device.
    pub fn decode_into(&self, positions: &[i16], outputs: &mut [Complex32]) {
        dispatch!(_simd => {
            let count = outputs.len();
            let (view, in_p, in_q) = (self.view(count), &positions[..count], &positions[count..][..count]);
            for (index, output) in outputs.iter_mut().enumerate() {
                let p = place(view.p_range(index), in_p[index].into());
                *output = Complex32::new(p, place(view.q_range(index, p), in_q[index].into()));
            }
        });
        for &Slant { device, top, slope } in &*self.slants {
            let output = &mut outputs[device];
            output.im = (top.im + slope * (f64::from(output.re) - top.re)) as f32;
        }
        for &Knee { device, at, turn } in &*self.knees {
            let output = &mut outputs[device];
            output.im += (turn * (at - f64::from(output.re)).max(0.0)) as f32;
        }
    }

    /// The positions nearest to `outputs`. Each device's are multiples of its step, a power of two.
    pub fn encode(&self, outputs: &[[f32; 2]], steps: &[f32]) -> Vec<i16> {
        let count = self.p_min.len();
        let mut positions = vec![0; 2 * count];
        let (in_p, in_q) = positions.split_at_mut(count);
        dispatch!(_simd => {
            let count = in_p.len();
            let (view, in_q) = (self.view(count), &mut in_q[..count]);
            let (outputs, steps) = (&outputs[..count], &steps[..count]);
            // One loop would be a chain of two divisions and a root, too long for a core to overlap.
            for index in 0..count {
                in_p[index] = whole(position(view.p_range(index), outputs[index][0], steps[index]));
            }
            for index in 0..count {
                let p = place(view.p_range(index), in_p[index].into());
                in_q[index] = whole(position(view.q_range(index, p), outputs[index][1], steps[index]));
            }
        });
        positions
    }

    /// Slices of a known length, which let the compiler drop its bounds checks and vectorise.
    #[inline(always)]
    fn view(&self, count: usize) -> View<'_> {
        View {
            p_min: &self.p_min[..count],
            p_max: &self.p_max[..count],
            q_min: &self.q_min[..count],
            q_max: &self.q_max[..count],
            s_squared: &self.s_squared[..count],
        }
    }
}

struct View<'a> {
    p_min: &'a [f32],
    p_max: &'a [f32],
    q_min: &'a [f32],
    q_max: &'a [f32],
    s_squared: &'a [f32],
}

impl View<'_> {
    #[inline(always)]
    fn p_range(&self, index: usize) -> [f32; 2] {
        [self.p_min[index], self.p_max[index]]
    }

    #[inline(always)]
    fn q_range(&self, index: usize, p: f32) -> [f32; 2] {
        let most = within([0.0, f32::INFINITY], self.s_squared[index] - p * p).sqrt();
        let own = [self.q_min[index], self.q_max[index]];
        [within(own, -most), within(own, most)]
    }
}

/// Two instructions, where `max` and `min` take six. What isn't a number becomes `low`.
#[inline(always)]
fn within([low, high]: [f32; 2], value: f32) -> f32 {
    let value = if value > low { value } else { low };
    if value < high { value } else { high }
}

#[inline(always)]
fn place(range @ [low, high]: [f32; 2], position: f32) -> f32 {
    within(range, low + (high - low) * (0.5 + position * (0.5 / TOP)))
}

#[inline(always)]
fn position([low, high]: [f32; 2], value: f32, step: f32) -> f32 {
    let exact = within([-TOP, TOP], (2.0 * value - low - high) * TOP / (high - low));
    // A sum this large has no bits below the step.
    let rounder = ROUNDER * step;
    if high > low {
        (exact + rounder) - rounder
    } else {
        0.0
    }
}

/// A cast, for a whole number in range, that vectorises.
#[inline(always)]
fn whole(position: f32) -> i16 {
    (position + ROUNDER).to_bits() as i16
}
