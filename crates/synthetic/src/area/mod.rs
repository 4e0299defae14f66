//! One synthetic area, which has a feasible day under every forecast and every state of its ties.
//!
//! The day in question turns solar and wind off, and leaves chargers on their plans and batteries
//! idle. Every forecast lies between two extremes, and an AC power flow checks both.

mod customers;
mod equipment;
mod kinds;
mod layout;
mod mesh;

use std::ops::RangeInclusive;

use grid::{Area, AreaFiles, Conditions, ForecastError, Limit};
use rand::Rng;

use crate::{stream, weather};
use kinds::Stores;
pub use kinds::{AreaKind, Mix};
use layout::Layout;

/// The sizes of area that can be made.
pub const BUSES: RangeInclusive<usize> = 30..=30_000;
/// What the extremes must leave: per unit of voltage, and as a share of a current limit.
const VOLTAGE_MARGIN: f64 = 0.004;
const CURRENT_MARGIN: f64 = 0.04;

/// Everything that decides an area's files.
#[derive(Clone, Debug)]
pub struct AreaSpec {
    pub id: String,
    pub operator: String,
    pub seed: u64,
    /// With those of its ties' sections. It must lie in [`BUSES`].
    pub buses: usize,
    pub kind: AreaKind,
    /// Whether its loops are closed.
    pub meshed: bool,
    /// From 0 to 1. More means tighter equipment, and more solar, batteries and chargers.
    pub congestion: f64,
    /// What its settings state, if anything.
    pub forecast_error: Option<ForecastError>,
    /// Whether some plants set their own reactive power, as grid codes ask, and its line regulators move.
    pub responds: bool,
    pub(crate) ties: Vec<TieEnd>,
}

/// A tie, as one of its two areas has it.
#[derive(Clone, Debug)]
pub(crate) struct TieEnd {
    pub id: String,
    pub seed: u64,
    pub closed: bool,
}

pub(crate) struct Built {
    pub files: AreaFiles,
    /// For each tie, the row of the branch that feeds its section.
    pub tie_branches: Vec<usize>,
    pub peak_mva: f64,
}

/// A plain area with no ties and a forecast of 112 periods. `buses` must lie in [`BUSES`].
pub fn area(seed: u64, buses: usize) -> AreaFiles {
    AreaSpec::new(seed, buses).files(112)
}

impl AreaSpec {
    /// A plain area, with the rest drawn from the seed. A quarter are meshed, and one in seven is far more congested.
    pub fn new(seed: u64, buses: usize) -> Self {
        let random = &mut stream(seed, 0);
        let congestion = if random.random_bool(0.15) {
            0.85..1.0
        } else {
            0.0..0.5
        };
        Self {
            id: "a001".to_owned(),
            operator: "op01".to_owned(),
            seed,
            buses,
            kind: AreaKind::Plain,
            congestion: random.random_range(congestion),
            meshed: random.random_bool(0.25),
            forecast_error: None,
            responds: false,
            ties: Vec::new(),
        }
    }

    /// An area of one kind, with the rest drawn from the seed.
    pub fn of_kind(kind: AreaKind, seed: u64, buses: usize) -> Self {
        let congestion = match kind {
            AreaKind::Plain => return Self::new(seed, buses),
            AreaKind::Congested => 0.85..1.0,
            _ => 0.0..0.5,
        };
        Self {
            kind,
            congestion: stream(seed, 0).random_range(congestion),
            meshed: matches!(
                kind,
                AreaKind::Rings | AreaKind::CityMesh | AreaKind::Lattice | AreaKind::Depots
            ),
            ..Self::new(seed, buses)
        }
    }

    /// The area's folder, with a forecast of `periods` rows.
    pub fn files(&self, periods: usize) -> AreaFiles {
        self.build(periods).files
    }

    /// A `profiles.csv`. Update 0 is the one in the area's folder.
    pub fn forecast(&self, update: u64, periods: usize) -> Vec<u8> {
        let bold = self.traits().stores == Stores::Unlike;
        weather::forecast(self.seed, update, periods, bold)
    }

