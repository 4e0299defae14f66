//! A tube round the blends of the witnesses, and how steep the power flow can be inside it.
//!
//! Suppose that squared voltages, and the mesh's e, stay within some [`Widths`] of their blends. One
//! sweep on magnitudes then bounds how far each flow can stray. That gives the *gains*, the slopes
//! of the nonlinear equations from a blend to any point of the tube. The same sweep shows that the
//! equations contract between any two such points. Whether the widths hold is seen afterwards.

use std::mem::take;

use grid::lanes::{F32, F32s, Simd, prelude::*};

use super::model::{FORMULA_ROUNDING, Model};
use super::sweep::UNIT;
use super::tile::{LANES, refill};
use super::witness::Range;

/// More than any square or root loses when it underflows.
const UNDERFLOW: f32 = 1e-15;
/// Keeps every sum far from overflow.
const MOST_LOSS: f32 = 1e16;

/// How far the tube reaches from a blend.
#[derive(Clone, Copy, Debug, Default)]
pub struct Widths {
    /// Below and above in any squared voltage.
    pub fall: f32,
    pub rise: f32,
    /// In any e of the mesh.
    pub mesh: f32,
}

/// What the tube must allow for.
#[derive(Clone, Copy)]
pub struct Extent<'a> {
    pub ranges: &'a [Range],
    pub currents: &'a [[F32s; 3]],
    /// The largest squared voltage of any witness.
    pub highest: f32,
    /// For each bus, and then for no bus: how far rounding may have moved its injection.
    pub rounding: &'a [f32],
    /// For each bus, how far its loads may be off. It may be empty.
    pub uncertainty: &'a [f64],
}

/// For one row, how deviations spread inside the tube.
#[derive(Clone, Copy, Debug, Default)]
pub struct Gain {
    /// The most that l moves for each unit that F does.
    pub per_flow: f32,
    /// The most that rounding and the leak add to F, and that forecast error does.
    pub noise: f32,
    pub doubt: f32,
    /// The largest l in the tube.
    pub most_loss: f32,
}

/// For one bus of the mesh, how deviations move its current.
#[derive(Clone, Copy, Debug, Default)]
pub struct MeshGain {
    /// The share by which the current's deviation may differ from the flow's.
    pub turn: f32,
    /// For each unit that its e moves, and that the root's w does.
    pub per_rise: f32,
    pub per_square: f32,
    pub noise: f32,
    pub doubt: f32,
}

#[derive(Clone, Debug, Default)]
pub struct Tube {
    pub widths: Widths,
    pub gains: Vec<Gain>,
    pub mesh_gains: Vec<MeshGain>,
    /// The most that any e moves when each e moves by 1. It is below 1.
    pub mesh_contraction: f32,
    /// The most that rounding has moved any witness's squared voltages.
    pub square_noise: f32,
    /// For each slot: the most that its flow strays from a blend's, and that it differs between two
    /// points whose squared voltages differ by 1.
    strays: Vec<f32>,
    slopes: Vec<f32>,
    /// For each slot, of any squared voltage below against its own: the most that rounding has moved
    /// it, and that it differs between those two points.
    depths: Vec<[f32; 2]>,
}

impl Tube {
    /// Finds the gains, or `None` unless the equations contract within these widths.
    pub fn fit(&mut self, model: &Model, extent: Extent, widths: Widths) -> Option<()> {
        let is_above = |range: &Range| {
            range.squares[0]
                .0
                .iter()
                .all(|&low| low > 2.0 * widths.fall)
        };
        extent.ranges.iter().all(is_above).then_some(())?;
        self.widths = widths;
        self.gains.clear();
        refill(&mut self.strays, model.slots);
        refill(&mut self.slopes, model.slots);
        refill(&mut self.depths, model.slots);
        self.rows(model, extent, model.hanging);
        let terminals = self.mesh(model, extent)?;
        self.rows(model, extent, model.rows.len());
        for (flow, row) in terminals.into_iter().zip(model.rows.len()..) {
            let bounds = Bounds::new(model, extent.ranges, row, widths);
            self.gains.push(bounds.gain(flow));
        }
        self.gains.resize(model.blocks() * LANES, Gain::default());
        let [noise, contraction] = self.depths[model.top()].map(|it| it * model.round_up());
        self.square_noise = noise;
        // Maxima drop a value that isn't a number, so none may arise, here or later.
        let is_finite = self.gains.iter().all(|gain| gain.most_loss < MOST_LOSS);
        (is_finite && self.slopes[model.top()].is_finite() && contraction < 1.0).then_some(())
    }

