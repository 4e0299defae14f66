//! Gateways' points, beside the operator's files.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use station::telecontrol::{DevicePoint, PointId, PointKind, PointReading, PointState, Switchgear};

use super::*;

const SECOND: Duration = Duration::from_secs(1);

/// Bus 2 has a spur to each of these, in this order.
fn network(spurs: [u8; 3]) -> String {
    let buses = [3, 4, 5].map(|it| format!("; {it} 1 0.1 0 0 0 1 1 0 20 1 1.1 0.9"));
    let branches = spurs.map(|it| format!("; 2 {it} 0.001 0.001 0 9 0 0 0 0 1 -360 360"));
    let with_buses = NETWORK.replace("0.9]", &format!("0.9{}]", buses.concat()));
    with_buses.replace("360]", &format!("360{}]", branches.concat()))
}

impl Rig {
    fn with_spurs() -> Self {
        let mut rig = Self::with_readings();
        rig.machine.are_stamps_still = true;
        rig.restart();
        rig.put("network.m", &network([3, 4, 5]));
        rig.digest().unwrap();
        rig
    }

    /// As its source sends it now.
    fn point(&self, kind: PointKind, name: &str, address: u32, is_on: bool) -> PointReading {
        self.wait(SECOND);
        let (name, address, now) = (name.into(), (1, address), lock(&self.machine.time).0);
        PointReading {
            id: PointId {
                kind,
                name,
                address,
            },
            last: Some(PointState {
                is_on,
                since: now,
                confirmed: now,
            }),
            is_believed: true,
            is_recalled: false,
            has_moved: true,
        }
    }

    fn tell(&self, gateway: &str, points: &[PointReading]) {
        self.tell_unused(gateway, points, &[]);
    }

    fn tell_unused(&self, gateway: &str, points: &[PointReading], unused: &[PointReading]) {
        let told = Switchgear {
            gateway: gateway.into(),
            points: points.to_vec(),
            dropped: unused.iter().map(|it| it.id.clone()).collect(),
            ..Switchgear::default()
        };
        self.station.post.send(Event::Points(told.into()));
        self.guard();
    }

    /// That gateway alone speaks, for longer than another's word holds.
    fn repeat_unused(&self, gateway: &str, unused: &[PointReading]) {
        for _ in 0..5 {
            self.tell_unused(gateway, &[], unused);
            self.wait(SECOND * 10);
        }
    }

    fn tell_one(&self, kind: PointKind, name: &str, is_on: bool) {
        self.tell("g", &[self.point(kind, name, 1, is_on)]);
    }

    /// The other readings keep coming.
    fn wait_minutes(&self, minutes: u32) {
        self.wait(SECOND * 60 * minutes);
        self.put("meter.csv", METER);
        self.put("charge.csv", CHARGE);
        self.guard();
    }

    /// The open spurs, counted from 1, and whether the farm is out.
    fn switched_off(&self) -> (Vec<usize>, bool) {
        let conditions = self.study(&setting(0)).study.unwrap().day.conditions;
        let open = conditions.branches.iter().filter(|it| !it.1);
        (
            open.map(|it| it.0 - 1).collect(),
            conditions.out_of_service.contains("farm"),
        )
    }
}

