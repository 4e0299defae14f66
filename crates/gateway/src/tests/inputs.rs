use jiff::SignedDuration;
use jiff::tz::TimeZone;
use station::telecontrol::{NOT_ACTIVE, PointReading, Readings, Receipt};

use super::*;
use crate::gauge::Feed;
use crate::poller::Poller;
use crate::wire::asdu::{Asdu, Object, Value, quality};
use crate::wire::tests::bytes;
use crate::wire::{Application, Tag};

const OPEN: Value = Value::State(Some(false));
const CLOSED: Value = Value::State(Some(true));

impl Rig {
    fn object(&self, address: u32, value: Value, quality: u8, age_s: i64) -> Object {
        let time = self.time() - SignedDuration::from_secs(age_s);
        let tag = Some(Tag::new(time, &TimeZone::UTC));
        Object {
            address,
            value,
            quality,
            tag,
        }
    }

    fn report(&self, object: Object) -> bool {
        self.hub
            .lock()
            .take((Feed::Main, 1), object, false, self.now)
    }

    fn set(&self, address: u32, value: Value) {
        self.report(self.object(address, value, 0, 0));
    }

    fn meter(&self) {
        (1..=3).for_each(|it| self.set(it, Value::Number(4.0)));
    }

    fn deliver(&mut self, after_s: u64, incarnation: u64, receipt: Receipt) -> Vec<Readings> {
        self.now += Duration::from_secs(after_s);
        self.see(0, Some(self.picture(incarnation, 0..2)), Duration::ZERO);
        let (mut hub, mut all) = (self.hub.lock(), Vec::new());
        while let Some((_, parcel)) = hub.areas[0].due(self.now) {
            all.push(parcel.readings.clone());
            hub.areas[0]
                .courier
                .sign(parcel, Some(receipt.clone()), self.now);
        }
        hub.review(0, self.now);
        all
    }

    fn has_outputs(&self) -> bool {
        let mut hub = self.hub.lock();
        (hub.image(self.now).slots.iter()).any(|it| it.is_valid && it.point.address > 1)
    }

    /// The measurements that go.
    fn after(&mut self, seconds: u64) -> Vec<Readings> {
        measurements(self.deliver(seconds, 1, Ok(Vec::new())))
    }

    /// The two breakers and the outage, if they go: 1 or 0, with a ? if doubted, or - if never read.
    fn states_after(&mut self, seconds: u64) -> String {
        let all = self.deliver(seconds, 1, Ok(Vec::new()));
        let Some(Readings::Switchgear(told)) = all.first() else {
            return String::new();
        };
        let word = |it: &PointReading| match it.last {
            Some(last) if it.is_believed => format!("{}", u8::from(last.is_on)),
            Some(last) => format!("{}?", u8::from(last.is_on)),
            None => "-".into(),
        };
        Vec::from_iter(told.points.iter().map(word)).join(" ")
    }

    fn answer(&self, object: Object) -> bool {
        self.hub
            .lock()
            .take((Feed::Main, 1), object, true, self.now)
    }
}

fn measurements(mut all: Vec<Readings>) -> Vec<Readings> {
    all.retain(|it| !matches!(it, Readings::Switchgear(_)));
    all
}

#[test]
fn a_meter_is_delivered_only_while_all_of_its_parts_are_believed() {
    let one = Value::Number(1.0);
    for (value, flags, age_s, is_believed) in [
        (one, 0, 280, true),
        (one, 0, -50, true),
        (one, quality::SUBSTITUTED | quality::BLOCKED, 0, true),
        (one, quality::INVALID, 0, false),
        (one, quality::NOT_TOPICAL, 0, false),
        (one, quality::BLOCKED, 0, false),
        (one, quality::OVERFLOW, 0, false),
        (one, 0, 301, false),
        (one, 0, 295, false),
        (one, 0, -61, false),
        (Value::Number(f32::NAN), 0, 0, false),
        (CLOSED, 0, 0, false),
    ] {
        let mut rig = Rig::new();
        (1..=2).for_each(|it| rig.set(it, Value::Number(4.0)));
        rig.report(rig.object(3, value, flags, age_s));
        let time = rig.time() + Duration::from_secs(10);
        let expected = is_believed.then(|| Readings::Meter(vec![(time, [2.0, 1.0])]));
        assert_eq!(
            rig.after(10),
            expected.as_slice(),
            "{value:?} {flags} {age_s}"
        );
    }
}

