//! Works out, from the calls alone, when each write can have taken effect.

use std::collections::BTreeMap;

use crate::{Call, Entry, Op, Outcome, Record, Schedule};

/// The span in which a write took effect, if it did.
#[derive(Clone, Copy, Debug)]
pub struct Window {
    earliest_ns: u64,
    /// `u64::MAX` if it was never acknowledged.
    latest_ns: u64,
}

impl Window {
    /// For a write that no call accounts for. Another rule reports that, so it accuses nobody.
    const ANY_TIME: Self = Self {
        earliest_ns: 0,
        latest_ns: u64::MAX,
    };

    /// None for a refused call, which had no effect.
    pub fn of(call: &Call) -> Option<Self> {
        let latest_ns = match call.outcome {
            Outcome::Ok => call.answered_ns,
            Outcome::Unknown => u64::MAX,
            Outcome::Refused => return None,
        };
        Some(Self {
            earliest_ns: call.sent_ns,
            latest_ns,
        })
    }

    /// A repeated write takes effect once: after its first attempt, and by its first acknowledgement.
    fn repeat(&mut self, again: Self) {
        self.earliest_ns = self.earliest_ns.min(again.earliest_ns);
        self.latest_ns = self.latest_ns.min(again.latest_ns);
    }

    pub fn acknowledged(self) -> bool {
        self.latest_ns != u64::MAX
    }

    pub fn begins_after(self, at_ns: u64) -> bool {
        self.earliest_ns >= at_ns
    }

    pub fn later_by(self, ns: u64) -> Self {
        Self {
            earliest_ns: self.earliest_ns.saturating_add(ns),
            latest_ns: self.latest_ns.saturating_add(ns),
        }
    }

    /// The longest time that can have passed from this write to the other.
    pub fn longest_until_ns(self, other: Self) -> u64 {
        other.latest_ns.saturating_sub(self.earliest_ns)
    }

    /// Whether this write surely took effect, and before the other could.
    pub fn precedes(self, other: Self) -> bool {
        self.latest_ns < other.earliest_ns
    }

    /// Whether any order puts this write after `first` and before `last`.
    pub fn may_fall_between(self, first: Self, last: Self) -> bool {
        !self.precedes(first) && !last.precedes(self)
    }
}

/// All the calls that submitted one version with the same bytes.
#[derive(Clone, Copy)]
pub struct Submission<'a> {
    pub version: u64,
    pub cycle: u64,
    pub digest: &'a str,
    pub ties: &'a BTreeMap<String, String>,
    pub window: Window,
}

/// A withdrawal, or a start.
pub struct Withdrawal<'a> {
    pub window: Window,
    /// The digest of a summary that it may have left current.
    pub may_spare: Option<&'a str>,
    /// Whether it surely had its predecessor's token.
    is_handover: bool,
}

impl Withdrawal<'_> {
    pub fn must_spare(&self, summary: Submission) -> bool {
        self.is_handover && self.may_spare == Some(summary.digest)
    }
}

pub struct Switch<'a> {
    pub feeder: &'a str,
    pub window: Window,
}

/// The writes that were not refused, grouped by what they write.
pub struct Timeline<'a> {
    pub record: &'a Record,
    /// By area, version and digest.
    pub submissions: BTreeMap<(&'a str, u64, &'a str), Submission<'a>>,
    /// By cycle and schedule ID.
    pub publications: BTreeMap<(u64, &'a str), Window>,
    /// By area and mark.
    starts: BTreeMap<(&'a str, &'a str), Window>,
    withdrawals: BTreeMap<&'a str, Vec<Withdrawal<'a>>>,
    heartbeats: BTreeMap<&'a str, Vec<Window>>,
    switches: BTreeMap<&'a str, Vec<Switch<'a>>>,
    gates: BTreeMap<u64, Window>,
}

impl<'a> Timeline<'a> {
    pub fn new(record: &'a Record) -> Self {
        let mut timeline = Self {
            record,
            submissions: BTreeMap::new(),
            publications: BTreeMap::new(),
            starts: BTreeMap::new(),
            withdrawals: BTreeMap::new(),
            heartbeats: BTreeMap::new(),
            switches: BTreeMap::new(),
            gates: BTreeMap::new(),
        };
        let writes = (record.calls.iter()).filter_map(|call| Some((&call.op, Window::of(call)?)));
        for (op, window) in writes.clone() {
            if let Op::Withdraw {
                area,
                start: Some(mark),
                ..
            } = op
            {
                let slot = timeline.starts.entry((area, mark));
                slot.or_insert(window).repeat(window);
            }
        }
        writes.for_each(|(op, window)| timeline.add(op, window));
        timeline
    }

