//! The rounds that narrow one batch's boxes over one block.
//!
//! Each row's slack covers the rounding of its flows, as a share of their size, and its noise that of its inputs.
//! Whatever overflows or isn't a number reaches the interface through the sums, and fails there.

mod down;
mod meshed;
mod up;

use std::array::from_mut;

use grid::lanes::{F32, F32s, Simd, dispatch, prelude::*};

use super::Scene;
use super::given::{Fixed, Ramp};
use super::lines::{Line, Lines};
use super::span::{Span, Spans};
use super::tree::Row;
use crate::exact::fused;
use meshed::Meshed;

/// The most batches that go through a round side by side. They share the reading of each row, and one's arithmetic fills
/// the wait for another's root and quotient. A batch's boxes don't depend on which is beside it.
pub const ABREAST: usize = 2;

/// One batch's boxes.
#[derive(Clone, Debug, Default)]
pub struct Rounds {
    /// These three are by row. Every round needs all of the first, but few of the others.
    pub rows: Vec<State>,
    pub flows: Vec<Flows>,
    /// Where η⁻ and η⁺ meet the curves: u⁺ + 2X̂η⁻, and u⁻ + 2X̂η⁺.
    met: Vec<Spans>,
    /// After [`compare`], the ranges of the P and the Q that reach the interface.
    pub sent: [Spans; 2],
    /// By site: P and Q.
    sites: Vec<[Spans; 2]>,
    /// By depth.
    sums: Vec<Sums>,
    /// By depth, going down.
    voltages: Vec<Spans>,
    /// It is 1 in each lane, until that has had too low a W or too wide a flow.
    is_sound: F32s,
    /// Whether the box is still the voltage limits.
    is_first: bool,
    meshed: Meshed,
}

#[derive(Clone, Debug, Default)]
pub struct State {
    /// The box.
    pub w: Spans,
    /// The range of u's step.
    step: Spans,
    /// The bounds on the curves' flow are constants plus slopes times the parent's `met`. Then they are the constants alone.
    constants: Spans,
    slopes: Spans,
}

#[derive(Clone, Debug, Default)]
pub struct Flows {
    /// After [`measure`], the ranges of its P and Q, without the errors' discs.
    pub sent: [Spans; 2],
    /// In a mesh, the range of what its curves and its laterals' give.
    curves: Spans,
}

#[derive(Clone, Debug, Default)]
struct Sums {
    p: Spans,
    /// Without the curves.
    q: Spans,
    curves: Spans,
    plain: Spans,
    constants: Spans,
    slopes: Spans,
}

impl Rounds {
    /// Starts from the voltage limits, with the devices' outputs in a block's `columns`.
    pub fn begin(&mut self, scene: Scene, lines: &Lines, columns: &[F32s], has_errors: bool) {
        let (count, certain) = (scene.block.sites, scene.block.certain());
        let rows = self.rows.len().max(scene.rows.len());
        self.rows.resize(rows, State::default());
        self.flows.resize(rows, Flows::default());
        self.met.resize(rows, Spans::default());
        self.sites
            .resize(self.sites.len().max(count), Default::default());
        self.sums.resize(scene.tree.depth + 1, Sums::default());
        self.voltages.resize(scene.tree.depth + 1, Spans::default());
        (self.is_sound, self.is_first) = (F32s::splat(1.0), true);
        if let Some(mesh) = &scene.block.mesh {
            self.meshed.begin(scene, mesh);
        }
        dispatch!(simd => {
            for (site, [p, q]) in self.sites[..count].iter_mut().enumerate() {
                (*p, *q) = ([columns[site]; 2], [columns[count + site]; 2]);
                if has_errors {
                    p[0].accumulate(-columns[certain + site].load(simd));
                }
            }
            let mut shares = lines.bends.iter();
            for (plant, (least, bends)) in scene.plants() {
                let p = columns[plant.column - scene.block.first].load(simd);
                let mut q = Span::splat(simd, [*least; 2]);
                for (bend, [a, b]) in scene.given.bends[bends.clone()].iter().zip(&mut shares) {
                    let ([foot, top], width) = (bend.ends, bend.ends[1] - bend.ends[0]);
                    let climbed = Span::new(
                        ((p - foot) * a.load(simd)).min(width),
                        fused(p - top, b.load(simd), F32::splat(simd, width)).max(0.0),
                    );
                    q = q.plus(climbed, bend.slope);
                }
                q.add_to(&mut self.sites[plant.site][1]);
            }
            let rows = scene.rows.iter().zip(scene.fixed);
            let states = self.rows.iter_mut().zip(&mut self.met);
            for (((row, fixed), line), (state, met)) in rows.zip(&lines.rows).zip(states) {
                let first = match row.held {
                    Some(held) => held[usize::from(has_errors)],
                    None => row.limits,
                };
                Span::splat(simd, first).store(&mut state.w);
                if !fixed.ramps.is_empty() {
                    *met = [line.touch; 2];
                }
            }
        });
    }

    /// Whether each lane's boxes have been sound so far.
    pub fn is_sound(&self) -> [bool; F32s::LANES] {
        self.is_sound.0.map(|it| it == 1.0)
    }
}

