//! Proves an outer bound: no exchange that the area could carry in a period lies outside it.
//!
//! It allows every store its full power, so it holds whatever the stores did before.
//! `flows` encloses every link's flow, which gives a loose polygon. `lagrangian` proves a tight
//! facet from any prices, and `prices` derives good ones from a [`Hint`].

mod flows;
mod lagrangian;
mod polygon;
mod prices;
mod reach;

use grid::lanes::{C64s, F64s, Simd, dispatch};
use grid::{Complex, Day, Limit, Period};
use num_complex::Complex32;
use serde::{Deserialize, Serialize};

use crate::physics::Unproven;
use crate::physics::circuit::{Circuit, Terminal, terminals};
use crate::physics::disc::{Disc, abs};
use crate::physics::sweep::Sweep;
use flows::Cut;
use lagrangian::{Factors, Form};
use polygon::Curve;
use prices::Search;

/// The firmness of each attempt at a facet. A later one runs only if an earlier one finds no bound.
const ATTEMPTS: [f64; 3] = [1.0, 3.0, 10.0];

/// What a search for the boundary learnt at one point. A wrong hint only loosens the bound.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hint {
    /// The direction in (P, Q) along which the point is farthest.
    pub direction: [f32; 2],
    /// 0 for the low end of the band, and 1 for the high.
    pub end: usize,
    /// What that reach gains for one unit more of each binding limit: a squared voltage, or
    /// the square of a current's share of its rating.
    pub prices: Vec<(Limit, f32)>,
}

/// A hint, with every flexible device's output at its point.
pub type Hinted<'a> = (&'a Hint, &'a [Complex32]);

impl Hint {
    fn unit(&self) -> Complex {
        let direction = Complex::new(self.direction[0].into(), self.direction[1].into());
        direction / abs(direction)
    }
}

/// A day's network, ready for outer bounds. Build it once and share it between threads.
#[derive(Clone, Debug)]
pub struct Bounder<'a> {
    day: &'a Day,
    circuit: Circuit,
    /// The links of the meshed core come first. Each later one joins a bus to its parent.
    core_links: usize,
    core: Sweep,
    /// The link that carries every change of the exchange, if there is one.
    feed: Option<usize>,
    /// For each bus, its least and greatest voltage.
    voltages: Vec<[f64; 2]>,
    /// For each bus, the most power that its leak may take, beyond the interface's known part.
    leaked: Vec<f64>,
    /// For each link, the most current that its branches' limits allow at its higher and lower bus.
    ratings: Vec<[f64; 2]>,
    /// For each branch's two ends, its link and its current.
    terminals: Vec<(usize, Factors)>,
    /// Where each bus's entries of a [`Form`] start, and where each link's is.
    first_entries: Vec<usize>,
    entry_of_link: Vec<usize>,
    /// The most that rounding changes `v* A v`, for each unit of its terms' magnitudes.
    form_rounding: f64,
}

impl<'a> Bounder<'a> {
    pub fn new(day: &'a Day) -> Result<Self, Unproven> {
        let circuit = Circuit::new(day);
        let buses = 0..circuit.leaks.len();
        let mut voltages: Vec<[f64; 2]> = buses
            .clone()
            .map(|bus| circuit.voltage_limits(day, bus))
            .collect();
        voltages[0] = day.band;
        let leak = |bus: usize| {
            if bus == 0 {
                circuit.leaks[0].radius
            } else {
                circuit.leaks[bus].most()
            }
        };
        let mut first_entries = vec![0];
        for pivot in &circuit.pivots {
            first_entries.push(first_entries[first_entries.len() - 1] + pivot.neighbours.len());
        }
        let core_links = circuit
            .links
            .partition_point(|link| link.high < day.network.core);
        let core_terminals = circuit.links[..core_links].iter().map(|link| Terminal {
            near: link.low,
            far: link.high,
            through: link.couplings[1],
            idle: Disc::default(),
        });
        let mut bounder = Self {
            day,
            core_links,
            feed: (circuit.links.iter().position(|link| link.low == 0)).filter(|&feed| {
                circuit.links[feed + 1..].iter().all(|link| link.low != 0)
                    && day.devices.iter().all(|device| device.bus != 0)
            }),
            core: Sweep::new(
                &circuit.pivots[..day.network.core],
                &core_terminals.collect::<Vec<_>>(),
            )?,
            leaked: buses
                .map(|bus| leak(bus) * voltages[bus][1].powi(2))
                .collect(),
            ratings: vec![[f64::INFINITY; 2]; circuit.links.len()],
            terminals: Vec::new(),
            first_entries,
            entry_of_link: Vec::new(),
            form_rounding: 0.0,
            voltages,
            circuit,
        };
        bounder.entry_of_link = (bounder.circuit.links.iter())
            .map(|link| bounder.entry(link.high, link.low))
            .collect();
        let uncertainty = bounder.add_terminals();
        bounder.form_rounding = bounder.form_rounding(uncertainty);
        Ok(bounder)
    }

