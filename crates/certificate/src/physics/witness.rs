//! One period's witnesses: their states in blocks of rows, and the range that they span.

use grid::lanes::{C32, F32, F32s, Simd, prelude::*, transposed};
use grid::{Complex, Period, widen};

use super::Dispatch;
use super::flows::{AT_ONCE, Flows};
use super::model::Model;
use super::tile::{LANES, Tile, dot, fit, fused};

/// Four values for each row of a block: their means over the band's ends, and half their differences.
///
/// They are Re F, Im F, l and w. For the mesh's currents, they are i and then F - i.
pub type State = [[F32s; 4]; 2];

/// Bounds over all witnesses, for a block of rows.
#[derive(Clone, Copy, Debug)]
pub struct Range {
    /// The most of l and of |F|²/w.
    pub loss: F32s,
    /// The most of |F|²/w².
    pub ratio: F32s,
    /// The least and the most w.
    pub squares: [F32s; 2],
}

#[derive(Clone, Debug, Default)]
pub struct Witnesses {
    pub count: usize,
    /// For each block of rows, and then of the mesh's currents: every witness's state.
    states: Vec<State>,
    /// For each stretch, its lower limits and then its upper ones: how far each witness is beyond
    /// them at worst, in whole groups.
    excesses: Vec<F32s>,
    /// For each stretch, the buses at which the centre has least room below and above.
    pub tightest: Vec<[u32; 2]>,
    pub ranges: Vec<Range>,
    /// For each block of the mesh's buses, the most of |i|², |F - i|² and |F|².
    pub currents: Vec<[F32s; 3]>,
    /// For each witness, the flow that reaches the interface at each end of the band.
    pub arriving: Vec<[Complex; 2]>,
    pub flows: Flows,
}

impl Witnesses {
    /// Fails with the place of a dispatch that has no power flow.
    #[inline(always)]
    pub fn solve<S: Simd>(
        &mut self,
        simd: S,
        model: &Model,
        period: &Period,
        dispatches: &[Dispatch],
    ) -> Result<(), usize> {
        self.count = dispatches.len();
        let (blocks, mesh_blocks) = (model.blocks(), model.mesh.buses.len().div_ceil(LANES));
        // Room for whole batches, so that a few more witnesses seldom need fresh pages.
        let room = self.count.next_multiple_of(AT_ONCE);
        fit(&mut self.states, (blocks + mesh_blocks) * room);
        fit(
            &mut self.excesses,
            2 * model.stretches.len() * self.count.div_ceil(LANES),
        );
        let empty = Range {
            loss: F32s::ZERO,
            ratio: F32s::ZERO,
            squares: [F32s::splat(f32::MAX), F32s::ZERO],
        };
        self.ranges = vec![empty; blocks];
        self.currents = vec![Default::default(); mesh_blocks];
        self.arriving.clear();
        self.flows.begin(model, period);
        for (batch, dispatches) in dispatches.chunks(AT_ONCE).enumerate() {
            let solved = self.flows.solve(simd, model, dispatches);
            solved.map_err(|place| batch * AT_ONCE + place)?;
            let (flow, _) = self.flows.rows[model.rows.len() - 1];
            let ends = |place: usize| [0, 1].map(|end| widen(flow.lane(2 * place + end)));
            self.arriving.extend((0..dispatches.len()).map(ends));
            self.keep_rows(simd, model, batch);
            self.keep_currents(simd, batch);
            self.keep_excesses(simd, model, batch);
            if batch == 0 {
                self.find_tightest(model);
            }
        }
        Ok(())
    }

    /// Every witness's state in one block. The mesh's currents follow the rows.
    #[inline(always)]
    pub fn block(&self, block: usize) -> &[State] {
        &self.states[block * self.count..][..self.count]
    }

    /// How far each witness is beyond a stretch's lower limits (side 0) or its upper ones (1).
    #[inline(always)]
    pub fn excesses(&self, stretch: usize, side: usize) -> &[F32s] {
        let groups = self.count.div_ceil(LANES);
        &self.excesses[(2 * stretch + side) * groups..][..groups]
    }

    #[inline(always)]
    fn keep_excesses<S: Simd>(&mut self, simd: S, model: &Model, batch: usize) {
        let groups = self.count.div_ceil(LANES);
        for (rows, excesses) in model
            .stretches
            .iter()
            .zip(self.excesses.chunks_exact_mut(2 * groups))
        {
            let [mut below, mut above] = [F32::splat(simd, f32::MIN); 2];
            for (row, square) in model.rows[rows.clone()]
                .iter()
                .zip(&self.flows.squares[rows.clone()])
            {
                let (square, (_, [lower, upper])) =
                    (square.load(simd), row.bus.unwrap_or_default());
                (below, above) = (below.max(-square + lower), above.max(square - upper));
            }
            let (low_ends, high_ends) = below.deinterleave(above);
            let worse = low_ends.max(high_ends).to_array();
            for (side, worse) in worse.as_chunks::<AT_ONCE>().0.iter().enumerate() {
                excesses[side * groups + batch / 2].0.as_chunks_mut().0[batch % 2] = *worse;
            }
        }
    }

