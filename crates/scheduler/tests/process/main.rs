//! The scheduler process, against a real registry.

mod deliveries;
mod orders;
mod ramps;
mod reactive;
mod rehearsal;
mod rig;
mod study;

use flexgate_scheduler::{Clock, Inputs};
use ledger::EventKind;
use protocol::Span;
use serde_json::Value;
use summary::{FallbackReason, PERIOD};

use rig::{AREAS, FALLBACK, PERIODS, Rig, START, eventually, free_address, http, stand_in};

#[tokio::test]
async fn an_empty_set_or_a_late_withdrawal_costs_only_its_own_area() {
    let rig = Rig::new().await;
    let mut empty = stand_in("b");
    empty.links[0].max = -1.0;
    rig.submit(&stand_in("a")).await;
    rig.submit(&empty).await;
    let late = rig.submit(&stand_in("c")).await;
    let admin = rig.client("admin:admin");
    admin.close(1).await.unwrap();
    late.withdraw(false, "a cloud").await.unwrap();
    rig.scheduler("one", |_| {});

    rig.ended(1).await;
    let schedule = admin.schedule(1).await.unwrap();
    let reasons: Vec<_> = schedule
        .parts()
        .iter()
        .map(|part| part.basis.reason())
        .collect();
    assert_eq!(
        reasons,
        [
            None,
            Some(FallbackReason::Unusable),
            Some(FallbackReason::Withdrawn)
        ]
    );
    stand_in("a")
        .contains(&schedule.parts()[0].setpoints)
        .unwrap();
    assert_eq!(schedule.parts()[1].setpoints, [FALLBACK; PERIODS]);
    let header = schedule.header();
    assert!(header.costs.cost < header.costs.cost_on_plan);
    assert!(header.congested.iter().any(|line| line.periods > 0));
}

#[tokio::test]
async fn both_schedulers_write_the_generation_behind_the_one_schedule() {
    let rig = Rig::new().await;
    for area in AREAS {
        rig.submit(&stand_in(area)).await;
    }
    rig.scheduler("one", |_| {});
    rig.scheduler("two", |_| {});
    rig.client("admin:admin").close(1).await.unwrap();
    let id = rig.ended(1).await.schedule.unwrap().id.to_string();

    let mut outputs = Vec::new();
    for name in ["one", "two"] {
        let whole: Value =
            serde_json::from_str(&rig.text(&format!("{name}/schedule.json")).await).unwrap();
        assert_eq!(whole["schedule_id"], id);
        let generators = whole["generators"].as_array().unwrap();
        let csv = rig.text(&format!("{name}/generators.csv")).await;
        assert_eq!(
            csv.lines().next(),
            Some("cycle,time,generator,bus,p_mw,q_mvar")
        );
        assert_eq!(csv.lines().count(), 1 + generators.len() * PERIODS);
        outputs.push(
            generators
                .iter()
                .map(|unit| unit["p_mw"][0].as_f64().unwrap())
                .collect::<Vec<_>>(),
        );
    }
    assert!(outputs[0].iter().sum::<f64>() > 50.0);
    for file in ["schedule.json", "buses.csv", "flows.csv"] {
        let [one, two] = ["one", "two"].map(|name| format!("{name}/{file}"));
        assert_eq!(rig.text(&one).await, rig.text(&two).await);
    }
}

