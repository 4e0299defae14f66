//! Estimates how much of each limit the proof will set aside for forecast error.

use std::array::from_fn;

use certificate::Checker;
use certificate::physics::{Model, Piece};
use grid::lanes::{C32, F32, F32s, Simd, dispatch, prelude::*};
use grid::{Day, Limit};

/// Allows for the losses that a voltage's change moves in turn, which the estimate leaves out.
const FEEDBACK: f32 = 1.15;
/// About the share of a shortfall whose direction the proof loses in a mesh.
const TURNED: f32 = 0.3;
/// About what Q does to a voltage, as a share of what a disc of its size does.
const REACTIVE: f32 = 0.5;
/// A typical least squared voltage.
const LOW: f32 = 0.85;

/// A period, and whether its plants are held firm.
pub type Case = (usize, bool);

/// The room to leave at each limit, with a case in each lane. It is advice: no proof relies on it.
#[derive(Clone, Debug)]
pub struct Reserves {
    /// Below and above.
    voltages: Vec<[F32s; 2]>,
    currents: Vec<F32s>,
    /// Each device's least and most P.
    ranges: Vec<[F32s; 2]>,
    /// The first case's. Below and above in P, and then in Q, in MVA.
    pub exchange: [[f64; 2]; 2],
}

impl Reserves {
    /// For one period. `None` if the day states no error.
    pub fn new(checker: &Checker, period: usize) -> Option<Self> {
        let (day, case) = (checker.day(), (period, checker.is_firm(period)));
        day.has_doubts()
            .then(|| Self::of(day, &checker.model().pieces(), &[case]))
    }

    pub fn of_first_period(day: &Day, model: &Model) -> Self {
        Self::of(day, &model.pieces(), &[(0, false)])
    }

    /// It assumes that every flow reaches what its devices and its rating allow, so the proof
    /// itself sets aside a little less.
    pub fn of(day: &Day, pieces: &[Piece], cases: &[Case]) -> Self {
        let cases = from_fn(|lane| cases[lane % cases.len()]);
        dispatch!(simd => Self::estimate(simd, day, pieces, injected(simd, day, cases)))
    }

    /// The same for witnesses, which a proof can pull. Comparison networks know that a cloud only raises a falling curve's Q.
    pub fn of_witnesses(day: &Day, pieces: &[Piece], cases: &[Case]) -> Self {
        let mut found = Self::of(day, pieces, cases);
        if !day.devices.iter().any(|it| it.crosses_knees) {
            return found;
        }
        let cases = from_fn(|lane| cases[lane % cases.len()]);
        let mut raised = vec![F32s::ZERO; day.network.buses.len()];
        for (lane, case) in cases.iter().enumerate() {
            for (own, &q) in raised.iter_mut().zip(&day.period(case.0).one_way_q) {
                own.0[lane] = q.max(0.0) as f32;
            }
        }
        let lighter = dispatch!(simd => {
            let (mut flows, ranges) = injected(simd, day, cases);
            for (flow, raised) in flows.iter_mut().zip(&raised) {
                flow.error = (flow.error - raised.load(simd)).max(0.0);
            }
            Self::estimate(simd, day, pieces, (flows, ranges))
        });
        dispatch!(simd => for ([below, above], lighter) in found.voltages.iter_mut().zip(&lighter.voltages) {
            let [least, most] = [&lighter[1], &*above].map(|it| it.load(simd));
            above.store(least + (most - least) * REACTIVE);
            *below = lighter[0];
        });
        found.currents = lighter.currents;
        found
    }

