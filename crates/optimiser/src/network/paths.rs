//! Half a solve for right-hand sides that each pull at a few buses.
//!
//! `L⁻¹x` is then zero but along the path from those to the root of the elimination tree. Eight that
//! are near each other share most of theirs, and go together.

use grid::Complex;

use super::block::{Block, PRICE, Vector};
use crate::dense::{Dense, subtract_product};
use crate::lanes::*;
use crate::sparse::{Matrix, Operator, Pattern};

type Vectors = [F64s; 4];

#[derive(Default)]
pub struct Paths(Vec<Bundle>);

struct Bundle {
    /// In order.
    nodes: Vec<u32>,
    values: Vec<Vectors>,
}

#[inline(always)]
fn subtract<S: Simd>(simd: S, block: &Block, x: &Vectors, sums: &mut Vectors) {
    for (row, sum) in block.0.iter().zip(sums) {
        let mut left = sum.load(simd);
        for (entry, x) in row.iter().zip(x) {
            left = x.load(simd).mul_add(-entry, left);
        }
        sum.store(left);
    }
}

impl Paths {
    /// Each pull has powers at nodes, by their ranks. Also returns the upper triangle of `XᵀA⁻¹X`.
    pub fn new(
        matrix: &Matrix<Block>,
        pattern: &Pattern,
        pulls: &[Vec<(usize, Complex)>],
    ) -> (Self, Dense) {
        let (diagonal, lower) = matrix.entries.split_at(pattern.size());
        let (mut places, mut bundles) = (vec![u32::MAX; pattern.size()], Vec::new());
        let count = pulls.len().div_ceil(LANES);
        let mut products = Dense::zero(count, count);
        for (across, pulls) in pulls.chunks(LANES).enumerate() {
            let mut nodes = Vec::new();
            for &(first, _) in pulls.iter().flatten() {
                let mut next = Some(first as u32);
                while let Some(node) = next.filter(|it| places[*it as usize] == u32::MAX) {
                    places[node as usize] = 0;
                    nodes.push(node);
                    next = pattern.rows()[pattern.column(node as usize)]
                        .first()
                        .copied();
                }
            }
            nodes.sort_unstable();
            for (place, node) in (0..).zip(&nodes) {
                places[*node as usize] = place;
            }
            let mut values = vec![[F64s::ZERO; 4]; nodes.len()];
            let mut divided = values.clone();
            for (lane, pull) in pulls.iter().enumerate() {
                for &(node, power) in pull {
                    let value = &mut values[places[node] as usize];
                    value[PRICE].0[lane] += power.re;
                    value[PRICE + 1].0[lane] += power.im;
                }
            }
            dispatch!(simd => {
                for (place, &node) in nodes.iter().enumerate() {
                    let (known, column) = (values[place], pattern.column(node as usize));
                    for (entry, &row) in lower[column.clone()].iter().zip(&pattern.rows()[column]) {
                        subtract(simd, entry, &known, &mut values[places[row as usize] as usize]);
                    }
                    subtract(simd, &diagonal[node as usize], &known, &mut divided[place]);
                }
            });
            bundles.push(Bundle { nodes, values });
            dispatch!(simd => {
                for (down, other) in bundles.iter().enumerate() {
                    // Most of the nodes that both have come in a few long runs.
                    let mut at = 0;
                    while let Some(&node) = other.nodes.get(at) {
                        let (first, place) = (at, places[node as usize] as usize);
                        at += 1;
                        if place < divided.len() {
                            while at < other.nodes.len() && places[other.nodes[at] as usize] as usize == place + at - first {
                                at += 1;
                            }
                            let (a, b) = (other.values[first..at].as_flattened(), divided[place..].as_flattened());
                            subtract_product(simd, a, b, products.tile(down, across));
                        }
                    }
                }
            });
            for &node in &bundles[across].nodes {
                places[node as usize] = u32::MAX;
            }
        }
        (Self(bundles), products)
    }

    /// `Xᵀ` times the solution, given the first half of its solve.
    pub fn read(&self, halfway: &[Vector]) -> Vec<f64> {
        let product = |bundle: &Bundle| {
            dispatch!(simd => {
                let mut sums = [zero(simd); 4];
                for (&node, values) in bundle.nodes.iter().zip(&bundle.values) {
                    for ((sum, value), x) in sums.iter_mut().zip(values).zip(halfway[node as usize]) {
                        *sum = value.load(simd).mul_add(x, *sum);
                    }
                }
                ((sums[0] + sums[1]) + (sums[2] + sums[3])).to_array()
            })
        };
        self.0.iter().flat_map(product).collect()
    }

    /// Makes that as if its right-hand side had so much of each pull too.
    pub fn add(&self, matrix: &Matrix<Block>, shares: &[f64], halfway: &mut [Vector]) {
        dispatch!(simd => {
            for (bundle, shares) in self.0.iter().zip(shares.chunks(LANES)) {
                let shares = -of_each(shares, |it| *it).load(simd);
                for (&node, values) in bundle.nodes.iter().zip(&bundle.values) {
                    let mut sums = [0.0; 4];
                    for (sum, value) in sums.iter_mut().zip(values) {
                        *sum = (value.load(simd) * shares).reduce_sum();
                    }
                    matrix.entries[node as usize].subtract_product(simd, &sums, &mut halfway[node as usize]);
                }
            }
        });
    }
}
