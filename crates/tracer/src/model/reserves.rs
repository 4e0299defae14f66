//! The room that witnesses leave at single limits, for forecast error.

use std::sync::Arc;

use grid::Limit;
use grid::lanes::F32s;

use super::{Model, Period, Section};
use crate::LANES;

/// A factor beyond these says more about its own period than about the estimate.
const FACTORS: [f32; 2] = [0.6, 3.0];

/// Factors that turn estimated reserves into those that a proof needed. They serve nearby periods too.
#[derive(Clone, Debug, Default)]
pub struct Calibration(pub(crate) Arc<[[[f32; 2]; 3]]>);

impl Calibration {
    /// Whether it leaves every estimate as it is.
    pub fn is_neutral(&self) -> bool {
        self.0.is_empty()
    }
}

impl Model {
    /// Makes the witnesses of some periods leave `raise` times the `room` at each limit, beyond their margins.
    /// That has a period in each lane, in per unit for a voltage and as a share of the rating for a current.
    pub fn leave<'a>(&self, periods: &mut [Period], raise: f32, room: impl Fn(Limit) -> &'a F32s) {
        let places = self.by_place(|limit| room(limit).0);
        for (lane, period) in periods.iter_mut().enumerate() {
            period.reserves = vec![[0.0; 3]; places.len().next_multiple_of(LANES)];
            for (own, place) in period.reserves.iter_mut().zip(&places) {
                *own = place.each_ref().map(|it| raise * it[lane]);
            }
        }
    }

    /// The same for periods that are open, by their numbers.
    pub fn reserve<'a>(&mut self, numbers: &[usize], raise: f32, room: impl Fn(Limit) -> &'a F32s) {
        let mut periods = Vec::from_iter(numbers.iter().map(|&it| self.periods[it].clone()));
        self.leave(&mut periods, raise, room);
        for (&number, period) in numbers.iter().zip(periods) {
            self.periods.open[number] = period.into();
        }
    }

    /// Compares the reserves of a period's copy, and of that period, with the `room` that each should
    /// have had. A period with no copy is given twice. Where the room is 0, the `last` factor stands.
    pub fn calibrate(
        &self,
        last: &Calibration,
        periods: [usize; 2],
        room: impl Fn(Limit) -> [f32; 2],
    ) -> Calibration {
        let mut places = self.by_place(room);
        for (kind, period) in periods.into_iter().enumerate() {
            let reserves = self.periods[period].reserves.as_flattened();
            let last = last
                .0
                .as_flattened()
                .iter()
                .chain(std::iter::repeat(&[1.0; 2]));
            for ((own, &reserve), last) in
                places.as_flattened_mut().iter_mut().zip(reserves).zip(last)
            {
                own[kind] = match own[kind] > 0.0 && reserve > 0.0 {
                    true => (own[kind] / reserve).clamp(FACTORS[0], FACTORS[1]),
                    false => last[kind],
                };
            }
        }
        Calibration(places.into())
    }

    /// The most of some values at each place's limits, in the order and the units of a period's reserves.
    fn by_place<const N: usize>(&self, room: impl Fn(Limit) -> [f32; N]) -> Vec<[[f32; N]; 3]> {
        let widen = |most: &mut [f32; N], scale: f32, limit| {
            for (most, room) in most.iter_mut().zip(room(limit)) {
                *most = most.max(scale * room);
            }
        };
        let of_section = |section: &Section| {
            let mut most = [[0.0; N]; 3];
            for place in section.members.clone() {
                let (member, bus) = (&self.members[place], self.buses[place]);
                let slope = |square: f32| 2.0 * (square / section.ratio).sqrt();
                widen(&mut most[0], slope(member.floor), Limit::LowVoltage(bus));
                widen(
                    &mut most[1],
                    slope(-member.below_ceiling),
                    Limit::HighVoltage(bus),
                );
                if let Some(line) = member.loaded {
                    let line = &self.lines[line as usize];
                    widen(&mut most[2], line.stretch(), Limit::Current(line.branch));
                }
            }
            most
        };
        let links = self.meshes.iter().flat_map(|mesh| &mesh.links).map(|link| {
            let mut most = [[0.0; N]; 3];
            for line in &link.lines {
                widen(&mut most[2], line.stretch(), Limit::Current(line.branch));
            }
            most
        });
        Vec::from_iter(self.sections.iter().map(of_section).chain(links))
    }
}