    fn add(&mut self, op: &'a Op, window: Window) {
        match op {
            Op::Submit {
                area,
                version,
                cycle,
                digest,
                ties,
            } => {
                let first = Submission {
                    version: *version,
                    cycle: *cycle,
                    digest,
                    ties,
                    window,
                };
                let slot = self.submissions.entry((area, *version, digest));
                slot.or_insert(first).window.repeat(window);
            }
            Op::Withdraw {
                area,
                keeps,
                succeeds,
                ..
            } => {
                let marks = succeeds.iter().flatten();
                let before =
                    Vec::from_iter(marks.filter_map(|it| self.starts.get(&(&**area, &**it))));
                let withdrawal = Withdrawal {
                    window,
                    may_spare: keeps
                        .as_deref()
                        .filter(|_| succeeds.is_none() || !before.is_empty()),
                    is_handover: before.iter().any(|it| it.acknowledged()),
                };
                self.withdrawals.entry(area).or_default().push(withdrawal);
            }
            Op::Switch { tie, feeder } => {
                let switches = self.switches.entry(tie).or_default();
                switches.push(Switch { feeder, window });
            }
            Op::Close { cycle } => self.gates.entry(*cycle).or_insert(window).repeat(window),
            Op::Publish {
                cycle, schedule_id, ..
            } => {
                let slot = self.publications.entry((*cycle, schedule_id));
                slot.or_insert(window).repeat(window);
            }
            Op::Heartbeat { area } => self.heartbeats.entry(area).or_default().push(window),
            Op::Deliver { .. } | Op::Receive { .. } | Op::Report { .. } | Op::Event { .. } => {}
        }
    }

    /// The area's versions that the registry still holds and a call accounts for.
    pub fn saved(&self, area: &'a str) -> impl Iterator<Item = Submission<'a>> {
        let versions = self.record.end.versions.get(area).into_iter().flatten();
        versions.filter_map(move |(version, digest)| {
            self.submissions.get(&(area, *version, digest)).copied()
        })
    }

    /// The saved version that a schedule names for an area.
    pub fn named(&self, area: &'a str, entry: &Entry) -> Option<Submission<'a>> {
        let version = entry.version?;
        self.saved(area).find(|saved| saved.version == version)
    }

    pub fn withdrawals(&self, area: &str) -> &[Withdrawal<'a>] {
        self.withdrawals.get(area).map_or(&[], Vec::as_slice)
    }

    /// The longest time between two writes in which no heartbeat of the area surely arrived.
    /// Only gaps whose end `counts` do.
    pub fn longest_unheard_ns(
        &self,
        area: &str,
        [first, last]: [Window; 2],
        counts: impl Fn(Window) -> bool,
    ) -> u64 {
        let beats = self.heartbeats.get(area).into_iter().flatten().copied();
        let mut beats = Vec::from_iter(beats.filter(|it| first.precedes(*it) && it.precedes(last)));
        beats.sort_by_key(|it| it.earliest_ns);
        let all = [&[first], &beats[..], &[last]].concat();
        let pairs = all.windows(2).filter(|pair| counts(pair[1]));
        let gaps = pairs.map(|pair| pair[0].longest_until_ns(pair[1]));
        gaps.max().unwrap_or(0)
    }

    pub fn switches(&self, tie: &str) -> &[Switch<'a>] {
        self.switches.get(tie).map_or(&[], Vec::as_slice)
    }

    /// When the schedule's gate first closed.
    pub fn gate(&self, schedule: &Schedule) -> Window {
        let gate = self.gates.get(&schedule.cycle);
        gate.copied().unwrap_or(Window::ANY_TIME)
    }

    pub fn publication(&self, schedule: &'a Schedule) -> Window {
        let publication = self.publications.get(&(schedule.cycle, &schedule.id));
        publication.copied().unwrap_or(Window::ANY_TIME)
    }

    /// Every area's part of every schedule.
    pub fn entries(&self) -> impl Iterator<Item = (&'a Schedule, &'a str, &'a Entry)> + use<'a> {
        self.record.end.schedules.iter().flat_map(|schedule| {
            let areas = schedule.areas.iter();
            areas.map(move |(area, entry)| (schedule, area.as_str(), entry))
        })
    }
}
