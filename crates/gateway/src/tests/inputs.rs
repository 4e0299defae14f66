use area::telecontrol::{Readings, Receipt};
use jiff::SignedDuration;
use jiff::tz::TimeZone;

use super::*;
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
        self.hub.lock().take(1, object, false, self.now)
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

    fn after(&mut self, seconds: u64) -> Vec<Readings> {
        self.deliver(seconds, 1, Ok(Vec::new()))
    }
}

fn line(is_closed: bool) -> Readings {
    Readings::Breakers(vec![("line:1".into(), is_closed)])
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
        let expected = is_believed.then(|| Readings::Meter(vec![(rig.time(), [2.0, 1.0])]));
        assert_eq!(
            rig.after(10),
            expected.as_slice(),
            "{value:?} {flags} {age_s}"
        );
    }
}

#[test]
fn a_reading_is_delivered_again_only_to_a_new_incarnation_and_not_once_its_link_is_lost() {
    let mut rig = Rig::new();
    rig.meter();
    let first = rig.after(0);
    assert_eq!((first.len(), rig.after(20)), (1, vec![]));
    rig.report(rig.object(1, Value::Number(9.0), 0, 21));
    assert_eq!(rig.deliver(0, 2, Ok(Vec::new())), first);
    drop(Poller::new(&rig.hub, &[1], Duration::MAX, rig.now));
    assert_eq!(rig.deliver(0, 3, Ok(Vec::new())), []);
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
    assert_eq!(rig.after(0), [Readings::Meter(missed)]);
    assert_eq!(rig.after(10), []);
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
fn a_branch_is_open_by_either_breaker_and_closed_only_by_both() {
    let mut rig = Rig::new();
    rig.set(6, CLOSED);
    assert_eq!(rig.after(0), []);
    rig.set(7, OPEN);
    assert_eq!(rig.after(0), [line(false)]);
    rig.set(7, Value::State(None));
    assert_eq!(rig.after(10), []);
    rig.set(7, CLOSED);
    rig.set(8, OPEN);
    // Moves that the area has missed still reach it.
    rig.hub.lock().lose(&[1]);
    assert_eq!(
        rig.after(0),
        [line(true), Readings::Outages(vec![("d0".into(), true)])]
    );
    assert_eq!(rig.after(10), []);
}

#[test]
fn an_old_event_moves_no_breaker_until_an_interrogation_bears_it_out() {
    let mut rig = Rig::new();
    let event = rig.object(6, OPEN, 0, 3600);
    assert!(rig.report(event));
    assert_eq!(rig.after(0), []);
    assert!(!rig.hub.lock().take(1, event, true, rig.now));
    assert_eq!(rig.after(0), [line(false)]);
}

#[test]
fn an_area_that_refuses_a_breaker_has_no_valid_outputs_and_gets_no_meter() {
    let mut rig = Rig::new();
    rig.set(6, OPEN);
    rig.meter();
    assert_eq!(rig.deliver(0, 1, Err("no".into())), [line(false)]);
    assert!(!rig.has_outputs());
    assert_eq!(rig.after(1).len(), 2);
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
    assert_eq!(rig.after(0), [line(false)]);
    rig.after(2);
    assert!(!rig.has_outputs());
    rig.after(1);
    rig.set(8, OPEN);
    assert!(rig.after(1).len() == 1 && rig.has_outputs());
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
