//! Fetches a statement of what areas delivered and are owed, as CSV with totals.
//!
//! The registry works out every line, so all who may read one get the same figures.

mod times;
mod totals;

use std::io::Write;
use std::ops::Range;

use anyhow::Result;
use grid::table::{Cell, Writer};
use jiff::Timestamp;
use ledger::Line;
use protocol::Client;
use protocol::calls::ReadStatement;

pub use times::Times;
pub use totals::{Total, Totals};

const COLUMNS: [&str; 15] = [
    "operator",
    "area",
    "time",
    "plan_mw",
    "setpoint_mw",
    "metered_mw",
    "payment",
    "plan_mvar",
    "setpoint_mvar",
    "metered_mvar",
    "payment_q",
    "price_per_mwh",
    "price_per_mvarh",
    "cycle",
    "result",
];

/// Hands over each line, by time and then by area. Returns the part of `span` that has accounts.
pub async fn read(
    client: &Client,
    span: Range<Timestamp>,
    area: Option<&str>,
    mut take: impl FnMut(Line) -> Result<()>,
) -> Result<Range<Timestamp>> {
    let (mut since, until, mut first) = (span.start, span.end, None);
    loop {
        let area = area.map(str::to_owned);
        let page = client.call(ReadStatement { since, until, area }).await?;
        page.lines.into_iter().try_for_each(&mut take)?;
        let first = *first.get_or_insert(page.since);
        if !page.more {
            return Ok(first..page.until);
        }
        since = page.until;
    }
}

/// Writes the lines as they come, since a year's don't fit in memory. Returns what [`read`] does too.
pub async fn write(
    client: &Client,
    times: &Times,
    area: Option<&str>,
    out: impl Write,
) -> Result<(Totals, Range<Timestamp>)> {
    let (mut csv, mut totals) = (Writer::new(out, &COLUMNS)?, Totals::default());
    let covered = read(client, times.span.clone(), area, |line| {
        let number = |it: Option<f64>| it.map_or(Cell::Text(""), Cell::Number);
        let figures = |axis: usize, payment| {
            let exchanges = [line.plan, line.setpoint, line.metered];
            let [plan, setpoint, metered] = exchanges.map(|it| it.map(|it| it[axis]));
            [plan, setpoint, metered, payment].map(number)
        };
        let time = times.show(line.start);
        let names = [&line.operator, &line.area].map(|it| Cell::Foreign(it));
        let terms = [line.price_per_mwh, line.price_per_mvarh, line.cycle as f64];
        let cells = (names.into_iter().chain([Cell::Text(&time)]))
            .chain(figures(0, line.payment))
            .chain(figures(1, line.payment_q))
            .chain(terms.map(Cell::Number));
        csv.row(cells.chain([Cell::Text(line.course.into())]))?;
        totals.add(line);
        Ok(())
    });
    let covered = covered.await?;
    csv.finish()?.flush()?;
    Ok((totals, covered))
}
