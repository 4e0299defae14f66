//! How far two solutions within the hull can be apart. That gives uniqueness, the drift and the play.

mod meshed;

use super::given::{Doubt, Given, Ramp};
use super::tree::{Row, Tree};

const MOST_ROUNDS: usize = 60;
/// Each guess is this much above the last image, so that a later image comes to lie within it.
const GROWTH: f64 = 1.03;
/// The least guess, which keeps it positive.
const LEAST: f64 = 1e-9;
/// Every sum here is of positive terms, from figures in single precision. This covers their rounding.
const ROUNDING: f64 = 1.0 + 1e-5;

/// A row's states: the most |P| and |Q|, the least W negated, and the greatest.
pub type Extent = [f32; 4];

/// How far the interface's P and Q may differ, apart from the errors themselves. `None` unless the hull contracts.
pub fn spread(
    (tree, given): (&Tree, &Given),
    hull: &[Extent],
    doubts: &[Doubt],
) -> Option<[f64; 2]> {
    let slopes = Vec::from_iter((0..tree.rows.len()).map(|it| Slopes::new(tree, given, hull, it)));
    let mut spread = Spread {
        tree,
        slopes: &slopes,
        doubts,
        rows: vec![State::default(); tree.rows.len()],
    };
    for _ in 0..MOST_ROUNDS {
        let ([mut p, mut q], mut meshes_hold) = (spread.up(), true);
        for (mesh, first) in tree.meshes() {
            let (added, holds) = spread.up_mesh(mesh, first);
            (p, q, meshes_hold) = (p + added[0], q + added[1], meshes_hold && holds);
        }
        let (curves, holds) = spread.compare();
        if !(p + q + curves).is_finite() {
            break;
        }
        if holds && meshes_hold {
            return Some([p, q + curves].map(|it| it * ROUNDING));
        }
    }
    None
}

/// What one row makes of a difference.
struct Slopes {
    /// Those of its own P and Q against W, and M.
    own: [f64; 3],
    /// Those of its L against P, Q, the discs and W.
    loss: [f64; 4],
    /// Its greatest current, and its least voltage.
    extremes: [f64; 2],
}

impl Slopes {
    fn new(tree: &Tree, given: &Given, hull: &[Extent], index: usize) -> Self {
        let (row, fixed, [p, q, low, high]) = (&tree.rows[index], &given.rows[index], hull[index]);
        // Every solution that counts is lawful.
        let (low, high) = ((-low).max(row.limits[0]), high.min(row.limits[1]));
        let most = row.most_current * high.sqrt();
        let [p, q] = [p, q].map(|it| f64::from((it + fixed.radius).min(most)));
        let (w, ramps) = (f64::from(low), &given.ramps[fixed.ramps.clone()]);
        let per_voltage = 0.5 / w.sqrt();
        let ends = |it: &Ramp| {
            let [foot, steepness] = it.in_voltage;
            [
                foot / ROUNDING as f32,
                (foot + steepness.recip()) * ROUNDING as f32,
            ]
        };
        let meets = |one: [f32; 2], other: [f32; 2]| one[0] <= other[1] && other[0] <= one[1];
        let reached = || {
            ramps
                .iter()
                .filter(|it| meets(ends(it), [low.sqrt(), high.sqrt()]))
        };
        let together = |own| {
            let others = reached().filter(|it| meets(ends(it), ends(own)));
            others.map(|it| f64::from(it.drop * it.in_voltage[1])).sum()
        };
        let of = |part: usize| {
            f64::from(fixed.per_square[part].abs())
                + f64::from(fixed.per_voltage[part].abs()) * per_voltage
        };
        let (square, per_w) = (p * p + q * q, ROUNDING / w);
        Self {
            own: [
                of(0),
                of(1),
                reached().map(together).fold(0.0, f64::max) * per_voltage,
            ]
            .map(|it| it * ROUNDING),
            loss: [2.0 * p, 2.0 * q, 2.0 * square.sqrt(), square * per_w].map(|it| it * per_w),
            extremes: [(square * per_w).sqrt(), w.sqrt()],
        }
    }
}

#[derive(Clone, Default)]
struct State {
    /// The guess at how far its W differs.
    apart: f64,
    /// The step of δ.
    step: f64,
    /// The curves' flow is a constant plus a slope times the parent's `met`. Then it is the constant alone.
    constant: f64,
    slope: f64,
    /// δ − 2X̂η.
    met: f64,
    /// In a mesh: how far it and its laterals differ in P, Q, the discs and the curves.
    injected: [f64; 4],
    /// There too, the guesses for its L, and for the Φ of a copy's loop.
    loss: f64,
    area: f64,
}

