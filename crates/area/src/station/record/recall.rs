//! Keeps the rows that a forecast drops as it rolls on, since their periods may not have ended.
//!
//! A column has no unit of its own, so rows are kept with the figures that they scaled. A period whose
//! row has been dropped thus keeps its megawatts, however the devices are restated.

use std::collections::BTreeMap;
use std::sync::Arc;

use grid::{Area, Complex, Device, Forecast, PERIOD, Profile};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use summary::Digest;

use super::Entry;
use crate::station::inputs::{FORECAST, Inputs};

/// The periods that are kept before a cycle's first, and from it on.
const KEPT: [i32; 2] = [12, 24];

pub type Excerpt = (Timestamp, BTreeMap<String, Vec<f64>>);
/// The columns that scale a device, by [`Forecast::key`], and its plan's P and Q and its range of P.
type Scaled = ([Option<String>; 3], [f64; 4]);

/// Some rows of one forecast.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Sheet {
    /// The digest of its file.
    pub forecast: Digest,
    /// That of the [`Figures`] that it was made for.
    pub figures: Digest,
    /// `None` if it came from an old copy of the state, and so is not worth keeping.
    pub rows: Option<Excerpt>,
}

impl Sheet {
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

/// Each device that has a profile, by id. It stays encoded, since it is seldom needed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Figures {
    pub digest: Digest,
    encoded: Arc<ByteBuf>,
}

impl Figures {
    pub fn of(devices: &[Device]) -> Self {
        let all = BTreeMap::from_iter(devices.iter().filter_map(|it| Some((&it.id, scaled(it)?))));
        let encoded = postcard::to_stdvec(&all).expect("it is plain data");
        Self {
            digest: Digest::of(&encoded),
            encoded: Arc::new(encoded.into()),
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

    /// The digest of the last forecast that it was given.
    pub fn forecast(&self) -> Option<Digest> {
        self.sheets.last().map(|it| it.forecast)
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
    pub fn keep(&self, inputs: &Inputs, start: Option<Timestamp>, have_stood: bool) -> Vec<Entry> {
        let (forecast, figures) = (&inputs.area.forecast, &inputs.figures);
        let mut sheets = self.sheets.clone();
        // 0.3.0 kept only a digest of the figures.
        if let [only] = &mut sheets[..]
            && self.figures.is_empty()
            && only.figures == super::earlier::digest_of_scales(&inputs.area)
        {
            Arc::make_mut(only).figures = figures.digest;
        }
        let known = sheets.last().and_then(|it| Some(it.rows.as_ref()?.0));
        let from = start.map_or(known.unwrap_or(forecast.start), |it| it - PERIOD * KEPT[0]);
        let until = from + PERIOD * (KEPT[0] + KEPT[1]);
        let rows = forecast.excerpt(from..until.max(forecast.start + PERIOD));
        let same = sheets.pop_if(|it| it.forecast == inputs.forecast);
        sheets.push(Arc::new(Sheet {
            forecast: inputs.forecast,
            figures: (same.as_ref().filter(|_| !have_stood))
                .map_or(figures.digest, |it| it.figures),
            rows: rows.filter(|_| same.is_none_or(|it| it.rows.is_some())),
        }));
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

        let is_new = sheets.iter().any(|it| it.figures == figures.digest)
            && self.figures.iter().all(|it| it.digest != figures.digest);
        let figures = is_new.then(|| Entry::Figures(figures.clone()));
        let sheets = (sheets != self.sheets).then_some(Entry::Sheets(sheets));
        figures.into_iter().chain(sheets).collect()
    }

    /// For a state that was put back, whose rows may have changed before they were dropped. Its forecast
    /// is still in force, and `outdated`, if the folder's is refused.
    pub fn forget(outdated: Option<&Inputs>) -> Entry {
        let sheet = |inputs: &Inputs| Sheet {
            forecast: inputs.forecast,
            figures: inputs.figures.digest,
            rows: None,
        };
        Entry::Sheets(outdated.map(sheet).map(Arc::new).into_iter().collect())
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
        let lacking = |what: &str| format!("{FORECAST}: {what} has no row for {start}");
        let times = (0..).map(|row| start + PERIOD * row);
        let find = |time| {
            let mut sheets = self.sheets.iter();
            Some((time, sheets.rfind(|it| it.value("", time).is_some())?))
        };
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
        let longer = forecast.after(&(start, dropped));
        Arc::make_mut(&mut area).forecast = longer.ok_or_else(|| lacking("it"))?;
        let wanted = area.devices.iter().filter(|it| is_wanted(it));
        for name in wanted.flat_map(columns).flatten() {
            let series = area.forecast.series(name, start, rows.len());
            if matches!(series, Ok(Some(values)) if values.iter().any(|it| it.is_nan())) {
                return Err(lacking(&format!("{name:?}")));
            }
        }

        let digest = rows[0].1.figures;
        if digest != inputs.figures.digest {
            let old = self.figures.iter().find(|it| it.digest == digest);
            let old = old.and_then(|it| postcard::from_bytes(&it.encoded).ok());
            let devices = as_they_were(&area.devices, old.ok_or_else(|| lacking("it"))?, is_wanted);
            let devices = devices.map_err(|id| lacking(&format!("{id:?}")))?;
            if *devices != *area.devices {
                let old = area.with_devices(devices).into();
                restated = Some(std::mem::replace(&mut area, old));
            }
        }
        Ok(Model { area, restated })
    }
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

fn scaled(device: &Device) -> Option<Scaled> {
    let keys = columns(device).map(|it| it.map(Forecast::key));
    let figures = [device.power.re, device.power.im, device.p_min, device.p_max];
    keys.iter().any(Option::is_some).then_some((keys, figures))
}

/// Those of its plan, its planned reactive power and its limit.
pub fn columns(device: &Device) -> [Option<&str>; 3] {
    let (plan, limit) = (Some(&device.profile), Some(&device.limit_profile));
    [plan, device.q_profile.as_ref(), limit].map(|profile| match profile? {
        Profile::Constant => None,
        Profile::Load => Some("load"),
        Profile::Named(name) => Some(&**name),
    })
}