#[test]
fn a_steady_meter_is_read_in_each_interval_until_its_link_is_lost() {
    let mut rig = Rig::new();
    rig.meter();
    for seconds in [0, 10, 10] {
        assert_eq!(
            rig.after(seconds),
            [Readings::Meter(vec![(rig.time(), [2.0, 4.0])])]
        );
        assert_eq!(rig.after(0), []);
    }
    rig.report(rig.object(1, Value::Number(9.0), 0, 21));
    let again = measurements(rig.deliver(0, 2, Ok(Vec::new())));
    assert_eq!(again, [Readings::Meter(vec![(rig.time(), [2.0, 4.0])])]);
    drop(Poller::new(&rig.hub, &[1], Duration::MAX, rig.now));
    assert_eq!(measurements(rig.deliver(0, 3, Ok(Vec::new()))), []);
}

#[test]
fn an_answer_keeps_a_value_fresh_though_its_tag_is_old_and_hides_no_event_whose_tag_is_late() {
    let mut rig = Rig::new();
    for (address, age_s) in [(1, 3600), (2, 3600), (3, 295)] {
        rig.answer(rig.object(address, Value::Number(4.0), 0, age_s));
    }
    rig.report(rig.object(1, Value::Number(9.0), 0, 40));
    assert_eq!(
        rig.after(10),
        [Readings::Meter(vec![(rig.time(), [7.0, 4.0])])]
    );
}

#[test]
fn an_old_value_from_before_the_last_is_not_believed_when_an_answer_repeats_it() {
    // The value, how long the source was silent, and whether it can be the present one.
    for (value, silence_s, is_believed) in [(3.0, 0, false), (4.0, 0, true), (3.0, 500, true)] {
        let mut rig = Rig::new();
        rig.meter();
        rig.now += Duration::from_secs(silence_s);
        (1..=2).for_each(|it| rig.set(it, Value::Number(4.0)));
        let old = rig.object(3, Value::Number(value), 0, 400);
        rig.report(old);
        rig.answer(old);
        let row = Readings::Meter(vec![(rig.time(), [2.0, value.into()])]);
        assert_eq!(rig.after(0), is_believed.then_some(row).as_slice());
        rig.meter();
        assert_eq!(rig.after(10).len(), 1);
    }
}

#[test]
fn a_later_tag_contradicts_an_answer_only_on_its_own_link_and_while_its_value_is_fresh() {
    for (is_new_link, wait_s, is_believed) in
        [(false, 0, false), (true, 0, true), (false, 301, true)]
    {
        let mut rig = Rig::new();
        rig.meter();
        if is_new_link {
            drop(Poller::new(&rig.hub, &[1], Duration::MAX, rig.now));
        }
        rig.now += Duration::from_secs(wait_s);
        for value in [3.0, 5.0] {
            (1..=2).for_each(|it| rig.set(it, Value::Number(4.0)));
            rig.answer(rig.object(3, Value::Number(value), 0, 400));
            let sent = rig.after(10);
            let row = Readings::Meter(vec![(rig.time(), [2.0, value.into()])]);
            assert_eq!(sent, is_believed.then_some(row).as_slice());
        }
    }
}

#[test]
fn a_sum_that_is_no_number_holds_up_no_later_reading() {
    let mut rig = Rig::new();
    rig.meter();
    rig.set(1, Value::Number(9e8));
    rig.set(2, Value::Number(-9e8));
    rig.deliver(0, 1, Err("no".into()));
    rig.meter();
    assert_eq!(
        rig.after(10),
        [Readings::Meter(vec![(rig.time(), [2.0, 4.0])])]
    );
}