    /// Goes on through the rows up to `end`.
    fn rows(&mut self, model: &Model, extent: Extent, end: usize) {
        let width = self.widths.fall.max(self.widths.rise);
        for (index, row) in (model.rows[..end].iter().enumerate()).skip(self.gains.len()) {
            let bounds = Bounds::new(model, extent.ranges, index, self.widths);
            let (source, slot, onto) = (row.source as usize, row.slot as usize, row.onto as usize);
            let (own, doubt) = extent.injection(model, source, self.widths);
            let rounded = row.slack * (bounds.most_flow + row.loss.size * bounds.loss);
            let noise = own + rounded * model.round_up();

            let flow = take(&mut self.strays[slot]) + (noise + doubt);
            let gain = bounds.gain(flow);
            // Its l strays by no more than its residual and gains allow, and is never negative.
            let by_gains = bounds.loss + gain.per_flow * flow + bounds.per_square() * width;
            let loss = by_gains.min(gain.most_loss.max(bounds.loss));
            self.strays[onto] += row.forward.size * flow + row.loss.size * loss;
            self.gains.push(Gain {
                noise,
                doubt,
                ..gain
            });

            let (ratio, slope) = (
                bounds.ratio(flow),
                take(&mut self.slopes[slot]) + model.leaks[source],
            );
            let loss_slope = ratio * (2.0 * slope + ratio);
            self.slopes[onto] += row.forward.size * slope + row.loss.size * loss_slope;

            let step = |flow: f32, loss: f32| row.rise.size * flow + row.bow.abs() * loss;
            let rounded =
                UNIT as f32 * (8.0 * step(bounds.most_flow, bounds.loss) + extent.highest);
            let (below, above) = (take(&mut self.depths[slot]), &mut self.depths[onto]);
            above[0] = above[0].max(below[0] + rounded);
            above[1] = above[1].max(below[1] + step(slope, loss_slope));
        }
    }

    /// Returns how far the terminals' flows stray.
    fn mesh(&mut self, model: &Model, extent: Extent) -> Option<Vec<f32>> {
        let mesh = &model.mesh;
        let buses = (0..mesh.buses.len()).map(|place| self.mesh_bus(model, extent, place));
        let buses: Vec<MeshBus> = buses.collect::<Option<_>>()?;
        let of = |value: &dyn Fn(&MeshBus) -> f32| buses.iter().map(value).collect::<Vec<f32>>();
        let largest =
            |value: &dyn Fn(&MeshBus) -> f32| mesh.largest_rise(of(value)) * model.round_up();

        let contraction = largest(&|bus| bus.rise_slope);
        (contraction < 1.0).then_some(())?;
        let rise = largest(&|bus| bus.slope) / (1.0 - contraction);
        mesh.bound(
            of(&|bus| bus.slope + bus.rise_slope * rise),
            &mut self.slopes,
        );

        let terminals = mesh.bound(of(&|bus| bus.stray), &mut self.strays);
        for &bus in &mesh.buses {
            self.strays[bus] = self.strays[bus].min(self.widths.mesh);
        }
        self.mesh_contraction = largest(&|bus| bus.gain.per_rise);
        self.mesh_gains = buses.iter().map(|bus| bus.gain).collect();
        Some(terminals)
    }

    /// Its current is F over the conjugate of 1 + e/w.
    fn mesh_bus(&self, model: &Model, extent: Extent, place: usize) -> Option<MeshBus> {
        let (bus, widths) = (model.mesh.buses[place], self.widths);
        let bounds = Bounds::new(model, extent.ranges, model.hanging + place, widths);
        let [current, rest, blended] = (extent.currents[place / LANES].each_ref())
            .map(|most| most.0[place % LANES].sqrt() * model.round_up() + UNDERFLOW);
        // The most of |e|/w, and of 1/|1 + e/w|, on the blends and in the tube.
        let ratios = [bounds.least_flow / bounds.low, bounds.ratio(widths.mesh)];
        let stretches = ratios.map(|ratio| model.round_up() / (1.0 - ratio));
        let residual = rest + current * ratios[0];

        let (own, doubt) = extent.injection(model, bus, widths);
        let rounded = (model.mesh.rounding() + 4.0 * UNIT as f32) * (current + rest)
            + 2.0 * FORMULA_ROUNDING * residual * extent.highest / bounds.low;
        let per_rise = blended * stretches[0] * stretches[1] / bounds.floor;
        let gain = MeshGain {
            turn: ratios[1] * stretches[1] + 2.0 * model.rounding,
            per_rise,
            per_square: per_rise * ratios[0],
            noise: own + rounded * model.round_up(),
            doubt,
        };
        let flow = self.strays[bus] + gain.noise + doubt;
        let feedback = per_rise * widths.mesh + gain.per_square * widths.fall.max(widths.rise);
        let rise_slope = (blended + flow) * stretches[1] * stretches[1] / bounds.floor;
        let found = MeshBus {
            gain,
            stray: (flow + residual) * stretches[1] + feedback,
            slope: (self.slopes[bus] + model.leaks[bus]) * stretches[1] + rise_slope * ratios[1],
            rise_slope,
        };
        (ratios[1] < 0.5 && found.stray + found.slope < MOST_LOSS).then_some(found)
    }