#[test]
fn the_day_has_the_last_confirmed_states_whatever_gateways_files_and_restarts_do() {
    let points = [
        (PointKind::Breaker, "bus:2-3"),
        (PointKind::Breaker, "bus:3-2"),
        (PointKind::Breaker, "bus:2-4"),
        (PointKind::Outage, "farm"),
    ];
    for seed in 0..10 {
        let (mut rig, mut random) = (Rig::with_spurs(), ChaCha8Rng::seed_from_u64(seed));
        let read =
            |rig: &Rig, at: usize, is_on| rig.point(points[at].0, points[at].1, at as u32, is_on);
        let (mut truth, mut hand_switch) = ([true; 4], true);
        let mut gateways = ["g", "h"].map(|it| (it, [0, 1, 2, 3].map(|at| read(&rig, at, true))));
        gateways.iter().for_each(|it| rig.tell(it.0, &it.1));
        for step in 0..60 {
            let (name, known) = &mut gateways[random.random_range(0..2)];
            let (at, coin) = (random.random_range(0..4), random.random_bool(0.5));
            match random.random_range(0..8) {
                // The other gateway is deaf to it.
                0..2 => (truth[at], known[at]) = (coin, read(&rig, at, coin)),
                2 => known[at].is_believed = false,
                3 => (known.iter_mut()).for_each(|it| (it.last, it.is_believed) = (None, false)),
                4 => {
                    hand_switch = coin;
                    rig.put(
                        "switching.csv",
                        &format!("branch,closed\nbus:2-5,{}\n", u8::from(coin)),
                    );
                }
                5 => rig.put("outages.csv", if coin { "id\nshed\n" } else { "id\n" }),
                6 => {
                    rig.restart();
                    rig.digest().unwrap();
                }
                _ => drop(rig.wait(SECOND * 20)),
            }
            rig.tell(name, known);
            let closed = [true, truth[0] && truth[1], truth[2], hand_switch];
            let open = Vec::from_iter((0..4).filter(|it| !closed[*it]));
            assert_eq!(
                rig.switched_off(),
                (open, truth[3]),
                "seed {seed}, step {step}"
            );
        }
    }
}

#[test]
fn a_row_overrules_only_a_point_that_nobody_vouches_for_and_only_if_it_is_newer() {
    let rig = Rig::with_spurs();
    rig.put("switching.csv", "branch,closed\nbus:2-3,1\n");
    rig.tell_one(PointKind::Breaker, "bus:2-3", false);
    rig.wait(SECOND * 31);
    assert_eq!(rig.switched_off().0, [1]);
    assert_eq!(rig.read("switching.csv"), "branch,closed\nbus:2-3,1\n");
    assert!(!rig.status().points["breaker"]["bus:2-3"]);

    rig.tell_one(PointKind::Breaker, "bus:2-3", true);
    rig.put("switching.csv", "branch,closed\nbus:2-3,0\n");
    assert!(rig.switched_off().0.is_empty());
    rig.wait(SECOND * 31);
    assert_eq!(rig.switched_off().0, [1]);
}

#[test]
fn only_its_source_and_not_a_gateways_repeat_makes_a_point_later_than_a_row() {
    let rig = Rig::with_spurs();
    let closed = [rig.point(PointKind::Breaker, "bus:2-3", 1, true)];
    rig.tell("g", &closed);
    rig.wait(SECOND);
    rig.put("switching.csv", "branch,closed\nbus:2-3,0\n");
    rig.wait(SECOND);
    rig.tell("g", &closed);
    rig.wait(SECOND * 31);
    assert_eq!(rig.switched_off().0, [1]);

    rig.tell_one(PointKind::Breaker, "bus:2-3", true);
    rig.wait(SECOND * 31);
    assert!(rig.switched_off().0.is_empty());
}

#[test]
fn a_stale_state_that_may_be_older_or_newer_than_a_row_leaves_no_day_until_a_delivery() {
    let rig = Rig::with_spurs();
    let mut stale = rig.point(PointKind::Breaker, "bus:2-3", 1, true);
    stale.is_believed = false;
    rig.wait(SECOND);
    rig.put("switching.csv", "branch,closed\nbus:2-3,0\n");
    rig.tell("g", &[stale]);
    assert!(
        rig.digest()
            .unwrap_err()
            .contains("either may be the later")
    );
    rig.wait(SECOND);
    rig.put("switching.csv", "branch,closed\nbus:2-3,0\n");
    assert_eq!(rig.switched_off().0, [1]);
}

#[test]
fn a_first_delivery_that_repeats_an_inherited_opening_is_not_passed_over() {
    let rig = Rig::with_spurs();
    let deliver = || rig.put("switching.csv", "branch,closed\nbus:2-3,0\n");
    deliver();
    rig.tell_one(PointKind::Breaker, "bus:2-3", true);
    rig.wait(SECOND * 31);
    assert!(rig.switched_off().0.is_empty());
    deliver();
    assert!(rig.digest().is_err());
    rig.wait(SECOND);
    deliver();
    assert_eq!(rig.switched_off().0, [1]);
}

