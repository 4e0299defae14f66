//! What each store holds, as an interval. A battery that may hold anything stays idle, and such a charger
//! keeps to its plan, so that nothing rests on it.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use agent::Setting;
use grid::{Conditions, Device, Kind, PERIOD};
use jiff::Timestamp;

use super::State;
use super::booking::may_be_clipped;
use crate::clock::{Sighting, TOLERANCE};
use crate::inputs::charge::{
    Charges, Delivered, Filed, LONGEST_PROJECTION, MAY_BE_KWH, Reading, Rows, in_future,
};
use crate::inputs::{CHARGE, Inputs};
use crate::record::gain::{Gain, Gains};
use crate::record::{ChargeSamples, Entry, Gauges, Projection, Record, Source, Unseen};
use crate::search::Case;

/// A store is named once its state is unsure by this share of its range.
const UNSURE: f64 = 0.1;
/// How many deliveries can wait for the time to be known.
const MOST_UNDATED: usize = 64;

pub struct Readings {
    /// What came while the time was in doubt.
    undated: Vec<Undated>,
    /// The last documents that the record has.
    dated: Arc<Charges>,
    /// By file, when a gateway last brought this process what that has.
    pub sampled: BTreeMap<&'static str, Sighting>,
    /// The record's, after the undated ones.
    gauges: Arc<Gauges>,
    /// Each tie's revision, and when this process first heard of it.
    pub noticed: BTreeMap<String, (u64, Duration)>,
}

enum Undated {
    Documents(Arc<Charges>),
    /// With when they came, by the boot clock.
    Samples(Arc<Rows>, Duration),
}

impl Readings {
    pub fn of(record: &Record) -> Self {
        Self {
            undated: Vec::new(),
            dated: Arc::default(),
            sampled: BTreeMap::new(),
            gauges: record.gauges.clone(),
            noticed: BTreeMap::new(),
        }
    }
}

/// What is amiss with the stores, in order of id.
#[derive(Default)]
pub struct Amiss<'a> {
    /// Each battery whose charge is unknown, with the cause.
    pub unknown: BTreeMap<&'a String, String>,
    pub remarks: Vec<(&'a Device, String)>,
}

impl State {
    pub(super) fn take_charges(&mut self) {
        let (stores, samples) = (&self.revision.charges.stores, &self.record.samples.charges);
        if samples.keys().any(|id| stores.get(id).is_none()) {
            let mut samples = ChargeSamples::clone(samples);
            samples.retain(|id, _| stores.get(id).is_some());
            self.note(Entry::ChargeSamples(samples.into()));
        }
        self.gauge(Undated::Documents(self.revision.charges.clone()));
    }

    pub(super) fn gauge_samples(&mut self, rows: Arc<Rows>) {
        self.gauge(Undated::Samples(rows, self.now.steady));
    }

    fn gauge(&mut self, new: Undated) {
        let undated = &mut self.readings.undated;
        undated.drain(..undated.len().saturating_sub(MOST_UNDATED));
        undated.push(new);
        self.date_readings();
    }

    /// A row's date is judged by when it came. That is recorded only once the time is sure.
    pub(super) fn date_readings(&mut self) {
        if self.readings.undated.is_empty() || self.is_mirror() || !self.horizon.clock.is_set() {
            return;
        }
        let mut gauges = Gauges::clone(&self.record.gauges);
        let now = self.horizon.clock.latest(self.now);
        let then = |steady| now - self.now.steady.saturating_sub(steady);
        let mut last = self.readings.dated.clone();
        for undated in &self.readings.undated {
            let charges = match undated {
                Undated::Documents(charges) => charges,
                Undated::Samples(rows, came) => {
                    gauges.tidy(&last, now);
                    gauges.take(&rows.by_store, Source::Gateway, then(*came));
                    continue;
                }
            };
            gauges.tidy(charges, now);
            // A start may have found samples that the record had lost.
            let is_first = last.stores.iter().next().is_none();
            for (id, (row, came)) in self.record.samples.charges.iter().filter(|_| is_first) {
                gauges.take([(id, row)], Source::Gateway, now.min(*came));
            }
            for Delivered { id, sighting, rows } in charges.beyond(&last) {
                // It may have waited through a stop, or at the other copy.
                let waited = Some(sighting.first_age()).filter(|it| *it > TOLERANCE.unsigned_abs());
                let came = match self.inherited_age(sighting) {
                    Some(age) => now - age,
                    None => then(sighting.at.steady) - waited.unwrap_or_default(),
                };
                let came = gauges.date(id, came);
                if !self.is_in_mwh(rows, &gauges) {
                    for (store, row) in rows.all().filter(|it| rows.in_either_unit.contains(it.0)) {
                        row.iter().for_each(|it| gauges.bar(store, *it));
                    }
                }
                gauges.take(rows.all(), id.name.revision.into(), came);
            }
            last = charges.clone();
        }
        self.readings.gauges = gauges.into();
        self.change();
        if self.horizon.clock.is_sure(self.now) {
            self.readings.undated.clear();
            self.readings.dated = last;
            if !self.config.trial && self.readings.gauges != self.record.gauges {
                self.note(Entry::Gauges(self.readings.gauges.clone()));
            }
        }
    }

