//! One period's largest figures. Each table has its first `rows`, and the `count` of all.

use std::cmp::Ordering;

use scheduler::desk::{AreaDay, AreaPeriod, Bottleneck, Report};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

const MOST_ROWS: usize = 20;
/// The least excess that the page's one decimal can show.
const VISIBLE_MVA: f64 = 0.05;

/// Which areas come first. Of those with the same room, which is often none, the stores' full power decides.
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

/// If the schedule overloads the branch. Its shadow price is then a penalty.
pub fn excess_mva(it: &Bottleneck) -> Option<f64> {
    Some(it.loading_mva - it.rating_mva).filter(|it| *it >= VISIBLE_MVA)
}

pub fn limits(report: &Report, period: usize) -> Value {
    let all = (report.congestion.iter()).filter(|it| it.period as usize == period);
    let row = |it: &Bottleneck| {
        let mut row = json!(it);
        row["excess_mva"] = json!(excess_mva(it));
        row
    };
    table(all, |it| (excess_mva(it), it.shadow_price), row)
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
        Order::Move => [moved_mw(it).abs(), 0.0],
        Order::Less => [it.room_mw[0], it.reach_mw[0]],
        Order::More => [it.room_mw[1], it.reach_mw[1]],
        Order::Price => [it.price_per_mwh.unwrap_or(f64::NEG_INFINITY), 0.0],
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

fn table<T, Size: PartialOrd, R: Serialize>(
    all: impl Iterator<Item = T>,
    size: impl Fn(&T) -> Size,
    row: impl Fn(T) -> R,
) -> Value {
    let mut all = Vec::from_iter(all);
    all.sort_by(|a, b| size(b).partial_cmp(&size(a)).unwrap_or(Ordering::Equal));
    json!({"count": all.len(), "rows": Vec::from_iter(all.into_iter().take(MOST_ROWS).map(row))})
}
