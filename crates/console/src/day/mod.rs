//! A schedule's day: when the grid binds, what was moved, and how much room is left where.

mod pictures;
mod read;
mod tables;

use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use jiff::Timestamp;
use plot::desk::Periods;
use protocol::{Error, Span};
use scheduler::desk::{AreaDay, Report};
use serde::Deserialize;
use serde_json::{Value, json};
use summary::{MissedOrder, PERIOD, ScheduleId};

use crate::{Answer, Console};
use pictures::Pictures;
pub use read::Cache;

struct Day {
    id: ScheduleId,
    periods: Periods,
    /// An operator's has only its own areas, and nothing of the grid.
    report: Report,
    has_grid: bool,
    missed_orders: Vec<MissedOrder>,
    pictures: Pictures,
    totals: Value,
}

#[derive(Deserialize)]
pub struct Selection {
    /// Default: the last to end.
    cycle: Option<u64>,
    /// A time, so that it stays the same as the cycles move on. Default: the first period's.
    at: Option<Timestamp>,
    /// A part of an area's name, or `bus` and a number.
    #[serde(default)]
    find: String,
    #[serde(default)]
    by: tables::Order,
}

#[derive(Deserialize)]
pub struct AreaSelection {
    id: String,
    cycle: u64,
    at: Option<Timestamp>,
    /// Stands for a time, where the page has no summary to tell that.
    period: Option<usize>,
}

pub async fn show(State(console): State<Arc<Console>>, Query(asked): Query<Selection>) -> Answer {
    // Though the day may be kept here, only the registry's answer makes the page up to date.
    let span = asked
        .cycle
        .map_or(Span::newest(1), |it| Span::cycles(it, it));
    let Some(ended) = console.client.cycles(span).await?.pop() else {
        return match asked.cycle {
            Some(cycle) => Err(Error::NotFound(format!("cycle {cycle} has not ended")).into()),
            None => Ok(Json(json!({"lack": "no_cycle"}))),
        };
    };
    let cycle = ended.cycle.number;
    let Some(schedule) = ended.schedule else {
        return Ok(Json(json!({"lack": "skipped", "cycle": cycle})));
    };
    console.days.forget_unless(cycle, schedule.id);
    answer(&console, cycle, |day| {
        let period = day.period(asked.at);
        Ok(json!({
            "period": period,
            "periods": day.periods.count,
            "start": day.periods.start,
            "has_grid": day.has_grid,
            "totals": day.totals,
            "alarms": schedule.alarms,
            "missed_orders": day.missed_orders,
            "pictures": day.pictures.marking(period),
            "limits": tables::limits(&day.report, period),
            "overloads": tables::overloads(&day.report, period),
            "generators": tables::generators(&day.report, period),
            "areas": tables::areas(&day.report, period, asked.find.trim(), asked.by),
        }))
    })
    .await
}

pub async fn show_area(
    State(console): State<Arc<Console>>,
    Query(asked): Query<AreaSelection>,
) -> Answer {
    console.check_not_revoked().await?;
    answer(&console, asked.cycle, |day| {
        let period = asked.period.map(|it| it.min(day.periods.count - 1));
        let (area, period) = (day.area(&asked.id)?, period.unwrap_or(day.period(asked.at)));
        let [room, price] = pictures::of_area(day.periods, area)
            .map(|it| (!it.series.is_empty()).then(|| it.marking(period).to_string()));
        Ok(json!({
            "period": period,
            "start": day.periods.start,
            "has_grid": day.has_grid,
            "bus": area.bus,
            "figures": area.periods[period],
            "missed_order": day.missed_orders.iter().find(|it| it.area == area.area),
            "pictures": {"room": room, "price": price},
        }))
    })
    .await
}

/// `lack` says why there is no day to show.
async fn answer(
    console: &Arc<Console>,
    cycle: u64,
    show: impl FnOnce(&Day) -> Result<Value, Error>,
) -> Answer {
    let mut shown = match Cache::day(console, cycle).await? {
        Ok(day) => tokio::task::block_in_place(|| show(&day))?,
        Err(lack) => json!({"lack": lack}),
    };
    shown["cycle"] = cycle.into();
    Ok(Json(shown))
}

impl Day {
    /// The one that is nearest to that time.
    fn period(&self, at: Option<Timestamp>) -> usize {
        let seconds = at.map_or(0, |it| it.duration_since(self.periods.start).as_secs());
        ((seconds / PERIOD.as_secs()).max(0) as usize).min(self.periods.count - 1)
    }

    fn area(&self, id: &str) -> Result<&AreaDay, Error> {
        let found = self.report.areas.iter().find(|it| it.area == id);
        found.ok_or_else(|| Error::NotFound("the schedule has no such area".into()))
    }
}