    /// A file in kWh whose stores are mostly all but empty looks just like one with a stuck gauge. So there, most
    /// stores must be nearer to their figure than to a thousandth of it, by their last readings and outputs.
    fn is_in_mwh(&self, rows: &Rows, gauges: &Gauges) -> bool {
        let mut projections = BTreeMap::new();
        let votes = rows.in_either_unit.iter().filter_map(|id| {
            let ((time, figure), (then, mwh)) =
                (*rows.by_store[id].as_ref().ok()?, gauges.newest(id)?);
            let [from_then, from_now] = [then, time].map(|it| {
                let project = || self.record.account.projection(Some(it), time);
                projections
                    .entry((it, time))
                    .or_insert_with(project)
                    .gain(id)
                    .mwh
            });
            let miss = |it: f64| (mwh + from_then - from_now - it).abs();
            Some(if miss(figure) < miss(figure / 1e3) {
                1
            } else {
                -1
            })
        });
        votes.sum::<i64>() > 0
    }

    /// A store's latest reading, or why its last row is unusable. `None` if it has no row.
    fn live_row(&self, id: &str, filed: Option<&Filed>) -> Option<Reading> {
        let gauges = &self.readings.gauges;
        let filed = filed.map(|it| {
            let is_unsure = it.document.rows.in_either_unit.contains(id)
                && it.last.iter().any(|row| gauges.is_barred(id, *row));
            (
                if is_unsure {
                    Err(MAY_BE_KWH.into())
                } else {
                    it.last.clone()
                },
                gauges.came(&it.document.id).unwrap_or(self.time()),
            )
        });
        let sampled = self.record.samples.charges.get(id).cloned();
        // Whichever came last says whether the gauge is sound.
        let (row, came) = filed.into_iter().chain(sampled).max_by_key(|it| it.1)?;
        Some(row.and_then(|it| gauges.judge(id, it, came)))
    }

    /// The same for a trial, whose time is its cycle's.
    fn trial_row(&self, id: &str, filed: Option<&Filed>, start: Timestamp) -> Option<Reading> {
        // A day is verified again until the next has begun, so a reading may be from its second period.
        let judge = |row: &Reading| match row {
            Ok(row) if row.0 > start + PERIOD * 2 => Err(in_future(row.0)),
            row => row.clone(),
        };
        let filed = filed.map(|Filed { last, latest, .. }| {
            let (latest, revision) = latest
                .as_ref()
                .map(|it| (it.0, it.1.id.name.revision))
                .unzip();
            (
                judge(last).and_then(|it| judge(&Ok(latest.unwrap_or(it)))),
                revision,
            )
        });
        let sampled = self.record.samples.charges.get(id).map(|it| judge(&it.0));
        match (filed, sampled) {
            (Some((Ok(row), Some(revision))), Some(Ok(sample)))
                if (row.0, revision.into()) > (sample.0, Source::Gateway) =>
            {
                Some(Ok(row))
            }
            (filed, sampled) => sampled.or(filed.map(|it| it.0)),
        }
    }

