//! Which searches are ordered, in which order, and what waits for them.

use std::ops::ControlFlow;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::live::{draining, given};
use super::plant::Plant;
use super::*;
use crate::runner::solver::Patience;
use crate::turns::Board;

/// Each one's period, urgency, and whether it is for the whole day.
fn kinds(jobs: &[Job]) -> Vec<(u64, Urgency, bool)> {
    let kind = |job: &Job| match job {
        Job::Search(_, urgency, search) => (search.orders.cycle - 1, *urgency, search.is_whole),
        _ => unreachable!(),
    };
    jobs.iter().map(kind).collect()
}

#[tokio::test]
async fn wrong_outputs_are_replaced_without_waiting_for_the_rest_of_the_day() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    let schedule = plant.summary(0.5).await;
    assert_eq!(plant.receive(schedule).await, Verdict::Passed);
    plant.rig.hold_up_searches();
    plant.load = (0..4).map(|it| (it, 1.01)).collect();
    plant.forecast(-1);
    plant.rig.guard();
    let first = plant.rig.held_up_searches();
    assert_eq!(kinds(&first), [(0, Urgency::Verification, false)]);

    plant.rig.hold_up_searches();
    plant.rig.finish(first);
    assert_eq!((plant.wait(10 * PATIENCE), given(&plant, 0)), (None, 0.51));
    assert_eq!(plant.rig.told("devices.csv", "a").len(), 1);
    let rest = plant.rig.held_up_searches();
    assert_eq!(kinds(&rest), [(0, Urgency::Outlook, true)]);
    plant.rig.finish(rest);
    assert_eq!(plant.rig.told("devices.csv", "a").len(), 4);
}

#[tokio::test]
async fn later_periods_that_go_unchecked_are_cut_off_until_they_have_been() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    let schedule = plant.summary(0.5).await;
    plant.receive(schedule).await;
    plant.rig.hold_up_searches();
    plant.load.insert(2, 1.01);
    plant.forecast(-1);
    assert_eq!((plant.wait(PATIENCE), given(&plant, 0)), (None, 0.5));
    assert_eq!(plant.rig.told("devices.csv", "a").len(), 1);
    plant.rig.finish(plant.rig.held_up_searches());
    assert_eq!(plant.rig.told("devices.csv", "a").len(), 4);
}

#[tokio::test]
async fn a_search_for_older_input_holds_up_no_new_one() {
    let mut plant = draining([1.0; 2]).await;
    plant.rig.hold_up_searches();
    plant.load.insert(0, 3.0);
    plant.forecast(-1);
    plant.rig.guard();
    assert_eq!(plant.rig.held_up_searches().len(), 1);
    plant.load.insert(0, 3.5);
    plant.forecast(-1);
    assert_eq!(
        (plant.wait(Duration::from_secs(1)), given(&plant, 0)),
        (None, 2.0)
    );
}

#[tokio::test]
async fn an_alarm_has_its_shortfall_before_a_slow_search_ends() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    let schedule = plant.summary(1.0).await;
    plant.receive(schedule).await;
    plant.rig.hold_up_searches();
    plant.load.insert(0, 6.0);
    plant.forecast(-1);
    assert_eq!(plant.wait(PATIENCE).unwrap().shortfall_mw, 0.0);
    for job in plant.rig.held_up_searches() {
        if let Job::Search(number, _, search) = job {
            let warn = |cause| plant.rig.station.post.send(Event::Cause(number, cause));
            search.run(dispatcher::NO_PAUSE, warn);
        }
    }
    assert!(plant.rig.guard().unwrap().shortfall_mw > 1.5);
}

/// Gates that are closed early leave an execution for each period ahead. The load then changes in all.
async fn six_periods_made_wrong() -> Plant {
    let mut plant = Plant::new([2.0; 2], [0.0; 2]);
    for _ in 0..6 {
        plant.pass_fallback(1.0).await;
    }
    plant.rig.hold_up_searches();
    plant.load = (0..6).map(|it| (it, 2.2)).collect();
    plant.forecast(-1);
    plant.rig.guard();
    plant
}

