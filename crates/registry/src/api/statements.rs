//! Statements, a page at a time.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Range;

use jiff::Timestamp;
use ledger::{Booking, Line, Opening, Record, Shelf, period_of};
use protocol::calls::{ReadStatement, Statement};
use protocol::{Error, Identity, Role, Span};
use summary::PERIOD;

use super::Visit;

/// A page has the periods for this many lines of the whole fleet, since all of those are searched.
const PAGE_LINES: usize = 40_000;

impl Visit<'_> {
    pub async fn read_statement(self, call: ReadStatement) -> Result<Statement, Error> {
        if call.since >= call.until {
            return Err(Error::invalid("a statement must end after it begins"));
        }
        let Identity { role, name } = &self.caller.identity;
        self.replica.catch_up().await?;
        self.check_certificate()?;
        let bounds = self.replica.peek(|ledger| {
            // An operator may ask after an area that it once ran, even if it now runs none.
            if *role != Role::Operator {
                self.check_enrolled(ledger)?;
                (call.area.iter()).try_for_each(|area| self.check_reads(ledger, area))?;
            }
            let owner = ledger.enrolment(name).map(|it| it.0.to_owned());
            let unbegun = || Error::NotFound("the exchange has not begun".into());
            let present = ledger.cycle().map(|it| (it.number, it.start));
            let present = present.ok_or_else(unbegun)?;
            Ok::<_, Error>((
                ledger.stretches(),
                ledger.confirmed_leaps().clone(),
                Vec::from_iter(ledger.voids().filter(|it| it.is_confirmed)),
                present,
                ledger.area_ids().count(),
                owner,
            ))
        });
        let (stretches, leaps, voids, present, areas, owner) = bounds?;
        let first = stretches
            .iter()
            .fold(present.1, |first, it| first.min(it.start.1));
        let [since, end] = [call.since, call.until].map(|time| {
            let span = present.1.duration_since(time.clamp(first, present.1));
            present.1 - PERIOD * (span.as_secs() / PERIOD.as_secs()) as i32
        });
        let periods = periods_between(since, end).min(PAGE_LINES.div_ceil(areas.max(1)) as u64);
        let until = since + PERIOD * periods as i32;
        let is_shown = |it: &Booking| {
            let may_read = match role {
                // Its key is its present operator's, who may not see what a seller was paid.
                Role::Area => it.area == *name && owner.as_ref() == Some(&it.operator),
                Role::Operator => it.operator == *name,
                _ => self.reads_all(),
            };
            may_read && call.area.as_ref().is_none_or(|area| *area == it.area)
        };
        // Where the exchange has gone back, a period's last cycle stands. But if that only skips what
        // was metered before, it was the clocks that went back which were wrong, unless an
        // administrator has said otherwise.
        // Each area is judged alone, so that its line is the same whoever asks.
        let mut standing = BTreeMap::<_, Line>::new();
        let is_read = |line: &Line| line.metered.is_some();
        for stretch in stretches {
            let mut read_twice = Vec::new();
            let follows_leap = leaps.contains(&(stretch.start.0 - 1));
            for later in self.lines_of(stretch, since..until, &is_shown).await? {
                let key = (later.start, later.area.clone());
                let skips_a_reading =
                    |it: &&Line| !follows_leap && later.setpoint.is_none() && is_read(it);
                match standing.get(&key).filter(skips_a_reading) {
                    Some(earlier) if is_read(&later) => read_twice.push([earlier.clone(), later]),
                    Some(_) => {}
                    None => _ = standing.insert(key, later),
                }
            }
            for skip in Vec::from_iter(read_twice.chunk_by(|a, b| a[1].cycle == b[1].cycle)) {
                for line in self.choose_among(skip).await? {
                    standing.insert((line.start, line.area.clone()), line);
                }
            }
        }
        let unless_void =
            |line: Line| match voids.iter().any(|it| it.covers(line.cycle, line.start)) {
                true => line.voided(),
                false => line,
            };
        Ok(Statement {
            since,
            until,
            lines: standing.into_values().map(unless_void).collect(),
            more: until < end,
        })
    }

    /// Each pair is a metered line, and one of a skip that covers its period again and has readings too.
    /// If the clocks never came to that period a second time, those are only late ones for the first.
    async fn choose_among(self, pairs: &[[Line; 2]]) -> Result<Vec<Line>, Error> {
        let Line { cycle, start, .. } = pairs[0][1];
        let span = Span {
            limit: u32::MAX,
            ..Span::cycles(cycle, cycle + 2)
        };
        let times = self.list(Shelf::Events, None, span, |record| match record {
            Record::Event(it) => Some(&it.at),
            _ => None,
        });
        let times = times.await?.into_iter();
        let come_again: HashSet<_> = times.filter_map(|at| period_of(at, start)).collect();
        let (mut lines, mut late) = (Vec::new(), Vec::new());
        for [earlier, later] in pairs {
            match come_again.contains(&later.start) {
                true => lines.push(later.clone()),
                false => late.push(earlier.clone()),
            }
        }
        let filed_under = late.iter().flat_map(|it| [it.cycle, cycle]);
        let cycles = BTreeSet::from_iter(filed_under.flat_map(|it| it.saturating_sub(1)..=it + 2));
        let areas = HashSet::from_iter(late.iter().map(|it| &it.area));
        let wanted = BTreeMap::from_iter(cycles.into_iter().map(|it| (it, areas.clone())));
        let rows = self.rows_of(wanted).await?;
        lines.extend(late.into_iter().map(|it| it.metered_by(&rows)));
        Ok(lines)
    }

    async fn lines_of(
        self,
        Range { start: first, end }: Range<Opening>,
        span: Range<Timestamp>,
        is_shown: impl Fn(&Booking) -> bool + Copy,
    ) -> Result<Vec<Line>, Error> {
        let span = span.start.max(first.1)..span.end.min(end.1);
        if span.is_empty() {
            return Ok(Vec::new());
        }
        let cycle = self.cycle_at(span.start, first, end).await?;
        let next = end.0.min(cycle + periods_between(span.start, span.end));
        let records = self.accounts(cycle, next - 1, is_shown).await?;
        Ok(ledger::statement(&records, span, is_shown))
    }

    /// Each cycle takes a period or more, so only skips leave anything to search.
    async fn cycle_at(
        self,
        time: Timestamp,
        first: Opening,
        present: Opening,
    ) -> Result<u64, Error> {
        let back = present.0.saturating_sub(periods_between(time, present.1));
        let mut low = back.max(first.0);
        let mut high = (first.0 + periods_between(first.1, time)).min(present.0 - 1);
        while low < high {
            let probe = low.midpoint(high) + 1;
            let span = Span::cycles(probe, probe);
            let start = self.list(Shelf::Ended, None, span, |record| match record {
                Record::Ended(it) => Some(&it.cycle.start),
                _ => None,
            });
            match start.await?.pop().is_some_and(|start| start <= time) {
                true => low = probe,
                false => high = probe - 1,
            }
        }
        Ok(low)
    }

    /// These cycles' bookings, and the means and results of the areas that are shown.
    async fn accounts(
        self,
        first: u64,
        last: u64,
        is_shown: impl Fn(&Booking) -> bool,
    ) -> Result<Vec<Record>, Error> {
        let span = Span {
            limit: u32::MAX,
            ..Span::cycles(first, last)
        };
        let mut records = self.list(Shelf::Booked, None, span, |it| Some(it)).await?;
        let mut areas = HashSet::new();
        for record in &records {
            if let Record::Booked(booked) = record {
                let shown = booked.areas.iter().filter(|it| is_shown(it));
                areas.extend(shown.map(|it| it.area.clone()));
            }
        }
        for shelf in [Shelf::Metered, Shelf::Reports] {
            let found = self.list(shelf, None, span, |record| match record {
                Record::MeteredV6(it) => areas.contains(&it.area).then_some(record),
                Record::Metered(it) => areas.contains(&it.area).then_some(record),
                Record::Moved(it) => areas.contains(&it.area).then_some(record),
                Record::Report(it) => areas.contains(&it.area).then_some(record),
                _ => None,
            });
            records.extend(found.await?);
        }
        let rows = self.rows_behind(&records).await?;
        records.extend(rows);
        Ok(records)
    }

    /// The readings of the periods that late ones have reopened.
    async fn rows_behind(self, records: &[Record]) -> Result<Vec<Record>, Error> {
        let mut wanted = BTreeMap::<u64, HashSet<&String>>::new();
        for record in records {
            if let Record::Metered(it) = record {
                for cycle in it.rests_on().into_iter().flatten() {
                    wanted.entry(cycle).or_default().insert(&it.area);
                }
            }
        }
        self.rows_of(wanted).await
    }

    /// By cycle, the readings of these areas.
    async fn rows_of(self, wanted: BTreeMap<u64, HashSet<&String>>) -> Result<Vec<Record>, Error> {
        let cycles = Vec::from_iter(wanted.keys().copied());
        let runs = cycles.chunk_by(|a, b| a + 1 == *b);
        let runs = Vec::from_iter(runs.map(|it| it[0]..=it[it.len() - 1]));
        let span = Span {
            limit: u32::MAX,
            ..Span::cycles(0, u64::MAX)
        };
        let found = self.list_among(Shelf::Rows, runs, span, |record| match record {
            Record::Rows(it) => wanted.get(&it.cycle)?.contains(&it.area).then_some(record),
            _ => None,
        });
        found.await
    }
}

fn periods_between(start: Timestamp, end: Timestamp) -> u64 {
    (end.duration_since(start).as_secs() / PERIOD.as_secs()) as u64
}
