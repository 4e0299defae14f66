//! An area's forecasts: daily shapes of demand, sunshine and wind, with seeded noise.

use std::f64::consts::{PI, TAU};

use grid::table::Cell;
use jiff::Timestamp;
use rand::Rng;

use crate::{csv, stream};

/// 2027-06-01T08:00:00Z. The first periods, which a drill follows, have both sun and load.
const START: Timestamp = Timestamp::constant(1_811_836_800, 0);
const START_HOUR: f64 = 8.0;

/// The most that a charger or a battery plans, as a share of its rating. A load's most is 1.
pub const CHARGER_PLAN: f64 = 0.25;
pub const BATTERY_PLAN: f64 = 0.12;

pub const HOMES: [&str; 4] = ["home_1", "home_2", "home_3", "home_4"];
pub const BUSINESSES: [&str; 3] = ["shop", "industry", "farm"];
pub const SUNS: [&str; 4] = ["sun_east", "sun_south_1", "sun_south_2", "sun_west"];
pub const WINDS: [&str; 2] = ["wind_1", "wind_2"];
pub const CYCLE: &str = "cycle";
/// Each charging plan, with the share of chargers that have a vehicle plugged in.
pub const CHARGING: [[&str; 2]; 2] = [["cars_home", "plugged_home"], ["cars_work", "plugged_work"]];
/// Battery plans that fill or empty a store, and may overload the network.
pub const BOLD_PLANS: [&str; 3] = ["fill_at_noon", "fill_at_night", "sell_at_peaks"];
/// As [`CHARGING`], for chargers that have no vehicle at all for part of the day.
pub const SHIFTS: [[&str; 2]; 2] = [["vans", "vans_in"], ["staff", "staff_in"]];

pub fn times(periods: usize) -> Vec<Timestamp> {
    (0..periods)
        .map(|period| START + grid::PERIOD * period as i32)
        .collect()
}

/// A bump of height 1 that recurs every day.
fn bump(hour: f64, centre: f64, width: f64) -> f64 {
    let distance = (hour - centre + 12.0).rem_euclid(24.0) - 12.0;
    (-(distance / width).powi(2)).exp()
}

/// Noise within -1 and 1, which keeps the share `memory` of itself from one period to the next.
fn noise(seed: u64, id: u64, memory: f64, periods: usize) -> Vec<f64> {
    let mut random = stream(seed, id);
    let mut value: f64 = random.random_range(-0.8..0.8);
    let next = |_| {
        value = memory * value + (1.0 - memory * memory).sqrt() * random.random_range(-0.9..0.9);
        value.clamp(-1.0, 1.0)
    };
    (0..periods).map(next).collect()
}

