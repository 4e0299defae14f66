//! Cuts a triangulation into pieces, and groups those into patches.

use std::collections::BTreeMap;

use super::gaps::{Point, Scale};
use super::inputs::Fit;
use super::rim::round_the_rim;

/// The band gets the first of these numbers of slices at which lone points have this share of the allowed gap, by the better fit.
const SLICES: [u8; 5] = [1, 2, 3, 4, 8];
const BAND_GAP: f64 = 0.4;
/// A triangle may have this many times the gap of an edge of the boundary. More energy use wins back what it costs.
const INNER_GAP: f64 = 2.0;
/// An edge is cut only if its gap is this many times that of either end.
const WORTH_CUTTING: f64 = 1.5;
const MOST_CUTS: usize = 24;
/// A piece that is too loose already may join a patch that is this much looser.
const WORTH_JOINING: f64 = 1.2;
/// It tries so many of the latest.
const RECENT: usize = 4;
const MOST_POINTS: usize = 8;

/// A part of a triangle, or of an edge of the boundary, which then has its head twice.
#[derive(Clone, Copy)]
pub struct Piece {
    /// The corners of the whole.
    pub cell: [u8; 3],
    pub points: [usize; 3],
    /// Whether it needs a patch. A triangle that uses no energy doesn't.
    is_needed: bool,
}

/// The pieces of one patch.
#[derive(Default)]
pub struct Group {
    /// In order.
    pub points: Vec<usize>,
    pub pieces: Vec<Piece>,
    /// The gap that all of them can bear.
    bearable: f64,
}

pub struct Cutter {
    scale: Scale,
    pub points: Vec<Point>,
    pub slicing: (u8, Fit),
    pub cuts: Vec<[u16; 2]>,
    pieces: Vec<Piece>,
    /// The gaps of edges, and of lone points.
    known: BTreeMap<[usize; 2], f64>,
}

impl Piece {
    fn is_edge(&self) -> bool {
        self.cell[1] == self.cell[2]
    }

    /// The gap that it may have, as a multiple of the usual.
    fn allowed(&self) -> f64 {
        if self.is_edge() { 1.0 } else { INNER_GAP }
    }
}

impl Cutter {
    pub fn new(
        scale: Scale,
        points: Vec<Point>,
        triangles: &[[u8; 3]],
        rim: &[[usize; 2]],
    ) -> Self {
        let whole = |cell: [u8; 3]| Piece {
            cell,
            points: cell.map(usize::from),
            is_needed: cell[1] == cell[2]
                || cell.iter().any(|&it| points[usize::from(it)].share > 0.0),
        };
        let edges = rim
            .iter()
            .map(|&[tail, head]| [tail, head, head].map(|it| it as u8));
        let best = |slices: u8| {
            let [even, extremes] = [Fit::Even, Fit::Extremes].map(|fit| {
                let gaps = rim
                    .iter()
                    .map(|it| scale.gap(&points, &it[..1], (slices, fit)));
                (gaps.sum::<f64>() / rim.len() as f64, (slices, fit))
            });
            if extremes.0 < even.0 { extremes } else { even }
        };
        let fine = SLICES.into_iter().map(best).find(|it| it.0 <= BAND_GAP);
        Self {
            pieces: triangles.iter().copied().chain(edges).map(whole).collect(),
            slicing: fine.unwrap_or_else(|| best(SLICES[SLICES.len() - 1])).1,
            cuts: Vec::new(),
            known: BTreeMap::new(),
            scale,
            points,
        }
    }

    fn gap(&mut self, [one, other]: [usize; 2]) -> f64 {
        let edge = [one.min(other), one.max(other)];
        *(self.known.entry(edge))
            .or_insert_with(|| self.scale.gap(&self.points, &edge, self.slicing))
    }

    /// Halves the loosest edges, as long as that helps.
    pub fn cut(&mut self) {
        while self.cuts.len() < MOST_CUTS {
            let mut worst = (1.0, None);
            for index in 0..self.pieces.len() {
                let piece @ Piece {
                    points: [a, b, c], ..
                } = self.pieces[index];
                for edge in [[a, b], [b, c], [c, a]]
                    .into_iter()
                    .filter(|_| piece.is_needed)
                {
                    let gap = self.gap(edge);
                    if gap / piece.allowed() > worst.0
                        && edge
                            .iter()
                            .all(|&it| gap > WORTH_CUTTING * self.gap([it, it]))
                    {
                        worst = (gap / piece.allowed(), Some(edge));
                    }
                }
            }
            let Some(edge) = worst.1 else { break };
            self.halve(edge);
        }
    }

    /// Adds an edge's middle, and puts two pieces in place of each that has the edge.
    fn halve(&mut self, edge: [usize; 2]) {
        let middle = self.points.len();
        self.points
            .push(self.points[edge[0]].between(&self.points[edge[1]]));
        self.cuts.push(edge.map(|it| it as u16));
        for index in 0..self.pieces.len() {
            let whole = self.pieces[index];
            if edge.iter().all(|it| whole.points.contains(it)) {
                let [first, second] = edge.map(|end| Piece {
                    points: whole.points.map(|it| if it == end { middle } else { it }),
                    ..whole
                });
                self.pieces[index] = first;
                self.pieces.push(second);
            }
        }
    }

    /// Every piece that needs a patch is in one. Going round the boundary, each joins a recent one if all can bear the gap.
    pub fn groups(&self) -> Vec<Group> {
        let (mut edges, triangles): (Vec<Piece>, Vec<Piece>) =
            self.pieces.iter().partition(|it| it.is_edge());
        let mut pieces = Vec::new();
        for place in round_the_rim(&Vec::from_iter(triangles.iter().map(|it| it.points))) {
            let triangle = triangles[place];
            pieces.extend(edges.extract_if(.., |edge| {
                edge.points.iter().all(|it| triangle.points.contains(it))
            }));
            pieces.extend(Some(triangle).filter(|it| it.is_needed));
        }
        let mut groups: Vec<Group> = Vec::new();
        for piece in pieces.into_iter().chain(edges) {
            let joined = |others: &[usize]| {
                let mut points = [others, &piece.points].concat();
                points.sort_unstable();
                points.dedup();
                points
            };
            let own = self.scale.gap(&self.points, &joined(&[]), self.slicing);
            let bearable = piece.allowed().max(WORTH_JOINING * own);
            let takes = |group: &&mut Group| {
                let points = joined(&group.points);
                let gap = self.scale.gap(&self.points, &points, self.slicing);
                points.len() <= MOST_POINTS && gap <= bearable.min(group.bearable)
            };
            match groups.iter_mut().rev().take(RECENT).find(takes) {
                Some(group) => {
                    (group.points, group.bearable) =
                        (joined(&group.points), bearable.min(group.bearable));
                    group.pieces.push(piece);
                }
                None => groups.push(Group {
                    points: joined(&[]),
                    pieces: vec![piece],
                    bearable,
                }),
            }
        }
        groups
    }
}
