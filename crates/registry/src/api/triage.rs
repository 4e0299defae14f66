//! Sorts calls by what they may cost, so that none takes the room or the threads of a more urgent kind.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use prometheus_client::registry::Registry;
use protocol::calls::{
    Fetch, ListCycles, ListEvents, ListReports, ListVersions, MAX_FETCH, Message, Method,
    ReadInputs, ReadSetpoints, Receive,
};
use protocol::{Caller, Error, Held, Identity, MOST_UNREAD_BYTES, Role, RoomFor, Span, TurnFor};
use summary::MAX_SUMMARY_BYTES;

use super::Service;
use super::budget::{Account, Budget};
use super::lane::Lane;

// The parts of a replica's budget.
const UPLOADS_BYTES: usize = 384 << 20;
const UNREAD_BYTES: usize = 256 << 20;
const SEARCHES_BYTES: usize = 256 << 20;
const LOOKUPS_BYTES: usize = 128 << 20;

// For each operator.
const SEARCHES_AT_ONCE: usize = 4;
const LOOKUPS_AT_ONCE: usize = 32;

// What a read is taken to need until its reply is made.
const SEARCH_BYTES: usize = 8 << 20;
const LOOKUP_BYTES: usize = 2 << 20;

/// A list that reaches no further back from its last cycle is a look-up. Areas make those for results.
const LOOKUP_CYCLES: u64 = 4;
/// The schedules of so many past cycles are usually decoded already.
const RECENT_CYCLES: u64 = 2;
/// A smaller reply to a poll is bounded well enough by the limit of calls at once.
const SMALL_REPLY_BYTES: usize = 16 << 10;
/// Short, since a gate may be near and another replica may have room.
const UPLOAD_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// Hundreds are in the queue by then, so an earlier try would gain nothing.
const QUEUE_AGAIN_AFTER: Duration = Duration::from_secs(1);
const MOST_CORES: usize = 4;

pub struct Triage {
    uploads: Arc<Budget>,
    /// The first bytes of the summaries that wait for their turns.
    unread: Arc<Budget>,
    searches: Lane,
    lookups: Lane,
}

enum Kind {
    /// The gate's own work, and any other write.
    Urgent,
    /// It waits for a change, so its reply can be counted only then.
    Poll,
    Lookup,
    /// With the memory that it is taken to need.
    Search(usize),
}

impl Triage {
    pub fn new() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let cores = (cores / 4).clamp(1, MOST_CORES);
        Self {
            uploads: Budget::new(UPLOADS_BYTES),
            unread: Budget::new(UNREAD_BYTES),
            searches: Lane::new("searches", SEARCHES_BYTES, SEARCHES_AT_ONCE, cores),
            lookups: Lane::new("lookups", LOOKUPS_BYTES, LOOKUPS_AT_ONCE, cores),
        }
    }
}

impl Service {
    pub fn register_metrics(&self, registry: &mut Registry) {
        let triage = &self.triage;
        let uploads = registry.sub_registry_with_prefix("uploads");
        triage.uploads.register(uploads);
        self.replica.spreader.register(uploads);
        (triage.unread).register(uploads.sub_registry_with_prefix("waiting"));
        triage.searches.register(registry);
        triage.lookups.register(registry);
    }

    /// A summary stays with its sender until its operator's turn.
    pub(super) fn turn_to_upload(&self, caller: &Caller, method: Method) -> Option<TurnFor> {
        if method != Method::Submit {
            return None;
        }
        let (spreader, account) = (self.replica.spreader.clone(), self.account(caller));
        let unread = self.triage.unread.clone();
        Some(Box::new(move |bytes| {
            Box::pin(async move {
                let Some(_place) = unread.take(&account, bytes.min(MOST_UNREAD_BYTES)) else {
                    unread.refused.inc();
                    return Err(Error::busy("summaries in its queue", QUEUE_AGAIN_AFTER));
                };
                Ok(Box::new(spreader.turn_to_upload(&account.party.name, bytes).await) as Held)
            })
        }))
    }