    pub(crate) fn build(&self, periods: usize) -> Built {
        assert!(
            BUSES.contains(&self.buses),
            "an area can't have {} buses",
            self.buses
        );
        let layout = Layout::new(self);
        let case = equipment::case(self, &layout);
        let mut files = AreaFiles {
            settings: (self.settings() + &self.regulators(&layout)).into_bytes(),
            network: case.to_text("network").into_bytes(),
            devices: None,
            profiles: weather::extremes(),
        };
        let own_nodes = layout
            .sections
            .first()
            .copied()
            .unwrap_or(layout.nodes.len());
        // Sizing ignores losses and loops. Where they matter, the customers shrink to fit.
        let fits = (0..40).map(|step| 0.96_f64.powi(step)).any(|scale| {
            let scale =
                |device: &customers::Device| if device.node < own_nodes { scale } else { 1.0 };
            files.devices = Some(customers::table(&layout.devices, self.responds, scale));
            carries_extremes(&files, &layout.sections)
        });
        assert!(
            fits,
            "the area of seed {} can't carry its customers",
            self.seed
        );
        files.profiles = self.forecast(0, periods);
        Built {
            files,
            tie_branches: layout.sections,
            peak_mva: (case
                .branches
                .iter()
                .filter(|it| it.from == 0)
                .map(|it| it.rate_mva))
            .sum(),
        }
    }

    fn traits(&self) -> kinds::Traits {
        self.kind.traits(self.congestion)
    }

    /// The line of the settings that has its line regulators move. Those in loops stand still.
    fn regulators(&self, layout: &Layout) -> String {
        let rows = equipment::regulators(layout).filter(|_| self.responds && !self.meshed);
        let each = rows.map(|row| format!("\n[[regulators]]\nbranch = {row}\nvoltage_pu = [1.015, 1.03]\nratio = [0.9, 1.1]\nstep = 0.00625\n"));
        each.collect()
    }

    fn settings(&self) -> String {
        let Self { id, operator, .. } = self;
        let [low, high] = self.traits().band;
        let comment = match self.kind {
            AreaKind::Plain => String::new(),
            kind => format!("# kind: {} ({})\n", kind.name(), kind.description()),
        };
        let price = stream(self.seed, 3).random_range(5..60);
        let error = (self.forecast_error).map_or(String::new(), |ForecastError { load, solar }| {
            format!("forecast_error = {{ load = {load}, solar = {solar} }}\n")
        });
        format!(
            "{comment}id = \"{id}\"\noperator = \"{operator}\"\nnetwork = \"network.m\"\n\
             interface_voltage_pu = [{low:.3}, {high:.3}]\nsupply_voltage_pu = [0.92, 1.08]\n\
             price_per_mwh = {price}.0\n{error}"
        )
    }
}

/// Whether the plan leaves a margin in both extremes, across the band, in every state of the ties.
/// The stated error of the loads may take that margin, but no more.
fn carries_extremes(files: &AreaFiles, tie_branches: &[usize]) -> bool {
    let area = Area::parse(files).expect("generated files are valid");
    (0..1 << tie_branches.len()).all(|state| {
        let mut conditions = Conditions::new(area.forecast.start, area.forecast.periods);
        conditions.branches = tie_branches
            .iter()
            .zip(0..)
            .map(|(&row, bit)| (row, state >> bit & 1 == 1))
            .collect();
        let day = area.day(&conditions).expect("generated files are valid");
        day.band.into_iter().enumerate().all(|(extreme, voltage)| {
            let keeps = |growth: f64, [current, voltage_margin]: [f64; 2]| {
                let mut period = day.period(extreme);
                (period.fixed.iter_mut()).for_each(|it| *it *= 1.0 + growth);
                let Some((_, voltages)) = day.solve(&period, &period.plan, voltage) else {
                    return false;
                };
                (day.network.excesses(&voltages)).all(|excess| match excess.limit {
                    Limit::Current(_) => excess.amount < -current,
                    _ => excess.amount < -voltage_margin,
                })
            };
            let error = day.forecast_error.load;
            keeps(0.0, [CURRENT_MARGIN, VOLTAGE_MARGIN]) && (error == 0.0 || keeps(error, [0.0; 2]))
        })
    })
}
