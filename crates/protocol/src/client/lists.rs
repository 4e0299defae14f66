//! The client's lists of the history. One with the limit of [`Span::ALL`] is whole.

use ledger::{Ended, Event, Report, Version};
use summary::ScheduleId;

use crate::calls::{ListCycles, ListEvents, ListReports, ListVersions, MAX_LISTED};
use crate::{Client, Error, Span};

impl Client {
    /// Cycles that were published or skipped.
    pub async fn cycles(&self, span: Span) -> Result<Vec<Ended>, Error> {
        let page = |span| async move {
            let schedule_id = None;
            let found = self.call(ListCycles { span, schedule_id }).await?;
            Ok((found.items, found.more))
        };
        whole(span, page, |it: &Ended| (it.cycle.number - 1, None)).await
    }

    pub async fn find_schedule(&self, id: ScheduleId) -> Result<Ended, Error> {
        let (span, schedule_id) = (Span::newest(1), Some(id));
        let mut found = self.call(ListCycles { span, schedule_id }).await?.items;
        let missing = || Error::NotFound(format!("no schedule has the ID {id}"));
        found.pop().ok_or_else(missing)
    }

    /// An area's acknowledged versions.
    pub async fn versions(&self, area: &str, span: Span) -> Result<Vec<Version>, Error> {
        let page = |span| async move {
            let area = area.to_owned();
            let found = self.call(ListVersions { span, area }).await?;
            Ok((found.items, found.more))
        };
        whole(span, page, |it: &Version| (it.cycle, Some(it.number))).await
    }

    /// The exchange's events, and with `area`, that area's among them.
    pub async fn timeline(&self, area: Option<&str>, span: Span) -> Result<Vec<Event>, Error> {
        let page = |span| async move {
            let area = area.map(str::to_owned);
            let found = self.call(ListEvents { span, area }).await?;
            Ok((found.items, found.more))
        };
        whole(span, page, |it: &Event| (it.cycle, Some(it.revision))).await
    }

    /// The results of one area, or of all that this identity may read.
    pub async fn reports(&self, area: Option<&str>, span: Span) -> Result<Vec<Report>, Error> {
        let (mut all, mut unread) = (Vec::new(), vec![span]);
        while let Some(span) = unread.pop() {
            let area = area.map(str::to_owned);
            let found = self.call(ListReports { span, area }).await?;
            if !found.more || span.limit < MAX_LISTED {
                all.extend(found.items);
                continue;
            }
            if span.last_cycle == Some(span.first_cycle) {
                return Err(Error::invalid("too many results: ask for each area's"));
            }
            // Results come in any order of cycles, so the span is split.
            let middle = found.items[found.items.len() / 2].cycle;
            let middle = span.last_cycle.map_or(middle, |last| middle.min(last - 1));
            let first_cycle = middle + 1;
            unread.push(Span {
                first_cycle,
                ..span
            });
            unread.push(Span::cycles(span.first_cycle, middle));
        }
        Ok(all)
    }
}

/// `older` gives the `last_cycle` and `before` of what precedes an item.
async fn whole<T, F: Future<Output = Result<(Vec<T>, bool), Error>>>(
    mut span: Span,
    page: impl Fn(Span) -> F,
    older: impl Fn(&T) -> (u64, Option<u64>),
) -> Result<Vec<T>, Error> {
    let mut all = Vec::new();
    loop {
        let (items, more) = page(span).await?;
        all.splice(..0, items);
        let Some(first) = all.first().filter(|_| more && span.limit == MAX_LISTED) else {
            return Ok(all);
        };
        let (last_cycle, before) = older(first);
        (span.last_cycle, span.before) = (Some(last_cycle), before);
    }
}