    /// The room for an area's large request, which it must have before that is read.
    pub(super) fn room_to_upload(&self, caller: &Caller, method: Method) -> Option<RoomFor> {
        if !matches!(
            method,
            Method::Submit | Method::Declare | Method::AddReadings
        ) {
            return None;
        }
        let (budget, account) = (self.triage.uploads.clone(), self.account(caller));
        Some(Box::new(move |bytes| match budget.take(&account, bytes) {
            Some(share) => Ok(Box::new(share.in_transfer())),
            None => {
                budget.refused.inc();
                Err(Error::busy("uploads", UPLOAD_AGAIN_AFTER))
            }
        }))
    }

    pub(super) async fn answer_in_turn(
        &self,
        caller: &Caller,
        method: Method,
        body: Bytes,
    ) -> Result<(Bytes, Option<Held>), Error> {
        let (lane, estimate) = match self.kind(caller.identity.role, method, body.clone())? {
            Kind::Urgent => return Ok((self.visit(caller).route(method, body).await?, None)),
            Kind::Poll => {
                let reply = self.visit(caller).route(method, body).await?;
                if reply.len() <= SMALL_REPLY_BYTES {
                    return Ok((reply, None));
                }
                let share = (self.triage.lookups).room_for(&self.account(caller), &reply)?;
                return Ok((reply, Some(Box::new(share))));
            }
            Kind::Lookup => (&self.triage.lookups, LOOKUP_BYTES),
            Kind::Search(bytes) => (&self.triage.searches, bytes),
        };
        let (service, account, caller) = (self.clone(), self.account(caller), caller.clone());
        let read = async move { service.visit(&caller).route(method, body).await };
        let (reply, held) = lane.answer(&account, estimate, read).await?;
        Ok((reply, Some(held)))
    }

    fn kind(&self, role: Role, method: Method, body: Bytes) -> Result<Kind, Error> {
        let present = || (self.replica).peek(|it| it.cycle().map_or(0, |it| it.number));
        let of_list = |span: Span| {
            let last = present().min(span.last_cycle.unwrap_or(u64::MAX));
            match last.saturating_sub(span.first_cycle) <= LOOKUP_CYCLES {
                true => Kind::Lookup,
                false => Kind::Search(SEARCH_BYTES),
            }
        };
        let of_part = |cycle: u64| match present().saturating_sub(cycle) <= RECENT_CYCLES {
            true => Kind::Urgent,
            false => Kind::Lookup,
        };
        let kind = match method {
            Method::ListCycles => of_list(ListCycles::decode(body)?.span),
            Method::ListVersions => of_list(ListVersions::decode(body)?.span),
            Method::ListReports => of_list(ListReports::decode(body)?.span),
            Method::ListEvents => of_list(ListEvents::decode(body)?.span),
            Method::ReadStatement => Kind::Search(SEARCH_BYTES),
            _ if role == Role::Scheduler => Kind::Urgent,
            Method::Fetch => {
                let count = Fetch::decode(body)?.digests.len().min(MAX_FETCH);
                Kind::Search(SEARCH_BYTES.max(count * MAX_SUMMARY_BYTES))
            }
            Method::ReadSchedule => Kind::Search(SEARCH_BYTES),
            Method::ReadFrozen => Kind::Lookup,
            Method::Receive => of_part(Receive::decode(body)?.cycle),
            Method::ReadSetpoints => of_part(ReadSetpoints::decode(body)?.cycle),
            Method::ReadInputs => match ReadInputs::decode(body)?.version {
                Some(_) => Kind::Lookup,
                None => Kind::Poll,
            },
            Method::WatchFleet => Kind::Poll,
            _ => Kind::Urgent,
        };
        Ok(match kind {
            Kind::Lookup if role == Role::Scheduler => Kind::Urgent,
            kind => kind,
        })
    }

    pub(super) fn account(&self, caller: &Caller) -> Account {
        let (line, caller) = (caller.line.clone(), caller.identity.clone());
        let operator = self.replica.peek(|ledger| {
            let enrolment = ledger.enrolment(&caller.name);
            let (operator, _) = enrolment.filter(|_| caller.role == Role::Area)?;
            Some(Identity::new(Role::Operator, operator))
        });
        let party = operator.unwrap_or_else(|| caller.clone());
        Account {
            party,
            caller,
            line,
        }
    }
}
