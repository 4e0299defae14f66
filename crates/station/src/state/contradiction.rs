//! Holds the newest meter reading against the exchange that the forecast, and the outputs that then stood, would make.
//!
//! Every pass rests on the forecast, and only the meter can show that to be far out. A reading can't say
//! where in the network the difference lies, so it raises an alarm and changes no outputs. While that
//! stands, no schedule can be verified.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use agent::Setting;
use grid::{Area, Complex, Conditions, Day, Device, Kind, PERIOD};
use jiff::{SignedDuration, Timestamp};

use super::State;
use crate::inputs::{Inputs, Reading};
use crate::outputs::Output;
use crate::record::{Contradicted, Entry, period_at};

/// A reading may be off by this many times what the stated errors can do.
const FAR: f64 = 3.0;
/// The share of all that loads and plants carry which stands in for the errors, where an area states none.
/// Nothing then says how good its forecast is, so only a reading of about three times as much counts.
const UNSTATED: f64 = 2.0 / FAR;
/// And by this share of all that loads and plants carry, or of itself, and this much in MVA. That
/// is for the meter's own error, and for a moment that is unlike its period's mean.
const SLACK_SHARE: f64 = 0.05;
const SLACK_MVA: f64 = 0.02;
/// The most that losses are taken to add to a move of the devices.
const LOSS_SHARE: f64 = 0.1;
/// An alarm ends at this share of all that, so that readings near the edge don't raise one after another.
const CLEARED: f64 = 0.7;
/// Each new text is a write to the registry, and readings may come every second.
const REWORDED_AFTER: Duration = Duration::from_mins(5);
/// Devices take time to follow, and clocks differ, so a reading may show whatever stood this near it.
const NEAR: SignedDuration = SignedDuration::from_secs(45);
/// A reading that is dated within this of a period's end may be that whole period's mean.
const MEAN_IS_LATE_BY: SignedDuration = SignedDuration::from_mins(1);
/// An older reading is no longer judged.
const KEPT_FOR: SignedDuration = SignedDuration::from_mins(45);
const MOST_SPELLS: usize = 64;

#[derive(Default)]
pub struct Contradiction {
    /// Oldest first.
    spells: VecDeque<Spell>,
    /// The basis at the last look.
    basis: u64,
    /// When this process last worded the record's alarm.
    worded: Option<Duration>,
}

/// A time within one period, in which the network, the switching and the outputs stayed the same.
struct Spell {
    from: Timestamp,
    conditions: Conditions,
    output: Option<Arc<Output>>,
    /// Whether the plant may have had rows before it, from any process.
    follows_rows: bool,
    /// By the newest forecast that had its period.
    expected: Option<Expected>,
    /// The files and the switching that were newest at the last look.
    seen: (Weak<Area>, Switching),
    /// Those of its time. Only a new forecast leaves them where they are.
    devices: Arc<[Device]>,
    /// What the files of its time make, with the newest forecast.
    own: Option<Arc<Area>>,
}

type Switching = (BTreeMap<usize, bool>, BTreeSet<String>);

fn switching(conditions: &Conditions) -> Switching {
    (
        conditions.branches.clone(),
        conditions.out_of_service.clone(),
    )
}

/// In MVA.
#[derive(Clone, Copy)]
struct Expected {
    /// The least and the most of P, and of Q.
    ranges: [[f64; 2]; 2],
    /// How far down and up the devices could move each from their plans.
    room: [[f64; 2]; 2],
    drift: f64,
    gross: f64,
}

impl Expected {
    /// `None` if there is no power flow.
    fn of(day: &Day, output: Option<&Output>) -> Option<Self> {
        let (figures, base) = (day.period(0), day.network.base_mva);
        let ways = ways_to_follow(day, &figures, output);
        let cases = ways
            .iter()
            .flat_map(|it| day.band.map(|voltage| (&it[..], voltage)));
        let planned: f64 = figures.plan.iter().map(|it| it.norm()).sum();
        let gross = base * (day.gross_load(0) + planned);
        let drift = match day.forecast_error == Default::default() {
            true => drift_mva(day) + UNSTATED * gross,
            false => drift_mva(day),
        };
        let mut room = [[0.0; 2]; 2];
        for (index, device) in day.devices.iter().enumerate() {
            let (plan, p_max) = (figures.plan[index], figures.p_max[index]);
            let own = [
                (plan.re, [figures.p_min[index], p_max]),
                (plan.im, device.q_range(p_max)),
            ];
            for (room, (plan, [least, most])) in room.iter_mut().zip(own) {
                room[0] += base * (most - plan);
                room[1] += base * (plan - least);
            }
        }
        let own = |flow: Option<((Complex, _), _)>| {
            let made = flow?.0.0 * base;
            let ranges = [[made.re; 2], [made.im; 2]];
            Some(Self {
                ranges,
                room,
                drift,
                gross,
            })
        };
        Self::join(
            day.solve_each(&figures, &Vec::from_iter(cases))
                .into_iter()
                .map(own),
        )
    }

