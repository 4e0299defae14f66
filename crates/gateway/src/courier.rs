//! Decides what to deliver to one area, and when.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use jiff::Timestamp;
use station::telecontrol::{
    DevicePoint, NOT_ACTIVE, Picture, PointId, PointReading, Readings, Receipt, Switchgear,
};

use crate::Config;
use crate::gauge::{Gauge, Reading, Rules};
use crate::memory::{KeptState, Memory};
use crate::points::{Input, Signal};

/// States are repeated this often, so the area knows which are still vouched for.
const REPEAT_S: i64 = 10;
/// Charges come this long after each multiple of their interval, to keep clear of the usual gate.
const CHARGE_LAG_S: i64 = 60;
/// As many as the registry takes at once.
const MOST_SAMPLES: usize = 4000;
/// Their periods are unknown, so they can't be joined. As a rule this many last 11 days.
const MOST_UNDATED: usize = 100_000;
const OVERDUE: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_secs(1);

/// What goes in one delivery. The network comes first, since the rest is judged on it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lot {
    Switchgear,
    Meter,
    Charges,
}

/// A lot is delivered whenever this changes: the copy, a trial's cycle, and the interval's number.
type Occasion = (Option<u64>, Option<Timestamp>, i64);

pub struct Parcel {
    pub readings: Readings,
    lot: Lot,
    occasion: Occasion,
    /// Each gauge that went into it, with its count of changes.
    gauges: Vec<(usize, u64)>,
    /// When its sources last vouched for any of them. An answer does so whatever its tag.
    true_at: Option<Timestamp>,
}

#[derive(Default)]
struct Round {
    /// The last that the area took.
    last: Option<Parcel>,
    /// When the copy of this incarnation may be sent it again.
    retry_at: Option<(Option<u64>, Instant)>,
    refusal: Option<String>,
    passed_over: Vec<String>,
}

pub struct Courier {
    pub gateway: String,
    pub former: Vec<String>,
    pub gauges: Vec<Gauge>,
    pub dropped: Vec<PointId>,
    pub devices: Vec<DevicePoint>,
    /// The stations of states that a copy has just first taken. It dates that as a move, and only a later
    /// answer shows its successor that nothing was missed.
    pub unconfirmed: Vec<u16>,
    pub rules: Rules,
    meter_every_s: i64,
    charge_every_s: i64,
    rounds: [Round; 3],
    /// A meter reading for each interval since the last that the area took. Its payment rests on them all.
    samples: BTreeMap<i64, (Timestamp, [f64; 2])>,
    /// Those from before the area told the time. This machine's clock could put them in another period.
    undated: VecDeque<(Instant, [f64; 2])>,
    metered_until: Timestamp,
}

impl Courier {
    pub fn new(gateway: &str, gauges: Vec<Gauge>, rules: Rules, config: &Config) -> Self {
        Self {
            gateway: gateway.into(),
            former: Vec::new(),
            gauges,
            dropped: Vec::new(),
            unconfirmed: Vec::new(),
            devices: Vec::new(),
            rules,
            meter_every_s: config.meter_every_s.into(),
            charge_every_s: config.charge_every_s.into(),
            rounds: Default::default(),
            samples: BTreeMap::new(),
            undated: VecDeque::new(),
            metered_until: Timestamp::MIN,
        }
    }

    /// Notes the meter, whether or not any copy can be reached.
    pub fn sample(&mut self, (now, time): (Instant, Timestamp), is_areas_time: bool) {
        let exchange = self.meter(time).map(|it| it.1);
        if is_areas_time {
            let earlier = std::mem::take(&mut self.undated).into_iter();
            for (at, exchange) in earlier.chain(exchange.map(|it| (now, it))) {
                self.keep(time - (now - at), exchange);
            }
        } else {
            let pause = Duration::from_secs(self.meter_every_s.unsigned_abs());
            let is_due = self.undated.back().is_none_or(|it| now >= it.0 + pause);
            (self.undated).extend(exchange.filter(|_| is_due).map(|it| (now, it)));
            if self.undated.len() == MOST_UNDATED {
                // The oldest are those of the paid periods.
                self.undated.remove(MOST_UNDATED / 2);
            }
        }
    }

