//! How far the regulators' dead bands, and forecast error, move the exchange.
//!
//! A blend's solutions with and without either are two states of the tube. One sweep bounds how far their
//! squared voltages are apart. A second takes each node's own bound, since those near the interface hardly move.

use grid::lanes::F32s;

use super::sources::{DOUBT, NOISE, PLAY, Sources, only};
use super::sum::Span;
use super::{Deviations, Follower, MOST_SWEEPS, ways};
use crate::physics::model::Model;
use crate::physics::tube::Tube;

impl Follower {
    /// Per unit. It means nothing unless [`Self::begin`] then finds that the equations contract.
    pub fn play(&mut self, model: &Model, tube: &Tube) -> f32 {
        if !model.day.network.has_play() {
            return 0.0;
        }
        self.between(model, tube, PLAY);
        let (centre, radius) = self.found.top.lane(PLAY);
        (centre.l1_norm() + radius) * model.round_up()
    }

    /// A sharper [`Self::drift`], once the tube holds.
    pub fn miss(&mut self, model: &Model, tube: &Tube) -> [[f32; 2]; 2] {
        match self.between(model, tube, DOUBT) {
            true => ways(&self.found, 0.0, model.round_up()),
            false => self.drift,
        }
    }

    /// Leaves what one lane's source does in [`Self::found`]. Returns whether the equations contract.
    fn between(&mut self, model: &Model, tube: &Tube, lane: usize) -> bool {
        // Two solutions have no misfit between them, and the last proof's must not change this one's bits.
        self.sweeper.responses.misfit = 0.0;
        let mut sweep = |given: &[Span], found: &mut Deviations| {
            let sources = Sources {
                model,
                tube,
                kind: 1,
                group: None,
                given: Some(given),
                reads_currents: false,
                reads_doubts: lane == DOUBT,
                top: Span::default(),
            };
            self.sweeper.run(&sources, found);
        };
        let (found, round_up) = (&mut self.found, model.round_up());
        self.given.clear();
        self.given.resize(model.nodes(), [only(NOISE); 2]);
        sweep(&self.given, found);
        let most = |span: &Span, lane: usize| span[0].0[lane].max(span[1].0[lane]) * round_up;
        let contraction = most(&found.reach, NOISE);
        let apart = most(&found.reach, lane) / (1.0 - contraction);
        for _ in 0..if tube.couplings.reaches_a_mesh {
            MOST_SWEEPS
        } else {
            1
        } {
            for (given, found) in self.given.iter_mut().zip(&found.voltages) {
                let mut lanes = F32s::ZERO;
                lanes.0[lane] = (most(found, lane) + apart * most(found, NOISE)) * round_up;
                *given = [lanes; 2];
            }
            sweep(&self.given, found);
        }
        contraction < 1.0
    }
}
