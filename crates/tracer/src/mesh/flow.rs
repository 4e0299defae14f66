//! A mesh's voltages and prices, each by fixed-point iteration on a factored matrix.
//!
//! With D the power that a node draws and A the scaled admittance matrix, `A x = −conj(D / x)`.
//! Stationarity in x gives the prices, through `φ = λ conj(x)`:
//!
//! ```text
//! Aᵀ φ = (conj(λ) D − 2 w ν) / x + the current limits' terms
//! ```
//!
//! As in a tree, S and ν are gathered at the root's last voltage, and then w and λ spread from its new one.

use grid::cache::{ahead, prefetch};
use grid::lanes::{C32, C32s, F32, F32s, Simd, prelude::*};

use super::Mesh;
use super::inside::Inside;
use crate::algebra::splat;
use crate::devices::Reader;
use crate::limits::Limits;
use crate::model::Model;
use crate::tree::{COLLAPSE, Cell};

const MOST_ROUNDS: usize = 5;
/// A round that moves no voltage by more than this is the last.
const SETTLED: f32 = 1e-3;

/// One mesh's state.
pub struct Flow {
    /// By node.
    voltages: Vec<C32s>,
    /// The sources of the voltages' equation, and then of the prices'.
    sources: Vec<C32s>,
    /// The power that each line's series impedance delivers to its to node.
    pub flows: Vec<C32s>,
    /// The power that the root sends into the mesh.
    pub supplied: C32s,
}

/// Working space that the meshes share.
pub struct Scratch {
    /// By node: what it draws, and its `w`.
    draws: Vec<C32s>,
    levels: Vec<F32s>,
    /// By entry of the factor.
    differences: Vec<C32s>,
    inside: Inside,
}

impl Scratch {
    pub fn new(meshes: &[Mesh]) -> Self {
        let most = |count: fn(&Mesh) -> usize| meshes.iter().map(count).max().unwrap_or(0);
        let nodes = most(|mesh| mesh.scales.len());
        Self {
            draws: vec![C32s::ZERO; nodes],
            levels: vec![F32s::ZERO; nodes],
            differences: vec![C32s::ZERO; most(|mesh| mesh.solver.entries())],
            inside: Inside::new(
                nodes,
                most(|mesh| mesh.links.len()),
                most(|mesh| mesh.stops.len()),
            ),
        }
    }
}

/// `value / x`, held finite beyond voltage collapse.
#[inline(always)]
fn over<S: Simd>(value: C32<S>, voltage: C32<S>) -> C32<S> {
    value.mul_conj(voltage) * voltage.norm_sqr().max(COLLAPSE).recip()
}

impl Flow {
    pub fn new(mesh: &Mesh) -> Self {
        Self {
            voltages: vec![C32s::ZERO; mesh.scales.len()],
            sources: vec![C32s::ZERO; mesh.scales.len()],
            flows: vec![C32s::ZERO; mesh.links.len()],
            supplied: C32s::ZERO,
        }
    }

    /// Finds the flows, from the nodes' last `w` and `leans`, which are the imaginary parts of their `x`.
    #[inline(always)]
    pub fn solve<S: Simd>(
        &mut self,
        simd: S,
        mesh: &Mesh,
        reader: Reader,
        cells: &mut [Cell],
        leans: &mut [F32s],
        scratch: &mut Scratch,
    ) {
        let (voltages, sources) = (&mut self.voltages[..], &mut self.sources[..]);
        let (draws, leans) = (
            &mut scratch.draws[..voltages.len()],
            &mut leans[mesh.sections.clone()],
        );
        prefetch(voltages);
        prefetch(sources);
        let level = cells[mesh.root].voltage.load(simd);
        let root = C32::new(level.sqrt(), splat(simd, 0.0));
        let nodes = &mut cells[mesh.sections.clone()];
        (voltages[0], draws[0], scratch.levels[0]) = (root.into(), C32s::ZERO, level.into());
        for (((voltage, draw), (cell, lean)), scale) in
            (voltages.iter_mut().zip(&mut *draws).skip(1))
                .zip(nodes.iter().zip(&*leans))
                .zip(&mesh.scales[1..])
        {
            let lean = lean.load(simd);
            let along = cell.voltage.load(simd).mul_sub(scale.recip(), lean * lean);
            voltage.store(C32::new(along.max(0.0).sqrt(), lean));
            draw.store(cell.flow.load(simd));
        }
        mesh.solver.prefetch();
        scratch.inside.share_out(simd, mesh, reader, draws);
        let mut current = C32::zero(simd);
        for _ in 0..MOST_ROUNDS {
            for ((source, voltage), draw) in sources.iter_mut().zip(&*voltages).zip(&*draws) {
                source.store(-over(draw.load(simd), voltage.load(simd)).conj());
            }
            current = mesh.solver.eliminate::<S, false>(sources, root);
            let moved = mesh
                .solver
                .substitute(simd, sources, voltages, &mut scratch.differences);
            if !moved.simd_gt(SETTLED * SETTLED).any_true() {
                break;
            }
        }
        self.supplied.store(root.mul_conj(current));
        let found = voltages
            .iter()
            .zip(&*draws)
            .zip(scratch.levels.iter_mut().zip(&mesh.scales));
        for (((voltage, draw), (own, &scale)), (cell, lean)) in
            found.skip(1).zip(nodes.iter_mut().zip(leans))
        {
            let (voltage, draw) = (voltage.load(simd), draw.load(simd));
            let squared = (voltage.norm_sqr() * scale).max(COLLAPSE);
            own.store(squared);
            lean.store(voltage.im);
            cell.flow.store(draw);
            cell.fall.store(level.mul_sub(scale, squared));
        }
    }