    /// What `terms` needs for one block of rows.
    #[inline(always)]
    pub fn scales<S: Simd>(&self, simd: S, range: &Range) -> Scales<S> {
        let (low, high) = (range.squares[0].load(simd), range.squares[1].load(simd));
        let one = F32::splat(simd, 1.0);
        let (most, least) = (one / low, one / high);
        Scales {
            inverse: (most + least) * 0.5,
            inverse_radius: (most - least) * 0.5 + most * FORMULA_ROUNDING,
            noise: range.loss.load(simd) * high * most * (2.0 * FORMULA_ROUNDING) + UNDERFLOW,
            per_square: range.ratio.load(simd) * low / (low - self.widths.fall) + UNDERFLOW,
        }
    }
}

/// For a block of rows.
#[derive(Clone, Copy)]
pub struct Scales<S: Simd> {
    /// An interval that holds 1/w on the blends.
    pub inverse: F32<S>,
    pub inverse_radius: F32<S>,
    /// The most that rounding the residuals adds to l.
    pub noise: F32<S>,
    /// The most that l moves for each unit that w does.
    pub per_square: F32<S>,
}

struct MeshBus {
    gain: MeshGain,
    /// The most that its current strays from a blend's.
    stray: f32,
    /// Between two points of the tube: its slope in the squared voltages, and in its own e.
    slope: f32,
    rise_slope: f32,
}

/// One row's range, rounded outwards.
#[derive(Clone, Copy)]
struct Bounds {
    loss: f32,
    /// The least w on the blends, and in the tube.
    low: f32,
    floor: f32,
    /// The largest |F|/w times the least w, and the largest |F|.
    least_flow: f32,
    most_flow: f32,
    round_up: f32,
}

impl Bounds {
    fn new(model: &Model, ranges: &[Range], row: usize, widths: Widths) -> Self {
        let (range, round_up) = (&ranges[row / LANES], model.round_up());
        let [loss, ratio, low, high] = [
            &range.loss,
            &range.ratio,
            &range.squares[0],
            &range.squares[1],
        ]
        .map(|values| values.0[row % LANES]);
        let loss = loss * round_up + UNDERFLOW * UNDERFLOW;
        Self {
            loss,
            low,
            floor: low - widths.fall,
            least_flow: ratio.sqrt() * low * round_up + UNDERFLOW,
            most_flow: (loss * high).sqrt(),
            round_up,
        }
    }

    /// The most of |F|/w in the tube, if F strays by at most `flow`.
    fn ratio(self, flow: f32) -> f32 {
        (self.least_flow + flow * self.round_up) * (self.round_up / self.floor)
    }

    /// As in [`Scales`].
    fn per_square(self) -> f32 {
        self.least_flow * self.least_flow / (self.low * self.floor)
    }

    fn gain(self, flow: f32) -> Gain {
        let root = (self.loss * self.low).sqrt() + flow * self.round_up;
        Gain {
            per_flow: self.ratio(flow) + self.ratio(0.0),
            most_loss: root * root * (self.round_up / self.floor),
            ..Gain::default()
        }
    }
}

impl Extent<'_> {
    /// How far a bus's injection may be off by rounding and its leak, and by forecast error.
    fn injection(&self, model: &Model, bus: usize, widths: Widths) -> (f32, f32) {
        let own = self.rounding[bus] + model.leaks[bus] * (self.highest + widths.rise);
        let doubt = self
            .uncertainty
            .get(bus)
            .map_or(0.0, |&radius| radius as f32);
        (own * model.round_up(), doubt * model.round_up())
    }
}
