//! Keeps the log of deliveries, and holds it against the other copy's and the registry's.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::SystemTime;

use inbox::{Absence, Arrival, Arrivals, Content, Delivery, Files, Order, Way};
use jiff::{SignedDuration, Timestamp};
use summary::Digest;

use super::{State, Witnessed, is_witnessed};
use crate::station::clock::{Answers, Bounds, Now, TOLERANCE};
use crate::station::inputs::{FORECAST, Inputs, absence};
use crate::station::record::{
    Circumstances, Entry, Log, Logged, Recall, Record, is_part_of_copy, slack_of_copy, trails_copy,
};

const MISSED: &str = "the other copy has had a newer one: start that copy, or deliver it again";
const CONFLICT: &str =
    "the other copy has had another, and either may be the newer: deliver the right one again";

/// By file.
pub type Deliveries = BTreeMap<String, Delivery>;

#[derive(Default)]
pub struct Dating {
    log: Log,
    /// What this process has logged so far, and the files that were then in force.
    arrivals: Arrivals,
    files: Files,
    /// The registry's time, once most replicas have agreed on it.
    bounds: Option<Bounds>,
    /// Whether that may have been ahead when the log was dated.
    was_ahead: bool,
    /// Those that were dated before this process began, or the time went back. No such date wins by itself.
    unsure: BTreeSet<u64>,
    /// By id, each that has yet to be dated by such a time.
    undated: BTreeMap<u64, Span>,
    /// What the active copy has in force.
    shipped: Deliveries,
    /// As its [`State::pair_began`].
    pair_began: Option<Timestamp>,
    /// Whether this process began with no record of the area, and has yet to run it.
    is_new: bool,
    /// The forecasts from before one that came unwatched. Another that nobody saw may have changed their rows.
    pub unsure_forecasts: Vec<Digest>,
    /// Whether the last process ran the area on this record, and this one hasn't had to wait.
    has_ruled: bool,
    /// What the standby last had in force.
    held: Deliveries,
    /// Whether the standby took the last update.
    is_heard: bool,
    pub witnessed: Witnessed,
    /// Each file that may be older than the one that the registry has witnessed, with what to say of it.
    pub missed: BTreeMap<String, String>,
    pub is_due: bool,
}

/// When a delivery was sent, if that is known, and when it had come, by the boot clock.
type Span = (Option<SignedDuration>, SignedDuration);

fn dated(log: &Log) -> BTreeSet<u64> {
    let all = log.values().flat_map(|it| [&it.last, &it.in_force]);
    all.filter(|it| it.until < Timestamp::MAX)
        .map(|it| it.id)
        .collect()
}

impl Dating {
    pub fn new(record: &Record, is_behind: bool) -> Self {
        Self {
            log: Log::clone(&record.deliveries),
            unsure: dated(&record.deliveries),
            has_ruled: !is_behind && !record.is_foreign && record.writer > 0,
            is_new: record.writer == 0,
            is_due: true,
            ..Self::default()
        }
    }

    /// Whether a file has changed since a copy refused one in place of that which `stood`.
    pub fn outdates(&self, name: &str, stood: Option<Digest>) -> bool {
        let is_other = |it: &Logged| it.in_force.digest != stood;
        self.missed.contains_key(name) || self.log.get(name).is_some_and(is_other)
    }

    pub fn take_time(&mut self, answers: &Answers, now: Now) {
        if let Some(new) = answers.bounds(now) {
            let old = self.bounds.replace(new);
            let is_set_back = old.is_some_and(|it| it.latest(now) > new.latest(now) + TOLERANCE);
            self.was_ahead |= old.is_none() || is_set_back;
            if is_set_back {
                self.unsure = dated(&self.log);
            }
        }
        self.is_due = true;
    }

    pub fn hear(&mut self, witnessed: Witnessed) {
        self.witnessed.hear(witnessed);
        self.is_due = true;
    }

    pub fn stand_by(&mut self) {
        self.has_ruled = false;
        self.held.clear();
    }

