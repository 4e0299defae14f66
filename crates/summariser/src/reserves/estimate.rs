//! Estimates how much of each limit the proof will set aside for forecast error.

use certificate::Checker;
use certificate::physics::{Model, Piece};
use grid::{Complex, Day, Limit, Period};

/// Allows for the losses that a voltage's change moves in turn, which the estimate leaves out.
const FEEDBACK: f32 = 1.15;
/// About the share of a shortfall whose direction the proof loses in a mesh.
const TURNED: f32 = 0.3;
/// A typical least squared voltage.
const LOW: f32 = 0.85;

/// The room to leave at each limit in one period. It is advice: no proof relies on it.
#[derive(Clone, Debug)]
pub struct Reserves {
    /// Below and above.
    voltages: Vec<[f64; 2]>,
    currents: Vec<f64>,
    /// Below and above in P, and then in Q, in MVA.
    pub exchange: [[f64; 2]; 2],
}

impl Reserves {
    /// `None` if the day states no error.
    ///
    /// It assumes that every flow reaches what its devices and its rating allow, so the proof
    /// itself sets aside a little less.
    pub fn new(checker: &Checker, period: usize) -> Option<Self> {
        let has_error = checker.day().forecast_error != Default::default();
        has_error.then(|| Self::of(checker.day(), checker.model(), &checker.figures(period)))
    }

    pub fn of(day: &Day, model: &Model, period: &Period) -> Self {
        let (network, pieces) = (&day.network, model.pieces());
        let (mut flows, mut of_ratings) = (injected(day, period), Vec::new());
        for piece in &pieces {
            pass(piece, &mut flows, &mut of_ratings);
        }

        let mut squares = vec![[0.0; 2]; network.buses.len()];
        let mut voltages = vec![[0.0; 2]; network.buses.len()];
        for piece in pieces.iter().rev() {
            for row in piece.rows {
                let (bus, flow) = (row.bus as usize, flows[row.bus as usize]);
                let rise = 2.0 * row.z.size * flow.error + row.bow.abs() * flow.loss();
                let steps = [rise + 2.0 * row.z.parts[0] * flow.shortfall, rise];
                squares[bus] =
                    [0, 1].map(|side| squares[piece.root][side] + FEEDBACK * steps[side]);
                let shares = squares[bus].map(|square| 0.5 * square / row.limits[0]);
                voltages[bus] = shares.map(|share| f64::from(share) * network.buses[bus].v_min);
            }
        }
        let mut falls = Vec::from_iter(squares.iter().map(|it| it[0]));
        for piece in &pieces {
            if let [row] = piece.rows {
                falls[piece.node] = falls[piece.node].max(squares[row.bus as usize][0]);
            }
        }
        let ratings = pieces
            .iter()
            .flat_map(|piece| piece.ratings.iter().map(|it| (it, falls[piece.node])));
        let mut currents = vec![0.0; network.branches.len()];
        for ((rating, fall), flow) in ratings.zip(of_ratings) {
            let [_, drawn, error, shortfall] =
                flow.parts().map(|it| it * rating.scale.size / LOW.sqrt());
            // A shortfall only relieves a branch that can't be loaded by drawing power.
            let share = error + (drawn + shortfall - 1.0).clamp(0.0, shortfall) + 0.5 * fall / LOW;
            currents[rating.branch] = f64::from(share).max(currents[rating.branch]);
        }
        let [error, shortfall] =
            [flows[0].error, flows[0].shortfall].map(|it| f64::from(it) * network.base_mva);
        // A mesh turns a shortfall a little, by about as much as its voltages spread.
        let aside = error
            + if network.core > 1 {
                0.05 * shortfall
            } else {
                0.0
            };
        Self {
            voltages,
            currents,
            exchange: [[error, error + shortfall], [aside; 2]],
        }
    }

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
    /// The largest flow, and the largest that is drawn. Fixed generation counts against that.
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

/// Goes up through a piece. `flows` has each bus's, and `of_ratings` gains each of its ratings'.
fn pass(piece: &Piece, flows: &mut [Flow], of_ratings: &mut Vec<Flow>) {
    let buses = || piece.rows.iter().map(|row| row.bus as usize);
    let in_mesh = |part: usize| {
        piece.bounds(
            buses().map(|bus| flows[bus].parts()[part].max(0.0)),
            part >= 2,
        )
    };
    let passed = match std::array::from_fn(in_mesh) {
        [Some(most), Some(drawn), Some(error), Some(shortfall)] => {
            let at = |it: usize| {
                let error = error[it] + TURNED * shortfall[it];
                Flow::from_parts([most[it], drawn[it], error, shortfall[it]])
            };
            for (bus, place) in buses().zip(1..) {
                flows[bus] = at(place);
            }
            of_ratings.extend((1 + piece.rows.len()..most.len()).map(at));
            at(0)
        }
        _ => {
            let row = &piece.rows[0];
            let flow = &mut flows[row.bus as usize];
            for rating in piece.ratings {
                flow.most = flow.most.min(rating.scale.size.recip());
                of_ratings.push(*flow);
            }
            let error = flow.error + row.z.size * flow.loss();
            Flow { error, ..*flow }
        }
    };
    flows[piece.root].add(passed);
}

/// For each bus.
fn injected(day: &Day, period: &Period) -> Vec<Flow> {
    let at = |list: &[f64], bus: usize| list.get(bus).map_or(0.0, |&it| it as f32);
    let own = |(bus, power): (usize, &Complex)| Flow {
        most: power.norm_sqr().sqrt() as f32,
        drawn: Complex::new(power.re.min(0.0), power.im).norm_sqr().sqrt() as f32
            - power.re.max(0.0) as f32,
        error: at(&period.uncertainty, bus),
        shortfall: at(&period.shortfall, bus),
    };
    let mut buses: Vec<Flow> = period.fixed.iter().enumerate().map(own).collect();
    for (index, device) in day.devices.iter().enumerate() {
        let q = device.q_max.max(-device.q_min);
        let size = |p: f64| (p * p + q * q).sqrt().min(device.s_max) as f32;
        buses[device.bus].most += size(period.p_max[index].max(-period.p_min[index]));
        buses[device.bus].drawn += size(period.p_min[index].min(0.0));
    }
    buses
}