#[tokio::test]
async fn far_periods_are_withdrawn_together_and_searched_for_one_at_a_time_before_the_summaries() {
    let mut plant = six_periods_made_wrong().await;
    plant.wait(PATIENCE);
    assert!((0..6).all(|period| plant.orders(period).is_empty()));
    assert_eq!(plant.rig.status().later_alarms.len(), 5);
    let searches = plant.rig.held_up_searches();
    assert_eq!(
        kinds(&searches),
        [
            (0, Urgency::Verification, false),
            (1, Urgency::Stopgap, false)
        ]
    );
    assert_eq!(plant.rig.finish(searches), None);
    assert!((0..6).all(|period| given(&plant, period) == 1.2));
}

#[tokio::test]
async fn a_start_confirms_far_periods_together_but_only_once() {
    let mut plant = Plant::new([2.0; 2], [0.0; 2]);
    for _ in 0..3 {
        plant.pass_fallback(1.0).await;
    }
    plant.start();
    plant.rig.hold_up_searches();
    plant.study();
    plant.rig.guard();
    let searches = plant.rig.held_up_searches();
    let urgencies = |jobs: &[Job]| Vec::from_iter(kinds(jobs).into_iter().map(|it| it.1));
    assert_eq!(
        urgencies(&searches),
        [Urgency::Verification, Urgency::Errand, Urgency::Errand]
    );
    assert_eq!(plant.rig.finish(searches), None);

    plant.rig.hold_up_searches();
    plant.load = (0..3).map(|it| (it, 2.2)).collect();
    plant.forecast(-1);
    plant.rig.guard();
    assert_eq!(
        urgencies(&plant.rig.held_up_searches()),
        [Urgency::Verification, Urgency::Stopgap]
    );
}

#[tokio::test]
async fn a_result_waits_for_no_far_period() {
    let mut plant = six_periods_made_wrong().await;
    let near = plant.rig.held_up_searches().into_iter().take(1);
    plant.rig.hold_up_searches();
    plant.rig.finish(near);
    let start = plant.registry.start;
    assert!(
        plant
            .rig
            .station
            .step(|it| it.has_caught_up(start, it.basis()))
    );
    plant.pass_fallback(1.0).await;
}

#[tokio::test]
async fn nor_do_they_wait_for_input_that_came_after_the_schedule() {
    let mut plant = draining([1.0; 2]).await;
    plant.rig.hold_up_searches();
    plant.load.insert(0, 3.0);
    plant.forecast(-1);
    plant.rig.guard();
    let (start, basis) = (plant.registry.start, plant.rig.station.step(State::basis));
    assert!(!plant.rig.station.step(|it| it.has_caught_up(start, basis)));
    plant.load.insert(0, 3.5);
    plant.forecast(-1);
    let older = plant.rig.held_up_searches();
    plant.rig.hold_up_searches();
    plant.rig.finish(older);
    assert!(plant.rig.station.step(|it| it.has_caught_up(start, basis)));
}

#[tokio::test]
async fn outputs_wait_for_other_areas_results_only_briefly_and_before_their_period() {
    for (minutes, waits) in [(-5.0, true), (-0.2, false), (1.0, false)] {
        let (mut plant, folder) = (Plant::new([1.0; 2], [0.0; 2]), tempfile::tempdir().unwrap());
        let board = Board::in_folder(&folder, 1).patient();
        plant.rig.machine.board = Some(board);
        plant.restart();
        plant.go_to(0, minutes);
        let (rig, setting) = (&plant.rig, &plant.registry);
        let basis = Basis::Fallback(FallbackReason::Missing);
        let delivery = delivery(0, basis, vec![vec![1.0, 0.0]; setting.periods]);
        let checked = rig
            .drive(rig.station.verify(setting, &delivery, None))
            .await;

        let mut other = board.claim(Duration::ZERO);
        other.await_turn(Urgency::Verification);
        let follow = rig
            .station
            .follow(1, setting, checked.ok().map(Pass::Checked));
        let take_orders = async {
            while !rig.station.has_followed(setting.start).await {}
            // Its claim stands behind the other's, if it has made one.
            let mut third = Board::in_folder(&folder, 2).patient().claim(Duration::ZERO);
            assert_eq!(!third.renew(Urgency::Speculation), waits, "{minutes}");
            drop(other);
            rig.guard();
        };
        tokio::join!(follow, take_orders);
        assert!(plant.is_scheduled(0));
    }
}

