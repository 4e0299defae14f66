//! A schedule's ID, and the proofs that tie each area's part to it.

use flexgate_summary::*;

fn schedule(areas: usize) -> Schedule {
    let header = Header {
        cycle: 3,
        start: "2027-06-01T10:00:00Z".parse().unwrap(),
        costs: Costs::default(),
        congested: Vec::new(),
    };
    let parts = (0..areas).rev().map(|index| Part {
        area: format!("a{index:03}"),
        basis: Basis::Fallback(FallbackReason::Missing),
        ties: Default::default(),
        setpoints: vec![vec![index as f64, 0.5]; 4],
    });
    Schedule::new(header, parts.collect())
}

#[test]
fn every_delivery_proves_the_same_id() {
    for areas in 0..20 {
        let schedule = schedule(areas);
        assert_eq!(Schedule::decode(&schedule.encode()).unwrap(), schedule);
        for part in schedule.parts() {
            let bytes = schedule.delivery(&part.area).unwrap().encode();
            let delivery = Delivery::decode(&bytes).unwrap();
            assert_eq!((&delivery.part, delivery.id()), (part, schedule.id()));
        }
        assert_eq!(schedule.delivery("stranger"), None);
    }
}

#[test]
fn a_changed_delivery_proves_another_id() {
    let schedule = schedule(5);
    let mut setpoint = schedule.delivery("a002").unwrap();
    setpoint.part.setpoints[3][1] += 1e-12;
    assert_ne!(setpoint.id(), schedule.id());
    let mut cycle = schedule.delivery("a002").unwrap();
    cycle.header.cycle += 1;
    assert_ne!(cycle.id(), schedule.id());
}

fn with_setpoints(setpoints: Vec<Vec<f64>>) -> Schedule {
    let plain = schedule(1);
    let part = Part {
        setpoints,
        ..plain.parts()[0].clone()
    };
    Schedule::new(plain.header().clone(), vec![part])
}

#[test]
fn any_setpoints_keep_their_id_in_both_stored_forms() {
    let cases = [
        vec![],
        vec![vec![], vec![]],
        vec![vec![0.1, 1e300], vec![-7.5, f64::MIN_POSITIVE / 4.0]],
        vec![vec![1.0, -0.0]],
        vec![vec![f64::NAN, f64::INFINITY]],
        vec![vec![1.0, 2.0, 3.0], vec![4.0, 5.0]],
    ];
    for schedule in cases.map(with_setpoints) {
        let first_form = (*b"FGSC", 1_u8, schedule.header(), schedule.parts());
        for bytes in [schedule.encode(), postcard::to_stdvec(&first_form).unwrap()] {
            assert_eq!(Schedule::decode(&bytes).unwrap().id(), schedule.id());
        }
    }
}

#[test]
fn setpoints_on_a_grid_take_the_bits_of_their_range() {
    let periods = (0..96).map(|period| vec![20.0 + f64::from(period % 16) / 1024.0; 17]);
    assert!(with_setpoints(periods.collect()).encode().len() < 96 * 17);
}

#[test]
fn a_few_bytes_cannot_claim_a_great_many_setpoints() {
    let schedule = schedule(1);
    let (part, column) = (&schedule.parts()[0], [0_u8; 4]);
    for columns in [vec![], vec![column; 2]] {
        let packed = (0_u8, usize::MAX / 4, columns);
        let parts = vec![(&part.area, part.basis, &part.ties, packed)];
        let bytes = postcard::to_stdvec(&(*b"FGSC", 2_u8, schedule.header(), parts)).unwrap();
        let refusal = Schedule::decode(&bytes).unwrap_err().to_string();
        assert!(
            refusal.contains("32 million") || refusal.contains("wrong shape"),
            "{refusal}"
        );
    }
}

#[test]
fn the_id_covers_the_grid_whether_or_not_that_is_withheld() {
    let plain = schedule(5);
    let with = |grid: &[u8]| {
        Schedule::with_grid(
            plain.header().clone(),
            plain.parts().to_vec(),
            grid.to_vec(),
            Findings::new(Ending::Optimal, 0.0, &[]),
        )
    };
    let schedule = with(b"generators");
    assert_ne!(schedule.id(), with(b"generatorz").id());
    assert_eq!(Schedule::decode(&schedule.encode()).unwrap(), schedule);
    let withheld = Schedule::decode(&schedule.withholding_grid().encode()).unwrap();
    assert_eq!((withheld.id(), withheld.grid()), (schedule.id(), None));
    assert_eq!(schedule.delivery("a004").unwrap().id(), schedule.id());
}

fn violation(kind: Kind, element: Element, period: u32, excess: f64) -> Violation {
    Violation {
        kind,
        element,
        period,
        excess,
    }
}

