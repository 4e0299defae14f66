//! Reads one period's witnesses under its frame.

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

    pub fn ranges(&mut self, role: Role) -> &Ranges {
        let found = self.known.iter().position(|(known, _)| *known == role);
        let index = found.unwrap_or_else(|| {
            let ranges = self.own.with_stores(self.day, &self.leeway.powers(role));
            self.known.push((role, ranges));
            self.known.len() - 1
        });
        &self.known[index].1
    }
}
