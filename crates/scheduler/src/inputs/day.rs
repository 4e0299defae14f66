//! What the inputs say of one cycle's periods.

use std::collections::BTreeSet;
use std::ops::Range;

use grid::PERIOD;
use grid::matpower::Part;
use jiff::Timestamp;
use optimiser::{Outlook, Ramp, Role, Rules};

use super::profiles::LOAD;
use super::units::{output_range, stated_ramp_mw};
use super::{Inputs, market};
use crate::earlier::Earlier;

impl Inputs {
    /// An element is out in every period that its outage touches.
    pub fn outlooks(&self, start: Timestamp, periods: usize) -> grid::Result<Vec<Outlook>> {
        let series = |name: &Option<String>| {
            (name.as_ref()).map_or(Ok(None), |it| self.series(it, start, periods))
        };
        let (case, load) = (self.grid.case(), self.series(LOAD, start, periods)?);
        let loads = self
            .loads
            .iter()
            .map(series)
            .collect::<grid::Result<Vec<_>>>()?;
        let mut plants = Vec::new();
        for unit in self.units.iter().filter(|it| it.profiles != [None, None]) {
            plants.resize(case.generators.len(), None);
            plants[unit.named.row] = Some([series(&unit.profiles[0])?, series(&unit.profiles[1])?]);
        }
        let outlook = |index: usize| {
            let now = |series: Option<&[f64]>| series.map(|it| it[index]);
            let out = |part| self.out(part, start + PERIOD * index as i32).collect();
            let outputs = plants.iter().zip(&case.generators);
            Outlook {
                load: now(load).unwrap_or(1.0),
                loads: loads.iter().copied().map(now).collect(),
                outputs: outputs
                    .map(|(plant, unit)| Some(output_range(unit, (*plant)?.map(now))))
                    .collect(),
                bids: Vec::new(),
                branches_out: out(Part::Branches),
                generators_out: out(Part::Generators),
                dc_lines_out: out(Part::DcLines),
                unsupplied: Vec::new(),
            }
        };
        let mut outlooks = Vec::from_iter((0..periods).map(outlook));
        self.add_bids(start, &mut outlooks)?;
        Ok(outlooks)
    }

    fn add_bids(&self, start: Timestamp, outlooks: &mut [Outlook]) -> grid::Result<()> {
        let (case, periods) = (self.grid.case(), outlooks.len());
        for (unit, plan) in self
            .units
            .iter()
            .filter_map(|it| Some((it, it.market.as_ref()?)))
        {
            let (row, has_floor) = (unit.named.row, unit.profiles[0].is_some());
            for (outlook, terms) in outlooks.iter_mut().zip(plan.terms(self, start, periods)?) {
                let range = outlook.output_range(case, row);
                let (bid, range) = market::bid(&case.generators[row], has_floor, range, terms);
                outlook.bids.resize(case.generators.len(), None);
                outlook.bids[row] = Some(bid);
                match range {
                    None if outlook.generators_out.contains(&row) => {}
                    None => outlook.generators_out.push(row),
                    Some(_) => {
                        outlook.outputs.resize(case.generators.len(), None);
                        outlook.outputs[row] = range;
                    }
                }
            }
        }
        Ok(())
    }

    /// Takes what the last published schedule leaves.
    pub fn rules(&self, start: Timestamp, earlier: &Earlier) -> Rules {
        let (generators, before) = (&self.grid.case().generators, start - PERIOD);
        let mut metered = vec![None; generators.len()];
        for reading in self
            .meter
            .iter()
            .filter(|it| (before..start).contains(&it.time))
        {
            metered[reading.named.row] = Some((reading.time, reading.p_mw));
        }
        let ramp = |(row, mw): (usize, f64)| {
            let published = earlier.outputs_mw.get(row).copied().flatten();
            Ramp {
                generator: row,
                mw,
                before_mw: self.standing_mw(row, start, metered[row], published),
            }
        };
        let mut responses = vec![0.0; generators.len()];
        for unit in &self.units {
            responses[unit.named.row] = unit.response;
        }
        Rules {
            ramps: self.ramps_mw().map(ramp).collect(),
            responses,
            contingencies: self.contingencies.all.clone(),
            carried: earlier.carried.clone(),
            ..Rules::default()
        }
    }

