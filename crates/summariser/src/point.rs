//! Writes dispatches down as witnesses.

use std::sync::Arc;

use certificate::outer::Hint;
use certificate::{Role, Stage, Witness};
use grid::lanes::C32s;
use grid::{Complex, Day};
use tracer::Outputs;

/// The steps between positions: 248 to a range, and for large devices 1,984.
const STEPS: [f32; 2] = [256.0, 32.0];
/// A device is large if it has this share of all devices' range.
const LARGE_SHARE: f64 = 0.004;

/// A witness, and what is known of it before the proof.
#[derive(Clone, Debug)]
pub struct Point {
    pub witness: Witness,
    /// In MVA, without the nudge.
    pub exchange: Complex,
    pub hint: Option<Hint>,
    /// How far in Q to move it while rings are joined, where their own sides may cross.
    pub aside: f64,
}

impl Point {
    /// Takes the positions for one end of the band or both.
    pub fn new(role: Role, ends: impl Into<Arc<[Vec<i16>]>>, exchange: Complex) -> Self {
        let (ends, nudge) = (ends.into(), [0.0; 2]);
        Self {
            witness: Witness { role, ends, nudge },
            exchange,
            hint: None,
            aside: 0.0,
        }
    }

    /// A pole that moves no class, from a point that uses no energy.
    pub fn as_idle_pole(&self) -> Self {
        let role = Role::Pole(Default::default());
        Self::new(role, self.witness.ends.clone(), self.exchange)
    }
}

/// Turns one period's outputs into positions.
pub struct Scribe<'a> {
    pub stage: Stage<'a>,
    steps: &'a [f32],
    base_mva: f64,
}

impl<'a> Scribe<'a> {
    pub fn new(day: &Day, stage: Stage<'a>, steps: &'a [f32]) -> Self {
        Self {
            stage,
            steps,
            base_mva: day.network.base_mva,
        }
    }

    pub fn positions(&mut self, role: Role, outputs: &[[f32; 2]]) -> Vec<i16> {
        self.stage.ranges(role).encode(outputs, self.steps)
    }

    /// The same to the last bit, for where the usual steps would be too wide.
    pub fn exact_positions(&mut self, role: Role, outputs: &[[f32; 2]]) -> Vec<i16> {
        (self.stage.ranges(role)).encode(outputs, &vec![1.0; outputs.len()])
    }

    /// The positions in each lane of a trace, under that lane's role.
    pub fn positions_in_lanes(&mut self, roles: &[Role], outputs: Outputs) -> Vec<Vec<i16>> {
        let read = |first, room: &mut [C32s]| outputs.read(first, room);
        self.stage.decoder().encode_lanes(roles, self.steps, &read)
    }

    /// For a witness that has [those](Self::positions_in_lanes) in place of its outputs.
    pub fn placed(&self, role: Role, traced: tracer::Witness<Vec<i16>>) -> Point {
        let [p, q] = traced.exchange;
        let ends: Arc<_> = traced.ends.into_iter().map(|end| end.outputs).collect();
        Point::new(role, ends, Complex::new(p, q) * self.base_mva)
    }

    pub fn point(&mut self, role: Role, traced: &tracer::Witness) -> Point {
        self.written(role, traced, Self::positions)
    }

    pub fn exact_point(&mut self, role: Role, traced: &tracer::Witness) -> Point {
        self.written(role, traced, Self::exact_positions)
    }

    fn written(
        &mut self,
        role: Role,
        traced: &tracer::Witness,
        positions: impl Fn(&mut Self, Role, &[[f32; 2]]) -> Vec<i16>,
    ) -> Point {
        let [p, q] = traced.exchange;
        let ends = traced.ends.iter();
        let ends: Arc<_> = ends
            .map(|end| positions(self, role, &end.outputs))
            .collect();
        Point::new(role, ends, Complex::new(p, q) * self.base_mva)
    }
}

/// Each device's step between positions. Small devices' rounding errors average out.
pub fn steps(day: &Day) -> Vec<f32> {
    let mut sizes = vec![0.0; day.devices.len()];
    for period in (0..day.periods)
        .step_by(8)
        .map(|period| day.period_on_forecast(period))
    {
        for (index, (size, device)) in sizes.iter_mut().zip(&day.devices).enumerate() {
            *size = (period.p_max[index] - period.p_min[index])
                .max(device.q_max - device.q_min)
                .max(*size);
        }
    }
    let large = LARGE_SHARE * sizes.iter().sum::<f64>();
    sizes
        .iter()
        .map(|&size| if size > large { STEPS[1] } else { STEPS[0] })
        .collect()
}