#[tokio::test]
async fn a_schedules_outputs_do_not_depend_on_later_inputs() {
    let rig = Rig::new().await;
    rig.submit(&stand_in("a")).await;
    rig.scheduler("one", |_| {});
    let admin = rig.client("admin:admin");
    admin.close(1).await.unwrap();
    let first = rig.text("one/schedule.json").await;

    // Its forecast no longer covers that cycle either.
    let forecast = format!(
        "time,load\n{},1\n{},1\n",
        START + PERIOD,
        START + PERIOD * 2
    );
    rig.deliver("profiles.csv", &forecast);
    rig.deliver("outages.csv", "element,row,from,until\ngenerator,1,,\n");
    assert_eq!(rig.ack("one", "outages@2.csv").await, "200 accepted\n");
    rig.scheduler("two", |_| {});
    assert_eq!(rig.text("two/schedule.json").await, first);

    for (identity, may_read) in [
        ("area:a", false),
        ("operator:op", false),
        ("scheduler:one", true),
    ] {
        let schedule = rig.client(identity).schedule(1).await.unwrap();
        assert_eq!(schedule.grid().is_some(), may_read, "{identity}");
    }

    admin.close(2).await.unwrap();
    let (cycle, advance, cause) = (2, 1, "no forecast".into());
    admin
        .call(ledger::Skip {
            cycle,
            advance,
            cause,
        })
        .await
        .unwrap();
    eventually(async || (!rig.path("one/buses.csv").exists()).then_some(())).await;
}

#[tokio::test]
async fn a_store_with_no_end_costs_only_its_own_area() {
    let rig = Rig::new().await;
    let mut odd = stand_in("b");
    let rows = [
        [-1.0, 0.0, 0.0, -1.0],
        [1.0, 0.0, 0.0, 3.0],
        [0.0, -1.0, 0.0, 0.0],
        [0.0, 1.0, 0.0, 1.0],
        [-1e9, 0.0, 1.0, -2e9],
    ];
    for period in &mut odd.periods {
        period.plan = [2.0, 0.5];
        period.columns = ["p_mw", "q_mvar", "stored_mwh"].map(Into::into).to_vec();
        period.facets = summary::Facets::from_values(3, rows.concat());
    }
    odd.links.clear();
    rig.submit(&stand_in("a")).await;
    rig.submit(&odd).await;
    let admin = rig.client("admin:admin");
    admin.close(1).await.unwrap();
    rig.scheduler("one", |_| {});

    rig.ended(1).await;
    let schedule = admin.schedule(1).await.unwrap();
    let reasons = [0, 1].map(|part| schedule.parts()[part].basis.reason());
    assert_eq!(reasons, [None, Some(FallbackReason::Unusable)]);
}

#[tokio::test]
async fn the_clock_delays_for_fallbacks_and_skips_what_it_cannot_publish() {
    let rig = Rig::new().await;
    let clock = Clock {
        max_fallback_mw: Some(12.0),
        max_delay_s: 3,
        publish_within_s: 4,
        ..Clock::shortened(0.5)
    };
    rig.scheduler("one", |config| config.clock = Some(clock));

    // The forecast ends with the first cycle, so the second can't be published.
    let second = rig.ended(2).await;
    assert!(rig.ended(1).await.schedule.is_some());
    assert_eq!((second.schedule, second.cycle.delay_s), (None, 3));
    assert!(
        second
            .cycle
            .closed_at
            .unwrap()
            .duration_since(second.cycle.opened_at)
            .as_secs_f64()
            >= 3.5
    );
    let admin = rig.client("admin:admin");
    let events = admin.timeline(None, Span::cycles(2, 2)).await.unwrap();
    let delay = events
        .iter()
        .find(|event| event.kind == EventKind::Delayed)
        .unwrap();
    assert!(
        delay.detail.contains("15.0 MW would be on fallback"),
        "{}",
        delay.detail
    );
    assert_eq!(
        admin.overview().await.unwrap().cycle.start,
        START + PERIOD * 2
    );
}

#[tokio::test]
async fn a_scheduler_that_starts_after_the_deadline_skips_the_cycle() {
    let rig = Rig::new().await;
    rig.submit(&stand_in("a")).await;
    rig.client("admin:admin").close(1).await.unwrap();
    tokio::time::sleep(std::time::Duration::from_millis(2100)).await;
    let clock = Clock {
        publish_within_s: 2,
        ..Clock::shortened(600.0)
    };
    rig.scheduler("one", |config| config.clock = Some(clock));
    assert_eq!(rig.ended(1).await.schedule, None);
}

