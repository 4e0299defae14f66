//! A forecast's rows are factors on the case's figures. If a new case and a new forecast restate both, the rows
//! that an earlier forecast supplies must be restated too.

use std::collections::BTreeMap;
use std::sync::Arc;

use grid::{Forecast, PERIOD};
use protocol::Client;
use tokio::sync::OnceCell;
use tokio::task::spawn_blocking;

use super::{CASE, Inputs};

/// By [`Forecast::key`].
pub type ByProfile = BTreeMap<String, f64>;

/// The MW of each element that a profile scales, by its bus's number and whether it is a plant.
type Scaled = BTreeMap<(u64, bool), Vec<f64>>;

const NEAREST_PERIODS: usize = 4;

/// A forecast that has stood, or that came late just above one.
pub struct Earlier {
    pub forecast: Arc<Forecast>,
    /// The version of the inputs in which that came to stand.
    version: Option<u64>,
    /// The MW that its profiles scaled then.
    scaled: OnceCell<BTreeMap<String, Scaled>>,
}

impl Earlier {
    pub fn new(forecast: Arc<Forecast>, version: Option<u64>) -> Arc<Self> {
        Arc::new(Self {
            forecast,
            version,
            scaled: OnceCell::new(),
        })
    }

    /// What its profiles must be multiplied by to go with the `inputs`, which are that `version`.
    pub async fn factors(
        &self,
        client: &Client,
        (inputs, version): (&Inputs, &ledger::Inputs),
    ) -> anyhow::Result<ByProfile> {
        let case = version.files.get(CASE).map_or(0, |it| it.version);
        let Some((then, own)) =
            (self.version.filter(|it| *it < case)).zip(inputs.forecast.as_ref())
        else {
            return Ok(ByProfile::new());
        };
        let read = async || {
            let files = client.fetch_inputs(&client.inputs_at(then).await?).await?;
            let scaled = move || Inputs::of(files).map(|it| it.scaled_mw());
            anyhow::Ok(spawn_blocking(scaled).await?.unwrap_or_default())
        };
        let before = self.scaled.get_or_try_init(read).await?;
        let factors = inputs.scaled_mw().into_iter().filter_map(|(name, now)| {
            let factor = shrinkage(before.get(&name)?, &now);
            // Otherwise the figures have really changed, and the profile means what it did.
            // A new unit shows in every row, and new weather seldom does in the nearest.
            let [all, nearest] =
                [usize::MAX, NEAREST_PERIODS].map(|it| growth(&self.forecast, own, &name, it));
            let follows = |growth: f64| (growth / factor).ln().abs() < growth.ln().abs();
            (follows(all?) && nearest.is_some_and(|it| it.is_nan() || follows(it)))
                .then_some((name, factor))
        });
        Ok(factors.collect())
    }
}

/// How many times larger the figures were. An element that has come or gone says nothing of the unit.
fn shrinkage(before: &Scaled, now: &Scaled) -> f64 {
    let both = now.iter().filter_map(|(place, now)| {
        let before = before.get(place).filter(|it| it.len() == now.len())?;
        Some([before, now].map(|it| it.iter().sum::<f64>()))
    });
    let [before, now] = both.fold([0.0; 2], |sum, it| [sum[0] + it[0], sum[1] + it[1]]);
    before / now
}

/// How many times larger a profile has become, in the first periods that both have. With none, the nearest two count.
fn growth(old: &Forecast, new: &Forecast, name: &str, most_periods: usize) -> Option<f64> {
    let last = |it: &Forecast| it.start + PERIOD * (it.periods as i32 - 1);
    let (from, to) = (old.start.max(new.start), last(old).min(last(new)));
    let periods = to.duration_since(from).div_duration_f64(PERIOD).max(0.0) as usize + 1;
    let [old, new] = [old, new].map(|it| {
        let series = it
            .series(name, from.min(last(it)), periods.min(most_periods))
            .ok()??;
        Some(series.iter().map(|it| it.abs()).sum::<f64>())
    });
    Some(new? / old?)
}

impl Inputs {
    /// The loads and the plants' ratings that each profile scales.
    fn scaled_mw(&self) -> BTreeMap<String, Scaled> {
        let case = self.grid.case();
        let loads = (case.buses.iter().enumerate())
            .map(|(row, bus)| (self.profile_of(row), (bus.id, false), bus.load.re));
        let plants = self.units.iter().flat_map(|unit| {
            let plan = unit.market.as_ref().map(|it| &it.plan);
            let names = unit.profiles.iter().flatten().chain(plan);
            let plant = &case.generators[unit.named.row];
            names.map(|it| (it.as_str(), (case.buses[plant.bus].id, true), plant.p_max))
        });
        let mut all = BTreeMap::<_, Scaled>::new();
        for (name, place, mw) in loads.chain(plants).filter(|it| it.2 != 0.0) {
            let scaled = all.entry(Forecast::key(name)).or_default();
            scaled.entry(place).or_default().push(mw.abs());
        }
        all
    }
}
