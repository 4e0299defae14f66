//! Lists of the history.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ledger::{Record, Shelf};
use protocol::calls::{
    Cycles, Events, ListCycles, ListEvents, ListReports, ListVersions, MAX_LISTED, Reports,
    Versions,
};
use protocol::{Error, Span};

use super::Visit;
use super::limits::Use;

const CHARGE_EVERY: usize = 1000;

/// The only areas whose versions or results are wanted.
type Only<'a> = Option<&'a [String]>;

impl Visit<'_> {
    pub async fn list_cycles(self, call: ListCycles) -> Result<Cycles, Error> {
        let mut cycles = self.find_cycles(call).await?;
        self.withhold_from_cycles(&mut cycles.items);
        Ok(cycles)
    }

    async fn find_cycles(self, call: ListCycles) -> Result<Cycles, Error> {
        self.check_in().await?;
        let Some(wanted) = call.schedule_id else {
            let page = self.page(Shelf::Ended, None, call.span, |record| match record {
                Record::Ended(ended) => Some(ended),
                _ => None,
            });
            return page.await.map(|(items, more)| Cycles { items, more });
        };
        check_limit(call.span)?;
        // Only one cycle has it, so the search can stop there.
        let (span, more) = (
            Span {
                limit: 1,
                ..call.span
            },
            false,
        );
        let machine = &self.replica.node.machine;
        let cycles = machine.applied().state.archive.schedules.cycles_of(wanted);
        let items = self.list_among(Shelf::Ended, cycles, span, |record| match record {
            Record::Ended(ended) if ended.schedule.as_ref()?.id == wanted => Some(ended),
            _ => None,
        });
        items.await.map(|items| Cycles { items, more })
    }

    pub async fn list_versions(self, call: ListVersions) -> Result<Versions, Error> {
        self.read(|it| self.check_reads(it, &call.area)).await?;
        let only = Some(std::slice::from_ref(&call.area));
        let span = self.narrow(Shelf::Versions, only, call.span, |record| match record {
            Record::Version { area, version } if *area == call.area => Some(&version.number),
            _ => None,
        });
        let page = self.page(Shelf::Versions, only, span.await?, |record| match record {
            Record::Version { area, version } if *area == call.area => {
                call.span.admits(version.number).then_some(version)
            }
            _ => None,
        });
        page.await.map(|(items, more)| Versions { items, more })
    }

    pub async fn list_reports(self, call: ListReports) -> Result<Reports, Error> {
        let areas = self.read(|ledger| match call.area {
            Some(area) => self.check_reads(ledger, &area).map(|()| vec![area]),
            None => {
                let readable = ledger.area_ids().filter(|id| self.may_read(ledger, id));
                Ok(readable.cloned().collect())
            }
        });
        let areas = areas.await?;
        let page = self.page(
            Shelf::Reports,
            Some(&areas),
            call.span,
            |record| match record {
                Record::Report(report) if areas.binary_search(&report.area).is_ok() => Some(report),
                _ => None,
            },
        );
        page.await.map(|(items, more)| Reports { items, more })
    }

    pub async fn list_events(self, call: ListEvents) -> Result<Events, Error> {
        let area = call.area.as_ref();
        self.read(|ledger| area.map_or(Ok(()), |area| self.check_reads(ledger, area)))
            .await?;
        let span = self.narrow(Shelf::Events, None, call.span, |record| match record {
            Record::Event(event) => Some(&event.revision),
            _ => None,
        });
        let page = self.page(Shelf::Events, None, span.await?, |record| match record {
            Record::Event(event) if event.area.is_none() || event.area == call.area => {
                call.span.admits(event.revision).then_some(event)
            }
            _ => None,
        });
        let (mut items, more) = page.await?;
        self.withhold_from_events(&mut items);
        Ok(Events { items, more })
    }

    /// Leaves out the later cycles, whose numbers are all too high for [`Span::before`]. Numbers rise
    /// with cycles, so it steps back by doubling strides, and then bisects.
    pub async fn narrow(
        self,
        shelf: Shelf,
        only: Only<'_>,
        span: Span,
        number: impl Fn(&Record) -> Option<&u64>,
    ) -> Result<Span, Error> {
        if span.before.is_none() {
            return Ok(span);
        }
        let until = |last, limit| Span {
            last_cycle: Some(last),
            limit,
            ..span
        };
        let present = self.replica.peek(|it| it.cycle().map_or(0, |it| it.number));
        let (mut low, mut high, mut stride) = (
            span.first_cycle,
            present.min(span.last_cycle.unwrap_or(present)),
            1,
        );
        while low < high {
            let probe = high.saturating_sub(stride).max(low.midpoint(high));
            let newest = self
                .list(shelf, only, until(probe, 1), &number)
                .await?
                .pop();
            match newest.is_some_and(|it| !span.admits(it)) {
                true => (high, stride) = (probe, 2 * stride),
                false => low = probe + 1,
            }
        }
        Ok(until(high, span.limit))
    }

    /// A list, and whether it leaves out older matches.
    async fn page<T: Clone>(
        self,
        shelf: Shelf,
        only: Only<'_>,
        span: Span,
        pick: impl Fn(&Record) -> Option<&T>,
    ) -> Result<(Vec<T>, bool), Error> {
        check_limit(span)?;
        let limit = span.limit + 1;
        let mut items = self.list(shelf, only, Span { limit, ..span }, pick).await?;
        let more = items.len() == limit as usize;
        items.drain(..usize::from(more));
        Ok((items, more))
    }

    /// What `pick` finds in the newest records of a shelf.
    pub async fn list<T: Clone>(
        self,
        shelf: Shelf,
        only: Only<'_>,
        span: Span,
        pick: impl Fn(&Record) -> Option<&T>,
    ) -> Result<Vec<T>, Error> {
        let machine = &self.replica.node.machine;
        let own = |areas| {
            machine
                .applied()
                .state
                .archive
                .index
                .cycles_of(shelf, areas)
        };
        let cycles = only.map_or(vec![0..=u64::MAX], own);
        self.list_among(shelf, cycles, span, pick).await
    }

    /// The same, where only these cycles can have any.
    pub async fn list_among<T: Clone>(
        self,
        shelf: Shelf,
        cycles: Vec<RangeInclusive<u64>>,
        span: Span,
        pick: impl Fn(&Record) -> Option<&T>,
    ) -> Result<Vec<T>, Error> {
        let (first, last) = (span.first_cycle, span.last_cycle.unwrap_or(u64::MAX));
        let cycles = cycles.into_iter();
        let cycles = cycles.map(|it| first.max(*it.start())..=last.min(*it.end()));
        let cycles = Vec::from_iter(cycles.filter(|it| !it.is_empty()));
        // Charged as it goes, since the caller may abandon a search of years.
        let searched = AtomicUsize::new(1);
        let wanted = |record: &Record| {
            if searched.fetch_add(1, Relaxed).is_multiple_of(CHARGE_EVERY) {
                self.charge(Use::RecordsSearched(CHARGE_EVERY));
            }
            pick(record).is_some()
        };
        let records = self
            .replica
            .history(shelf, &cycles, span.limit as usize, wanted);
        Ok(records.await?.iter().filter_map(&pick).cloned().collect())
    }
}

fn check_limit(span: Span) -> Result<(), Error> {
    let wrong = || Error::Invalid(format!("limit must be 1 to {MAX_LISTED}"));
    ((1..=MAX_LISTED).contains(&span.limit).then_some(())).ok_or_else(wrong)
}