fn with_findings(ending: Ending, violations: &[Violation], reason: FallbackReason) -> Schedule {
    let plain = schedule(5);
    let mut parts = plain.parts().to_vec();
    parts[4].basis = Basis::Fallback(reason);
    let findings = Findings::new(ending, 1.0, violations);
    Schedule::with_grid(plain.header().clone(), parts, b"grid".into(), findings)
}

#[test]
fn the_id_covers_the_findings_whether_or_not_they_are_withheld() {
    let [unproven, stopped] = [Ending::Unproven, Ending::Stopped]
        .map(|ending| with_findings(ending, &[], FallbackReason::Missing));
    assert_ne!(unproven.id(), stopped.id());
    let read = Schedule::decode(&unproven.withholding_grid().encode()).unwrap();
    assert_eq!(read.id(), unproven.id());
    assert_eq!(read.findings().unwrap().ending, Ending::Unproven);
    let read = Schedule::decode(&unproven.for_parties().encode()).unwrap();
    assert_eq!((read.id(), read.findings()), (unproven.id(), None));
}

#[test]
fn a_delivery_holds_no_reason_that_older_areas_lack_and_the_id_covers_the_true_one() {
    use FallbackReason::{Silent, Unlisted, Unusable};
    let schedules = [Silent, Unlisted, Unusable].map(|it| with_findings(Ending::Optimal, &[], it));
    for (index, schedule) in schedules.iter().enumerate() {
        let delivery = schedule.delivery("a004").unwrap();
        assert_eq!(delivery.part.basis, Basis::Fallback(Unusable));
        assert_eq!(delivery.id(), schedule.id());
        assert_ne!(schedule.id(), schedules[(index + 1) % 3].id());
        assert_eq!(&Schedule::decode(&schedule.encode()).unwrap(), schedule);
    }
}

#[test]
fn alarms_give_each_kind_in_its_own_unit_with_its_worst_place() {
    let violations = [
        violation(Kind::UnservedQ, Element::Bus(7), 0, 45.0),
        violation(Kind::UnservedQ, Element::Bus(7), 1, 20.0),
        violation(Kind::UnservedQ, Element::Bus(8), 1, -50.0),
        violation(Kind::Overload, Element::Branch(3), 2, 1e-4),
    ];
    assert_eq!(
        with_findings(Ending::Unproven, &violations, FallbackReason::Missing).alarms(),
        [
            "fails to balance by up to 70.00 Mvar, most at bus 8 at 2027-06-01T10:15:00Z",
            "overloads the grid by up to 0.01 MVA, most at branch 3 at 2027-06-01T10:30:00Z",
            "is unproven: another schedule may break the limits less, or not at all",
        ]
    );
}

/// For a schedule with no findings, whose worst branch is rated at 8 MVA.
fn alarms(
    overload_mw: f64,
    unserved_mw: f64,
    voltage_excess_pu: f64,
    peak_mva: f64,
) -> Vec<String> {
    let costs = Costs {
        overload_mw,
        unserved_mw,
        voltage_excess_pu,
        ..Costs::default()
    };
    let line = Congestion {
        branch: 1,
        from_bus: 1,
        to_bus: 2,
        rating_mva: 8.0,
        peak_mva,
        periods: 1,
    };
    let header = Header {
        costs,
        congested: vec![line],
        ..schedule(0).header().clone()
    };
    Schedule::new(header, Vec::new()).alarms()
}

#[test]
fn no_violation_is_too_small_to_name() {
    assert!(alarms(0.0, 0.0, 0.0, 8.0).is_empty());
    assert_eq!(
        alarms(1e-4, 0.0, 1e-6, 8.0),
        [
            "overloads the grid by up to 0.01 MVA",
            "takes a voltage out of its range by up to 0.0001 pu"
        ]
    );
    assert_eq!(
        alarms(2.5, 2.5, 0.0, 8.0001),
        ["fails to balance by up to 2.50 MW"]
    );
}

#[test]
fn a_larger_imbalance_hides_no_overload() {
    assert_eq!(
        alarms(50.0, 50.0, 0.0, 38.0),
        [
            "fails to balance by up to 50.00 MW",
            "overloads the grid by up to 30.00 MVA"
        ]
    );
}

#[test]
fn only_a_bare_hash_can_stand_for_further_areas() {
    let whole = schedule(3);
    let delivery = whole.delivery(&whole.parts()[0].area).unwrap().encode();
    let others = delivery.last_chunk::<32>().unwrap();
    let cut = Schedule::new(whole.header().clone(), whole.parts()[..1].to_vec()).encode();
    let forged =
        |form: u8| Schedule::decode(&[b"FGSC\x03", &cut[5..], &[form], others].concat()).unwrap();
    assert!(forged(1).id() == whole.id() && forged(1).may_hide_areas());
    assert_ne!(forged(2).id(), whole.id());
    let given = with_findings(Ending::Optimal, &[], FallbackReason::Missing).for_parties();
    let given = Schedule::decode(&given.encode()).unwrap();
    assert_eq!((given.may_hide_areas(), given.edition()), (false, 6));
}
