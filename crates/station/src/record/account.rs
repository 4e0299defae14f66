//! What the stores were told, and from when, to carry their readings forward.
//!
//! The result is an interval. In a *gap*, a time that no process has recorded, they may have been told
//! anything, so it widens at full power. That makes a rollback safe without its being noticed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use grid::{Device, Kind, PERIOD, PERIOD_HOURS};
use jiff::{SignedDuration, Timestamp};

use super::Entry;
use super::gain::{Gain, Gains};

/// Past this many gains in a period, its briefest stretches are joined, down to the least number of them.
const MOST_GAINS: usize = 20_000;
const LEAST_STRETCHES: usize = 32;

#[derive(Clone, Default)]
pub struct Account {
    /// By a period's start: from when each set of outputs stood, and what a whole period of them would add.
    periods: BTreeMap<Timestamp, Vec<(Timestamp, Arc<Gains>)>>,
    pub gaps: Vec<Range<Timestamp>>,
    /// The sum of the periods that no reading can be from, and the length of their gaps.
    pub long_ago: (Arc<Gains>, SignedDuration),
}

/// What some gaps come to, for one store.
#[derive(Clone, Copy, Default)]
pub struct Unseen {
    pub periods: f64,
    pub booked: Gain,
    /// How much less and how much more than that they may have brought.
    pub doubt: [f64; 2],
}

fn doubt(store: &Device, periods: f64, booked_mwh: f64) -> [f64; 2] {
    let [down, up] = [
        store.p_max / store.efficiency,
        -store.p_min * store.efficiency,
    ]
    .map(|mw| mw * PERIOD_HOURS);
    let doubt = match store.kind {
        Kind::Battery => [booked_mwh + down * periods, up * periods - booked_mwh],
        // Its gains count from a plan, which may be anywhere in its range.
        _ => [(down + up) * periods; 2],
    };
    doubt.map(|it| it.max(0.0))
}

/// How many periods of `span` have passed at `time`.
fn passed(span: &Range<Timestamp>, time: Timestamp) -> f64 {
    let passed = time.clamp(span.start, span.end).duration_since(span.start);
    passed.div_duration_f64(PERIOD)
}

impl Account {
    fn stretches(&self) -> impl Iterator<Item = (Range<Timestamp>, &Arc<Gains>)> {
        (self.periods.keys()).flat_map(|start| self.stretches_of(*start))
    }

    fn stretches_of(
        &self,
        start: Timestamp,
    ) -> impl Iterator<Item = (Range<Timestamp>, &Arc<Gains>)> {
        let all = self.periods.get(&start).into_iter().flatten();
        let ends = all.clone().skip(1).map(|it| it.0).chain([start + PERIOD]);
        all.zip(ends)
            .map(|((from, gains), until)| (*from..until, gains))
    }

    /// The start of the last period that is booked, up to the one that starts then.
    pub fn last_booked(&self, start: Timestamp) -> Option<Timestamp> {
        self.periods.range(..=start).next_back().map(|it| *it.0)
    }

    /// Those of the outputs that stand until the period's end.
    pub fn last_gains(&self, start: Timestamp) -> Arc<Gains> {
        let last = self.periods.get(&start).and_then(|it| it.last());
        last.map(|it| it.1.clone()).unwrap_or_default()
    }

    /// What a store gains in the period that starts then, in MWh.
    pub fn gain_in(&self, start: Timestamp, id: &str) -> f64 {
        let stretches = self.stretches_of(start);
        total(id, stretches.map(|it| (passed(&it.0, it.0.end), &**it.1))).mwh
    }

    /// What a whole period would gain a battery, in MWh, of each row that it had in the one that starts then.
    pub fn gains_told(&self, start: Timestamp, id: &str) -> Vec<f64> {
        let told = self.stretches_of(start).filter_map(|it| it.1.get(id));
        told.map(|it| it.mwh).collect()
    }

    /// Whether any store was to gain or lose in that time.
    pub fn has_gains(&self, span: Range<Timestamp>) -> bool {
        let mut within = self
            .stretches()
            .filter(|it| it.0.start < span.end && span.start < it.0.end);
        within.any(|it| it.1.values().any(|gain| *gain != Gain::default()))
    }

    /// Whether the rest of that period is booked with these.
    pub fn has(&self, start: Timestamp, from: Timestamp, gains: &Arc<Gains>) -> bool {
        let mut rest = self.stretches_of(start).filter(|it| it.0.end > from);
        self.periods.contains_key(&start)
            && rest.all(|it| Arc::ptr_eq(it.1, gains) || it.1 == gains)
    }