#[tokio::test]
async fn a_solve_ahead_of_the_gate_is_used_only_for_what_the_gate_freezes() {
    for is_withdrawn in [false, true] {
        let (rig, metrics) = (Rig::new().await, free_address());
        let mut sessions = Vec::new();
        for area in AREAS {
            sessions.push(rig.submit(&stand_in(area)).await);
        }
        rig.scheduler("one", |config| config.metrics = Some(metrics));
        let reads = async |line: &str| {
            let has = async || {
                http(metrics, "GET /metrics", "", "")
                    .await
                    .contains(&format!("\nflexgate_scheduler_{line}\n"))
                    .then_some(())
            };
            eventually(has).await;
        };
        reads("solving_ahead 1").await;
        if is_withdrawn {
            sessions[1].withdraw(false, "a cloud").await.unwrap();
        }
        let admin = rig.client("admin:admin");
        admin.close(1).await.unwrap();
        reads("published_total 1").await;
        reads(&format!("solved_ahead_total {}", u8::from(!is_withdrawn))).await;
        let schedule = admin.schedule(1).await.unwrap();
        assert_eq!(schedule.parts()[1].basis.version().is_none(), is_withdrawn);
    }
}

#[tokio::test]
async fn a_set_that_reaches_past_its_connection_costs_only_its_own_area() {
    let rig = Rig::new().await;
    let mut sly = stand_in("b");
    for period in &mut sly.periods {
        // With its further columns at 0 it is a small box, but they must add 500 MW.
        let mut rows = Vec::new();
        for sign in [-1.0, 1.0] {
            rows.extend([sign, 0.0, -500.0 * sign, 1.0]);
            rows.extend([0.0, sign, 0.0, 1.0]);
        }
        period.columns.truncate(3);
        period.facets = summary::Facets::from_values(3, rows);
    }
    let at_least_one = |period| summary::Link {
        terms: vec![(period, 2, -1.0)],
        max: -1.0,
    };
    sly.links = (0..PERIODS).map(at_least_one).collect();
    rig.submit(&stand_in("a")).await;
    rig.submit(&sly).await;
    let admin = rig.client("admin:admin");
    admin.close(1).await.unwrap();
    rig.scheduler("one", |_| {});

    rig.ended(1).await;
    let schedule = admin.schedule(1).await.unwrap();
    let reasons = [0, 1].map(|part| schedule.parts()[part].basis.reason());
    assert_eq!(reasons, [None, Some(FallbackReason::Unusable)]);
    assert_eq!(schedule.header().costs.overload_mw, 0.0);
}

#[tokio::test]
async fn outages_sent_to_the_api_reach_the_next_schedule() {
    let rig = Rig::new().await;
    let (api, metrics) = (free_address(), free_address());
    rig.scheduler("one", |config| {
        (config.listen, config.metrics) = (Some(api), Some(metrics))
    });
    let token = eventually(async || {
        Some(rig.text("one/api-token").await).filter(|text| text.ends_with('\n'))
    })
    .await;
    let outages = |row| {
        format!(
            "element,row,from,until\nGenerator,{row},{},\n",
            START + PERIOD * 2
        )
    };
    let send =
        async |token: &str, row| http(api, "PUT /inputs/outages.csv", token, &outages(row)).await;
    assert!(send("wrong", 1).await.contains(" 401 "));
    let refusal = send(&token, 99).await;
    assert!(
        refusal.contains(" 422 ") && refusal.contains("rows run from 1 to 4"),
        "{refusal}"
    );
    assert!(send(&token, 1).await.contains(" 200 "));

    rig.client("admin:admin").close(1).await.unwrap();
    rig.text("one/schedule.json").await;
    let response = http(api, "GET /outputs/schedule.json", &token, "").await;
    let whole: Value = serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
    let outputs = whole["generators"][0]["p_mw"].as_array().unwrap();
    let running: Vec<bool> = outputs
        .iter()
        .map(|mw| mw.as_f64().unwrap() > 1.0)
        .collect();
    assert_eq!(running, [true, true, false, false]);
    assert!(
        http(api, "GET /outputs/api-token", &token, "")
            .await
            .contains(" 404 ")
    );
    assert!(
        http(metrics, "GET /metrics", "", "")
            .await
            .contains("flexgate_scheduler_on_fallback 3")
    );
}

