//! Each live island of the grid with some branches out, and what each contingency takes from it.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use crate::crew::Crew;
use crate::{Contingency, Outlook, Transmission};

/// One island. Buses are by their numbers, and branches by their places in the grid's list.
pub struct Topology {
    /// Whether it is the largest.
    pub is_main: bool,
    pub is_live: Vec<bool>,
    pub is_closed: Vec<bool>,
    /// For each bus, the branches that aren't out, and which of their ends it is.
    pub ends: Vec<Vec<(usize, usize)>>,
    /// For each contingency.
    pub outages: Vec<Outage>,
    /// Those that are studied here: on the largest island all, and on another those that touch it.
    pub studied: Vec<usize>,
}

#[derive(Default)]
pub struct Outage {
    /// Those that trip and have an end that stays live.
    pub branches: Vec<usize>,
    /// The rows of those that trip or are cut off.
    pub generators: Vec<usize>,
    pub dc_lines: Vec<usize>,
    /// The buses that it cuts off, in order.
    pub lost: Vec<usize>,
}

impl Outage {
    pub fn loses(&self, bus: usize) -> bool {
        self.lost.binary_search(&bus).is_ok()
    }
}

impl Topology {
    /// Periods with the same islands share them.
    pub fn by_period(
        crew: &Crew,
        grid: &Transmission,
        outlooks: &[&Outlook],
        contingencies: &[Contingency],
    ) -> Vec<Arc<[Self]>> {
        let states = crew.map(outlooks, |&it| {
            let is_fed = Vec::from_iter(grid.islands(it, &[]).iter().map(Option::is_some));
            (&it.branches_out, is_fed)
        });
        let kinds = Vec::from_iter(BTreeSet::from_iter(&states));
        let islands = crew.map(&kinds, |(out, is_fed)| {
            Arc::<[_]>::from(Self::of_islands(grid, out, is_fed, contingencies))
        });
        let own = |state| islands[kinds.partition_point(|it| *it < state)].clone();
        states.iter().map(own).collect()
    }

    /// From the largest. `is_fed` says which buses have a voltage.
    pub fn of_islands(
        grid: &Transmission,
        rows_out: &[usize],
        is_fed: &[bool],
        contingencies: &[Contingency],
    ) -> Vec<Self> {
        let (case, size) = (grid.case(), grid.pattern.size());
        let (mut ends, mut places) = (vec![Vec::new(); size], vec![None; case.branches.len()]);
        for (place, branch) in grid.branches.iter().enumerate() {
            if !rows_out.contains(&branch.row) {
                places[branch.row] = Some(place);
                for (end, bus) in branch.buses.into_iter().enumerate() {
                    ends[bus].push((place, end));
                }
            }
        }
        let mut walk = Walk {
            grid,
            ends: &ends,
            marks: vec![0; size],
            mark: 0,
        };
        let mut units = vec![Vec::new(); size];
        for (row, unit) in case.generators.iter().enumerate() {
            grid.numbers[unit.bus].inspect(|bus| units[*bus].push(row));
        }
        let parts = walk.parts(|bus| is_fed[bus], &[]);
        let island = |(rank, buses): (usize, Vec<usize>)| {
            let mut is_live = vec![false; size];
            buses.into_iter().for_each(|bus| is_live[bus] = true);
            let branches = grid.branches.iter();
            let is_closed = branches.map(|it| places[it.row].is_some() && is_live[it.buses[0]]);
            let outage = |it: &Contingency| {
                let mut branches = distinct(it.branches.iter().filter_map(|row| places[*row]));
                branches.retain(|place| is_live[grid.branches[*place].buses[0]]);
                let lost = distinct(walk.cut_off(&is_live, &branches).into_iter());
                let stays = |bus: usize| lost.binary_search(&bus).is_err();
                branches.retain(|place| grid.branches[*place].buses.into_iter().any(stays));
                let is_here = |row: &&usize| {
                    grid.numbers[case.generators[**row].bus].is_some_and(|bus| is_live[bus])
                };
                let cut_off = lost.iter().flat_map(|bus| &units[*bus]);
                Outage {
                    branches,
                    generators: distinct(
                        it.generators.iter().filter(is_here).chain(cut_off).copied(),
                    ),
                    dc_lines: Vec::new(),
                    lost,
                }
            };
            Self {
                is_main: rank == 0,
                outages: contingencies.iter().map(outage).collect(),
                studied: Vec::new(),
                is_closed: is_closed.collect(),
                is_live,
                ends: ends.clone(),
            }
        };
        let mut islands = Vec::from_iter(parts.into_iter().enumerate().map(island));
        for (index, contingency) in contingencies.iter().enumerate() {
            // A DC line that loses one end stops at the other too, which may be on another island.
            let stays = |bus: usize| {
                islands
                    .iter()
                    .any(|it| it.is_live[bus] && !it.outages[index].loses(bus))
            };
            let buses = |row: usize| {
                case.dc_lines[row]
                    .buses
                    .map(|bus| grid.numbers[bus])
                    .into_iter()
            };
            let stranded = (0..case.dc_lines.len())
                .filter(|row| !buses(*row).all(|bus| bus.is_some_and(stays)));
            let stopped = distinct(contingency.dc_lines.iter().copied().chain(stranded));
            for it in &mut islands {
                let is_here = |row: &usize| buses(*row).flatten().any(|bus| it.is_live[bus]);
                let outage = &mut it.outages[index];
                outage.dc_lines = stopped.iter().copied().filter(is_here).collect();
                let lists = [&outage.branches, &outage.generators, &outage.dc_lines];
                if it.is_main || lists.iter().any(|list| !list.is_empty()) {
                    it.studied.push(index);
                }
            }
        }
        islands
    }
}

