//! Reads a day once, in the background. A large fleet's takes longer than a page would wait.

use std::collections::{HashSet, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use plot::desk::Periods;
use protocol::calls::MAX_FETCH;
use protocol::{Client, Error};
use scheduler::desk::{AreaDay, Report};
use serde::Serialize;
use summary::{Basis, Part, Schedule, ScheduleId, Summary};
use tokio::sync::watch;
use tokio::task::block_in_place;
use tokio::time::timeout;

use super::{Day, Pictures, pictures};
use crate::Console;

/// A day of 3,800 areas takes about 40 MB.
const CACHED: usize = 4;
const WAIT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Lack {
    Reading,
    NoReport,
    NoAreas,
}

type Read = Result<Result<Arc<Day>, Lack>, Error>;

/// By cycle, from the one that was last asked for.
#[derive(Default)]
pub struct Cache(Mutex<VecDeque<(u64, watch::Receiver<Option<Read>>)>>);

impl Cache {
    /// A registry that is restored from a backup uses its cycles' numbers again.
    pub(super) fn forget_unless(&self, cycle: u64, id: ScheduleId) {
        let mut recent = self.0.lock().expect("no holder panics");
        let mut same = recent.iter().filter(|it| it.0 == cycle);
        if same.any(|it| matches!(&*it.1.borrow(), Some(Ok(Ok(day))) if day.id != id)) {
            recent.clear();
        }
    }

    pub(super) async fn day(console: &Arc<Console>, cycle: u64) -> Read {
        let recent = || console.days.0.lock().expect("no holder panics");
        let mut reading = {
            let mut recent = recent();
            let known = recent.iter().position(|it| it.0 == cycle);
            let known = known.and_then(|at| recent.remove(at));
            let reading = known.map_or_else(|| begin(console.client.clone(), cycle), |it| it.1);
            recent.push_front((cycle, reading.clone()));
            recent.truncate(CACHED);
            reading
        };
        let read = match timeout(WAIT, reading.wait_for(Option::is_some)).await {
            Ok(Ok(read)) => read.clone().expect("it was waited for"),
            Ok(Err(ended)) => Err(Error::invalid(ended)),
            Err(_) => Ok(Err(Lack::Reading)),
        };
        if read.is_err() {
            recent().retain(|it| !it.1.same_channel(&reading));
        }
        read
    }
}

fn begin(client: Client, cycle: u64) -> watch::Receiver<Option<Read>> {
    let (sender, receiver) = watch::channel(None);
    tokio::spawn(async move {
        tokio::select! {
            day = read(&client, cycle) => drop(sender.send(Some(day))),
            () = sender.closed() => {}
        }
    });
    receiver
}

async fn read(client: &Client, cycle: u64) -> Read {
    let schedule = client.schedule(cycle).await?;
    // Only an operator is denied the findings.
    let has_grid = !schedule.withholds_findings();
    let report = match has_grid {
        true => block_in_place(|| Report::of(&schedule)),
        false => Some(of_own_areas(client, &schedule).await?),
    };
    let Some(report) = report else {
        return Ok(Err(Lack::NoReport));
    };
    let Some(count) = report.areas.first().map(|it| it.periods.len()) else {
        return Ok(Err(Lack::NoAreas));
    };
    let start = schedule.header().start;
    let periods = Periods { start, count };
    let missed = schedule.findings().map(|it| it.missed_orders.clone());
    Ok(Ok(Arc::new(block_in_place(|| Day {
        id: schedule.id(),
        pictures: Pictures::new(periods, &report),
        totals: pictures::totals(periods, &report),
        missed_orders: missed.unwrap_or_default(),
        periods,
        report,
        has_grid,
    }))))
}

/// The registry's overview lists only the areas that this identity may read.
async fn of_own_areas(client: &Client, schedule: &Schedule) -> Result<Report, Error> {
    let own = HashSet::<_>::from_iter(client.overview().await?.areas.into_iter().map(|it| it.area));
    let parts = Vec::from_iter(schedule.parts().iter().filter(|it| own.contains(&it.area)));
    let digest = |part: &Part| match part.basis {
        Basis::Summary { digest, .. } => Some(digest),
        Basis::Fallback(_) => None,
    };
    let mut areas = Vec::new();
    for batch in parts.chunks(MAX_FETCH) {
        let digests = Vec::from_iter(batch.iter().filter_map(|it| digest(it)));
        let mut payloads = client.fetch(&digests).await?.into_iter();
        for part in batch {
            let payload = digest(part).and_then(|_| payloads.next());
            areas.push(block_in_place(|| {
                let summary = payload.map(|it| Summary::decode(&it)).transpose();
                let summary = summary.map_err(Error::invalid)?;
                Ok::<_, Error>(AreaDay::of_summary(part, summary.as_ref()))
            })?);
        }
    }
    Ok(Report {
        areas,
        congestion: Vec::new(),
        moves: Vec::new(),
        plan_overloads: Vec::new(),
    })
}