/// Steps 1 to 3 of a round.
pub fn compare(batches: &mut [Rounds], scene: Scene, lines: &Lines, has_errors: bool) {
    fn all<const N: usize>(
        batches: &mut [Rounds; N],
        scene: Scene,
        lines: &Lines,
        has_errors: bool,
    ) {
        dispatch!(simd => up::flows::<_, N, false>(simd, batches, (scene, lines), has_errors));
        if let Some(mesh) = &scene.block.mesh {
            batches.iter_mut().for_each(|it| it.meet_mesh(scene, mesh));
        }
        dispatch!(simd => {
            down::meet(simd, batches, scene, has_errors);
            up::repair(simd, batches, scene, lines);
        });
    }
    match batches {
        [one] => all(from_mut(one), scene, lines, has_errors),
        more => all(abreast(more), scene, lines, has_errors),
    }
}

/// Step 1 once more, under errors, for the flows that the last boxes allow.
pub fn measure(batches: &mut [Rounds], scene: Scene, lines: &Lines) {
    fn all<const N: usize>(batches: &mut [Rounds; N], given: (Scene, &Lines)) {
        dispatch!(simd => up::flows::<_, N, true>(simd, batches, given, true));
    }
    match batches {
        [one] => all(from_mut(one), (scene, lines)),
        more => all(abreast(more), (scene, lines)),
    }
}

/// Step 4.
pub fn narrow(batches: &mut [Rounds], scene: Scene, has_errors: bool) {
    fn all<const N: usize>(batches: &mut [Rounds; N], scene: Scene, has_errors: bool) {
        if let Some(mesh) = &scene.block.mesh {
            batches.iter_mut().for_each(|it| it.narrow_mesh(mesh));
        }
        dispatch!(simd => down::narrow(simd, batches, scene, has_errors));
    }
    match batches {
        [one] => all(from_mut(one), scene, has_errors),
        more => all(abreast(more), scene, has_errors),
    }
}

fn abreast(batches: &mut [Rounds]) -> &mut [Rounds; ABREAST] {
    batches.try_into().expect("they are one, or all")
}

/// A batch's lists, for a sweep over so many rows.
struct Lists<'a> {
    rows: &'a mut [State],
    flows: &'a mut [Flows],
    met: &'a mut [Spans],
    sites: &'a [[Spans; 2]],
    sums: &'a mut [Sums],
    voltages: &'a mut [Spans],
}

/// All of equal lengths, so that one check of an index serves them all.
#[inline(always)]
fn lists<'a, const N: usize>(batches: &'a mut [Rounds; N], scene: Scene) -> [Lists<'a>; N] {
    let (rows, depths) = (scene.rows.len(), scene.tree.depth + 1);
    batches.each_mut().map(
        #[inline(always)]
        |it| Lists {
            rows: &mut it.rows[..rows],
            flows: &mut it.flows[..rows],
            met: &mut it.met[..rows],
            sites: &it.sites[..scene.block.sites],
            sums: &mut it.sums[..depths],
            voltages: &mut it.voltages[..depths],
        },
    )
}

/// Repeats some statements for each of `N` batches. A loop might keep their sums in memory.
macro_rules! each {
    ($batch:ident => $body:expr) => {{
        const {
            assert!(
                N <= $crate::comparison::rounds::ABREAST
                    && $crate::comparison::rounds::ABREAST == 2
            )
        };
        let $batch = 0;
        $body;
        if N > 1 {
            let $batch = N - 1;
            $body;
        }
    }};
}
use each;

/// The range of L, from that of P, and those of Q with its credits and by the lines.
#[inline(always)]
fn loss<S: Simd>(
    (row, fixed, line): (&Row, &Fixed, &Line),
    [p, credited, all]: [Span<S>; 3],
    w: Span<S>,
    has_errors: bool,
) -> Span<S> {
    let simd = w.low.simd;
    let (most_p, most_q) = (p.size(), credited.size());
    let (mut square, tangent) = (fused(most_p, most_p, most_q * most_q), line.size.load(simd));
    let mut off = tangent * w.high;
    if has_errors {
        let most = square.sqrt() + fixed.radius;
        (square, off) = (most * most, off + 2.0 * fixed.radius);
    }
    let touched =
        p.least_times(line.tangent[0].load(simd)) + all.least_times(line.tangent[1].load(simd));
    Span::new(
        fused(tangent, -off, touched * 2.0),
        square * (1.0 + row.slack) / w.low,
    )
}

#[inline(always)]
fn swapped<S: Simd>(span: Span<S>) -> Span<S> {
    Span::new(span.high, span.low)
}

/// Bounds on the share of a ramp that is climbed: from below at the low end of `w`, and from above at its high end.
#[inline(always)]
fn climbed<S: Simd>(ramp: &Ramp, shares: Span<S>, w: Span<S>) -> Span<S> {
    let one = F32::splat(w.low.simd, 1.0);
    Span::new(
        ((w.low - ramp.foot) * ramp.steepness * shares.low).min(1.0),
        fused((w.high - ramp.top) * ramp.steepness, shares.high, one).max(0.0),
    )
}
