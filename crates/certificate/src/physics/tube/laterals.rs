//! The tube in a bundle of laterals. Their gains are magnitudes, and serve between any two states.

use super::gain::{Bounds, RISE};
use super::steady::{Doubt, Scene};
use super::watch::{Place, Watched, Watchlist};
use crate::physics::lanes::{LANES, UNIT, refill};
use crate::physics::model::{Lateral, places};
use crate::physics::terms::BundleRange;

#[derive(Clone, Copy, Debug, Default)]
pub struct LateralGain {
    /// The most that its branches multiply a change of loss by, on the way up.
    pub growth: f32,
    /// The most that a squared voltage moves the other way, as a share of a term's third sum.
    pub backlash: f32,
    /// The three sums of its weights times η.
    pub per_square: [f32; 3],
    /// The most that rounding adds to any of its flows, and to any of its squared voltages.
    pub noise: [f32; 2],
    /// What forecast error adds to the flow that it passes on, and the most that a squared voltage
    /// in it then falls, and rises.
    pub doubt: Doubt,
    pub doubt_steps: [f32; 2],
    /// The most that the flow that it passes on strays from a blend's.
    pub stray: f32,
}

/// What a row's children bring.
#[derive(Clone, Copy, Debug, Default)]
pub struct Below {
    stray: f32,
    /// The greatest sum of |z γ| on the way up.
    feedback: f32,
    doubt: Doubt,
    doubt_steps: [f32; 2],
}

/// Finds the gains of the bundle that the witnesses have just solved, and watches its ratings.
pub fn fit(
    (scene, fall): (Scene, f32),
    (index, range): (usize, &BundleRange),
    below: &mut Vec<Below>,
    watchlist: &mut Watchlist,
) -> impl Iterator<Item = LateralGain> + use<> {
    let (model, round_up) = (scene.model, scene.model.round_up());
    let (bundle, mut gains) = (&model.bundles[index], [LateralGain::default(); LANES]);
    refill(below, bundle.rows.len());
    for ((own_place, gain), lateral) in gains.iter_mut().enumerate().zip(bundle.laterals.clone()) {
        let squares = range.squares.each_ref().map(|it| it.0[own_place]);
        let idle = Bounds::new(squares, fall, round_up);
        for place in bundle.places(own_place, model.laterals[lateral].rows).rev() {
            let (block, lane) = (place / LANES - 1, place % LANES);
            let (row, mut own) = (&bundle.rows[place], below[place]);
            let bounds = idle.with_flow(range.rows[block][0].0[lane], range.rows[block][1].0[lane]);
            let noise = scene.row_noise(row, bounds);
            let doubt = scene.doubt(row.bus as usize);
            own.doubt.shortfall += doubt.shortfall;
            own.doubt.radius += doubt.radius;
            let stray = own.stray + noise + doubt.most();
            let (ratio, loss) = (bounds.most_ratio(stray), bounds.most_current(stray).powi(2));

            if bounds.could_bind(row.screen, stray) {
                for &rating in &model.ratings[places(&row.ratings)] {
                    let watched = Watched {
                        rating,
                        place: Place::Lateral {
                            most_loss: own.stray * range.per_loss.0[own_place],
                            doubt: own.doubt,
                        },
                        node: model.rows.len() + lateral,
                        bounds,
                        stray: stray * round_up,
                    };
                    let batches = 0..scene.witnesses.batches();
                    watchlist.push(
                        watched,
                        batches.map(|it| scene.witnesses.bundle.state(place, it)),
                    );
                }
            }

            for (sum, weights) in gain.per_square.iter_mut().zip(&bundle.weights[block]) {
                *sum += weights.0[lane] * ratio * ratio;
            }
            gain.noise[0] += noise + row.z.size * bounds.loss_noise();
            let above = &mut below[row.parent as usize];
            above.stray += stray + row.z.size * loss;
            above.feedback = above.feedback.max(own.feedback + 2.0 * ratio * row.z.size);
            if scene.has_doubt() {
                let lost = 2.0 * ratio * own.doubt.most() * row.z.size;
                let rise = row.z.size * (2.0 * own.doubt.radius + lost);
                let steps = [rise + 2.0 * row.z.parts[0] * own.doubt.shortfall, rise];
                above.doubt_steps =
                    [0, 1].map(|way| above.doubt_steps[way].max(own.doubt_steps[way] + steps[way]));
                above.doubt.shortfall += own.doubt.shortfall;
                above.doubt.radius += own.doubt.radius + lost;
            }
        }
        gain.finish(
            &model.laterals[lateral],
            below[own_place],
            squares[1],
            round_up,
        );
    }
    gains.into_iter().take(bundle.laterals.len())
}

impl LateralGain {
    fn finish(&mut self, lateral: &Lateral, top: Below, highest: f32, round_up: f32) {
        // A product of factors 1 + |z γ| is at most this. If there is no bound, it is infinite.
        self.growth = round_up / (1.0 - top.feedback * round_up).max(0.0);
        self.backlash = (self.growth - 1.0 - lateral.alignment).max(0.0) * round_up;
        self.per_square = self.per_square.map(|sum| sum * round_up);
        let flow = self.noise[0] * self.growth * round_up;
        let summed = lateral.rows as f32 + 4.0 + 16.0 * top.feedback;
        self.noise = [
            flow,
            2.0 * lateral.depth * flow + summed * UNIT as f32 * (highest + RISE),
        ];
        self.doubt = Doubt {
            radius: top.doubt.radius * round_up,
            ..top.doubt
        };
        self.doubt_steps = top.doubt_steps.map(|step| step * round_up);
        self.stray = top.stray * round_up;
    }
}