    /// `None` if any is.
    fn join(all: impl Iterator<Item = Option<Self>>) -> Option<Self> {
        let both = |a: Self, b: Self| Self {
            ranges: [0, 1].map(|it| {
                [
                    a.ranges[it][0].min(b.ranges[it][0]),
                    a.ranges[it][1].max(b.ranges[it][1]),
                ]
            }),
            room: [0, 1].map(|it| [0, 1].map(|end| a.room[it][end].max(b.room[it][end]))),
            drift: a.drift.max(b.drift),
            gross: a.gross.max(b.gross),
        };
        all.reduce(|a, b| Some(both(a?, b?)))?
    }

    /// What any outputs within the devices' limits could make.
    fn with_any_outputs(mut self) -> Self {
        for (range, [down, up]) in self.ranges.iter_mut().zip(self.room) {
            range[0] -= (1.0 + LOSS_SHARE) * down;
            range[1] += (1.0 + LOSS_SHARE) * up;
        }
        self
    }

    /// What may show in a spell with no rows. The plant holds the exchange of the last ones as far as its devices reach.
    fn holding(mut self, held: Self) -> Self {
        // That exchange had its own period's errors.
        let allowed = |it: Self| FAR * it.drift + SLACK_SHARE * it.gross;
        let error = (allowed(held) - allowed(self)).max(0.0);
        let pairs = held.ranges.into_iter().zip(self.with_any_outputs().ranges);
        for (range, ([least, most], reach)) in self.ranges.iter_mut().zip(pairs) {
            range[0] = range[0].min((least - error).max(reach[0]));
            range[1] = range[1].max((most + error).min(reach[1]));
        }
        self
    }

    /// If a reading is off by more than this `share` of what it may be.
    fn alarm(&self, (time, [p, q]): Reading, share: f64) -> Option<String> {
        let [[p_min, p_max], [q_min, q_max]] = self.ranges;
        let (read, near) = (
            Complex::new(p, q),
            Complex::new(p.clamp(p_min, p_max), q.clamp(q_min, q_max)),
        );
        // A few watts of losses would show as -0.000.
        let shown = |it: f64| (it * 1e3).round() / 1e3 + 0.0;
        let slack = SLACK_MVA + SLACK_SHARE * self.gross.max(read.norm());
        ((read - near).norm() > share * (FAR * self.drift + slack)).then(|| {
            format!(
                "the meter contradicts the forecast: it read {p:.3} MW and {q:.3} Mvar at {time}, where the forecast and the \
                 outputs make {:.3} MW and {:.3} Mvar, and its errors allow {:.3} MVA more or less",
                shown(near.re), shown(near.im), self.drift
            )
        })
    }
}

/// What the devices may be giving, per unit. With no outputs, batteries idle or keep to their plans.
fn ways_to_follow(day: &Day, figures: &grid::Period, output: Option<&Output>) -> Vec<Vec<Complex>> {
    let Some(output) = output else {
        let pairs = figures.plan.iter().zip(day.devices.iter());
        let idle = pairs.map(|(&plan, it)| {
            Complex::new(
                if it.kind == Kind::Battery {
                    0.0
                } else {
                    plan.re
                },
                plan.im,
            )
        });
        return vec![idle.collect(), figures.plan.clone()];
    };
    let ends = output.ends.iter().flatten();
    let ends = ends.map(|it| Vec::from_iter(it.iter().map(|&[p, q]| Complex::new(p, q))));
    let given = |row: Vec<Complex>| {
        let told = HashMap::<_, _>::from_iter(output.devices.iter().zip(row));
        let own = |(index, device): (usize, &grid::Flexible)| {
            let asked =
                (told.get(&device.id)).map_or(figures.plan[index], |it| it / day.network.base_mva);
            // A plant's is a cap.
            Complex::new(asked.re.min(figures.p_max[index]), asked.im)
        };
        day.devices.iter().enumerate().map(own).collect()
    };
    ends.chain([output.outputs[0].clone()]).map(given).collect()
}