    fn keep(&mut self, time: Timestamp, exchange: [f64; 2]) {
        let interval = |time: Timestamp| time.as_second() / self.meter_every_s;
        if interval(time) > interval(self.metered_until) {
            (self.samples.entry(interval(time))).or_insert((time, exchange));
            if self.samples.len() == MOST_SAMPLES {
                self.make_room();
            }
        }
    }

    /// Joins one period's samples into their mean, which changes no statement. Its first stays, since that
    /// also stands for the end of the period before.
    fn make_room(&mut self) {
        let all = Vec::from_iter(self.samples.iter().map(|(key, it)| (*key, it.0, it.1)));
        let period = |time| ledger::period_of(time, Timestamp::UNIX_EPOCH);
        let mut periods = all.chunk_by(|a, b| period(a.1) == period(b.1));
        let Some(own @ [first, _, .., last]) = periods.find(|it| it.len() > 2) else {
            // The oldest are those of the paid periods.
            self.samples.remove(&all[all.len() / 2].0);
            return;
        };
        let (span, mut mean) = (last.1.duration_since(first.1), [0.0; 2]);
        for (before, (key, time, exchange)) in own.iter().zip(&own[1..]) {
            let share = time.duration_since(before.1).div_duration_f64(span);
            mean = [0, 1].map(|axis| mean[axis] + share * exchange[axis]);
            self.samples.remove(key);
        }
        self.samples.insert(last.0, (last.1, mean));
    }

    pub fn memory(&self, at: (Instant, Timestamp)) -> Memory {
        let state = |(_, it): (_, &Gauge)| {
            let state = KeptState {
                state: it.state(at)?,
                has_moved: it.has_moved,
                is_owed: it.owed_since.is_some(),
            };
            Some((it.point.id()?, state))
        };
        // One is only on its way.
        let backlog = self.samples.values().filter(|_| self.samples.len() > 1);
        Memory {
            states: self.of_lot(Lot::Switchgear).filter_map(state).collect(),
            samples: backlog.copied().collect(),
            undated: self.undated.clone().into(),
        }
    }

    pub fn recall(&mut self, memory: &Memory, now: Instant) {
        for gauge in &mut self.gauges {
            if let Some(kept) = gauge.point.id().and_then(|it| memory.states.get(&it)) {
                gauge.recall(*kept, now);
            }
        }
        memory.samples.iter().for_each(|it| self.keep(it.0, it.1));
        self.undated.extend(&memory.undated);
    }

