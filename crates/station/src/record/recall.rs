//! Keeps the rows that a forecast drops as it rolls on, since their periods may not have ended.
//!
//! A column has no unit of its own, so rows are kept with the figures that they scaled. A period whose
//! row has been dropped thus keeps its megawatts, however the devices are restated. The next forecast
//! tells a real change from that: its columns don't make up for it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use documents::Revision;
use grid::{Area, Complex, Device, Forecast, Kind, PERIOD};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use summary::Digest;

use super::Entry;
use super::units::changes_of_unit;
use crate::inputs::figures::{Figures, Scaled, columns, scaled};
use crate::inputs::{FORECAST, Inputs, Issue, KEPT_BEFORE};

/// The periods that are kept from a cycle's first on.
const KEPT_AFTER: i32 = 24;

/// A column that makes up for this share of a device's change may have been restated with it.
const MADE_UP: f64 = 0.25;

pub type Excerpt = (Timestamp, BTreeMap<String, Vec<f64>>);

/// Some rows of one forecast.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Sheet {
    /// The digest of its file.
    pub forecast: Digest,
    /// Releases up to 0.6.0 didn't keep it.
    pub revision: Option<Revision>,
    /// That of the [`Figures`] that it was made for.
    pub figures: Digest,
    /// `None` if it has none near the cycle.
    pub rows: Option<Excerpt>,
}

impl Sheet {
    /// A feed may take a forecast back by sending the bytes of an earlier one.
    fn is_of(&self, issue: &Issue) -> bool {
        self.forecast == issue.id.digest
            && self.revision.is_none_or(|it| it == issue.id.name.revision)
    }

    /// The logarithm of how much a column has grown in a `newer` sheet, if the rows that both have show it.
    fn growth(&self, name: &str, newer: &Self) -> Option<f64> {
        let from = self.rows.as_ref()?.0.max(newer.rows.as_ref()?.0);
        let times = (0..KEPT_BEFORE + KEPT_AFTER).map(|row| from + PERIOD * row);
        let pairs = times.map_while(|it| self.value(name, it).zip(newer.value(name, it)));
        let sums = pairs.fold((0.0, 0.0), |sum, it| {
            (sum.0 + it.0.abs(), sum.1 + it.1.abs())
        });
        Some(f64::ln(sums.1 / sums.0)).filter(|it| !it.is_nan())
    }

    /// Whether a `newer` sheet shows that a device has really changed, and was not only restated.
    fn has_changed(&self, old: &Scaled, new: &Scaled, newer: &Self) -> bool {
        let columns = new.0.iter().flatten();
        let growths = Vec::from_iter(columns.filter_map(|it| self.growth(it, newer)));
        let mut changes = old.1.iter().zip(&new.1).filter(|it| it.0 != it.1);
        old.0 == new.0
            && !growths.is_empty()
            && changes.all(|(old, new)| {
                let undoing = (old / new).abs().ln();
                growths.iter().all(|it| it / undoing < MADE_UP)
            })
    }

    pub fn value(&self, name: &str, time: Timestamp) -> Option<f64> {
        let (start, columns) = self.rows.as_ref().filter(|it| it.0 <= time)?;
        let row = time.duration_since(*start).div_duration_f64(PERIOD) as usize;
        let alike = || {
            let mut alike =
                (columns.iter()).filter(|it| Forecast::key(it.0) == Forecast::key(name));
            Some(alike.next().filter(|_| alike.next().is_none())?.1)
        };
        match columns.get(name).or_else(alike) {
            Some(values) => values.get(row).copied(),
            None => (columns.values().all(|it| row < it.len())).then_some(f64::NAN),
        }
    }
}

/// An area whose forecast has some period.
#[derive(Clone)]
pub struct Model {
    pub area: Arc<Area>,
    /// If figures have changed since that period's row was dropped, `area` has the old ones and this the
    /// new. Then `area` is right for no later period.
    pub restated: Option<Arc<Area>>,
}

