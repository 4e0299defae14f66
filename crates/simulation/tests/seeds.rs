//! Random runs: the shipping code keeps every promise.

use flexgate_simulation::{
    Withheld, simulate, simulate_bad_input, simulate_deliveries, simulate_documents, simulate_grey,
    simulate_horizon, simulate_hung, simulate_lack, simulate_moves, simulate_orders, simulate_pair,
    simulate_pieces, simulate_plant, simulate_rough,
};
use rayon::prelude::*;

#[test]
fn a_quick_share_of_seeds_breaks_no_promise() {
    (0..99).into_par_iter().for_each(|seed| {
        let verdict = simulate(seed);
        assert!(verdict.is_clean(), "seed {seed}: {verdict}");
        assert!(verdict.schedules >= 2 && verdict.versions >= 8);
    });
}

#[test]
fn bad_input_beside_faults_harms_only_those_that_get_it() {
    (0..50).into_par_iter().for_each(|seed| {
        let verdict = simulate_bad_input(seed);
        assert!(verdict.is_clean(), "seed {seed}: {verdict}");
        assert!(verdict.schedules >= 5 && verdict.history.contains("refused"));
    });
}

#[test]
fn one_machine_that_limps_and_a_greedy_area_delay_no_gate() {
    (0..16).into_par_iter().for_each(|seed| {
        let verdict = simulate_grey(seed);
        assert!(verdict.is_clean(), "seed {seed}: {verdict}");
    });
}

#[test]
fn the_last_acknowledged_order_stands() {
    (0..36).into_par_iter().for_each(|seed| {
        let verdict = simulate_orders(seed);
        assert!(verdict.is_clean(), "seed {seed}: {verdict}");
    });
}

#[test]
fn every_acknowledged_delivery_is_kept_and_used() {
    (0..24).into_par_iter().for_each(|seed| {
        let verdict = simulate_deliveries(seed);
        assert!(verdict.is_clean(), "seed {seed}: {verdict}");
    });
}

#[test]
fn history_that_moves_to_faulty_stores_is_all_served() {
    (0..32).into_par_iter().for_each(|seed| {
        let verdict = simulate_horizon(seed);
        assert!(verdict.is_clean(), "seed {seed}: {verdict}");
    });
}

#[test]
fn a_schedule_in_pieces_is_whole_whatever_fails_in_the_middle_of_publishing() {
    let run = |seed| {
        let verdict = simulate_pieces(seed);
        assert!(verdict.is_clean(), "seed {seed}: {verdict}");
        assert!(verdict.schedules >= 3, "seed {seed}: {verdict}");
        verdict.drafts
    };
    let drafts: usize = (0..40).into_par_iter().map(run).sum();
    assert!(drafts > 40, "{drafts}");
}

#[test]
fn a_plant_that_obeys_the_station_stays_within_its_limits() {
    let run = |seed| {
        let (verdict, followed) = simulate_plant(seed);
        assert!(verdict.is_clean(), "seed {seed}: {verdict}");
        followed
    };
    let followed: usize = (0..32).into_par_iter().map(run).sum();
    // A station that gave no outputs would be safe too.
    assert!(followed > 64, "{followed}");
}

#[test]
fn a_plant_that_obeys_two_copies_does_too_and_the_standby_takes_over() {
    let run = |seed| {
        let (verdict, followed) = simulate_pair(seed);
        assert!(verdict.is_clean(), "seed {seed}: {verdict}");
        followed
    };
    let followed: usize = (0..32).into_par_iter().map(run).sum();
    assert!(followed > 64, "{followed}");
}

#[test]
fn no_document_that_got_200_is_lost_or_undone() {
    let run = |seed| {
        let (verdict, answered) = simulate_documents(seed);
        assert!(verdict.is_clean(), "seed {seed}: {verdict}");
        answered
    };
    let answered: usize = (0..16).into_par_iter().map(run).sum();
    // An area that gave no 200 would break no promise either.
    assert!(answered > 16 * 5, "{answered}");
}

#[test]
fn an_area_that_moves_between_failing_machines_keeps_its_promises() {
    let run = |seed| {
        let (verdict, counts) = simulate_moves(seed);
        assert!(verdict.is_clean(), "seed {seed}: {verdict}");
        counts
    };
    let sum = |a: [usize; 2], b: [usize; 2]| [a[0] + b[0], a[1] + b[1]];
    let [removed, accepted] = (0..12).into_par_iter().map(run).reduce(|| [0; 2], sum);
    // An area that never moved, or gave no 200, would break no promise either.
    assert!(
        removed > 12 * 2 && accepted > 12 * 5,
        "{removed} {accepted}"
    );
}

#[test]
fn whatever_a_copy_lacks_is_told_and_never_lost() {
    let runs = Withheld::ALL.map(|withheld| (0..6).map(move |seed| (withheld, seed)));
    let runs = Vec::from_iter(runs.into_iter().flatten());
    runs.into_par_iter().for_each(|(withheld, seed)| {
        let verdict = simulate_lack(seed, withheld);
        assert!(verdict.is_clean(), "{withheld:?}, seed {seed}: {verdict}");
    });
}

#[test]
fn a_plant_with_more_equipment_stays_within_its_limits_under_more_faults() {
    let run = |seed| {
        let (verdict, followed) = simulate_rough(seed, 1 + seed as usize / 8);
        assert!(verdict.is_clean(), "seed {seed}: {verdict}");
        followed
    };
    let followed: usize = (0..16).into_par_iter().map(run).sum();
    assert!(followed > 16, "{followed}");
}

#[test]
fn a_disk_that_hangs_raises_a_fault_and_spoils_no_later_outputs() {
    (0..8).into_par_iter().for_each(|seed| {
        let (verdict, _) = simulate_hung(seed, 1 + seed as usize / 4);
        assert!(verdict.is_clean(), "seed {seed}: {verdict}");
    });
}

#[test]
fn a_successor_reports_no_switch_that_a_later_one_has_overtaken() {
    for seed in [10422, 10580] {
        let (verdict, _) = simulate_rough(seed, 2);
        assert!(verdict.is_clean(), "seed {seed}: {verdict}");
    }
}

#[test]
fn a_cut_off_area_says_at_once_that_it_cannot_judge_the_running_period() {
    let (verdict, _) = simulate_rough(10101, 2);
    assert!(verdict.is_clean(), "{verdict}");
}

#[test]
fn a_period_whose_result_is_unverifiable_gets_no_outputs_that_a_successor_would_miss() {
    let (verdict, _) = simulate_rough(10229, 2);
    assert!(verdict.is_clean(), "{verdict}");
}

#[test]
fn new_outputs_leave_no_later_ones_that_they_make_wrong() {
    let (verdict, _) = simulate_rough(11027, 2);
    assert!(verdict.is_clean(), "{verdict}");
}

#[test]
#[cfg_attr(not(tokio_unstable), ignore = "needs the flags in .cargo/config.toml")]
fn a_seed_replays_exactly() {
    for seed in 0..4 {
        let elsewhere = std::thread::spawn(move || simulate(seed).history);
        assert_eq!(simulate(seed).history, elsewhere.join().unwrap());
    }
    assert!(simulate_pieces(0).history == simulate_pieces(0).history);
    assert!(simulate_plant(0).0.history == simulate_plant(0).0.history);
    assert_ne!(simulate(0).history, simulate(2).history);
}
