//! Injections that follow their voltage. Each takes that of its section's bottom, as the shunts do.

use std::ops::Range;

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};
use grid::{Day, Response, narrow};

use crate::LANES;
use crate::algebra::scale_add;
use crate::model::{Level, Model, Nodes, Section};
use crate::response::Responses;
use crate::roster::Roster;
use crate::tree::Cell;

/// A slope is the mean over this much either way, per unit. One that jumped at a knee would make the search cycle.
const BLUR: f32 = 0.01;

/// Where each of a period's responses is.
#[derive(Clone, Copy)]
pub struct Site {
    section: usize,
    /// Its bus's squared voltage over the section's `w`.
    ratio: f32,
}

/// `members` has the node of each of the sections' members.
pub fn sites(day: &Day, nodes: &Nodes, sections: &[Section], members: &[usize]) -> Vec<Site> {
    if !day.responds() {
        return Vec::new();
    }
    let mut section_of = vec![None; nodes.nodes.len()];
    for (index, section) in sections.iter().enumerate() {
        for &node in &members[section.members.clone()] {
            section_of[node] = Some(index);
        }
    }
    // A folded node goes with the one above it.
    for (index, node) in nodes.nodes.iter().enumerate() {
        section_of[index] = section_of[index].or(section_of[node.parent]);
    }
    let site = |node: usize| Site {
        section: section_of[node].unwrap_or(0),
        ratio: nodes.nodes[node].ratio,
    };
    Vec::from_iter(day.responding_buses().map(|bus| site(nodes.node_of[bus])))
}

/// The sections with a ramp. Each takes part in every step, or it would not learn of its own feedback.
pub fn steep(sites: &[Site], responses: &[Response]) -> Vec<usize> {
    let ramped = sites
        .iter()
        .zip(responses)
        .filter(|it| !it.1.ramps.is_empty());
    ramped.map(|it| it.0.section).collect()
}

/// All of one section's responses, with a period in each lane. Here a voltage is the root of its `w`.
#[derive(Clone, Default)]
struct Sum {
    section: usize,
    /// What it gives: alone, and for each unit of that voltage and of `w`.
    powers: [C32s; 3],
    ramps: Range<usize>,
    /// The `w` and the price at which it was last evaluated, and what it draws there for each unit more `w`.
    voltage: F32s,
    price: C32s,
    coupling: C32s,
}

#[derive(Clone, Copy, Default)]
struct Ramp {
    ends: [F32s; 2],
    slope: C32s,
}

pub struct Following {
    sums: Vec<Sum>,
    ramps: Vec<Ramp>,
    /// For each response: its sum, and its first ramp.
    places: Vec<[usize; 2]>,
    /// The day's period that each lane has.
    origins: [usize; LANES],
}

impl Following {
    pub fn new(model: &Model) -> Self {
        let mut order = Vec::from_iter(0..model.response_sites.len());
        order.sort_by_key(|&it| model.response_sites[it].section);
        let (mut sums, mut places, mut ramps) = (Vec::<Sum>::new(), vec![[0; 2]; order.len()], 0);
        for place in order {
            let section = model.response_sites[place].section;
            if sums.last().is_none_or(|it| it.section != section) {
                let ramps = ramps..ramps;
                sums.push(Sum {
                    section,
                    ramps,
                    ..Sum::default()
                });
            }
            places[place] = [sums.len() - 1, ramps];
            ramps += model.responses[0][place].ramps.len();
            sums[places[place][0]].ramps.end = ramps;
        }
        Self {
            sums,
            ramps: vec![Ramp::default(); ramps],
            places,
            origins: [usize::MAX; LANES],
        }
    }

    /// Gives each lane its period's.
    #[inline(always)]
    pub fn enter<S: Simd>(&mut self, simd: S, model: &Model, periods: [usize; LANES]) {
        let origins = periods.map(|it| model.periods[it].origin);
        for lane in (0..LANES).take_while(|_| !model.response_sites.is_empty()) {
            if self.origins[lane] != origins[lane] {
                let lanes = origins.map(|it| it == origins[lane]);
                self.fill(simd, model, &model.responses[origins[lane]], lanes);
                for other in (0..LANES).filter(|&it| lanes[it]) {
                    self.origins[other] = origins[lane];
                }
            }
        }
    }

