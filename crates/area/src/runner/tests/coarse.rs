//! An area that queues for a core, on a machine that other areas keep busy.

use super::*;
use crate::turns::Board;

/// What it makes behind another area that expects to have the only core for `busy`. If `is_early`,
/// the other keeps the core until a first summary has come. Otherwise gates wait.
async fn summaries(busy: Duration, gate: Option<Duration>, is_early: bool) -> Vec<Quality> {
    let (rig, case) = Rig::with_whole_day().await;
    let mut config = rig.station.config.clone();
    config.gate_waits = !is_early;
    let mut solver = Solver::new(&config, true);
    solver.board = Board::in_folder(&rig.folder, 1).patient();
    let mut other = solver.board.claim(busy);
    other.work = busy;
    assert!(other.renew(Urgency::FirstSummary));

    let (solver, (sender, mut coarse)) = (Arc::new(solver), oneshot::channel());
    let full =
        tokio::spawn(async move { solver.summarise(case, gate, Some(sender), async {}).await });
    let mut proofs = Vec::new();
    if is_early {
        let first = tokio::time::timeout(Duration::from_mins(2), &mut coarse).await;
        proofs.push(first.expect("it has no summary").unwrap());
        assert!(!full.is_finished());
    }
    drop(other);
    proofs.push(full.await.unwrap().unwrap());
    proofs.extend(coarse.try_recv());
    let quality = |proof: Proof| summary::Summary::decode(&proof.summary).unwrap().quality;
    proofs.into_iter().map(quality).collect()
}

const BUSY: Duration = Duration::from_secs(10);

#[tokio::test]
async fn a_queued_area_makes_a_coarse_summary_at_once_if_the_gate_may_be_near() {
    for gate in [None, Some(BUSY)] {
        let made = summaries(BUSY, gate, true).await;
        assert_eq!(made, [Quality::Coarse, Quality::Full]);
    }
}

#[tokio::test]
async fn it_makes_none_if_gates_wait() {
    assert_eq!(summaries(BUSY, None, false).await, [Quality::Full]);
}

#[tokio::test]
async fn a_gate_that_closes_unannounced_while_it_queues_finds_a_summary() {
    let made = summaries(BUSY, Some(PERIOD.unsigned_abs()), true).await;
    assert_eq!(made, [Quality::Coarse, Quality::Full]);
}

#[tokio::test]
async fn a_queued_area_whose_coarse_summary_was_no_quicker_makes_the_full_one_in_its_place() {
    let (rig, case) = Rig::with_whole_day().await;
    let mut solver = Solver::new(&rig.station.config, true);
    solver.board = Board::in_folder(&rig.folder, 1).patient();
    solver.remember(Duration::from_hours(1), Duration::from_millis(1));
    let mut other = solver.board.claim(BUSY);
    other.work = BUSY;
    assert!(other.renew(Urgency::FirstSummary));
    let (solver, (sender, mut coarse)) = (Arc::new(solver), oneshot::channel());
    let full = solver.summarise(case, None, Some(sender), async {});
    let full = tokio::time::timeout(Duration::from_mins(2), full).await;
    full.expect("it has no summary").unwrap();
    assert!(coarse.try_recv().is_err());
}

#[tokio::test]
async fn a_slow_coarse_summary_is_made_beside_the_full_one_and_still_comes_first() {
    let (rig, case) = Rig::with_whole_day().await;
    let mut solver = Solver::new(&rig.station.config, true);
    solver.board = Board::in_folder(&rig.folder, 1).patient();
    solver.remember(Duration::from_secs(1), Duration::from_secs(1));
    let mut other = solver.board.claim(Duration::from_hours(1));
    other.work = BUSY;
    assert!(other.renew(Urgency::FirstSummary));
    let (solver, (sender, coarse)) = (Arc::new(solver), oneshot::channel());
    let full =
        tokio::spawn(async move { solver.summarise(case, None, Some(sender), async {}).await });
    let first = tokio::time::timeout(Duration::from_mins(2), coarse).await;
    first.expect("it has no summary").unwrap();
    assert!(!full.is_finished());
    drop(other);
    full.await.unwrap().unwrap();
}

