use super::*;
use crate::desk::why::describe;

/// The manual's example. The plant beside the load is out, and the first line would lack 1 MW after a trip of the second.
#[test]
fn each_move_is_put_down_to_its_order_its_own_set_or_the_rating_that_it_relieves() {
    let mut summary = area("a", 5);
    summary.periods[4].plan[0] = 15.0;
    let files = [
        ("transmission.m", &*two_buses(&[159.0, 300.0], 0.0)),
        (
            "profiles.csv",
            &profiles("load", &["0.5", "1", "0.5", "0.5", "0.5"]),
        ),
        ("outages.csv", "element,row,from,until\ngenerator,2,,"),
        (
            "contingencies.csv",
            "contingency,element,row\nsecond,branch,2",
        ),
        (
            "orders.csv",
            &format!(
                "area,from,until,min_mw,max_mw\na,{},{},12,",
                time(2),
                time(4)
            ),
        ),
    ];
    let gate = Gate::new(&files, std::slice::from_ref(&summary), 5);
    let schedule = gate.solve().0;
    let text = describe(&schedule, &summary, Some(&gate.inputs));
    let expected = [
        "Why cycle 1 moved a off its plan:",
        "2027-06-01 18:15 to 18:30 UTC: 0.27 MWh less import, and most at 18:15, with 1.08 MW",
        "It relieves branch 1, from bus 1 to 2, which binds after second. Each MW takes 1.00 MVA off that, which is worth ",
        "A MWh at its bus costs ",
        "2027-06-01 18:30 to 19:00 UTC: 1.00 MWh more import",
        "An order is for at least 12 MW.",
        "2027-06-01 19:00 to 19:15 UTC: 0.50 MWh less import",
        "Its plan is outside its own set.",
    ];
    let mut each = text.lines().zip(expected);
    assert!(
        text.lines().count() == expected.len() && each.all(|(a, b)| a.trim().starts_with(b)),
        "{text}"
    );

    let own = describe(&schedule.for_parties(), &summary, None);
    assert!(
        own.contains("1.00 MWh more import") && own.contains("outside its own set"),
        "{own}"
    );
    assert!(
        ["branch", "bus", "order"]
            .iter()
            .all(|it| !own.contains(it)),
        "{own}"
    );
}

#[test]
fn a_move_for_the_price_of_energy_names_no_rating() {
    // The line is full, but in the other period.
    let files = [
        ("transmission.m", &*two_buses(&[300.0], 0.0)),
        ("profiles.csv", &profiles("load", &["1", "1.5"])),
    ];
    let summaries = [area("a", 2)];
    let gate = Gate::new(&files, &summaries, 2);
    let text = describe(&gate.solve().0, &summaries[0], Some(&gate.inputs));
    assert!(
        text.contains("18:15 to 18:30 UTC: 1.00 MWh less")
            && text.contains("No rating calls for it"),
        "{text}"
    );
    assert!(
        text.contains("costs 90.00 then, and from 20.00 to 90.00"),
        "{text}"
    );
}
