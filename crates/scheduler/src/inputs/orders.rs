//! `orders.csv`: the desk's bounds on areas' imports.

use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;

use grid::PERIOD;
use grid::table::{Row, Table};
use jiff::Timestamp;
use optimiser::{Bounds, ORDER_TOLERANCE_MW};
use summary::{MissedOrder, Part};

use super::outages::span;
use super::{Inputs, ORDERS};

pub const COLUMNS: [&str; 5] = ["area", "from", "until", "min_mw", "max_mw"];
/// Far past any area's exchange.
const MOST_MW: f64 = 1e5;
const UNBOUNDED: [f64; 2] = [f64::NEG_INFINITY, f64::INFINITY];

/// By area.
pub type Orders = BTreeMap<String, Vec<Order>>;

#[derive(Clone)]
pub struct Order {
    during: Range<Timestamp>,
    mw: [f64; 2],
    line: u64,
}

impl Order {
    fn overlaps(&self, span: &Range<Timestamp>) -> bool {
        self.during.start < span.end && span.start < self.during.end
    }
}

pub fn parse(bytes: &[u8]) -> grid::Result<Orders> {
    let table = Table::parse(ORDERS, bytes, &COLUMNS)?;
    let is_number = |it: &str| it.replace(',', ".").parse::<f64>().is_ok();
    for bound in ["min_mw", "max_mw"] {
        table.check_titles(&[(bound, &is_number)])?;
    }
    let mut orders = Orders::new();
    for row in table.rows() {
        let (order, area) = (order(row)?, row.text("area"));
        if area.is_empty() {
            return Err(row.error("it names no area"));
        }
        orders.entry(area.into()).or_default().push(order);
    }
    let clashes = orders.values().filter_map(|it| find_clash(it));
    let Some([line, later]) = clashes.min_by_key(|it| it[1]) else {
        return Ok(orders);
    };
    let row = table.rows().find(|it| it.line() == later);
    Err(row.expect("it was read from there").error(format_args!(
        "no import keeps both this order and that of line {line}, whose span it overlaps"
    )))
}

/// The lines of two orders that overlap and contradict each other. It goes through time once, with the
/// tightest of the running orders' bounds at hand.
fn find_clash(orders: &[Order]) -> Option<[u64; 2]> {
    let mut by_start = Vec::from_iter(orders);
    by_start.sort_by_key(|it| it.during.start);
    // The floors, and the ceilings with their signs turned.
    let mut running = [BinaryHeap::new(), BinaryHeap::new()];
    for (at, order) in by_start.iter().enumerate() {
        for (side, heap) in running.iter_mut().enumerate() {
            while let Some(&(_, other)) = heap.peek() {
                let other: &Order = by_start[other];
                if other.during.end <= order.during.start {
                    heap.pop();
                } else if other.mw[0] > order.mw[1] || order.mw[0] > other.mw[1] {
                    return Some([other.line.min(order.line), other.line.max(order.line)]);
                } else {
                    break;
                }
            }
            heap.push((in_order([order.mw[0], -order.mw[1]][side]), at));
        }
    }
    None
}

/// An integer that sorts as the number does.
fn in_order(mw: f64) -> i64 {
    let bits = mw.to_bits() as i64;
    if bits < 0 { bits ^ i64::MAX } else { bits }
}

fn order(row: Row) -> grid::Result<Order> {
    let bound = |column| match row.optional_number(column)? {
        Some(mw) if mw.abs() > MOST_MW => {
            Err(row.bad_cell(column, "which is too large. Is it in MW?"))
        }
        mw => Ok(mw),
    };
    let mw = match [bound("min_mw")?, bound("max_mw")?] {
        [None, None] => return Err(row.error("it needs a min_mw or a max_mw")),
        [Some(least), Some(most)] if least > most => {
            return Err(row.bad_cell(
                "max_mw",
                "but must not be under min_mw. An export is negative",
            ));
        }
        [least, most] => [least.unwrap_or(UNBOUNDED[0]), most.unwrap_or(UNBOUNDED[1])],
    };
    Ok(Order {
        during: span(row)?,
        mw,
        line: row.line(),
    })
}