#[derive(Clone, Default)]
pub struct Recall {
    /// Oldest first. The last is of the forecast in force.
    sheets: Vec<Arc<Sheet>>,
    figures: Vec<Figures>,
}

impl Recall {
    pub fn add_figures(&mut self, figures: Figures) {
        self.figures.push(figures);
    }

    pub fn set_sheets(&mut self, sheets: Vec<Arc<Sheet>>) {
        (self.figures).retain(|it| sheets.iter().any(|sheet| sheet.figures == it.digest));
        self.sheets = sheets;
    }

    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        let figures = self.figures.iter().cloned().map(Entry::Figures);
        figures.chain([Entry::Sheets(self.sheets.clone())])
    }

    /// The newest that has a row for this time.
    pub fn sheet_for(&self, time: Timestamp) -> Option<&Arc<Sheet>> {
        self.sheets.iter().rfind(|it| it.value("", time).is_some())
    }

    /// Whether the forecast in force is taken to be for the figures in force.
    pub fn is_for(&self, inputs: &Inputs) -> bool {
        self.sheets
            .last()
            .is_some_and(|it| it.figures == inputs.figures.digest)
    }

    /// What keeps the rows round a cycle's `start`, or else round the last that was known.
    ///
    /// New figures may come a little before the forecast that goes with them. So the one in force is taken
    /// to be for them only once they `have_stood`.
    pub fn keep(
        &self,
        (inputs, issues): (&Inputs, &[Issue]),
        start: Option<Timestamp>,
        have_stood: bool,
    ) -> Vec<Entry> {
        let Some((highest, lower)) = issues.split_last() else {
            return Vec::new();
        };
        let (forecast, figures) = (&highest.rows, &inputs.figures);
        let mut sheets = self.sheets.clone();
        // 0.3.0 kept only a digest of the figures.
        if let [only] = &mut sheets[..]
            && self.figures.is_empty()
            && only.figures == super::earlier::digest_of_scales(&inputs.area)
        {
            Arc::make_mut(only).figures = figures.digest;
        }
        let known = sheets.last().and_then(|it| Some(it.rows.as_ref()?.0));
        let from = start.map_or(known.unwrap_or(forecast.start), |it| {
            it - PERIOD * KEPT_BEFORE
        });
        let until = from + PERIOD * (KEPT_BEFORE + KEPT_AFTER);
        let rows = forecast.excerpt(from..until.max(forecast.start + PERIOD));
        let same = sheets.pop_if(|it| it.forecast == highest.id.digest);
        let is_new_forecast = same.is_none();
        // A record that has just begun has no other figures for devices that came after its forecast.
        let is_usable = |it: &&Figures| !sheets.is_empty() || it.has_devices_of(figures);
        let written_for = (highest.figures.as_ref().filter(is_usable)).map(|it| it.digest);
        let made_for = (same.as_ref().map(|it| it.figures))
            .or(written_for)
            .or(sheets.last().map(|it| it.figures));
        let newest = Arc::new(Sheet {
            forecast: highest.id.digest,
            revision: Some(highest.id.name.revision),
            figures: (made_for.filter(|_| !have_stood)).unwrap_or(figures.digest),
            rows,
        });
        let mut known = BTreeMap::from([(figures.digest, figures.clone())]);
        let others = issues.iter().filter_map(|it| it.figures.clone());
        known.extend(others.map(|it| (it.digest, it)));
        let earliest = from.min(forecast.start - PERIOD * KEPT_BEFORE);
        let span = earliest..forecast.start + PERIOD * KEPT_AFTER;
        let added = add_sheets(&mut sheets, lower, span);
        // A forecast shows nothing of a change that came after it.
        let is_due = |it: &Sheet| {
            newest.figures == figures.digest
                && (highest.is_for_model || have_stood || !is_new_forecast)
                && (is_new_forecast || added.iter().any(|own| it.is_of(own)))
        };
        for sheet in sheets.iter_mut().filter(|it| is_due(it)) {
            if let Some(own) = self.with_real_changes(sheet, &newest, figures, &known) {
                Arc::make_mut(sheet).figures = own.digest;
                known.insert(own.digest, own);
            }
        }
        sheets.push(newest);
        // An older one is needed only for rows that every newer one lacks.
        let mut covered = None;
        sheets.reverse();
        sheets.retain(|sheet| {
            let first = sheet.rows.as_ref().map_or(Timestamp::MAX, |it| it.0);
            let is_needed = covered.is_none_or(|it| first < it && (start.is_none() || from < it));
            covered = Some(first.min(covered.unwrap_or(first)));
            is_needed
        });
        sheets.reverse();

        known.retain(|digest, _| {
            sheets.iter().any(|it| it.figures == *digest)
                && self.figures.iter().all(|it| it.digest != *digest)
        });
        let sheets = (sheets != self.sheets).then_some(Entry::Sheets(sheets));
        let figures = known.into_values().map(Entry::Figures);
        figures.chain(sheets).collect()
    }

    fn figures_of(&self, digest: Digest) -> Option<BTreeMap<String, Scaled>> {
        self.figures.iter().find(|it| it.digest == digest)?.decode()
    }

    /// The figures of an older sheet, with each change that the `newest` shows to be real.
    fn with_real_changes(
        &self,
        sheet: &Sheet,
        newest: &Sheet,
        now: &Figures,
        others: &BTreeMap<Digest, Figures>,
    ) -> Option<Figures> {
        if sheet.figures == now.digest {
            return None;
        }
        let other = || others.get(&sheet.figures)?.decode();
        let mut all = self.figures_of(sheet.figures).or_else(other)?;
        for (id, new) in now.decode()? {
            let old = all.get_mut(&id).filter(|it| **it != new);
            if let Some(old) = old.filter(|it| sheet.has_changed(it, &new, newest)) {
                *old = new;
            }
        }
        Some(Figures::encode(&all))
    }

    /// The model from `start` on, with each row that its forecast has dropped as it last stood. Only the
    /// devices that are wanted need have one.
    pub fn model(
        &self,
        inputs: &Inputs,
        start: Timestamp,
        is_wanted: fn(&Device) -> bool,
    ) -> Result<Model, String> {
        let (mut area, forecast) = (inputs.area.clone(), &inputs.area.forecast);
        let mut restated = None;
        if start >= forecast.start {
            return Ok(Model { area, restated });
        }
        let lacking = |what: &str| {
            format!("{FORECAST}: {what} has no row for {start}. Deliver one with that period")
        };
        let times = (0..).map(|row| start + PERIOD * row);
        let find = |time| Some((time, self.sheet_for(time)?));
        let rows: Option<Vec<_>> = times
            .take_while(|it| *it < forecast.start)
            .map(find)
            .collect();
        let rows = rows.ok_or_else(|| lacking("it"))?;

        let first = forecast.excerpt(forecast.start..forecast.start + PERIOD);
        let (_, mut dropped) = first.unwrap_or_default();
        for (name, values) in &mut dropped {
            *values = (rows
                .iter()
                .filter_map(|(time, sheet)| sheet.value(name, *time)))
            .collect();
        }
        let digest = rows[0].1.figures;
        let old = (digest != inputs.figures.digest).then(|| self.figures_of(digest));
        let mut old = old.map(|it| it.ok_or_else(|| lacking("it"))).transpose()?;
        if let Some((old, newest)) = old.as_mut().zip(self.sheets.last())
            && rows.iter().all(|it| it.1.figures == digest)
        {
            let new = inputs.figures.decode().unwrap_or_default();
            let loads = area.devices.iter().filter(|it| it.kind == Kind::Load);
            let loads = loads.map(|it| &it.id).collect();
            let units = changes_of_unit(old, &new, |key| rows[0].1.growth(key, newest), &loads);
            for (name, values) in &mut dropped {
                let factor = units.get(&Forecast::key(name)).map_or(1.0, |it| it.0);
                values.iter_mut().for_each(|it| *it *= factor);
            }
            let ids = units.into_values().flat_map(|it| it.1);
            old.extend(ids.map(|id| (id.clone(), new[id].clone())));
        }
        let longer = forecast.after(&(start, dropped));
        Arc::make_mut(&mut area).forecast = longer.ok_or_else(|| lacking("it"))?;
        let wanted = area.devices.iter().filter(|it| is_wanted(it));
        for name in wanted.flat_map(columns).flatten() {
            let series = area.forecast.series(name, start, rows.len());
            if matches!(series, Ok(Some(values)) if values.iter().any(|it| it.is_nan())) {
                return Err(lacking(&format!("{name:?}")));
            }
        }

        if let Some(old) = old {
            let devices = as_they_were(&area.devices, old, is_wanted);
            let devices = devices.map_err(|id| lacking(&format!("{id:?}")))?;
            if *devices != *area.devices {
                let old = area.with_devices(devices).into();
                restated = Some(std::mem::replace(&mut area, old));
            }
        }
        Ok(Model { area, restated })
    }
}

