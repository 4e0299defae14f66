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