/// The second period spends what the first charges. New input costs the first its outputs.
#[tokio::test]
async fn outputs_that_rest_on_withdrawn_ones_go_within_three_seconds_of_the_input() {
    let mut plant = Plant::new([0.0; 2], [0.0; 2]);
    plant.pass_fallback(1.8).await;
    plant.pass_fallback(0.6).await;
    plant.rig.hold_up_searches();
    plant.load.insert(0, 1.8);
    plant.forecast(-1);
    plant.wait(PATIENCE);
    assert!(plant.orders(0).is_empty());
    plant.wait(Duration::from_secs(3) - PATIENCE);
    let mwh = plant.mwh_at(super::plant::at(2, 0.0));
    assert!(mwh.iter().all(|it| *it > -1e-6), "{mwh:?}");
}

/// A schedule is in force, and a new forecast has ordered a search for its later periods.
async fn search_for_later_periods() -> (Plant, Vec<Job>) {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    let schedule = plant.summary(0.5).await;
    plant.receive(schedule).await;
    plant.rig.hold_up_searches();
    plant.load.insert(2, 1.01);
    plant.forecast(-1);
    plant.rig.guard();
    let jobs = plant.rig.held_up_searches();
    assert_eq!(kinds(&jobs), [(0, Urgency::Outlook, true)]);
    (plant, jobs)
}

fn is_wanted(jobs: &[Job]) -> bool {
    matches!(jobs, [Job::Search(_, _, search)] if search.wanted.strong_count() > 0)
}

#[tokio::test]
async fn a_search_for_later_periods_ends_when_its_input_or_its_schedule_is_replaced() {
    let (mut plant, old) = search_for_later_periods().await;
    assert!(is_wanted(&old));
    plant.rig.hold_up_searches();
    plant.load.insert(2, 1.02);
    plant.forecast(-1);
    plant.rig.guard();
    let new = plant.rig.held_up_searches();
    assert_eq!((is_wanted(&old), is_wanted(&new)), (false, true));
    plant.pass_fallback(1.0).await;
    assert!(!is_wanted(&new));
}

#[test]
fn work_at_leisure_gives_its_core_to_a_summary_at_its_next_pause() {
    let rig = Rig::new();
    let mut solver = Solver::new(&rig.station.config, true);
    solver.board = Board::in_folder(&rig.folder, 1).patient();
    let (board, looks) = (solver.board, AtomicUsize::new(0));
    // It is wanted for one more look at the board once the summary has come.
    let is_wanted = || looks.fetch_add(1, Relaxed) < 2;
    let mut paused = None;
    let done = solver.at_leisure(Patience::SHORT, &is_wanted, |pause| {
        std::thread::sleep(Duration::from_millis(1));
        let mut summary = board.claim(Duration::ZERO);
        assert!(summary.renew(Urgency::Refinement));
        std::thread::sleep(Duration::from_millis(20));
        paused = Some(pause());
    });
    assert_eq!((done, paused), (None, Some(ControlFlow::Break(()))));
}

/// It runs after the next summary, which rests on where the first period leaves the stores.
#[tokio::test]
async fn a_search_for_later_periods_leaves_right_first_outputs_and_so_the_next_summary_alone() {
    let mut plant = Plant::new([1.0; 2], [0.0; 2]);
    let schedule = plant.series(&[0.5; 4]).await;
    assert_eq!(plant.receive(schedule).await, Verdict::Passed);
    plant.rig.hold_up_searches();
    plant.mwh[0] = 0.15;
    plant.read();
    plant.rig.guard();
    let (searches, before) = (plant.rig.held_up_searches(), plant.study().digest);
    assert_eq!(kinds(&searches), [(0, Urgency::Outlook, true)]);
    assert_eq!(plant.rig.finish(searches), None);
    assert_eq!(plant.study().digest, before);
    assert_eq!(plant.rig.told("devices.csv", "a").len(), 4);
}

