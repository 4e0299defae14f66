//! Spares the careful pass's rounds the subtrees that have no device. Safety doesn't depend on anything here.
//!
//! Such a subtree draws about the same whatever the devices do. So the bus that it hangs from, its *stem*, takes
//! its power and its voltage limits. Before each bound, the stem's price goes back to the bus whose limit it is.

use std::iter::zip;
use std::mem::take;

use certificate::exact::{add_multiple, square};
use grid::lanes::{F32s, Simd, prelude::*};

use super::Search;
use crate::network::Lines;

#[derive(Clone, Debug)]
pub struct Idle {
    /// By bus: the least and the greatest w, for its own sake or its idle subtrees'.
    pub limits: Vec<[f32; 2]>,
    stems: Vec<Stem>,
    /// For each idle line, its stem's place.
    places: Vec<usize>,
}

#[derive(Clone, Debug, Default)]
struct Stem {
    bus: usize,
    /// The buses that set its two limits.
    tightest: [usize; 2],
    /// What its subtrees' losses add to the price of its w.
    source: F32s,
}

impl Idle {
    pub fn new(lines: &Lines) -> Self {
        let (mut of_buses, mut stems) = (vec![None; lines.buses.len()], Vec::new());
        let mut places = Vec::new();
        for line in lines.idle() {
            let place = *of_buses[line.parent].get_or_insert_with(|| {
                stems.push(Stem {
                    bus: line.parent,
                    ..Stem::default()
                });
                stems.len() - 1
            });
            of_buses[line.child] = Some(place);
            places.push(place);
        }
        Self {
            limits: lines.buses.iter().map(|it| it.squares).collect(),
            stems,
            places,
        }
    }

    /// Takes a search that has started on the whole network.
    #[inline(always)]
    pub fn start<S: Simd>(&mut self, simd: S, lines: &Lines, search: &mut Search) {
        for stem in &mut self.stems {
            self.limits[stem.bus] = lines.buses[stem.bus].squares;
            stem.tightest = [stem.bus; 2];
        }
        let (state, prices) = (&mut search.state, &mut search.voltage_prices);
        for (line, &place) in zip(lines.idle(), &self.places) {
            let stem = &mut self.stems[place];
            let [own, above] = [line.child, stem.bus].map(|bus| state.squares[bus].0[0]);
            // The drop to it falls as its w rises.
            let [least, most] =
                (lines.buses[line.child].squares).map(|it| it + (above - own) * own / it);
            let limits = &mut self.limits[stem.bus];
            if least > limits[0] {
                (limits[0], stem.tightest[0]) = (least, line.child);
            }
            if most < limits[1] {
                (limits[1], stem.tightest[1]) = (most, line.child);
            }
            let price = take(&mut prices[line.child]);
            prices[stem.bus].accumulate(price.load(simd));
            if line.parent == stem.bus {
                let flow = search.prices.flows[line.slot].load(simd);
                let passed = add_multiple(square(flow), -line.impedance, flow);
                state.powers[stem.bus].accumulate(passed * state.squares[line.child].load(simd));
            }
        }
    }

    /// Call before a round of prices that leaves the idle lines out.
    #[inline(always)]
    pub fn stand_in<S: Simd>(&self, simd: S, search: &mut Search) {
        for stem in &self.stems {
            search.sources[stem.bus].accumulate(stem.source.load(simd));
        }
    }

    /// Call before one that has them.
    #[inline(always)]
    pub fn unfold<S: Simd>(&self, simd: S, prices: &mut [F32s]) {
        for stem in &self.stems {
            let price = take(&mut prices[stem.bus]).load(simd);
            prices[stem.tightest[0]].accumulate(price.min(0.0));
            prices[stem.tightest[1]].accumulate(price.max(0.0));
        }
    }

    /// Call after that.
    #[inline(always)]
    pub fn fold<S: Simd>(&mut self, simd: S, lines: &Lines, search: &mut Search) {
        for stem in &mut self.stems {
            for bus in stem.tightest {
                let price = take(&mut search.voltage_prices[bus]);
                search.voltage_prices[stem.bus].accumulate(price.load(simd));
            }
            stem.source = F32s::ZERO;
        }
        for (line, &place) in zip(lines.idle(), &self.places) {
            (self.stems[place].source).accumulate(search.sources[line.child].load(simd));
        }
    }
}