    #[inline(always)]
    fn estimate<S: Simd>(
        simd: S,
        day: &Day,
        pieces: &[Piece],
        (mut flows, ranges): (Vec<Flow<S>>, Vec<[F32s; 2]>),
    ) -> Self {
        let network = &day.network;
        let mut shares = Vec::with_capacity(pieces.iter().map(|it| it.ratings.len()).sum());
        for piece in pieces {
            pass(simd, piece, &mut flows, &mut shares);
        }

        // Of their squares, at first.
        let mut voltages = vec![[F32s::ZERO; 2]; network.buses.len()];
        let mut falls = vec![F32s::ZERO; voltages.len()];
        for piece in pieces.iter().rev() {
            let [below, above] = voltages[piece.root];
            for row in piece.rows {
                let (bus, flow) = (row.bus as usize, &flows[row.bus as usize]);
                let rise = flow.error * (2.0 * row.z.size) + flow.loss() * row.bow.abs();
                let fall = rise + flow.shortfall * (2.0 * row.z.parts[0]);
                let rise = rise + flow.surplus * (2.0 * row.z.parts[0]);
                let below = below.load(simd) + fall * FEEDBACK;
                let above = above.load(simd) + rise * FEEDBACK;
                voltages[bus] = [below.into(), above.into()];
                let node = if piece.rows.len() == 1 {
                    piece.node
                } else {
                    bus
                };
                falls[node] = below.max(falls[node].load(simd)).into();
            }
        }
        let (mut currents, mut shares) = (vec![F32s::ZERO; network.branches.len()], shares.iter());
        for piece in pieces {
            for row in piece.rows {
                let per_square = 0.5 * network.buses[row.bus as usize].v_min as f32 / row.limits[0];
                for side in &mut voltages[row.bus as usize] {
                    side.store(side.load(simd) * per_square);
                }
            }
            for (rating, &share) in piece.ratings.iter().zip(&mut shares) {
                let share = share + falls[piece.node].load(simd) * (0.5 / LOW);
                currents[rating.branch] = share.max(currents[rating.branch].load(simd)).into();
            }
        }
        let [error, shortfall, surplus] = [flows[0].error, flows[0].shortfall, flows[0].surplus]
            .map(|it| f64::from(F32s::from(it).0[0]) * network.base_mva);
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
            ranges,
            exchange: [[error + surplus, error + shortfall], [aside; 2]],
        }
    }

    /// In per unit for a voltage, and as a share of the limit for a current.
    pub fn lanes(&self, limit: Limit) -> &F32s {
        match limit {
            Limit::LowVoltage(bus) => &self.voltages[bus][0],
            Limit::HighVoltage(bus) => &self.voltages[bus][1],
            Limit::Current(branch) => &self.currents[branch],
        }
    }

    /// The same for the first case.
    pub fn at(&self, limit: Limit) -> f64 {
        self.lanes(limit).0[0].into()
    }

    /// The least and most P that it takes a device to have.
    pub fn range(&self, lane: usize, device: usize) -> [f32; 2] {
        self.ranges[device].each_ref().map(|it| it.0[lane])
    }
}

/// Magnitudes that add up towards the interface.
#[derive(Clone, Copy)]
struct Flow<S: Simd> {
    /// The largest flow, the largest that is drawn, and the largest that is given. What is fixed counts against the other way.
    most: F32<S>,
    drawn: F32<S>,
    given: F32<S>,
    /// How far the loads' error and the losses move it, and the plants' shortfall and surplus.
    error: F32<S>,
    shortfall: F32<S>,
    surplus: F32<S>,
}

impl<S: Simd> Flow<S> {
    #[inline(always)]
    fn add(&mut self, other: Self) {
        self.most += other.most;
        self.drawn += other.drawn;
        self.given += other.given;
        self.error += other.error;
        self.shortfall += other.shortfall;
        self.surplus += other.surplus;
    }

    /// How far its errors move its l.
    #[inline(always)]
    fn loss(&self) -> F32<S> {
        self.most * (self.error + self.shortfall) * (2.0 / LOW)
    }

    /// The share that its errors take of a rating, of which a unit of current is `scale`.
    #[inline(always)]
    fn share(&self, scale: f32) -> F32<S> {
        let scale = scale / LOW.sqrt();
        let shortfall = self.shortfall * scale;
        // A shortfall only relieves a branch that can't be loaded by drawing power.
        let loading = (self.drawn * scale + shortfall - 1.0).max(0.0);
        // A surplus counts only where the branch can be loaded by giving power. It does in full, since fixed plants can't give way.
        let (surplus, error) = (self.surplus * scale, self.error * scale);
        let is_loaded = (self.given * scale + surplus + error).simd_gt(1.0);
        error
            + loading
                .min(shortfall)
                .max(is_loaded.select(surplus, F32::splat(surplus.simd, 0.0)))
    }