#[test]
fn an_area_that_was_down_gets_the_readings_that_it_missed() {
    let (mut rig, mut missed) = (Rig::new(), Vec::new());
    for _ in 0..3 {
        rig.meter();
        missed.push((rig.time(), [2.0, 4.0]));
        assert!(rig.hub.lock().areas[0].due(rig.now).is_none());
        rig.now += Duration::from_secs(10);
    }
    missed.push((rig.time(), [2.0, 4.0]));
    assert_eq!(rig.after(0), [Readings::Meter(missed)]);
    assert_eq!(rig.after(9), []);
}

#[test]
fn an_area_that_was_down_for_a_day_gets_every_periods_mean() {
    let (mut rig, mut taken) = (Rig::new(), Vec::new());
    for step in 0..8640 {
        rig.meter();
        rig.set(3, Value::Number((step % 7) as f32));
        taken.push((rig.time(), [2.0, f64::from(step % 7)]));
        assert!(rig.hub.lock().areas[0].due(rig.now).is_none());
        rig.now += Duration::from_secs(10);
    }
    let [Readings::Meter(sent)] = &rig.after(0)[..] else {
        panic!("no readings");
    };
    let energies = |rows: &[(Timestamp, [f64; 2])]| {
        let mut sums = [0.0; 97];
        for pair in rows.windows(2) {
            let [from, until] = [0, 1].map(|it| pair[it].0.duration_since(rig.origin.1).as_secs());
            sums[(until as usize - 1) / 900] += (until - from) as f64 * pair[1].1[1];
        }
        sums.map(f64::round)
    };
    assert!(sent.len() <= 4000);
    assert_eq!(energies(sent)[..95], energies(&taken)[..95]);
}

#[test]
fn charges_keep_their_own_times_and_stay_clear_of_the_gate() {
    let (mut rig, mut minutes) = (Rig::new(), Vec::new());
    for minute in 0..15 {
        rig.report(rig.object(4, Value::Number(minute as f32), 0, 7));
        rig.report(rig.object(5, Value::Number(1.0), quality::INVALID, 0));
        let row = (
            "d0".into(),
            rig.time() - Duration::from_secs(7),
            minute.into(),
        );
        if let [delivery] = &rig.after(0)[..] {
            assert_eq!(*delivery, Readings::Charges(vec![row]));
            minutes.push(minute);
        }
        rig.now += Duration::from_mins(1);
    }
    assert_eq!(minutes, [0, 1, 6, 11]);
}

#[test]
fn every_state_is_repeated_with_whether_it_is_still_believed() {
    let mut rig = Rig::new();
    rig.set(6, CLOSED);
    assert_eq!(rig.states_after(0), "1 - -");
    rig.set(7, OPEN);
    assert_eq!(rig.states_after(0), "1 0 -");
    rig.set(7, Value::State(None));
    assert_eq!(rig.states_after(10), "1 0? -");
    rig.set(7, CLOSED);
    rig.set(8, OPEN);
    rig.hub.lock().lose(Feed::Main, &[1]);
    assert_eq!(rig.states_after(0), "1? 1? 1?");
    assert_eq!(rig.states_after(9), "");
    assert_eq!(rig.states_after(1), "1? 1? 1?");
}

#[test]
fn an_old_event_moves_no_breaker_until_an_interrogation_bears_it_out() {
    let mut rig = Rig::new();
    let event = rig.object(6, OPEN, 0, 3600);
    assert!(rig.report(event));
    assert_eq!(rig.states_after(0), "- - -");
    assert!(!rig.answer(event));
    assert_eq!(rig.states_after(0), "0 - -");
}

#[test]
fn a_replay_of_events_leaves_the_last() {
    let mut rig = Rig::new();
    let events = [rig.object(6, CLOSED, 0, 20), rig.object(6, OPEN, 0, 10)];
    events.iter().for_each(|it| _ = rig.report(*it));
    rig.answer(events[1]);
    rig.report(events[0]);
    assert_eq!(rig.states_after(0), "0? - -");
    rig.report(events[1]);
    assert_eq!(rig.states_after(10), "0 - -");
}

