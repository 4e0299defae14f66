//! How long each cycle took, from the history alone, so that anyone can work it out again.

use std::collections::BTreeMap;

use promises::{Op, Outcome, Record};
use serde::{Deserialize, Serialize};

/// How far a file's time may lag behind the clock.
const FILE_CLOCK_TICK_NS: u64 = 10_000_000;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timing {
    /// From the cycle's first weather event, or else its start, to its last saved result.
    pub cycle_s: f64,
    /// From an area's last weather event to its last version for the cycle. In a cycle with no
    /// weather, from the cycle's start.
    pub update_to_saved_s: Spread,
    pub gate_to_published_s: f64,
    pub gate_to_verified_s: f64,
    /// From an area's receiving its part of the schedule to its sending the result.
    pub verification_s: Spread,
    /// From the answer to that until its first outputs are in place.
    pub result_to_outputs_s: Spread,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spread {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl Spread {
    fn of(mut seconds: Vec<f64>) -> Self {
        seconds.sort_by(f64::total_cmp);
        let rank = |percent: usize| {
            let index = (seconds.len() * percent).div_ceil(100).saturating_sub(1);
            seconds.get(index).copied().unwrap_or(0.0)
        };
        Self {
            p50: rank(50),
            p99: rank(99),
            max: rank(100),
        }
    }
}

/// The instants that timings run between.
#[derive(Default)]
struct Marks<'a> {
    weather: Vec<(u64, &'a str)>,
    /// When each cycle's gate was first asked to close.
    gates: BTreeMap<u64, u64>,
    /// When anyone first knew of each schedule. A killed scheduler never hears that it won.
    published: BTreeMap<&'a str, u64>,
    /// By cycle and area: when its last version was acknowledged.
    saved: BTreeMap<u64, BTreeMap<&'a str, u64>>,
    /// By schedule and area: when its result was first acknowledged.
    results: BTreeMap<&'a str, BTreeMap<&'a str, u64>>,
    /// By schedule and area: when it first had its part, and when it first sent its result.
    received: BTreeMap<(&'a str, &'a str), u64>,
    reported: BTreeMap<(&'a str, &'a str), u64>,
}

impl<'a> Marks<'a> {
    fn of(record: &'a Record) -> Self {
        fn first<K: Ord>(times: &mut BTreeMap<K, u64>, key: K, at_ns: u64) {
            let first = times.entry(key).or_insert(at_ns);
            *first = at_ns.min(*first);
        }
        let mut marks = Self::default();
        for call in &record.calls {
            let done_ns = call.answered_ns;
            match &call.op {
                Op::Close { cycle } => first(&mut marks.gates, *cycle, call.sent_ns),
                _ if call.outcome != Outcome::Ok => {}
                Op::Event {
                    event,
                    target: Some(area),
                    ..
                } if event == "weather" => marks.weather.push((call.sent_ns, area)),
                Op::Submit { area, cycle, .. } => {
                    let areas = marks.saved.entry(*cycle).or_default();
                    let last = areas.entry(area).or_default();
                    *last = done_ns.max(*last);
                }
                Op::Publish { schedule_id, .. } => {
                    first(&mut marks.published, schedule_id, done_ns)
                }
                Op::Receive {
                    area,
                    schedule_id: Some(schedule_id),
                    ..
                } => {
                    first(&mut marks.published, schedule_id, done_ns);
                    first(&mut marks.received, (schedule_id, area), done_ns);
                }
                Op::Report {
                    area, schedule_id, ..
                } => {
                    first(marks.results.entry(schedule_id).or_default(), area, done_ns);
                    first(&mut marks.reported, (schedule_id, area), call.sent_ns);
                }
                _ => {}
            }
        }
        marks.weather.sort_unstable();
        marks
    }
}

/// One timing for each schedule. Weather belongs to the cycle whose gate closes next. `written`
/// gives the times at which an area put outputs in place.
pub fn time_cycles(
    record: &Record,
    began_ns: u64,
    written: impl Fn(&str) -> Vec<u64>,
) -> Vec<Timing> {
    let areas = record.end.versions.keys();
    let written: BTreeMap<_, _> = areas.map(|area| (area.as_str(), written(area))).collect();
    let seconds = |from_ns: u64, to_ns: u64| to_ns.saturating_sub(from_ns) as f64 / 1e9;
    let mut marks = Marks::of(record);
    let mut weather = marks.weather.as_slice();
    let mut start_ns = began_ns;
    let timings = record.end.schedules.iter().map(|schedule| {
        let id = schedule.id.as_str();
        let gate_ns = *marks.gates.get(&schedule.cycle).unwrap_or(&start_ns);
        let published_ns = *marks.published.get(id).unwrap_or(&gate_ns);
        let results = marks.results.remove(id).unwrap_or_default();
        let verified_ns = results.values().copied().max().unwrap_or(published_ns);
        let verifications = results.keys().filter_map(|&area| {
            Some(seconds(
                *marks.received.get(&(id, area))?,
                marks.reported[&(id, area)],
            ))
        });
        let writes = results.iter().filter_map(|(&area, &result_ns)| {
            let (mut times, sent_ns) = (written.get(area)?.iter(), marks.reported[&(id, area)]);
            Some(seconds(
                result_ns,
                *times.find(|&&ns| ns + FILE_CLOCK_TICK_NS >= sent_ns)?,
            ))
        });

        let storm;
        (storm, weather) = weather.split_at(weather.partition_point(|&(at, _)| at <= gate_ns));
        let updates: BTreeMap<_, _> = storm.iter().map(|&(at_ns, area)| (area, at_ns)).collect();
        let saved = marks.saved.remove(&schedule.cycle).unwrap_or_default();
        let delays = saved.into_iter().filter_map(|(area, saved_ns)| {
            let update_ns = updates.get(area).copied();
            let update_ns = update_ns.or(storm.is_empty().then_some(start_ns))?;
            (update_ns < saved_ns).then(|| seconds(update_ns, saved_ns))
        });
        let first_ns = storm.first().map_or(start_ns, |&(at_ns, _)| at_ns);
        let timing = Timing {
            cycle_s: seconds(first_ns, verified_ns),
            update_to_saved_s: Spread::of(delays.collect()),
            gate_to_published_s: seconds(gate_ns, published_ns),
            gate_to_verified_s: seconds(gate_ns, verified_ns),
            verification_s: Spread::of(verifications.collect()),
            result_to_outputs_s: Spread::of(writes.collect()),
        };
        start_ns = published_ns;
        timing
    });
    timings.collect()
}

#[cfg(test)]
mod tests {
    use promises::Call;
    use serde_json::{Value, json};

    use super::*;

    fn call(sent_s: u64, answered_s: u64, op: Value) -> Call {
        Call {
            id: String::new(),
            op: serde_json::from_value(op).unwrap(),
            sent_ns: sent_s * 1_000_000_000,
            answered_ns: answered_s * 1_000_000_000,
            outcome: Outcome::Ok,
        }
    }

    fn timing(cycle_s: f64, [p50, max]: [f64; 2], published: f64, verified: f64) -> Timing {
        Timing {
            cycle_s,
            update_to_saved_s: Spread { p50, p99: max, max },
            gate_to_published_s: published,
            gate_to_verified_s: verified,
            ..Timing::default()
        }
    }

    #[test]
    fn a_cycle_runs_from_its_first_weather_or_else_from_its_start() {
        let weather = |area| json!({"op": "event", "event": "weather", "target": area});
        let submit = |area, cycle| json!({"op": "submit", "area": area, "version": cycle, "cycle": cycle, "digest": ""});
        let report = |area, id| json!({"op": "report", "area": area, "schedule_id": id});
        let calls = vec![
            call(3, 3, weather("a")),
            call(4, 4, weather("b")),
            call(5, 5, submit("a", 1)),
            call(8, 9, submit("b", 1)),
            call(10, 11, json!({"op": "close", "cycle": 1})),
            call(
                11,
                12,
                json!({"op": "publish", "cycle": 1, "schedule_id": "s"}),
            ),
            call(13, 14, report("a", "s")),
            call(13, 15, report("b", "s")),
            call(30, 31, report("b", "s")),
            call(15, 16, submit("a", 2)),
            call(20, 20, json!({"op": "close", "cycle": 2})),
            call(
                21,
                23,
                json!({"op": "receive", "area": "a", "schedule_id": "t"}),
            ),
            call(25, 26, report("a", "t")),
        ];
        let schedule = |id, cycle| json!({"id": id, "cycle": cycle, "areas": {}});
        let end = json!({"versions": {"a": []}, "schedules": [schedule("s", 1), schedule("t", 2)]});
        let record = Record {
            calls,
            probes: Vec::new(),
            end: serde_json::from_value(end).unwrap(),
        };
        let one = |p50| Spread {
            p50,
            p99: p50,
            max: p50,
        };
        let storm = Timing {
            result_to_outputs_s: one(3.0),
            ..timing(12.0, [2.0, 5.0], 2.0, 5.0)
        };
        let calm = Timing {
            verification_s: one(2.0),
            result_to_outputs_s: one(1.0),
            ..timing(14.0, [4.0, 4.0], 3.0, 6.0)
        };
        let written = |_: &str| [17, 19, 27].map(|s| s * 1_000_000_000).into();
        assert_eq!(time_cycles(&record, 0, written), [storm, calm]);
    }
}
