//! A mesh's linear equations: i = Y e, and so e = Z i.
//!
//! For any guess ê, exactly e = ê + Z(i - Y ê). So a guess, its residual and the magnitudes of Z enclose e.

use grid::Complex;

use super::Couplings;
use super::elimination::Elimination;
use crate::numbers::{Disc, Interval, max, most, up};

/// Its lists are by *place*: the root is first, and its other buses follow in order.
pub struct Mesh {
    pub buses: Vec<usize>,
    /// h, the share of each bus's i that reaches the root.
    pub shares: Vec<Disc>,
    /// Each bus's c_jk, times the twist.
    couplings: Vec<Vec<(usize, Disc)>>,
    readings: Vec<Reading>,
    elimination: Elimination<Complex>,
    /// M, the elimination on magnitudes. No entry of |Z| is above M's by more than `beyond`.
    magnitudes: Elimination<f64>,
    beyond: f64,
    /// For each e, each reading and the root's i, at least the size of its response to each bus's i.
    responses: Vec<Vec<f32>>,
}

/// What stands for the magnitudes of Z.
#[derive(Clone, Copy)]
pub enum Bound {
    /// M. It is looser where cables and transformers meet, which costs little if most of i is in its centre.
    Sparse,
    /// Each entry, in time that grows with the square of the mesh's size.
    Exact,
}

/// A rated flow, `through (e_near - e_far) + β e_near`. It names buses by their own numbers.
#[derive(Clone, Copy)]
pub struct Reading {
    pub near: usize,
    pub far: usize,
    pub through: Disc,
    pub beta: Disc,
}

impl Mesh {
    /// `None` if rounding spoils its elimination.
    pub(super) fn new(
        root: usize,
        others: &[usize],
        (all, twist): (&Couplings, Disc),
        readings: Vec<Reading>,
    ) -> Option<Self> {
        let mut buses = [&[root], others].concat();
        buses[1..].sort_unstable();
        let place = |bus: usize| match bus == root {
            true => Some(0),
            false => Some(1 + buses[1..].binary_search(&bus).ok()?),
        };
        let row = |&bus: &usize| {
            let own = all[bus].iter();
            Vec::from_iter(own.filter_map(|(&other, &c)| Some((place(other)?, twist * c))))
        };
        let couplings = Vec::from_iter(buses.iter().map(row));
        let centres = |row: &Vec<(usize, Disc)>| row.iter().map(|&(k, c)| (k, c.centre)).collect();
        let elimination = Elimination::new(couplings.iter().map(centres).collect());
        let mesh = Self {
            magnitudes: elimination.magnitudes(),
            beyond: 0.0,
            elimination,
            shares: Vec::new(),
            responses: Vec::new(),
            buses,
            couplings,
            readings,
        };
        mesh.with_responses()
    }

    /// Solves for a unit of current at each bus in turn. If no solution's residuals sum to more than ρ, a row of
    /// the responses is off by at most ρ times its greatest true entry.
    fn with_responses(mut self) -> Option<Self> {
        let count = self.buses.len();
        let mut responses = vec![vec![0.0; count]; count + self.readings.len() + 1];
        let (mut shares, mut rho) = (vec![Disc::ZERO; count], 0.0);
        let mut by_bus = vec![Complex::ZERO; 1 + self.buses.iter().max()?];
        let single = |size: f64| (size as f32).next_up();
        for k in 1..count {
            let unit = |j: usize| Complex::from(f64::from(j == k));
            let e = self.elimination.solve((0..count).map(unit).collect());
            let residuals =
                (1..count).map(|j| Interval::of((self.current(j, &e) - unit(j)).size()));
            rho = max(rho, residuals.sum::<Interval>().high);
            shares[k] = -self.current(0, &e);
            let bounds = self.by_magnitudes((0..count).map(|j| unit(j).re).collect());
            let beyond = bounds
                .zip(&e)
                .map(|(bound, &e)| (-bound + Disc::of(e).size()).high);
            self.beyond = max(self.beyond, most(beyond));
            (self.buses.iter().zip(&e)).for_each(|(&bus, &e)| by_bus[bus] = e);
            let read = (0..self.readings.len()).map(|it| self.read(it, |bus| by_bus[bus]));
            let column = e
                .iter()
                .map(|&e| Disc::of(e))
                .chain(read)
                .chain([shares[k]]);
            for (row, response) in responses.iter_mut().zip(column) {
                row[k] = single(response.size());
            }
        }
        let error = |row: &Vec<f32>| up(2.0 * rho * most(row.iter().map(|&it| it.into())));
        let errors = Vec::from_iter(responses.iter().map(error));
        for (row, error) in responses.iter_mut().zip(&errors) {
            row.iter_mut()
                .for_each(|it| *it = single(f64::from(*it) + error));
        }
        self.beyond = up(self.beyond + most(errors[..count].iter().copied()));
        self.shares = shares
            .iter()
            .map(|share| share.widened(errors[errors.len() - 1]))
            .collect();
        self.responses = responses;
        (rho < 0.5).then_some(self)
    }

