//! The tube in a lateral. Its gains are magnitudes, and serve between any two states.

use std::array::from_fn;

use grid::lanes::Simd;

use super::gain::{Bounds, TREE_RISE};
use super::steady::{Doubt, Doubts, Scene, WHOLE};
use super::watch::{Inside, Place, Relief, Watched, Watchlist};
use crate::physics::lanes::{self, UNIT, greater, refill};
use crate::physics::model::{Lateral, Line, places};
use crate::physics::terms::per_loss;

/// Leaves far more of a loss than rounding takes.
const SLIM_SHARE: f32 = 0.99;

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
    /// How much less than its radius that flow's parts move under the whole error, since a change of loss lies along z.
    pub slimmer: [f32; 2],
    /// The most that the flow that it passes on strays from a blend's.
    pub stray: f32,
}

/// What a row's children bring. Its parts are laid out to share vectors.
#[derive(Clone, Copy, Debug, Default)]
struct Below {
    /// Their stray, and the sums of |z| times the greatest l of a witness, and times η.
    sums: [f32; 3],
    /// The greatest sum of |z γ| on the way up.
    feedback: f32,
    doubts: Doubts,
    doubt_steps: [[f32; 2]; 2],
}

impl Below {
    #[inline(always)]
    fn join(&mut self, other: &Self) {
        self.sums = from_fn(|it| self.sums[it] + other.sums[it]);
        self.feedback = greater(self.feedback, other.feedback);
        self.doubt(other.doubts);
        let steps = self.doubt_steps.as_flattened_mut();
        for (most, &own) in steps.iter_mut().zip(other.doubt_steps.as_flattened()) {
            *most = greater(*most, own);
        }
    }

    #[inline(always)]
    fn doubt(&mut self, doubts: Doubts) {
        for (sum, doubt) in self.doubts.iter_mut().zip(doubts) {
            sum.shortfall += doubt.shortfall;
            sum.surplus += doubt.surplus;
            sum.radius += doubt.radius;
        }
    }
}

/// A row's own bus's noise and doubts.
#[derive(Clone, Copy, Debug, Default)]
struct Own {
    noise: f32,
    doubts: Doubts,
    /// How far forecast error lowers its w across its own branch. In the end it has all above it too.
    falls: [f32; 2],
}

/// Working space.
#[derive(Clone, Debug, Default)]
pub struct Space {
    /// For the bus above, and each row.
    rows: Vec<Own>,
    /// The slots of the chains' running sums.
    slots: Vec<Below>,
}