    /// By generator's row: those of `units.csv`, and for the others those of the case.
    fn ramps_mw(&self) -> impl Iterator<Item = (usize, f64)> {
        let listed = self
            .units
            .iter()
            .filter_map(|it| Some((it.named.row, it.ramp_mw?)));
        let rows = BTreeSet::from_iter(listed.clone().map(|it| it.0));
        let others = self
            .grid
            .case()
            .generators
            .iter()
            .enumerate()
            .filter(move |it| !rows.contains(&it.0));
        listed.chain(others.filter_map(|(row, it)| Some((row, stated_ramp_mw(it)?))))
    }

    /// Where a unit's ramp into the cycle starts, by the latest that is known of it.
    fn standing_mw(
        &self,
        row: usize,
        start: Timestamp,
        metered: Option<(Timestamp, f64)>,
        published: Option<f64>,
    ) -> Option<f64> {
        let before = start - PERIOD;
        let generator = &self.grid.case().generators[row];
        let resting = Role::resting_mw(generator);
        let is_out = |span: Range<Timestamp>| {
            let mut own = (self.outages.iter())
                .filter(|it| it.named.part == Part::Generators && it.named.row == row);
            !generator.in_service || own.any(|it| it.overlaps(&span))
        };
        let unit = self.units.iter().find(|it| it.named.row == row);
        // Its plan may have had it on its way up or down.
        let may_be_under =
            resting > 0.0 && unit.is_some_and(|it| it.market.is_some() && it.profiles[0].is_none());
        let published = published.map(|mw| if may_be_under { mw.max(resting) } else { mw });
        if let Some((_, mw)) = metered.filter(|it| !is_out(it.0..start)) {
            // No ramp limits the way between standstill and `Pmin`.
            let is_on_that_way =
                resting > 0.0 && mw < resting && (may_be_under || is_out(before..start + PERIOD));
            return Some(if is_on_that_way { resting } else { mw });
        }
        // Only one that was out is published under its least, and that outage may be unlisted by now.
        let shares = [0, 1].map(|end| {
            let at = |time| Some(self.series(unit?.profiles[end].as_ref()?, time, 1).ok()??[0]);
            at(before).or_else(|| at(start))
        });
        let was_off = published == Some(0.0) && output_range(generator, shares)[0] > 0.0;
        (was_off || is_out(before..start))
            .then_some(resting)
            .or(published)
    }

    /// Whether a schedule depends on the one before.
    pub(crate) fn looks_back(&self) -> bool {
        self.has_ramps() || self.has_contingencies()
    }

    /// Whether a solve takes many seconds, however few the areas.
    pub(crate) fn is_slow_to_solve(&self) -> bool {
        self.grid.is_large() && self.looks_back()
    }

    pub(crate) fn has_contingencies(&self) -> bool {
        !self.contingencies.all.is_empty()
    }

    pub(crate) fn has_ramps(&self) -> bool {
        self.ramps_mw().next().is_some()
    }

    pub(super) fn series(
        &self,
        profile: &str,
        start: Timestamp,
        periods: usize,
    ) -> grid::Result<Option<&[f64]>> {
        (self.forecast.as_ref()).map_or(Ok(None), |it| it.series(profile, start, periods))
    }

    pub(super) fn out(&self, part: Part, from: Timestamp) -> impl Iterator<Item = usize> {
        let outages = self
            .outages
            .iter()
            .filter(move |it| it.named.part == part && it.touches(from));
        outages.map(|it| it.named.row)
    }
}