#[test]
fn a_removed_point_leaves_no_state_behind_and_bares_no_stale_row() {
    let rig = Rig::with_spurs();
    rig.put("outages.csv", "id\nfarm\n");
    rig.tell_one(PointKind::Breaker, "bus:2-3", false);
    rig.tell_one(PointKind::Outage, "farm", false);
    rig.tell("g", &[]);
    assert_eq!(rig.switched_off(), (vec![], false));
    rig.put("outages.csv", "id\nfarm\nshed\n");
    assert!(rig.switched_off().1);
}

#[test]
fn a_dead_gateways_state_stays_until_it_is_replaced_whenever_another_leaves_it_unused() {
    for (has_read_too, silent_s) in [(false, 0), (false, 60), (true, 0), (true, 60)] {
        let mut rig = Rig::with_spurs();
        let off = [
            rig.point(PointKind::Breaker, "bus:2-3", 1, false),
            rig.point(PointKind::Outage, "farm", 2, true),
        ];
        rig.tell("dead", &off);
        rig.tell("other", if has_read_too { &off } else { &[] });
        rig.wait(SECOND * silent_s);
        rig.repeat_unused("other", &off);
        rig.put("switching.csv", "branch,closed\nbus:2-5,0\n");
        rig.put("outages.csv", "id\n");
        rig.restart();
        let cause = rig.digest().expect_err("the states are forgotten");
        assert!(cause.contains("leaves it unused"), "{cause}");
        rig.repeat_unused("other", &off);
        let points = rig.status().points;
        assert!(!points["breaker"]["bus:2-3"] && points["outage"]["farm"]);

        rig.put("switching.csv", "branch,closed\nbus:2-3,1\n");
        assert!(rig.digest().unwrap_err().contains("farm"));
        rig.put("outages.csv", "id\nfarm\n");
        rig.wait(SECOND);
        assert_eq!(rig.switched_off(), (vec![], true));
        rig.put("outages.csv", "id\n");
        assert_eq!(rig.switched_off(), (vec![], false));
        assert!(rig.status().points.is_empty());
    }
}

#[test]
fn a_gateway_that_speaks_again_shows_that_an_unused_row_was_not_its_own() {
    let rig = Rig::with_spurs();
    let open = [rig.point(PointKind::Breaker, "bus:2-3", 1, false)];
    rig.tell("reader", &open);
    rig.repeat_unused("other", &open);
    assert!(rig.digest().is_err());
    // It has restarted, and has had no good state since.
    let unread = PointReading {
        last: None,
        is_believed: false,
        ..open[0].clone()
    };
    rig.tell("reader", &[unread]);
    rig.repeat_unused("other", &open);
    assert_eq!(rig.switched_off().0, [1]);
}

#[test]
fn a_gateway_with_a_new_name_drops_the_points_whose_loss_changes_nothing() {
    let rig = Rig::with_spurs();
    let old = [
        rig.point(PointKind::Breaker, "bus:2-3", 1, true),
        rig.point(PointKind::Breaker, "bus:2-4", 2, false),
        rig.point(PointKind::Outage, "farm", 3, false),
    ];
    rig.tell("old", &old);
    let readdressed = [rig.point(PointKind::Breaker, "bus:2-4", 4, false)];
    for _ in 0..5 {
        rig.tell_unused("new", &readdressed, &old);
        rig.wait(SECOND * 10);
    }
    assert_eq!(rig.switched_off(), (vec![2], false));
    rig.tell_unused("new", &[], &old);
    assert!(rig.status().points.is_empty());
}

