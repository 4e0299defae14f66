//! The spans that loops join. Their flows and their W are linear in what their buses inject, and in each loop's Φ.

use grid::{Complex, Ladder};

use super::Power;
use super::tree::Span;
use crate::numbers::{Disc, Interval, up};

/// Lists are by member. Each matrix has a row for each member, and a column for each member and then each loop.
pub struct Mesh {
    /// Each is after its parent.
    pub members: Vec<Member>,
    pub loops: Vec<Loop>,
    /// What a complex input adds to M, and to half of W. A loop's input is jΦ.
    pub flows: Vec<Vec<Entry>>,
    pub steps: Vec<Vec<Entry>>,
    /// X̂.
    pub compared: Vec<Vec<Interval>>,
    /// For guesses.
    pub ladder: Ladder,
}

pub struct Member {
    pub span: Span,
    /// `None` next to the interface.
    pub parent: Option<usize>,
    /// The member that it is a copy of.
    pub original: Option<usize>,
    /// No lawful L is greater.
    pub most_loss: f64,
}

pub struct Loop {
    pub copy: usize,
    /// Each member whose span is in it, with 1 on the way to the copy, and -1 on that to its original.
    pub members: Vec<(usize, f64)>,
}

/// A complex factor, as a box and by its greatest magnitude.
#[derive(Clone, Copy)]
pub struct Entry {
    pub parts: Power,
    pub size: f64,
}

impl Mesh {
    pub fn new(members: Vec<Member>) -> Self {
        let round = |(copy, it): (usize, &Member)| {
            let signs = (0..members.len()).map(|own| {
                let [to_copy, to_original] =
                    [copy, it.original?].map(|end| leads(&members, own, end));
                Some((own, f64::from(to_copy) - f64::from(to_original)))
            });
            let mut members: Vec<_> = signs.collect::<Option<_>>()?;
            members.retain(|it| it.1 != 0.0);
            Some(Loop { copy, members })
        };
        let loops = Vec::from_iter(members.iter().enumerate().filter_map(round));
        let conjugates = members.iter().map(|it| {
            let Power { p, q } = it.span.z;
            Disc::from(p) - Disc::from(q) * Complex::I
        });
        let [flows, steps] = respond(&members, &loops, &Vec::from_iter(conjugates));
        let reactances = Vec::from_iter(members.iter().map(|it| Disc::from(it.span.compared)));
        let [_, compared] = respond(&members, &loops, &reactances);
        let entry = |&it: &Disc| Entry {
            parts: Power::of_disc(it),
            size: it.size(),
        };
        let branches = members.iter().enumerate().map(|(index, it)| {
            (
                it.original.unwrap_or(index),
                it.parent,
                0.5 / it.span.compared,
            )
        });
        Self {
            flows: each(&flows, entry),
            steps: each(&steps, entry),
            compared: each(&compared, |it| it.re()),
            ladder: Ladder::new(members.len(), branches),
            members,
            loops,
        }
    }

    /// Each member's figure, from a list by bus.
    pub fn own<T: Copy>(&self, by_bus: &[T]) -> Vec<T> {
        self.members.iter().map(|it| by_bus[it.span.bus]).collect()
    }

    /// The inputs: the members' `powers`, less half of each loss at each end of its span, and then each loop's Φ.
    pub fn inputs(&self, mut powers: Vec<Power>, losses: &[Interval], areas: &[f64]) -> Vec<Power> {
        for (index, (member, &loss)) in self.members.iter().zip(losses).enumerate() {
            for end in [Some(index), member.parent].into_iter().flatten() {
                powers[end] += member.span.z * (loss * -0.5);
            }
        }
        powers.extend(areas.iter().map(|&it| Power::within([0.0, it])));
        powers
    }

    /// Each member's F, and the radius of the disc round that.
    pub fn carry(
        &self,
        mut inputs: Vec<Power>,
        (curves, radii): (&[Interval], &[f64]),
        losses: &[Interval],
    ) -> Vec<(Power, f64)> {
        for (input, &own) in inputs.iter_mut().zip(curves) {
            input.q = input.q + own;
        }
        let rows = self.flows.iter().zip(&self.members).zip(losses);
        Vec::from_iter(rows.map(|((row, member), &loss)| {
            let mut sum = member.span.z * (loss * 0.5);
            for (Entry { parts, .. }, input) in row.iter().zip(&inputs) {
                sum += Power {
                    p: parts.p * input.p - parts.q * input.q,
                    q: parts.p * input.q + parts.q * input.p,
                };
            }
            (sum, disc(row, radii))
        }))
    }

