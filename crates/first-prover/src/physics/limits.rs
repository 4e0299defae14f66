//! Bounds each limit over the cells by a quadratic in the weights.
//!
//! Every limit is linear in a row's values. Let g_k be how far witness k is beyond it, with its
//! term's deviation, and c_jk the most that an edge's term adds. At weights m, the limit holds if
//!
//! ```text
//! sum of m_k² g_k  +  sum over j < k of m_j m_k (g_j + g_k + c_jk)  <=  0
//! ```

use grid::Limit;

use super::CENTRE;
use super::gather::Gather;
use super::pull::Quadratics;
use super::reach::Reach;
use super::row::TOP;
use super::scene::{Lanes, Scene};
use super::skeleton::{Edge, Rank};
use super::spread::{Spread, Watched};
use super::tile::{LANES, at, fit, fused};
use crate::lanes::{F32, F32s, Simd, prelude::*};

/// The edges in one group's lanes. A lane with no edge has a floor that no entry passes.
#[derive(Clone)]
struct Group {
    ends: [Gather; 2],
    /// Four times the square of each edge's share.
    shares: F32s,
    floors: F32s,
    /// Whether each of its edges has an end at the centre or a pole.
    is_far: bool,
}

/// Whether some blend may reach a stretch's voltage limits on one side, or those of one below it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Concern {
    None,
    Below,
    Own,
}

/// Takes limits one at a time, and keeps the parts of their quadratics that may call for a pull.
pub struct Judge<'a> {
    lanes: &'a Lanes,
    reaches: &'a [F32s],
    /// The most that any blend lowers, and raises, any squared voltage.
    rooms: [f32; 2],
    shifts: [f32; 2],
    groups: Vec<Group>,
    /// The centre and the poles.
    hubs: Vec<usize>,
    /// For the limit at hand, each vertex's g. The lanes after them are far below zero.
    excesses: Vec<F32s>,
    padding: Vec<F32s>,
    quadratics: &'a mut Quadratics,
    /// The limit that the centre is furthest beyond, if it lacks room at any.
    broken: Option<(f32, Limit)>,
}

impl<'a> Judge<'a> {
    pub fn new(
        lanes: &'a Lanes,
        edges: &[Edge],
        reach: &'a Reach,
        quadratics: &'a mut Quadratics,
    ) -> Self {
        let reaches = &reach.terms[..];
        let empty = Group {
            ends: Default::default(),
            shares: F32s::ZERO,
            floors: F32s::splat(f32::INFINITY),
            is_far: true,
        };
        let mut groups = vec![empty; reaches.len()];
        for (edge, lane) in edges.iter().zip(lanes.first_edge..) {
            let (group, lane) = (&mut groups[lane / LANES], lane % LANES);
            group.ends[0].pick(lane, edge.ends[0]);
            group.ends[1].pick(lane, edge.ends[1]);
            group.shares.0[lane] = (3.999 * edge.share * edge.share) as f32;
            group.floors.0[lane] = 0.0;
            group.is_far &= edge.ranks[1] >= Rank::Centre;
        }
        let mut padding = vec![F32s::splat(f32::MIN); lanes.unit.div_ceil(LANES)];
        for vertex in 0..lanes.unit {
            padding[vertex / LANES].0[vertex % LANES] = 0.0;
        }
        let poles = edges
            .iter()
            .filter(|edge| edge.ranks == [Rank::Centre, Rank::Pole]);
        quadratics.clear(lanes.unit);
        Self {
            lanes,
            reaches,
            rooms: [0, 1].map(|way| reach.most(lanes, &reach.strays(way))),
            shifts: reach.shifts,
            groups,
            hubs: poles.map(|edge| edge.ends[1]).chain([CENTRE]).collect(),
            excesses: padding.clone(),
            padding,
            quadratics,
            broken: None,
        }
    }

    /// Judges every limit. Fails with one at which the centre has no room. `paths` is working space.
    #[inline(always)]
    pub fn run<S: Simd>(
        mut self,
        simd: S,
        (scene, spread): (Scene, &Spread),
        paths: &mut [Vec<F32s>; 2],
    ) -> Result<(), Limit> {
        let (model, groups) = (scene.model, self.groups.len());
        let of_witnesses = spread.excesses.chunks_exact(self.excesses.len());
        let readings = spread.readings.chunks_exact(groups).zip(of_witnesses);
        for (Watched { gauge, .. }, (added, excesses)) in spread.watched.iter().zip(readings) {
            self.excesses.copy_from_slice(excesses);
            self.judge(
                simd,
                || Limit::Current(gauge.branch),
                added,
                gauge.per_square,
            );
        }

        for path in &mut *paths {
            fit(path, model.slots * groups);
            path[TOP * groups..][..groups].fill(F32s::ZERO);
        }
        let shifts = self.shifts;
        let concerns = self.concerns(simd, scene);
        let steps = spread.steps.chunks_exact(groups);
        for (stretch, (rows, steps)) in model.stretches.iter().zip(steps).enumerate().rev() {
            let row = &model.rows[rows.end - 1];
            let [own, above] = [row.slot, row.onto].map(|slot| slot as usize * groups);
            for (side, path) in paths.iter_mut().enumerate() {
                let concern = concerns[stretch][side];
                if concern == Concern::None {
                    continue;
                }
                // Backwards, so that memory is read in one descending run.
                for (group, step) in steps.iter().enumerate().rev() {
                    let sum = path[above + group].load(simd) + step.load(simd, side);
                    path[own + group].store(sum);
                }
                if concern == Concern::Below {
                    continue;
                }
                let own_excesses = scene.witnesses.excesses(stretch, side);
                for (excess, own) in self.excesses.iter_mut().zip(own_excesses) {
                    excess.store(own.load(simd) + shifts[side]);
                }
                let limit = || {
                    let bus = scene.witnesses.tightest(model, stretch, side);
                    [Limit::LowVoltage(bus), Limit::HighVoltage(bus)][side]
                };
                self.judge(simd, limit, &path[own..][..groups], 0.0);
            }
        }
        self.broken.map_or(Ok(()), |(_, limit)| Err(limit))
    }

