//! Tells a search for witnesses how much of each limit the proof will set aside for forecast error.

use grid::{Complex, Limit, Period};

use super::disc::abs;
use super::{Model, Part, Row, places};

/// Allows for the losses that a voltage's change moves in turn, which the estimate leaves out.
const FEEDBACK: f32 = 1.15;
/// A typical least squared voltage.
const LOW: f32 = 0.85;

/// The room to leave at each limit in one period. It is advice: no proof relies on it.
#[derive(Clone, Debug)]
pub struct Reserves {
    /// Below and above.
    voltages: Vec<[f64; 2]>,
    currents: Vec<f64>,
}

impl Reserves {
    /// In per unit for a voltage, and as a share of the limit for a current.
    pub fn at(&self, limit: Limit) -> f64 {
        match limit {
            Limit::LowVoltage(bus) => self.voltages[bus][0],
            Limit::HighVoltage(bus) => self.voltages[bus][1],
            Limit::Current(branch) => self.currents[branch],
        }
    }
}

/// Magnitudes that add up towards the interface.
#[derive(Clone, Copy, Default)]
struct Flow {
    /// The largest flow, and the largest that is drawn.
    most: f32,
    drawn: f32,
    /// How far the loads' error and the losses move it, and the plants' shortfall.
    error: f32,
    shortfall: f32,
}

impl Flow {
    fn parts(self) -> [f32; 4] {
        [self.most, self.drawn, self.error, self.shortfall]
    }

    fn from_parts([most, drawn, error, shortfall]: [f32; 4]) -> Self {
        Self {
            most,
            drawn,
            error,
            shortfall,
        }
    }

    fn add(&mut self, other: Self) {
        *self = Self::from_parts(std::array::from_fn(|part| {
            self.parts()[part] + other.parts()[part]
        }));
    }

    /// How far its errors move its l.
    fn loss(self) -> f32 {
        2.0 * self.most * (self.error + self.shortfall) / LOW
    }
}