    fn find_tightest(&mut self, model: &Model) {
        let tightest = |rows: &std::ops::Range<usize>| {
            let mut found = [(f32::MAX, 0); 2];
            for index in rows.clone() {
                let (bus, [lower, upper]) = model.rows[index].bus.unwrap_or_default();
                let [low, high, ..] = self.flows.squares[index].0;
                for (found, room) in found
                    .iter_mut()
                    .zip([low.min(high) - lower, upper - low.max(high)])
                {
                    if room < found.0 {
                        *found = (room, bus);
                    }
                }
            }
            found.map(|(_, bus)| bus)
        };
        self.tightest.clear();
        self.tightest.extend(model.stretches.iter().map(tightest));
    }

    #[inline(always)]
    fn keep_rows<S: Simd>(&mut self, simd: S, model: &Model, batch: usize) {
        let Flows { rows, squares, .. } = &self.flows;
        let blocks = rows.as_chunks::<LANES>().0.iter().zip(&mut self.ranges);
        let states = self.states.chunks_exact_mut(self.count);
        let mut tiles = [Tile::default(); 4];
        for (block, ((rows, range), states)) in blocks.zip(states).enumerate() {
            let (states, first) = (&mut states[batch * AT_ONCE..], block * LANES);
            keep(simd, |line| &rows[line].0.re, 0, &mut tiles, states);
            keep(simd, |line| &rows[line].0.im, 1, &mut tiles, states);
            keep(simd, |line| &rows[line].1, 2, &mut tiles, states);
            let divisors: [usize; LANES] = std::array::from_fn(|line| model.divisor(first + line));
            keep(simd, |line| &squares[divisors[line]], 3, &mut tiles, states);

            let [mut low, mut high] = [range.squares[0].load(simd), range.squares[1].load(simd)];
            let (mut most, mut ratio) = (range.loss.load(simd), range.ratio.load(simd));
            for lane in 0..LANES {
                let [re, im, loss, square] = line(simd, &tiles, lane);
                let flow = C32::new(re, im);
                let inverse = F32::splat(simd, 1.0) / square;
                let exact = dot(flow, flow) * inverse;
                (most, ratio) = (most.max(loss.max(exact)), ratio.max(exact * inverse));
                (low, high) = (low.min(square), high.max(square));
            }
            *range = Range {
                loss: most.into(),
                ratio: ratio.into(),
                squares: [low.into(), high.into()],
            };
        }
    }

    #[inline(always)]
    fn keep_currents<S: Simd>(&mut self, simd: S, batch: usize) {
        let blocks = self.flows.mesh.currents.as_chunks::<LANES>().0.iter();
        let states = self
            .states
            .chunks_exact_mut(self.count)
            .skip(self.ranges.len());
        let mut tiles = [Tile::default(); 4];
        for ((buses, most), states) in blocks.zip(&mut self.currents).zip(states) {
            let states = &mut states[batch * AT_ONCE..];
            keep(simd, |line| &buses[line][0].re, 0, &mut tiles, states);
            keep(simd, |line| &buses[line][0].im, 1, &mut tiles, states);
            keep(simd, |line| &buses[line][1].re, 2, &mut tiles, states);
            keep(simd, |line| &buses[line][1].im, 3, &mut tiles, states);
            for lane in 0..LANES {
                let [a, b, c, d] = line(simd, &tiles, lane);
                let (current, rest) = (C32::new(a, b), C32::new(c, d));
                for (most, value) in most.iter_mut().zip([current, rest, current + rest]) {
                    most.store(most.load(simd).max(dot(value, value)));
                }
            }
        }
    }
}

#[inline(always)]
fn line<S: Simd>(simd: S, [a, b, c, d]: &[Tile; 4], lane: usize) -> [F32<S>; 4] {
    [
        a[lane].load(simd),
        b[lane].load(simd),
        c[lane].load(simd),
        d[lane].load(simd),
    ]
}

/// Turns one of a block's four values into its tile, and stores it in a batch of witnesses' states.
#[inline(always)]
fn keep<'a, S: Simd>(
    simd: S,
    of_row: impl Fn(usize) -> &'a F32s,
    part: usize,
    tiles: &mut [Tile; 4],
    states: &mut [State],
) {
    let mut lines = [F32s::ZERO.load(simd); LANES];
    for (row, line) in lines.iter_mut().enumerate() {
        *line = of_row(row).load(simd);
    }
    let lines = transposed(lines);
    for place in 0..AT_ONCE {
        let (low, high) = (lines[2 * place], lines[2 * place + 1]);
        tiles[part][2 * place].store(low);
        tiles[part][2 * place + 1].store(high);
        if let Some([mean, half]) = states.get_mut(place) {
            mean[part].store(fused(low, 0.5, high * 0.5));
            half[part].store(fused(low, -0.5, high * 0.5));
        }
    }
}
