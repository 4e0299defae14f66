//! How much further an area's P could go than its setpoints, at the same Q.

use summary::columns::USE;

use super::table::Table;
use super::{AreaSet, Point, Shape};
use crate::lanes::*;

/// One period's MW of less import, and of more.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Room {
    /// With every further column as it is, so that no more stored energy is used.
    pub firm: [f64; 2],
    /// With the stores at full power, whether or not they hold the energy.
    pub reach: [f64; 2],
}

/// A facet may be passed by this much.
const ROUNDING: f64 = summary::CONTAINMENT_TOLERANCE;

/// The changes in P that keep some rows, for eight periods.
#[derive(Clone, Copy)]
struct Spans([[f64; LANES]; 2]);

impl Spans {
    const ANY: Self = Self([[f64::NEG_INFINITY; LANES], [f64::INFINITY; LANES]]);

    /// Takes each row's `a · x − b`, and its coefficient of P.
    #[inline(always)]
    fn cut(&mut self, values: [f64; LANES], slopes: [f64; LANES]) {
        let [least, most] = &mut self.0;
        for lane in 0..LANES {
            let (value, slope) = (values[lane], slopes[lane]);
            let end = -value / slope;
            let is_out = (slope == 0.0) & (value > ROUNDING);
            least[lane] = if (slope < 0.0) & (end > least[lane]) {
                end
            } else {
                least[lane]
            };
            most[lane] = if (slope > 0.0) & (end < most[lane]) {
                end
            } else {
                most[lane]
            };
            most[lane] = if is_out {
                f64::NEG_INFINITY
            } else {
                most[lane]
            };
        }
    }

    fn room(&self, lane: usize) -> [f64; 2] {
        match self.0.map(|it| it[lane]) {
            [least, most] if least <= most => {
                [-least, most].map(|it| it.clamp(0.0, super::MOST_VALUE))
            }
            _ => [0.0; 2],
        }
    }
}

impl AreaSet {
    pub fn room(&self, setpoints: &[Vec<f64>]) -> Vec<Room> {
        self.shape.room(setpoints)
    }
}

impl Shape {
    /// Takes setpoints that lie in the set.
    pub fn room(&self, setpoints: &[Vec<f64>]) -> Vec<Room> {
        let (periods, joined) = (self.layout.periods, self.facets.joined);
        let table = |cell: &dyn Fn(usize, usize) -> f64| {
            Point::from_fn(periods, self.layout.columns.width, cell)
        };
        let point = table(&|t, column| *setpoints[t].get(column).unwrap_or(&0.0));
        let names = &self.first.periods[0].columns;
        let has_stores = names.get(USE).is_some_and(|it| it == "energy_use");
        let to_full_power = table(&|t, column| match has_stores && column >= USE {
            true => f64::from(column == USE) - point[t][column],
            false => 0.0,
        });
        let along = table(&|_, column| f64::from(column == 0));
        let vectors = [&point, &to_full_power, &along].map(|it| Table::of_periods(it, joined));
        let (mut scaled, mut all) = (vec![[F64s::ZERO; 3]; joined], Vec::new());
        dispatch!(simd => {
            for (batch, blocks) in self.facets.batches.iter().enumerate() {
                self.facets.scale(simd, batch, vectors.each_ref(), &mut scaled);
                let [mut firm, mut reach] = [Spans::ANY; 2];
                for block in blocks.clone() {
                    let [values, rises, slopes] = self.facets.products(simd, block, &scaled);
                    for ((value, rise), slope) in values.into_iter().zip(rises).zip(slopes) {
                        firm.cut(value.to_array(), slope.to_array());
                        reach.cut((value + rise).to_array(), slope.to_array());
                    }
                }
                all.extend((0..LANES).map(|lane| Room {
                    firm: firm.room(lane),
                    reach: reach.room(lane),
                }));
            }
        });
        all.truncate(periods);
        self.keep_links(&point, &mut all);
        for Room { firm, reach } in &mut all {
            *reach = [0, 1].map(|side| reach[side].max(firm[side]));
        }
        all
    }

    /// No link of flexgate's own summaries has a term in P, but another design's may.
    fn keep_links(&self, point: &Point, rooms: &mut [Room]) {
        let (slots, mut slacks) = (&self.layout.slots, None);
        for (period, room) in rooms.iter_mut().enumerate() {
            for (slot, &link) in slots.range(period).zip(&slots[period]) {
                let slope = self.slots[slot][0];
                if slope != 0.0 {
                    let slack =
                        slacks.get_or_insert_with(|| self.link_slacks(point).0)[link as usize];
                    let side = &mut room.firm[usize::from(slope > 0.0)];
                    *side = side.min(slack.max(0.0) / slope.abs());
                }
            }
        }
    }
}