    /// Notes the limits after a solve, and adds the mesh's S and ν to its root's.
    #[inline(always)]
    pub fn gather<S: Simd>(
        &mut self,
        simd: S,
        model: &Model,
        mesh: &Mesh,
        cells: &mut [Cell],
        limits: &mut Limits,
        scratch: &mut Scratch,
    ) {
        let (voltages, sources) = (&self.voltages[..], &mut self.sources[..]);
        let (levels, screen) = (&scratch.levels[..], limits.screen(simd));
        sources[0].store(C32::zero(simd));
        let nodes = sources.iter_mut().zip(voltages).zip(levels).skip(1);
        for (((source, voltage), level), cell) in nodes.zip(&cells[mesh.sections.clone()]) {
            let mut term = cell.flow.load(simd).mul_conj(cell.price.load(simd));
            term.re -= level.load(simd) * cell.pressure.load(simd) * 2.0;
            source.store(over(term, voltage.load(simd)));
        }
        let mut walker = scratch.inside.walker(simd, model, mesh, levels);
        for (index, (link, flow)) in mesh.links.iter().zip(&mut self.flows).enumerate() {
            let to = voltages[link.to].load(simd);
            let sign = if link.from > link.to { 1.0 } else { -1.0 };
            let difference = scratch.differences[link.entry].load(simd) * sign;
            let delivered = to.mul_conj(difference.mul_add(link.gain, to * link.idle_current));
            ahead(flow).store(delivered);
            let bound = walker.walk::<S, false>(index, delivered).loading.value;
            limits.screen_current(screen, mesh.places.start + index, bound);
        }
        walker.note_voltages(screen, limits);
        for (index, (link, place)) in mesh.links.iter().zip(mesh.places.clone()).enumerate() {
            if let Some((current, reserves)) = limits.current_with_reserves(place) {
                let (level, delivered) = (levels[link.to].load(simd), self.flows[index].load(simd));
                current.note(walker.walk::<S, true>(index, delivered), reserves, level);
                let toll = current.price_of_power(link.rating, level);
                let toll = toll.mul_conj(voltages[link.to].load(simd));
                sources[link.from].accumulate(toll * -link.gain);
                sources[link.to].accumulate(toll * (link.gain - link.idle_current));
            }
        }
        let (root, along) = (&mut cells[mesh.root], voltages[0].re.load(simd));
        let (price, supplied) = (root.price.load(simd), self.supplied.load(simd));
        let lacking = mesh.solver.eliminate::<S, true>(sources, price * along);
        root.flow.accumulate(supplied);
        root.pressure.accumulate(
            lacking.re.mul_add(along, price.dot(supplied)) / (levels[0].load(simd) * 2.0),
        );
    }

    /// Carries w and λ out from the root. Returns the most that any w moved.
    #[inline(always)]
    pub fn spread<S: Simd>(&mut self, simd: S, mesh: &Mesh, cells: &mut [Cell]) -> F32<S> {
        let (level, price) = (
            cells[mesh.root].voltage.load(simd),
            cells[mesh.root].price.load(simd),
        );
        mesh.solver
            .substitute_transposed(&mut self.sources, price * self.voltages[0].re.load(simd));
        let (nodes, mut moved) = (
            self.sources.iter().zip(&self.voltages).zip(&mesh.scales),
            splat(simd, 0.0),
        );
        for (((solved, voltage), &scale), cell) in
            nodes.skip(1).zip(&mut cells[mesh.sections.clone()])
        {
            let own = level.mul_sub(scale, cell.fall.load(simd)).max(COLLAPSE);
            moved = moved.max((own - cell.voltage.load(simd)).abs());
            cell.voltage.store(own);
            cell.price
                .store(over(solved.load(simd), voltage.load(simd).conj()));
        }
        moved
    }
}
