//! The exchange's notable events. They lie among every area's, so an ended cycle is searched once.

use std::collections::BTreeMap;

use ledger::{AreaStatus, Event, EventKind};
use protocol::{Client, Error, Span};

const CYCLES_KEPT: u64 = 64;
/// Few enough that catching up stays within a viewer's allowance.
const CYCLES_A_LOOK: u64 = 4;

/// Upkeep that needs nobody, and would push out what does. Old logs fix each event's kind.
const ROUTINE: [&str; 4] = [
    "an order changed nothing",
    " delivered version ",
    " is in the stores",
    " renewed until ",
];

/// By cycle.
#[derive(Default)]
pub struct Notable {
    ended: BTreeMap<u64, Vec<Event>>,
    open: Vec<Event>,
}

impl Notable {
    /// Reads the present cycle, and the newest few that are still unread.
    pub async fn refresh(&mut self, client: &Client, cycle: u64) -> Result<(), Error> {
        let kept = cycle.saturating_sub(CYCLES_KEPT)..cycle;
        self.ended.retain(|number, _| kept.contains(number));
        if let Some(last) = kept.rev().find(|it| !self.ended.contains_key(it)) {
            let first = last.saturating_sub(CYCLES_A_LOOK - 1);
            let unread = (first..=last)
                .rev()
                .take_while(|it| !self.ended.contains_key(it));
            let first = unread.last().unwrap_or(last);
            let events = read(client, first, last).await?;
            for number in first..=last {
                let own = events.iter().filter(|it| it.cycle == number);
                self.ended.insert(number, own.cloned().collect());
            }
            self.open.retain(|it| !self.ended.contains_key(&it.cycle));
        }
        self.open = read(client, cycle, cycle).await?;
        Ok(())
    }

    /// Those that concern the `reader`. Of revocations, an operator's are only its own and its `areas`'.
    pub fn newest_first(&self, reader: &str, areas: &[AreaStatus]) -> impl Iterator<Item = &Event> {
        let concerns = move |event: &&Event| {
            let mut areas = areas.iter().map(|it| format!("area:{}", it.area));
            event.kind != EventKind::Revoked
                || !reader.starts_with("operator:")
                || revokes(event, reader)
                || areas.any(|it| revokes(event, &it))
        };
        (self.ended.values().flatten().chain(&self.open).rev()).filter(concerns)
    }
}

/// Every revocation by `admin revoke` or a sale has one event that begins so.
fn revokes(event: &Event, identity: &str) -> bool {
    (event.detail).starts_with(&format!("every certificate of {identity} from before "))
}

async fn read(client: &Client, first: u64, last: u64) -> Result<Vec<Event>, Error> {
    use EventKind::{Delayed, Refrozen, Revoked, Skipped, Upkeep};
    let mut events = client.timeline(None, Span::cycles(first, last)).await?;
    events.retain(|it| matches!(it.kind, Delayed | Refrozen | Skipped | Revoked | Upkeep));
    events.retain(|it| it.kind != Upkeep || !ROUTINE.iter().any(|text| it.detail.contains(text)));
    Ok(events)
}