    #[inline(always)]
    fn fill<S: Simd>(
        &mut self,
        simd: S,
        model: &Model,
        responses: &[Response],
        lanes: [bool; LANES],
    ) {
        let own = F32s(lanes.map(f32::from)).load(simd);
        let kept = -own + 1.0;
        for power in self.sums.iter_mut().flat_map(|it| &mut it.powers) {
            power.store(power.load(simd) * kept);
        }
        let places = self.places.iter().zip(&model.response_sites);
        for (response, (&[sum, first], site)) in responses.iter().zip(places) {
            let root = site.ratio.sqrt();
            let powers = [
                narrow(response.base - response.per_voltage - response.per_square),
                narrow(response.per_voltage) * root,
                narrow(response.per_square) * site.ratio,
            ];
            for (sum, power) in self.sums[sum].powers.iter_mut().zip(powers) {
                sum.accumulate(C32::splat(simd, power) * own);
            }
            for (ramp, given) in self.ramps[first..].iter_mut().zip(&response.ramps) {
                let slope = C32::splat(simd, narrow(given.slope) * root);
                ramp.slope
                    .store(scale_add(slope, own, ramp.slope.load(simd) * kept));
                for (end, given) in ramp.ends.iter_mut().zip(given.ends) {
                    end.store(own.mul_add(given as f32 / root, end.load(simd) * kept));
                }
            }
        }
    }

    /// Adds a level's to the S and ν that its cells hold.
    #[inline(always)]
    pub fn draw<S: Simd>(&mut self, simd: S, level: &Level, cells: &mut [Cell]) {
        for sum in self.sums.iter_mut().filter(|it| level.has(it.section)) {
            let cell = &mut cells[sum.section];
            let square = cell.voltage.load(simd);
            let (voltage, per_square) = (square.sqrt(), sum.powers[2].load(simd));
            let mut slope = sum.powers[1].load(simd);
            let mut given = scale_add(
                slope,
                voltage,
                scale_add(per_square, square, sum.powers[0].load(simd)),
            );
            for ramp in &self.ramps[sum.ramps.clone()] {
                let (low, high) = (ramp.ends[0].load(simd), ramp.ends[1].load(simd));
                let covered = ((voltage + BLUR).min(high) - (voltage - BLUR).max(low)).max(0.0);
                given = scale_add(
                    ramp.slope.load(simd),
                    voltage.max(low).min(high) - low,
                    given,
                );
                slope = scale_add(ramp.slope.load(simd), covered * (0.5 / BLUR), slope);
            }
            let coupling = -scale_add(slope, F32::splat(simd, 0.5) / voltage, per_square);
            (sum.voltage, sum.price, sum.coupling) = (cell.voltage, cell.price, coupling.into());
            cell.flow.accumulate(-given);
            cell.pressure
                .accumulate(coupling.dot(cell.price.load(simd)));
        }
    }

    /// Takes a share of the step in their prices as the next evaluation's starting point.
    #[inline(always)]
    pub fn advance<S: Simd>(
        &self,
        share: F32<S>,
        level: &Level,
        roster: &Roster,
        cells: &mut [Cell],
        changes: &[Responses],
    ) {
        for sum in self
            .sums
            .iter()
            .filter(|it| level.trees.contains(&it.section))
        {
            let (price, _) = changes[roster.places[sum.section] as usize].change(share.simd);
            cells[sum.section].price.accumulate(price * share);
        }
    }

    /// Adds them to the step, with what they have yet to answer of the voltages and prices that the evaluation found.
    /// Both come back through the network, and steep curves send back more than they get. Sweeps alone would diverge.
    #[inline(always)]
    pub fn couple<S: Simd>(
        &self,
        simd: S,
        level: &Level,
        roster: &Roster,
        cells: &[Cell],
        responses: &mut [Responses],
    ) {
        for sum in self.sums.iter().filter(|it| level.has(it.section)) {
            let response = &mut responses[roster.places[sum.section] as usize];
            let moved = cells[sum.section].voltage.load(simd) - sum.voltage.load(simd);
            response.coupling.accumulate(sum.coupling.load(simd));
            response.drift.accumulate(sum.coupling.load(simd) * moved);
            let risen = cells[sum.section].price.load(simd) - sum.price.load(simd);
            response.push.accumulate(sum.coupling.load(simd).dot(risen));
        }
    }
}