    /// The active copy has these in force, and its files are about to follow.
    pub fn take_shipment(
        &mut self,
        mut shipped: Deliveries,
        pair_began: Option<Timestamp>,
        now: Now,
    ) {
        for (name, theirs) in &mut shipped {
            (self.bounds.iter()).for_each(|it| theirs.has_come_by(it.latest(now)));
            let own = self.log.entry(name.clone()).or_default();
            for own in [&mut own.last, &mut own.in_force] {
                if own.digest == theirs.digest {
                    own.join(theirs);
                }
            }
        }
        (self.shipped, self.pair_began, self.is_due) = (shipped, pair_began, true);
    }

    /// The standby has these in force, if it has answered.
    pub fn take_receipt(&mut self, held: Option<Deliveries>) {
        self.is_due |= std::mem::replace(&mut self.is_heard, held.is_some()) && held.is_none();
        let Some(held) = held else { return };
        for (name, own) in &mut self.log {
            let twin = held.get(name).filter(|it| it.digest == own.in_force.digest);
            own.twin = twin.map(|it| it.id);
            // It may know that these bytes followed the ones that the registry has witnessed.
            if let Some(twin) =
                twin.filter(|_| self.missed.contains_key(name) && own.last == own.in_force)
            {
                own.in_force.join(twin);
                own.in_force.follow(twin);
                (own.last, self.is_due) = (own.in_force.clone(), true);
            }
        }
        self.is_due |= self.held != held;
        self.held = held;
    }

    /// Whether the last delivery here is earlier or later than the `shipped` one.
    fn order(&self, logged: &Logged, shipped: &Delivery) -> Order {
        let own = &logged.last;
        // The area began without such a list, though this one was there by then.
        let is_left_over = self.is_new
            && logged.arrival.way == Way::Found
            && *shipped == Delivery::default()
            && Some(own.copied.unwrap_or(own.until)) < self.pair_began;
        match own.order(shipped) {
            Order::Later if is_left_over => Order::Earlier,
            order => order,
        }
    }

    fn in_force(&self, name: &str) -> Delivery {
        let logged = self.log.get(name).map(|it| it.in_force.clone());
        logged.unwrap_or_default()
    }

    /// Gives each delivery its span in the registry's time.
    fn date(&mut self, now: Now) {
        let all = self
            .log
            .values()
            .flat_map(|it| [it.last.id, it.in_force.id]);
        let all = BTreeSet::from_iter(all);
        self.undated.retain(|id, _| all.contains(id));
        let Some(bounds) = self.bounds else { return };
        for logged in self.log.values_mut() {
            // Nothing timed it. The file system's word can show that it is old, if this clock is right.
            let placed = now.on_boot_clock(logged.arrival.placed);
            let is_credible = bounds.bear_out(now) && logged.arrival.placed <= now.files;
            let found =
                (logged.last.until == Timestamp::MAX && is_credible).then_some(logged.last.id);
            let had_come =
                (self.was_ahead && is_credible && logged.arrival.content != Content::Missing)
                    .then(|| (logged.last.id, bounds.at(placed, now)));
            for it in [&mut logged.last, &mut logged.in_force] {
                if let Some((id, [early, late])) = had_come
                    && id == it.id
                    && it.from > late + TOLERANCE
                {
                    it.from = early;
                }
                let span = self.undated.get(&it.id).copied();
                if let Some((from, until)) =
                    span.or((found == Some(it.id)).then_some((None, placed)))
                {
                    it.from = from.map_or(it.from, |from| bounds.at(from, now)[0]);
                    it.until = bounds.at(until, now)[1].max(it.from);
                }
                if it.until == Timestamp::MAX {
                    it.until = bounds.at(now.on_boot_clock(now.files), now)[1];
                }
                it.has_come_by(bounds.latest(now));
            }
        }
        self.was_ahead &= !bounds.bear_out(now);
        if bounds.still_hold(now) {
            self.undated.clear();
        }
    }
}

impl State {
    /// What is in force here.
    pub fn deliveries(&self) -> Deliveries {
        let log = self.dating.log.iter();
        (log.map(|(name, it)| (name.clone(), it.in_force.clone()))).collect()
    }

    /// When the area first ran as a pair, unless this copy may lack a file that came since.
    pub fn pair_began(&self) -> Option<Timestamp> {
        (self.dating.witnessed.began).filter(|_| self.dating.missed.is_empty())
    }

    pub fn has_dated_as_active(&self) -> bool {
        self.role.is_confirmed && !self.dating.is_due
    }

