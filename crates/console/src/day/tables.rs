//! One period's largest figures. Each table has its first `rows`, and the `count` of all.

use scheduler::desk::{AreaDay, AreaPeriod, Report};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

const MOST_ROWS: usize = 20;

/// Which areas come first. Room counts with the stores at full power, since most have none for less import without.
#[derive(Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Order {
    #[default]
    Move,
    Less,
    More,
    Price,
}

/// A solve leaves a few watts on what it hasn't moved.
pub fn whole_kw(mw: f64) -> f64 {
    (mw * 1e3).round() / 1e3
}

pub fn moved_mw(it: &AreaPeriod) -> f64 {
    it.plan_mw
        .map_or(0.0, |plan| whole_kw(it.setpoint_mw - plan))
}

pub fn limits(report: &Report, period: usize) -> Value {
    let all = (report.congestion.iter()).filter(|it| it.period as usize == period);
    table(all, |it| it.shadow_price, |it| it)
}

pub fn overloads(report: &Report, period: usize) -> Value {
    let all = (report.plan_overloads.iter()).filter(|it| it.period as usize == period);
    table(all, |it| it.loading_mva - it.rating_mva, |it| it)
}

pub fn generators(report: &Report, period: usize) -> Value {
    let moved = report.moves.iter().filter_map(|it| {
        let mw = whole_kw(it.p_mw.get(period)? - it.plan_mw.get(period)?);
        (mw != 0.0).then_some((it, mw))
    });
    table(
        moved,
        |it| it.1.abs(),
        |(it, mw)| {
            json!({
                "generator": it.generator,
                "bus": it.bus,
                "plan_mw": it.plan_mw[period],
                "move_mw": mw,
                "cost": it.cost[period],
            })
        },
    )
}

/// With the sums of all that are found, whether or not they are listed.
pub fn areas(report: &Report, period: usize, find: &str, by: Order) -> Value {
    let find = find.to_lowercase();
    let bus = find
        .strip_prefix("bus")
        .and_then(|it| it.trim().parse().ok());
    let is_found =
        |it: &&AreaDay| (bus.is_some() && it.bus == bus) || it.area.to_lowercase().contains(&find);
    let found = report.areas.iter().filter(is_found);
    let found = Vec::from_iter(found.map(|it| (it, &it.periods[period])));
    let size = |(_, it): &(&AreaDay, &AreaPeriod)| match by {
        Order::Move => moved_mw(it).abs(),
        Order::Less => it.reach_mw[0],
        Order::More => it.reach_mw[1],
        Order::Price => it.price_per_mwh.unwrap_or(f64::NEG_INFINITY),
    };
    let sum = |pick: &dyn Fn(&AreaPeriod) -> f64| found.iter().map(|it| pick(it.1)).sum::<f64>();
    let row =
        |(it, figures): (&AreaDay, _)| json!({"area": it.area, "bus": it.bus, "figures": figures});
    let mut table = table(found.iter().copied(), size, row);
    table["move_mw"] = json!(sum(&moved_mw));
    table["room_mw"] = json!([0, 1].map(|side| sum(&|it| it.room_mw[side])));
    table["reach_mw"] = json!([0, 1].map(|side| sum(&|it| it.reach_mw[side])));
    table
}

fn table<T, R: Serialize>(
    all: impl Iterator<Item = T>,
    size: impl Fn(&T) -> f64,
    row: impl Fn(T) -> R,
) -> Value {
    let mut all = Vec::from_iter(all);
    all.sort_by(|a, b| size(b).total_cmp(&size(a)));
    json!({"count": all.len(), "rows": Vec::from_iter(all.into_iter().take(MOST_ROWS).map(row))})
}
