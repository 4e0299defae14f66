//! Decides what to deliver to one area, and when.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use area::telecontrol::{Picture, Readings, Receipt, TieBreaker};
use jiff::Timestamp;

use crate::Config;
use crate::gauge::{Gauge, Reading, Rules};
use crate::points::{Input, Signal};

/// States are repeated this often, in case somebody has replaced their file. The area ignores old news.
const REPEAT_S: i64 = 10;
/// Charges come this long after each multiple of their interval, to keep clear of the usual gate.
const CHARGE_LAG_S: i64 = 60;
/// As many as the registry takes at once.
const MOST_SAMPLES: usize = 4000;
const OVERDUE: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_secs(1);

/// What goes in one delivery. The network comes first, since the rest is judged on it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lot {
    Breakers,
    Outages,
    Ties,
    Meter,
    Charges,
}

const NETWORK: [Lot; 3] = [Lot::Breakers, Lot::Outages, Lot::Ties];

/// A lot is delivered whenever this changes: the copy, a trial's cycle, and the interval's number.
type Occasion = (Option<u64>, Option<Timestamp>, i64);

pub struct Parcel {
    pub readings: Readings,
    lot: Lot,
    occasion: Occasion,
    /// Each gauge that went into it, with its count of changes.
    gauges: Vec<(usize, u64)>,
}

#[derive(Default)]
struct Round {
    /// The last that the area took.
    last: Option<Parcel>,
    retry_at: Option<Instant>,
    refusal: Option<String>,
    passed_over: Vec<String>,
}

pub struct Courier {
    pub gauges: Vec<Gauge>,
    pub rules: Rules,
    meter_every_s: i64,
    charge_every_s: i64,
    rounds: [Round; 5],
    /// A meter reading for each interval since the last that the area took. Its payment rests on them all.
    samples: BTreeMap<i64, (Timestamp, [f64; 2])>,
    metered_until: Timestamp,
}

impl Courier {
    pub fn new(gauges: Vec<Gauge>, rules: Rules, config: &Config) -> Self {
        Self {
            gauges,
            rules,
            meter_every_s: config.meter_every_s.into(),
            charge_every_s: config.charge_every_s.into(),
            rounds: Default::default(),
            samples: BTreeMap::new(),
            metered_until: Timestamp::MIN,
        }
    }

    /// Notes the meter, whether or not any copy can be reached.
    pub fn sample(&mut self, time: Timestamp) {
        if let Some(Readings::Meter(rows)) =
            self.readings(Lot::Meter, &self.members(Lot::Meter, time))
            && rows[0].0 > self.metered_until
        {
            (self.samples.entry(time.as_second() / self.meter_every_s)).or_insert(rows[0]);
            if self.samples.len() == MOST_SAMPLES {
                self.samples.pop_first();
            }
        }
    }

    /// Whether the area goes by a network that is known not to be the real one.
    pub fn is_misinformed(&self, time: Timestamp) -> bool {
        let is_overdue = |it: &Gauge| it.owed_since.is_some_and(|it| time >= it + OVERDUE);
        let is_behind = |lot| {
            self.of_lot(lot).any(|it| is_overdue(it.1))
                && self.readings(lot, &self.members(lot, time)).is_some()
        };
        self.has_refused_state() || NETWORK.into_iter().any(is_behind)
    }

    fn has_refused_state(&self) -> bool {
        (NETWORK.iter()).any(|lot| self.rounds[*lot as usize].refusal.is_some())
    }

    /// The first thing that is wrong with the inputs.
    pub fn complaint(&self, time: Timestamp) -> Option<String> {
        let refused = |it: &Round| it.refusal.clone().or(it.passed_over.first().cloned());
        let doubted = |it: &Gauge| {
            let cause = it.reading(time, &self.rules).err()?;
            Some(format!("{} is not believed: {cause}", it.point))
        };
        let refused = self.rounds.iter().find_map(refused);
        (refused.map(|it| format!("the area refused a delivery: {it}")))
            .or_else(|| self.gauges.iter().find_map(doubted))
    }

    /// The next delivery to the copy with this picture, if one is due.
    pub fn due(&self, picture: &Picture, time: Timestamp, now: Instant) -> Option<Parcel> {
        let mut lots = NETWORK.into_iter().chain([Lot::Meter, Lot::Charges]);
        lots.find_map(|lot| {
            let (round, second) = (&self.rounds[lot as usize], time.as_second());
            // With no meter, a summary of the wrong network lapses.
            let is_withheld = lot == Lot::Meter && self.has_refused_state();
            if is_withheld || round.retry_at.is_some_and(|it| now < it) {
                return None;
            }
            let (cycle, interval) = match lot {
                Lot::Ties => (None, 0),
                Lot::Breakers | Lot::Outages => (None, second / REPEAT_S),
                Lot::Meter => (picture.trial_cycle, second / self.meter_every_s),
                Lot::Charges => (
                    picture.trial_cycle,
                    (second - CHARGE_LAG_S) / self.charge_every_s,
                ),
            };
            let (occasion, members) = (
                (picture.incarnation, cycle, interval),
                self.members(lot, time),
            );
            let is_prompt = NETWORK.contains(&lot) || cycle.is_some();
            if let Some(last) = round.last.as_ref().filter(|it| it.occasion == occasion) {
                let is_news = |&(place, gauge, _): &Member| match is_prompt {
                    true => gauge.owed_since.is_some(),
                    false => last.gauges.binary_search_by_key(&place, |it| it.0).is_err(),
                };
                members.iter().find(|it| is_news(it))?;
            }
            let mut parcel = Parcel {
                readings: self.readings(lot, &members)?,
                gauges: members.iter().map(|it| (it.0, it.1.changes)).collect(),
                lot,
                occasion,
            };
            // The same readings again would only make their file seem newer.
            let is_repeat = round.last.iter().any(|it| {
                (it.occasion.0, it.occasion.1) == (occasion.0, occasion.1)
                    && (&it.readings, &it.gauges) == (&parcel.readings, &parcel.gauges)
            });
            let is_idle = is_repeat && round.refusal.is_none() && !NETWORK.contains(&lot);
            if let Readings::Meter(rows) = &mut parcel.readings {
                let newest = rows[0].0;
                rows.splice(
                    ..0,
                    self.samples.values().copied().filter(|it| it.0 < newest),
                );
            }
            (!is_idle).then_some(parcel)
        })
    }

