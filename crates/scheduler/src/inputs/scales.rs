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

/// A forecast that has stood, or that came late just above one.
pub struct Earlier {
    pub forecast: Arc<Forecast>,
    /// The version of the inputs in which that came to stand.
    version: Option<u64>,
    /// The MW that its profiles scaled then.
    scaled: OnceCell<ByProfile>,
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
        let factors = inputs.scaled_mw().into_iter().filter_map(|(name, mw)| {
            let factor = before.get(&name)? / mw;
            // Otherwise the figures have really changed, and the profile means what it did.
            let growth = growth(&self.forecast, own, &name)?;
            ((growth / factor).ln().abs() < growth.ln().abs()).then_some((name, factor))
        });
        Ok(factors.collect())
    }
}

/// How many times larger a profile has become, in the periods that both have. With none, the nearest two count.
fn growth(old: &Forecast, new: &Forecast, name: &str) -> Option<f64> {
    let last = |it: &Forecast| it.start + PERIOD * (it.periods as i32 - 1);
    let (from, to) = (old.start.max(new.start), last(old).min(last(new)));
    let periods = to.duration_since(from).div_duration_f64(PERIOD).max(0.0) as usize + 1;
    let [old, new] = [old, new].map(|it| {
        let series = it.series(name, from.min(last(it)), periods).ok()??;
        Some(series.iter().map(|it| it.abs()).sum::<f64>())
    });
    Some(new? / old?)
}

impl Inputs {
    /// The loads and the plants' ratings that each profile scales.
    fn scaled_mw(&self) -> ByProfile {
        let case = self.grid.case();
        let loads =
            (case.buses.iter().enumerate()).map(|(row, bus)| (self.profile_of(row), bus.load.re));
        let plants = self.units.iter().flat_map(|unit| {
            let plan = unit.market.as_ref().map(|it| &it.plan);
            let names = unit.profiles.iter().flatten().chain(plan);
            names.map(|it| (it.as_str(), case.generators[unit.named.row].p_max))
        });
        let mut totals = ByProfile::new();
        for (name, mw) in loads.chain(plants) {
            *totals.entry(Forecast::key(name)).or_default() += mw.abs();
        }
        totals
    }
}