    pub fn book(&mut self, start: Timestamp, from: Timestamp, gains: Arc<Gains>) {
        let most = LEAST_STRETCHES.max(MOST_GAINS / gains.len().max(1));
        let stretches = self.periods.entry(start).or_default();
        stretches.retain(|it| it.0 < from);
        stretches.push((from, gains));
        if stretches.len() > most {
            join_briefest(stretches);
        }
    }

    /// Whether [`Self::sum_up`] has anything to do.
    pub fn has_before(&self, time: Timestamp) -> bool {
        (self.periods.keys().next()).is_some_and(|start| *start + PERIOD <= time)
    }

    pub fn sum_up(&mut self, time: Timestamp) {
        let mut sum = Gains::clone(&self.long_ago.0);
        let old = self.periods.keys().filter(|it| **it + PERIOD <= time);
        for (span, gains) in old.flat_map(|start| self.stretches_of(*start)) {
            add(&mut sum, gains, passed(&span, span.end));
        }
        self.long_ago.0 = sum.into();
        self.periods.retain(|start, _| *start + PERIOD > time);
        for gap in self.gaps.extract_if(.., |it| it.end <= time) {
            self.long_ago.1 += gap.end.duration_since(gap.start);
        }
    }

    /// The gaps, with one more. None then reaches past its end, so a later reading is clear of all.
    pub fn gaps_with(&self, mut new: Range<Timestamp>) -> Vec<Range<Timestamp>> {
        let mut gaps = self.gaps.clone();
        while let Some(last) = gaps.pop_if(|it| it.end >= new.start) {
            new.start = new.start.min(last.start);
        }
        gaps.push(new);
        gaps
    }

    /// The way from readings of one time to the states at `start`. `None` is a time before the whole account.
    pub fn projection(&self, read_at: Option<Timestamp>, start: Timestamp) -> Projection<'_> {
        let end = start + PERIOD;
        let since = |span: &Range<Timestamp>| {
            passed(span, end) - passed(span, read_at.unwrap_or(span.start))
        };
        let booked = self.shares(|span| since(span) - f64::from(span.end == end));
        let settled = self.shares(|span| if span.end < end { since(span) } else { 0.0 });
        Projection {
            read_at,
            booked: booked.collect(),
            settled: settled.collect(),
            unread: Some(&*self.long_ago.0).filter(|_| read_at.is_none()),
        }
    }

    /// How much less and how much more than [`Projection::gain`] the gaps may have brought.
    pub fn doubt(&self, store: &Device, read_at: Option<Timestamp>, start: Timestamp) -> [f64; 2] {
        let recent = self.unseen(store, read_at.unwrap_or(Timestamp::MIN)..start + PERIOD);
        let long_ago = self.long_ago.1.div_duration_f64(PERIOD) * f64::from(read_at.is_none());
        let old = doubt(store, long_ago, 0.0);
        [0, 1].map(|way| recent.doubt[way] + old[way])
    }

    /// The same for what another area may have told it within `span`, while it had no row here.
    pub fn doubt_untold(
        &self,
        store: &Device,
        span: Range<Timestamp>,
        has_row: impl Fn(&Gains) -> bool,
    ) -> [f64; 2] {
        let within = |it: &Range<Timestamp>| {
            let length = (it.end.min(span.end)).duration_since(it.start.max(span.start));
            length.max(SignedDuration::ZERO)
        };
        let told = self.stretches().filter(|it| has_row(it.1));
        let untold = told.fold(within(&span), |rest, it| rest - within(&it.0));
        doubt(store, untold.div_duration_f64(PERIOD), 0.0)
    }

    pub fn unseen(&self, store: &Device, span: Range<Timestamp>) -> Unseen {
        let within = (self.gaps.iter()).map(|it| it.start.max(span.start)..it.end.min(span.end));
        let mut sum = Unseen::default();
        for gap in within.filter(|it| !it.is_empty()) {
            let periods = passed(&gap, gap.end);
            let shares = self.shares(|it| passed(it, gap.end) - passed(it, gap.start));
            let booked = total(&store.id, shares);
            let doubt = doubt(store, periods, booked.mwh);
            sum = Unseen {
                periods: sum.periods + periods,
                booked: sum.booked + booked,
                doubt: [0, 1].map(|way| sum.doubt[way] + doubt[way]),
            };
        }
        sum
    }

    /// The stretches that have a `share`, with it.
    fn shares(
        &self,
        share: impl Fn(&Range<Timestamp>) -> f64,
    ) -> impl Iterator<Item = (f64, &Gains)> {
        let all = self.stretches().map(move |it| (share(&it.0), &**it.1));
        all.filter(|it| it.0 != 0.0)
    }

    pub fn entries(&self) -> impl Iterator<Item = Entry> {
        let booked = self.periods.iter().flat_map(|(&start, stretches)| {
            let stretches = stretches.iter().cloned();
            stretches.map(move |(from, gains)| Entry::Booked { start, from, gains })
        });
        let (gains, gaps) = self.long_ago.clone();
        booked.chain([Entry::Gaps(self.gaps.clone()), Entry::LongAgo(gains, gaps)])
    }
}

