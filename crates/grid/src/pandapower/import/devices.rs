//! Turns loads, generators and storage into rows of `devices.csv`.

use super::Import;
use super::forecast::Profiles;
use crate::area::{DEVICE_COLUMNS, RARE_DEVICE_COLUMNS};
use crate::pandapower::json::Row;
use crate::pandapower::series::{Drive, Series};
use crate::table::{Cell, Writer};
use crate::{Kind, Problem, Result};

/// How far rounding may take a plan past a rating, as a share of it.
const ROUNDING: f64 = 1e-3;

/// A row of `devices.csv`.
#[derive(Default)]
struct Entry {
    id: String,
    bus: u64,
    kind: &'static str,
    /// From `p_mw` to `efficiency`.
    figures: [Option<f64>; 6],
    /// `profile`, `limit_profile` and `q_profile`.
    profiles: [String; 3],
    p_min_mw: Option<f64>,
}

/// An element's P or Q in its table's sign: a figure, or that times a series.
#[derive(Clone, Copy, Default)]
struct Part {
    figure: f64,
    drive: Option<Drive>,
}

pub(super) struct Devices<'a> {
    import: &'a Import,
    series: &'a Series<'a>,
    profiles: Profiles<'a>,
    entries: Vec<Entry>,
    notes: Vec<Problem>,
}

/// Nine significant digits, which drops the noise of a product.
pub(super) fn rounded(value: f64) -> f64 {
    format!("{value:.8e}").parse().unwrap_or(value) + 0.0
}

/// What a generator's `type` or the name of its profile says that it is.
fn plant_kind(row: Row) -> Option<Kind> {
    let words = ["type", "profile"].map(|column| row.text(column).to_lowercase());
    let says = |starts: &[&str]| {
        words
            .iter()
            .any(|it| starts.iter().any(|start| it.starts_with(start)))
    };
    // SimBench's `lv_RES` is the rooftops of a low-voltage grid.
    let kinds: [(Kind, &[&str]); 2] = [
        (Kind::Wind, &["wind", "wp"]),
        (Kind::Solar, &["pv", "solar", "lv_res"]),
    ];
    kinds.into_iter().find(|it| says(it.1)).map(|it| it.0)
}

impl<'a> Devices<'a> {
    pub fn new(import: &'a Import, series: &'a Series, profiles: Profiles<'a>) -> Self {
        Self {
            import,
            series,
            profiles,
            entries: Vec::new(),
            notes: Vec::new(),
        }
    }

    pub fn add(&mut self, row: Row) -> Result<()> {
        let drives = self
            .series
            .drives
            .get(&row.id())
            .copied()
            .unwrap_or_default();
        let part = |column, drive: Option<Drive>| {
            let own = row.number(column)? * row.number("scaling")?;
            Result::Ok(Part {
                figure: drive.map_or(own, |it| it.factor),
                drive,
            })
        };
        let (active, reactive) = (part("p_mw", drives[0])?, part("q_mvar", drives[1])?);
        let is_marked = row.is_set("controllable")?;
        let is_offered = is_marked || self.import.flexible_power_factor.is_some();
        let kind = match row.table.name {
            "storage" if is_offered => Some(Kind::Battery),
            "sgen" if is_offered && row.optional("min_p_mw")? > Some(0.0) => Some(Kind::Chp),
            "sgen" if is_offered => plant_kind(row).or(is_marked.then_some(Kind::Solar)),
            _ => None,
        };
        let Some(kind) = kind else {
            return self.fixed(row, row.id(), [active, reactive]);
        };
        let mut entry = Entry {
            id: row.id(),
            bus: row.reference("bus")?,
            kind: kind.name(),
            ..Entry::default()
        };
        let rating = match kind {
            Kind::Battery => self.battery(row, active, &mut entry)?,
            _ => self.plant(row, kind, active, &mut entry)?,
        };
        entry.figures[0] = Some(rating);
        [entry.figures[1], entry.figures[2]] = self.inverter(row, rating, reactive)?;
        self.entries.push(entry);
        // Only a load plans reactive power.
        if reactive.figure != 0.0 {
            self.fixed(row, format!("{}:q", row.id()), [Part::default(), reactive])?;
        }
        Ok(())
    }

    fn fixed(&mut self, row: Row, id: String, parts: [Part; 2]) -> Result<()> {
        let drawn = if row.table.name == "sgen" { -1.0 } else { 1.0 };
        let mut entry = Entry {
            id,
            bus: row.reference("bus")?,
            kind: Kind::Load.name(),
            ..Entry::default()
        };
        for (at, part) in parts.into_iter().enumerate() {
            entry.figures[at] = Some(drawn * part.figure);
            entry.profiles[2 * at] = match part.drive {
                Some(drive) => self.profiles.column(drive, 1.0, false)?,
                None if parts[0].drive.is_some() && part.figure != 0.0 => {
                    self.profiles.steady(1.0)?
                }
                None => String::new(),
            };
        }
        self.entries.push(entry);
        Ok(())
    }

    fn peak(&self, part: Part) -> Result<f64> {
        part.drive
            .map_or(Ok(part.figure.abs()), |drive| self.profiles.peak(drive))
    }