    /// Whether the area goes by a network that is known not to be the real one.
    pub fn is_misinformed(&self, time: Timestamp) -> bool {
        let is_overdue = |it: &Gauge| it.owed_since.is_some_and(|it| time >= it + OVERDUE);
        let is_refused = self.rounds[Lot::Switchgear as usize].refusal.is_some();
        (self.of_lot(Lot::Switchgear)).any(|it| is_refused || is_overdue(it.1))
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
        let mut lots = [Lot::Switchgear, Lot::Meter, Lot::Charges].into_iter();
        lots.find_map(|lot| {
            let (round, second) = (&self.rounds[lot as usize], time.as_second());
            if round
                .retry_at
                .is_some_and(|it| it.0 == picture.incarnation && now < it.1)
            {
                return None;
            }
            let (cycle, interval) = match lot {
                Lot::Switchgear => (None, second / REPEAT_S),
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
            let is_prompt = lot == Lot::Switchgear || cycle.is_some();
            if let Some(last) = round.last.as_ref().filter(|it| it.occasion == occasion) {
                let is_news = |&(place, gauge, _): &Member| match is_prompt {
                    true => gauge.owed_since.is_some(),
                    false => last.gauges.binary_search_by_key(&place, |it| it.0).is_err(),
                };
                members.iter().find(|it| is_news(it))?;
            }
            let mut parcel = Parcel {
                readings: self.readings(lot, &members, (now, time))?,
                gauges: members.iter().map(|it| (it.0, it.1.changes)).collect(),
                true_at: members.iter().map(|it| it.2.true_at).max(),
                lot,
                occasion,
            };
            // The same readings again would only make their file seem newer, unless a source has confirmed one.
            let is_repeat = round.last.iter().any(|it| {
                (it.occasion.0, it.occasion.1) == (occasion.0, occasion.1)
                    && (&it.readings, &it.gauges) == (&parcel.readings, &parcel.gauges)
                    && it.true_at == parcel.true_at
            });
            let is_idle = is_repeat && round.refusal.is_none() && lot == Lot::Charges;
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
            Signal::In(Input::Breaker | Input::Outage | Input::Tie) => Lot::Switchgear,
            Signal::In(Input::Charge) => Lot::Charges,
            _ => Lot::Meter,
        };
        (self.gauges.iter().enumerate()).filter(move |it| lot_of(it.1) == lot)
    }

    /// Those that are believed, and any state whose last move the area has yet to hear of.
    fn members(&self, lot: Lot, time: Timestamp) -> Vec<Member<'_>> {
        let members = self.of_lot(lot).filter_map(|(place, gauge)| {
            let is_owed = lot == Lot::Switchgear && gauge.owed_since.is_some();
            let reading = gauge.reading(time, &self.rules).ok();
            Some((place, gauge, reading.or(gauge.last.filter(|_| is_owed))?))
        });
        members.collect()
    }

    fn readings(&self, lot: Lot, members: &[Member], at: (Instant, Timestamp)) -> Option<Readings> {
        let charge = |it: &Member| (it.1.point.name.clone(), it.2.time, it.2.value);
        match lot {
            Lot::Switchgear => Some(Readings::Switchgear(self.switchgear(at))),
            Lot::Meter => Some(Readings::Meter(vec![self.meter(at.1)?])),
            Lot::Charges if members.is_empty() => None,
            Lot::Charges => Some(Readings::Charges(members.iter().map(charge).collect())),
        }
    }

    /// The exchange, if all of its parts are believed. A value stands until its source sends another, and a
    /// reading counts for the time before its date. So it is dated now, and not when it began.
    fn meter(&self, time: Timestamp) -> Option<(Timestamp, [f64; 2])> {
        let mut exchange = None;
        for (_, gauge) in self.of_lot(Lot::Meter) {
            let half = usize::from(gauge.point.signal == Signal::In(Input::MeterQ));
            exchange.get_or_insert([0.0; 2])[half] += gauge.reading(time, &self.rules).ok()?.value;
        }
        // One row that is no number would have the area refuse all those that wait with it.
        let is_number = |it: &[f64; 2]| it.iter().all(|it| it.abs() <= grid::limits::MAGNITUDE);
        Some((time, exchange.filter(is_number)?))
    }

    fn switchgear(&self, at: (Instant, Timestamp)) -> Switchgear {
        let reading = |(_, gauge): (_, &Gauge)| {
            Some(PointReading {
                id: gauge.point.id()?,
                last: gauge.state(at),
                is_believed: gauge.reading(at.1, &self.rules).is_ok(),
                is_recalled: gauge.is_recalled,
                has_moved: gauge.has_moved,
            })
        };
        Switchgear {
            gateway: self.gateway.clone(),
            former: self.former.clone(),
            points: self.of_lot(Lot::Switchgear).filter_map(reading).collect(),
            dropped: self.dropped.clone(),
            devices: self.devices.clone(),
            stores: Vec::from_iter(self.of_lot(Lot::Charges).map(|it| it.1.point.name.clone())),
        }
    }

    /// `None` says that the area didn't answer.
    pub fn sign(&mut self, mut parcel: Parcel, receipt: Option<Receipt>, now: Instant) {
        let round = &mut self.rounds[parcel.lot as usize];
        let Some(Ok(passed_over)) = receipt else {
            let refusal = receipt.and_then(Result::err).filter(|it| it != NOT_ACTIVE);
            round.refusal = refusal.or(round.refusal.take());
            round.retry_at = Some((parcel.occasion.0, now + RETRY));
            return;
        };
        for &(place, changes) in &parcel.gauges {
            self.gauges[place].note_delivered(changes);
            let was_taken = round.last.iter().any(|last| {
                last.occasion.0 == parcel.occasion.0
                    && last.gauges.binary_search_by_key(&place, |it| it.0).is_ok()
            });
            if parcel.lot == Lot::Switchgear && !was_taken {
                self.unconfirmed.push(self.gauges[place].point.station);
            }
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
