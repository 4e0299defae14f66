//! What the inputs say of one cycle's periods.

use grid::PERIOD;
use grid::matpower::Part;
use jiff::Timestamp;
use optimiser::{Outlook, Ramp, Role, Rules};

use super::Inputs;
use super::profiles::LOAD;
use super::units::{Unit, output_range};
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
                branches_out: out(Part::Branches),
                generators_out: out(Part::Generators),
                dc_lines_out: out(Part::DcLines),
            }
        };
        Ok((0..periods).map(outlook).collect())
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
            metered[reading.named.row] = Some(reading.p_mw);
        }
        let out = Vec::from_iter(self.out(Part::Generators, before));
        let ramp = |unit: &Unit| {
            let (row, generator) = (unit.named.row, &generators[unit.named.row]);
            let published = earlier.outputs_mw.get(row).copied().flatten();
            // Only one that was out is published under its least, and that outage may be unlisted by now.
            let published = published.map(|mw| match (mw, &unit.profiles) {
                (0.0, [None, None]) => Role::resting_mw(generator),
                _ => mw,
            });
            let was_out = !generator.in_service || out.contains(&row);
            Some(Ramp {
                generator: row,
                mw: unit.ramp_mw?,
                before_mw: was_out
                    .then_some(Role::resting_mw(generator))
                    .or(metered[row])
                    .or(published),
            })
        };
        let mut responses = vec![0.0; generators.len()];
        for unit in &self.units {
            responses[unit.named.row] = unit.response;
        }
        Rules {
            ramps: self.units.iter().filter_map(ramp).collect(),
            responses,
            contingencies: self.contingencies.all.clone(),
            carried: earlier.carried.clone(),
        }
    }

    /// Whether a schedule depends on the one before.
    pub(crate) fn looks_back(&self) -> bool {
        self.has_ramps() || !self.contingencies.all.is_empty()
    }

    pub(crate) fn has_ramps(&self) -> bool {
        self.units.iter().any(|it| it.ramp_mw.is_some())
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
