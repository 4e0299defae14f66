//! How far the areas' misses may move each bus's voltage from where a schedule has it.
//!
//! A voltage answers to P mostly through the flows that are there already, so the idle grid can't tell.

use std::collections::BTreeMap;

use grid::Complex;
use summary::Miss;

use crate::crew::Crew;
use crate::margin::headroom::shortfalls;
use crate::margin::sums::ALLOWANCE;
use crate::outage::{Point, Topology};
use crate::transmission::Conditions;
use crate::{Area, GridState, Outlook, Rules, Transmission};

/// Beyond so many buses, some are taken to miss together, which bounds the work. They are dealt out in
/// turn, so that neighbours fall into different groups.
const GROUPS: usize = 32;
/// Stands in for a change that no number bounds.
const MOST_PU: f64 = 1.0;

/// For each period and bus, the fall and the rise in per unit.
pub fn needs(
    crew: &Crew,
    (grid, rules): (&Transmission, &Rules),
    outlooks: &[Outlook],
    areas: &[Area],
    states: &[&GridState],
) -> Vec<Vec<[f64; 2]>> {
    let outlooks = Vec::from_iter(outlooks.iter().map(Conditions::from));
    let mut all = Vec::new();
    for alike in outlooks.chunk_by(Conditions::has_equipment_of) {
        let is_fed = Vec::from_iter(grid.islands(&alike[0]).iter().map(Option::is_some));
        let islands = Topology::of_islands(grid, &alike[0].branches_out, &is_fed, &[]);
        all.extend(crew.map((all.len()..).zip(alike), |(period, outlook)| {
            let mut needs = vec![[0.0; 2]; grid.buses.len()];
            let boxes = by_bus(areas, period);
            for island in &islands {
                let point = Point::new((grid, island), outlook, &rules.responses, states[period]);
                let live = Vec::from_iter(boxes.iter().filter(|it| island.is_live[*it.0]));
                add_island(&point, &live, &mut needs);
            }
            needs
        }));
    }
    all
}

/// The middle of what each bus's areas may draw besides, and its half widths.
fn by_bus(areas: &[Area], period: usize) -> BTreeMap<usize, [Complex; 2]> {
    let mut all = BTreeMap::<_, [Complex; 2]>::new();
    for area in areas {
        let (tolerance, miss) = area.may_miss(period);
        if miss != Miss::default() {
            let [under, over] = [0, 1].map(|way| {
                let [p, q] = [miss.p_mw, miss.q_mvar].map(|it| it[way].max(miss.of_loads_mva));
                Complex::new(p + tolerance, q + tolerance)
            });
            let [middle, half] = all.entry(area.bus.0).or_default();
            *middle += 0.5 * (over - under);
            *half += 0.5 * (over + under);
        }
    }
    all
}

fn add_island(point: &Point, boxes: &[(&usize, &[Complex; 2])], needs: &mut [[f64; 2]]) {
    if boxes.is_empty() {
        return;
    }
    let falls = point.voltage_falls();
    let middle = falls(&mut boxes.iter().map(|it| (*it.0, it.1[0])));
    let mut spread = vec![0.0; middle.len()];
    for group in 0..GROUPS.min(boxes.len()) {
        let members = boxes[group..].iter().step_by(GROUPS);
        let parts: [fn(Complex) -> Complex; 2] = [|it| it.re.into(), |it| it.im * Complex::I];
        for part in parts {
            let own = falls(&mut members.clone().map(|it| (*it.0, part(it.1[1]))));
            for (sum, fall) in spread.iter_mut().zip(own) {
                *sum += fall.abs();
            }
        }
    }
    // Generators at a limit leave their shares of the whole miss to others.
    let [down, up] = [-1.0, 1.0].map(|sign| {
        let mw = boxes.iter().map(|it| it.1[0].re + sign * it.1[1].re).sum();
        falls(&mut shortfalls(point, mw).into_iter())
    });
    for (bus, need) in needs.iter_mut().enumerate() {
        if point.topology.is_live[bus] {
            *need = [1.0, -1.0].map(|sign| {
                let for_headroom = (sign * down[bus]).max(sign * up[bus]).max(0.0);
                let pu = ALLOWANCE * (spread[bus] + sign * middle[bus] + for_headroom);
                if pu.is_nan() {
                    0.0
                } else {
                    pu.clamp(0.0, MOST_PU)
                }
            });
        }
    }
}