/// Most stores are read at one time, and so share the few stretches that lie between it and a day's start.
pub struct Projection<'a> {
    pub read_at: Option<Timestamp>,
    /// Each with its share. The second leaves out the day's last outputs, since they may yet be replaced.
    booked: Vec<(f64, &'a Gains)>,
    settled: Vec<(f64, &'a Gains)>,
    unread: Option<&'a Gains>,
}

impl Projection<'_> {
    /// What to add to a store's reading.
    ///
    /// If outputs changed within the first period, it gives the state from which the last of them would
    /// have led, in a whole period, to where the store will end.
    pub fn gain(&self, id: &str) -> Gain {
        let unread = self.unread.and_then(|it| it.get(id).copied());
        total(id, self.booked.iter().copied()) + unread.unwrap_or_default()
    }

    /// How much of that a battery that was read at `mwh` had no room for, or lacked if negative.
    pub fn spilled(&self, battery: &Device, mwh: f64) -> f64 {
        let (least, most) = (battery.energy_min.min(0.0), battery.energy_max);
        let (mut held, mut spilled) = (mwh, 0.0);
        for (share, gains) in &self.settled {
            let wanted = held + gains.get(&battery.id).map_or(0.0, |it| it.mwh * share);
            held = wanted.min(most.max(held)).max(least.min(held));
            spilled += wanted - held;
        }
        spilled
    }
}

fn total<'a>(id: &str, shares: impl Iterator<Item = (f64, &'a Gains)>) -> Gain {
    (shares.filter_map(|(share, gains)| Some(*gains.get(id)? * share))).sum()
}

/// The sum stays. Only a reading from within the two is then carried forward less exactly.
fn join_briefest(stretches: &mut Vec<(Timestamp, Arc<Gains>)>) {
    let length = |from: usize, until: usize| stretches[until].0.duration_since(stretches[from].0);
    let at = (0..stretches.len() - 2).min_by_key(|&at| length(at, at + 2));
    let (at, mut gains) = (at.expect("there are many"), Gains::new());
    for part in [at, at + 1] {
        let share = length(part, part + 1).div_duration_f64(length(at, at + 2));
        add(&mut gains, &stretches[part].1, share);
    }
    stretches[at].1 = gains.into();
    stretches.remove(at + 1);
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

    fn gain(mwh: f64) -> Arc<Gains> {
        Arc::new([("b".into(), mwh.into())].into())
    }

    #[test]
    fn a_reading_moves_by_the_share_of_each_period_between() {
        let mut account = Account::default();
        account.book(at("10:00"), at("10:00"), gain(0.75));
        account.book(at("10:15"), at("10:15"), gain(-0.125));
        let project = |read_at, time| {
            1.0 + account
                .projection(Some(at(read_at)), at(time))
                .gain("b")
                .mwh
        };
        assert_eq!(project("10:10", "10:30"), 1.125);
        assert_eq!(project("09:00", "11:00"), 1.625);
        assert_eq!(project("10:30", "10:30"), 1.0);
        assert_eq!(project("10:15", "10:00"), 0.25);
    }

    #[test]
    fn nothing_that_was_followed_is_forgotten() {
        let mut account = Account::default();
        for period in 0..40 {
            let start = at("00:00") + PERIOD * period;
            account.book(start, start, gain(0.25));
            account.sum_up(start - PERIOD * 9);
        }
        assert!(account.stretches().count() < 12);
        assert_eq!(account.projection(None, at("10:00")).gain("b").mwh, 10.0);
        account.book(at("09:45"), at("09:45") + PERIOD * 3 / 4, Arc::default());
        assert_eq!(
            account
                .projection(Some(at("09:45")), at("10:00"))
                .gain("b")
                .mwh,
            0.1875
        );
    }

    #[test]
    fn many_changes_take_bounded_room_and_keep_their_sum() {
        let (mut account, start) = (Account::default(), at("10:00"));
        let mut gains = Gains::from_iter((0..1000).map(|id| (id.to_string(), Gain::default())));
        for second in 0..900 {
            gains.insert("b".into(), f64::from(second % 2).into());
            let from = start + SignedDuration::from_secs(second.into());
            account.book(start, from, gains.clone().into());
        }
        assert!(account.stretches().count() <= LEAST_STRETCHES);
        assert!((account.projection(Some(start), at("10:15")).gain("b").mwh - 0.5).abs() < 1e-9);
    }
}
