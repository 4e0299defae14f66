//! The time that gates close by: what most of the replicas' clocks agree on.
//!
//! No single wall clock can then close a gate early by jumping. The scheduler's own has no vote
//! among several, since it may be a replica's too. Between readings the time runs on the monotonic
//! clock, which can't be set.

use std::time::Duration;

use jiff::{SignedDuration, Timestamp};
use summary::PERIOD;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

/// A reading may move the time, so a sleeper looks again this often.
const LONGEST_NAP: Duration = Duration::from_millis(250);
/// A smaller lag than this is only the time that answers take.
const SLIGHT_LAG: SignedDuration = SignedDuration::from_secs(1);
/// A leap ahead is doubted for this part of its length, since that is what believing it can cost,
/// and at most for so long.
const DOUBT: (u32, Duration) = (100, Duration::from_mins(15));

#[derive(Clone, Default)]
pub struct Time(watch::Sender<Option<Reading>>);

#[derive(Clone, Copy)]
struct Reading {
    agreed: Timestamp,
    at: Instant,
    /// How far behind and ahead a stamp may be. It differs only in a tie, here or at a replica.
    lag: SignedDuration,
    lead: SignedDuration,
    /// The largest `lag` of late, and when it was measured.
    past_lag: (SignedDuration, Instant),
    /// Nothing has been stamped with more than a slight lag since then.
    lagged_until: Option<Instant>,
    /// The last reading before a leap ahead that is still in doubt, and when that came.
    before_leap: Option<(Timestamp, Instant)>,
}

impl Reading {
    fn now(&self) -> Timestamp {
        let now = self.agreed.saturating_add(self.at.elapsed());
        now.unwrap_or(self.agreed)
    }

    fn correct(&self, stamp: Timestamp, seen: Instant, lag: SignedDuration) -> Timestamp {
        let latest = stamp.saturating_add(lag).unwrap_or(stamp);
        latest.min(self.now().saturating_sub(seen.elapsed()).unwrap_or(stamp))
    }
}

impl Time {
    /// Takes the clocks of the replicas that have just answered, and the times that they stamp with.
    /// One alone changes nothing.
    pub fn read(&self, mut clocks: Vec<Timestamp>, stamps: &[Timestamp]) {
        if clocks.len() < 2 {
            return;
        }
        clocks.sort_unstable();
        let [early, late] = [clocks.len() - 1, clocks.len()].map(|count| clocks[count / 2]);
        // In a tie, the one that hasn't jumped wins. At first only the stamps can tell, if all have
        // one. In doubt the earlier wins: a late gate costs less than one that leaves areas out.
        let last = self.0.borrow().as_ref().map(Reading::now);
        let stamped = stamps.iter().min().filter(|_| stamps.len() == clocks.len());
        let agreed = last
            .or(stamped.copied())
            .map_or(early, |it| it.clamp(early, late));
        let widen = |[early, late]: [Timestamp; 2], it: &Timestamp| [early.min(*it), late.max(*it)];
        self.set(agreed, stamps.iter().fold([agreed; 2], widen));
    }

    /// Takes the time of the only replica that there is to ask.
    pub fn read_alone(&self, replica: Timestamp, own: Timestamp) {
        self.set(replica.min(own), [replica; 2]);
    }

    /// The same, but only if both are well ahead of the time: a clock that was slow has been put right.
    pub fn catch_up(&self, replica: Timestamp, own: Timestamp) {
        let last = self.0.borrow().as_ref().map(Reading::now);
        if last.is_some_and(|it| replica.min(own).duration_since(it) > SLIGHT_LAG) {
            self.read_alone(replica, own);
        }
    }

    fn set(&self, agreed: Timestamp, [slowest, fastest]: [Timestamp; 2]) {
        let lag = agreed.duration_since(slowest).max(SignedDuration::ZERO);
        // A stamp stays wrong when its replica's time is put right, and counts until its cycle ends.
        let last = *self.0.borrow();
        let past = last.map(|it| it.past_lag);
        let past = past.filter(|(past, at)| *past > lag && at.elapsed() < PERIOD.unsigned_abs());
        // A lag may have lasted until the first reading without it.
        let lagged_until = match last.map_or(lag, |it| it.lag.max(lag)) > SLIGHT_LAG {
            true => Some(Instant::now()),
            false => last.and_then(|it| it.lagged_until),
        };
        let before = last.map(|it| it.before_leap.unwrap_or((it.now(), Instant::now())));
        let before_leap = before.filter(|&(time, at)| {
            let leap = Duration::try_from(agreed.duration_since(time)).unwrap_or_default();
            let leap = leap.saturating_sub(at.elapsed());
            leap > PERIOD.unsigned_abs() && at.elapsed() < (leap / DOUBT.0).min(DOUBT.1)
        });
        self.0.send_replace(Some(Reading {
            before_leap,
            agreed,
            at: Instant::now(),
            lag,
            past_lag: past.unwrap_or((lag, Instant::now())),
            lagged_until,
            lead: fastest.duration_since(agreed),
        }));
    }

