//! A whole fleet: its areas, their operators and ties, and the folder that holds them.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use grid::ForecastError;
use grid::table::Cell;
use rand::Rng;
use rand::seq::SliceRandom;
use rayon::prelude::*;

use crate::area::{AreaSpec, BUSES, Mix, TieEnd};
use crate::events::{Script, weather_file};
use crate::folder::Folder;
use crate::transmission::Demand;
use crate::{csv, stream, weather};

const OPERATORS: usize = 40;
const MOST_AREAS: usize = 20_000;
const MOST_CYCLES: usize = 10_000;
const MOST_ERROR: f64 = 0.5;

#[derive(Clone, Debug)]
pub struct Options {
    pub areas: usize,
    pub seed: u64,
    pub buses: RangeInclusive<usize>,
    pub mix: Mix,
    /// What every area states, if anything.
    pub forecast_error: Option<ForecastError>,
    /// Whether some plants set their own reactive power, and line regulators move.
    pub responds: bool,
    /// The forecasts are long enough for this many cycles in a row.
    pub cycles: usize,
    /// A MATPOWER case to attach the areas to, in place of a generated transmission grid.
    pub transmission: Option<PathBuf>,
    /// Whether the scheduler gets its optional lists.
    pub secure: bool,
    /// Whether generators have plans and prices, and some areas have orders.
    pub market: bool,
}

impl Options {
    /// Plain areas of the usual sizes, with exact forecasts, for two cycles.
    pub fn new(areas: usize, seed: u64) -> Self {
        Self {
            areas,
            seed,
            buses: 500..=3000,
            mix: Mix::PLAIN,
            forecast_error: None,
            responds: false,
            cycles: 2,
            transmission: None,
            secure: false,
            market: false,
        }
    }

    pub(crate) fn check(&self) -> Result<()> {
        ensure!(
            (1..=MOST_AREAS).contains(&self.areas),
            "a fleet has 1 to {MOST_AREAS} areas"
        );
        ensure!(
            (1..=MOST_CYCLES).contains(&self.cycles),
            "a drill has 1 to {MOST_CYCLES} cycles"
        );
        let ForecastError { load, solar } = self.forecast_error.unwrap_or_default();
        ensure!(
            [load, solar]
                .iter()
                .all(|it| (0.0..=MOST_ERROR).contains(it)),
            "a forecast error is a share from 0 to {MOST_ERROR}"
        );
        let fits = !self.buses.is_empty()
            && BUSES.contains(self.buses.start())
            && BUSES.contains(self.buses.end());
        ensure!(
            fits,
            "an area has {} to {} buses, and the smaller figure comes first",
            BUSES.start(),
            BUSES.end()
        );
        Ok(())
    }
}

#[derive(Clone, Debug)]
pub struct Tie {
    pub id: String,
    /// Indices of its two areas. The first feeds it at the start.
    pub areas: [usize; 2],
}

/// A fleet before it is written.
#[derive(Clone, Debug)]
pub struct Fleet {
    pub options: Options,
    pub areas: Vec<AreaSpec>,
    pub ties: Vec<Tie>,
}

impl Fleet {
    /// Every fleet of two areas or more has a tie.
    pub fn new(options: Options) -> Result<Self> {
        options.check()?;
        let random = &mut stream(options.seed, 1);
        let kinds = options
            .mix
            .kinds(options.areas, &mut stream(options.seed, 1 << 32));
        let mut areas: Vec<AreaSpec> = (operators(options.areas).into_iter().zip(kinds).zip(1..))
            .map(|((operator, kind), number)| AreaSpec {
                id: format!("a{number:03}"),
                operator: format!("op{operator:02}"),
                forecast_error: options.forecast_error,
                responds: options.responds,
                ..AreaSpec::of_kind(
                    kind,
                    random.random(),
                    random.random_range(options.buses.clone()),
                )
            })
            .collect();
        let mut ties = Vec::new();
        for second in 1..areas.len() {
            if second > 1 && random.random_bool(0.5) {
                continue;
            }
            let mut tie = Tie {
                id: format!("t{:03}", ties.len() + 1),
                areas: [second - 1, second],
            };
            tie.areas.shuffle(random);
            let seed = random.random();
            for (area, closed) in tie.areas.into_iter().zip([true, false]) {
                areas[area].ties.push(TieEnd {
                    id: tie.id.clone(),
                    seed,
                    closed,
                });
            }
            ties.push(tie);
        }
        Ok(Self {
            options,
            areas,
            ties,
        })
    }

    /// The rows of every forecast: a day from the last cycle, and four hours to spare.
    pub fn periods(&self) -> usize {
        110 + self.options.cycles.max(2)
    }

    /// Writes the fleet into a new or empty folder. `progress` is called once for each area.
    pub fn write(
        &self,
        script: &Script,
        folder: &Path,
        progress: &(dyn Fn() + Sync),
    ) -> Result<()> {
        let folder = Folder::create(folder, &self.options)?;
        let write_area = |area: &AreaSpec| {
            let built = area.build(self.periods());
            folder.save_area(&area.id, &built.files)?;
            progress();
            Ok((
                Demand {
                    area: area.id.clone(),
                    peak_mva: built.peak_mva,
                },
                built.tie_branches,
            ))
        };
        let (demands, tie_branches): (Vec<_>, Vec<_>) = self
            .areas
            .par_iter()
            .map(write_area)
            .collect::<Result<_>>()?;
        script.updates.par_iter().try_for_each(|&(area, update)| {
            let area = &self.areas[area];
            folder.save(
                &weather_file(&area.id, update),
                &area.forecast(update, self.periods()),
            )
        })?;
        folder.save("ties.csv", &self.ties_table(&tie_branches))?;
        folder.save_grid(&demands, &weather::times(self.periods()), script)
    }

    fn ties_table(&self, tie_branches: &[Vec<usize>]) -> Vec<u8> {
        csv(&["tie", "area", "branch", "closed"], |writer| {
            for (area, branches) in self.areas.iter().zip(tie_branches) {
                for (tie, &branch) in area.ties.iter().zip(branches) {
                    let figures = [branch as f64, tie.closed.into()].map(Cell::Number);
                    writer.row(
                        [Cell::Text(&tie.id), Cell::Text(&area.id)]
                            .into_iter()
                            .chain(figures),
                    )?;
                }
            }
            Ok(())
        })
    }
}

/// Each area's operator, from 1. Each has a stretch of neighbours, and the nth has about 1/n as many as the first.
fn operators(areas: usize) -> Vec<usize> {
    let count = OPERATORS.min(areas.div_ceil(2));
    let total: f64 = (1..=count).map(|rank| 1.0 / rank as f64).sum();
    let share = |rank: usize| 1 + ((areas - count) as f64 / rank as f64 / total) as usize;
    let mut operators: Vec<usize> = (1..=count)
        .flat_map(|rank| vec![rank; share(rank)])
        .collect();
    operators.resize(areas, 1);
    operators.sort_unstable();
    operators
}
