//! Shares the stored energy that some setpoints leave unused out over the day.
//!
//! Each period's further columns move part of the way towards `energy_use` or a pole, wherever that lets P go further.
//! A move is booked only for what it takes from an account, never for what it gives, so any of them can be left out.

use summary::columns::USE;

use super::table::Table;
use super::{Point, Shape};

/// A move goes at most this share of the way, since a set is empty near its poles.
pub const STRIDE: f64 = 0.5;
/// Flexgate's own summaries have two budgets, and two balances for each of four classes.
const MOST_ACCOUNTS: usize = 10;

/// The links, as budgets and as chains that each carry one lone column from period to period.
pub struct Accounts<'a> {
    shape: &'a Shape,
    point: &'a Point,
    /// Each link's account, and what one of its units is there.
    of_links: Vec<(usize, f64)>,
    /// Each account's lone column, if it has one.
    columns: Vec<Option<usize>>,
    /// By period and account: what its links have left so far, and what may be taken up to then.
    unbooked: Table<f64>,
    spare: Table<f64>,
}

/// One column, and for each period whether a move towards it gains anything.
pub type Move = (usize, Vec<bool>);

impl Shape {
    /// The point, with each period's further columns these shares of the way to those of one column alone.
    pub(super) fn towards(&self, point: &Point, share: impl Fn(usize, usize) -> f64) -> Point {
        let (mut moved, columns) = (point.clone(), USE..self.facets.joined);
        for t in 0..point.rows() {
            let rest = 1.0 - columns.clone().map(|it| share(t, it)).sum::<f64>();
            for column in columns.clone() {
                moved[t][column] = rest * point[t][column] + share(t, column);
            }
        }
        moved
    }
}

impl<'a> Accounts<'a> {
    /// `None` if it has too many.
    pub fn new(shape: &'a Shape, point: &'a Point) -> Option<Self> {
        let (layout, slacks) = (&shape.layout, shape.link_slacks(point).0);
        let mut carried = vec![None; slacks.len()];
        for t in 0..layout.periods {
            for (term, &[column, link]) in layout.terms.range(t).zip(&layout.terms[t]) {
                if shape.terms.cells[term] > 0.0 {
                    carried[link as usize] = Some((t, column as usize, shape.terms.cells[term]));
                }
            }
        }
        let (mut columns, mut of_links) = (Vec::new(), Vec::new());
        let mut unbooked = Table::zero(layout.periods, MOST_ACCOUNTS);
        for (carried, slack) in carried.into_iter().zip(slacks) {
            let (column, (t, _, size)) = (carried.map(|it| it.1), carried.unwrap_or((0, 0, 1.0)));
            let known = (columns.iter()).position(|it| column.is_some() && *it == column);
            let account = known.unwrap_or(columns.len());
            (account < MOST_ACCOUNTS).then_some(())?;
            columns.extend(known.is_none().then_some(column));
            of_links.push((account, size.recip()));
            unbooked[t][account] += slack.max(0.0) / size;
        }
        accumulate(&mut unbooked);
        let spare = Table::from_fn(layout.periods, MOST_ACCOUNTS, |t, account| {
            let column = columns.get(account).copied().flatten();
            unbooked[t][account] + column.map_or(0.0, |it| point[t][it])
        });
        Some(Self {
            shape,
            point,
            of_links,
            columns,
            unbooked,
            spare,
        })
    }

    /// By period and account, what going to this point takes.
    fn taken(&self, moved: &Point) -> Table<f64> {
        let layout = &self.shape.layout;
        let mut taken = Table::zero(layout.periods, MOST_ACCOUNTS);
        for t in 0..layout.periods {
            for (slot, &link) in layout.slots.range(t).zip(&layout.slots[t]) {
                let (account, unit) = self.of_links[link as usize];
                let terms =
                    (self.shape.slots[slot].iter()).zip(moved[t].iter().zip(&self.point[t]));
                taken[t][account] +=
                    unit * terms.map(|(a, (new, old))| a * (new - old)).sum::<f64>();
            }
        }
        taken
    }

    /// Makes each move in turn, as evenly over the day as what is left allows.
    pub fn spent(&self, moves: &[Move]) -> Point {
        let (shape, periods) = (self.shape, self.point.rows());
        let mut spare = self.spare.clone();
        let mut shares = Table::zero(periods, shape.facets.joined);
        for (column, gains) in moves {
            let stride = |t: usize, it: usize| STRIDE * f64::from(it == *column && gains[t]);
            let mut costs = self.taken(&shape.towards(self.point, stride));
            costs.cells.iter_mut().for_each(|it| *it = it.max(0.0));
            // From each period on: the least that is spare, and what whole moves would cost.
            let (mut least, mut to_come) = (spare.clone(), costs.clone());
            for (t, account) in (1..periods).rev().flat_map(accounts_of) {
                least[t - 1][account] = least[t - 1][account].min(least[t][account]);
                to_come[t - 1][account] += to_come[t][account];
            }
            let mut used = [0.0; MOST_ACCOUNTS];
            for t in 0..periods {
                let drawn = (0..MOST_ACCOUNTS).filter(|it| costs[t][*it] > 0.0);
                let even = drawn.map(|it| (least[t][it] - used[it]) / to_come[t][it]);
                let free = f64::from(gains[t]) - shares[t].iter().sum::<f64>() / STRIDE;
                let part = even.fold(free, f64::min).max(0.0);
                shares[t][*column] = STRIDE * part;
                for (account, used) in used.iter_mut().enumerate() {
                    *used += part * costs[t][account];
                    spare[t][account] -= *used;
                }
            }
        }
        let mut moved = shape.towards(self.point, |t, column| shares[t][column]);
        let mut taken = self.taken(&moved);
        accumulate(&mut taken);
        for (t, account) in (0..periods).flat_map(accounts_of) {
            if let Some(&Some(column)) = self.columns.get(account) {
                moved[t][column] += self.unbooked[t][account] - taken[t][account];
            }
        }
        moved
    }
}

fn accounts_of(period: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..MOST_ACCOUNTS).map(move |account| (period, account))
}

fn accumulate(table: &mut Table<f64>) {
    for (t, account) in (1..table.rows()).flat_map(accounts_of) {
        table[t][account] += table[t - 1][account];
    }
}
