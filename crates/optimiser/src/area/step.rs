//! The second half of a group's step: completing the direction that it has aimed, and following it.

use super::iterate::{Bends, GroupIterate};
use super::table::Table;
use super::triangle::sized;
use crate::barrier::{Reach, Step, Tally};
use crate::lanes::*;

pub struct Direction {
    periods: Table,
    /// Each area's part, and how far all but its facets let it follow that.
    pub areas: Vec<(Table, Reach)>,
}

impl GroupIterate<'_> {
    /// Completes a direction that aims at zero, at unchanged prices. It readies the
    /// next aim's correction, and returns each area's reach.
    pub fn predict(&mut self) -> Vec<Reach> {
        let (mut reaches, mut pushes) = (Vec::new(), Vec::new());
        let directions = self.direction(&[]).areas.into_iter().zip(&self.aims);
        for (area, ((direction, reach), aim)) in self.areas.iter_mut().zip(directions) {
            let (of_facets, push) = match aim {
                Some(_) => area.predict(direction),
                None => (reach, Table::default()),
            };
            reaches.push(reach.and(of_facets));
            pushes.push(push);
        }
        self.pushes[1].read_areas(&pushes, 0..self.group.layout.columns.joined);
        reaches
    }

    /// Completes the direction, and goes up to `share` of the way to a boundary along it.
    /// Returns the reach of each area that has an aim. One whose numbers broke keeps its point.
    pub fn step(&mut self, rises: &[C64s], share: f64, bends: &mut Bends) -> Vec<Option<Reach>> {
        let direction = self.direction(rises);
        self.follow(direction, share, bends)
    }

    /// The second half of a step, after [`direction`](Self::direction).
    pub(super) fn follow(
        &mut self,
        direction: Direction,
        share: f64,
        bends: &mut Bends,
    ) -> Vec<Option<Reach>> {
        let (mut reaches, mut steps) = (vec![None; self.areas.len()], [Step::default(); LANES]);
        for (lane, (direction, reach)) in direction.areas.into_iter().enumerate() {
            let (area, Some(aim)) = (&mut self.areas[lane], self.aims[lane]) else {
                continue;
            };
            let (of_facets, changes) = area.respond(&direction, aim);
            let reach = reach.and(of_facets).within(share);
            if reach.gap().after.is_finite() {
                steps[lane] = reach.step();
                area.advance(&direction, &changes, steps[lane]);
                // Its facets are still in the cache.
                bends[lane] = area.bends();
            }
            reaches[lane] = Some(reach);
        }
        let step = Step {
            primal: of_each(&steps, |step| step.primal),
            dual: of_each(&steps, |step| step.dual),
        };
        dispatch!(simd => {
            for (x, change) in self.point.cells.iter_mut().zip(&direction.periods.cells) {
                x.store(finite(change.load(simd)).mul_add(step.primal.load(simd), x.load(simd)));
            }
            for deviation in self.deviations.as_flattened_mut() {
                deviation.advance(simd, step);
            }
            for limit in self.sides.cells.iter_mut().chain(&mut self.links) {
                limit.advance(simd, step);
            }
        });
        reaches
    }

    pub(super) fn direction(&mut self, rises: &[C64s]) -> Direction {
        let (group, columns) = (self.group, &self.group.layout.columns);
        let (aim, relaxation) = (self.aim(), self.relaxation());
        let mut changes = vec![relaxation; self.links.len()];
        let mut periods = Table::zero(group.periods(), columns.width);
        let joined = columns.joined;
        let reaches = sized!(joined, simd => {
            self.system.raise_prices(simd, rises);
            let link_rises = self.system.link_rises(simd);
            let mut tally = Tally::new(simd);
            for (period, deviations) in self.deviations.iter_mut().enumerate() {
                let direction = &mut periods[period];
                self.system.direction(simd, (period, joined), &link_rises, direction);
                group.add_values(simd, (period, joined), direction, &mut changes);
                for (deviation, change) in deviations.iter_mut().zip(&*direction) {
                    deviation.respond(change.load(simd), aim, &mut tally);
                }
                let sides = self.sides[period].iter_mut().zip(&group.side_signs[period]);
                for ((side, sign), &(column, _)) in sides.zip(&columns.sides) {
                    let change = direction[column].load(simd) * sign.load(simd);
                    side.respond(change + relaxation.load(simd), aim, &mut tally);
                }
            }
            for ((link, change), rise) in self.links.iter_mut().zip(changes).zip(link_rises) {
                link.point_along(-change.load(simd), rise.load(simd), &mut tally);
            }
            tally.reach_of_each_lane()
        });
        let areas = periods.by_area(self.areas.len(), columns.joined);
        let areas = areas.into_iter().zip(reaches).collect();
        Direction { periods, areas }
    }
}
