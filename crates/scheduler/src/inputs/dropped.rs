//! Gives a cycle the rows that the forecast in force has dropped, from the lower revisions.
//!
//! It reads only the registry's versions, so everyone who asks about a schedule gets the same rows.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use grid::table::{Cell, Writer};
use grid::{Forecast, PERIOD};
use jiff::Timestamp;
use ledger::{Cycle, InputFile};
use protocol::Client;

use super::lower::{Lower, read};
use super::scales::{ByProfile, Earlier};
use super::{Inputs, PROFILES};

/// The open cycle, and those whose gate or outputs may still ask.
const MOST_SEARCHES: usize = 3;

/// By a cycle's start and periods, the last search for its rows. Each set of inputs passes them to the next.
#[derive(Default)]
pub struct Searches(Mutex<BTreeMap<(Timestamp, usize), Search>>);

#[derive(Clone)]
struct Search {
    /// Where it began.
    file: InputFile,
    /// Those that gave rows, from that one down.
    used: Vec<Arc<Earlier>>,
    /// As [`Lower::older`].
    older: usize,
}

impl Searches {
    fn all(&self) -> MutexGuard<'_, BTreeMap<(Timestamp, usize), Search>> {
        self.0.lock().expect("no holder panics")
    }

    fn note(&self, span: (Timestamp, usize), search: Search) {
        let mut all = self.all();
        all.insert(span, search);
        if all.len() > MOST_SEARCHES {
            let farthest = (all.keys().copied()).max_by_key(|it| it.0.duration_since(span.0).abs());
            all.retain(|it, _| Some(*it) != farthest);
        }
    }
}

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
        (self.completed_rows(client, version, cycle.start, cycle.periods as usize)).await
    }

    /// The same. Whoever calls it ahead of the gate saves the gate its search.
    pub(crate) async fn completed_rows(
        &self,
        client: &Client,
        version: &ledger::Inputs,
        start: Timestamp,
        periods: usize,
    ) -> anyhow::Result<Option<Bytes>> {
        let own = (self.forecast.as_ref()).filter(|it| it.rows(start, periods).is_err());
        let Some((own, file)) = own.zip(version.files.get(PROFILES)) else {
            return Ok(None);
        };
        // One for an earlier cycle has dropped nothing of this one: it has run out.
        if own.start < start || !is_in_step(own, start) {
            return Ok(None);
        }
        let (mut rows, mut lower) = (
            Rows::new(own, start, periods),
            Lower::new(client, file, start),
        );
        let last = self.searches.all().get(&(start, periods)).cloned();
        let mut used = vec![Earlier::new(own.clone(), Some(file.version))];
        let mut take = async |rows: &mut Rows, it: Arc<Earlier>| {
            if rows.lacks_any_of(&it.forecast) {
                rows.fill(&it.forecast, &it.factors(client, (self, version)).await?);
                used.push(it);
            }
            anyhow::Ok(())
        };
        while !rows.is_whole() {
            if let Some(last) = last.as_ref().filter(|it| lower.skip(&it.file, it.older)) {
                for earlier in &last.used {
                    take(&mut rows, earlier.clone()).await?;
                }
                break;
            }
            // A forecast that can't be used still supersedes those before it.
            match lower.next().await? {
                Some(it) if is_in_step(&it.forecast, start) => {
                    let stood = lower.stood.as_ref().map(|it| it.version);
                    take(&mut rows, Earlier::new(it.forecast, stood)).await?;
                }
                _ => break,
            }
        }
        let (file, older) = (file.clone(), lower.older);
        (self.searches).note((start, periods), Search { file, used, older });
        let Some(bytes) = rows.into_csv() else {
            return Ok(None);
        };
        // A column that no list named at the time was never checked.
        let shares = self.with(read(bytes.clone()).await?).check_shares(start);
        Ok(shares.is_ok().then_some(bytes))
    }

    /// Whether its forecast has a row for every period that the other's has.
    pub(crate) fn has_rows_of(&self, other: &Self) -> bool {
        let has_rows = |it: &Arc<Forecast>| {
            (self.forecast.as_ref()).is_some_and(|own| own.rows(it.start, it.periods).is_ok())
        };
        other.forecast.as_ref().is_none_or(has_rows)
    }

    fn with(&self, forecast: Arc<Forecast>) -> Self {
        Self {
            forecast: Some(forecast),
            ..self.clone()
        }
    }
}

/// Whether its rows begin when periods do.
fn is_in_step(forecast: &Forecast, start: Timestamp) -> bool {
    forecast.start.duration_since(start).as_nanos() % PERIOD.as_nanos() == 0
}

/// Each profile of the forecast in force, in each of a cycle's periods.
struct Rows {
    start: Timestamp,
    periods: usize,
    /// The periods that no forecast has had so far.
    missing: Vec<usize>,
    profiles: BTreeMap<String, Vec<Option<f64>>>,
}

impl Rows {
    fn new(own: &Forecast, start: Timestamp, periods: usize) -> Self {
        let names = own.excerpt(own.start..own.start + PERIOD).into_iter();
        let names = names.flat_map(|it| it.1.into_keys());
        let mut rows = Self {
            start,
            periods,
            missing: (0..periods).collect(),
            profiles: names.map(|it| (it, vec![None; periods])).collect(),
        };
        rows.fill(own, &ByProfile::new());
        rows
    }

    fn lacks_any_of(&self, forecast: &Forecast) -> bool {
        let has = |it: &usize| forecast.rows(self.start + PERIOD * *it as i32, 1).is_ok();
        self.missing.iter().any(has)
    }

    /// A row comes whole from one forecast. A profile which that one lacks has no value there.
    fn fill(&mut self, forecast: &Forecast, factors: &ByProfile) {
        self.missing.retain(|&period| {
            let time = self.start + PERIOD * period as i32;
            for (name, values) in &mut self.profiles {
                let row = forecast.series(name, time, 1);
                let factor = factors.get(&Forecast::key(name)).unwrap_or(&1.0);
                values[period] = row.ok().flatten().map(|it| it[0] * factor);
            }
            forecast.rows(time, 1).is_err()
        });
    }

    fn is_whole(&self) -> bool {
        self.missing.is_empty()
    }

    fn into_csv(self) -> Option<Bytes> {
        self.is_whole().then_some(())?;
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
    use super::profiles;
    let start: Timestamp = "2027-06-01T00:00:00Z".parse().unwrap();
    let table = |names: &str, cells: &str, periods: std::ops::Range<i32>| {
        let rows = periods.map(|it| format!("{},{cells}\n", start + PERIOD * it));
        profiles::forecast(format!("time,{names}\n{}", String::from_iter(rows)).as_bytes()).unwrap()
    };
    let completed = |own, earlier, name: &str| {
        let mut rows = Rows::new(&table("load,sun,new", "2,0.2,0.5", own), start, 4);
        rows.fill(&table("SUN,Load", "0.1,1", earlier), &ByProfile::new());
        let whole = profiles::forecast(&rows.into_csv()?).unwrap();
        Some(whole.series(name, start, 4).ok()?.unwrap().to_vec())
    };
    assert_eq!(completed(1..5, 0..4, "load").unwrap(), [1.0, 2.0, 2.0, 2.0]);
    assert_eq!(completed(1..3, 0..4, "sun").unwrap(), [0.1, 0.2, 0.2, 0.1]);
    assert_eq!(completed(1..5, 0..4, "new"), None);
    assert_eq!(completed(2..6, 0..4, "new"), None);
    assert_eq!(completed(1..5, 1..4, "load"), None);
}
