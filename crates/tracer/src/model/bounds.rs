//! The most that each part of the network could draw or give in the whole day.

use grid::{Day, Response};
use num_complex::Complex32;

use super::lines::Line;
use super::nodes::Nodes;

/// A line can't reach its rating if this much of all that its subtree could draw or give is within it.
const HEADROOM: f32 = 1.25;

/// The extremes of the periods so far.
pub struct Extremes {
    /// By node.
    squared_demand: Vec<f32>,
    /// The radius of the loads' error, by bus.
    doubt: Vec<f64>,
    squared_responses: Vec<f32>,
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
    pub fn new(day: &Day) -> Self {
        Self {
            squared_demand: vec![0.0; day.network.buses.len()],
            doubt: vec![0.0; day.network.buses.len()],
            squared_responses: vec![0.0; day.network.buses.len()],
            p_range: vec![Complex32::new(f32::INFINITY, f32::NEG_INFINITY); day.devices.len()],
        }
    }

    pub fn allow_for(&mut self, day: &Day, responses: &[Response]) {
        for response in responses {
            let bus = &day.network.buses[response.bus];
            for voltage in [bus.v_min, bus.v_max] {
                let most = &mut self.squared_responses[response.bus];
                *most = most.max(response.at(voltage).norm_sqr() as f32);
            }
        }
    }

    pub fn include(&mut self, demand: &[Complex32], p_range: &[Complex32], doubt: &[f64]) {
        for (most, demand) in self.squared_demand.iter_mut().zip(demand) {
            *most = most.max(demand.norm_sqr());
        }
        for (most, &radius) in self.doubt.iter_mut().zip(doubt) {
            *most = most.max(radius);
        }
        for (widest, range) in self.p_range.iter_mut().zip(p_range) {
            *widest = Complex32::new(widest.re.min(range.re), widest.im.max(range.im));
        }
    }
}

impl Bounds {
    pub fn new(day: &Day, nodes: &Nodes, extremes: &Extremes) -> Self {
        // Each node's power lies within a box, plus a disc.
        let mut discs: Vec<f32> = (nodes.nodes.iter().zip(&extremes.squared_demand))
            .map(|(node, most)| {
                most.sqrt()
                    + extremes.doubt[node.bus] as f32
                    + extremes.squared_responses[node.bus].sqrt()
            })
            .collect();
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