    /// Fills in the terminals and the ratings. Returns the largest relative error of any factor.
    fn add_terminals(&mut self) -> f64 {
        let links = &self.circuit.links;
        let relative = |disc: Disc| disc.radius / abs(disc.centre);
        let mut uncertainty =
            (links.iter().flat_map(|link| link.couplings).map(relative)).fold(0.0, f64::max);
        for branch in &self.day.network.branches {
            let pair = (branch.from.max(branch.to), branch.from.min(branch.to));
            let link = links.partition_point(|link| (link.high, link.low) < pair);
            for (end, limit) in terminals(branch, &self.circuit.no_load)
                .into_iter()
                .zip(branch.limits)
            {
                let mut factors = [end.through + end.idle, -end.through];
                if end.near < end.far {
                    factors.reverse();
                }
                uncertainty = uncertainty
                    .max((end.idle.radius + end.through.radius) / abs(end.through.centre));
                self.terminals
                    .push((link, factors.map(|factor| factor.centre)));
                let drop = (limit + end.idle.most() * self.voltages[end.near][1])
                    * end.through.inv().most();
                for (rating, coupling) in self.ratings[link].iter_mut().zip(links[link].couplings) {
                    *rating = rating.min(drop * coupling.most());
                }
            }
        }
        uncertainty
    }

    /// An entry of A takes a few roundings for each term that is added to it.
    fn form_rounding(&self, uncertainty: f64) -> f64 {
        let mut terms = vec![16; self.voltages.len()];
        for (bus, pivot) in self.circuit.pivots.iter().enumerate() {
            terms[bus] += pivot.neighbours.len();
            for neighbour in &pivot.neighbours {
                terms[neighbour.bus] += 2;
            }
        }
        let most = terms.into_iter().max().unwrap_or_default() as f64;
        let voltage = self
            .voltages
            .iter()
            .fold(0.0, |most, limits| limits[1].max(most));
        (2.0 * most * f64::EPSILON + 2.0 * uncertainty) * voltage * voltage
    }

    /// The place of two neighbours' entry in a [`Form`].
    #[inline(always)]
    fn entry(&self, high: usize, low: usize) -> usize {
        let neighbours = &self.circuit.pivots[high].neighbours;
        self.first_entries[high] + neighbours.partition_point(|next| next.bus < low)
    }

    /// Facets `[a, b, c]`, which mean `a P + b Q <= c` in MVA, anticlockwise and with unit normals.
    /// Each hint tightens them near its own point. Eight hints cost the same as one.
    pub fn facets(&self, period: usize, hints: &[Hinted]) -> Vec<[f64; 3]> {
        let period = self.day.period(period);
        let mut flows = dispatch!(simd => self.flows(simd, &period));
        if let Some(feed) = self.feed {
            flows.cuts[feed] = Cut::default();
        }
        let curves = dispatch!(simd => self.curves(simd, &period, &flows.cuts, hints));
        let loose: Vec<_> = flows::NORMALS.iter().copied().zip(flows.exchange).collect();
        let base = self.day.network.base_mva;
        let sides = polygon::sides(&loose, &curves).into_iter();
        sides
            .map(|(normal, reach)| [normal.re, normal.im, reach * base])
            .collect()
    }

    #[inline(always)]
    fn curves<S: Simd>(
        &self,
        simd: S,
        period: &Period,
        cuts: &[Cut],
        hints: &[Hinted],
    ) -> Vec<Curve> {
        let mut curves = Vec::new();
        if hints.is_empty() {
            return curves;
        }
        let mut search = Search::new(self, period);
        let mut form = Form {
            diagonal: vec![F64s::ZERO; self.voltages.len()],
            entries: vec![C64s::ZERO; self.first_entries[self.voltages.len()]],
        };
        for group in hints.chunks(F64s::LANES) {
            search.start(simd, self, (period, cuts), group);
            let mut open: Vec<usize> = (0..group.len()).collect();
            for firmness in ATTEMPTS {
                search.settle(simd, self, cuts, firmness);
                let interface = search.interface.load(simd);
                let bounds = self.bound(simd, (period, cuts), &search.prices, interface, &mut form);
                for lane in open.extract_if(.., |&mut lane| bounds.0[lane].is_finite()) {
                    curves.push(self.curve(period, &search, lane, bounds.0[lane]));
                }
                if open.is_empty() {
                    break;
                }
            }
        }
        curves
    }

    /// What a lane's bound says about the exchange.
    ///
    /// Where one link feeds the whole area, its current follows from the exchange. Its cut is then
    /// left empty, and the price of that "cut" becomes a curvature. So the largest of the losses
    /// needs no ceiling at all.
    fn curve(&self, period: &Period, search: &Search, lane: usize, bound: f64) -> Curve {
        let square = search.interface.0[lane].powi(2);
        let price = if let Some(feed) = self.feed {
            search.prices.links[feed][0].0[lane].abs()
        } else {
            0.0
        };
        Curve {
            direction: -search.prices.power[0].lane(lane),
            curvature: price / square,
            origin: self.circuit.leaks[0].centre.conj() * square - period.fixed[0],
            bound,
        }
    }
}
