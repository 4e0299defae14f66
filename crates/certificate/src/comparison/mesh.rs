//! The rows that loops join. Their flows and their W are linear in what they inject, and in each loop's area.

use grid::lanes::{F32, F32s, Simd, prelude::*};
use grid::{Complex, Ladder};

use super::matrix::Matrix;
use super::span::Spans;

#[derive(Clone, Debug)]
pub struct Mesh {
    /// Each comes after its parent.
    pub members: Vec<Member>,
    pub loops: Vec<Loop>,
    /// From each member's P and Q in turn, and then each loop's Φ, to the P and Q of each member's M.
    pub flows: Matrix,
    /// From the same without the curves, and then each member's curves, to its u less the interface's W.
    pub steps: Matrix,
    /// 2X̂. No entry is negative.
    pub rises: Matrix,
    /// From the members' discs to those of their flows, and to their u.
    pub discs: [Matrix; 2],
    /// The inverse of `rises`.
    pub ladder: Ladder,
}

#[derive(Clone, Debug)]
pub struct Member {
    /// Its place in its block.
    pub row: usize,
    /// `None` next to the interface.
    pub parent: Option<usize>,
    /// The member that it is a copy of.
    pub original: Option<usize>,
    pub z: Complex,
}

#[derive(Clone, Debug)]
pub struct Loop {
    pub copy: usize,
    /// Each member whose branch is in it, with 1 on the way to the copy, and -1 on that to its original.
    pub members: Vec<(usize, f32)>,
    /// The sum of their |z|, over π.
    pub reach: f32,
}

/// By member, and then by what is injected at each member, and added round each loop.
struct Response {
    flows: Vec<Vec<Complex>>,
    /// The sum of z* M on the way from the interface.
    steps: Vec<Vec<Complex>>,
}

impl Mesh {
    pub fn new(members: Vec<Member>) -> Self {
        let copies = members.iter().enumerate();
        let loops = copies.filter_map(|(copy, it)| Some(Loop::new(&members, [copy, it.original?])));
        let (loops, count) = (Vec::from_iter(loops), members.len());
        let own = Response::new(&members, &loops, |z| z.conj());
        let compared = Response::new(&members, &loops, |z| z.im.into()).steps;
        let inputs = 2 * count + loops.len();
        let entry = |row: &[Complex], input: usize| match input.checked_sub(count) {
            Some(column) if column >= count => row[column] * Complex::I,
            _ => row[input / 2] * [Complex::ONE, Complex::I][input % 2],
        };
        let rise = |row: usize, column: usize| 2.0 * compared[row][column].re.max(0.0);
        let size = |it: Complex| it.norm_sqr().sqrt();
        let branches = members
            .iter()
            .enumerate()
            .map(|(index, it)| (it.original.unwrap_or(index), it.parent, 0.5 / it.z.im));
        Self {
            flows: Matrix::new([2 * count, inputs], |row, input| {
                let found = entry(&own.flows[row / 2], input);
                [found.re, found.im][row % 2]
            }),
            steps: Matrix::new([count, inputs + count], |row, input| {
                match input.checked_sub(inputs) {
                    Some(curves) => -2.0 * own.steps[row][curves].im - rise(row, curves),
                    None => 2.0 * entry(&own.steps[row], input).re,
                }
            }),
            rises: Matrix::new([count; 2], rise),
            discs: [(&own.flows, 1.0), (&own.steps, 2.0)].map(|(it, factor)| {
                Matrix::new([count; 2], |row, column| factor * size(it[row][column]))
            }),
            ladder: Ladder::new(count, branches),
            members,
            loops,
        }
    }

    /// Each member's y, where its curves give a constant plus a slope times that.
    #[inline(always)]
    pub fn solve<S: Simd>(&self, simd: S, curves: &[Spans]) -> Vec<F32<S>> {
        let (ladder, count) = (&self.ladder, self.members.len());
        let (mut grounds, mut found) = (Vec::with_capacity(count), Vec::with_capacity(count));
        for (&ground, [constant, slope]) in ladder.grounds.iter().zip(curves) {
            grounds.push(F32::splat(simd, ground as f32) - slope.load(simd));
            found.push(constant.load(simd));
        }
        let mut links = Vec::with_capacity(ladder.links.len());
        for &link in &ladder.links {
            links.push(F32s::splat(link as f32).load(simd));
        }
        ladder.solve(&mut grounds, &mut links, &mut found);
        for it in &self.loops {
            found[it.copy] = found[self.members[it.copy].original.unwrap_or(it.copy)];
        }
        found
    }
}

impl Loop {
    fn new(members: &[Member], ends: [usize; 2]) -> Self {
        let mut signs = vec![0.0; members.len()];
        for (end, sign) in ends.into_iter().zip([1.0, -1.0]) {
            way(members, end).for_each(|it| signs[it] += sign);
        }
        let own = Vec::from_iter(signs.into_iter().enumerate().filter(|it| it.1 != 0.0));
        let length: f64 = own.iter().map(|it| members[it.0].z.norm_sqr().sqrt()).sum();
        Self {
            copy: ends[0],
            members: own,
            reach: (length / std::f64::consts::PI) as f32,
        }
    }
}

/// A member, and those above it.
fn way(members: &[Member], from: usize) -> impl Iterator<Item = usize> {
    std::iter::successors(Some(from), |&it| members[it].parent)
}

impl Response {
    /// Starts from the tree, and closes one loop after another. A flow makes a step of `weight` times itself.
    fn new(members: &[Member], loops: &[Loop], weight: impl Fn(Complex) -> Complex) -> Self {
        let count = members.len();
        let mut flows = vec![vec![Complex::ZERO; count + loops.len()]; count];
        for (own, column) in (0..count).flat_map(|end| way(members, end).map(move |it| (it, end))) {
            flows[own][column] = Complex::ONE;
        }
        let mut steps = flows.clone();
        for (index, member) in members.iter().enumerate() {
            for column in 0..count {
                let above = member.parent.map_or(Complex::ZERO, |it| steps[it][column]);
                steps[index][column] = above + weight(member.z) * flows[index][column];
            }
        }
        for (index, &Loop { copy, .. }) in loops.iter().enumerate() {
            let original = members[copy].original.unwrap_or(copy);
            let pairs = steps[original].iter().zip(&steps[copy]);
            let mut apart = Vec::from_iter(pairs.map(|(original, copy)| original - copy));
            apart[count + index] = Complex::ONE;
            let round = apart[original] - apart[copy];
            for row in flows.iter_mut().chain(&mut steps) {
                let share = (row[copy] - row[original]) / round;
                for (entry, apart) in row.iter_mut().zip(&apart) {
                    *entry += share * apart;
                }
            }
        }
        Self { flows, steps }
    }
}