    /// Whether the other copy is known to have a newer file. In a conflict it is no better off.
    pub fn has_missed_input(&self) -> bool {
        self.dating.missed.values().any(|it| it.ends_with(MISSED))
    }

    /// Whether what this folder has under a name gives way to what the active copy has shipped.
    pub fn yields_to_shipment(&self, name: &str) -> bool {
        let (own, none) = (&self.dating, Delivery::default());
        let shipped = own.shipped.get(name).unwrap_or(&none);
        let Some(logged @ Logged { last, arrival, .. }) = own.log.get(name) else {
            return true;
        };
        match own.order(logged, shipped) {
            Order::Earlier => true,
            Order::Same => last.id == shipped.id || arrival.content == Content::Missing,
            Order::Later => false,
            // Its rows have their own times, by which it is judged again.
            Order::Conflict => !is_witnessed(name) && arrival.way != Way::Watched,
        }
    }

    /// A shipment can't replace a file that is being written, or that comes just then.
    pub fn is_behind_shipment(&self) -> bool {
        self.dating.shipped.iter().any(|(name, shipped)| {
            (self.dating.log.get(name))
                .is_some_and(|it| self.dating.order(it, shipped) == Order::Earlier)
        })
    }

    /// Whether the registry has witnessed a forecast whose rows this copy's record may lack.
    pub(super) fn has_missed_forecast(&self) -> bool {
        let (Ok(inputs), own) = (&self.revision.value, self.dating.in_force(FORECAST)) else {
            return false;
        };
        let network = self.dating.in_force(&inputs.network_file);
        let seen = self.dating.witnessed.of(FORECAST, &own, &network);
        let all = Vec::from_iter(
            seen.iter()
                .flat_map(|it| it.digest.iter().chain(&it.former)),
        );
        let had = &self.role.forecasts;
        match all.iter().position(|it| Some(*it) == had.first()) {
            Some(known) => all[..known].iter().any(|it| !had.contains(it)),
            None => all
                .into_iter()
                .any(|it| own.digest != Some(*it) && !own.has_had(Some(*it))),
        }
    }

    /// Whether the forecast came unwatched. Others may then have come and gone, and changed a row that it has dropped.
    pub(super) fn has_found_forecast(&self, inputs: &Inputs) -> bool {
        let is_found = |it: &Logged| {
            it.arrival.content == Content::File(inputs.forecast) && it.arrival.follows_gap
        };
        !self.follows_directly(self.record.recall.forecast(), inputs)
            && self.dating.log.get(FORECAST).is_some_and(is_found)
    }

    /// Whether the forecast in force is the `last` one, or is known to have taken its place.
    pub(super) fn follows_directly(&self, last: Option<Digest>, inputs: &Inputs) -> bool {
        let is_next =
            |it: &Arrival| (it.content, it.replaced) == (Content::File(inputs.forecast), last);
        last.is_none_or(|it| it == inputs.forecast)
            || self.revision.arrivals.get(FORECAST).is_some_and(is_next)
    }

    /// Logs whatever the revision is the first to show. One copy alone does too, since it may get another.
    pub(super) fn log_deliveries(&mut self) {
        let (revision, is_paired) = (self.revision.clone(), self.role.is_paired);
        let names = revision.arrivals.keys();
        let names = Vec::from_iter(names.filter(|it| is_paired || is_witnessed(it)));
        let is_copy = |name: &&String| is_part_of_copy(&self.dating.log, &revision.arrivals, name);
        for (name, is_copy) in names.iter().zip(Vec::from_iter(names.iter().map(is_copy))) {
            let arrival = revision.arrivals[*name];
            let before = self.dating.arrivals.insert((*name).clone(), arrival);
            if before != Some(arrival) {
                self.log_arrival(name, arrival, is_copy, before.is_none());
            }
            if revision.value.is_ok() {
                self.log_in_force(name);
            }
        }
        if revision.value.is_ok() && !names.is_empty() {
            self.dating.files = revision.files.clone();
            (self.dating.log).retain(|it, _| {
                names.contains(&it) || is_witnessed(it) && revision.files.contains_key(it)
            });
            (self.dating.arrivals).retain(|it, _| names.contains(&it));
        }
        self.dating.is_due = true;
    }