    fn of_lot(&self, lot: Lot) -> impl Iterator<Item = (usize, &Gauge)> {
        let lot_of = |it: &Gauge| match it.point.signal {
            Signal::In(Input::Breaker) => Lot::Breakers,
            Signal::In(Input::Outage) => Lot::Outages,
            Signal::In(Input::Tie) => Lot::Ties,
            Signal::In(Input::Charge) => Lot::Charges,
            _ => Lot::Meter,
        };
        (self.gauges.iter().enumerate()).filter(move |it| lot_of(it.1) == lot)
    }

    /// Those that are believed, and any state whose last move the area has yet to hear of.
    fn members(&self, lot: Lot, time: Timestamp) -> Vec<Member<'_>> {
        let members = self.of_lot(lot).filter_map(|(place, gauge)| {
            let is_owed = NETWORK.contains(&lot) && gauge.owed_since.is_some();
            let reading = gauge.reading(time, &self.rules).ok();
            Some((place, gauge, reading.or(gauge.last.filter(|_| is_owed))?))
        });
        members.collect()
    }

    fn readings(&self, lot: Lot, members: &[Member]) -> Option<Readings> {
        let newest = members.iter().map(|it| it.2.time).max()?;
        let named = members.iter().map(|it| (it.1.point.name.clone(), it.2));
        Some(match lot {
            Lot::Meter if members.len() < self.of_lot(lot).count() => return None,
            Lot::Meter => {
                let total = |half| {
                    let parts = members
                        .iter()
                        .filter(|it| it.1.point.signal == Signal::In(half));
                    parts.map(|it| it.2.value).sum()
                };
                Readings::Meter(vec![(newest, [Input::MeterP, Input::MeterQ].map(total))])
            }
            Lot::Charges => {
                Readings::Charges(named.map(|it| (it.0, it.1.time, it.1.value)).collect())
            }
            Lot::Outages => Readings::Outages(named.map(|it| (it.0, it.1.value > 0.0)).collect()),
            Lot::Breakers => {
                Readings::Breakers(Some(self.branches(members)).filter(|it| !it.is_empty())?)
            }
            Lot::Ties => Readings::Ties(Vec::from_iter(members.iter().map(|it| TieBreaker {
                tie: it.1.point.name.clone(),
                is_closed: it.2.value > 0.0,
                since: it.2.since,
                has_moved: it.1.changes > it.1.delivered.max(1),
            }))),
        })
    }

    /// A branch is open if any of its breakers is, and closed only if all are known to be.
    fn branches(&self, members: &[Member]) -> Vec<(String, bool)> {
        let mut branches = BTreeMap::<_, Vec<_>>::new();
        for (place, gauge) in self.of_lot(Lot::Breakers) {
            let is_member = members.binary_search_by_key(&place, |it| it.0).is_ok();
            branches
                .entry(&gauge.point.name)
                .or_default()
                .push((gauge, is_member));
        }
        let state = |breakers: &[(&Gauge, bool)]| {
            // A doubted breaker's last state stands, but only another's move is worth telling.
            let has_moved = breakers.iter().any(|it| it.0.owed_since.is_some());
            let mut states = breakers
                .iter()
                .map(|it| Some(it.0.last.filter(|_| it.1 || has_moved)?.value > 0.0));
            match states.clone().any(|it| it == Some(false)) {
                true => Some(false),
                false => states.all(|it| it.is_some()).then_some(true),
            }
        };
        let known = branches
            .into_iter()
            .filter_map(|it| Some((it.0.clone(), state(&it.1)?)));
        known.collect()
    }

    /// `None` says that the area didn't answer.
    pub fn sign(&mut self, mut parcel: Parcel, receipt: Option<Receipt>, now: Instant) {
        let round = &mut self.rounds[parcel.lot as usize];
        let Some(Ok(passed_over)) = receipt else {
            round.refusal = receipt.and_then(Result::err).or(round.refusal.take());
            round.retry_at = Some(now + RETRY);
            return;
        };
        for &(place, changes) in &parcel.gauges {
            self.gauges[place].note_delivered(changes);
        }
        if let Readings::Meter(rows) = &mut parcel.readings {
            rows.drain(..rows.len() - 1);
            self.metered_until = rows[0].0;
            self.samples.retain(|_, it| it.0 > rows[0].0);
        }
        *round = Round {
            last: Some(parcel),
            passed_over,
            ..Round::default()
        };
    }
}

/// A gauge, with its place and the reading that counts.
type Member<'a> = (usize, &'a Gauge, Reading);
