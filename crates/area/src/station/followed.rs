//! What the stores were told to do, and from when until when, to project their charge forwards.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::time::{Duration, SystemTime};

use disk::{Disk, Format};
use grid::PERIOD;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use summary::Digest;

use super::charge::LONGEST_PROJECTION;
use super::clock::Clock;
use super::gain::{self, Gain, Gains};
use crate::agent::Setting;

const FILE: &str = "followed";
const FORMAT: Format = Format {
    name: "followed periods",
    version: 3,
};
/// It has one sum for each period, and under the epoch the sum of those long past.
const FIRST_FORMAT: Format = Format {
    version: 1,
    ..FORMAT
};
/// A record whose file was made this long after it is a copy, and may be an old one.
const COPIED_AFTER: Duration = Duration::from_secs(1);
/// Past this many gains, the briefest stretches are joined, down to the least number of them.
const MOST_GAINS: usize = 200_000;
const LEAST_STRETCHES: usize = 256;

/// A hash of the rows that the output files have for each period, by its start.
pub type Standing = BTreeMap<Timestamp, Digest>;

/// A part of one period, through which the same outputs stood.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Stretch {
    from: Timestamp,
    until: Timestamp,
    /// What a whole period of them would add to each store.
    gains: Gains,
}

impl Stretch {
    fn length(&self) -> SignedDuration {
        self.until.duration_since(self.from)
    }

