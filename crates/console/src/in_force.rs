//! The schedule in force. An area's own status says only what the next gate would do.

use std::collections::HashMap;
use std::sync::Arc;

use ledger::Ended;
use protocol::Error;
use summary::{FallbackReason, Part, ScheduleId, Studied};
use tokio::sync::Mutex;

use crate::Console;
use crate::schedules::{alarms, studied};

pub struct InForce {
    id: ScheduleId,
    pub alarms: Vec<String>,
    pub security: Option<Studied>,
    /// Why each area on fallback is, and the MW that it holds.
    pub fallbacks: HashMap<String, (FallbackReason, f64)>,
}

/// A schedule is read once, however many pages are open.
#[derive(Default)]
pub struct Cache(Mutex<Option<Arc<InForce>>>);

impl Console {
    /// `None` if no cycle has ended, or the last was skipped.
    pub async fn in_force(&self, last: Option<&Ended>) -> Result<Option<Arc<InForce>>, Error> {
        let Some((cycle, id)) = last.and_then(|it| Some((&it.cycle, it.schedule.as_ref()?.id)))
        else {
            return Ok(None);
        };
        let mut known = self.in_force.0.lock().await;
        if known.as_ref().is_none_or(|known| known.id != id) {
            let schedule = self.client.schedule(cycle.number).await?;
            let held =
                |it: &Part| Some((it.area.clone(), (it.basis.reason()?, it.setpoints[0][0])));
            *known = Some(Arc::new(InForce {
                id,
                alarms: alarms(&schedule, last.and_then(|it| it.schedule.as_ref())),
                security: studied(&schedule),
                fallbacks: schedule.parts().iter().filter_map(held).collect(),
            }));
        }
        Ok(known.clone())
    }
}