/// Puts each forecast that has no sheet in its place by revision, and gives those. They came late, or
/// before the record began.
///
/// The next forecast shows which changes since its figures are real. If those aren't known, its rows say
/// nothing, nor do older ones.
fn add_sheets<'a>(
    sheets: &mut Vec<Arc<Sheet>>,
    issues: &'a [Issue],
    span: Range<Timestamp>,
) -> Vec<&'a Issue> {
    // A folder that was restored may have put a lower revision on top for a while.
    if sheets.iter().all(|it| it.revision.is_some()) {
        sheets.sort_by_key(|it| it.revision);
    }
    let mut added = Vec::new();
    for (rank, issue) in issues.iter().enumerate() {
        if sheets.iter().any(|it| it.is_of(issue) && it.rows.is_some()) {
            continue;
        }
        let Some(rows) = issue.rows.excerpt(span.clone()) else {
            continue;
        };
        let revision = Some(issue.id.name.revision);
        let is_higher = |it: &Arc<Sheet>| {
            it.revision > revision || issues[rank + 1..].iter().any(|own| it.is_of(own))
        };
        let place = sheets.iter().position(is_higher).unwrap_or(sheets.len());
        let figures = issue.figures.as_ref().map(|it| it.digest);
        let sheet = Sheet {
            forecast: issue.id.digest,
            revision,
            figures: figures.unwrap_or(Digest::of(&[])),
            rows: Some(rows),
        };
        sheets.insert(place, sheet.into());
        added.push(issue);
    }
    added
}

/// The devices with their `old` figures, or the id of one whose old rows say nothing about it.
fn as_they_were(
    devices: &[Device],
    mut old: BTreeMap<String, Scaled>,
    is_wanted: fn(&Device) -> bool,
) -> Result<Vec<Device>, &str> {
    let own = Vec::from_iter(devices.iter().map(|it| old.remove(&it.id)));
    let mut restored = devices.to_vec();
    for ((device, own), restored) in devices.iter().zip(own).zip(&mut restored) {
        let Some(new) = scaled(device).filter(|_| is_wanted(device)) else {
            continue;
        };
        // A new id may be that of any device that has left its column.
        let shares = |gone: &Scaled| gone.0.iter().any(|it| it.is_some() && new.0.contains(it));
        match own {
            Some((columns, [p, q, least, most])) if columns == new.0 => {
                (restored.power, restored.p_min, restored.p_max) =
                    (Complex::new(p, q), least, most);
            }
            None if !old.values().any(shares) || old.values().any(|it| *it == new) => {}
            _ => return Err(&device.id),
        }
    }
    Ok(restored)
}
