//! Turns loads, generators and storage into rows of `devices.csv`.

use std::collections::HashMap;

use serde_json::Value;

use super::forecast::Profiles;
use crate::area::{CONTROL_COLUMNS, DEVICE_COLUMNS, RARE_DEVICE_COLUMNS, SHARE_COLUMNS};
use crate::pandapower::elements::{Terms, sign};
use crate::pandapower::json::Row;
use crate::pandapower::options;
use crate::pandapower::series::{Drive, Series};
use crate::table::{Cell, Writer};
use crate::{Device, Kind, Law, Problem, Result};

/// A plant that draws up to this share of its rating draws nothing to speak of.
const STANDBY: f64 = 1e-3;

/// A row of `devices.csv`, by column.
#[derive(Default)]
struct Entry {
    texts: HashMap<&'static str, String>,
    figures: HashMap<&'static str, f64>,
}

impl Entry {
    /// Leaves the cell empty where that means the same.
    fn state(&mut self, column: &'static str, figure: f64, empty: f64) {
        if figure != empty {
            self.figures.insert(column, figure);
        }
    }
}

pub(super) struct Devices<'a> {
    terms: Terms,
    options: Value,
    series: &'a Series<'a>,
    profiles: Profiles<'a>,
    entries: Vec<Entry>,
    notes: Vec<Problem>,
}

/// Nine significant digits, which drops the noise of a product.
pub(super) fn rounded(value: f64) -> f64 {
    format!("{value:.8e}").parse().unwrap_or(value) + 0.0
}

impl<'a> Devices<'a> {
    pub fn new(
        terms: Terms,
        options: Value,
        series: &'a Series,
        mut profiles: Profiles<'a>,
    ) -> Self {
        Self {
            notes: std::mem::take(&mut profiles.notes),
            terms,
            options,
            series,
            profiles,
            entries: Vec::new(),
        }
    }

    pub fn add(&mut self, row: Row, saved: &Device) -> Result<()> {
        let drives = self.series.drives(row)?.map(|it| it.times(sign(row)));
        let plan = [
            self.profiles.range(drives[0])?,
            self.profiles.range(drives[1])?,
        ];
        self.check_enforced(row, drives)?;
        let nameplate = match drives[0].is_share() {
            true => plan[0][1].max(drives[0].factor),
            false => plan[0][1],
        };
        let (mut device, warning) = self.terms.device(row, 0, plan, nameplate)?;
        self.notes.extend(warning);
        let mut entry = Entry::default();
        entry.texts.insert("id", row.id());
        let sign = if device.kind == Kind::Load { -1.0 } else { 1.0 };
        for law in Law::ALL {
            if let Some(curve) = saved.curve_of(law) {
                if drives[0].columns[1].is_some() {
                    return row.refuse("a series of its scaling would scale its curve too, which isn't modelled: make that a series of p_mw");
                }
                let is_profile = drives[0].is_share() && !drives[0].is_steady();
                if law == Law::POfU && is_profile && drives[0].factor < curve.at(0.0) * (1.0 - 1e-9)
                {
                    return row.refuse("its profile is a share of p_mw, which its P(U) curve may have turned down: save it at the curve's top");
                }
                device
                    .follow(law, curve.clone())
                    .or_else(|it| row.refuse(it))?;
                entry
                    .texts
                    .insert(law.column(), curve.scaled(law.signed(sign)).to_string());
            }
        }
        if let Some(rule) = &saved.rule {
            for (column, &share) in SHARE_COLUMNS
                .into_iter()
                .zip([rule.current, rule.impedance].as_flattened())
            {
                entry.state(column, share, 0.0);
            }
        }
        entry.texts.insert("bus", row.reference("bus")?.to_string());
        entry.texts.insert("kind", device.kind.name().to_owned());
        let peak = plan[0][1].max(-plan[0][0]);
        match device.kind {
            Kind::Load => {
                self.fixed(&device, drives, &mut entry)?;
                if saved.curve_of(Law::POfU).is_some() && drives[0].is_steady() {
                    entry.figures.insert("p_mw", -saved.power.re);
                }
            }
            Kind::Battery => {
                let rating = peak.max(device.p_max).max(-device.p_min);
                self.flexible(&device, rating, drives, &mut entry)?;
                entry.state("p_charge_mw", -device.p_min, rating);
                entry.state("e_min_mwh", device.energy_min, 0.0);
                entry.state("efficiency", device.efficiency, 1.0);
                let soc = Some(device.energy / device.energy_max).filter(|it| it.is_finite());
                entry
                    .figures
                    .extend([("e_mwh", device.energy_max), ("soc", soc.unwrap_or(0.0))]);
            }
            _ if nameplate < 0.0 => {
                return row.refuse("a flexible generator can't plan to draw power");
            }
            kind => {
                if plan[0][0] < -STANDBY * nameplate {
                    self.notes.push(
                        row.problem("it is taken to give nothing where it plans to draw power"),
                    );
                }
                // A stated rating gives every import of this plant the same scale.
                let stated = row.optional("sn_mva")?.filter(|_| !drives[0].is_share());
                self.flexible(
                    &device,
                    nameplate.max(stated.unwrap_or(0.0)),
                    drives,
                    &mut entry,
                )?;
                entry.state("p_min_mw", device.p_min, 0.0);
                if kind == Kind::Chp && plan[0][0] <= 0.0 && plan[1][0] < plan[1][1] {
                    let cause = "it stops at times, so its reactive power is held steady, and doesn't follow its series";
                    self.notes.push(row.problem(cause));
                }
                if kind == Kind::Chp {
                    // As in the network file, it never gives more than its plan.
                    entry
                        .texts
                        .insert("limit_profile", entry.texts["profile"].clone());
                    entry
                        .figures
                        .insert("p_min_mw", device.p_min.min(nameplate).min(device.s_max));
                }
            }
        }
        self.entries.push(entry);
        Ok(())
    }

