//! One area's control system.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use grid::{AreaFiles, Complex, Forecast, Kind, PERIOD};
use jiff::{SignedDuration, Timestamp};
use serde::Deserialize;

use super::copies::Copies;
use super::meter::{Meter, plan};
use super::readings::{self, CHARGE, Courier, Delivered, Flaw, METER};
use super::stores::{Bank, Store, stores_of};
use super::{Plant, Seen, Told, lock, news};
use crate::events::Node;
use crate::files;
use crate::fleet::read_output;
use crate::layout::{INPUT, Layout, OUTPUTS, SLOW, STATE, TOLD};
use crate::outputs::Outputs;
use crate::sender::Sent;

/// Enough to make a reading newer than the last, or than a switch.
const MOMENT: SignedDuration = SignedDuration::from_micros(1);
/// While an area holds its exchange, its meter's last reading is repeated until it is this old.
const OLD_READING: SignedDuration = SignedDuration::from_hours(1);
/// What rounding may take a battery past its range by.
const OVERRUN_MWH: f64 = 1e-5;

pub struct Site {
    layout: Arc<Layout>,
    area: usize,
    /// The folder of the copy that it follows.
    home: PathBuf,
    copies: Copies,
    /// The active copy is on another machine, whose control system has the plant.
    is_relieved: bool,
    /// Each of its ties' place in the fleet.
    ties: Vec<usize>,
    /// Those behind each tie, and then its own.
    stores: Vec<Vec<Store>>,
    own: Mutex<Bank>,
    /// The last that could be read. Chargers are measured against its plan.
    forecast: Forecast,
    has_new_forecast: bool,
    pub meter: Meter,
    courier: Courier,
    /// Of `meter.csv`.
    delivered: Option<Delivered>,
    told: Vec<Told>,
    overruns: Vec<String>,
    pub seen: Seen,
}

impl Site {
    pub fn open(
        layout: Arc<Layout>,
        area: usize,
        start: Timestamp,
        sections: &[Mutex<Bank>],
    ) -> Result<Self> {
        let first = layout.copies(area).next().context("it runs elsewhere")?;
        let (fleet, home) = (&layout.fleet, layout.folder(first));
        let sent = Sent::read(&home.join(INPUT))?;
        let model = sent.area()?;
        let is_closed = |(tie, branch): (usize, _)| (branch, fleet.ties[tie].ends[0].area == area);
        let branches = fleet.ends_of(area).map(is_closed).collect();
        let (metered_at, exchange) = match readings::last_exchange(&sent)? {
            Some(reading) => reading,
            None => (start, plan(&model, start, &branches)?),
        };
        let mut site = Self {
            ties: fleet.ends_of(area).map(|(tie, _)| tie).collect(),
            stores: stores_of(&model, fleet.ends_of(area).map(|(_, branch)| branch))?,
            own: Bank::new(start).into(),
            forecast: model.forecast.clone(),
            has_new_forecast: false,
            meter: Meter::new(exchange, branches),
            courier: Courier::new(layout.inputs(area), layout.is_durable),
            delivered: None,
            copies: Copies::default(),
            is_relieved: false,
            told: Vec::new(),
            overruns: Vec::new(),
            seen: Seen {
                metered_at,
                ..Seen::default()
            },
            home,
            area,
            layout,
        };
        site.resume(&sent, sections)?;
        Ok(site)
    }

