//! Follows every term's residuals up the rows, as a centre and a radius.
//!
//! Inside the tube, the true solution's deviation from a blend obeys linear equations whose
//! coefficients are known to within intervals. So it is the sum of one deviation for each term.
//!
//! The sweep leaves out that w's deviation moves l. That feedback is at most the [`Term::Unit`]'s
//! deviation times the term's *reach*, the most that it moves any squared voltage.

use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use super::gauge::Gauge;
use super::model::Model;
use super::sum::{Residual, Step, Sum};
use super::terms::{self, Term};
use super::tile::{LANES, Tile, fit, fused, refill, size};
use super::tube::{Scales, Tube};
use super::witness::{State, Witnesses};

/// What the sweeps read.
#[derive(Clone, Copy)]
pub struct Scene<'a> {
    pub model: &'a Model<'a>,
    pub witnesses: &'a Witnesses,
    pub tube: &'a Tube,
    /// The vertices are first, in order. Every 16 are a *group*, which shares a sweep.
    pub terms: &'a [Term],
}

/// For one group: 1 in the lanes of each kind of term, and 0 elsewhere.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weights {
    pub vertex: F32s,
    pub doubt: F32s,
    pub unit: F32s,
}

impl Weights {
    fn new(terms: &[Term]) -> Self {
        let mut weights = Self::default();
        for (lane, term) in terms.iter().enumerate() {
            match term {
                Term::Vertex(_) => weights.vertex.0[lane] = 1.0,
                Term::Doubt => weights.doubt.0[lane] = 1.0,
                Term::Unit => weights.unit.0[lane] = 1.0,
                Term::Edge(_) => {}
            }
        }
        weights
    }

