//! Judges the points of some sectors, and finds how far each must be pulled towards the centre.
//!
//! Every excess is convex in the outputs. So where the chord from a point's box to the centre's is lawful, the blend is too.

use grid::Limit;
use grid::lanes::{F32, F32s, Simd, dispatch, prelude::*};

use super::inputs::{Fit, SLICES, Slice};
use super::lines::Lines;
use super::plan::{Blend, Patch};
use super::rounds::{ABREAST, Rounds, compare, measure, narrow};
use super::span::{LANES, Span, at_least};
use super::spread::Extent;
use super::tree::Tree;
use super::{Prover, Scene};

/// The share of each limit that is left for rounding, here and in the verifier.
const SPARE: f32 = 1e-5;

/// A sector's lines, and the points to judge under them. The first is the centre.
pub struct Trial<'a> {
    pub patch: &'a Patch,
    pub points: Vec<Blend>,
}

/// Each point's further pull, or else the limit that leaves the centre no room. That is `None` if it has no box.
pub type Verdict = Result<Vec<f64>, Option<Limit>>;

#[derive(Clone, Debug, Default)]
pub struct Judge {
    /// By row of the tree. It holds every box that has been judged.
    pub hull: Vec<Extent>,
    /// By row of a block: the same in lanes, and the centre's excesses.
    extents: Vec<[F32s; 4]>,
    central: Vec<[F32s; 3]>,
    /// The last tile's lines by block, and what they were fitted to. Pulls are mostly eased under the same.
    lines: Vec<Lines>,
    fitted: Vec<([f64; 2], Vec<Blend>, Fit)>,
}

/// The limit that each lane's centre misses by most, and by how much.
type Misses = [Option<(f32, Option<Limit>)>; LANES];

impl Prover {
    pub(super) fn judge(&mut self, tree: &Tree, band: [f64; 2], trials: &[Trial]) -> Vec<Verdict> {
        let mut verdicts = Vec::from_iter(trials.iter().map(|it| Ok(vec![0.0; it.points.len()])));
        let mut slices = Vec::new();
        for (index, Trial { patch, points }) in trials.iter().enumerate() {
            let own = patch.slices(points);
            slices.extend(own.map(|slice| (index, patch.rounds, slice)));
        }
        let alike = slices.chunk_by(|one, other| one.1 == other.1);
        for chunk in alike.flat_map(|it| it.chunks(SLICES)) {
            let own = Vec::from_iter(chunk.iter().map(|it| it.2));
            let (pulls, misses) = self.judge_tile(tree, band, &own, chunk[0].1);
            for (place, &(index, ..)) in chunk.iter().enumerate() {
                for lane in [place, place + SLICES] {
                    match (misses[lane], &mut verdicts[index]) {
                        (Some((_, limit)), verdict) => *verdict = Err(limit),
                        (None, Ok(all)) => {
                            for (most, pull) in all.iter_mut().zip(&pulls) {
                                *most = f64::max(*most, pull.0[lane].into());
                            }
                        }
                        (None, Err(_)) => (),
                    }
                }
            }
        }
        verdicts
    }

    /// Gives each point's pulls in lanes. One that has no box must go all the way.
    fn judge_tile(
        &mut self,
        tree: &Tree,
        band: [f64; 2],
        slices: &[Slice],
        rounds: u8,
    ) -> (Vec<F32s>, Misses) {
        let tile = self.inputs.tile(band, slices);
        let (mut pulls, mut misses) = (vec![F32s::ZERO; tile.points.len()], [None; LANES]);
        let fitted = Vec::from_iter(
            slices
                .iter()
                .map(|it| (it.ends, it.guides.to_vec(), it.fit)),
        );
        let (is_known, mut all_lines) = (
            fitted == self.judge.fitted,
            std::mem::take(&mut self.judge.lines),
        );
        all_lines.resize_with(tree.blocks.len(), Lines::default);
        for (block, lines) in tree.blocks.iter().zip(&mut all_lines) {
            let scene = Scene::new(tree, &self.given, block, &tile.top);
            if !is_known {
                (self.fitter).fit(scene, (&self.inputs, &tile), &mut self.columns, lines);
            }
            self.judge.begin(scene);
            for (first, points) in (0..).step_by(ABREAST).zip(tile.points.chunks(ABREAST)) {
                let batches = &mut self.rounds[..points.len()];
                for (point, own) in points.iter().zip(&mut *batches) {
                    let count = block.certain() + block.sites;
                    self.inputs.gather(block, count, point, &mut self.columns);
                    own.begin(scene, lines, &self.columns, true);
                }
                for _ in 0..rounds {
                    compare(batches, scene, lines, true);
                    narrow(batches, scene, true);
                }
                measure(batches, scene, lines);
                for (index, own) in (first..).zip(&*batches) {
                    let (pulls, is_sound) = (&mut pulls[index], own.is_sound());
                    dispatch!(simd => match index {
                        0 => self.judge.centre(simd, scene, own, &mut misses),
                        _ => self.judge.pull(simd, scene, own, pulls),
                    });
                    for lane in (0..LANES).filter(|&lane| !is_sound[lane]) {
                        pulls.0[lane] = 1.0;
                        if index == 0 {
                            misses[lane] = Some((f32::INFINITY, None));
                        }
                    }
                }
            }
            self.judge.end(scene);
        }
        (self.judge.lines, self.judge.fitted) = (all_lines, fitted);
        (pulls, misses)
    }
}

