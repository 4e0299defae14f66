//! Adds the rows that a points file lacks. No row is dropped, and no address moves.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Context, Result};
use grid::Kind;
use grid::table::{Cell, Writer};

use super::{COLUMNS, Input, Names, Order, Output, Point, Points, SIGNALS, Signal};
use crate::wire::asdu::{EVERY_STATION, MOST_ADDRESS};

/// Where a station's made-up inputs are. One beside a source's real address would read another live point.
const INPUTS: std::ops::Range<u32> = 1_000_001..1_100_000;

/// Points that are drafted only on request, since they are many and few control rooms have them all.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Extra {
    Breakers,
    Outages,
    Chargers,
    Ends,
    Next,
}

fn wanted(names: &Names, extras: &[Extra]) -> Vec<(Signal, String)> {
    let has = |extra| extras.contains(&extra);
    let signals = || SIGNALS.iter().map(|it| it.1);
    let whole = signals().filter(|it| !it.needs_name());
    let mut all = Vec::from_iter(whole.map(|it| (it, String::new())));
    all.extend((names.ties.keys()).map(|it| (Signal::In(Input::Tie), it.clone())));
    for (id, kind) in names.devices.iter().filter(|it| it.1 != Kind::Load) {
        let is_wanted = |signal: &Signal| match *signal {
            Signal::Out(Output::Order {
                next,
                order: Order::Device { end, .. },
            }) => (!next || has(Extra::Next)) && (end.is_none() || has(Extra::Ends)),
            Signal::In(Input::Charge) => {
                *kind == Kind::Battery || *kind == Kind::Charger && has(Extra::Chargers)
            }
            Signal::In(Input::Outage) => has(Extra::Outages),
            _ => false,
        };
        all.extend(signals().filter(is_wanted).map(|it| (it, id.clone())));
    }
    if has(Extra::Breakers) {
        let branches = (names.branches.names().zip(1..)).filter(|it| !names.is_tie(it.1));
        all.extend(branches.map(|it| (Signal::In(Input::Breaker), it.0)));
    }
    all
}

fn missing(points: &[Point], area: &str, names: &Names, extras: &[Extra]) -> Vec<Point> {
    // A branch has several names, and a meter's is only a label.
    let meaning = |signal: Signal, name: &str| {
        let name = if signal.needs_name() { name } else { "" };
        let row = (signal == Signal::In(Input::Breaker))
            .then(|| names.branches.row(&names.branches.reference_of(name)).ok());
        (signal, row.flatten().ok_or_else(|| name.to_owned()))
    };
    let own = points.iter().filter(|it| it.area == area);
    let present = HashSet::<_>::from_iter(own.map(|it| meaning(it.signal, &it.name)));
    let mut wanted = wanted(names, extras);
    wanted.retain(|it| !present.contains(&meaning(it.0, &it.1)));
    let point = |(signal, name)| Point {
        row: 0,
        area: area.into(),
        signal,
        name,
        station: 0,
        address: 0,
        scale: 1.0,
        is_used: true,
    };
    wanted.into_iter().map(point).collect()
}

/// New numbers go above all that are taken, since a gap may be one that a control room still knows.
fn give_addresses(points: &mut [Point]) -> Result<()> {
    let (mut stations, mut highest) = (HashMap::new(), HashMap::new());
    let mut last_station = 0;
    for point in points.iter().filter(|it| it.station > 0) {
        let is_input = point.signal.is_input();
        (stations.entry((point.area.clone(), is_input))).or_insert(point.station);
        last_station = last_station.max(point.station);
        if point.address > 0 && (!is_input || INPUTS.contains(&point.address)) {
            let highest = highest.entry((point.station, is_input)).or_default();
            *highest = point.address.max(*highest);
        }
    }
    let mut free_stations = last_station + 1..EVERY_STATION;
    for point in points.iter_mut().filter(|it| it.address == 0) {
        let is_input = point.signal.is_input();
        if point.station == 0 {
            let known = |is_input| stations.get(&(point.area.clone(), is_input)).copied();
            let station = (known(is_input).or(known(!is_input))).or_else(|| free_stations.next());
            point.station = station.with_context(|| {
                format!(
                    "no station is left above the highest: give {} a row with one",
                    point.area
                )
            })?;
            stations.insert((point.area.clone(), is_input), point.station);
        }
        let before_first = if is_input { INPUTS.start - 1 } else { 0 };
        let highest = (highest.entry((point.station, is_input))).or_insert(before_first);
        *highest += 1;
        point.address = *highest;
        anyhow::ensure!(
            point.address <= MOST_ADDRESS,
            "station {} has no address left above its highest",
            point.station
        );
    }
    Ok(())
}

/// The new file, and how many of its rows were given an address. Other columns are kept.
pub fn draft(
    old: Option<&Points>,
    areas: &BTreeMap<String, Names>,
    extras: &[Extra],
) -> Result<(Vec<u8>, usize)> {
    let empty = Points::parse("", COLUMNS.join(",").as_bytes())?;
    let Points { table, all, .. } = old.unwrap_or(&empty);
    let mut points = all.clone();
    for (area, names) in areas {
        points.extend(missing(all, area, names, extras));
    }
    let count = points.iter().filter(|it| it.address == 0).count();
    give_addresses(&mut points)?;

    let header = Vec::from_iter(table.names().iter().map(String::as_str));
    let places = COLUMNS.map(|it| table.column(it).expect("it is required"));
    let (mut writer, mut rows) = (Writer::new(Vec::new(), &header)?, table.rows());
    for point in &points {
        let row = rows.next();
        let kept = |column| Cell::Text(row.map_or("", |it| it.text(column)));
        let mut cells = Vec::from_iter((0..header.len()).map(kept));
        let own = [
            Cell::Text(&point.area),
            Cell::Text(point.signal.name()),
            Cell::Text(&point.name),
            Cell::Number(point.station.into()),
            Cell::Number(point.address.into()),
            Cell::Number(point.scale),
            Cell::Number(point.is_used.into()),
        ];
        (places.iter().zip(own)).for_each(|(place, cell)| cells[*place] = cell);
        writer.row(cells)?;
    }
    Ok((writer.finish()?, count))
}
