//! Reads one period's witnesses under its frame.

use grid::lanes::C32s;
use grid::{Day, Period};
use num_complex::Complex32;

use crate::frame::{Frame, Leeway};
use crate::witness::{Ranges, Role, Witness};

/// Decodes witnesses of one period, working out each role's ranges once.
pub struct Decoder<'a> {
    day: &'a Day,
    leeway: Leeway<'a>,
    own: Ranges,
    known: Vec<(Role, Ranges)>,
}

impl<'a> Decoder<'a> {
    pub fn new(day: &'a Day, period: &Period, frame: &'a Frame) -> Self {
        Self {
            day,
            leeway: frame.leeway(day, period),
            own: Ranges::own(day, period),
            known: Vec::new(),
        }
    }

    pub fn leeway(&self) -> &Leeway<'a> {
        &self.leeway
    }

    /// A witness's outputs at one end of the band. One with a single dispatch has it at both.
    pub fn decode_into(&mut self, witness: &Witness, end: usize, outputs: &mut [Complex32]) {
        let positions = witness.ends.get(end).unwrap_or(&witness.ends[0]);
        self.ranges(witness.role).decode_into(positions, outputs);
    }

    /// Each lane's positions under its role. `read` fills a list with the outputs of the devices from a given one on.
    pub fn encode_lanes(
        &mut self,
        roles: &[Role],
        steps: &[f32],
        read: &dyn Fn(usize, &mut [C32s]),
    ) -> Vec<Vec<i16>> {
        let places = Vec::from_iter(roles.iter().map(|&role| self.place(role)));
        let ranges = Vec::from_iter(places.iter().map(|&place| &self.known[place].1));
        Ranges::encode_lanes(&ranges, steps, read)
    }

    pub fn ranges(&mut self, role: Role) -> &Ranges {
        let place = self.place(role);
        &self.known[place].1
    }

    /// Where a role's ranges are, once they have been worked out.
    fn place(&mut self, role: Role) -> usize {
        let found = self.known.iter().position(|(known, _)| *known == role);
        found.unwrap_or_else(|| {
            let ranges = self.own.with_stores(self.day, &self.leeway.powers(role));
            self.known.push((role, ranges));
            self.known.len() - 1
        })
    }
}
