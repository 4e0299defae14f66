//! `orders.csv`: the desk's bounds on areas' imports.

use std::collections::BTreeMap;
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
        let own: &mut Vec<Order> = orders.entry(area.into()).or_default();
        let clashes = |it: &&Order| {
            it.overlaps(&order.during) && (it.mw[0] > order.mw[1] || order.mw[0] > it.mw[1])
        };
        if let Some(Order { line, .. }) = own.iter().find(clashes) {
            return Err(row.error(format_args!(
                "no import keeps both this order and that of line {line}, whose span it overlaps"
            )));
        }
        own.push(order);
    }
    Ok(orders)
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
        let own = self.orders.get(area)?;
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