#[test]
fn work_at_leisure_stays_out_of_the_gaps_in_a_rush() {
    let rig = Rig::new();
    let mut solver = Solver::new(&rig.station.config, true);
    solver.board = Board::in_folder(&rig.folder, 1).patient();
    let run = || {
        let looks = AtomicUsize::new(0);
        let mut has_begun = false;
        solver.at_leisure(Patience::SHORT, &|| looks.fetch_add(1, Relaxed) < 1, |_| {
            has_begun = true
        });
        has_begun
    };
    assert!(run());
    let mut first = solver.board.claim(Duration::from_secs(1));
    assert!(first.renew(Urgency::FirstSummary));
    assert!(
        !solver
            .board
            .claim(Duration::ZERO)
            .renew(Urgency::FirstSummary)
    );
    drop(first);
    assert!(!run());
}

#[tokio::test]
async fn a_draft_gives_no_outputs_and_its_verdict_counts_for_no_other_input() {
    let (rig, now) = (Rig::with_readings(), setting(0));
    let station = &rig.station;
    let case = station.input(&now).await.study.unwrap().day;
    let proof = station.summarise(&case, None).await.unwrap();
    let summary = summary::Summary::decode(&proof.summary).unwrap();
    let basis = Basis::Summary {
        version: 1,
        digest: Digest::of(&proof.summary),
        quality: Quality::Full,
    };
    let asking = |mw: f64| {
        let setpoints = dispatcher::complete(&summary, &[[mw, 0.0]; 2]).unwrap();
        delivery(0, basis, setpoints)
    };
    let (draft, other) = (asking(-1.0), asking(-1.1));
    let rehearse = || rig.drive(station.rehearse(&now, draft.clone(), proof.private.clone()));
    let verify = async |it: &Delivery| {
        let checked = station.verify(&now, it, Some(proof.private.clone())).await;
        checked.map(|it| it.choose_outputs().1.unwrap().output).ok()
    };
    // A published schedule has costs, and so another ID.
    let mut published = draft.clone();
    published.header.costs.cost = 1.0;
    assert_ne!(published.id(), draft.id());
    for schedule in [&published, &other] {
        let unrehearsed = verify(schedule).await.unwrap();
        rehearse().await;
        assert!(lock(&station.rehearsals.last()).is_some());
        assert!(rig.status().followed.is_none() && rig.status().result.is_none());
        assert_eq!(verify(schedule).await, Some(unrehearsed));
    }
    rehearse().await;
    rig.put("profiles.csv", &forecast([0.0; 4]));
    assert_eq!(verify(&draft).await, None);
}

/// A draft can take minutes to verify, if its summary is from before a storm.
#[tokio::test]
async fn a_schedule_waits_for_no_draft_of_another_part() {
    let (rig, now) = (Rig::with_readings(), setting(0));
    let station = &rig.station;
    let case = station.input(&now).await.study.unwrap().day;
    let proof = station.summarise(&case, None).await.unwrap();
    let summary = summary::Summary::decode(&proof.summary).unwrap();
    let basis = Basis::Summary {
        version: 1,
        digest: Digest::of(&proof.summary),
        quality: Quality::Full,
    };
    let asking = |mw: f64| {
        let setpoints = dispatcher::complete(&summary, &[[mw, 0.0]; 2]).unwrap();
        delivery(0, basis, setpoints)
    };
    let fallback = Basis::Fallback(FallbackReason::Withdrawn);
    for (schedule, private) in [
        (delivery(0, fallback, vec![vec![-1.0, 0.0]; 2]), None),
        (asking(-1.1), Some(proof.private.clone())),
    ] {
        (rig.drive(station.rehearse(&now, asking(-1.0), proof.private.clone()))).await;
        // As if it were still at work.
        let finding = station.rehearsals.last();
        let ((held, is_held), (_end, ended)) = (mpsc::channel(), mpsc::channel::<()>());
        std::thread::spawn(move || {
            let _at_work = lock(&finding);
            held.send(()).unwrap();
            ended.recv().ok();
        });
        is_held.recv().unwrap();
        let verified = station.verify(&now, &schedule, private);
        let verified = tokio::time::timeout(Duration::from_mins(1), verified).await;
        assert!(verified.expect("it waits for the draft").is_ok());
    }
}
