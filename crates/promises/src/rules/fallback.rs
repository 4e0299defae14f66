//! Promise 3: an area whose summary is missing or stale at the gate gets its fallback.
//!
//! A registry that put everyone on fallback would keep that promise, so the converse is checked
//! too: an area whose summary was surely current is not on fallback.

use crate::timeline::{Submission, Timeline, Window};
use crate::{Entry, Op, Schedule};

/// How the reason begins when a scheduler has dropped a summary.
const DROPPED: &str = "the scheduler ";
/// The same for an area that has gone unheard.
const SILENT: &str = "no replica ";
const MINUTE_NS: u64 = 60_000_000_000;

pub fn check(timeline: &Timeline) -> Vec<String> {
    let faults = timeline.entries().filter_map(|(schedule, area, entry)| {
        let fault = match entry.version {
            Some(_) => stale(timeline, schedule, area, timeline.named(area, entry)?),
            None => malformed(entry).or_else(|| needless(timeline, schedule, area, entry)),
        }?;
        Some(format!("cycle {}: {area} {fault}", schedule.cycle))
    });
    faults.collect()
}

fn stale(
    timeline: &Timeline,
    schedule: &Schedule,
    area: &str,
    named: Submission,
) -> Option<String> {
    let gate = timeline.gate(schedule);
    let intervened = |write: Window| named.window.precedes(write) && write.precedes(gate);
    let mut withdrawals = timeline.withdrawals(area).iter();
    let cause = if named.cycle != schedule.cycle {
        format!("is for cycle {}", named.cycle)
    } else if withdrawals.any(|it| intervened(it.window) && it.may_spare != Some(named.digest)) {
        "was withdrawn before the gate".into()
    } else {
        // A switch to the feeder that a tie already has changes nothing, so it doesn't count.
        let (tie, _) = named.ties.iter().find(|(tie, assumed)| {
            let mut switches = timeline.switches(tie).iter();
            switches.any(|switch| switch.feeder != *assumed && intervened(switch.window))
        })?;
        format!("went stale when {tie} switched before the gate")
    };
    Some(format!("is under version {}, which {cause}", named.version))
}

fn malformed(entry: &Entry) -> Option<String> {
    let holds = entry.setpoints.first().is_some_and(|first| {
        first.len() == 2 && entry.setpoints.iter().all(|point| point == first)
    });
    if !holds {
        return Some("is on a fallback that doesn't hold one exchange".into());
    }
    let unexplained = entry.reason.is_none();
    unexplained.then(|| "is on fallback with no reason given".into())
}

/// Whether it was sent after an `absurd` event for its area, and before the drill next healed.
fn may_be_absurd(timeline: &Timeline, area: &str, summary: Submission) -> bool {
    let (mut began_ns, mut healed_ns) = (None, None);
    for call in &timeline.record.calls {
        let Op::Event {
            event,
            target,
            value,
        } = &call.op
        else {
            continue;
        };
        let heals = event == "heal" || value.as_ref().is_some_and(|it| it == "healed");
        if heals && summary.window.begins_after(call.answered_ns) {
            healed_ns = healed_ns.max(Some(call.sent_ns));
        } else if event == "absurd"
            && target.as_deref() == Some(area)
            && summary.window.begins_after(call.sent_ns)
        {
            began_ns = began_ns.max(Some(call.sent_ns));
        }
    }
    began_ns > healed_ns
}

fn needless<'a>(
    timeline: &Timeline<'a>,
    schedule: &'a Schedule,
    area: &'a str,
    entry: &Entry,
) -> Option<String> {
    let saved = timeline.saved(area);
    let last = saved.filter(|saved| saved.cycle == schedule.cycle).last()?;
    // A scheduler may drop a summary that it can't use, but a real one is usable wherever it is supplied.
    let is_dropped = (entry.reason.as_ref()).is_some_and(|it| it.starts_with(DROPPED));
    let is_unsupplied = entry.supply.is_some_and(|it| {
        let [low, high] = it.proved_for_pu;
        it.voltage_pu < low || it.voltage_pu > high
    });
    if is_dropped && (is_unsupplied || may_be_absurd(timeline, area, last)) {
        return None;
    }
    let published = timeline.publication(schedule);
    let is_recent = |end: Window| {
        !end.later_by(MINUTE_NS / 2)
            .precedes(timeline.gate(schedule))
    };
    // Half of the minute may be heartbeats whose replicas failed before they could pass them on.
    if (entry.reason.as_ref()).is_some_and(|it| it.starts_with(SILENT))
        && last.window.longest_until_ns(published) >= MINUTE_NS
        && timeline.longest_unheard_ns(area, [last.window, published], is_recent) >= MINUTE_NS / 2
    {
        return None;
    }
    let switches = last.ties.keys().flat_map(|tie| timeline.switches(tie));
    let withdrawals = timeline
        .withdrawals(area)
        .iter()
        .filter(|it| !it.must_spare(last));
    let excused = (switches.map(|switch| switch.window))
        .chain(withdrawals.map(|it| it.window))
        .any(|write| write.may_fall_between(last.window, published));
    (last.window.precedes(timeline.gate(schedule)) && !excused).then(|| {
        format!(
            "is on fallback although version {} was current",
            last.version
        )
    })
}
