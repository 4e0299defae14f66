//! The gains of a strand, which hold those of all its buses.

use super::gain::Gain;
use super::mesh::BusGain;
use crate::physics::lanes::FORMULA_ROUNDING;
use crate::physics::model::{MOST_MEMBERS, Strand};

/// Covers the roundings of a sum over its buses.
const ROUND_UP: f32 = 1.0 + 2.0 * FORMULA_ROUNDING;

/// From a blend to a state of the tube.
#[derive(Clone, Copy, Debug, Default)]
pub struct StrandGain {
    pub row: Gain,
    /// The greatest of its buses' |e|/w, and of their `feedback`.
    pub ratio: f32,
    pub feedback: f32,
    /// What its e add to the radius of the current that each end gets, for each unit of: the most of
    /// |y_e| at each end, the rest of that at any bus, the root's |y_w|, and the mesh's largest.
    pub at_ends: [[f32; 5]; 2],
    /// If each bus is moved by 1: what that adds to the sum of their |y_i|, and to any |y_e| while the ends are held.
    pub per_rise: f32,
    pub held: f32,
}

impl StrandGain {
    /// Takes the gains of all its mesh's rows and buses.
    pub fn new(strand: &Strand, rows: &[Gain], buses: &[BusGain]) -> Self {
        let (mut own, mut sides) = (Self::default(), [[0.0_f32; 2]; 2]);
        for member in &strand.members {
            let (row, bus) = (&rows[member.bus], &buses[member.bus]);
            for (part, [least, most]) in sides.iter_mut().enumerate() {
                *least = least.min(row.centre[part] - row.half_widths[part]);
                *most = most.max(row.centre[part] + row.half_widths[part]);
            }
            own.row.per_flow = own.row.per_flow.max(row.per_flow);
            own.row.per_square = own.row.per_square.max(row.per_square);
            own.ratio = own.ratio.max(bus.ratios[0]);
            own.feedback = own.feedback.max(bus.feedback);
            own.per_rise += bus.per_rise * ROUND_UP;
            let moved = [
                member.weights[0],
                member.weights[1],
                1.0,
                bus.ratios[0],
                bus.feedback,
            ];
            for (sums, share) in own.at_ends.iter_mut().zip(&member.shares) {
                for (sum, moved) in sums.iter_mut().zip(moved) {
                    *sum += share.size * bus.per_rise * ROUND_UP * moved;
                }
            }
        }
        let (mut rises, mut passed, mut rise) = ([0.0; MOST_MEMBERS], 0.0, 0.0);
        for (member, rise) in strand.members.iter().zip(&mut rises).rev() {
            let current = passed + buses[member.bus].per_rise;
            (*rise, passed) = (
                member.impedance.size * current,
                member.forward[0].size * current,
            );
        }
        for (member, own_rise) in strand.members.iter().zip(rises) {
            rise = own_rise + member.backward.size * rise;
            own.held = own.held.max(rise * ROUND_UP);
        }
        own.row.centre = sides.map(|[least, most]| 0.5 * (most + least));
        own.row.half_widths = sides.map(|[least, most]| (0.5 + FORMULA_ROUNDING) * (most - least));
        own
    }
}