impl Spell {
    fn is_like(&self, other: &Self) -> bool {
        let [own, others] = [self, other].map(|it| {
            let output = it
                .output
                .as_ref()
                .map(|it| (&it.devices, &it.outputs[0], &it.ends));
            (
                it.conditions.start,
                &it.conditions.branches,
                &it.conditions.out_of_service,
                output,
            )
        });
        own == others && Arc::ptr_eq(&self.devices, &other.devices)
    }

    /// The `model` is the `newest` with this period's row.
    ///
    /// A later change of the network or its switching may have happened since, or only have been reported late. So both count.
    fn expected(
        &mut self,
        (newest, now): (&Arc<Area>, &Switching),
        model: impl FnOnce() -> Option<Arc<Area>>,
    ) -> Option<Expected> {
        let seen = (Arc::downgrade(newest), now.clone());
        let last = std::mem::replace(&mut self.seen, seen);
        let is_news = !Weak::ptr_eq(&last.0, &self.seen.0) || last.1 != *now;
        if is_news && let Some(area) = model() {
            let is_own = Arc::ptr_eq(&newest.devices, &self.devices);
            if is_own {
                self.own = Some(area.clone());
            } else if let Some(own) = &mut self.own {
                Arc::make_mut(own).take_forecast_of(&area);
            }
            let own = (self.own.iter()).map(|it| (it, switching(&self.conditions)));
            let is_other = !is_own || *now != switching(&self.conditions);
            let ways = own.chain(is_other.then(|| (&area, now.clone())));
            let days = Vec::from_iter(ways.filter_map(|(area, it)| self.day(area, it)));
            if !days.is_empty() {
                let each = days
                    .iter()
                    .map(|it| Expected::of(it, self.output.as_deref()));
                self.expected = Expected::join(each);
            }
        }
        self.expected
    }

    fn day(&self, area: &Area, (branches, out_of_service): Switching) -> Option<Day> {
        let whole = Conditions {
            branches,
            out_of_service,
            ..self.conditions.clone()
        };
        // A day of one period would plan the batteries' end charge at once.
        let alone = |_| {
            area.day(&Conditions {
                periods: 1,
                ..whole.clone()
            })
        };
        area.day(&whole).or_else(alone).ok()
    }
}

/// How far the stated errors can move the exchange in the day's first period, losses aside.
pub fn drift_mva(day: &Day) -> f64 {
    let first = day.period(0);
    day.network.base_mva
        * first
            .uncertainty
            .iter()
            .chain(&first.shortfall)
            .sum::<f64>()
}

impl State {
    /// A trial's readings and forecasts are not of one world, so only a live area looks.
    pub(super) fn look_for_contradiction(&mut self, is_tick: bool) {
        if self.is_waiting() || self.heard.iter().any(|it| !it.is_live) {
            self.contradiction = Contradiction::default();
            if !self.is_waiting() && self.record.contradicted.is_some() {
                self.note(Entry::Contradicted(None));
            }
        } else if self.is_ready() && (is_tick || self.contradiction.basis != self.basis) {
            let (mut own, now) = (std::mem::take(&mut self.contradiction), self.now.steady);
            self.note_spell(&mut own.spells);
            // The clocks were ahead, so it was held against the forecast of another time.
            if (self.record.contradicted.iter()).any(|it| it.read_at > self.time() + PERIOD) {
                self.note(Entry::Contradicted(None));
            }
            // Otherwise only a reading that can be judged ends the alarm, and a restart brings none.
            if let Some((expected, is_known, reading)) = self.expect_reading(&mut own.spells) {
                let standing = self.record.contradicted.as_ref();
                let share = standing.map_or(1.0, |_| CLEARED);
                let judge = |expected: Expected| {
                    let (alarm, read_at) = (expected.alarm(reading, share)?, reading.0);
                    Some(Contradicted { alarm, read_at })
                };
                // A reading that only unknown outputs explain neither raises an alarm nor ends one.
                let found = match judge(expected) {
                    Some(_) if !is_known => {
                        judge(expected.with_any_outputs()).or_else(|| standing.cloned())
                    }
                    found => found,
                };
                let is_due = own.worded.is_none_or(|it| now >= it + REWORDED_AFTER);
                if found.as_ref() != standing && (found.is_some() != standing.is_some() || is_due) {
                    own.worded = Some(now);
                    self.note(Entry::Contradicted(found));
                }
            }
            own.basis = self.basis;
            self.contradiction = own;
        }
    }