struct Spread<'a> {
    tree: &'a Tree,
    slopes: &'a [Slopes],
    /// By row.
    doubts: &'a [Doubt],
    rows: Vec<State>,
}

impl Spread<'_> {
    /// Steps 1 and 2, and half of a Newton step for η. Gives what the buses' slopes and the losses add to P and Q.
    fn up(&mut self) -> [f64; 2] {
        // By depth: P, Q, the discs, the curves' flow, and its constant and slope.
        let (mut sums, mut added) = (vec![[0.0; 6]; self.tree.depth + 1], [0.0; 2]);
        let rows = self.tree.rows.iter().zip(self.slopes).zip(self.doubts);
        for (((row, slopes), doubt), state) in rows.zip(&mut self.rows).rev() {
            let [mut p, mut q, mut radius, mut curves, constant, mut slope] =
                std::mem::take(&mut sums[row.depth]);
            let [own_p, own_q, own_curves] = slopes.own.map(|it| it * state.apart);
            let [in_p, in_q] = doubt.ways.map(|[down, up]| down.max(up));
            (p, q) = (p + own_p + in_p, q + own_q + in_q);
            (radius, curves) = (radius + doubt.radius, curves + own_curves);
            slope += if state.met >= 0.0 { slopes.own[2] } else { 0.0 };
            if row.is_meshed {
                state.injected = [p, q, radius, curves];
                (state.constant, state.slope) = (constant, slope);
                added = [added[0] + own_p, added[1] + own_q];
                continue;
            }
            let [by_p, by_q, by_radius, by_w] = slopes.loss;
            let loss = by_p * p + by_q * (q + curves) + by_radius * radius + by_w * state.apart;
            let [r, x, size, square] =
                [row.r.abs(), row.x.abs(), row.size, row.square].map(f64::from);
            let rest = if row.x < 0.0 { curves } else { 0.0 };
            state.step =
                (2.0 * (r * p + x * (q + rest) + size * radius) + square * loss) * ROUNDING;
            (state.constant, state.slope) = match dead_band(row) {
                Some(play) => (constant + slope * play, 0.0),
                None => {
                    let damping = (1.0 + reactance(row) * slope).recip();
                    ((constant + slope * state.step) * damping, slope * damping)
                }
            };
            added = [added[0] + own_p + r * loss, added[1] + own_q + x * loss];
            let passed = [
                p + r * loss,
                q + x * loss,
                radius,
                curves,
                state.constant,
                state.slope,
            ];
            for (sum, part) in sums[row.depth - 1].iter_mut().zip(passed) {
                *sum += part;
            }
        }
        added
    }

    /// Step 3. Gives the sum of η, and whether the guess held its image, which becomes the next.
    fn compare(&mut self) -> (f64, bool) {
        let mut path = vec![0.0; self.tree.depth + 1];
        for (row, state) in self.tree.rows.iter().zip(&mut self.rows) {
            if !row.is_meshed {
                let above = path[row.above];
                state.constant += state.slope * above;
                state.met =
                    dead_band(row).unwrap_or(above + state.step - reactance(row) * state.constant);
            }
            path[row.depth] = state.met;
        }
        path.fill(0.0);
        for ((row, slopes), state) in self
            .tree
            .rows
            .iter()
            .zip(self.slopes)
            .zip(&mut self.rows)
            .rev()
        {
            let needed = std::mem::take(&mut path[row.depth]) + slopes.own[2] * state.met.max(0.0);
            state.constant = state.constant.max(needed);
            path[row.above] += state.constant;
        }
        for (mesh, first) in self.tree.meshes() {
            self.rise_mesh(mesh, first);
        }
        let (total, mut holds) = (std::mem::take(&mut path[0]), true);
        for (row, state) in self.tree.rows.iter().zip(&mut self.rows) {
            let found = path[row.above] + state.step + reactance(row) * state.constant;
            path[row.depth] = dead_band(row).unwrap_or(found);
            holds &= path[row.depth] * ROUNDING < state.apart;
            state.apart = path[row.depth] * GROWTH + LEAST;
        }
        (total, holds)
    }
}

/// 2x̂, where no matrix has it.
fn reactance(row: &Row) -> f64 {
    2.0 * f64::from(row.x.max(0.0)) * f64::from(!row.is_meshed)
}

/// How far a held bus's W may be from the middle.
fn dead_band(row: &Row) -> Option<f64> {
    let [middle, all] = row.held?.map(|it| it.map(f64::from));
    Some((all[1] - middle[0]).max(middle[1] - all[0]))
}
