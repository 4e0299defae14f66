//! The network limits that are near enough to matter, and their multipliers.
//!
//! A limit is `g ≤ 0`, where `g` is a line's loading less 1, or ten times a bus's excess of squared
//! voltage. Its multiplier `y` is weighted so that 1 is about what curtailing a device costs.
//! Iterates may break a limit: `y` is first moved to the nearest pair with `y * slack = μ`, and the
//! step is linearised there. The barrier is cut off [`REACH`] inside the limit, so a limit further
//! away costs one comparison.

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use crate::algebra::{Symmetric, scale_add, splat};
use crate::model::{Line, Model, Node};
use crate::response::Toll;
use crate::tune::T;

/// How far inside a limit its barrier ends.
const REACH: f32 = 0.1;
/// `g` for each unit of squared voltage.
pub const VOLTAGE_SCALE: f32 = 10.0;
/// The squared voltage that counts as one unit of slack.
pub const VOLTAGE_SLACK: f32 = 0.12;
const UNWATCHED: u32 = u32::MAX;

/// How each lane treats the limits.
#[derive(Clone, Copy, Default)]
pub struct Aim {
    /// How far inside each kind of limit to aim, in units of `g`.
    pub floor: F32s,
    pub ceiling: F32s,
    pub current: F32s,
    /// How far the aim gives way for each unit of a multiplier.
    pub softness: F32s,
    /// The barrier's μ.
    pub barrier: F32s,
}

/// What the limits say of an iterate.
#[derive(Clone, Copy, Default)]
pub struct Verdict {
    /// The most that any limit goes past its aim.
    pub excess: F32s,
    /// The least slack of any limit, as [`Witness::slack`](crate::Witness::slack) defines it.
    pub slack: F32s,
    /// What the goal loses by limits that are priced but not met exactly.
    pub gap: F32s,
    pub largest_multiplier: F32s,
}

/// A multiplier and its linearisation: the step takes it to `target + stiffness * dg`.
#[derive(Clone, Copy, Default)]
pub struct Price {
    pub multiplier: F32s,
    target: F32s,
    stiffness: F32s,
    /// The limit's slack at the last evaluation.
    pub slack: F32s,
}

/// A bus's nearer voltage limit.
#[derive(Clone, Copy, Default)]
pub struct Voltage {
    pub node: usize,
    pub price: Price,
    /// 1 for the upper limit, and −1 for the lower.
    pub side: F32s,
}

/// A line's more loaded end.
#[derive(Clone, Copy, Default)]
pub struct Current {
    pub line: usize,
    pub price: Price,
    /// Of the current's size, with respect to the power.
    gradient: C32s,
    /// The curvature is `across * I + along * gradient * gradientᵀ`.
    across: F32s,
    along: F32s,
}

/// The limits being watched at one end of the band.
#[derive(Default)]
pub struct Limits {
    pub aim: Aim,
    pub verdict: Verdict,
    pub voltages: Vec<Voltage>,
    pub currents: Vec<Current>,
    /// Where each node and line is in those lists.
    voltage_slots: Vec<u32>,
    current_slots: Vec<u32>,
}

/// Thresholds that tell whether a limit is within reach in any lane.
#[derive(Clone, Copy)]
pub struct Screen<S: Simd> {
    floor: F32<S>,
    ceiling: F32<S>,
    current: F32<S>,
}

impl Limits {
    /// Stops watching anything.
    pub fn clear(&mut self, model: &Model) {
        self.voltage_slots.resize(model.nodes.len(), UNWATCHED);
        self.current_slots.resize(model.lines.len(), UNWATCHED);
        for voltage in self.voltages.drain(..) {
            self.voltage_slots[voltage.node] = UNWATCHED;
        }
        for current in self.currents.drain(..) {
            self.current_slots[current.line] = UNWATCHED;
        }
    }

    /// The node's voltage limit, which is watched from now on.
    pub fn watch_voltage(&mut self, node: usize) -> &mut Voltage {
        if self.voltage_slots[node] == UNWATCHED {
            self.voltage_slots[node] = self.voltages.len() as u32;
            self.voltages.push(Voltage {
                node,
                ..Voltage::default()
            });
        }
        &mut self.voltages[self.voltage_slots[node] as usize]
    }