    pub(super) fn remark_on_meter(&self) -> Option<String> {
        let own = (self.record.contradicted.as_ref()).filter(|_| !self.is_waiting());
        Some(own?.alarm.clone())
    }

    /// Nothing says whether the meter or the forecast is right, so neither a pass nor a failure would be known.
    pub fn check_meter(&self) -> Result<(), String> {
        (self.record.contradicted.as_ref()).map_or(Ok(()), |it| Err(it.alarm.clone()))
    }

    fn note_spell(&self, spells: &mut VecDeque<Spell>) -> Option<()> {
        let (heard, now) = (self.heard.as_ref()?, self.time());
        let start = period_at(now, heard.start);
        let execution = self
            .steering
            .current()
            .iter()
            .find(|it| it.orders.start == start);
        let output = execution.map_or(Some(None), |it| {
            Some(Some(it.decision.as_ref()?.output.clone()))
        })?;
        let setting = Setting {
            start,
            ..heard.clone()
        };
        let inputs = self.revision.value.as_deref().ok()?;
        let output = output.filter(|it| !it.outputs.is_empty());
        let has_found_rows = !self.steering.found.is_empty();
        let mut spell = Spell {
            // Nothing says since when the outputs of a start have stood.
            from: if spells.is_empty() && !has_found_rows && output.is_none() {
                start
            } else {
                now
            },
            conditions: self.network(inputs, &setting).ok()?,
            output: output.map(|it| it.first_alone().into()),
            follows_rows: spells
                .back()
                .map_or(has_found_rows || heard.reported.is_some(), |it| {
                    it.follows_rows || it.output.is_some()
                })
                || self.record.orders.iter().any(|it| it.start < start),
            expected: None,
            seen: Default::default(),
            devices: inputs.area.devices.clone(),
            own: None,
        };
        // The clock may have been set back.
        spells.retain(|it| it.from <= now);
        match spells.back() {
            Some(last) if last.is_like(&spell) => {}
            _ => {
                spell.own = self.model_from(inputs, start);
                spells.push_back(spell);
            }
        }
        let old = spells.partition_point(|it| it.conditions.start + KEPT_FOR <= now);
        let old = old.max(spells.len().saturating_sub(MOST_SPELLS));
        // The plant may hold the exchange of the last outputs for any length of time.
        let held = spells.drain(..old).rfind(|it| it.output.is_some());
        if let Some(held) = held.filter(|_| spells.front().is_some_and(|it| it.output.is_none())) {
            spells.push_front(held);
        }
        Some(())
    }

    fn model_from(&self, inputs: &Inputs, start: Timestamp) -> Option<Arc<Area>> {
        Some(self.record.recall.model(inputs, start, |_| true).ok()?.area)
    }

    /// With whether the area knows what its plant was following then.
    fn expect_reading(&self, spells: &mut VecDeque<Spell>) -> Option<(Expected, bool, Reading)> {
        let inputs = self.revision.value.as_deref().ok()?;
        let arrivals = self.horizon.clone().at(self.now);
        let reading @ (time, _) =
            (arrivals.reading(&self.meter_rows(), Some(inputs), self.heard.as_ref()?.start))
                .ok()?;
        let last = spells.iter().rposition(|it| it.from <= time)?;
        // The next period's spell is noted a moment after its start.
        (time < spells[last].conditions.start + PERIOD + NEAR).then_some(())?;
        let standing_at = |at| spells.iter().rposition(|it| it.from <= at);
        let edge = period_at(time, self.heard.as_ref()?.start);
        let first = match time <= edge + MEAN_IS_LATE_BY {
            true => standing_at(edge - PERIOD + NEAR)?,
            false => standing_at(time - NEAR).unwrap_or(0),
        };
        let now = switching(&spells.back()?.conditions);
        let expect = |spell: &mut Spell| {
            let start = spell.conditions.start;
            spell.expected((&inputs.area, &now), || self.model_from(inputs, start))
        };
        // Of the spells before the reading's own, only the last with rows can still show.
        let last_rows = spells.range_mut(..=first).rfind(|it| it.output.is_some());
        let mut held = last_rows.and_then(expect);
        let is_known = held.is_some() || !spells[first].follows_rows;
        let near = (spells.range_mut(first..)).take_while(|it| it.from <= time + NEAR);
        let expected = near.map(|spell| {
            let own = expect(spell)?;
            if spell.output.is_some() {
                held = Some(own);
                return held;
            }
            Some(held.map_or(own, |it| own.holding(it)))
        });
        Some((Expected::join(expected)?, is_known, reading))
    }
}