    /// How far ahead the leader's time may be.
    pub async fn lead(&self) -> SignedDuration {
        self.reading().await.lead
    }

    /// Whether the clocks have just leapt ahead by more than a period, and may yet come back.
    pub fn has_leapt(&self) -> bool {
        self.0.borrow().is_some_and(|it| it.before_leap.is_some())
    }

    pub fn is_known(&self) -> bool {
        self.0.borrow().is_some()
    }

    pub fn known(&self) -> Option<Timestamp> {
        self.0.borrow().as_ref().map(Reading::now)
    }

    /// Waits for a first reading.
    pub async fn now(&self) -> Timestamp {
        self.reading().await.now()
    }

    async fn reading(&self) -> Reading {
        let mut readings = self.0.subscribe();
        let reading = readings.wait_for(Option::is_some).await;
        reading.ok().and_then(|r| *r).expect("it holds the sender")
    }

    /// The latest that an event can have been, which one replica stamped and was `seen` here.
    /// That replica's time may have been behind, or ahead.
    pub async fn correct(&self, stamp: Timestamp, seen: Instant) -> Timestamp {
        let reading = self.reading().await;
        let for_now = reading.correct(stamp, seen, reading.lag);
        let for_then = |until| reading.correct(stamp, seen.min(until), reading.past_lag.0);
        (reading.lagged_until).map_or(for_now, |until| for_now.max(for_then(until)))
    }

    /// The same, but only for a replica that is behind now. When all clocks are set forward, the
    /// stamps lag for a moment, and that must not make an older event look recent.
    pub async fn correct_for_now(&self, stamp: Timestamp, seen: Instant) -> Timestamp {
        let reading = self.reading().await;
        reading.correct(stamp, seen, reading.lag)
    }

    pub async fn sleep_until(&self, time: Timestamp) {
        while let Ok(left) = Duration::try_from(time.duration_since(self.now().await)) {
            nap(left).await;
        }
    }

    /// Sleeps until a time that rests on a stamp, which each reading may correct anew. Returns it.
    pub async fn sleep_until_after(
        &self,
        (stamp, seen): (Timestamp, Instant),
        time: impl Fn(Timestamp) -> Timestamp,
    ) -> Timestamp {
        loop {
            let time = time(self.correct(stamp, seen).await);
            match Duration::try_from(time.duration_since(self.now().await)) {
                Ok(left) => nap(left).await,
                Err(_) => return time,
            }
        }
    }
}