    /// Returns its rating. As in the network file, it never gives more than its plan.
    fn plant(&mut self, row: Row, kind: Kind, plan: Part, entry: &mut Entry) -> Result<f64> {
        let nameplate = plan
            .drive
            .filter(|it| it.is_share)
            .map_or(0.0, |it| it.factor);
        let most = row.optional("max_p_mw")?.unwrap_or(f64::INFINITY);
        let rating = self.peak(plan)?.max(nameplate).min(most).max(0.0);
        if plan.figure < 0.0 {
            return row.refuse("a flexible generator can't plan to draw power");
        }
        if let Some(drive) = plan.drive.filter(|_| rating > 0.0) {
            entry.profiles[0] = self.profiles.column(drive, drive.factor / rating, true)?;
        }
        if kind == Kind::Chp {
            entry.profiles[1] = entry.profiles[0].clone();
            entry.p_min_mw = row.optional("min_p_mw")?;
        }
        Ok(rating.max(entry.p_min_mw.filter(|_| rating > 0.0).unwrap_or(0.0)))
    }

    /// Returns its rating, which is the same both ways.
    fn battery(&mut self, row: Row, plan: Part, entry: &mut Entry) -> Result<f64> {
        let peak = self.peak(plan)?;
        let mut rating = row.optional("sn_mva")?.unwrap_or(peak);
        // SimBench's stores aren't marked, and have bounds that would never let them charge.
        let stated = [
            row.optional("min_p_mw")?.map(|it| -it),
            row.optional("max_p_mw")?,
        ];
        let is_marked = row.is_set("controllable")?;
        let stated: Vec<f64> = stated
            .into_iter()
            .flatten()
            .filter(|it| is_marked || *it > 0.0)
            .collect();
        if let [either, other] = stated[..] {
            rating = row.optional("sn_mva")?.unwrap_or(f64::INFINITY);
            if either != other {
                self.notes
                    .push(row.problem("it gets the smaller of its two bounds on P, both ways"));
            }
        }
        rating = stated.into_iter().fold(rating, f64::min);
        if rating < 0.0 || peak > rating * (1.0 + ROUNDING) {
            return row.refuse("its plan goes past the power that it has both ways");
        }
        if peak > 0.0 {
            let share = rounded(-plan.figure / rating);
            entry.profiles[0] = match plan.drive {
                Some(drive) => self.profiles.column(drive, share, true)?,
                None => self.profiles.steady(share)?,
            };
        }
        let (least, most) = (
            row.optional("min_e_mwh")?.unwrap_or(0.0),
            row.number("max_e_mwh")?,
        );
        let held = row.number("soc_percent")? / 100.0 * most;
        let soc = if most > least {
            ((held - least) / (most - least)).clamp(0.0, 1.0)
        } else {
            0.0
        };
        // SimBench's column holds a share, whatever its name says.
        let efficiency = row
            .optional("efficiency_percent")?
            .map(|it| if it > 1.0 { it / 100.0 } else { it });
        entry.figures[3..].copy_from_slice(&[Some(most - least), Some(soc), efficiency]);
        Ok(rating)
    }

    /// How far it may leave its planned Q either way, and the apparent power left beside that plan.
    fn inverter(&mut self, row: Row, rating: f64, plan: Part) -> Result<[Option<f64>; 2]> {
        let planned = self.peak(plan)?;
        let [lowest, highest] = if plan.drive.is_some() {
            [-planned, planned]
        } else {
            [plan.figure; 2]
        };
        let usual = self
            .import
            .flexible_power_factor
            .map(|it| rating * it.acos().tan());
        let below = row
            .optional("min_q_mvar")?
            .or(usual.map(|it| -it))
            .map_or(0.0, |it| lowest - it);
        let above = row
            .optional("max_q_mvar")?
            .or(usual)
            .map_or(0.0, |it| it - highest);
        let range = below.min(above).max(0.0);
        if below.max(above) > range * (1.0 + 10.0 * ROUNDING) {
            self.notes
                .push(row.problem("it gets the smaller of its two ranges of Q, both ways"));
        }
        let left = |apparent: f64| match range > 0.0 {
            true => (apparent - planned).max(0.0),
            false => (apparent * apparent - planned * planned).max(0.0).sqrt(),
        };
        Ok([Some(range), row.optional("sn_mva")?.map(left)])
    }

    /// `devices.csv`, `profiles.csv` and the notes.
    pub fn finish(self) -> (Vec<u8>, Vec<u8>, Vec<Problem>) {
        let write = || {
            let mut writer = Writer::new(
                Vec::new(),
                &[&DEVICE_COLUMNS[..], &RARE_DEVICE_COLUMNS].concat(),
            )?;
            let number =
                |it: Option<f64>| it.map_or(Cell::Text(""), |it| Cell::Number(rounded(it)));
            for it in &self.entries {
                let start = [
                    Cell::Text(&it.id),
                    Cell::Number(it.bus as f64),
                    Cell::Text(it.kind),
                ];
                let profiles = it.profiles.iter().map(|name| Cell::Text(name));
                writer.row(
                    start
                        .into_iter()
                        .chain(it.figures.map(number))
                        .chain(profiles)
                        .chain([number(it.p_min_mw)]),
                )?;
            }
            std::io::Result::Ok((writer.finish()?, self.profiles.table()?))
        };
        let (devices, profiles) = write().expect("memory accepts any bytes");
        (devices, profiles, self.notes)
    }
}
