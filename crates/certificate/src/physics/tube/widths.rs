//! How far the tube reaches from a blend. Any widths are sound, since they are checked afterwards.

use super::foresight::doubted_fall;
use super::most_rise;
use super::steady::{Scene, WHOLE};
use crate::physics::model::{Mesh, Model};

/// A tube that proves too narrow is tried again at up to this many times the width that it called for.
const WIDENING: f32 = 1.3;
/// The wider tube has greater gains, so the widths that held get this many times what they called for.
const SPARE: f32 = 1.15;
/// Deviations fill a tube if they fall by this share of its width, and by far more than any guess at a tree's.
const FILLED: f32 = 0.8;
const DEEP_FALL: f32 = 0.15;
/// A mesh's widths in e and in its squared voltages, for each unit that forecast error moves an e at first: a
/// constant, and a factor on (e/w)². They are fitted to street grids.
const DOUBTED: [[f32; 2]; 2] = [[2.5, 220.0], [4.0, 480.0]];

#[derive(Clone, Debug, Default)]
pub struct Widths {
    /// Below, in any squared voltage.
    pub fall: f32,
    /// Above, in one that an injection follows.
    pub rise: f32,
    /// For each mesh: in any e, and below in its root's squared voltage.
    pub meshes: Vec<[f32; 2]>,
}

impl Widths {
    /// Few networks need a wider tube, and a narrower one would gain little. From a narrow start,
    /// [`Self::hold`] grows them no further than they need.
    pub fn guess(
        scene @ Scene {
            model,
            period,
            witnesses,
        }: Scene,
        is_narrow: bool,
    ) -> Self {
        let error = model.day.forecast_error;
        let may_lack = (period.shortfall.iter()).any(|&lack| lack > 0.0);
        let doubt = (error.load + if may_lack { error.solar } else { 0.0 }) as f32;
        // In a tree, less loss hardly lowers any voltage. In a mesh it moves e by about (e/w)².
        let plays = model.held.iter().filter_map(|it| model.rows[it.0].play);
        let in_trees = match doubt > 0.0 && !is_narrow {
            true => foreseen(doubted_fall(scene)).max(0.01 + 0.2 * doubt),
            false => 0.01 + 0.2 * doubt,
        };
        let in_trees = in_trees + WIDENING * plays.fold(0.0, f32::max);
        // Blends pass the knees of curves, either way.
        let feedback = period
            .responses
            .first()
            .filter(|_| !is_narrow)
            .map_or(0.0, |it| it.feedback as f32);
        let in_trees = in_trees + (0.3 * feedback).min(0.12);
        let mut widths = Self {
            fall: in_trees,
            rise: in_trees + (0.06 + 0.2 * feedback).min(0.2),
            meshes: Vec::new(),
        };
        // Any mesh that another hangs from comes before it.
        for mesh in &model.meshes {
            // A ring's bound on its e has no sign.
            let (ratio, slope) = (
                witnesses.mesh_ratio(mesh),
                if mesh.ring.is_some() { 12.0 } else { 2.5 },
            );
            // Plants that may lack much also set the witnesses far apart, and both count for more under load.
            let doubted = if doubt > 0.0 {
                doubted(scene, mesh)
            } else {
                0.0
            };
            let [moved, fall] =
                DOUBTED.map(|[own, loaded]| doubted * (own + loaded * ratio * ratio));
            widths.meshes.push([
                1e-3 + 0.08 * feedback.min(0.5) + moved.max(ratio * (0.1 + doubt + slope * ratio)),
                widths.fall,
            ]);
            widths.fall = widths.fall.max(fall).max(in_trees + 3.0 * ratio * ratio);
        }
        if is_narrow { widths.narrowed() } else { widths }
    }

    fn narrowed(mut self) -> Self {
        for width in
            (self.meshes.as_flattened_mut().iter_mut()).chain([&mut self.fall, &mut self.rise])
        {
            *width *= 0.1;
        }
        self
    }

    /// Whether the deviations that were `found` leave a narrower tube no chance.
    pub fn is_filled_by(&self, found: &Self) -> bool {
        found.fall > FILLED * self.fall && found.fall > DEEP_FALL
    }

    /// Of the deviations that were found. Below its greatest, a rise matters only to responses.
    pub fn if_any_tube_could_hold(self, model: &Model) -> Option<Self> {
        let rise = if model.responders.is_empty() {
            0.0
        } else {
            self.rise
        };
        (self.rise < most_rise(model)).then_some(Self { rise, ..self })
    }

    pub fn meet(&mut self, other: &Self) {
        (self.fall, self.rise) = (self.fall.min(other.fall), self.rise.min(other.rise));
        for (own, other) in
            (self.meshes.as_flattened_mut().iter_mut()).zip(other.meshes.as_flattened())
        {
            *own = own.min(*other);
        }
    }

    /// Whether they hold the deviations that were `found`. If not, they grow to.
    pub fn hold(&mut self, found: &Self) -> bool {
        let found = || {
            found
                .meshes
                .as_flattened()
                .iter()
                .chain([&found.fall, &found.rise])
        };
        let own = self
            .meshes
            .as_flattened()
            .iter()
            .chain([&self.fall, &self.rise]);
        if own.zip(found()).all(|(own, found)| found < own) {
            return true;
        }
        for (own, found) in (self
            .meshes
            .as_flattened_mut()
            .iter_mut()
            .chain([&mut self.fall, &mut self.rise]))
        .zip(found())
        {
            *own = own.max(found * (found / *own * SPARE).clamp(SPARE, WIDENING));
        }
        false
    }
}

/// A width that holds a `fall` which left out the losses. Those add a quarter to it, and over half on the weak feeders that
/// fall furthest. A width that proves too narrow costs a whole second proof.
fn foreseen(fall: f32) -> f32 {
    0.004 + (1.55 + 5.0 * fall) * fall
}

/// About the most that forecast error at a mesh's own buses moves any e, with no feedback.
fn doubted(scene: Scene, mesh: &Mesh) -> f32 {
    let rows = scene.model.rows[mesh.rows.clone()].iter();
    let doubts = rows.map(|row| scene.doubts(row.bus as usize)[WHOLE].most());
    mesh.moved_by(doubts).into_iter().fold(0.0, f32::max)
}
