//! A tube round the blends of the witnesses, and how steep the power flow can be inside it.
//!
//! Suppose that squared voltages, and the mesh's e, stay within some [`Widths`] of their blends. One
//! sweep on magnitudes then bounds how far each flow can stray. That gives the *gains*, the slopes
//! of the nonlinear equations from a blend to any point of the tube. The same sweep shows that the
//! equations contract between any two such points. Whether the widths hold is seen afterwards.

use std::mem::take;

use super::block::{Block, Range};
use super::gauge::Gauge;
use super::model::{FORMULA_ROUNDING, Model};
use super::replay::MeshStates;
use super::row::{Row, TOP};
use super::scene::Scene;
use super::sweep::UNIT;
use super::tile::{LANES, refill};
use crate::lanes::F32s;

/// More than any square or root loses when it underflows.
pub const UNDERFLOW: f32 = 1e-15;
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
    pub mesh_gains: Vec<MeshGain>,
    /// The most that any e moves when each e moves by 1. It is below 1.
    pub mesh_contraction: f32,
    /// Whether every row so far has finite gains. Maxima drop a value that isn't a number, so none
    /// may arise.
    is_finite: bool,
    /// For each slot: the most that its flow strays from a blend's, and that it differs between two
    /// points whose squared voltages differ by 1.
    strays: Vec<f32>,
    slopes: Vec<f32>,
    /// For each slot, of any squared voltage below against its own: the most that rounding has moved
    /// it, and that it differs between those two points.
    depths: Vec<[f32; 2]>,
}

impl Tube {
    /// Starts a sweep. `None` if the tube would come too near a voltage of zero.
    pub fn begin(&mut self, scene: Scene, widths: Widths) -> Option<()> {
        (self.widths, self.is_finite) = (widths, true);
        refill(&mut self.strays, scene.model.slots);
        refill(&mut self.slopes, scene.model.slots);
        refill(&mut self.depths, scene.model.slots);
        (scene.witnesses.squares[0] > 2.0 * widths.fall).then_some(())
    }

    /// Ends the sweep with the most that rounding has moved any witness's squared voltages. `None`
    /// unless the equations contract.
    pub fn finish(&self, model: &Model) -> Option<f32> {
        let [noise, contraction] = self.depths[TOP].map(|it| it * model.round_up());
        (self.is_finite && self.slopes[TOP].is_finite() && contraction < 1.0).then_some(noise)
    }

    /// Goes on through a block of rows, and leaves their gains in it.
    pub fn rows(&mut self, scene: Scene, rows: &[Row], block: &mut Block) {
        let (model, width) = (scene.model, self.widths.fall.max(self.widths.rise));
        for (line, row) in rows.iter().enumerate() {
            let bounds = Bounds::of_line(model, &block.range, line, self.widths);
            let (source, slot, onto) = (row.source as usize, row.slot as usize, row.onto as usize);
            let (own, doubt) = self.injection(scene, source);
            // Its l and the coefficient on that are rounded too.
            let lost = row.loss.size * bounds.loss;
            let rounded = row.slack * (bounds.most_flow + lost) + 8.0 * UNIT as f32 * lost;
            let noise = own + rounded * model.round_up();

            let flow = take(&mut self.strays[slot]) + (noise + doubt);
            let gain = bounds.gain(flow);
            // Its l strays by no more than its residual and gains allow, and is never negative.
            let by_gains = bounds.loss + gain.per_flow * flow + bounds.per_square() * width;
            let loss = by_gains.min(gain.most_loss.max(bounds.loss));
            self.strays[onto] += row.passes * flow + row.loss.size * loss;
            self.is_finite &= gain.most_loss < MOST_LOSS;
            block.gains[line] = Gain {
                noise,
                doubt,
                ..gain
            };

            let slope = take(&mut self.slopes[slot]) + model.sources[source].leak;
            let ratio = bounds.ratio(flow);
            let loss_slope = ratio * (2.0 * slope + ratio);
            self.slopes[onto] += row.passes * slope + row.loss.size * loss_slope;

            let step = |flow: f32, loss: f32| row.rise.size * flow + row.bow_size * loss;
            let steps = 12.0 * step(bounds.most_flow, bounds.loss);
            let rounded = UNIT as f32 * (steps + scene.witnesses.squares[1]);
            let (below, above) = (take(&mut self.depths[slot]), &mut self.depths[onto]);
            above[0] = above[0].max(below[0] + rounded);
            above[1] = above[1].max(below[1] + step(slope, loss_slope));
        }
    }

