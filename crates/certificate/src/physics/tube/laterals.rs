//! The tube in a lateral. Its gains are magnitudes, and serve between any two states.

use grid::lanes::dispatch;

use super::gain::{Bounds, TREE_RISE};
use super::steady::{Doubt, Doubts, Scene, WHOLE};
use super::watch::{Inside, Place, Relief, Watched, Watchlist};
use crate::physics::lanes::{UNIT, greater, refill};
use crate::physics::model::{Lateral, Line, places};
use crate::physics::terms::per_loss;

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
    pub doubts: Doubts,
    pub doubt_steps: [[f32; 2]; 2],
    /// The most that the flow that it passes on strays from a blend's.
    pub stray: f32,
}

/// A row's own bus's noise and doubts, and then what its children bring.
#[derive(Clone, Copy, Debug, Default)]
pub struct Below {
    noise: f32,
    own: Doubts,
    stray: f32,
    /// The greatest sum of |z γ| on the way up.
    feedback: f32,
    /// The sums of |z| times the greatest l of a witness, and times η.
    losses: [f32; 2],
    doubts: Doubts,
    doubt_steps: [[f32; 2]; 2],
    /// The part of the first of those steps that is its own branch's. In the end it has all above it too.
    falls: [f32; 2],
}

/// Finds the gains of the lateral that the witnesses have just solved, and watches its ratings.
#[inline(never)]
pub fn fit(
    (scene, fall): (Scene, f32),
    index: usize,
    below: &mut Vec<Below>,
    watchlist: &mut Watchlist,
) -> LateralGain {
    let (model, round_up, range) = (scene.model, scene.model.round_up(), &scene.witnesses.range);
    let (lateral, mut gain) = (&model.laterals[index], LateralGain::default());
    let idle = Bounds::new(range.squares, fall, round_up);
    // |u|² is l/w.
    let per_current = range.squares[0].sqrt().recip();
    // Its buses are far apart in memory. With nothing between, the reads overlap.
    let own = |line: &Line| Below {
        noise: scene.noise(line.bus as usize),
        own: scene.doubts(line.bus as usize),
        ..Below::default()
    };
    refill(below, 1);
    below.extend(model.lines[lateral.rows.clone()].iter().map(own));
    let first = watchlist.len();
    let rows = model.lateral_rows[lateral.rows.clone()].iter();
    for (place, (row, line)) in rows
        .zip(&model.lines[lateral.rows.clone()])
        .enumerate()
        .rev()
    {
        let (current, mut own) = (range.currents[place], below[1 + place]);
        let bounds = idle.with_flow(current * per_current, current);
        let noise = scene.row_noise(row, bounds, own.noise);
        let doubts = own.own;
        for (sum, doubt) in own.doubts.iter_mut().zip(doubts) {
            sum.shortfall += doubt.shortfall;
            sum.radius += doubt.radius;
        }
        let stray = own.stray + noise + doubts[WHOLE].most();
        let (ratio, loss) = (bounds.most_ratio(stray), bounds.most_current(stray).powi(2));

        if bounds.could_bind(row.screen, stray) {
            for &rating in &model.ratings[places(&row.ratings)] {
                let watched = Watched {
                    rating,
                    place: Place::Lateral(Inside {
                        row: 1 + place,
                        most_loss: own.losses[0]
                            * round_up
                            * dispatch!(simd => per_loss(simd, range)),
                        per_square: own.losses[1] * round_up,
                        doubts: own.doubts,
                    }),
                    node: model.rows.len() + index,
                    bounds,
                    stray: stray * round_up,
                    relief: Relief {
                        shortfalls: own.doubts.map(|it| it.shortfall),
                        resistance: row.resistance,
                        spared: [0.0; 2],
                    },
                };
                let batches = 0..scene.witnesses.batches();
                watchlist.push(
                    watched,
                    batches.map(|it| scene.witnesses.lateral.state(place, it)),
                );
            }
        }

        for (sum, weight) in gain
            .per_square
            .iter_mut()
            .zip([line.z().re, line.z().im, line.rise])
        {
            *sum += weight * ratio * ratio;
        }
        gain.noise[0] += noise + row.z.size * bounds.loss_noise();
        let above = &mut below[usize::from(line.parent)];
        above.stray += stray + row.z.size * loss;
        above.losses[0] += own.losses[0] + row.z.size * bounds.loss();
        above.losses[1] += own.losses[1] + row.z.size * ratio * ratio;
        above.feedback = greater(above.feedback, own.feedback + 2.0 * ratio * row.z.size);
        if scene.has_doubt() {
            for (kind, doubt) in own.doubts.into_iter().enumerate() {
                let lost = 2.0 * ratio * doubt.most() * row.z.size;
                let rise = row.z.size * (2.0 * doubt.radius + lost);
                let steps = [rise + 2.0 * row.z.parts[0] * doubt.shortfall, rise];
                let (most, below) = (&mut above.doubt_steps[kind], own.doubt_steps[kind]);
                *most = [0, 1].map(|way| greater(most[way], below[way] + steps[way]));
                above.doubts[kind].shortfall += doubt.shortfall;
                above.doubts[kind].radius += doubt.radius + lost;
                own.falls[kind] = steps[0];
            }
            below[1 + place].falls = own.falls;
        }
    }
    if scene.has_doubt() && first < watchlist.len() {
        let lines = &model.lines[lateral.rows.clone()];
        spare(lines, below, &mut watchlist.ratings[first..]);
    }
    // No V is above the blend of the states' w |u - c|², so an idle lateral needs no terms.
    if lateral.is_idle() {
        gain.noise[0] += range.scatter * range.squares[1];
    }
    gain.finish(lateral, below[0], range.squares[1], round_up);
    gain
}

/// A lateral's node has the fall of its worst bus, which may be far beyond a rating's own.
fn spare(lines: &[Line], below: &mut [Below], ratings: &mut [Watched]) {
    for (place, line) in lines.iter().enumerate() {
        let (above, own) = (
            below[usize::from(line.parent)].falls,
            &mut below[1 + place].falls,
        );
        *own = [own[0] + above[0], own[1] + above[1]];
    }
    for watched in ratings {
        if let Place::Lateral(Inside { row, .. }) = watched.place {
            let spared =
                |kind: usize| below[0].doubt_steps[kind][0] - 1.001 * below[row].falls[kind];
            watched.relief.spared = [spared(0).max(0.0), spared(1).max(0.0)];
        }
    }
}

impl LateralGain {
    fn finish(&mut self, lateral: &Lateral, top: Below, highest: f32, round_up: f32) {
        // A product of factors 1 + |z γ| is at most this. If there is no bound, it is infinite.
        self.growth = round_up / (1.0 - top.feedback * round_up).max(0.0);
        self.backlash = (self.growth - 1.0 - lateral.alignment).max(0.0) * round_up;
        self.per_square = self.per_square.map(|sum| sum * round_up);
        let flow = self.noise[0] * self.growth * round_up;
        let summed = lateral.rows.len() as f32 + 4.0 + 16.0 * top.feedback;
        self.noise = [
            flow,
            2.0 * lateral.depth * flow + summed * UNIT as f32 * (highest + TREE_RISE),
        ];
        self.doubts = top.doubts.map(|doubt| Doubt {
            radius: doubt.radius * round_up,
            ..doubt
        });
        self.doubt_steps = (top.doubt_steps).map(|steps| steps.map(|step| step * round_up));
        self.stray = top.stray * round_up;
    }
}
