//! The terms of a mesh's buses. A blend misses q = e* i - w (F - i) = 0, and -q/w joins its F.
//!
//! q is a quadratic form, so a blend's is that of its witnesses, less that of each edge's change.
//! Each bus's row has a term too, like any other.

use grid::cache::prefetch_one;
use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*, transposed};

use super::rows::{Swing, weighted};
use super::table::Term;
use crate::physics::lanes::{Ends, FORMULA_ROUNDING, LANES, conj_times, dot, fit, fused, size};
use crate::physics::model::Model;
use crate::physics::skeleton::CENTRE;
use crate::physics::states::{Batch, rest};

/// A bus's e, i, F - i and u.
type Point = [C32s; 4];

/// The witnesses' states in some blocks of buses. All buses of a lane have the same root.
#[derive(Clone, Debug, Default)]
pub struct Blocks {
    height: usize,
    /// For each witness, its w.
    squares: Vec<Ends<F32s>>,
    /// For each witness and block.
    points: Vec<Ends<Point>>,
    /// The middle of the range of 1/w. Then what its radius and rounding add, for each unit of |q|.
    inverse: [F32s; 2],
    swing: Swing,
    round_up: f32,
    is_split: bool,
}

/// One term, in a block.
pub struct Residual<S: Simd> {
    /// A disc that holds what it adds to F, and the size of its centre.
    pub centre: C32<S>,
    pub size: F32<S>,
    pub radius: F32<S>,
    /// The least and the most by which it lowers l.
    pub variance: [F32<S>; 2],
}

impl Blocks {
    /// Takes the row of each lane's root, and the places of each block's buses.
    #[inline(always)]
    pub fn take<S: Simd>(
        &mut self,
        simd: S,
        (batches, model): (&[Batch], &Model),
        roots: &[usize; LANES],
        places: &[[usize; LANES]],
    ) {
        let (height, witnesses) = (places.len(), batches.len() * LANES);
        let all_places = places;
        let round_up = model.round_up();
        (self.height, self.round_up, self.is_split) = (height, round_up, model.is_split());
        fit(&mut self.squares, witnesses);
        fit(&mut self.points, witnesses * height);
        for (index, Batch { trunk, .. }) in batches.iter().enumerate() {
            let points = &mut self.points[index * LANES * height..][..LANES * height];
            for end in 0..2 {
                let mut inverses = turned(
                    simd,
                    roots,
                    #[inline(always)]
                    |row| &trunk.squares[row][end],
                );
                for (own, found) in self.squares[index * LANES..].iter_mut().zip(&mut inverses) {
                    own[end].store(*found);
                    *found = F32::splat(simd, 1.0) / *found;
                }
                for (block, places) in places.iter().enumerate() {
                    // All at once, so that the waits overlap.
                    for &place in all_places.get(block + 1).unwrap_or(&all_places[0]) {
                        for list in [&trunk.meshes.rises, &trunk.meshes.currents] {
                            prefetch_one(&list[place], end + usize::from(block + 1 == height));
                        }
                    }
                    for (part, list) in [&trunk.meshes.rises, &trunk.meshes.currents]
                        .into_iter()
                        .enumerate()
                    {
                        let real = turned(
                            simd,
                            places,
                            #[inline(always)]
                            |place| &list[place][end].re,
                        );
                        for witness in 0..LANES {
                            points[witness * height + block][end][part]
                                .re
                                .store(real[witness]);
                        }
                        let imaginary = turned(
                            simd,
                            places,
                            #[inline(always)]
                            |place| &list[place][end].im,
                        );
                        for witness in 0..LANES {
                            points[witness * height + block][end][part]
                                .im
                                .store(imaginary[witness]);
                        }
                    }
                    for (witness, &inverse) in inverses.iter().enumerate() {
                        let point = &mut points[witness * height + block][end];
                        let ratio = point[0].load(simd) * inverse;
                        point[2] = rest(ratio, point[1].load(simd)).into();
                        point[3].store(ratio);
                    }
                }
            }
        }

        let [mut squares, mut swings] = [[F32::splat(simd, f32::MAX), F32::splat(simd, 0.0)]; 2];
        for [low, high] in &self.squares[..witnesses] {
            let (low, high) = (low.load(simd), high.load(simd));
            squares = [squares[0].min(low.min(high)), squares[1].max(low.max(high))];
            swings = [swings[0].min(high / low), swings[1].max(high / low)];
        }
        let one = F32::splat(simd, 1.0);
        let (least, most) = (one / squares[1], one / squares[0]);
        let (middle, spread) = (
            (most + least) * 0.5,
            fused(most, FORMULA_ROUNDING, (most - least) * 0.5),
        );
        // The sweeps round by a share of the centre.
        self.inverse = [middle.into(), fused(middle, round_up - 1.0, spread).into()];
        self.swing = Swing::new(swings);
    }

