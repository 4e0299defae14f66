//! Reads every area's files, and those that the events will give it, before any process starts.

use anyhow::{Context, Result, ensure};
use grid::AreaFiles;
use jiff::Timestamp;
use ledger::{Enrol, Terms};
use rayon::prelude::*;

use crate::events::{Action, Change};
use crate::files;
use crate::fleet::Fleet;

pub struct Enrolment {
    /// The first row of the forecasts, where the first cycle starts.
    pub start: Timestamp,
    /// How many cycles every area's own forecast lasts for.
    pub cycles: usize,
    pub areas: Vec<Enrol>,
}

impl Enrolment {
    pub fn read(fleet: &Fleet) -> Result<Self> {
        let start = fleet.start()?;
        check_transmission(fleet, start).with_context(files::name(&fleet.folder))?;
        let areas = fleet.areas.par_iter().enumerate().map(|(index, area)| {
            read_area(fleet, index, start).with_context(files::name(&area.folder))
        });
        // Collecting in order reports the same problem on every run.
        let areas: Vec<_> = areas.collect();
        let (areas, cycles): (_, Vec<_>) = areas.into_iter().collect::<Result<_>>()?;
        Ok(Self {
            start,
            cycles: cycles.into_iter().min().unwrap_or(0),
            areas,
        })
    }
}

/// A scheduler that can't read its grid would leave the first gate waiting.
fn check_transmission(fleet: &Fleet, start: Timestamp) -> Result<()> {
    let inputs = scheduler::Inputs::read(&fleet.folder)?;
    for area in &fleet.areas {
        let listed = inputs.bus(&area.id).is_some();
        ensure!(listed, "interfaces.csv has no row for {}", area.id);
    }
    let events = fleet.events.iter();
    let gates = events.filter(|event| matches!(event.action, Action::Gate(_)));
    inputs.outlooks(start, periods() + gates.count().max(1) - 1)?;
    Ok(())
}

fn periods() -> usize {
    ledger::Settings::default().periods as usize
}

fn read_area(fleet: &Fleet, index: usize, start: Timestamp) -> Result<(Enrol, usize)> {
    let listed = &fleet.areas[index];
    let area_files = AreaFiles::read(&listed.folder)?;
    let area = grid::Area::parse(&area_files)?;
    ensure!(
        area.settings.id == listed.id,
        "area.toml has the id {:?}, which must be its folder's name",
        area.settings.id
    );
    let mut limits = agent::limits(&area)?;
    let mut allow = |changed: &grid::Area| {
        let wider = agent::limits(changed)
            .ok()
            .filter(|it| it.p_mw[1] > limits.p_mw[1]);
        limits = wider.unwrap_or(limits);
    };
    for event in &fleet.events {
        match &event.action {
            Action::Change { area, .. } if *area != index => {}
            Action::Change {
                change: Change::Forecast(file),
                ..
            } => {
                let forecast = area.with_profiles(&grid::read_file(file)?);
                allow(&forecast.with_context(files::name(file))?);
            }
            Action::Change {
                change: Change::Network(file),
                ..
            } => {
                let network = grid::read_file(file)?;
                let changed = grid::Area::parse(&AreaFiles {
                    network,
                    ..area_files.clone()
                });
                allow(&changed.with_context(files::name(file))?);
            }
            _ => {}
        }
    }
    let fed = fleet.ties.iter().filter(|tie| tie.ends[0].area == index);
    let fed = fed.map(|tie| tie.id.clone()).collect();
    let enrol = Enrol {
        area: area.settings.id.clone(),
        operator: area.settings.operator.clone(),
        terms: Terms {
            limits: Some(limits),
            ..agent::terms(&area)
        },
        fallback: agent::first_fallback(&area, start, &fleet.ties_of(index), &fed)?,
    };
    Ok((enrol, (area.forecast.periods + 1).saturating_sub(periods())))
}