#[test]
fn an_unused_row_loses_no_opening_of_a_branch_that_has_another_number_now() {
    let rig = Rig::with_spurs();
    let open = [rig.point(PointKind::Breaker, "2", 1, false)];
    rig.tell("dead", &open);
    rig.put("network.m", &network([4, 3, 5]));
    rig.repeat_unused("other", &open);
    assert!(rig.digest().is_err());
    rig.put("switching.csv", "branch,closed\nbus:2-3,0\n");
    rig.wait(SECOND);
    assert_eq!(rig.switched_off().0, [2]);
}

#[test]
fn a_point_whose_branch_has_moved_leaves_no_day_until_it_is_renamed() {
    let mut rig = Rig::with_spurs();
    rig.tell_one(PointKind::Breaker, "2", true);
    rig.put("network.m", &network([4, 3, 5]));
    rig.put("switching.csv", "branch,closed\nbus:2-3,1\n");
    rig.restart();
    assert!(rig.digest().unwrap_err().contains("points file"));
    rig.tell_one(PointKind::Breaker, "2", false);
    assert!(rig.status().refused["points"].contains("points file"));
    rig.tell_one(PointKind::Breaker, "bus:2-3", false);
    assert_eq!(rig.switched_off().0, [2]);
}

#[test]
fn a_move_that_cannot_be_saved_leaves_no_day_and_is_not_acknowledged() {
    let rig = Rig::with_spurs();
    let points = vec![rig.point(PointKind::Breaker, "bus:2-3", 1, false)];
    let told = Arc::new(Switchgear {
        gateway: "g".into(),
        points,
        ..Switchgear::default()
    });
    let receipt = || rig.station.step(|it| it.receipt(&told));
    rig.station.post.send(Event::Points(told.clone()));
    assert_eq!(receipt(), None);
    rig.station
        .post
        .send(Event::Saved(Err("it is full".into())));
    assert!(receipt().unwrap().is_err());
    assert!(rig.digest().unwrap_err().contains("it is full"));
    rig.wait(SECOND);
    assert_eq!(
        (receipt(), rig.switched_off().0),
        (Some(Ok(vec![])), vec![1])
    );
}

#[test]
fn only_a_closing_reports_a_feeder_and_a_contradiction_leaves_no_day() {
    let mut rig = Rig::with_spurs();
    let mut config = rig.station.config.clone();
    config.ties.push(agent::Tie {
        tie: "t".into(),
        branch: "bus:2-3".into(),
    });
    rig.restart_with(&config);
    let fed_by = |feeder: &str, neighbour: &str| {
        let tie = ledger::Tie {
            feeder: feeder.into(),
            neighbour: neighbour.into(),
            revision: 0,
            token: 0,
            switched_at: Timestamp::UNIX_EPOCH,
            disputed: false,
            reports: BTreeMap::new(),
            spells: Vec::new(),
        };
        let setting = Setting {
            feeders: [("t".into(), feeder.into())].into(),
            ties: [("t".into(), tie)].into(),
            ..setting(0)
        };
        rig.study(&setting).study.map(drop)
    };
    let reported = || {
        Vec::from_iter(
            rig.station
                .step(|it| it.record().switches)
                .into_iter()
                .map(|it| it.feeder),
        )
    };
    fed_by("a", "b").unwrap();
    rig.tell_one(PointKind::Tie, "t", true);
    fed_by("a", "b").unwrap();
    assert!(fed_by("b", "a").unwrap_err().contains("tie t is on"));
    rig.tell_one(PointKind::Tie, "t", true);
    rig.tell_one(PointKind::Tie, "t", false);
    fed_by("b", "a").unwrap();
    assert!(fed_by("a", "b").unwrap_err().contains("tie t is off"));
    assert!(reported().is_empty());
    rig.repeat_unused("other", &[rig.point(PointKind::Tie, "t", 1, false)]);
    assert!(fed_by("a", "b").unwrap_err().contains("tie t is off"));
    rig.tell_one(PointKind::Tie, "t", true);
    assert_eq!(reported(), ["a"]);
}