    /// For each stretch, its lower limits and then its upper ones.
    #[inline(always)]
    fn concerns<S: Simd>(&self, simd: S, scene: Scene) -> Vec<[Concern; 2]> {
        let (model, shifts) = (scene.model, self.shifts);
        let mut concerns = vec![[Concern::None; 2]; model.stretches.len()];
        let mut is_near_below = vec![[false; 2]; model.slots];
        for (stretch, rows) in model.stretches.iter().enumerate() {
            let row = &model.rows[rows.end - 1];
            let below = std::mem::take(&mut is_near_below[row.slot as usize]);
            for side in 0..2 {
                let mut highest = F32::splat(simd, f32::MIN);
                let excesses = scene.witnesses.excesses(stretch, side);
                for (own, padding) in excesses.iter().zip(&self.padding) {
                    highest = highest.max(own.load(simd) + shifts[side] + padding.load(simd));
                }
                let is_near = highest.simd_ge(-self.rooms[side]).any_true();
                is_near_below[row.onto as usize][side] |= is_near || below[side];
                concerns[stretch][side] = match (is_near, below[side]) {
                    (true, _) => Concern::Own,
                    (false, true) => Concern::Below,
                    (false, false) => Concern::None,
                };
            }
        }
        concerns
    }

    /// `self.excesses` holds the witnesses' own, and `added` what each term adds before feedback.
    /// The limit also moves by `per_square` for each unit that a squared voltage does.
    #[inline(always)]
    fn judge<S: Simd>(
        &mut self,
        simd: S,
        limit: impl Fn() -> Limit,
        added: &[F32s],
        per_square: f32,
    ) {
        let Self { lanes, reaches, .. } = *self;
        let per_reach = at(added, lanes.unit) + per_square;
        let total = |lane: usize| at(added, lane) + at(reaches, lane) * per_reach;
        let doubt = total(lanes.doubt);

        let mut highest = F32::splat(simd, f32::MIN);
        let vertices = self.excesses.iter_mut().zip(&self.padding);
        for ((excess, padding), (added, reach)) in vertices.zip(added.iter().zip(reaches)) {
            let moved = fused(reach.load(simd), per_reach, added.load(simd));
            excess.accumulate(moved + (padding.load(simd) + doubt));
            highest = highest.max(excess.load(simd));
        }
        let (highest, central) = (highest.reduce_max(), at(&self.excesses, CENTRE));
        if !(central < 0.0 && central.is_normal())
            && self.broken.is_none_or(|(most, _)| central > most)
        {
            self.broken = Some((central, limit()));
        }

        let of_hubs = self.hubs.iter().map(|&hub| at(&self.excesses, hub));
        let most_ends = [2.0 * highest, highest + of_hubs.fold(f32::MIN, f32::max)];
        let mut is_kept = highest > 0.0;
        for (index, (group, (added, reach))) in self
            .groups
            .iter()
            .zip(added.iter().zip(reaches))
            .enumerate()
        {
            let moved = fused(reach.load(simd), per_reach, added.load(simd));
            let floors = group.floors.load(simd);
            if (moved + most_ends[usize::from(group.is_far)])
                .simd_le(floors)
                .all_true()
            {
                continue;
            }
            let first = group.ends[0].from(simd, &self.excesses);
            let second = group.ends[1].from(simd, &self.excesses);
            let twice = first + second + moved;
            let room = first * second * group.shares.load(simd);
            let fits = first.simd_lt(0.0) & (twice * twice).simd_lt(room);
            let mut failing = !((twice.simd_le(floors) | fits).to_bitmask() as u16);
            let twice = F32s::from(twice);
            while failing != 0 {
                let lane = failing.trailing_zeros() as usize;
                let edge = index * LANES + lane - lanes.first_edge;
                self.quadratics.enter(edge, twice.0[lane]);
                (is_kept, failing) = (true, failing & (failing - 1));
            }
        }
        if is_kept {
            // The skeleton's first edges are the spokes, in order.
            let spoke =
                |k: usize| central + at(&self.excesses, k) + total(lanes.first_edge + k - 1);
            let entries = (0..lanes.unit).map(|k| [at(&self.excesses, k), spoke(k)]);
            self.quadratics.keep(entries);
        }
    }
}