    fn log_arrival(&mut self, name: &str, mut arrival: Arrival, is_copy: bool, is_first: bool) {
        let (now, own) = (self.now, &mut self.dating);
        let logged = own.log.entry(name.into()).or_default();
        let trails = |time| trails_copy(&self.revision.arrivals, name, time);
        let is_copy = is_copy && !trails(arrival.stamp - slack_of_copy(&self.revision.arrivals));
        let is_gone = matches!(arrival.content, Content::Removed | Content::Missing);
        if arrival.way == Way::Imposed {
            logged.last = own.shipped.get(name).cloned().unwrap_or_default();
        } else if is_gone && absence(name) == Absence::Usual {
            // The area itself took it away, which outdates no other.
            logged.last.digest = None;
        } else if is_gone && is_first && logged.arrival.content == Content::Removed {
            return;
        } else if is_gone
            && (arrival.content, absence(name)) != (Content::Removed, Absence::Meaningful)
        {
            // It was lost, which says nothing of the other copy's.
            let stands = self.revision.files.contains_key(name) || logged.in_force.digest.is_none();
            logged.last = Some(logged.in_force.clone())
                .filter(|_| stands)
                .unwrap_or_default();
            return logged.arrival = Arrival::MISSING;
        } else if logged.is_news(&arrival, is_copy) {
            let unique = (
                name,
                arrival,
                logged.last.id,
                now.steady,
                &self.config.standby.as_ref().map(|it| &it.peer),
            );
            let unique = Digest::of(&postcard::to_stdvec(&unique).unwrap_or_default());
            let rules = self.role.is_confirmed || own.has_ruled;
            let date = match trails(arrival.placed) && !logged.has_had(arrival.content) {
                true => arrival.placed,
                false => arrival.stamp,
            };
            let known = Circumstances {
                id: u64::from_le_bytes(*unique.0.first_chunk().expect("it is longer")),
                rules,
                date: self.horizon.clock.date(date.min(now.files), now),
                is_copy,
            };
            if name == FORECAST && (arrival.follows_gap || arrival.follows_loss) {
                let all = self.record.recall.forecasts();
                own.unsure_forecasts = all
                    .filter(|it| Content::File(*it) != arrival.content)
                    .collect();
            }
            let may_be_late = logged.note(arrival, known);
            if let Some([from, until]) = arrival.between {
                let sent: SystemTime = if may_be_late {
                    arrival.stamp.min(from)
                } else {
                    from
                };
                let sent = logged
                    .last
                    .copied
                    .is_none()
                    .then(|| now.on_boot_clock(sent));
                own.undated
                    .insert(logged.last.id, (sent, now.on_boot_clock(until)));
            }
            // It answers the call for another delivery.
            if rules && arrival.way == Way::Watched && own.missed.contains_key(name) {
                let seen = own.witnessed.of(name, &logged.last, &Delivery::default());
                let others = seen.iter().chain(own.shipped.get(name));
                others.for_each(|it| logged.last.follow(it));
            }
        } else {
            arrival.follows_gap = logged.arrival.follows_gap;
        }
        logged.arrival = arrival;
    }

    fn log_in_force(&mut self, name: &str) {
        let (own, file) = (&mut self.dating, self.revision.files.get(name));
        let logged = own.log.entry(name.into()).or_default();
        let digest = match file {
            Some(_) if own.files.get(name) == file => logged.in_force.digest,
            _ => file.map(|it| Digest::of(&it.bytes)),
        };
        let known = [
            Some(&logged.last),
            Some(&logged.in_force),
            own.shipped.get(name),
        ];
        let same = known.into_iter().flatten().find(|it| it.digest == digest);
        logged.in_force = match same {
            Some(same) => same.clone(),
            None if digest.is_none() => Delivery::default(),
            // A list that may have been cut short is in force with the rows that it lost.
            None => Delivery {
                digest,
                ..logged.last.clone()
            },
        };
    }

