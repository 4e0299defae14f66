//! Gives a cycle the rows that the forecast in force has dropped, from the forecasts before it.
//!
//! It reads only the registry's versions, so everyone who asks about a schedule gets the same rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use grid::table::{Cell, Writer};
use grid::{Forecast, PERIOD};
use jiff::Timestamp;
use ledger::Cycle;
use protocol::Client;
use tokio::task::spawn_blocking;

use super::profiles::{self, LOAD};
use super::{Inputs, PROFILES};

impl Inputs {
    /// These inputs, which are that version, as the cycle's schedule uses them.
    pub async fn for_cycle(
        self: Arc<Self>,
        client: &Client,
        version: &ledger::Inputs,
        cycle: &Cycle,
    ) -> anyhow::Result<Arc<Self>> {
        match self.completed_forecast(client, version, cycle).await? {
            Some(bytes) => Ok(self.with(read(bytes).await?).into()),
            None => Ok(self),
        }
    }

    /// The cycle's `profiles.csv`, if this version's lacks rows and the earlier ones have them all.
    pub(crate) async fn completed_forecast(
        &self,
        client: &Client,
        version: &ledger::Inputs,
        cycle: &Cycle,
    ) -> anyhow::Result<Option<Bytes>> {
        let (start, periods) = (cycle.start, cycle.periods as usize);
        let own = (self.forecast.as_ref()).filter(|it| it.rows(start, periods).is_err());
        let Some((own, file)) = own.zip(version.files.get(PROFILES)) else {
            return Ok(None);
        };
        let (mut rows, mut since) = (Rows::new(own, start, periods), file.version);
        // One for an earlier cycle has dropped nothing of this one: it has run out.
        let mut has_run_out = own.start < start;
        while since > 1 && !has_run_out && !rows.is_whole() {
            let file = client.inputs_at(since - 1).await?.files.remove(PROFILES);
            let Some((digest, version)) = file.and_then(|it| Some((it.digest?, it.version))) else {
                break;
            };
            since = version;
            // An administrator's file is a version even if a scheduler then refused it.
            if let Ok(earlier) = read(client.fetch(&[digest]).await?.concat().into()).await
                && self.with(earlier.clone()).check_shares(start).is_ok()
            {
                rows.fill(&earlier);
                has_run_out = earlier.start < start;
            }
        }
        Ok(rows.into_csv())
    }

    fn with(&self, forecast: Arc<Forecast>) -> Self {
        Self {
            forecast: Some(forecast),
            ..self.clone()
        }
    }
}

async fn read(bytes: Bytes) -> anyhow::Result<Arc<Forecast>> {
    Ok(spawn_blocking(move || profiles::forecast(&bytes))
        .await??
        .into())
}

/// Each profile of the forecast in force, in each of a cycle's periods.
struct Rows {
    start: Timestamp,
    periods: usize,
    profiles: BTreeMap<String, Vec<Option<f64>>>,
}

impl Rows {
    fn new(own: &Forecast, start: Timestamp, periods: usize) -> Self {
        let names = own.excerpt(own.start..own.start + PERIOD).into_iter();
        let names = names.flat_map(|it| it.1.into_keys());
        let mut rows = Self {
            start,
            periods,
            profiles: names.map(|it| (it, vec![None; periods])).collect(),
        };
        rows.fill(own);
        rows
    }

    fn fill(&mut self, forecast: &Forecast) {
        for (name, values) in &mut self.profiles {
            for (period, value) in (0..).zip(values).filter(|it| it.1.is_none()) {
                let row = forecast.series(name, self.start + PERIOD * period, 1);
                *value = row.ok().flatten().map(|it| it[0]);
            }
        }
    }

    /// A profile that is new in the forecast in force is in no earlier one, so only `load` counts.
    fn is_whole(&self) -> bool {
        (self.profiles.iter()).any(|it| Forecast::key(it.0) == LOAD && !it.1.contains(&None))
    }

    fn into_csv(mut self) -> Option<Bytes> {
        self.is_whole().then_some(())?;
        // A new profile that starts with the next cycle would otherwise cost every area this one.
        for values in self.profiles.values_mut() {
            if let [first @ None, second, ..] = &mut values[..] {
                *first = *second;
            }
        }
        let names = self.profiles.keys().map(String::as_str);
        let header = Vec::from_iter(["time"].into_iter().chain(names));
        let mut csv = Writer::new(Vec::new(), &header).ok()?;
        for period in 0..self.periods {
            let time = Cell::Time(self.start + PERIOD * period as i32);
            // An empty cell is a fault only if a list names its profile.
            let cell =
                |values: &Vec<Option<f64>>| values[period].map_or(Cell::Text(""), Cell::Number);
            let cells = self.profiles.values().map(cell);
            csv.row([time].into_iter().chain(cells)).ok()?;
        }
        csv.finish().ok().map(Bytes::from)
    }
}

#[test]
fn each_row_is_the_newest_forecasts_and_a_gap_is_no_value() {
    let start: Timestamp = "2027-06-01T00:00:00Z".parse().unwrap();
    let table = |names: &str, cells: &str, periods: std::ops::Range<i32>| {
        let rows = periods.map(|it| format!("{},{cells}\n", start + PERIOD * it));
        profiles::forecast(format!("time,{names}\n{}", String::from_iter(rows)).as_bytes()).unwrap()
    };
    let completed = |own, earlier, name: &str| {
        let mut rows = Rows::new(&table("load,sun,new", "2,0.2,0.5", own), start, 4);
        rows.fill(&table("SUN,Load", "0.1,1", earlier));
        let whole = profiles::forecast(&rows.into_csv()?).unwrap();
        Some(whole.series(name, start, 4).ok()?.unwrap().to_vec())
    };
    assert_eq!(completed(1..5, 0..4, "load").unwrap(), [1.0, 2.0, 2.0, 2.0]);
    assert_eq!(completed(1..3, 0..4, "sun").unwrap(), [0.1, 0.2, 0.2, 0.1]);
    assert_eq!(completed(1..5, 0..4, "new").unwrap(), [0.5; 4]);
    assert_eq!(completed(2..6, 0..4, "new"), None);
    assert_eq!(completed(1..5, 1..4, "load"), None);
}