/// The battery must end the day with what it holds, so no summary of that has room for it to hold less.
#[tokio::test]
async fn a_reading_that_the_coarse_summary_does_not_cover_gets_another() {
    let (rig, _) = Rig::with_whole_day().await;
    let settings = rig.read("area.toml");
    rig.put(
        "area.toml",
        &format!("battery_end_charge = 0.6\n{settings}"),
    );
    let setting = Setting {
        periods: 96,
        ..setting(0)
    };
    let study = async || rig.station.input(&setting).await.study.unwrap().day;
    let case = study().await;
    rig.put("charge.csv", &CHARGE.replace("1.2", "1.199"));
    let read = study().await;

    let mut solver = Solver::new(&rig.station.config, true);
    solver.board = Board::in_folder(&rig.folder, 1).patient();
    let (mut first, mut second) = (solver.board.claim(BUSY), solver.board.claim(BUSY));
    second.work = BUSY;
    assert!(first.renew(Urgency::Verification) && !second.renew(Urgency::FirstSummary));
    let (solver, (sender, coarse)) = (Arc::new(solver), oneshot::channel());
    let mut full = std::pin::pin!(solver.summarise(case, None, Some(sender), async {}));
    assert!(futures::poll!(&mut full).is_pending());
    assert!(solver.covering(&read).is_some());
    drop(first);
    let coarse = coarse.await.expect("it has no coarse summary");
    assert!(solver.has_timed_coarse());
    let summary = summary::Summary::decode(&coarse.summary).unwrap();
    let index = archive::PrivateProof::decode("the proof", &coarse.private)
        .unwrap()
        .evidence;
    let evidence = certificate::Evidence::from_bytes(&index, Some(&solver.pages)).unwrap();
    assert!(certificate::covers(&read.day, &summary, &evidence));
}

#[tokio::test]
async fn a_reading_that_comes_while_a_short_run_queues_brings_no_coarse_summary() {
    let (rig, first) = Rig::with_whole_day().await;
    let setting = Setting {
        periods: 96,
        ..setting(0)
    };
    let read = async |mwh: &str| {
        rig.put("charge.csv", &CHARGE.replace("1.2", mwh));
        rig.station.input(&setting).await.study.unwrap().day
    };
    let (case, newer) = (read("1.199").await, read("1.198").await);
    let mut solver = Solver::new(&rig.station.config, true);
    solver.board = Board::in_folder(&rig.folder, 1).patient();
    let solver = Arc::new(solver);
    solver.summarise(first, None, None, async {}).await.unwrap();

    let [mut verification, mut other] = [(); 2].map(|()| solver.board.claim(BUSY));
    other.work = BUSY;
    assert!(verification.renew(Urgency::Verification) && !other.renew(Urgency::FirstSummary));
    let (sender, coarse) = oneshot::channel();
    let mut full = std::pin::pin!(solver.summarise(case, None, Some(sender), async {}));
    assert!(futures::poll!(&mut full).is_pending());
    assert!(solver.covering(&newer).is_some());
    drop(verification);
    assert!(coarse.await.is_err());
    drop(other);
    full.await.unwrap();
}

#[tokio::test]
async fn its_plan_is_told_before_its_turn_and_is_that_of_its_summary() {
    let (rig, case) = Rig::with_whole_day().await;
    let mut solver = Solver::new(&rig.station.config, true);
    solver.board = Board::in_folder(&rig.folder, 1).patient();
    let mut other = solver.board.claim(Duration::ZERO);
    assert!(other.renew(Urgency::FirstSummary));

    let (mut plans, solver) = (solver.plan.subscribe(), Arc::new(solver));
    let full = tokio::spawn(async move { solver.summarise(case, None, None, async {}).await });
    let told = tokio::time::timeout(Duration::from_mins(2), plans.changed()).await;
    told.expect("it has told no plan").unwrap();
    drop(other);
    let proof = full.await.unwrap().unwrap();
    let periods = summary::Summary::decode(&proof.summary).unwrap().periods;
    let (start, told) = plans.borrow().clone();
    assert_eq!((start, told.len()), (periods[0].start, periods.len()));
    for (told, saved) in told.iter().zip(&periods) {
        assert!((0..2).all(|it| (f64::from(told[it]) - saved.plan[it]).abs() < 1e-6));
    }
}

/// A gauge that gives whole percents is off by up to a hundredth of the battery's 2 MWh.
#[tokio::test]
async fn a_saved_coarse_summary_outlasts_a_gauges_step() {
    let (rig, _) = Rig::with_whole_day().await;
    let setting = Setting {
        periods: 96,
        ..setting(0)
    };
    let read = async |mwh: &str| {
        rig.put("charge.csv", &CHARGE.replace("1.2", mwh));
        rig.station.input(&setting).await.study.unwrap().day
    };
    let case = read("0.3").await;
    let mut solver = Solver::new(&rig.station.config, true);
    solver.board = Board::in_folder(&rig.folder, 1).patient();
    let mut other = solver.board.claim(BUSY);
    other.work = BUSY;
    assert!(other.renew(Urgency::FirstSummary));
    let (solver, (sender, coarse)) = (Arc::new(solver), oneshot::channel());
    let mut full = std::pin::pin!(solver.summarise(case, None, Some(sender), async {}));
    assert!(futures::poll!(&mut full).is_pending());
    coarse.await.expect("it has no coarse summary");
    for (mwh, is_covered) in [("0.319", true), ("0.281", true), ("0.25", false)] {
        assert_eq!(
            solver.covering(&read(mwh).await).is_some(),
            is_covered,
            "{mwh}"
        );
    }
}