    pub fn root(&self) -> usize {
        self.buses[0]
    }

    /// Each bus but the root, after its place.
    pub fn others(&self) -> impl Iterator<Item = (usize, usize)> {
        self.buses.iter().copied().enumerate().skip(1)
    }

    /// A list by place, with nothing at the root.
    pub fn gather<T: Default>(&self, mut of_bus: impl FnMut(usize) -> T) -> Vec<T> {
        let others = self.buses[1..].iter().map(|&bus| of_bus(bus));
        [T::default()].into_iter().chain(others).collect()
    }

    /// One bus's entry of Y e. The root's is less than 0 by what reaches it.
    #[inline]
    pub fn current(&self, place: usize, e: &[Complex]) -> Disc {
        let own = self.couplings[place].iter();
        own.map(|&(k, c)| c * (Disc::of(e[place]) - e[k])).sum()
    }

    /// About Z i.
    pub fn guess(&self, i: Vec<Complex>) -> Vec<Complex> {
        self.elimination.solve(i)
    }

    /// Encloses Z i. It also returns how far each i can be from what the centres of those discs need.
    pub fn respond(&self, i: &[Disc], bound: Bound) -> (Vec<Disc>, Vec<f64>) {
        let e = self.guess(i.iter().map(|it| it.centre).collect());
        let mut unsure = Vec::from_iter((0..i.len()).map(|j| (i[j] - self.current(j, &e)).size()));
        unsure[0] = 0.0;
        let radii = match bound {
            Bound::Sparse => {
                let beyond =
                    unsure.iter().map(|&it| Interval::of(it)).sum::<Interval>() * self.beyond;
                Vec::from_iter(
                    self.by_magnitudes(unsure.clone())
                        .map(|it| (it + beyond).high),
                )
            }
            Bound::Exact => Vec::from_iter(
                self.responses[..e.len()]
                    .iter()
                    .map(|row| dot(row, &unsure)),
            ),
        };
        let discs = e
            .into_iter()
            .zip(radii)
            .map(|(e, radius)| Disc::new(e, radius));
        (discs.collect(), unsure)
    }

    /// M times some sizes. Nothing in it is negative, so no operation loses more than a share of the result.
    fn by_magnitudes(&self, sizes: Vec<f64>) -> impl Iterator<Item = Interval> + use<> {
        let share = self.magnitudes.operations() as f64 * f64::EPSILON;
        let found = self.magnitudes.solve(sizes).into_iter();
        found.map(move |it| Interval::within(share * it) + it)
    }

    /// A reading's value, given each bus's e.
    pub fn read(&self, reading: usize, e: impl Fn(usize) -> Complex) -> Disc {
        let Reading {
            near,
            far,
            through,
            beta,
        } = self.readings[reading];
        let [near, far] = [near, far].map(|bus| {
            if bus == self.root() {
                Complex::ZERO
            } else {
                e(bus)
            }
        });
        through * (Disc::of(near) - far) + beta * near
    }

    /// The most that a reading moves if each i moves by so much.
    pub fn reach(&self, reading: usize, moves: &[f64]) -> f64 {
        dot(&self.responses[self.buses.len() + reading], moves)
    }
}

/// At least the sum of the products of some sizes.
fn dot(row: &[f32], sizes: &[f64]) -> f64 {
    // Several sums at once, since one would wait for each addition in turn.
    let mut sums = [0.0; 8];
    let ((rows, row_rest), (all, rest)) = (row.as_chunks::<8>(), sizes.as_chunks::<8>());
    let mut add = |row: &[f32], sizes: &[f64]| {
        for ((sum, &entry), size) in sums.iter_mut().zip(row).zip(sizes) {
            *sum += f64::from(entry) * size;
        }
    };
    rows.iter()
        .zip(all)
        .for_each(|(row, sizes)| add(row, sizes));
    add(row_rest, rest);
    up(sums.iter().sum::<f64>() * (1.0 + row.len() as f64 * f64::EPSILON))
}