    /// The line's current limit, which is watched from now on.
    pub fn watch_current(&mut self, line: usize) -> &mut Current {
        if self.current_slots[line] == UNWATCHED {
            self.current_slots[line] = self.currents.len() as u32;
            self.currents.push(Current {
                line,
                ..Current::default()
            });
        }
        &mut self.currents[self.current_slots[line] as usize]
    }

    /// The line's current limit, if it is watched.
    #[inline(always)]
    pub fn current(&mut self, line: usize) -> Option<&mut Current> {
        self.currents.get_mut(self.current_slots[line] as usize)
    }

    pub fn prices(&mut self) -> impl Iterator<Item = &mut Price> {
        let voltages = self.voltages.iter_mut().map(|voltage| &mut voltage.price);
        voltages.chain(self.currents.iter_mut().map(|current| &mut current.price))
    }

    /// Begins to judge a new iterate.
    #[inline(always)]
    pub fn begin<S: Simd>(&mut self, simd: S) -> Screen<S> {
        let current = splat(simd, 1.0 - REACH) - self.aim.current.load(simd);
        let screen = Screen {
            floor: (self.aim.floor.load(simd) + REACH) / VOLTAGE_SCALE,
            ceiling: (self.aim.ceiling.load(simd) + REACH) / VOLTAGE_SCALE,
            current: current * current,
        };
        let unwatched_slack = screen.floor.min(screen.ceiling) / VOLTAGE_SLACK;
        self.verdict = Verdict {
            excess: F32s::splat(-REACH),
            slack: unwatched_slack.min(-screen.current + 1.0).into(),
            ..Verdict::default()
        };
        screen
    }

    /// Starts to watch a node's voltage if it has come within reach of a limit.
    #[inline(always)]
    pub fn screen_voltage<S: Simd>(
        &mut self,
        screen: Screen<S>,
        index: usize,
        node: &Node,
        voltage: F32<S>,
    ) {
        let near = (voltage + screen.ceiling).simd_gt(node.ceiling)
            | (voltage - screen.floor).simd_lt(node.floor);
        if self.voltage_slots[index] == UNWATCHED && near.any_true() {
            self.watch_voltage(index);
        }
    }

    /// Judges and linearises one watched voltage. Returns what it adds to its node's push and stiffness.
    #[inline(always)]
    pub fn judge_voltage<S: Simd>(
        &mut self,
        slot: usize,
        node: &Node,
        voltage: F32<S>,
    ) -> (F32<S>, F32<S>) {
        let simd = voltage.simd;
        let watched = &mut self.voltages[slot];
        let scale = VOLTAGE_SCALE * node.ratio;
        let (above, below) = (
            (voltage - node.ceiling) * scale,
            (voltage - node.floor) * -scale,
        );
        let (high, low) = (
            above + self.aim.ceiling.load(simd),
            below + self.aim.floor.load(simd),
        );
        let side = high
            .simd_gt(low)
            .select(splat(simd, 1.0), splat(simd, -1.0));
        let priced = watched.price.multiplier.load(simd) * watched.side.load(simd);
        watched.side.store(side);
        watched.price.multiplier.store((priced * side).max(0.0));
        let slack = above.max(below) * (-1.0 / (VOLTAGE_SCALE * VOLTAGE_SLACK));
        let weight = node.strength / scale;
        let (target, stiffness) =
            watched
                .price
                .linearise(&self.aim, &mut self.verdict, high.max(low), slack, weight);
        (
            target.mul_sub(side, priced) * node.strength,
            stiffness * (node.strength * scale),
        )
    }

    /// Judges and linearises a line's limit, if it is within reach. Returns what it adds to the
    /// price of power beyond the line.
    #[inline(always)]
    pub fn judge_current<S: Simd>(
        &mut self,
        screen: Screen<S>,
        index: usize,
        line: &Line,
        flow: C32<S>,
        voltage: F32<S>,
    ) -> Option<C32<S>> {
        let simd = voltage.simd;
        if self.current_slots[index] == UNWATCHED {
            let near = flow
                .norm_sqr()
                .simd_gt(screen.current * voltage * (line.rating * line.rating));
            if !near.any_true() {
                return None;
            }
            self.watch_current(index);
        }
        let watched = &mut self.currents[self.current_slots[index] as usize];
        let first = scale_add(C32::splat(simd, line.charging[0]), voltage, flow);
        let second = scale_add(C32::splat(simd, line.charging[1]), voltage, flow);
        let loadings = (
            first.norm_sqr() * line.inverse_limits[0],
            second.norm_sqr() * line.inverse_limits[1],
        );
        let is_first = loadings.0.simd_gt(loadings.1);
        let end = C32::new(
            is_first.select(first.re, second.re),
            is_first.select(first.im, second.im),
        );
        let squared = loadings.0.max(loadings.1) / voltage;
        let excess = squared.sqrt() - 1.0 + self.aim.current.load(simd);
        let (_, stiffness) = watched.price.linearise(
            &self.aim,
            &mut self.verdict,
            excess,
            -squared + 1.0,
            line.rating,
        );
        let scale = (end.norm_sqr() * voltage)
            .max(0.01 * line.rating * line.rating)
            .sqrt()
            .recip();
        let multiplier = watched.price.multiplier.load(simd);
        let (gradient, across) = (end * scale, multiplier * scale);
        watched.gradient.store(gradient);
        watched.across.store(across);
        watched
            .along
            .store(stiffness / line.rating - across * voltage);
        Some(gradient * multiplier)
    }
}