    /// Tells `each` block's part of a term, from the last to the first.
    #[inline(always)]
    pub fn term<S: Simd>(&self, simd: S, term: Term, mut each: impl FnMut(usize, Residual<S>)) {
        let zero = F32::splat(simd, 0.0);
        let of = |witness: usize| &self.points[witness * self.height..][..self.height];
        let [j, k] = match term {
            Term::Edge(ends) => ends,
            Term::Vertex(k) => {
                let [low, high] = self.squares(simd, k);
                let per_square = high * self.swing.vertex.load(simd);
                for (block, ends) in of(k).iter().enumerate().rev() {
                    let across = Change::new(simd, [&ends[0], &ends[1]], high - low);
                    let variance = [zero, dot(across.u, across.u) * per_square];
                    let whole = across.form() * 0.25;
                    let disc = match self.is_split {
                        true => (whole * 0.5, size(whole) * 0.5),
                        false => (whole, zero),
                    };
                    each(block, self.residual(simd, disc, variance));
                }
                return;
            }
            Term::Blank => [CENTRE; 2],
        };
        let (one, other, swing) = (
            self.squares(simd, j),
            self.squares(simd, k),
            self.swing.edge.load(simd),
        );
        let squares = [
            [one[0].min(other[0]), one[0].max(other[0]) * swing],
            [one[1].min(other[1]), one[1].max(other[1]) * swing],
        ];
        for (block, (from, to)) in of(j).iter().zip(of(k)).enumerate().rev() {
            let low = Change::new(simd, [&from[0], &to[0]], other[0] - one[0]);
            let high = Change::new(simd, [&from[1], &to[1]], other[1] - one[1]);
            // Across the band, q is the blend of its ends', less up to twice `curved`.
            let (at_low, at_high) = (low.form(), high.form());
            let curved = high.less(&low).form() * 0.125;
            let (centre, radius) = (
                (at_low + at_high) * 0.5 - curved,
                fused(size(at_high - at_low), 0.5, size(curved)),
            );
            let variance = weighted([dot(low.u, low.u), dot(high.u, high.u)], squares);
            each(block, self.residual(simd, (centre, radius), variance));
        }
    }

    #[inline(always)]
    fn squares<S: Simd>(&self, simd: S, witness: usize) -> Ends<F32<S>> {
        let [low, high] = &self.squares[witness];
        [low.load(simd), high.load(simd)]
    }

    /// A disc of q, times the range of 1/w.
    #[inline(always)]
    fn residual<S: Simd>(
        &self,
        simd: S,
        (centre, radius): (C32<S>, F32<S>),
        variance: [F32<S>; 2],
    ) -> Residual<S> {
        let (inverse, own) = (self.inverse[0].load(simd), size(centre));
        let radius = fused(own + radius, self.inverse[1].load(simd), radius * inverse);
        Residual {
            centre: centre * inverse,
            size: own * inverse,
            radius: radius * self.round_up,
            variance,
        }
    }
}

/// For each witness of a batch, its value at each of the `places`.
#[inline(always)]
fn turned<'a, S: Simd>(
    simd: S,
    places: &[usize; LANES],
    value: impl Fn(usize) -> &'a F32s,
) -> [F32<S>; LANES] {
    let mut lines = [F32::splat(simd, 0.0); LANES];
    for (line, &place) in lines.iter_mut().zip(places) {
        *line = value(place).load(simd);
    }
    transposed(lines)
}

/// From one state to another.
struct Change<S: Simd> {
    e: C32<S>,
    i: C32<S>,
    rest: C32<S>,
    u: C32<S>,
    w: F32<S>,
}

impl<S: Simd> Change<S> {
    #[inline(always)]
    fn new(simd: S, [from, to]: [&Point; 2], w: F32<S>) -> Self {
        Self {
            e: to[0].load(simd) - from[0].load(simd),
            i: to[1].load(simd) - from[1].load(simd),
            rest: to[2].load(simd) - from[2].load(simd),
            u: to[3].load(simd) - from[3].load(simd),
            w,
        }
    }

    #[inline(always)]
    fn less(&self, other: &Self) -> Self {
        Self {
            e: self.e - other.e,
            i: self.i - other.i,
            rest: self.rest - other.rest,
            u: self.u - other.u,
            w: self.w - other.w,
        }
    }

    /// q.
    #[inline(always)]
    fn form(&self) -> C32<S> {
        let product = conj_times(self.e, self.i);
        C32::new(
            fused(self.rest.re, -self.w, product.re),
            fused(self.rest.im, -self.w, product.im),
        )
    }
}
