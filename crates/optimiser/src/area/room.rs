//! How much further an area's P could go than its setpoints, at the same Q.

use summary::columns::USE;

use super::spare::{Accounts, STRIDE};
use super::table::Table;
use super::{AreaSet, Point, Shape};
use crate::lanes::*;

/// One period's MW of less import, and of more.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Room {
    /// With a share of the stored energy that the setpoints leave, so that all periods can have theirs.
    pub firm: [f64; 2],
    /// With the stores at full power, whether or not they hold the energy.
    pub reach: [f64; 2],
}

/// A facet may be passed by this much.
const ROUNDING: f64 = summary::CONTAINMENT_TOLERANCE;
/// No stored energy is spent on a move that gains fewer MW than this.
const LEAST_GAIN_MW: f64 = 1e-3;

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
        let point = Point::from_fn(
            self.layout.periods,
            self.layout.columns.width,
            |t, column| *setpoints[t].get(column).unwrap_or(&0.0),
        );
        let as_it_is = self.spans(&point);
        let mut all = Vec::from_iter(as_it_is.iter().map(|&it| Room {
            firm: it,
            reach: it,
        }));
        self.keep_links(&point, &mut all);
        let names = &self.first.periods[0].columns;
        if names.get(USE).is_none_or(|it| it != "energy_use") {
            return all;
        }
        let reaches = self.spans(&self.towards(&point, |_, column| f64::from(column == USE)));
        let firm = self.with_spare_energy(&point, &as_it_is);
        for (t, (room, reach)) in all.iter_mut().zip(reaches).enumerate() {
            for (side, firm) in firm.iter().enumerate() {
                room.firm[side] = room.firm[side].max(firm.as_ref().map_or(0.0, |it| it[t]));
                room.reach[side] = reach[side].max(room.firm[side]);
            }
        }
        all
    }

    /// Each way, for each period. It is `None` where the links are of a kind that this doesn't keep.
    fn with_spare_energy(&self, point: &Point, as_it_is: &[[f64; 2]]) -> [Option<Vec<f64>>; 2] {
        let Some(accounts) = Accounts::new(self, point) else {
            return [None, None];
        };
        let moved = |column| self.towards(point, |_, it| STRIDE * f64::from(it == column));
        let tried =
            Vec::from_iter((USE..self.facets.joined).map(|it| (it, self.spans(&moved(it)))));
        [(0, -1.0), (1, 1.0)].map(|(side, sign)| {
            let mut moves = Vec::from_iter(tried.iter().map(|(column, spans)| {
                let gains = (spans.iter().zip(as_it_is)).map(|(new, old)| new[side] - old[side]);
                let sum: f64 = gains.clone().map(|it| it.max(0.0)).sum();
                let gains = Vec::from_iter(gains.map(|it| it > LEAST_GAIN_MW));
                // `energy_use` is booked as if it had both filled and emptied the stores, so the poles go first.
                (sum * f64::from(*column != USE), (*column, gains))
            }));
            moves.sort_by(|a, b| b.0.total_cmp(&a.0));
            let mut spent = accounts.spent(&Vec::from_iter(moves.into_iter().map(|it| it.1)));
            let rooms = Vec::from_iter(self.spans(&spent).iter().map(|it| it[side]));
            (rooms.iter().enumerate()).for_each(|(t, mw)| spent[t][0] += sign * mw);
            let mut slacks =
                (self.link_slacks(&spent).0.into_iter()).chain(self.side_slacks(&spent).cells);
            slacks.all(|it| it >= -ROUNDING).then_some(rooms)
        })
    }

    /// For each period, how far the facets let P fall and rise from this point's.
    fn spans(&self, point: &Point) -> Vec<[f64; 2]> {
        let joined = self.facets.joined;
        let along = Point::from_fn(point.rows(), joined, |_, column| f64::from(column == 0));
        let vectors = [point, &along].map(|it| Table::of_periods(it, joined));
        let (mut scaled, mut all) = (vec![[F64s::ZERO; 2]; joined], Vec::new());
        dispatch!(simd => {
            for (batch, blocks) in self.facets.batches.iter().enumerate() {
                self.facets.scale(simd, batch, vectors.each_ref(), &mut scaled);
                let mut spans = Spans::ANY;
                for block in blocks.clone() {
                    let [values, slopes] = self.facets.products(simd, block, &scaled);
                    for (value, slope) in values.into_iter().zip(slopes) {
                        spans.cut(value.to_array(), slope.to_array());
                    }
                }
                all.extend((0..LANES).map(|lane| spans.room(lane)));
            }
        });
        all.truncate(point.rows());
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