fn distinct(items: impl Iterator<Item = usize>) -> Vec<usize> {
    let mut items: Vec<_> = items.collect();
    items.sort_unstable();
    items.dedup();
    items
}

struct Walk<'a> {
    grid: &'a Transmission,
    ends: &'a [Vec<(usize, usize)>],
    /// For each bus, the last search that reached it.
    marks: Vec<usize>,
    mark: usize,
}

impl Walk<'_> {
    /// The buses that leave an island when these branches open.
    fn cut_off(&mut self, is_live: &[bool], opened: &[usize]) -> Vec<usize> {
        let nearby = match opened {
            [] => Some(Vec::new()),
            [place] => self.beyond(*place),
            _ => None,
        };
        nearby.unwrap_or_else(|| self.parts(|bus| is_live[bus], opened)[1..].concat())
    }

    /// Searches from both ends of a branch in turn, so that it looks no further than the smaller
    /// side, or the nearest way round. It has no answer if the sides may be equal.
    fn beyond(&mut self, opened: usize) -> Option<Vec<usize>> {
        let (branch, marks) = (&self.grid.branches[opened], [self.mark + 1, self.mark + 2]);
        self.mark += 2;
        if branch.is_loop() {
            return Some(Vec::new());
        }
        let mut sides = branch.buses.map(|bus| vec![bus]);
        for (bus, mark) in branch.buses.into_iter().zip(marks) {
            self.marks[bus] = mark;
        }
        for turn in 0.. {
            let (side, other) = (turn % 2, 1 - turn % 2);
            let Some(&bus) = sides[side].get(turn / 2) else {
                let is_smaller = sides[side].len() < sides[other].len();
                return is_smaller.then(|| std::mem::take(&mut sides[side]));
            };
            for &(place, end) in self.ends[bus].iter().filter(|it| it.0 != opened) {
                let far = self.grid.branches[place].buses[1 - end];
                match std::mem::replace(&mut self.marks[far], marks[side]) {
                    mark if mark == marks[other] => return Some(Vec::new()),
                    mark if mark == marks[side] => {}
                    _ => sides[side].push(far),
                }
            }
        }
        None
    }

    /// The connected parts, from the most buses, and then from the first in the case.
    fn parts(&mut self, counts: impl Fn(usize) -> bool, opened: &[usize]) -> Vec<Vec<usize>> {
        self.mark += 1;
        let mut is_new =
            |bus: usize| std::mem::replace(&mut self.marks[bus], self.mark) != self.mark;
        let mut parts = Vec::new();
        for &first in self.grid.numbers.iter().flatten() {
            if !counts(first) || !is_new(first) {
                continue;
            }
            let (mut part, mut next) = (vec![first], 0);
            while let Some(&bus) = part.get(next) {
                let closed = self.ends[bus].iter().filter(|it| !opened.contains(&it.0));
                let far = closed.map(|&(place, end)| self.grid.branches[place].buses[1 - end]);
                part.extend(far.filter(|far| is_new(*far)));
                next += 1;
            }
            parts.push(part);
        }
        parts.sort_by_key(|part| Reverse(part.len()));
        parts
    }
}