impl Model<'_> {
    /// `None` if the day states no error that the limits must allow for.
    ///
    /// It assumes that every flow reaches what its devices and its rating allow, so the proof
    /// itself sets aside a little less.
    pub fn reserves(&self, period: usize) -> Option<Reserves> {
        let error = self.day.forecast_error;
        let period = (error != Default::default()).then(|| self.day.period(period))?;
        if period.uncertainty.is_empty() && period.shortfall.is_empty() {
            return None;
        }
        Some(self.advise(&period))
    }

    fn advise(&self, period: &Period) -> Reserves {
        let (network, (flows, of_ratings)) = (&self.day.network, self.flows(period));
        let mut squares = vec![[0.0; 2]; network.buses.len()];
        let mut voltages = vec![[0.0; 2]; network.buses.len()];
        let trunk = self
            .rows
            .iter()
            .map(|row| (row, self.bus_of(row.parent as usize)));
        for (row, parent) in trunk.chain(self.lateral_rows()) {
            let (bus, flow) = (row.bus as usize, flows[row.bus as usize]);
            let rise = 2.0 * row.z.size * flow.error + row.bow.abs() * flow.loss();
            let steps = [rise + 2.0 * row.z.parts[0] * flow.shortfall, rise];
            squares[bus] = [0, 1].map(|side| squares[parent][side] + FEEDBACK * steps[side]);
            let shares = squares[bus].map(|square| 0.5 * square / row.limits[0]);
            voltages[bus] = shares.map(|share| f64::from(share) * network.buses[bus].v_min);
        }
        let widest = squares.into_iter().flatten().fold(0.0, f32::max);
        let mut currents = vec![0.0; network.branches.len()];
        for (rating, flow) in self.ratings.iter().zip(of_ratings) {
            let [_, drawn, error, shortfall] =
                flow.parts().map(|it| it * rating.scale.size / LOW.sqrt());
            // A shortfall only relieves a branch that can't be loaded by drawing power.
            let share =
                error + (drawn + shortfall - 1.0).clamp(0.0, shortfall) + 0.5 * widest / LOW;
            currents[rating.branch] = f64::from(share).max(currents[rating.branch]);
        }
        Reserves { voltages, currents }
    }

    fn bus_of(&self, row: usize) -> usize {
        self.rows[row].bus as usize
    }

    /// The laterals' rows, each after its parent and with that one's bus.
    fn lateral_rows(&self) -> impl DoubleEndedIterator<Item = (&Row, usize)> {
        self.bundles.iter().flat_map(move |bundle| {
            let laterals = self.laterals[bundle.laterals.clone()].iter().enumerate();
            laterals.flat_map(move |(index, lateral)| {
                let rows = bundle
                    .places(index, lateral.rows)
                    .map(|place| &bundle.rows[place]);
                rows.map(move |row| match row.parent as usize {
                    parent if parent == index => (row, self.bus_of(lateral.parent)),
                    parent => (row, bundle.rows[parent].bus as usize),
                })
            })
        })
    }

    /// For each bus's row, and for each rating.
    fn flows(&self, period: &Period) -> (Vec<Flow>, Vec<Flow>) {
        let (mut flows, mut of_ratings) = (
            self.injected(period),
            vec![Flow::default(); self.ratings.len()],
        );
        for branch in self.lateral_rows().rev() {
            self.pass(branch, &mut flows, &mut of_ratings);
        }
        for part in &self.parts {
            match part {
                Part::Branches(rows) => {
                    for row in self.rows[rows.clone()]
                        .iter()
                        .rev()
                        .filter(|row| row.bus > 0)
                    {
                        self.pass(
                            (row, self.bus_of(row.parent as usize)),
                            &mut flows,
                            &mut of_ratings,
                        );
                    }
                }
                &Part::Mesh(mesh) => {
                    let mesh = &self.meshes[mesh];
                    let buses = || mesh.rows.clone().map(|row| self.bus_of(row));
                    let own = |part: usize| mesh.bound(buses().map(|bus| flows[bus].parts()[part]));
                    let bounds: [Vec<f32>; 4] = std::array::from_fn(own);
                    let at = |slot: usize| Flow::from_parts(bounds.each_ref().map(|it| it[slot]));
                    flows[self.bus_of(mesh.root)].add(at(mesh.sweep.interface));
                    for (bus, slot) in buses().zip(1..) {
                        flows[bus] = at(slot);
                    }
                    for (rating, slot) in mesh.ratings.clone().zip(mesh.sweep.first_terminal..) {
                        of_ratings[rating] = at(slot);
                    }
                }
            }
        }
        (flows, of_ratings)
    }

    /// Goes up through a branch.
    fn pass(&self, (row, parent): (&Row, usize), flows: &mut [Flow], of_ratings: &mut [Flow]) {
        let flow = &mut flows[row.bus as usize];
        for rating in places(&row.ratings) {
            flow.most = flow.most.min(self.ratings[rating].scale.size.recip());
            of_ratings[rating] = *flow;
        }
        let error = flow.error + row.z.size * flow.loss();
        let passed = Flow { error, ..*flow };
        flows[parent].add(passed);
    }

    /// For each bus.
    fn injected(&self, period: &Period) -> Vec<Flow> {
        let at = |list: &[f64], bus: usize| list.get(bus).map_or(0.0, |&it| it as f32);
        let own = |(bus, &power): (usize, &Complex)| Flow {
            most: abs(power) as f32,
            drawn: abs(power) as f32,
            error: at(&period.uncertainty, bus),
            shortfall: at(&period.shortfall, bus),
        };
        let mut buses: Vec<Flow> = period.fixed.iter().enumerate().map(own).collect();
        for (index, device) in self.day.devices.iter().enumerate() {
            let size = |p: f64| {
                abs(Complex::new(p, device.q_max.max(-device.q_min))).min(device.s_max) as f32
            };
            buses[device.bus].most += size(period.p_max[index].max(-period.p_min[index]));
            buses[device.bus].drawn += size(period.p_min[index].min(0.0));
        }
        buses
    }
}
