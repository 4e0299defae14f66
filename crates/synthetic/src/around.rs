//! A fleet around areas that already exist, so that a drill can take them to a schedule.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use grid::{Area, AreaFiles, Complex, Conditions};

use crate::Options;
use crate::events::Script;
use crate::folder::Folder;
use crate::transmission::Demand;

const DAY: usize = 96;

/// Copies the areas into a new fleet folder, with a transmission grid and a ready gate for each
/// cycle. Of the `options`, it uses the seed, the cycles and those for the transmission grid.
pub fn write(areas: &[PathBuf], options: &Options, folder: &Path) -> Result<()> {
    options.check()?;
    let read = |path: &PathBuf| {
        let files = AreaFiles::read(path)?;
        let area = Area::parse(&files)?;
        // Each cycle needs a day from its own start.
        let periods = DAY + options.cycles;
        area.forecast.rows(area.forecast.start, periods)?;
        anyhow::Ok((files, demand(&area)?, area.forecast.start))
    };
    let named = |path: &PathBuf| read(path).with_context(|| path.display().to_string());
    let areas = areas.iter().map(named).collect::<Result<Vec<_>>>()?;
    let ids: BTreeSet<_> = areas.iter().map(|it| &it.1.area).collect();
    ensure!(
        ids.len() == areas.len(),
        "two of the areas have the same id"
    );
    let starts: BTreeSet<_> = areas.iter().map(|it| it.2).collect();
    let [start] = Vec::from_iter(starts)[..] else {
        anyhow::bail!("the areas' forecasts must start at the same time");
    };

    let folder = Folder::create(folder, options)?;
    let mut demands = Vec::new();
    for (files, demand, _) in areas {
        folder.save_area(&demand.area, &files)?;
        demands.push(demand);
    }
    let times = (0..DAY + options.cycles).map(|it| start + grid::PERIOD * it as i32);
    let mut script = Script::default();
    (0..options.cycles).for_each(|_| script.event(0.0, "gate", "", "ready"));
    folder.save_grid(&demands, &times.collect::<Vec<_>>(), &script)
}

/// About the most that its devices can move either way in the first day.
fn demand(area: &Area) -> Result<Demand> {
    let day = area.day(&Conditions::new(area.forecast.start, DAY))?;
    let extremes = (0..DAY).map(|it| day.period(it)).flat_map(|period| {
        let fixed: Complex = period.fixed.iter().sum();
        [period.p_min, period.p_max].map(|outputs| (fixed + outputs.iter().sum::<f64>()).norm())
    });
    Ok(Demand {
        area: day.area.clone(),
        peak_mva: extremes.fold(0.0, f64::max) * day.network.base_mva,
    })
}