/// Finds the gains of the lateral that the witnesses have just solved, and watches its ratings.
#[inline(always)]
pub fn fit<S: Simd>(
    simd: S,
    (scene, fall): (Scene, f32),
    index: usize,
    Space { rows, slots }: &mut Space,
    watchlist: &mut Watchlist,
) -> LateralGain {
    let (model, round_up, range) = (scene.model, scene.model.round_up(), &scene.witnesses.range);
    let (lateral, mut gain) = (&model.laterals[index], LateralGain::default());
    let lines = &model.lines[lateral.rows.clone()];
    let idle = Bounds::new(range.squares, fall, round_up);
    // |u|² is l/w.
    let per_current = range.squares[0].sqrt().recip();
    // Its buses are far apart in memory. With nothing between, the reads overlap.
    let own = |line: &Line| Own {
        noise: scene.noise(line.bus as usize),
        doubts: scene.doubts(line.bus as usize),
        falls: [0.0; 2],
    };
    refill(rows, 1);
    rows.extend(lines.iter().map(own));
    lanes::fit(slots, 1 + lines.len());
    let (first, mut below) = (watchlist.len(), Below::default());
    let given = lines
        .iter()
        .zip(&mut rows[1..])
        .zip(&range.currents[..lines.len()]);
    for (place, ((line, own), &current)) in given.enumerate().rev() {
        below.join(&slots[usize::from(line.from)]);
        below.doubt(own.doubts);
        let bounds = idle.with_flow(current * per_current, current);
        let noise = scene.row_noise([line.size, line.slack], bounds, own.noise);
        let [stray, most_loss, per_square] = below.sums;
        let stray = stray + (noise + own.doubts[WHOLE].most());
        let (ratio, loss) = (bounds.most_ratio(stray), bounds.most_current(stray).powi(2));
        if bounds.could_bind(line.screen, stray) {
            let inside = Inside {
                row: 1 + place,
                most_loss: most_loss * round_up * per_loss(simd, range),
                per_square: per_square * round_up,
                doubts: below.doubts,
            };
            watch(
                scene,
                (index, inside),
                (bounds, stray * round_up),
                watchlist,
            );
        }

        let weights = [line.z().re, line.z().im, line.rise];
        for (sum, weight) in gain.per_square.iter_mut().zip(weights) {
            *sum += weight * ratio * ratio;
        }
        gain.noise[0] += noise + line.size * bounds.loss_noise();
        below.sums = [
            stray + line.size * loss,
            most_loss + line.size * bounds.loss(),
            per_square + line.size * ratio * ratio,
        ];
        below.feedback += 2.0 * ratio * line.size;
        for kind in 0..2 {
            let (doubt, steps) = (&mut below.doubts[kind], &mut below.doubt_steps[kind]);
            let doubt_most = doubt.most();
            let lost = 2.0 * ratio * line.size * doubt_most;
            let rise = line.size * (2.0 * doubt.radius + lost);
            own.falls[kind] = rise + 2.0 * line.resistance * doubt.shortfall;
            let lifted = rise + 2.0 * line.resistance * doubt.surplus;
            *steps = [steps[0] + own.falls[kind], steps[1] + lifted];
            doubt.radius += lost;
            if kind == WHOLE {
                let per_size = 2.0 * ratio * doubt_most;
                for (sum, part) in gain.slimmer.iter_mut().zip([line.z().re, line.z().im]) {
                    *sum += per_size * (SLIM_SHARE * line.size - part.abs()).max(0.0);
                }
            }
        }
        if let Some([onto, joins]) = line.outlet {
            below.join(&slots[usize::from(joins)]);
            slots[usize::from(onto)] = std::mem::take(&mut below);
        }
    }
    if scene.has_doubt() && first < watchlist.len() {
        let most = below.doubt_steps.map(|it| it[0]);
        spare((lines, most), rows, &mut watchlist.ratings[first..]);
    }
    // No V is above the blend of the states' w |u - c|², so an idle lateral needs no terms.
    if lateral.is_idle() {
        gain.noise[0] += range.scatter * range.squares[1];
    }
    gain.finish(lateral, below, range.squares[1], round_up);
    gain
}

/// Watches the ratings of a lateral's row, whose F has these bounds and this stray.
#[inline(never)]
fn watch(
    Scene {
        model, witnesses, ..
    }: Scene,
    (lateral, inside): (usize, Inside),
    (bounds, stray): (Bounds, f32),
    watchlist: &mut Watchlist,
) {
    let row = &model.lateral_rows[model.laterals[lateral].rows.start + inside.row - 1];
    for &rating in &model.ratings[places(&row.ratings)] {
        let watched = Watched {
            rating,
            place: Place::Lateral(inside),
            node: model.rows.len() + lateral,
            bounds,
            stray,
            relief: Relief {
                spans: inside.doubts.map(Doubt::span),
                resistance: row.resistance,
                spared: [0.0; 2],
            },
        };
        let state = |batch| witnesses.lateral.state(inside.row - 1, batch);
        watchlist.push(watched, (0..witnesses.batches()).map(state));
    }
}

/// A lateral's node has the `most` that any of its buses falls, which may be far beyond a rating's own.
fn spare((lines, most): (&[Line], [f32; 2]), rows: &mut [Own], ratings: &mut [Watched]) {
    for (place, line) in lines.iter().enumerate() {
        let (above, own) = (
            rows[usize::from(line.parent)].falls,
            &mut rows[1 + place].falls,
        );
        *own = [own[0] + above[0], own[1] + above[1]];
    }
    for watched in ratings {
        if let Place::Lateral(Inside { row, .. }) = watched.place {
            let spared = |kind: usize| most[kind] - 1.001 * rows[row].falls[kind];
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
        self.stray = top.sums[0] * round_up;
    }
}