    /// Finds the gains in a block of the mesh's terminals, given how far each one's flow strays.
    pub fn terminals(
        &mut self,
        model: &Model,
        strays: impl Iterator<Item = f32>,
        block: &mut Block,
    ) {
        for (line, flow) in strays.enumerate() {
            block.gains[line] = Bounds::of_line(model, &block.range, line, self.widths).gain(flow);
            self.is_finite &= block.gains[line].most_loss < MOST_LOSS;
        }
    }

    /// The largest l in the tube, of a row whose witnesses have at most `loss`.
    pub fn most_loss(&self, scene: Scene, loss: f32, stray: f32) -> f32 {
        let [low, high] = scene.witnesses.squares;
        let bounds = Bounds::new(scene.model, [loss, loss / low, low, high], self.widths);
        bounds.gain(stray).most_loss
    }

    /// Whether a current may reach its limit anywhere in the tube, given its row's largest l there.
    #[inline(always)]
    pub fn could_bind(&self, scene: Scene, gauge: &Gauge, most_loss: f32) -> bool {
        let idle = gauge.per_square * (scene.witnesses.squares[1] + self.widths.rise);
        let is_clear = ((gauge.per_loss * most_loss).sqrt() + idle.sqrt()).powi(2) < gauge.bound;
        !is_clear
    }

    /// How far a bus's injection may be off by rounding and its leak, and by forecast error.
    #[inline(always)]
    fn injection(&self, scene: Scene, bus: usize) -> (f32, f32) {
        let (source, round_up) = (scene.model.sources[bus], scene.model.round_up());
        let leaked = source.leak * (scene.witnesses.squares[1] + self.widths.rise);
        let own = scene.witnesses.injections.rounding[bus] + leaked;
        let doubt = scene
            .period
            .uncertainty
            .get(bus)
            .map_or(0.0, |&radius| radius as f32);
        (own * round_up, doubt * source.twist.size * round_up)
    }

    /// Goes on through the mesh, given its buses' blocks. Returns how far its terminals' flows stray.
    pub fn mesh(
        &mut self,
        scene: Scene,
        blocks: &[Block],
        states: &[MeshStates],
    ) -> Option<Vec<f32>> {
        let (model, mesh) = (scene.model, &scene.model.mesh);
        let bus = |place: usize| {
            let (range, currents) = (&blocks[place / LANES].range, &states[place / LANES].most);
            self.mesh_bus(scene, place, range, currents)
        };
        let buses = (0..mesh.buses.len()).map(bus);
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
    fn mesh_bus(
        &self,
        scene: Scene,
        place: usize,
        range: &Range,
        currents: &[F32s; 3],
    ) -> Option<MeshBus> {
        let (model, widths) = (scene.model, self.widths);
        let bus = model.mesh.buses[place];
        let bounds = Bounds::of_line(model, range, place % LANES, widths);
        let [current, rest, blended] = (currents.each_ref())
            .map(|most| most.0[place % LANES].sqrt() * model.round_up() + UNDERFLOW);
        // The most of |e|/w, and of 1/|1 + e/w|, on the blends and in the tube.
        let ratios = [bounds.least_flow / bounds.low, bounds.ratio(widths.mesh)];
        let stretches = ratios.map(|ratio| model.round_up() / (1.0 - ratio));
        let residual = rest + current * ratios[0];

        let (own, doubt) = self.injection(scene, bus);
        let rounded = (model.mesh.rounding() + 4.0 * UNIT as f32) * (current + rest)
            + 2.0 * FORMULA_ROUNDING * residual * scene.witnesses.squares[1] / bounds.low;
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
            slope: (self.slopes[bus] + model.sources[bus].leak) * stretches[1]
                + rise_slope * ratios[1],
            rise_slope,
        };
        (ratios[1] < 0.5 && found.stray + found.slope < MOST_LOSS).then_some(found)
    }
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
    #[inline(always)]
    fn of_line(model: &Model, range: &Range, line: usize, widths: Widths) -> Self {
        let Range {
            loss,
            ratio,
            squares: [low, high],
            ..
        } = range;
        Self::new(
            model,
            [loss.0[line], ratio.0[line], low.0[line], high.0[line]],
            widths,
        )
    }

    #[inline(always)]
    fn new(model: &Model, [loss, ratio, low, high]: [f32; 4], widths: Widths) -> Self {
        let round_up = model.round_up();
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

    /// The most that l moves for each unit that w does.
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