#[test]
fn a_store_that_takes_anothers_id_gets_neither_its_points_nor_its_reading() {
    let mut plant = plant::Plant::new([1.0; 2], [0.0; 2]);
    let usual = plant.rig.read("devices.csv");
    let deliver = |rig: &Rig, row: &str| {
        rig.wait(SECOND);
        rig.put("devices.csv", &format!("{usual}\n{row}"));
        rig.guard();
    };
    let wire = |rig: &Rig, address| {
        let point = DevicePoint {
            id: "storage:0".into(),
            is_input: false,
            address: (1, address),
        };
        let told = Switchgear {
            gateway: "g".into(),
            devices: vec![point],
            ..Switchgear::default()
        };
        rig.station.post.send(Event::Points(told.into()));
        rig.guard();
    };
    let read = |plant: &plant::Plant| {
        plant.rig.wait(SECOND);
        let row = format!("time,id,mwh\n{},storage:0,1", plant.now());
        plant.rig.put("charge.csv", &row);
    };
    let is_idle = |plant: &plant::Plant| {
        let study = plant.rig.study(&plant.registry).study;
        study.map(|it| it.day.idle.contains(&"storage:0".into()))
    };
    let [mill, overlay] =
        ["2,battery,1,0,,2", "3,battery,2,0,,4"].map(|it| format!("storage:0,{it},0.5,,,"));
    deliver(&plant.rig, &mill);
    wire(&plant.rig, 7);
    read(&plant);
    ["", &mill]
        .into_iter()
        .for_each(|it| deliver(&plant.rig, it));
    assert_eq!(is_idle(&plant), Ok(false));

    deliver(&plant.rig, &overlay);
    assert!(is_idle(&plant).unwrap_err().contains("would become"));
    ["", &overlay]
        .into_iter()
        .for_each(|it| deliver(&plant.rig, it));
    plant.rig.restart();
    assert!(is_idle(&plant).unwrap_err().contains("address 7"));
    wire(&plant.rig, 7);
    assert!(is_idle(&plant).unwrap_err().contains("address 7"));
    wire(&plant.rig, 8);
    assert_eq!(is_idle(&plant), Ok(true));
    read(&plant);
    assert_eq!(is_idle(&plant), Ok(false));
}

#[test]
fn an_invalid_point_lapses_until_it_is_valid_or_a_row_that_is_not_stale_comes() {
    let rig = Rig::with_spurs();
    let list = |is_closed: u8| {
        rig.put(
            "switching.csv",
            &format!("branch,closed\nbus:2-3,{is_closed}"),
        )
    };
    let has_lapsed = || rig.digest().is_err_and(|it| it.contains("no good state"));
    list(1);
    let steady = [rig.point(PointKind::Breaker, "bus:2-3", 1, true)];
    rig.tell("g", &steady);
    rig.wait_minutes(29);
    rig.digest().unwrap();
    rig.wait_minutes(2);
    assert!(has_lapsed() && rig.status().refused.contains_key("points"));
    rig.tell("g", &steady);
    rig.digest().unwrap();
    rig.wait_minutes(1);
    assert!(has_lapsed());
    rig.wait(SECOND);
    list(1);
    rig.wait_minutes(60);
    assert!(rig.switched_off().0.is_empty());

    rig.tell_one(PointKind::Breaker, "bus:2-3", false);
    rig.wait_minutes(31);
    rig.wait(SECOND);
    list(1);
    assert!(has_lapsed());
    list(0);
    assert_eq!(rig.switched_off().0, [1]);
}

#[test]
fn a_lapsed_point_stops_nothing_that_is_known_without_it() {
    let rig = Rig::with_spurs();
    rig.tell_one(PointKind::Breaker, "bus:2-3", true);
    rig.wait_minutes(31);
    rig.tell("h", &[rig.point(PointKind::Breaker, "bus:3-2", 2, false)]);
    assert_eq!(rig.switched_off().0, [1]);
    rig.tell("h", &[rig.point(PointKind::Breaker, "bus:3-2", 2, true)]);
    assert!(rig.digest().is_err());

    for (was_out, lists) in [(false, &["id"][..]), (true, &["id\nfarm", "id"])] {
        let rig = Rig::with_spurs();
        rig.tell_one(PointKind::Outage, "farm", was_out);
        rig.wait_minutes(31);
        assert!(rig.digest().is_err());
        for list in lists {
            rig.wait(SECOND);
            rig.put("outages.csv", list);
            rig.guard();
        }
        assert_eq!(rig.switched_off(), (vec![], false));
    }
}

