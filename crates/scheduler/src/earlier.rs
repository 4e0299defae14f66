//! What the last published schedule leaves for the next: where each generator stands, and what its
//! study of outages learnt. It comes from the registry, so it is the same whoever published.

use std::sync::Arc;

use anyhow::Context;
use grid::PERIOD;
use ledger::{Cycle, Published};
use optimiser::Transmission;
use protocol::{Client, Span};
use serde::{Deserialize, Serialize};
use summary::{Schedule, ScheduleId};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use crate::alarms::{Alarm, Alarms, some_of};
use crate::deliveries::Deliveries;
use crate::inputs::Origin;
use crate::{Inputs, listings};

const TOPIC: &str = "ramps";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Earlier {
    /// In the period before the cycle, by row of the present case.
    pub outputs_mw: Vec<Option<f64>>,
    pub carried: Option<(Vec<u8>, usize)>,
}

impl Earlier {
    /// `then` is what the schedule was made from, if that is known. `None` if it doesn't hold its outputs.
    pub fn new(
        schedule: &Schedule,
        then: Option<&Inputs>,
        now: &Inputs,
        cycle: &Cycle,
    ) -> Option<Self> {
        let listed = listings::decode(schedule.grid_or_extract()?).ok()?;
        let later = cycle
            .start
            .duration_since(schedule.header().start)
            .div_duration_f64(PERIOD) as usize;
        let told = Vec::from_iter(listed.outputs_mw().map(|(bus, outputs)| {
            (
                bus,
                later
                    .checked_sub(1)
                    .and_then(|period| outputs.get(period).copied()),
            )
        }));
        let (case, is_covered) = (now.grid.case(), told.iter().any(|it| it.1.is_some()));
        let origins = then.map(|then| now.origins(then, cycle.start));
        let outputs = case.generators.iter().enumerate().map(|(row, generator)| {
            match origins.as_ref().map(|it| it[row]) {
                Some(Origin::Row(old)) => told.get(old)?.1,
                Some(Origin::New) => is_covered.then_some(generator.p_min.max(0.0)),
                Some(Origin::Unknown) => None,
                None => {
                    told.get(row)
                        .filter(|it| it.0 == case.buses[generator.bus].id)?
                        .1
                }
            }
        });
        Some(Self {
            outputs_mw: outputs.collect(),
            carried: Some((listed.security.carried, later)),
        })
    }
}

/// The last schedule that may cover the period before this cycle.
pub async fn last_published(
    client: &Client,
    cycle: &Cycle,
) -> anyhow::Result<Option<(u64, Published)>> {
    // One at a time, since the cycles before it may be in a store that is down.
    for number in (cycle.number.saturating_sub(cycle.periods.into()).max(1)..cycle.number).rev() {
        let ended = client.cycles(Span::cycles(number, number)).await?.pop();
        if let Some(published) = ended.and_then(|it| it.schedule) {
            return Ok(Some((number, published)));
        }
    }
    Ok(None)
}

/// Reads it once for each cycle and case.
pub struct Recall {
    client: Client,
    deliveries: Arc<Deliveries>,
    alarms: Alarms,
    known: Mutex<Option<Known>>,
}

struct Known {
    between: (ScheduleId, jiff::Timestamp),
    grid: Arc<Transmission>,
    listings: Vec<(usize, String)>,
    earlier: Earlier,
}

impl Recall {
    pub fn new(client: Client, deliveries: Arc<Deliveries>, alarms: Alarms) -> Self {
        let known = Mutex::default();
        Self {
            client,
            deliveries,
            alarms,
            known,
        }
    }

    pub async fn before(&self, cycle: &Cycle, inputs: &Arc<Inputs>) -> anyhow::Result<Earlier> {
        let last = match inputs.looks_back() {
            true => last_published(&self.client, cycle).await?,
            false => None,
        };
        let Some((number, published)) = last else {
            self.alarms.clear(TOPIC);
            return Ok(Earlier::default());
        };
        let (between, mut known) = ((published.id, cycle.start), self.known.lock().await);
        let listings = inputs.listings();
        if let Some(it) = known
            .as_ref()
            .filter(|it| it.between == between && Arc::ptr_eq(&it.grid, &inputs.grid))
            .filter(|it| it.listings == listings)
        {
            return Ok(it.earlier.clone());
        }
        let found = self.read(number, published.inputs, cycle, inputs).await;
        let found = match found {
            Err(error)
                if matches!(
                    error.downcast_ref(),
                    Some(protocol::Error::NotFound(_) | protocol::Error::Invalid(_))
                ) =>
            {
                None
            }
            other => other.context("can't read the last schedule")?,
        };
        self.alarms.clear(TOPIC);
        if found.is_none() && inputs.has_ramps() {
            let text = format!(
                "the registry doesn't have the generators' outputs of cycle {number}, so only metered ones ramp into cycle {}",
                cycle.number
            );
            self.alarms.raise(Alarm::notice(TOPIC, text));
        }
        let ramps = found
            .iter()
            .flat_map(|it| inputs.rules(cycle.start, it).ramps);
        let free = ramps.filter(|it| it.before_mw.is_none());
        let rows = Vec::from_iter(free.map(|it| (it.generator + 1).to_string()));
        let is_covered = found
            .iter()
            .any(|it| it.outputs_mw.iter().any(Option::is_some));
        if let Some(rows) = some_of(rows.iter()).filter(|_| is_covered) {
            let text = format!(
                "generators {rows} can't be found in the schedule of cycle {number}, so they ramp into cycle {} only if they are metered",
                cycle.number
            );
            self.alarms.raise(Alarm::notice(TOPIC, text));
        }
        let (grid, earlier) = (inputs.grid.clone(), found.unwrap_or_default());
        Ok(known
            .insert(Known {
                between,
                grid,
                listings,
                earlier,
            })
            .earlier
            .clone())
    }

    async fn read(
        &self,
        number: u64,
        version: Option<u64>,
        cycle: &Cycle,
        now: &Arc<Inputs>,
    ) -> anyhow::Result<Option<Earlier>> {
        let schedule = self.client.schedule(number).await?;
        let then = match version {
            Some(version) => self.deliveries.at(version).await?.inputs().ok(),
            None => None,
        };
        let (cycle, now) = (cycle.clone(), now.clone());
        Ok(spawn_blocking(move || Earlier::new(&schedule, then.as_deref(), &now, &cycle)).await?)
    }
}