impl Judge {
    pub fn forget(&mut self, tree: &Tree) {
        self.hull.clear();
        self.hull.resize(tree.rows.len(), [f32::MIN; 4]);
    }

    /// Call it when the inputs change.
    pub fn forget_lines(&mut self) {
        self.fitted.clear();
    }

    fn begin(&mut self, scene: Scene) {
        self.extents.clear();
        self.extents
            .resize(scene.rows.len(), [F32s::splat(f32::MIN); 4]);
        self.central
            .resize(self.central.len().max(scene.rows.len()), Default::default());
    }

    fn end(&mut self, scene: Scene) {
        let hull = &mut self.hull[scene.block.rows.clone()];
        dispatch!(simd => {
            for (most, own) in hull.as_flattened_mut().iter_mut().zip(self.extents.as_flattened()) {
                *most = most.max(own.load(simd).reduce_max());
            }
        });
    }

    /// How far a row's box is beyond its floor, its ceiling and its rating. It joins the hull.
    #[inline(always)]
    fn excesses<S: Simd>(
        &mut self,
        simd: S,
        scene: Scene,
        rounds: &Rounds,
        index: usize,
    ) -> [F32<S>; 3] {
        let (row, state) = (&scene.rows[index], &rounds.rows[index]);
        let (w, radius) = (Span::load(simd, &state.w), scene.fixed[index].radius);
        let (p, q) = (
            Span::load(simd, &rounds.flows[index].sent[0]),
            Span::load(simd, &rounds.flows[index].sent[1]),
        );
        for (most, own) in self.extents[index]
            .iter_mut()
            .zip([p.size(), q.size(), -w.low, w.high])
        {
            most.store(at_least(own, most.load(simd)));
        }
        let voltage = w.low.sqrt() * (1.0 - SPARE);
        let mut current = size(p, q) - voltage * row.rating;
        for &(offset, rating) in &row.discs {
            current =
                current.max(size(p.plus(w, offset.re), q.plus(w, offset.im)) - voltage * rating);
        }
        [
            -w.low + row.limits[0] * (1.0 + SPARE),
            w.high - row.limits[1] * (1.0 - SPARE),
            current + radius,
        ]
    }

    #[inline(always)]
    fn centre<S: Simd>(&mut self, simd: S, scene: Scene, rounds: &Rounds, misses: &mut Misses) {
        for (index, row) in scene.rows.iter().enumerate() {
            let [low, high, current] = self.excesses(simd, scene, rounds, index);
            self.central[index] = [low.into(), high.into(), current.into()];
            if low.max(high).max(current).simd_ge(0.0).any_true() {
                let limits = [
                    (Limit::LowVoltage(row.bus), 2.0 * row.limits[0]),
                    (Limit::HighVoltage(row.bus), 2.0 * row.limits[1]),
                    (Limit::Current(row.branch), row.most_current),
                ];
                note(misses, limits, &self.central[index]);
            }
        }
    }

    #[inline(always)]
    fn pull<S: Simd>(&mut self, simd: S, scene: Scene, rounds: &Rounds, pulls: &mut F32s) {
        let mut most = pulls.load(simd);
        for index in 0..scene.rows.len() {
            let own @ [low, high, current] = self.excesses(simd, scene, rounds, index);
            if low.max(high).max(current).simd_gt(0.0).any_true() {
                for (own, central) in own.into_iter().zip(&self.central[index]) {
                    let pull = own / (own - central.load(simd)) * (1.0 + 1e-6);
                    most = own.simd_gt(0.0).select(at_least(pull.min(1.0), most), most);
                }
            }
        }
        pulls.store(most);
    }
}

#[inline(always)]
fn size<S: Simd>(p: Span<S>, q: Span<S>) -> F32<S> {
    (p.size() * p.size() + q.size() * q.size()).sqrt()
}

/// Each limit comes with the size that its excess is measured against.
#[cold]
fn note(misses: &mut Misses, limits: [(Limit, f32); 3], excesses: &[F32s; 3]) {
    for ((limit, size), excesses) in limits.into_iter().zip(excesses) {
        for (miss, excess) in misses.iter_mut().zip(excesses.0) {
            if excess >= 0.0 && miss.is_none_or(|it| excess / size > it.0) {
                *miss = Some((excess / size, Some(limit)));
            }
        }
    }
}