#[test]
fn an_area_that_refuses_a_breaker_has_no_valid_outputs_and_still_gets_its_meter() {
    let mut rig = Rig::new();
    rig.set(6, OPEN);
    rig.after(0);
    rig.meter();
    assert_eq!(measurements(rig.deliver(10, 1, Err("no".into()))).len(), 1);
    assert!(!rig.has_outputs());
    rig.set(6, Value::State(None));
    assert_eq!(rig.states_after(1), "0? - -");
    rig.after(2);
    assert!(!rig.has_outputs());
    rig.after(1);
    assert!(rig.has_outputs());
}

#[test]
fn an_area_that_missed_a_breaker_has_no_valid_outputs_until_it_has_had_time_to_check_them() {
    let mut rig = Rig::new();
    rig.set(6, OPEN);
    rig.now += Duration::from_secs(5);
    rig.see(0, Some(rig.picture(1, 0..2)), Duration::ZERO);
    assert!(!rig.has_outputs());
    assert_eq!(rig.states_after(0), "0 - -");
    rig.after(2);
    assert!(!rig.has_outputs());
    rig.after(1);
    rig.set(8, OPEN);
    assert!(rig.states_after(1) == "0 - 1" && rig.has_outputs());
}

#[test]
fn stations_are_asked_in_turn_and_again_when_one_restarts() {
    let rig = Rig::new();
    let mut poller = Poller::new(&rig.hub, &[1, 2, 3], Duration::from_mins(1), rig.now);
    let mut asked = |second, heard: &str| {
        let now = rig.now + Duration::from_secs(second);
        if !heard.is_empty() {
            poller
                .take(Asdu::parse(&bytes(heard)).unwrap(), now)
                .unwrap();
        }
        Vec::from_iter(std::iter::from_fn(|| poller.give(now)).map(|it| it.header.station))
    };
    assert_eq!(asked(0, ""), [1]);
    assert_eq!(asked(0, "6401 0a00 0100 000000 14"), [2]);
    assert_eq!(asked(2, ""), [3]);
    assert!(asked(30, "").is_empty());
    assert_eq!(asked(31, "4601 0400 0200 000000 00"), [2]);
    assert_eq!(asked(60, ""), [1]);
}

#[test]
fn a_server_is_left_unless_it_gives_a_good_value_that_is_mapped() {
    for (object, is_kept) in [
        ("060000 01", true),
        ("840300 01", false),
        ("060000 11", false),
    ] {
        let (rig, every) = (Rig::new(), Duration::from_secs(1));
        let mut poller = Poller::new(&rig.hub, &[1], every, rig.now);
        poller.has_spare = true;
        for now in (0..4).map(|it| rig.now + every * it) {
            poller.give(now);
            let answer = Asdu::parse(&bytes(&format!("0101 1400 0100 {object}")));
            poller.take(answer.unwrap(), now).unwrap();
        }
        assert_eq!(poller.check().is_ok(), is_kept, "{object}");
    }
}

#[test]
fn a_source_that_is_to_show_a_certificate_needs_tls() {
    for (name, plain, is_sound) in [
        (None, None, true),
        (Some("scada"), Some(true), true),
        (Some("scada"), None, false),
        (None, Some(false), false),
    ] {
        let source = crate::config::Source {
            addresses: vec!["scada:2404".into()],
            stations: None,
            name: name.map(String::from),
            plain,
        };
        let config = Config {
            areas: vec!["areas".into()],
            sources: vec![source],
            ..Config::default()
        };
        assert_eq!(config.check().is_ok(), is_sound, "{name:?} {plain:?}");
    }
}