impl Inputs {
    /// Each period's bounds, unless it has none. An order holds in every period that its span touches.
    /// Two that meet within a period may cross.
    pub fn orders(&self, area: &str, start: Timestamp, periods: usize) -> Option<Bounds> {
        let cycle = start..start + PERIOD * periods as i32;
        let own = Vec::from_iter(
            self.orders
                .get(area)?
                .iter()
                .filter(|it| it.overlaps(&cycle)),
        );
        let period = |index: usize| {
            let from = start + PERIOD * index as i32;
            let orders = own.iter().filter(|it| it.overlaps(&(from..from + PERIOD)));
            orders.fold(UNBOUNDED, |[least, most], it| {
                [least.max(it.mw[0]), most.min(it.mw[1])]
            })
        };
        Some(Vec::from_iter((0..periods).map(period)))
            .filter(|all| all.iter().any(|it| *it != UNBOUNDED))
    }

    /// Each area's worst, from the worst.
    pub(crate) fn missed_orders(&self, start: Timestamp, parts: &[Part]) -> Vec<MissedOrder> {
        let worst = |part: &Part| {
            let bounds = self.orders(&part.area, start, part.setpoints.len())?;
            let each =
                (0..)
                    .zip(bounds)
                    .zip(&part.setpoints)
                    .flat_map(|((period, [least, most]), it)| {
                        [(least - it[0], least), (it[0] - most, most)]
                            .map(|(miss, bound)| (miss, period, it[0], bound))
                    });
            let missed = each.filter(|it| it.0 > ORDER_TOLERANCE_MW);
            let (_, period, setpoint_mw, bound_mw) = missed.min_by(|a, b| b.0.total_cmp(&a.0))?;
            Some(MissedOrder {
                area: part.area.clone(),
                period,
                setpoint_mw,
                bound_mw,
            })
        };
        let mut all = Vec::from_iter(parts.iter().filter_map(worst));
        let miss = |it: &MissedOrder| (it.setpoint_mw - it.bound_mw).abs();
        all.sort_by(|a, b| miss(b).total_cmp(&miss(a)));
        all
    }

    /// The areas with no bus that have orders from `start` on.
    pub(super) fn ordered_but_unlisted(&self, start: Timestamp) -> impl Iterator<Item = &String> {
        let is_due = move |own: &[Order]| own.iter().any(|it| it.during.end > start);
        let unlisted = self
            .orders
            .iter()
            .filter(move |it| self.bus(it.0).is_none() && is_due(it.1));
        unlisted.map(|it| it.0)
    }
}

#[test]
fn a_clash_is_found_just_when_some_two_orders_have_one() {
    use rand::prelude::*;
    let mut clashes = 0;
    for seed in 0..2000 {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let orders = Vec::from_iter((0..6).map(|line| {
            let from = Timestamp::UNIX_EPOCH + PERIOD * random.random_range(0..12);
            let mut mw = [(); 2].map(|()| f64::from(random.random_range(-4..4)));
            mw.sort_by(f64::total_cmp);
            mw[line % 2] = [mw[line % 2], UNBOUNDED[line % 2]][random.random_range(0..2)];
            let (during, line) = (from..from + PERIOD * random.random_range(1..5), line as u64);
            Order { during, mw, line }
        }));
        let clash = |a: &Order, b: &Order| a.overlaps(&b.during) && a.mw[0] > b.mw[1];
        let expected = orders.iter().any(|a| orders.iter().any(|b| clash(a, b)));
        let found = find_clash(&orders).map(|it| it.map(|it| &orders[it as usize]));
        assert_eq!(found.is_some(), expected, "seed {seed}");
        assert!(found.is_none_or(|[a, b]| clash(a, b) || clash(b, a)));
        clashes += usize::from(expected);
    }
    assert!((400..1600).contains(&clashes), "{clashes}");
}