    /// A saved option may have pandapower clip a series to the element's bounds, before its scaling.
    fn check_enforced(&mut self, row: Row, drives: [Drive; 2]) -> Result<()> {
        let names = [("enforce_p_lims", "p_mw"), ("enforce_q_lims", "q_mvar")];
        for (drive, (option, name)) in drives.into_iter().zip(names) {
            if !options::is_on(&self.options, option) {
                continue;
            }
            let [least, most] = self.profiles.range(drive.unscaled())?;
            if row
                .optional(&format!("min_{name}"))?
                .is_some_and(|it| least < it)
                || row
                    .optional(&format!("max_{name}"))?
                    .is_some_and(|it| most > it)
            {
                return row.refuse(format!(
                    "{option} clips its series, and only that option's default is modelled"
                ));
            }
        }
        Ok(())
    }

    fn fixed(
        &mut self,
        device: &Device,
        [active, reactive]: [Drive; 2],
        entry: &mut Entry,
    ) -> Result<()> {
        entry
            .figures
            .extend([("p_mw", -active.factor), ("q_mvar", -reactive.factor)]);
        entry
            .texts
            .insert("profile", self.profiles.column(active.shape(1.0))?);
        let shape = match reactive.is_steady() && !active.is_steady() && reactive.factor != 0.0 {
            true => self.profiles.named(reactive.shape(1.0))?,
            false => self.profiles.column(reactive.shape(1.0))?,
        };
        entry.texts.insert("q_profile", shape);
        if device.is_firm {
            entry.texts.insert("firm", "true".to_owned());
        }
        Ok(())
    }

    /// Its plan as a share of `rating`, and the limits that every flexible kind has.
    fn flexible(
        &mut self,
        device: &Device,
        rating: f64,
        [active, reactive]: [Drive; 2],
        entry: &mut Entry,
    ) -> Result<()> {
        entry.figures.insert("p_mw", rating);
        let share = active.shape(rounded(active.factor / rating));
        let profile = match device.kind {
            _ if rating == 0.0 || active.factor == 0.0 && device.kind == Kind::Battery => {
                String::new()
            }
            kind if !share.is_steady() => {
                // A rating that the series decides differs from one import to the next.
                let [least, most] = self.profiles.range(active)?;
                let is_rescaled =
                    !active.is_share() || (most.max(-least) >= rating && share.factor.abs() != 1.0);
                (self.profiles).share(
                    share,
                    kind != Kind::Battery,
                    is_rescaled.then_some(rating),
                )?
            }
            Kind::Battery => self.profiles.named(share)?,
            _ => self.profiles.column(share)?,
        };
        entry.texts.insert("profile", profile);
        entry.state("p_max_mw", device.p_max, rating);
        entry.state("s_mva", device.s_max, f64::INFINITY);
        if device.q_min == -device.q_max {
            entry.figures.insert("q_mvar", device.q_max);
        } else {
            entry
                .figures
                .extend([("q_min_mvar", device.q_min), ("q_max_mvar", device.q_max)]);
        }
        if reactive.factor != 0.0 {
            entry.figures.insert("q_plan_mvar", reactive.factor);
            entry
                .texts
                .insert("q_profile", self.profiles.column(reactive.shape(1.0))?);
        }
        Ok(())
    }

    /// `devices.csv`, `profiles.csv` and the notes.
    pub fn finish(self) -> (Vec<u8>, Vec<u8>, Vec<Problem>) {
        let write = || {
            let mut columns = [&DEVICE_COLUMNS[..], &RARE_DEVICE_COLUMNS].concat();
            let is_used = |name| {
                self.entries
                    .iter()
                    .any(|it| it.texts.contains_key(name) || it.figures.contains_key(name))
            };
            columns.retain(|&it| !CONTROL_COLUMNS.contains(&it) || is_used(it));
            let mut writer = Writer::new(Vec::new(), &columns)?;
            for entry in &self.entries {
                writer.row(columns.iter().map(|it| match entry.figures.get(it) {
                    Some(&figure) => Cell::Number(rounded(figure)),
                    None => Cell::Text(entry.texts.get(it).map_or("", String::as_str)),
                }))?;
            }
            std::io::Result::Ok((writer.finish()?, self.profiles.table()?))
        };
        let (devices, profiles) = write().expect("memory accepts any bytes");
        (devices, profiles, self.notes)
    }
}