#[tokio::test]
async fn violations_are_listed_with_their_element_period_and_unit() {
    let rig = Rig::new().await;
    // A bus that nothing reaches lacks its whole load, and has no voltage.
    let path = rig.path("transmission.m");
    let case = std::fs::read_to_string(&path).unwrap();
    let dead = "mpc.bus = [\n900 1 0 40 0 0 1 1 0 220 1 1.1 0.9;";
    std::fs::write(path, case.replace("mpc.bus = [", dead)).unwrap();
    rig.scheduler("one", |_| {});
    rig.client("admin:admin").close(1).await.unwrap();

    let whole: Value = serde_json::from_str(&rig.text("one/schedule.json").await).unwrap();
    let mvar = whole["costs"]["unserved_mvar"].as_f64().unwrap();
    assert!(
        mvar > 10.0 && whole["costs"]["unserved_mw"] == 0.0,
        "{}",
        whole["costs"]
    );
    let text = rig.text("one/violations.csv").await;
    let rows: Vec<_> = text.lines().collect();
    assert_eq!(rows[0], "cycle,time,kind,element,id,excess,unit");
    assert_eq!(rows[2], format!("1,{START},low_voltage,bus,900,0.9,pu"));
    assert!(
        text.contains(&format!(",unserved_q,bus,900,{mvar},Mvar")),
        "{text}"
    );
    assert_eq!(rows.len(), 1 + 2 * PERIODS, "{text}");
}

#[tokio::test]
async fn bad_inputs_are_refused_with_their_file_row_and_cause() {
    let rig = Rig::new().await;
    let cases = [
        (
            "interfaces.csv",
            "area,bus\na,3\nb,999\n",
            "is not a live bus",
        ),
        ("interfaces.csv", "area,bus\na,3\na,4\n", "is listed twice"),
        (
            "outages.csv",
            "element,row,from,until\nbranch,1,,\npylon,1,,\n",
            "must be branch or generator",
        ),
        (
            "profiles.csv",
            "time,load\n2027-06-01T18:00:00Z,1\n2027-06-01T18:15:00Z,high\n",
            "high",
        ),
    ];
    for (name, text, cause) in cases {
        let good = std::fs::read(rig.path(name)).unwrap_or(b"element,row,from,until\n".to_vec());
        std::fs::write(rig.path(name), text).unwrap();
        let message = Inputs::read(&rig.path("")).err().unwrap().to_string();
        assert!(
            message.starts_with(name) && message.contains(" 3") && message.contains(cause),
            "{message}"
        );
        std::fs::write(rig.path(name), good).unwrap();
    }
    let short = Inputs::read(&rig.path(""))
        .unwrap()
        .outlooks(START + PERIOD, PERIODS);
    assert!(short.unwrap_err().to_string().contains("too short"));
}

#[tokio::test]
async fn old_outputs_that_cannot_be_removed_are_not_served() {
    let (rig, api) = (Rig::new().await, free_address());
    ramps::deliver_flat_load(&rig);
    rig.scheduler("one", |config| config.listen = Some(api));
    ramps::publish(&rig, 1).await;
    let token = rig.text("one/api-token").await;
    let answers = async |status| {
        let get = async || http(api, "GET /outputs/generators.csv", &token, "").await;
        eventually(async || Some(get().await).filter(|it| it.contains(status))).await
    };
    assert!(answers(" 200 ").await.contains("\n1,"));

    // As on a read-only disk, even root can now neither replace the files nor remove them.
    let obstacle = rig.path("one/reactive.csv");
    std::fs::create_dir(&obstacle).unwrap();
    rig.client("admin:admin").close(2).await.unwrap();
    assert!(answers(" 503 ").await.contains("an earlier cycle's"));

    std::fs::remove_dir(&obstacle).unwrap();
    assert!(answers(" 200 ").await.contains("\n2,"));
}