impl Price {
    /// Adds a limit, which is `excess` past its aim, to the verdict. Returns the target and stiffness.
    #[inline(always)]
    fn linearise<S: Simd>(
        &mut self,
        aim: &Aim,
        verdict: &mut Verdict,
        excess: F32<S>,
        slack: F32<S>,
        weight: f32,
    ) -> (F32<S>, F32<S>) {
        let simd = excess.simd;
        let (barrier, softness) = (aim.barrier.load(simd), aim.softness.load(simd));
        let multiplier = self.multiplier.load(simd);
        let softened = excess - softness * multiplier;
        verdict
            .excess
            .store(verdict.excess.load(simd).max(softened));
        verdict.slack.store(verdict.slack.load(simd).min(slack));
        verdict
            .gap
            .accumulate(multiplier.mul_sub(softened.abs(), barrier).max(0.0) * weight);
        verdict
            .largest_multiplier
            .store(verdict.largest_multiplier.load(simd).max(multiplier));

        let cut_off = barrier * (1.0 / REACH);
        let trial = softened.mul_add(T.rho, multiplier + cut_off);
        let centred = (trial + trial.mul_add(trial, barrier * (4.0 * T.rho)).sqrt()) * 0.5;
        let inverse = centred.recip();
        let centred_slack = barrier * inverse;
        let give = centred
            .mul_add(3.0, 1.0)
            .recip()
            .mul_add(T.give, centred_slack.mul_add(inverse, softness));
        let near = centred.simd_gt(cut_off);
        let zero = splat(simd, 0.0);
        let (centred, stiffness) = (
            (centred - cut_off).max(0.0),
            near.select(give.recip(), zero),
        );
        let target = stiffness.mul_add(excess - softness * centred + centred_slack, centred);
        self.target.store(target);
        self.stiffness.store(stiffness);
        self.slack.store(slack);
        (target, stiffness)
    }

    /// Moves the multiplier by a share of its step, given the change in `g`.
    #[inline(always)]
    pub fn step<S: Simd>(&mut self, change: F32<S>, share: F32<S>) {
        let simd = change.simd;
        let multiplier = self.multiplier.load(simd);
        let (target, stiffness) = (self.target.load(simd), self.stiffness.load(simd));
        let least = stiffness
            .simd_gt(0.0)
            .select(multiplier * T.y_down, splat(simd, 0.0));
        let wanted = stiffness
            .mul_add(change, target)
            .max(least)
            .min(multiplier.mul_add(T.y_up, T.y_add));
        self.multiplier
            .store((wanted - multiplier).mul_add(share, multiplier));
    }
}

impl Current {
    /// The limit's cost on the line's flow, added to the curvature of its losses.
    #[inline(always)]
    pub fn toll<S: Simd>(&self, losses: F32<S>) -> Toll<S> {
        let simd = losses.simd;
        let gradient = self.gradient.load(simd);
        Toll {
            force: gradient * (self.price.target.load(simd) - self.price.multiplier.load(simd)),
            curvature: Symmetric::uniform(losses + self.across.load(simd))
                .plus_outer(gradient * self.along.load(simd), gradient),
        }
    }

    /// Moves the multiplier, given the change in the line's flow.
    #[inline(always)]
    pub fn step<S: Simd>(&mut self, line: &Line, flow: C32<S>, share: F32<S>) {
        self.price.step(
            self.gradient.load(share.simd).dot(flow) * line.rating.recip(),
            share,
        );
    }
}