#[test]
fn a_row_that_was_held_up_counts_from_when_its_first_list_came() {
    // The breaker trips at second 100, and is valid until second 130.
    for (seconds, open) in [
        (&[50][..], Some(vec![1])),
        (&[110], None),
        (&[150], Some(vec![])),
        (&[50, 150], None),
    ] {
        let rig = Rig::with_spurs();
        let first = rig.station.now().files;
        rig.wait(SECOND * 99);
        rig.tell_one(PointKind::Breaker, "bus:2-3", false);
        rig.wait(SECOND * 30);
        rig.wait(SECOND * 70);
        for (revision, second) in (1..).zip(seconds) {
            let name = Name::new("switching.csv", Revision::numbered(revision));
            let text = format!("branch,closed\nbus:2-3,1{}", "\n".repeat(revision as usize));
            rig.keep(name, &text, first + SECOND * *second);
        }
        take_in(&rig.station);
        assert_eq!(
            rig.digest().ok().map(|_| rig.switched_off().0),
            open,
            "{seconds:?}"
        );
    }
}

#[test]
fn a_wiped_area_waits_for_just_the_points_that_it_had() {
    let rig = Rig::with_spurs();
    rig.tell("g", &[rig.point(PointKind::Breaker, "bus:2-3", 1, false)]);
    rig.tell("h", &[rig.point(PointKind::Breaker, "bus:2-4", 2, true)]);
    let note = rig.station.step(State::to_note).unwrap().encode();

    let wiped = Rig::with_spurs();
    lock(&wiped.machine.time).0 = lock(&rig.machine.time).0 + SECOND * 60;
    wiped.station.hear_inputs(&note);
    let other_end = wiped.point(PointKind::Breaker, "bus:3-2", 3, true);
    let spare = PointReading {
        last: None,
        is_believed: false,
        ..wiped.point(PointKind::Breaker, "bus:2-5", 4, true)
    };
    let own = wiped.point(PointKind::Breaker, "bus:2-4", 2, true);
    wiped.tell("h", &[own, other_end, spare.clone()]);
    assert!(wiped.digest().unwrap_err().contains("lacks a point's move"));
    wiped.tell(
        "g",
        &[wiped.point(PointKind::Breaker, "bus:2-3", 1, false), spare],
    );
    assert_eq!(wiped.switched_off().0, [1]);
}

#[test]
fn a_state_from_a_gateways_disk_undoes_nothing_that_it_has_told_since() {
    let rig = Rig::with_spurs();
    let saved = PointReading {
        is_believed: false,
        is_recalled: true,
        ..rig.point(PointKind::Breaker, "bus:2-3", 1, true)
    };
    rig.tell_one(PointKind::Breaker, "bus:2-3", false);
    rig.tell("g", &[saved]);
    assert_eq!(rig.switched_off().0, [1]);
}

#[test]
fn a_routine_list_ends_no_lapse_of_a_trip_and_outlasts_no_later_state() {
    let rig = Rig::with_spurs();
    let repeat = || {
        rig.wait(SECOND);
        rig.put("outages.csv", "id");
        rig.guard();
    };
    rig.tell_one(PointKind::Outage, "farm", false);
    rig.wait_minutes(31);
    repeat();
    assert_eq!(rig.switched_off(), (vec![], false));
    rig.tell_one(PointKind::Outage, "farm", true);
    for _ in 0..2 {
        rig.wait_minutes(14);
        repeat();
        assert_eq!(rig.switched_off(), (vec![], true));
    }
    rig.wait_minutes(14);
    repeat();
    assert!(rig.digest().is_err_and(|it| it.contains("no good state")));
}
