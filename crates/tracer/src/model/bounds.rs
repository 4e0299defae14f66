//! The most that each part of the network could draw or give in the whole day.

use std::array::from_fn;

use grid::lanes::{C32, F32s, dispatch, prelude::*};
use grid::{Day, Response};
use num_complex::Complex32;

use super::lines::Line;
use super::nodes::Nodes;
use super::periods::p_ranges;
use crate::LANES;

/// A line can't reach its rating if this much of all that its subtree could draw or give is within it.
const HEADROOM: f32 = 1.25;

/// The extremes of the day's periods.
pub struct Extremes {
    /// For each node, the size of what it draws whatever the devices do.
    fixed: Vec<f32>,
    /// Each device's least and most P, in the day's order.
    pub p_range: Vec<Complex32>,
}

/// For each node, bounds on it and everything below it.
pub struct Bounds {
    /// On the size of the power drawn.
    pub power: Vec<f32>,
    /// On how far the devices can move it.
    pub flexibility: Vec<f32>,
    /// On the size of the part that they can't move.
    pub fixed: Vec<f32>,
    /// The flexibility of the whole area.
    pub whole_flexibility: f32,
}

impl Extremes {
    /// Takes each node's bus and what its shunt draws, and each period's responses.
    pub fn new(day: &Day, nodes: &[(usize, Complex32)], responses: &[Vec<Response>]) -> Self {
        // For each node, its squared demand and the radius of its loads' error.
        let mut most = vec![[F32s::ZERO; 2]; nodes.len()];
        for first in (0..day.periods).step_by(LANES) {
            let loads = day.loads_in(from_fn(|lane| (first + lane).min(day.periods - 1)));
            dispatch!(simd => for ([demand, doubt], &(bus, shunt)) in most.iter_mut().zip(nodes) {
                let drawn = C32::splat(simd, shunt) - loads[bus].fixed.load(simd);
                demand.store(demand.load(simd).max(drawn.norm_sqr()));
                doubt.store(doubt.load(simd).max(loads[bus].uncertainty.load(simd)));
            });
        }
        let mut squared_responses = vec![0.0_f32; day.network.buses.len()];
        for response in responses.iter().flatten() {
            let bus = &day.network.buses[response.bus];
            for voltage in [bus.v_min, bus.v_max] {
                let most = &mut squared_responses[response.bus];
                *most = most.max(response.at(voltage).norm_sqr() as f32);
            }
        }
        let fixed = |(most, &(bus, _)): (&[F32s; 2], &(usize, Complex32))| {
            let [squared_demand, doubt] = most.map(|it| it.0.into_iter().fold(0.0, f32::max));
            squared_demand.sqrt() + doubt + squared_responses[bus].sqrt()
        };
        let mut p_range = p_ranges(day, 0);
        for period in 1..day.periods {
            for (widest, range) in p_range.iter_mut().zip(p_ranges(day, period)) {
                *widest = Complex32::new(widest.re.min(range.re), widest.im.max(range.im));
            }
        }
        let fixed = most.iter().zip(nodes).map(fixed).collect();
        Self { fixed, p_range }
    }
}

impl Bounds {
    pub fn new(day: &Day, nodes: &Nodes, extremes: &Extremes) -> Self {
        // Each node's power lies within a box, plus a disc.
        let mut discs = extremes.fixed.clone();
        let mut boxes = vec![[Complex32::ZERO; 2]; discs.len()];
        for (device, widest) in day.devices.iter().zip(&extremes.p_range) {
            let [low, high] = &mut boxes[nodes.node_of[device.bus]];
            *low += Complex32::new(widest.re, device.q_min as f32);
            *high += Complex32::new(widest.im, device.q_max as f32);
        }
        for (index, node) in nodes.nodes.iter().enumerate().skip(nodes.core).rev() {
            discs[node.parent] += discs[index];
            boxes[node.parent] = [0, 1].map(|side| boxes[node.parent][side] + boxes[index][side]);
        }
        let power = |([low, high], disc): (&[Complex32; 2], &f32)| {
            high.re.max(-low.re).hypot(high.im.max(-low.im)) + disc
        };
        let radius = |[low, high]: &[Complex32; 2]| (high - low).norm() / 2.0;
        let flexibility: Vec<f32> = boxes.iter().map(radius).collect();
        Self {
            whole_flexibility: flexibility[..nodes.core].iter().sum(),
            power: boxes.iter().zip(&discs).map(power).collect(),
            flexibility,
            fixed: discs,
        }
    }

    /// Whether the line to a node could reach its rating.
    pub fn is_loaded(&self, node: usize, line: &Line) -> bool {
        HEADROOM * self.power[node] > line.sure
    }

    /// The percentage of the area's flexibility that lies at or below a node.
    pub fn percent(&self, node: usize) -> f32 {
        100.0 * self.flexibility[node] / self.whole_flexibility.max(f32::MIN_POSITIVE)
    }

    /// The share of the devices' range that the lines could carry to the interface.
    pub fn carried_share(&self, nodes: &Nodes) -> f32 {
        let mut carried = self.flexibility.clone();
        for (index, node) in nodes.nodes.iter().enumerate().skip(nodes.core).rev() {
            carried[node.parent] -= self.flexibility[index] - carried[index].min(node.line.rating);
        }
        (carried[..nodes.core].iter().sum::<f32>() / self.whole_flexibility).min(1.0)
    }
}