/// The `profiles.csv` of an area. Each `update` is another forecast for the same periods. Only
/// a `bold` one has [`BOLD_PLANS`] and [`SHIFTS`].
pub fn forecast(seed: u64, update: u64, periods: usize, bold: bool) -> Vec<u8> {
    let mut id = (update + 1) << 16;
    let mut noise = |memory| {
        id += 1;
        noise(seed, id, memory, periods)
    };
    let (overcast, breeze) = (noise(0.98), noise(0.97));
    let mut columns: Vec<(&str, Vec<f64>)> = Vec::new();
    let mut add = |name, memory, shape: &dyn Fn(usize, f64, f64) -> f64| {
        let hour = |period: usize| START_HOUR + period as f64 * grid::PERIOD_HOURS;
        let values = noise(memory).into_iter().enumerate();
        columns.push((
            name,
            values
                .map(|(period, noise)| shape(period, hour(period), noise))
                .collect(),
        ));
    };
    let demand = |shape: f64, noise: f64| (shape * (1.0 + 0.12 * noise)).min(1.0);
    for (name, late) in HOMES.into_iter().zip([-0.8, -0.2, 0.3, 0.9]) {
        add(name, 0.6, &|_, hour, noise| {
            let peaks = 0.25 * bump(hour, 7.5 + late, 1.5) + 0.6 * bump(hour, 19.0 + late, 2.6);
            demand(0.3 + 0.25 * bump(hour, 12.5, 3.0) + peaks, noise)
        });
    }
    for (name, (floor, centre, width)) in
        BUSINESSES
            .into_iter()
            .zip([(0.3, 14.0, 5.0), (0.6, 11.5, 5.5), (0.45, 17.5, 3.5)])
    {
        add(name, 0.8, &|_, hour, noise| {
            demand(floor + (0.92 - floor) * bump(hour, centre, width), noise)
        });
    }
    for (name, noon) in SUNS.into_iter().zip([11.0, 12.0, 12.2, 13.2]) {
        add(name, 0.7, &|period, hour, cloud| {
            let height = (PI * (hour.rem_euclid(24.0) - noon) / 14.5)
                .clamp(-PI, PI)
                .cos()
                .max(0.0);
            0.92 * height.powf(1.4)
                * (0.8 + 0.35 * overcast[period] + 0.22 * cloud).clamp(0.15, 1.0)
        });
    }
    for name in WINDS {
        add(name, 0.85, &|period, _, gust| {
            (0.45 + 0.45 * breeze[period] + 0.15 * gust).clamp(0.0, 1.0)
        });
    }
    // Batteries plan to charge at noon and to give it back at night, whatever the weather.
    // The swing is small enough for the smallest store to follow it for a whole day.
    add(CYCLE, 0.0, &|_, hour, _| {
        -0.6 * BATTERY_PLAN * (TAU * (hour - 12.0) / 24.0).cos().powi(3)
    });
    for ([plan, plugged], (busiest, present)) in
        CHARGING.into_iter().zip([(20.5, 1.0), (10.0, 12.0)])
    {
        add(plan, 0.7, &|_, hour, noise| {
            CHARGER_PLAN * demand(0.15 + 0.75 * bump(hour, busiest, 3.5), noise)
        });
        add(plugged, 0.9, &|_, hour, noise| {
            0.35 + 0.55 * bump(hour, present, 6.0) + 0.05 * noise
        });
    }
    if bold {
        let hours = [(12.0, 19.0), (3.0, 8.5), (14.5, 18.0)];
        for (name, (fills, empties)) in BOLD_PLANS.into_iter().zip(hours) {
            add(name, 0.0, &|_, hour, _| {
                0.6 * (bump(hour, empties, 1.8) - bump(hour, fills, 2.2))
            });
        }
        for ([plan, plugged], (arrive, stay)) in SHIFTS.into_iter().zip([(18.0, 13.0), (7.5, 9.5)])
        {
            let present = |hour: f64| f64::from((hour - arrive).rem_euclid(24.0) < stay);
            add(plan, 0.7, &|_, hour, noise| {
                CHARGER_PLAN * demand(0.8 * present(hour), noise)
            });
            add(plugged, 0.0, &|_, hour, _| present(hour));
        }
    }
    table(&columns)
}

/// Two periods that bound every forecast: the most demand, and none. Neither has sun or wind, and
/// batteries with bold plans stand idle.
pub fn extremes() -> Vec<u8> {
    let mut columns = vec![(CYCLE, vec![-BATTERY_PLAN, BATTERY_PLAN])];
    columns.extend(
        HOMES
            .into_iter()
            .chain(BUSINESSES)
            .map(|name| (name, vec![1.0, 0.0])),
    );
    columns.extend(
        SUNS.into_iter()
            .chain(WINDS)
            .chain(BOLD_PLANS)
            .map(|name| (name, vec![0.0; 2])),
    );
    for [plan, plugged] in CHARGING.into_iter().chain(SHIFTS) {
        columns.extend([(plan, vec![CHARGER_PLAN, 0.0]), (plugged, vec![1.0; 2])]);
    }
    table(&columns)
}

fn table(columns: &[(&str, Vec<f64>)]) -> Vec<u8> {
    let header: Vec<&str> = ["time"]
        .into_iter()
        .chain(columns.iter().map(|(name, _)| *name))
        .collect();
    csv(&header, |writer| {
        times(columns[0].1.len())
            .into_iter()
            .enumerate()
            .try_for_each(|(period, time)| {
                let values = columns
                    .iter()
                    .map(|(_, values)| Cell::Number((values[period] * 1e4).round() / 1e4));
                writer.row([Cell::Time(time)].into_iter().chain(values))
            })
    })
}