#[test]
fn a_setpoint_is_invalid_while_any_device_has_no_row() {
    let unused = |count| String::from_iter((0..count).map(|it| format!("a,p,d{it},,,,0\n")));
    for count in [0, DEVICES - 1, DEVICES] {
        let mut rig = Rig::with_rows(&unused(count));
        let _master = rig.master();
        rig.after(0);
        assert_eq!(rig.has_outputs(), count == DEVICES, "{count}");
        let told = rig.hub.lock().masters(0, rig.now);
        assert_eq!(told.is_linked, count == DEVICES);
    }
}

#[test]
fn a_meter_counts_with_no_summer_bit_in_the_hour_that_comes_twice_and_in_an_answer_with_a_bad_tag()
{
    let (zone, now) = (
        TimeZone::get("Europe/Berlin").unwrap(),
        "2027-10-31T00:30:00Z".parse().unwrap(),
    );
    let rules = crate::gauge::Rules {
        zone,
        max_age: SignedDuration::from_mins(5),
    };
    // The top bits of the hour and the minute.
    for (flipped, is_asked) in [(3, false), (2, true)] {
        let (rig, mut tag) = (Rig::new(), Tag::new(now, &rules.zone));
        tag.0[flipped] ^= 0x80;
        let object = Object {
            tag: Some(tag),
            ..rig.object(1, Value::Number(4.0), 0, 0)
        };
        let gauge = &mut rig.hub.lock().areas[0].courier.gauges[0];
        gauge.take(object, is_asked, (rig.now, now), &rules);
        assert_eq!(gauge.reading(now, &rules).map(|it| it.time), Ok(now));
    }
}

#[test]
fn a_state_is_asked_for_again_once_the_area_has_first_taken_it() {
    let mut rig = Rig::new();
    let is_asked = |rig: &mut Rig, seconds| {
        rig.after(seconds);
        rig.hub.lock().wanted.remove(&1)
    };
    assert!(is_asked(&mut rig, 0));
    rig.set(6, CLOSED);
    assert!(is_asked(&mut rig, 0));
    assert!(!is_asked(&mut rig, 10));
}

#[test]
fn a_steady_charge_goes_again_once_its_source_has_confirmed_it() {
    let mut rig = Rig::new();
    rig.now += Duration::from_secs(50);
    let resting = rig.object(4, Value::Number(1.0), 0, 0);
    rig.report(resting);
    assert_eq!(rig.after(0).len(), 1);
    rig.now += Duration::from_secs(5);
    rig.answer(resting);
    assert_eq!(rig.after(10).len(), 1);
}

/// The tenths of a second in a minute at which station 1 is asked, if the breaker's old event `is_sent`
/// then. That takes whether it is answering.
fn interrogations(is_sent: impl Fn(u32, bool) -> bool) -> Vec<u32> {
    let rig = Rig::new();
    let mut poller = Poller::new(&rig.hub, &[1], Duration::from_mins(1), rig.now);
    let message = |text| Asdu::parse(&bytes(text)).unwrap();
    Vec::from_iter((0..600).filter(|&tenth| {
        let now = rig.now + Duration::from_millis(100) * tenth;
        let is_asked = poller.give(now).is_some();
        if is_sent(tenth, is_asked) {
            let event = message("1e01 2500 0100 060000 01 0000 00 00 01 01 1b");
            poller.take(event, now).unwrap();
        }
        if is_asked {
            (poller.take(message("6401 0a00 0100 000000 14"), now)).unwrap();
        }
        is_asked
    }))
}

#[test]
fn nothing_that_a_source_sends_floods_it_with_interrogations() {
    let echoed = interrogations(|_, is_asked| is_asked);
    assert_eq!(echoed, [0, 10, 30, 70, 150, 250, 350, 450, 550]);
    assert_eq!(interrogations(|_, _| true).len(), 60);
}

#[test]
fn a_doubtful_event_is_followed_up_at_once_though_every_answer_is_doubtful() {
    let asked = interrogations(|tenth, is_asked| is_asked || tenth == 200);
    assert!(asked.contains(&201), "{asked:?}");
}