async fn nap(left: Duration) {
    sleep(left.clamp(Duration::from_millis(1), LONGEST_NAP)).await;
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn at(hours: i64) -> Timestamp {
        Timestamp::from_second(3600 * hours).unwrap()
    }

    fn hours(time: Timestamp) -> i64 {
        (time.as_second() + 1800) / 3600
    }

    async fn agreed(time: &Time, replicas: &[i64]) -> i64 {
        let clocks: Vec<_> = replicas.iter().copied().map(at).collect();
        time.read(clocks.clone(), &clocks);
        hours(time.now().await)
    }

    #[tokio::test]
    async fn no_single_clock_moves_the_time_either_way() {
        let time = Time::default();
        assert_eq!(agreed(&time, &[10, 11]).await, 10);
        for clocks in [
            &[10, 11, 10][..],
            &[9, 10, 10],
            &[11, 10],
            &[9, 10],
            &[11],
            &[9],
            &[],
        ] {
            assert_eq!(agreed(&time, clocks).await, 10, "{clocks:?}");
        }
        assert_eq!(agreed(&time, &[12, 12]).await, 12);
    }

    #[tokio::test(start_paused = true)]
    async fn a_leap_ahead_is_doubted_until_it_is_undone_or_has_lasted() {
        let time = Time::default();
        for (hour, minutes_later, has_leapt) in [
            (10, 0, false),
            (34, 0, true),
            (10, 0, false),
            (34, 0, true),
            (34, 10, true),
            (34, 5, false),
        ] {
            sleep(Duration::from_mins(minutes_later)).await;
            agreed(&time, &[hour; 3]).await;
            assert_eq!(time.has_leapt(), has_leapt, "{hour} {minutes_later}");
        }
    }

    /// The true hour is 10. The same clocks could as well be a right one and a fast one.
    #[tokio::test]
    #[should_panic = "two-clocks-tie"]
    async fn one_slow_clock_of_two_delays_no_gate_of_a_new_scheduler() {
        assert_eq!(
            agreed(&Time::default(), &[9, 10]).await,
            10,
            "two-clocks-tie"
        );
    }

    #[tokio::test]
    async fn a_new_scheduler_settles_a_tie_by_the_stamps_if_both_replicas_have_one() {
        for (clocks, stamps) in [
            ([9, 10], &[10, 10][..]),
            ([10, 11], &[10, 10]),
            ([10, 11], &[10, 11]),
            ([10, 11], &[11]),
        ] {
            let time = Time::default();
            time.read(
                clocks.map(at).into(),
                &Vec::from_iter(stamps.iter().copied().map(at)),
            );
            assert_eq!(hours(time.now().await), 10, "{clocks:?} {stamps:?}");
        }
    }

    #[tokio::test]
    async fn beside_a_lone_replica_the_earlier_clock_wins() {
        for [replica, own] in [[10, 11], [11, 10]] {
            let time = Time::default();
            time.read_alone(at(replica), at(own));
            assert_eq!(hours(time.now().await), 10);
        }
    }

    #[tokio::test]
    async fn a_stamp_from_the_future_is_corrected_and_an_old_one_stands() {
        for stamps in [[10, 34, 10], [10; 3]] {
            let time = Time::default();
            time.read([10, 34, 10].map(at).into(), &stamps.map(at));
            for (stamped, corrected) in [(34, 10), (9, 9)] {
                let found = time.correct(at(stamped), Instant::now()).await;
                assert_eq!(hours(found), corrected);
            }
        }
    }

    #[tokio::test]
    async fn an_outvoted_clock_whose_stamps_are_right_lifts_no_deadline() {
        for odd in [7, 34] {
            let time = Time::default();
            time.read([10, odd, 10].map(at).into(), &[at(10); 3]);
            assert_eq!(time.lead().await, SignedDuration::ZERO);
            assert_eq!(time.correct(at(9), Instant::now()).await, at(9));
        }
    }

    #[tokio::test]
    async fn a_replica_that_stamps_by_its_wrong_clock_is_allowed_for() {
        for (odd, lead) in [(7, 0), (34, 24)] {
            let (time, clocks) = (Time::default(), [10, odd, 10].map(at));
            time.read(clocks.into(), &clocks);
            assert_eq!(hours(time.now().await), 10);
            assert_eq!(hours(time.correct(at(odd), Instant::now()).await), 10);
            assert_eq!(time.lead().await.as_hours(), lead);
        }
    }

    #[tokio::test]
    async fn a_slow_stamp_is_still_corrected_once_its_replica_is_put_right() {
        let (time, clocks) = (Time::default(), [10, 7, 10].map(at));
        time.read(clocks.into(), &clocks);
        time.read(clocks.into(), &[at(10); 3]);
        assert_eq!(hours(time.correct(at(7), Instant::now()).await), 10);
    }

    #[tokio::test]
    async fn a_lag_that_has_passed_lifts_no_deadline_of_a_later_gate() {
        let time = Time::default();
        time.read([10, 7, 10].map(at).into(), &[10, 7, 10].map(at));
        time.read([at(10); 3].into(), &[at(10); 3]);
        let closed_at = time.now().await;
        sleep(Duration::from_millis(20)).await;
        let found = time.correct(closed_at, Instant::now()).await;
        assert_eq!(found, closed_at);
    }

    #[tokio::test]
    async fn the_first_two_answers_after_a_silence_lift_no_deadline() {
        for odd in [7, 34] {
            let time = Time::default();
            time.read([10, odd, 10].map(at).into(), &[at(10); 3]);
            time.read([10, odd].map(at).into(), &[at(10); 2]);
            assert_eq!(time.lead().await.as_hours(), 0);
            assert_eq!(hours(time.correct(at(9), Instant::now()).await), 9);
        }
    }

    #[tokio::test]
    async fn in_a_tie_a_stamp_is_corrected_for_a_wrong_clock_and_an_old_one_stands() {
        for (odd, stamped, corrected) in [(34, 34, 10), (34, 9, 9), (7, 7, 10), (7, 5, 8)] {
            let time = Time::default();
            agreed(&time, &[10, 10, 10]).await;
            agreed(&time, &[10, odd]).await;
            assert_eq!(
                hours(time.correct(at(stamped), Instant::now()).await),
                corrected
            );
        }
    }

    #[tokio::test]
    async fn a_deadline_moves_with_a_first_reading_that_was_slow() {
        let time = Time::default();
        agreed(&time, &[9, 10]).await;
        let in_time = |closed| closed + SignedDuration::from_mins(10);
        let mut deadline = Box::pin(time.sleep_until_after((at(10), Instant::now()), in_time));
        assert_eq!((&mut deadline).now_or_never(), None);
        agreed(&time, &[9, 10, 10]).await;
        assert!(
            tokio::time::timeout(2 * LONGEST_NAP, deadline)
                .await
                .is_err()
        );
    }
}