    /// Each member's u, less the interface's W.
    pub fn step(&self, inputs: &[Power], (curves, radii): (&[Interval], &[f64])) -> Vec<Interval> {
        let rows = self.steps.iter().zip(&self.compared);
        Vec::from_iter(rows.map(|(row, compared)| {
            let plain = (row.iter().zip(inputs)).map(|(it, s)| it.parts.p * s.p - it.parts.q * s.q);
            let rest =
                (row.iter().zip(compared).zip(curves)).map(|((it, &x), &h)| (-it.parts.q - x) * h);
            (plain.chain(rest).sum::<Interval>() + Interval::within(disc(row, radii))) * 2.0
        }))
    }

    /// 2X̂η.
    pub fn rises(&self, sums: &[f64]) -> Vec<Interval> {
        let rise = |row: &Vec<Interval>| row.iter().zip(sums).map(|(&x, &it)| x * it).sum();
        Vec::from_iter(self.compared.iter().map(rise).map(|it: Interval| it * 2.0))
    }

    /// Dido's bound on each loop's |Φ|.
    pub fn areas(&self, losses: &[Interval]) -> Vec<f64> {
        Vec::from_iter(self.loops.iter().map(|round| {
            let [length, lost] = [None, Some(losses)].map(|losses| {
                let each = round.members.iter().map(|&(it, _)| {
                    Interval::of(self.members[it].span.z_size)
                        * losses.map_or(1.0, |all| all[it].high)
                });
                each.sum::<Interval>().high
            });
            up(length * lost / std::f64::consts::PI)
        }))
    }
}

fn disc(row: &[Entry], radii: &[f64]) -> f64 {
    (row.iter().zip(radii)).fold(0.0, |sum, (it, radius)| up(sum + it.size * radius))
}

fn each<T>(matrix: &[Vec<Disc>], change: impl Fn(&Disc) -> T) -> Vec<Vec<T>> {
    Vec::from_iter(matrix.iter().map(|row| row.iter().map(&change).collect()))
}

/// Whether a member's `own` span is on the way to an `end`, in the opened network.
fn leads(members: &[Member], own: usize, end: usize) -> bool {
    std::iter::successors(Some(end), |&it| members[it].parent).any(|it| it == own)
}

/// The flows that each input makes, and the sums of weight times flow from the interface. Round a loop, that sum is its own input.
fn respond(members: &[Member], loops: &[Loop], weights: &[Disc]) -> [Vec<Vec<Disc>>; 2] {
    let (count, width) = (members.len(), members.len() + loops.len());
    let opened = |own: usize| {
        let carries = |end: usize| f64::from(end < count && leads(members, own, end));
        Vec::from_iter((0..width).map(|end| Disc::from(carries(end))))
    };
    let mut flows = Vec::from_iter((0..count).map(opened));
    // For each loop: the factors of the loops' own flows, and what those must add up to for each input.
    let mut equations = vec![vec![Disc::ZERO; loops.len() + width]; loops.len()];
    for (index, (round, equation)) in loops.iter().zip(&mut equations).enumerate() {
        let (factors, sums) = equation.split_at_mut(loops.len());
        for &(own, sign) in &round.members {
            for (factor, other) in factors.iter_mut().zip(loops) {
                let shared = other.members.iter().find(|it| it.0 == own);
                *factor += weights[own] * shared.map_or(0.0, |it| it.1 * sign);
            }
            for (sum, &flow) in sums.iter_mut().zip(&flows[own]) {
                *sum += weights[own] * flow * -sign;
            }
        }
        sums[count + index] = Disc::ONE;
    }
    for index in 0..loops.len() {
        let inverse = equations[index][index].inverse();
        let pivot = Vec::from_iter(equations[index].iter().map(|&it| it * inverse));
        for equation in &mut equations {
            let factor = equation[index];
            for (entry, &own) in equation.iter_mut().zip(&pivot) {
                *entry = *entry - factor * own;
            }
        }
        equations[index] = pivot;
    }
    for (round, solved) in loops.iter().zip(&equations) {
        for &(own, sign) in &round.members {
            for (flow, &circling) in flows[own].iter_mut().zip(&solved[loops.len()..]) {
                *flow += circling * sign;
            }
        }
    }
    let mut steps: Vec<Vec<Disc>> = Vec::new();
    for ((member, own), &weight) in members.iter().zip(&flows).zip(weights) {
        let above = |column: usize| member.parent.map_or(Disc::ZERO, |it| steps[it][column]);
        let row = (0..width).map(|column| above(column) + weight * own[column]);
        steps.push(row.collect());
    }
    [flows, steps]
}