#[test]
fn a_copy_that_has_handed_over_refuses_nothing_and_its_successor_is_told_at_once() {
    let mut rig = Rig::new();
    rig.set(6, CLOSED);
    rig.after(0);
    rig.deliver(10, 1, Err(NOT_ACTIVE.into()));
    assert!(rig.has_outputs());
    assert_eq!(rig.deliver(0, 2, Ok(Vec::new())).len(), 1);
}

#[test]
fn a_restart_keeps_each_last_good_state_and_the_readings_that_the_area_has_missed() {
    let (mut rig, mut missed) = (Rig::new(), Vec::new());
    rig.set(6, CLOSED);
    rig.after(0);
    rig.see(0, None, Duration::ZERO);
    rig.set(7, OPEN);
    for _ in 0..3 {
        rig.meter();
        missed.push((rig.time(), [2.0, 4.0]));
        assert!(rig.hub.lock().areas[0].due(rig.now).is_none());
        rig.now += Duration::from_secs(10);
    }
    let disk = disk::SimulatedDisk::new(0);
    let memory = rig.hub.lock().areas[0].memory(rig.now);
    memory.save(&disk, "a").unwrap();

    let mut next = Rig::new();
    next.now += rig.now - rig.origin.0;
    let memory = crate::memory::Memory::load(&disk, "a");
    next.hub.lock().areas[0].courier.recall(&memory, next.now);
    next.see(0, Some(next.picture(1, 0..2)), Duration::ZERO);
    assert!(!next.has_outputs());
    assert_eq!(next.states_after(0), "1? 0? -");
    next.meter();
    missed.push((next.time(), [2.0, 4.0]));
    assert_eq!(next.after(0), [Readings::Meter(missed)]);
}

#[test]
fn a_spare_link_gives_only_the_points_that_the_main_one_lacks() {
    let mut rig = Rig::new();
    let from_spare = |rig: &Rig, address, value, flags| {
        let object = rig.object(address, value, flags, 0);
        rig.hub.lock().take((Feed::Spare, 1), object, true, rig.now);
    };
    let lacks = |rig: &Rig| Vec::from_iter(rig.hub.lock().lacks(&[1], rig.now));
    assert_eq!(lacks(&rig), [1]);
    [6, 7].into_iter().for_each(|it| rig.set(it, CLOSED));
    (1..=5).for_each(|it| rig.set(it, Value::Number(1.0)));
    assert_eq!(lacks(&rig), [1]);
    rig.set(8, CLOSED);
    assert!(lacks(&rig).is_empty());
    rig.set(7, Value::State(None));
    [6, 7]
        .into_iter()
        .for_each(|it| from_spare(&rig, it, OPEN, 0));
    from_spare(&rig, 6, OPEN, quality::INVALID);
    rig.set(7, Value::State(None));
    assert_eq!((&*rig.states_after(0), lacks(&rig)), ("1 0 0", vec![1]));
    rig.set(7, CLOSED);
    rig.hub.lock().lose(Feed::Spare, &[1]);
    assert_eq!((&*rig.states_after(0), lacks(&rig)), ("1 1 0", vec![]));
}

#[test]
fn a_move_on_the_spare_link_has_the_main_one_asked_and_counts_unless_it_is_older_than_that_ones_word()
 {
    for (age_s, state) in [(Some(0), "1"), (Some(9), "0"), (None, "1")] {
        let mut rig = Rig::new();
        let tripped = rig.object(6, OPEN, 0, 0);
        rig.hub.lock().take((Feed::Main, 1), tripped, true, rig.now);
        rig.after(5);
        rig.hub.lock().wanted.clear();
        let mut closing = rig.object(6, CLOSED, 0, age_s.unwrap_or(0));
        closing.tag.take_if(|_| age_s.is_none());
        rig.hub
            .lock()
            .take((Feed::Spare, 1), closing, false, rig.now);
        assert!(rig.hub.lock().wanted.contains(&1), "{age_s:?}");
        assert!(rig.states_after(5).starts_with(state), "{age_s:?}");
        rig.hub.lock().take((Feed::Main, 1), tripped, true, rig.now);
        assert!(rig.states_after(10).starts_with('0'));
    }
}
