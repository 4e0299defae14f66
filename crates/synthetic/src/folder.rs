//! A fleet's folder, while it is written.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use grid::AreaFiles;
use grid::matpower::Case;
use jiff::Timestamp;

use crate::events::Script;
use crate::market::{self, Market};
use crate::transmission::{self, Demand};
use crate::{Options, secure};

pub(crate) struct Folder<'a> {
    path: &'a Path,
    seed: u64,
    secure: bool,
    /// If there is a market, each area's plan so far.
    plans: Option<Mutex<BTreeMap<String, Vec<f64>>>>,
    /// The text of a given transmission grid, and its case.
    given: Option<(String, Case)>,
}

fn failed(path: &Path) -> String {
    format!("can't write {}", path.display())
}

impl<'a> Folder<'a> {
    /// The folder must be new or empty.
    pub fn create(path: &'a Path, options: &Options) -> Result<Self> {
        let given = options.transmission.as_deref().map(read_case).transpose()?;
        let is_free = fs::read_dir(path).map_or(true, |mut entries| entries.next().is_none());
        ensure!(is_free, "{} isn't empty: name a new folder", path.display());
        fs::create_dir_all(path.join("weather")).with_context(|| failed(path))?;
        let (seed, secure) = (options.seed, options.secure);
        Ok(Self {
            path,
            seed,
            secure,
            plans: options.market.then(Mutex::default),
            given,
        })
    }

    pub fn save(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let path = self.path.join(name);
        fs::write(&path, bytes).with_context(|| failed(&path))
    }

    pub fn save_area(&self, id: &str, files: &AreaFiles) -> Result<()> {
        if let Some(plans) = &self.plans {
            let plan = market::planned_mw(files)?;
            plans
                .lock()
                .expect("no holder panics")
                .insert(id.into(), plan);
        }
        let path = self.path.join("areas").join(id);
        files.write(&path).with_context(|| failed(&path))
    }

    /// Saves the transmission grid with the areas' places on it, and the drill.
    pub fn save_grid(
        mut self,
        areas: &[Demand],
        times: &[Timestamp],
        script: &Script,
    ) -> Result<()> {
        let mut grid = match self.given.take() {
            Some((text, case)) => transmission::attach(text, &case, areas, times, self.seed),
            None => transmission::generate(areas, times, self.seed),
        };
        let mut script = script.clone();
        let case = Case::parse("transmission.m", grid.case.as_bytes())?;
        if self.secure {
            grid.profiles = secure::profiles(&grid.profiles, times);
        }
        let plans = self
            .plans
            .take()
            .map(|it| it.into_inner().expect("no holder panics"));
        let mut market = None;
        if let Some(plans) = &plans {
            let sums =
                Vec::from_iter((0..times.len()).map(|at| plans.values().map(|it| it[at]).sum()));
            let cleared = market.insert(Market::clear(&case, &grid.profiles, &sums, self.secure)?);
            grid.profiles.clone_from(&cleared.profiles);
        }
        let lists = |edition: usize| {
            let mut all = match self.secure {
                true => secure::lists(&case, times[0], market.as_ref(), edition).into(),
                false => Vec::from_iter(market.iter().map(|it| ("units.csv", it.units_table()))),
            };
            all.extend(
                plans
                    .iter()
                    .map(|it| ("orders.csv", market::orders(it, times, edition))),
            );
            all
        };
        for (name, text) in lists(0) {
            self.save(name, text.as_bytes())?;
        }
        if self.secure {
            script.deliver_before_gates(lists);
        }
        self.save("transmission.m", grid.case.as_bytes())?;
        self.save("profiles.csv", grid.profiles.as_bytes())?;
        self.save("interfaces.csv", grid.interfaces.as_bytes())?;
        for (name, text) in &script.deliveries {
            let folder = self.path.join(name).with_file_name("");
            fs::create_dir_all(&folder).with_context(|| failed(&folder))?;
            self.save(name, text.as_bytes())?;
        }
        self.save("events.csv", &script.table())
    }
}

fn read_case(path: &Path) -> Result<(String, Case)> {
    let bytes = grid::read_file(path)?;
    let case = Case::parse(&path.display().to_string(), &bytes)?;
    Ok((String::from_utf8_lossy(&bytes).into_owned(), case))
}