    /// How many periods of it have passed at `time`.
    fn passed(&self, time: Timestamp) -> f64 {
        let passed = time.clamp(self.from, self.until).duration_since(self.from);
        passed.div_duration_f64(PERIOD)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Followed {
    /// In order. Between them, no store moves.
    stretches: Vec<Stretch>,
    /// The sum of those that no reading can be from.
    long_ago: Gains,
    /// The sum of what 0.1.0 stored, and the last period that it can have offered. It took a charger
    /// with no reading to be on plan, and that offer is kept to.
    overlooked: Option<(Gains, Timestamp)>,
    /// What stood before this is unknown.
    pub known_since: Option<Timestamp>,
    /// Until when the time with no outputs is booked too. `None` until a running period has had a forecast.
    pub booked_until: Option<Timestamp>,
    /// When it was found not to match the output files.
    doubted_at: Option<Timestamp>,
    #[serde(skip)]
    pub is_copy: bool,
    /// The earliest and the latest origin of the unchecked clocks that some of it was dated or judged by.
    pub unchecked: Option<[Timestamp; 2]>,
    /// That of the last process that kept it, or 0.
    pub incarnation: u64,
    /// The token of a start that was sent to take the next.
    pub start_token: Option<u64>,
    /// Whether the area or the registry has an alarm of it, and whether that was so when this was loaded.
    pub has_alarm: bool,
    #[serde(skip)]
    had_alarm: bool,
    /// The last cycle that it has.
    pub cycle: u64,
    /// What it takes to be in the output files.
    pub standing: Standing,
}

impl Followed {
    /// `standing` is what the output files have now. Where the record says otherwise, one of them
    /// has been lost or put back, and nothing is known of the time since.
    pub fn load(disk: &dyn Disk, state: &Path, standing: Standing, clock: &Clock) -> Self {
        let (saved_at, mut followed) = match FORMAT.load::<(SystemTime, Self)>(disk, FILE) {
            Ok(None) => (SystemTime::now(), Self::default()),
            Ok(Some(saved)) => saved,
            Err(error) => match FIRST_FORMAT.load(disk, FILE) {
                Ok(Some(periods)) => return Self::of_periods(periods, standing),
                _ => {
                    tracing::warn!(%error, "the record of followed periods is unusable");
                    (SystemTime::now(), Self::default())
                }
            },
        };
        let made_at = state.join(FILE).metadata().and_then(|it| it.created());
        followed.is_copy = made_at.is_ok_and(|it| it > saved_at + COPIED_AFTER);
        let periods = standing.keys().chain(followed.standing.keys());
        let differs = |start: &&Timestamp| standing.get(start) != followed.standing.get(start);
        let (first, now) = (periods.filter(differs).min().copied(), clock.now());
        if followed.is_copy || first.is_some_and(|start| start < now) {
            followed.doubt(now);
        }
        // Only the clock says that a period has yet to begin.
        if followed.is_copy || first.is_some() {
            followed.rely_on(clock);
        }
        followed.had_alarm = followed.has_alarm;
        followed
    }

    fn of_periods(periods: BTreeMap<Timestamp, BTreeMap<String, f64>>, standing: Standing) -> Self {
        let periods = periods
            .into_iter()
            .map(|(start, it)| (start, gain::exact(it)));
        let mut periods = BTreeMap::from_iter(periods);
        // 0.1.0 kept no sum, so the count starts with the oldest period that it has.
        let long_ago = periods.remove(&Timestamp::UNIX_EPOCH);
        let last = periods.keys().next_back().filter(|_| long_ago.is_none());
        let overlooked = last.map(|last| {
            let mut sum = Gains::new();
            periods.values().for_each(|it| add(&mut sum, it, 1.0));
            (sum, *last + PERIOD)
        });
        let stretch = |(from, gains)| Stretch {
            from,
            until: from + PERIOD,
            gains,
        };
        Self {
            stretches: periods.into_iter().map(stretch).collect(),
            long_ago: long_ago.unwrap_or_default(),
            overlooked,
            // It doesn't say, so no later result counts against it.
            cycle: u64::MAX,
            standing,
            ..Self::default()
        }
    }

    pub fn save(&self, disk: &dyn Disk) -> io::Result<()> {
        let saved = disk::replace_with(disk, FILE, |draft| {
            // Made before it is dated, so that a slow disk can't make it look like a copy.
            disk.write(draft, 0, &[])?;
            disk.write(draft, 0, &FORMAT.encode(&(SystemTime::now(), self))?)
        });
        // An older record must not be believed at a restart.
        saved.inspect_err(|_| drop(disk.remove(FILE)))
    }

    /// Whether the registry knows of another process since, or of an alarm that this never had.
    pub fn is_belied_by(&self, setting: &Setting) -> bool {
        self.incarnation > 0
            && (setting.incarnation > self.incarnation + 1 || setting.has_alarm && !self.had_alarm)
    }

    /// Keeps the token of the start that follows `setting`, if the record has been kept until then.
    /// Returns whether it does.
    pub fn note_start(&mut self, setting: &Setting, token: Option<u64>) -> bool {
        let is_kept = self.incarnation > 0 && self.incarnation == setting.incarnation;
        self.start_token = token.filter(|_| is_kept && !self.is_copy);
        self.start_token.is_some()
    }

    /// Returns whether that is news.
    pub fn take_incarnation(&mut self, incarnation: u64) -> bool {
        let is_news = std::mem::replace(&mut self.incarnation, incarnation) != incarnation;
        self.start_token.take_if(|_| is_news);
        is_news
    }

    /// Notes that the record is right only if the clock now is.
    pub fn rely_on(&mut self, clock: &Clock) {
        if let Some(origin) = clock.unchecked() {
            let [earliest, latest] = self.unchecked.unwrap_or([origin; 2]);
            self.unchecked = Some([earliest.min(origin), latest.max(origin)]);
        }
    }

    /// For [`Self::settle`] to act on.
    pub fn doubt(&mut self, now: Timestamp) {
        self.doubted_at = Some(now);
    }

    /// Call once the registry has first answered. Results that it lacks show that it is old or lost.
    /// A trial's plant is read after each period, so nothing there depends on that.
    pub fn settle(&mut self, setting: &Setting, is_rolled_back: bool, clock: &Clock) {
        let now = clock.now();
        let (cycle, from) = setting.reported.unwrap_or_default();
        let missed = cycle.saturating_sub(self.cycle);
        let is_behind = is_rolled_back || missed > 1 || missed == 1 && from < now;
        let lost_at = is_behind.then_some(now).or(self.doubted_at.take());
        let lost_at = lost_at.filter(|_| setting.is_live);
        if lost_at.is_some() || missed == 1 {
            self.rely_on(clock);
        }
        if let Some(time) = lost_at {
            self.lose(time);
        }
    }

    pub fn lose(&mut self, now: Timestamp) {
        tracing::warn!("what the stores were told is lost, so they must be read again");
        self.stretches.retain(|it| it.until > now);
        self.stretches
            .iter_mut()
            .for_each(|it| it.from = it.from.max(now));
        self.long_ago.clear();
        self.overlooked = None;
        self.known_since = Some(now);
    }

    /// What a whole period of the outputs that stand until that period's end would add to each store.
    pub fn last_gains(&self, start: Timestamp) -> Option<&Gains> {
        let last = self.stretches.iter().find(|it| it.until == start + PERIOD);
        last.map(|it| &it.gains)
    }

    pub fn has_period(&self, start: Timestamp) -> bool {
        (self.stretches.iter()).any(|it| (start..start + PERIOD).contains(&it.from))
    }

    /// Books `gains` for what is left of a period at `now`. Returns whether that changes anything.
    pub fn book(&mut self, start: Timestamp, now: Timestamp, gains: &Gains) -> bool {
        let (from, until) = (start.max(now), start + PERIOD);
        if from >= until || self.last_gains(start).unwrap_or(&Gains::new()) == gains {
            return false;
        }
        self.stretches
            .retain(|it| !(from..until).contains(&it.from));
        let place = self.stretches.partition_point(|it| it.from < from);
        if let Some(before) = self.stretches[..place].last_mut() {
            before.until = before.until.min(from);
        }
        if !gains.is_empty() {
            let gains = gains.clone();
            self.stretches.insert(place, Stretch { from, until, gains });
        }
        if self.stretches.len() > LEAST_STRETCHES.max(MOST_GAINS / gains.len().max(1)) {
            self.join_briefest(from);
        }
        true
    }

    /// The sum stays. Only a reading from within the two is then projected less exactly.
    fn join_briefest(&mut self, past: Timestamp) {
        let pair = |at: usize| (&self.stretches[at - 1], &self.stretches[at]);
        let places = (1..self.stretches.len()).filter(|&at| pair(at).1.until < past);
        let length = |&at: &usize| pair(at).1.until.duration_since(pair(at).0.from);
        let Some(at) = places.min_by_key(length) else {
            return;
        };
        let (mut gains, whole) = (Gains::new(), length(&at));
        for part in [pair(at).0, pair(at).1] {
            add(
                &mut gains,
                &part.gains,
                part.length().div_duration_f64(whole),
            );
        }
        let until = self.stretches.remove(at).until;
        (self.stretches[at - 1].until, self.stretches[at - 1].gains) = (until, gains);
    }

    /// Sums up what no period from `start` on can have a reading from.
    pub fn forget_before(&mut self, start: Timestamp) {
        let is_old = |it: &mut Stretch| start.duration_since(it.until) > LONGEST_PROJECTION;
        for old in self.stretches.extract_if(.., is_old) {
            add(&mut self.long_ago, &old.gains, old.passed(old.until));
        }
    }

    /// What to add to a store's reading, for its state at `start`. `None` is a reading from before
    /// the whole record.
    ///
    /// If outputs changed within that period, it is the state from which the last of them would
    /// have led, in a whole period, to where the store will end.
    pub fn gain(&self, id: &str, read_at: Option<Timestamp>, start: Timestamp) -> Gain {
        let end = start + PERIOD;
        let gains = self.stretches.iter().filter_map(|it| {
            let share =
                it.passed(end) - it.passed(read_at.unwrap_or(it.from)) - f64::from(it.until == end);
            (share != 0.0).then(|| Some(*it.gains.get(id)? * share))?
        });
        let overlooked = self.overlooked.as_ref().filter(|it| start <= it.1);
        let overlooked = overlooked.and_then(|it| Some(*it.0.get(id)? * -1.0));
        let unread = self.long_ago.get(id).copied().into_iter().chain(overlooked);
        gains.chain(unread.filter(|_| read_at.is_none())).sum()
    }
}

fn add(sums: &mut Gains, gains: &Gains, share: f64) {
    for (id, gain) in gains {
        let sum = sums.entry(id.clone()).or_default();
        *sum = *sum + *gain * share;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(time: &str) -> Timestamp {
        format!("2027-06-01T{time}:00Z").parse().unwrap()
    }

    fn gain(mwh: f64) -> Gains {
        [("b".into(), mwh.into())].into()
    }

    #[test]
    fn a_reading_moves_by_the_share_of_each_period_between() {
        let mut followed = Followed::default();
        followed.book(at("10:00"), at("09:55"), &gain(0.75));
        followed.book(at("10:15"), at("09:55"), &gain(-0.125));
        let project = |read_at, time| 1.0 + followed.gain("b", Some(at(read_at)), at(time)).mwh;
        assert_eq!(project("10:10", "10:30"), 1.125);
        assert_eq!(project("09:00", "11:00"), 1.625);
        assert_eq!(project("10:30", "10:30"), 1.0);
        assert_eq!(project("10:15", "10:00"), 0.25);
    }

    #[test]
    fn nothing_that_was_followed_is_forgotten() {
        let mut followed = Followed::default();
        for period in 0..40 {
            let start = at("00:00") + PERIOD * period;
            followed.book(start, start, &gain(0.25));
            followed.forget_before(start);
        }
        assert!(followed.stretches.len() < 12);
        assert_eq!(followed.gain("b", None, at("10:00")).mwh, 10.0);
        followed.book(at("09:45"), at("09:45") + PERIOD * 3 / 4, &Gains::new());
        assert_eq!(
            followed.gain("b", Some(at("09:45")), at("10:00")).mwh,
            0.1875
        );
    }

    #[test]
    fn many_changes_take_bounded_room_and_keep_their_sum() {
        let (mut followed, start) = (Followed::default(), at("10:00"));
        let mut gains = Gains::from_iter((0..1000).map(|id| (id.to_string(), Gain::default())));
        for second in 0..900 {
            gains.insert("b".into(), f64::from(second % 2).into());
            followed.book(
                start,
                start + SignedDuration::from_secs(second.into()),
                &gains,
            );
        }
        assert!(followed.stretches.len() <= LEAST_STRETCHES);
        assert!((followed.gain("b", Some(start), at("10:15")).mwh - 0.5).abs() < 1e-9);
    }
}