    /// Gives `conditions` each store's state and spread at their start.
    ///
    /// A charger that is never read is as far from its plan as this area has told it to go.
    pub(super) fn charge<'a>(
        &'a self,
        inputs: &Inputs,
        setting: &Setting,
        conditions: &mut Conditions,
        last: Option<&Case>,
    ) -> Amiss<'a> {
        let start = conditions.start;
        // An old file supports no new promise. One that has been made is kept while its readings last.
        let is_ordered = (self.record.orders.iter())
            .any(|it| it.is_live && it.start == start && it.schedule.is_some());
        let is_fresh = is_ordered || self.check_age(CHARGE).is_ok();
        let gauges = setting.is_live.then_some(&*self.readings.gauges);
        let by_ties = gauges.map(|_| {
            let present = &conditions.branches;
            [
                latest_behind(inputs, present, |tie| self.last_switch(tie, setting)),
                latest_behind(inputs, present, |tie| self.overlap_end(tie, start)),
            ]
        });
        let (mut amiss, mut states) = (Amiss::default(), Vec::new());
        let mut shared = self.record.account.projection(None, start);
        for (store, filed) in self.revision.charges.by_store() {
            let id = &store.id;
            let row = match gauges {
                Some(_) => self.live_row(id, filed),
                None => self.trial_row(id, filed, start),
            };
            let reading = row.clone().or_else(|| gauges?.newest(id).map(Ok));
            let reading = (reading.filter(|_| is_fresh))
                .unwrap_or_else(|| Err(format!("{CHARGE} has no recent reading for it")));
            let by_ties = [0, 1].map(|it| by_ties.as_ref()?[it].get(id).copied());
            let mut carry = |time, mwh| {
                if shared.read_at != time {
                    shared = self.record.account.projection(time, start);
                }
                self.carry_forward(store, (&shared, mwh), setting.is_live, by_ties, start)
            };
            let mut state = reading.and_then(|(time, mwh)| carry(Some(time), mwh));
            let is_charger = store.kind == Kind::Charger;
            // One bad row undoes no promise that counted on that battery.
            let is_promised = || is_ordered && last.is_none_or(|it| !it.idle.contains(id));
            if let Err(cause) = state.clone()
                && (is_charger || is_promised())
            {
                let is_counted =
                    is_charger && row.is_none() && gauges.is_none_or(|it| it.was_never_read(id));
                match gauges
                    .and_then(|it| it.newest(id))
                    .map(|(time, mwh)| carry(Some(time), mwh))
                {
                    Some(Ok(last)) => {
                        let remark = format!("keeps its last good reading: {cause}");
                        amiss.remarks.extend(row.as_ref().map(|_| (store, remark)));
                        state = Ok(last);
                    }
                    None if is_counted => state = carry(None, store.energy),
                    _ => {}
                }
            }
            match state {
                Ok(Gain { mwh, spread }) => {
                    states.push((id.clone(), mwh));
                    (conditions.spreads).extend((spread != [0.0; 2]).then(|| (id.clone(), spread)));
                    if spread[0] + spread[1] > UNSURE * (store.energy_max - store.energy_min) {
                        let remark = "offers less until it is read, since its state is unsure";
                        amiss.remarks.push((store, remark.into()));
                    }
                }
                Err(cause) if store.kind == Kind::Charger => {
                    states.push((id.clone(), Conditions::UNKNOWN));
                    amiss
                        .remarks
                        .push((store, format!("keeps to its plan: {cause}")));
                }
                Err(cause) => drop(amiss.unknown.insert(id, cause)),
            }
        }
        conditions.stores = states.into_iter().collect();
        conditions.held = self.record.held.at(start);
        amiss
    }

    /// The part of each store's doubt that has come since the first period of `case` began.
    pub(super) fn unseen_in_period(&self, case: &Case) -> BTreeMap<String, Unseen> {
        let start = case.day.start;
        let of_store = |store: &Device| {
            case.conditions.spreads.get(&store.id)?;
            let since = match self.readings.gauges.newest(&store.id) {
                Some((read_at, _)) => read_at.max(start),
                None => (store.kind == Kind::Charger).then_some(start)?,
            };
            let unseen = self
                .record
                .account
                .unseen(store, since.max(self.record.mistimed_until)..start + PERIOD);
            (unseen.periods > 0.0).then(|| (store.id.clone(), unseen))
        };
        case.area.devices.iter().filter_map(of_store).collect()
    }

    /// From a reading, or from before the whole account, to `start`.
    fn carry_forward(
        &self,
        store: &Device,
        (projection, mwh): (&Projection, f64),
        is_live: bool,
        [switched, overlap_end]: [Option<Timestamp>; 2],
        start: Timestamp,
    ) -> Result<Gain, String> {
        let (account, read_at) = (&self.record.account, projection.read_at);
        let (mut state, mut spread) = (
            projection.gain(&store.id),
            account.doubt(store, read_at, start),
        );
        if let Some((from, until)) = read_at.zip(overlap_end) {
            // Such a charger's plan is booked too.
            let has_row = |it: &Gains| it.contains_key(&store.id) && !may_be_clipped(store);
            let more = account.doubt_untold(store, from..until, has_row);
            spread = [0, 1].map(|way| spread[way] + more[way]);
        }
        state = state + Gain { mwh, spread };
        if read_at.is_some() && store.kind == Kind::Battery {
            state.mwh -= projection.spilled(store, mwh);
        }
        let is_anywhere =
            state.mwh - spread[0] < store.energy_min && state.mwh + spread[1] > store.energy_max;
        let cause = if read_at.is_some_and(|it| start.duration_since(it) > LONGEST_PROJECTION) {
            "over 2 hours before the first period"
        } else if !is_live {
            return Ok(state.mwh.into());
        } else if read_at < switched {
            // The neighbour's orders are unknown.
            "and its tie has switched since"
        } else if read_at < self.record.wiring.changes.get(&store.id).map(|it| it.1) {
            "before that id was this store's"
        } else if is_anywhere {
            "and nothing recorded what it was told since"
        } else {
            return Ok(state);
        };
        let when = read_at.map_or("never read".into(), |time| format!("read at {time}"));
        Err(format!("it was {when}, {cause}"))
    }

    /// Records when it heard of each tie's revision. An earlier release's record has only the revision.
    pub(super) fn note_news(&mut self) {
        let known = self.record.heard.as_ref().map(|it| &it.0.ties);
        let news = self
            .readings
            .noticed
            .iter()
            .filter_map(|(id, &(revision, at))| {
                let feeder = self.heard.as_ref()?.feeders.get(id)?.clone();
                let was_known = || known?.get(id).filter(|it| it.revision == revision);
                let time = match self.record.news.get(id) {
                    Some(noted) if noted.0 == revision => noted.1.min(self.time()),
                    None if was_known().is_some() => Timestamp::UNIX_EPOCH,
                    _ => self.time_at(at),
                };
                Some((id.clone(), (revision, time, feeder)))
            });
        // A tie that has been removed matters for as long as the config has it.
        let mut all = self.record.news.clone();
        all.retain(|id, _| self.config.ties.iter().any(|it| it.tie == *id));
        all.extend(news);
        if all != self.record.news {
            self.note(Entry::News(all));
            self.change();
        }
    }

    /// An administrator's order dates only the spell that it begins, and not always that.
    fn last_switch(&self, id: &str, setting: &Setting) -> Option<Timestamp> {
        let tie = setting.ties.get(id)?;
        let is_undated = matches!(&tie.spells[..], [_, .., last] if last.since.is_none());
        let noticed = || {
            self.time_at(
                self.readings
                    .noticed
                    .get(id)
                    .map_or(self.now.steady, |it| it.1),
            )
        };
        let dates = tie.spells.iter().filter_map(|it| it.since);
        let dates = dates
            .chain([tie.switched_at])
            .chain(is_undated.then(noticed));
        let date = dates.max().filter(|it| *it > Timestamp::UNIX_EPOCH)?;
        // The last feeder's orders went on until the switch was reported.
        let heard = self.record.news.get(id).map(|it| it.1);
        Some(heard.filter(|it| *it > date + TOLERANCE).unwrap_or(date))
    }
}

/// For each device, the latest time of any tie that it stands behind.
fn latest_behind(
    inputs: &Inputs,
    present: &BTreeMap<usize, bool>,
    time_of: impl Fn(&str) -> Option<Timestamp>,
) -> HashMap<String, Timestamp> {
    let mut apart = present.clone();
    apart.extend(inputs.ties.values().map(|row| (*row, false)));
    let mut latest = HashMap::new();
    for (tie, &row) in &inputs.ties {
        let Some(time) = time_of(tie) else {
            continue;
        };
        // The section may have been switched within, or lie behind or beside another tie.
        for states in [&BTreeMap::new(), present, &apart] {
            let behind = inputs.area.devices_behind_with(row, states);
            for id in behind.unwrap_or_default() {
                let last = latest.entry(id).or_insert(time);
                *last = time.max(*last);
            }
        }
    }
    latest
}