    pub(super) fn date_inputs(&mut self) {
        if self.dating.is_due && self.horizon.clock.is_set() {
            self.dating.is_due = false;
            self.dating.date(self.now);
            if let (Ok(inputs), true) = (self.revision.value.clone(), self.role.is_paired) {
                let was_missed = self.dating.missed.contains_key(FORECAST);
                self.find_missed(&inputs);
                // The next forecast may have dropped rows that the missed one changed.
                if self.dating.missed.contains_key(FORECAST) && !self.is_waiting() {
                    self.note(Recall::forget(Some(&inputs)));
                } else if was_missed && self.role.is_confirmed {
                    // The one in force has turned out to be the newest, so its own rows count again.
                    self.forget_rows();
                }
                if self.role.is_confirmed && self.dating.missed.is_empty() {
                    self.vouch(&inputs);
                }
            }
        }
        let (log, saved) = (&self.dating.log, &self.record.deliveries);
        let names = BTreeSet::from_iter(log.keys().chain(saved.keys()));
        let changed = names
            .into_iter()
            .filter(|it| log.get(*it) != saved.get(*it));
        let entry =
            |name: &String| Entry::Delivered(name.clone(), log.get(name).cloned().map(Arc::new));
        for entry in Vec::from_iter(changed.map(entry)) {
            self.note(entry);
        }
    }

    fn find_missed(&mut self, inputs: &Inputs) {
        let (own, mut missed) = (&mut self.dating, BTreeMap::new());
        let network = own.in_force(&inputs.network_file);
        for (name, logged) in own.log.iter_mut().filter(|it| inputs.reads(it.0)) {
            let shipped = own.shipped.get(name).filter(|_| is_witnessed(name));
            if shipped.is_some_and(|it| {
                logged.in_force.order(it) == Order::Conflict
                    && logged.last.order(it) == Order::Conflict
            }) {
                missed.insert(name.clone(), format!("{name}: {CONFLICT}"));
            }
            // A copy with no record vouched for what it found, though the other may have had a later one.
            let was_passed_over = |it: &Delivery| {
                logged.in_force.until < it.until
                    && Some(it.until) < own.witnessed.resumed
                    && matches!(logged.in_force.order(it), Order::Earlier | Order::Conflict)
            };
            if own.held.get(name).is_some_and(was_passed_over) {
                missed.insert(name.clone(), format!("{name}: {CONFLICT}"));
            }
            let Some(mut seen) = own.witnessed.of(name, &logged.in_force, &network) else {
                continue;
            };
            (own.bounds.iter()).for_each(|it| seen.has_come_by(it.latest(self.now)));
            seen.former.clear();
            let cause = match logged.in_force.order(&seen) {
                Order::Earlier => MISSED,
                Order::Conflict => CONFLICT,
                Order::Later if logged.in_force.knows(&seen) || seen.until == Timestamp::MIN => {
                    continue;
                }
                Order::Later if own.unsure.contains(&logged.in_force.id) => CONFLICT,
                Order::Later => {
                    // While its date is sure, note what that shows.
                    if own.bounds.is_some_and(|it| it.still_hold(self.now)) {
                        if logged.last == logged.in_force {
                            logged.last.follow(&seen);
                        }
                        logged.in_force.follow(&seen);
                    }
                    continue;
                }
                Order::Same => {
                    if logged.last == logged.in_force {
                        logged.last.join(&seen);
                    }
                    logged.in_force.join(&seen);
                    continue;
                }
            };
            missed.insert(name.clone(), format!("{name}: {cause}"));
        }
        if std::mem::replace(&mut own.missed, missed) != own.missed {
            self.change();
        }
    }

    /// The active copy's files are now the newest that anyone knows of, however they came.
    fn vouch(&mut self, inputs: &Inputs) {
        let (time, own) = (self.time(), &mut self.dating);
        let network = own.in_force(&inputs.network_file);
        own.witnessed.retain(|name| inputs.reads(name));
        let has_run = self.heard.as_ref().is_some_and(|it| it.incarnation > 1);
        if std::mem::take(&mut own.is_new) && own.shipped.is_empty() && has_run {
            own.witnessed.resume(time);
        }
        own.witnessed.begin_by(time);
        own.shipped.clear();
        for (name, logged) in own.log.iter_mut().filter(|it| inputs.reads(it.0)) {
            (logged.last.copied, logged.in_force.copied) = (None, None);
            if is_witnessed(name) && logged.in_force != Delivery::default() {
                own.witnessed
                    .vouch(name, &logged.in_force, &network, time, own.is_heard);
            }
        }
    }
}