    /// Each group of stores, with its states.
    fn banks<'a>(
        &'a self,
        sections: &'a [Mutex<Bank>],
    ) -> impl Iterator<Item = (&'a [Store], &'a Mutex<Bank>)> {
        let banks = self
            .ties
            .iter()
            .map(|&tie| &sections[tie])
            .chain([&self.own]);
        self.stores.iter().map(Vec::as_slice).zip(banks)
    }

    /// Takes the stores' states from the readings of an earlier run, if there was one.
    fn resume(&mut self, sent: &Sent, sections: &[Mutex<Bank>]) -> Result<()> {
        let rows = readings::last_charges(sent)?;
        for (stores, bank) in self.banks(sections) {
            let mut bank = lock(bank);
            for store in stores {
                // A neighbour's figure for a section stands only once its stores have moved.
                let read = rows.get(&store.device.id).filter(|it| it.0 >= bank.time);
                if let Some(&(time, mwh)) = read.filter(|it| it.1 != store.device.energy) {
                    bank.time = time;
                    bank.mwh.insert(store.key.clone(), mwh);
                }
            }
        }
        Ok(())
    }

    fn sent(&self) -> Result<Sent> {
        Sent::read(&self.home.join(INPUT))
    }

    pub fn slowness(&self) -> f64 {
        let text = fs::read_to_string(self.home.join(SLOW)).unwrap_or_default();
        text.parse().unwrap_or(1.0)
    }

    pub fn set_flaw(&mut self, flaw: Flaw, begins: bool) -> Result<()> {
        self.seen.metered_at += MOMENT;
        self.seen.charges = None;
        self.courier.set_flaw(flaw, begins)
    }

    /// Returns whether it took a new reading.
    pub fn read_again(&mut self, plant: &Plant, at: Timestamp) -> bool {
        let read_at = self.seen.metered_at;
        let is_needed = read_at > at && self.meter.has_switched();
        // With files that can't be read or solved, the area could not split a reading either.
        let is_read = is_needed
            && self
                .sent()
                .and_then(|it| it.area())
                .is_ok_and(|model| self.meter.move_sections(&model, self.seen.time).is_ok());
        if is_read {
            self.seen.metered_at = read_at.max(plant.switched_at(self.area)) + MOMENT;
        }
        is_read
    }

    pub fn take_record(&mut self) -> (Vec<Told>, Vec<String>) {
        (
            std::mem::take(&mut self.told),
            std::mem::take(&mut self.overruns),
        )
    }

    /// Returns whether it has turned to the other copy.
    fn choose_copy(&mut self) -> Result<bool> {
        self.overruns
            .extend(self.copies.look(&self.layout, self.area)?);
        let copy = self.copies.followed;
        self.home = self
            .layout
            .folder([Node::Area, Node::Copy][copy](self.area));
        Ok(std::mem::replace(&mut self.seen.copy, copy) != copy)
    }

    /// Returns whether its copy has just taken over from one on another machine. It then carries on
    /// from the readings that that one shipped.
    fn take_over(&mut self, plant: &Plant) -> Result<bool> {
        let Some(status) = self.seen.status.take() else {
            return Ok(false);
        };
        self.is_relieved |= status.waiting.is_some();
        let takes_over =
            self.is_relieved && status.waiting.is_none() && status.incarnation.is_some();
        if takes_over {
            let (layout, start) = (self.layout.clone(), plant.settings.start);
            *self = Self::open(layout, self.area, start, &plant.sections)?;
        }
        self.seen.status = Some(status);
        Ok(takes_over)
    }

    pub fn look(&mut self, plant: &Plant, mut news: u8) -> Result<()> {
        self.has_new_forecast |= news & news::FORECAST != 0;
        let here = self.layout.copies(self.area).count();
        if here > 1 && self.choose_copy()? {
            news |= news::STATUS | news::ANY_OUTPUTS;
        }
        if news & news::STATUS != 0 {
            let bytes = fs::read(station::status_path(&self.home.join(STATE)));
            self.seen.status = serde_json::from_slice(&bytes.unwrap_or_default()).ok();
        }
        if here < self.layout.fleet.copies(self.area).count() && self.take_over(plant)? {
            news |= news::ANY_OUTPUTS;
        }
        if self.is_relieved {
            return Ok(());
        }
        if news & news::FIRST_OUTPUTS != 0 {
            self.note_outputs(plant.settings.keeps_outputs)?;
        }
        // The area refuses files that can't be read, and so says why.
        if news & news::MODEL != 0
            && let Ok(model) = self.sent().and_then(|it| it.area())
            && let branches = self
                .layout
                .fleet
                .ends_of(self.area)
                .map(|(_, branch)| branch)
            && let Ok(stores) = stores_of(&model, branches)
        {
            (self.stores, self.seen.charges) = (stores, None);
        }
        let (has_any, has_all) = (news & news::ANY_OUTPUTS != 0, news & news::ALL_OUTPUTS != 0);
        if has_any {
            self.follow(plant, has_all)?;
        }
        if has_any || news & (news::MODEL | news::READINGS) != 0 {
            self.deliver(plant)?;
        }
        if has_all {
            self.seen.written_until = self.seen.time;
        }
        Ok(())
    }

    /// Notes when `now.csv` was put in place, and keeps a copy of it.
    fn note_outputs(&mut self, keep: bool) -> Result<()> {
        let Ok(mut file) = File::open(self.home.join(OUTPUTS).join("now.csv")) else {
            return Ok(());
        };
        let stamp = file.metadata()?;
        let written_ns = stamp.ctime() * 1_000_000_000 + stamp.ctime_nsec();
        let mut times = files::append(&self.layout.output_times(self.area))?;
        times.write_all(format!("{written_ns}\n").as_bytes())?;
        if keep {
            let (seen_ns, mut bytes) = (crate::unix_ns(), Vec::new());
            let copy = self.home.join(TOLD).join(format!("{seen_ns}.csv"));
            file.read_to_end(&mut bytes)?;
            files::create_folder(&self.home.join(TOLD))?;
            fs::write(&copy, bytes).with_context(files::name(&copy))?;
            self.told.push(Told { seen_ns, copy });
        }
        Ok(())
    }

    /// Lets the period that the outputs are for pass. Only the last file says which a hold is for.
    fn follow(&mut self, plant: &Plant, has_all: bool) -> Result<()> {
        let folder = self.home.join(OUTPUTS);
        // Outputs aren't synced, so a power cut may blank them until the area writes them again.
        let is_blank = |name| fs::metadata(folder.join(name)).is_ok_and(|it| it.len() == 0);
        if self.layout.is_durable
            && ["setpoints.csv", "schedule.json", "now.csv"]
                .into_iter()
                .any(is_blank)
        {
            return Ok(());
        }
        let setpoints = read_output(&folder.join("setpoints.csv"), &["time"], |row| {
            Ok((
                row.time("time")?,
                [row.number("p_mw")?, row.number("q_mvar")?],
            ))
        });
        let Some(setpoints) = setpoints? else {
            return Ok(());
        };
        let time = match setpoints.first() {
            Some((time, _)) => *time,
            None if !has_all => return Ok(()),
            None => {
                #[derive(Deserialize)]
                struct Hold {
                    start: Timestamp,
                }
                let Ok(json) = fs::read(folder.join("schedule.json")) else {
                    return Ok(());
                };
                serde_json::from_slice::<Hold>(&json)?.start
            }
        };
        plant.reach(time);
        if lock(&self.own).time > time {
            return Ok(());
        }
        let outputs = Outputs::read(&folder.join("now.csv"))?.pop();
        // The next cycle's setpoints have come, and its outputs are about to.
        if outputs.as_ref().is_some_and(|it| it.time != time) {
            return Ok(());
        }
        if let Some((_, exchange)) = setpoints.first() {
            self.meter.show(*exchange);
            self.seen.metered_at = (time + PERIOD).max(plant.switched_at(self.area) + MOMENT);
            if !self.ties.is_empty() {
                let mut times = files::append(&self.layout.meter_times(self.area))?;
                times.write_all(format!("{time} {}\n", crate::unix_ns()).as_bytes())?;
            }
        }
        self.move_stores(plant, &outputs.map(|it| it.by_id).unwrap_or_default(), time);
        Ok(())
    }

    fn move_stores(&mut self, plant: &Plant, outputs: &HashMap<String, Complex>, time: Timestamp) {
        let mut stores = self.stores.iter().flatten();
        if stores.any(|it| it.device.kind == Kind::Charger)
            && std::mem::take(&mut self.has_new_forecast)
            && let Ok(sent) = self.sent()
            && let Some(bytes) = sent.last(AreaFiles::PROFILES)
            && let Ok(forecast) = Forecast::parse(AreaFiles::PROFILES, bytes)
        {
            self.forecast = forecast;
        }
        let mut overruns = Vec::new();
        for (group, (stores, bank)) in self.banks(&plant.sections).enumerate() {
            let tie = self
                .ties
                .get(group)
                .map(|&tie| &self.layout.fleet.ties[tie]);
            let is_used = |it: &Store| outputs.get(&it.device.id).is_some_and(|it| it.re != 0.0);
            // A section that it doesn't use is the neighbour's to move.
            if tie.is_some() && !stores.iter().any(is_used) {
                continue;
            }
            for (store, mwh) in lock(bank).follow(stores, outputs, &self.forecast, time) {
                if mwh > OVERRUN_MWH + plant.settings.charge_noise * store.range_mwh() {
                    let id = &store.device.id;
                    overruns.push(format!(
                        "for {time} take battery {id} {mwh:.5} MWh past its range"
                    ));
                }
            }
            let ends = tie.iter().flat_map(|tie| &tie.ends);
            let neighbours = ends.filter(|end| end.area != self.area);
            neighbours.for_each(|end| plant.ring(end.area, news::READINGS));
        }
        if plant.settings.keeps_outputs {
            self.overruns.extend(overruns);
        }
    }

    fn deliver(&mut self, plant: &Plant) -> Result<()> {
        let now = *lock(&plant.now);
        let time = lock(&self.own).time.max(now);
        let read = |(stores, bank): (&'_ [Store], &Mutex<Bank>)| {
            let mut bank = lock(bank);
            bank.time = bank.time.max(now);
            // A section that nobody has moved yet was idle, as far as this area's period went.
            let read_at = bank.time.max(time);
            let reading = |store: &Store| {
                let off = match plant.settings.charge_noise {
                    0.0 => 0.0,
                    most => most * store.range_mwh() * readings::noise(&store.key, read_at),
                };
                store.within_range(bank.state(store) + off)
            };
            (read_at, stores.iter().map(reading).collect::<Vec<_>>())
        };
        let states: Vec<_> = self.banks(&plant.sections).map(read).collect();
        // A section that is ahead is read again once this area has followed that period too.
        if states.iter().any(|(read_at, _)| *read_at > time)
            && self.seen.time == time
            && self.seen.charges.is_some()
        {
            return Ok(());
        }
        self.seen.time = time;
        // An exchange that is held from before a switch has the section where it was.
        let metered_at = &mut self.seen.metered_at;
        if time.duration_since(*metered_at) > OLD_READING
            && *metered_at > plant.switched_at(self.area)
        {
            *metered_at = time;
        }
        let groups = self
            .stores
            .iter()
            .zip(states)
            .map(|(stores, (time, states))| {
                let ids = stores.iter().map(|store| store.device.id.as_str());
                (time, ids.zip(states).collect())
            });
        let charges = self.courier.charges(&groups.collect::<Vec<_>>())?;
        let meter = self
            .courier
            .meter(self.seen.metered_at, self.meter.exchange)?;
        let last = self.delivered;
        self.courier.deliver(METER, &meter, &mut self.delivered)?;
        if self.delivered != last {
            let (at, [p, q]) = (self.seen.metered_at, self.meter.exchange);
            let mut readings = files::append(&self.layout.readings(self.area))?;
            readings.write_all(format!("{at} {p} {q}\n").as_bytes())?;
        }
        self.courier
            .deliver(CHARGE, &charges, &mut self.seen.charges)
    }
}