    /// The vertices' weights sum to 1, so they carry whatever is the same for all blends.
    #[inline(always)]
    pub fn of<S: Simd>(&self, simd: S, noise: f32, doubt: f32) -> F32<S> {
        fused(self.vertex.load(simd), noise, self.doubt.load(simd) * doubt)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Spread {
    /// For each stretch, and each group.
    pub steps: Vec<Step>,
    /// The gauges that the tube alone doesn't clear.
    pub watched: Vec<Gauge>,
    /// For each of those and each group, the most that its terms add to it.
    pub readings: Vec<F32s>,
    /// For each of those and every 16 witnesses, how far they are beyond its bound.
    pub excesses: Vec<F32s>,
    /// For each group, the most that its terms move any e of the mesh.
    pub rises: Vec<F32s>,
    /// For each slot, and each group. A run leaves them all zero.
    sums: Vec<Sum>,
    /// For each row of a block, and each group.
    residuals: Vec<Residual>,
    /// For each group, the step of the stretch at hand so far.
    climbed: Vec<[F32s; 2]>,
    /// For the groups that have more than edges.
    weights: Vec<Weights>,
    groups: usize,
    /// The slots of the mesh's sweeps, and each of its buses' radius before feedback.
    centres: Vec<C32s>,
    radii: Vec<F32s>,
    mismatches: Vec<F32s>,
}

impl Spread {
    /// Returns what reaches the interface, for each group.
    #[inline(always)]
    pub fn run<S: Simd>(&mut self, simd: S, scene: Scene) -> Vec<Sum> {
        let Scene { model, terms, .. } = scene;
        let has_more = |terms: &&[Term]| !matches!(terms[0], Term::Edge(_));
        self.weights = (terms.chunks(LANES).take_while(has_more).map(Weights::new)).collect();
        let groups = terms.len().div_ceil(LANES);
        self.groups = groups;
        self.watched.clear();
        let is_watched = |gauge: &&Gauge| scene.could_bind(gauge);
        self.watched.extend(model.gauges.iter().filter(is_watched));
        let of_vertices = scene.witnesses.count.div_ceil(LANES);
        fit(&mut self.steps, model.stretches.len() * groups);
        fit(&mut self.climbed, groups);
        fit(&mut self.readings, self.watched.len() * groups);
        fit(&mut self.excesses, self.watched.len() * of_vertices);
        fit(&mut self.sums, model.slots * groups);
        fit(&mut self.residuals, LANES * groups);
        refill(&mut self.rises, groups);

        for block in 0..model.rows.len() / LANES {
            if block * LANES == model.hanging && !model.mesh.buses.is_empty() {
                for group in 0..groups {
                    self.through_mesh(simd, scene, group);
                    self.at_terminals(simd, scene, group);
                }
            }
            self.through_block(simd, scene, block);
            self.measure_witnesses(scene, block);
        }
        for block in model.rows.len() / LANES..model.blocks() {
            self.measure_witnesses(scene, block);
        }
        let tops = &mut self.sums[model.top() * groups..][..groups];
        tops.iter_mut().map(std::mem::take).collect()
    }

    /// The places in `watched` of a block's gauges.
    fn watched_in(&self, block: usize) -> std::ops::Range<usize> {
        let before = |block| self.watched.partition_point(|it| it.row / LANES < block);
        before(block)..before(block + 1)
    }

    #[inline(always)]
    fn through_block<S: Simd>(&mut self, simd: S, scene: Scene, block: usize) {
        let (Scene { model, tube, .. }, groups) = (scene, self.groups);
        let states = scene.block(simd, block);
        for (group, terms) in scene.terms.chunks(LANES).enumerate() {
            let residuals = &mut self.residuals[group..];
            terms::of_rows(
                simd,
                terms,
                states,
                model.rounding,
                #[inline(always)]
                |row, part, value| {
                    residuals[row * groups][part].store(value);
                },
            );
        }
        let mut watched = self.watched_in(block).peekable();
        for (index, residuals) in (block * LANES..).zip(self.residuals.chunks(groups).take(LANES)) {
            let (row, gain) = (model.rows[index], tube.gains[index]);
            if row.bus.is_none() {
                continue;
            }
            let [own, onto] = [row.slot, row.onto].map(|slot| slot as usize * groups);
            let sums = &mut self.sums[own..][..groups];
            for (sum, weights) in sums.iter_mut().zip(&self.weights) {
                sum.widen(weights.of(simd, gain.noise, gain.doubt));
            }
            while let Some(place) = watched.next_if(|&place| self.watched[place].row == index) {
                let readings = &mut self.readings[place * groups..];
                for ((sum, residual), reading) in sums.iter().zip(residuals).zip(readings) {
                    *reading = sum.reading(simd, &self.watched[place], &gain, residual);
                }
            }
            let (stretch, climbed) = (
                &model.stretches[row.stretch as usize],
                &mut self.climbed[..groups],
            );
            if index == stretch.start {
                climbed.fill(Default::default());
            }
            for ((sum, residual), climbed) in sums.iter_mut().zip(residuals).zip(&mut *climbed) {
                for (most, step) in
                    climbed
                        .iter_mut()
                        .zip(sum.advance(simd, &row, gain.per_flow, residual))
                {
                    most.store(most.load(simd).max(0.0) + step);
                }
            }
            if index + 1 < stretch.end {
                continue;
            }
            let steps = &mut self.steps[row.stretch as usize * groups..];
            for ((sum, climbed), step) in sums.iter_mut().zip(&*climbed).zip(steps) {
                *step = sum.climb(simd, climbed);
            }
            if let Ok([sums, parents]) = self
                .sums
                .get_disjoint_mut([own..own + groups, onto..onto + groups])
            {
                for (parent, sum) in parents.iter_mut().zip(sums) {
                    parent.take(simd, sum);
                }
            }
        }
    }

    /// Replaces the sums at the mesh's buses by their rows', and adds what reaches its root.
    #[inline(always)]
    fn through_mesh<S: Simd>(&mut self, simd: S, scene: Scene, group: usize) {
        let (Scene { model, tube, .. }, groups) = (scene, self.groups);
        let (mesh, gains) = (&model.mesh, &tube.mesh_gains[..]);
        fit(&mut self.centres, mesh.sweep.slots);
        fit(&mut self.mismatches, gains.len());
        // The two sweeps keep their zero in different slots.
        refill(&mut self.radii, mesh.bare_sweep.slots);
        let weights = self.weights.get(group).copied().unwrap_or_default();
        let mut tiles = [Tile::default(); 3];
        for (place, (&bus, gain)) in mesh.buses.iter().zip(gains).enumerate() {
            let (block, line) = (place / LANES, place % LANES);
            if line == 0 {
                let (rows, scales) = scene.block(simd, model.hanging / LANES + block);
                let states = (
                    [rows, scene.witnesses.block(model.blocks() + block)],
                    scales,
                );
                terms::of_mesh(simd, scene.group(group), states, model.rounding, &mut tiles);
            }
            let sum = &self.sums[bus * groups + group];
            let residual = C32::new(tiles[0][line].load(simd), tiles[1][line].load(simd));
            let centre = sum.centre.load(simd) + residual;
            let radius = sum.radius.load(simd) + tiles[2][line].load(simd);
            let radius = radius + weights.of(simd, gain.noise, gain.doubt);
            let turned = fused(size(centre) + radius, gain.turn, radius);
            self.centres[1 + place].store(centre);
            self.mismatches[place].store(fused(weights.unit.load(simd), gain.per_square, turned));
            self.radii[1 + place] = self.mismatches[place];
        }
        mesh.sweep.solve(simd, &mut self.centres);
        mesh.bare_sweep.bound(simd, &mut self.radii);

        // Each e moves its own bus's current, and what that adds to any e is a share of the largest.
        let mut largest = F32::splat(simd, 0.0);
        for (centre, radius) in self.centres[1..=gains.len()]
            .iter()
            .zip(&mut self.radii[1..])
        {
            radius.accumulate(size(centre.load(simd)));
            largest = largest.max(radius.load(simd));
        }
        let added = largest * (tube.mesh_contraction / (1.0 - tube.mesh_contraction));
        self.radii.truncate(1 + gains.len());
        for ((radius, mismatch), gain) in
            self.radii[1..].iter_mut().zip(&self.mismatches).zip(gains)
        {
            radius.store(fused(
                radius.load(simd) + added,
                gain.per_rise,
                mismatch.load(simd),
            ));
        }
        self.radii.resize(mesh.sweep.slots, F32s::ZERO);
        mesh.sweep.bound(simd, &mut self.radii);

        let arriving = mesh.sweep.interface;
        let root = &mut self.sums[mesh.root * groups + group];
        root.add(
            self.centres[arriving].load(simd),
            self.radii[arriving].load(simd),
        );
        let mut rise = F32::splat(simd, 0.0);
        for (&bus, own) in mesh.buses.iter().zip(1..) {
            let sum = &mut self.sums[bus * groups + group];
            *sum = Sum {
                strays: sum.strays,
                ..Sum::default()
            };
            sum.add(self.centres[own].load(simd), self.radii[own].load(simd));
            rise = rise.max(sum.size.load(simd));
        }
        self.rises[group].store(rise);
    }

    /// Reads the mesh's gauges from what [`Spread::through_mesh`] left.
    #[inline(always)]
    fn at_terminals<S: Simd>(&mut self, simd: S, scene: Scene, group: usize) {
        let Scene { model, tube, .. } = scene;
        let mut residuals = [Residual::default(); LANES];
        for block in model.rows.len() / LANES..model.blocks() {
            let watched = self.watched_in(block);
            if watched.is_empty() {
                continue;
            }
            let (terms, states) = (scene.group(group), scene.block(simd, block));
            terms::of_rows(
                simd,
                terms,
                states,
                model.rounding,
                #[inline(always)]
                |row, part, value| {
                    residuals[row][part].store(value);
                },
            );
            for (place, gauge) in watched.clone().zip(&self.watched[watched]) {
                let own = model.mesh.sweep.first_terminal + gauge.row - model.rows.len();
                let (mut sum, residual) = (Sum::default(), &residuals[gauge.row % LANES]);
                sum.add(self.centres[own].load(simd), self.radii[own].load(simd));
                self.readings[place * self.groups + group] =
                    sum.reading(simd, gauge, &tube.gains[gauge.row], residual);
            }
        }
    }

    fn measure_witnesses(&mut self, scene: Scene, block: usize) {
        let groups = scene.witnesses.block(block).chunks(LANES);
        for place in self.watched_in(block) {
            for (group, states) in groups.clone().enumerate() {
                self.excesses[place * groups.len() + group] =
                    excesses(&self.watched[place], states);
            }
        }
    }
}

impl<'a> Scene<'a> {
    pub fn new(
        model: &'a Model,
        witnesses: &'a Witnesses,
        tube: &'a Tube,
        terms: &'a [Term],
    ) -> Self {
        Self {
            model,
            witnesses,
            tube,
            terms,
        }
    }

    /// The most that every squared voltage falls, and rises, in any blend alike. Rounding does
    /// both, and inside the band the interface's own is below its blend.
    pub fn shifts(&self) -> [f32; 2] {
        let ([low, high], noise) = (self.model.day.band, self.tube.square_noise);
        [noise + (0.25 * (high - low).powi(2)) as f32, noise]
    }

    #[inline(always)]
    fn block<S: Simd>(&self, simd: S, block: usize) -> (&'a [State], Scales<S>) {
        let scales = self.tube.scales(simd, &self.witnesses.ranges[block]);
        (self.witnesses.block(block), scales)
    }

    fn group(&self, group: usize) -> &'a [Term] {
        let terms = &self.terms[group * LANES..];
        &terms[..LANES.min(terms.len())]
    }

    /// Whether a current may reach its limit anywhere in the tube.
    fn could_bind(&self, gauge: &Gauge) -> bool {
        let flowing = gauge.per_loss * self.tube.gains[gauge.row].most_loss;
        let idle = gauge.per_square * (self.witnesses.flows.highest + self.tube.widths.rise);
        (flowing.sqrt() + idle.sqrt()).powi(2) >= gauge.bound
    }
}

/// How far each of up to 16 witnesses is beyond a gauge's bound, at the worse end of the band.
fn excesses(gauge: &Gauge, states: &[State]) -> F32s {
    let reading = |values: &[F32s; 4]| {
        let [re, im, loss, square] = values.each_ref().map(|it| it.0[gauge.row % LANES]);
        let cross = gauge.per_flow.re * re - gauge.per_flow.im * im;
        gauge.per_loss * loss + cross + gauge.per_square * square
    };
    let mut excesses = F32s::ZERO;
    for (excess, [mean, half]) in excesses.0.iter_mut().zip(states) {
        *excess = reading(mean) + reading(half).abs() - gauge.bound;
    }
    excesses
}