    /// From a mesh's [`Piece::bounds`] on each part.
    #[inline(always)]
    fn in_mesh(simd: S, parts: &[Vec<F32s>; 6], place: usize) -> Self {
        let [most, drawn, given, error, shortfall, surplus] =
            parts.each_ref().map(|it| it[place].load(simd));
        Self {
            most,
            drawn,
            given,
            error: error + shortfall * TURNED,
            shortfall,
            surplus,
        }
    }
}

/// Goes up through a piece. `flows` has each bus's, and `shares` gains each of its ratings'.
#[inline(always)]
fn pass<S: Simd>(simd: S, piece: &Piece, flows: &mut [Flow<S>], shares: &mut Vec<F32<S>>) {
    let passed = if piece.is_mesh() {
        let mut parts = <[Vec<F32s>; 6]>::default();
        for row in piece.rows {
            let flow = &flows[row.bus as usize];
            let own = [
                flow.most,
                flow.drawn,
                flow.given,
                flow.error,
                flow.shortfall,
                flow.surplus,
            ];
            for (part, own) in parts.iter_mut().zip(own) {
                part.push(own.max(0.0).into());
            }
        }
        let bounds = from_fn(|part| piece.bounds(&parts[part], part >= 3));
        for (row, place) in piece.rows.iter().zip(1..) {
            flows[row.bus as usize] = Flow::in_mesh(simd, &bounds, place);
        }
        for (rating, place) in piece.ratings.iter().zip(1 + piece.rows.len()..) {
            shares.push(Flow::in_mesh(simd, &bounds, place).share(rating.scale.size));
        }
        Flow::in_mesh(simd, &bounds, 0)
    } else {
        let row = &piece.rows[0];
        let flow = &mut flows[row.bus as usize];
        for rating in piece.ratings {
            flow.most = flow.most.min(rating.scale.size.recip());
            shares.push(flow.share(rating.scale.size));
        }
        let error = flow.error + flow.loss() * row.z.size;
        Flow { error, ..*flow }
    };
    flows[piece.root].add(passed);
}

/// For each bus, and each device's range.
#[inline(always)]
fn injected<S: Simd>(
    simd: S,
    day: &Day,
    cases: [Case; F32s::LANES],
) -> (Vec<Flow<S>>, Vec<[F32s; 2]>) {
    let mut ranges = day.ranges_in(cases.map(|it| it.0));
    let mut buses = Vec::with_capacity(day.network.buses.len());
    for loads in &day.loads_in(cases.map(|it| it.0)) {
        let power = loads.fixed.load(simd);
        buses.push(Flow {
            most: power.norm_sqr().sqrt(),
            drawn: C32::new(power.re.min(0.0), power.im).norm_sqr().sqrt() - power.re.max(0.0),
            given: C32::new(power.re.max(0.0), power.im).norm_sqr().sqrt() + power.re.min(0.0),
            error: loads.uncertainty.load(simd),
            shortfall: loads.shortfall.load(simd),
            surplus: loads.surplus.load(simd),
        });
    }
    let are_firm = F32s(cases.map(|it| it.1.into())).load(simd).simd_gt(0.0);
    let firm_share = (1.0 - day.forecast_error.solar) as f32;
    for (device, range) in day.devices.iter().zip(&mut ranges) {
        let (least, mut most) = (range[0].load(simd), range[1].load(simd));
        let bus = &mut buses[device.bus];
        if device.kind.is_weather() {
            let firm = most.min(most * firm_share);
            most = are_firm.select(firm.max(least), most);
            range[1].store(most);
            bus.shortfall += most - firm;
        }
        let (q, rating) = (device.q_max.max(-device.q_min) as f32, device.s_max as f32);
        let (largest, drawn) = (most.max(-least), least.min(0.0));
        bus.most += (largest * largest + q * q).sqrt().min(rating);
        bus.given += (most * most + q * q).sqrt().min(rating);
        bus.drawn += (drawn * drawn + q * q).sqrt().min(rating);
    }
    (buses, ranges)
}
