//! The lists of loads, units, readings and contingencies.

use super::*;
use crate::Earlier;

const FORECAST: &str = "time,load,sun,works\n2027-06-01T12:00:00Z,0.5,0.1,1.5";

/// With a generator of 20 to 100 MW at each of these buses, and these rows.
fn with(buses: &[u32], lists: &[(&str, &str)]) -> Files {
    let mut all = files(&[TO_TWO, TO_THREE], "a,2", "");
    let generators = buses
        .iter()
        .map(|bus| format!("{bus} 0 0 99 -99 1 100 1 100 20;"));
    let case = format!(
        "{} mpc.gen = [{}]; mpc.gencost = [{}];",
        String::from_utf8_lossy(&all[CASE].bytes),
        String::from_iter(generators),
        "2 0 0 2 10 0;".repeat(buses.len())
    );
    let mut file = all[CASE].clone();
    for (name, rows) in [(CASE, &*case), (PROFILES, FORECAST)].iter().chain(lists) {
        let header = match *name {
            LOADS => "bus,profile\n",
            UNITS if !rows.starts_with("generator") => {
                "generator,limit_profile,floor_profile,ramp_mw,response\n"
            }
            METER => "time,generator,p_mw\n",
            CONTINGENCIES => "contingency,element,row\n",
            OUTAGES => "element,row,from,until\n",
            _ => "",
        };
        file.bytes = format!("{header}{rows}").as_bytes().into();
        all.insert(name.to_string(), file.clone());
    }
    all
}

#[test]
fn a_bad_row_is_refused_by_its_line() {
    for (name, rows, cause) in [
        (LOADS, "2,sun\n9,sun", "not a bus"),
        (LOADS, "2,sun\n2,works", "twice"),
        (LOADS, "2,sun\n3,wind", "not a column"),
        (LOADS, "2,sun\n3,", "needs a column"),
        (UNITS, "1,,,,\n3,,,,", "no generator 3"),
        (UNITS, "1,,,,\nbus:1,,,,", "twice"),
        (UNITS, "1,,,,\n2,,wind,,", "not a column"),
        (UNITS, "1,,,,\n2,,,-1,", "negative"),
        (UNITS, "1,,,,\n2,,,,-1", "negative"),
        (
            METER,
            "2027-06-01T11:50:00Z,1,5\n2027-06-01T11:50:00Z,3,5",
            "no generator 3",
        ),
        (
            METER,
            "2027-06-01T11:50:00Z,1,5\n2027-06-01T11:50:00Z,2,1e9",
            "Is it in MW?",
        ),
        (
            METER,
            "2027-06-01T11:50:00Z,1,-3\n2027-06-01T11:50:00Z,2,-9999",
            "Is it in MW?",
        ),
        (CONTINGENCIES, "a,branch,1\nb,branch,3", "no branch 3"),
        (CONTINGENCIES, "a,branch,1\nA,branch,2", "trip together"),
        (CONTINGENCIES, "a,branch,1\nb,bus,1", "must be branch"),
        (CONTINGENCIES, "a,branch,1\n,branch,2", "needs a name"),
        (CONTINGENCIES, "a,branch,1\nall,branch,*", "*,branch,*"),
        (CONTINGENCIES, "branch-2,branch,1\n*,branch,*", "branch-2"),
    ] {
        let error = reader()
            .parse(&with(&[1, 2], &[(name, rows)]), None)
            .err()
            .unwrap();
        assert!(
            [name, "row 3", cause].iter().all(|it| error.contains(it)),
            "{error}"
        );
    }
    let misspelt = with(&[1], &[(UNITS, "generator,ramp\n1,5")]);
    let refusal = reader().admit(UNITS, &reader().parse(&misspelt, None).unwrap(), None);
    assert!(refusal.is_err_and(|it| it.contains("\"ramp\"") && it.contains("ramp_mw")));
}

#[test]
fn shares_are_clipped_and_a_limit_wins_over_the_least_output() {
    let files = with(
        &[1, 2, 3, 3],
        &[(UNITS, "1,sun,,,\n2,works,sun,,\n3,sun,works,,")],
    );
    let outlooks = reader()
        .parse(&files, None)
        .unwrap()
        .outlooks(reader().start, 1);
    let ranges = [Some([10.0; 2]), Some([10.0, 100.0]), Some([10.0; 2]), None];
    assert_eq!(outlooks.unwrap()[0].outputs, ranges);
}

#[test]
fn a_ramp_starts_from_an_outage_or_the_latest_reading_or_the_last_schedule() {
    let meter = "2027-06-01T11:59:00Z,1,31\n2027-06-01T11:45:00Z,1,30\n2027-06-01T11:50:00Z,3,0
        2027-06-01T11:44:59Z,2,33\n2027-06-01T12:00:00Z,2,34";
    let lists = [
        (UNITS, "generator,ramp_mw\n1,5\n2,5\n3,5\n4,5\n5,5"),
        (METER, meter),
        (OUTAGES, "generator,3,,2027-06-01T12:00:00Z"),
    ];
    let earlier = Earlier {
        outputs_mw: [50.0, 60.0, 70.0, 0.0].map(Some).into(),
        carried: None,
    };
    let inputs = reader().parse(&with(&[1; 5], &lists), None).unwrap();
    let ramps = inputs.rules(reader().start, &earlier).ramps;
    let origins = Vec::from_iter(ramps.iter().map(|it| it.before_mw));
    assert_eq!(
        origins,
        [Some(31.0), Some(60.0), Some(20.0), Some(20.0), None]
    );
}

#[test]
fn a_star_lists_each_element_that_is_not_listed_on_its_own() {
    let rows = "*,branch,*\nboth,branch,1\nwest,branch,2\nboth,generator,1";
    let inputs = reader()
        .parse(&with(&[1], &[(CONTINGENCIES, rows)]), None)
        .unwrap();
    let all = inputs.contingencies.all.iter();
    let all = all.map(|it| format!("{} {:?} {:?}", it.name, it.branches, it.generators));
    assert_eq!(
        Vec::from_iter(all),
        ["both [0] [0]", "west [1] []", "branch-1 [0] []"]
    );
}

#[test]
fn a_new_case_moves_no_row_of_any_list() {
    for (name, rows) in [
        (UNITS, "A,,,5,\nB,,,7,"),
        (
            METER,
            "2027-06-01T11:45:00Z,A,50\n2027-06-01T11:45:00Z,B,60",
        ),
        (CONTINGENCIES, "a,generator,A\nb,generator,B"),
    ] {
        let set = |buses, [a, b]: [&str; 2]| {
            with(buses, &[(name, &rows.replace('A', a).replace('B', b))])
        };
        let swap = |before, after| follow(&set(&[1, 2], before), &set(&[2, 1], after));
        let (numbers, names) = (["1", "2"], ["bus:1", "bus:2"]);
        assert!(
            swap(numbers, numbers)
                .is_err_and(|it| it.contains(name) && it.contains("call it bus:1"))
        );
        assert!(
            swap(numbers, ["2", "1"])
                .and(swap(numbers, names))
                .and(swap(names, names))
                .is_ok()
        );

        let (then, files) = (with(&[1, 2], &[]), set(&[2, 1], numbers));
        let [then, now] = [&then, &files].map(|it| Inputs::parse(it, None).unwrap());
        let (layout, is_waiting) = (then.layout(), false);
        let past = |_: &str| Past {
            below: Vec::new(),
            bases: vec![grid::Origin { layout, is_waiting }],
        };
        let empty = Inputs::parse(&with(&[2, 1], &[]), None).unwrap();
        let verdict = now.check_lists(&empty, reader().start, past);
        assert!(verdict.is_err_and(|it| it.contains(name)), "{name}");
    }
}

#[test]
fn a_generator_is_known_again_beside_a_new_twin_and_on_another_busbar() {
    let inputs = |buses: &[u32], units| {
        reader()
            .parse(&with(buses, &[(UNITS, units)]), None)
            .unwrap()
    };
    let then = inputs(&[1, 1, 2], "1,,,5,\n2,,,5,");
    let [first, second, third] = [0, 1, 2].map(Origin::Row);
    for (buses, units, origins) in [
        (
            &[1, 1, 2, 1][..],
            "1,,,5,\n2,,,5,",
            &[first, second, third, Origin::New][..],
        ),
        (
            &[1, 1, 1, 2],
            "2,,,5,\n3,,,5,",
            &[Origin::New, first, second, third],
        ),
        (
            &[1, 1, 1, 2],
            "1,,,5,\n2,,,5,\n3,,,5,",
            &[first, second, Origin::New, third],
        ),
        (&[1, 3, 2], "1,,,5,\n2,,,5,", &[first, second, third]),
    ] {
        assert_eq!(
            inputs(buses, units).origins(&then, reader().start),
            origins,
            "{units}"
        );
    }
}

#[test]
fn one_that_is_not_known_again_needs_a_reading() {
    let before = with(&[1, 2], &[(UNITS, "bus:2,,,5,")]);
    let first = reader().parse(&before, None).unwrap();
    let follow = |meter| {
        let files = with(&[1, 2, 2], &[(UNITS, "2,,,3,\n3,,,3,"), (METER, meter)]);
        reader().parse(&files, Some((&before, &first))).map(drop)
    };
    assert!(follow("").is_err_and(|it| it.contains("generator 2 has a ramp")));
    assert_eq!(
        follow("2027-06-01T11:50:00Z,2,30\n2027-06-01T11:50:00Z,3,30"),
        Ok(())
    );
}

#[test]
fn a_new_reading_with_the_wrong_sign_or_a_rival_is_refused() {
    let admit = |rows| {
        let inputs = reader().parse(&with(&[1], &[(METER, rows)]), None).unwrap();
        reader().admit(METER, &inputs, None)
    };
    assert!(admit("2027-06-01T11:50:00Z,1,-90").is_err());
    assert!(admit("2027-06-01T11:50:00Z,1,30\n2027-06-01T11:50:00Z,bus:1,40").is_err());
    assert_eq!(
        admit("2027-06-01T11:50:00Z,1,-3\n2027-06-01T11:50:00Z,1,-3"),
        Ok(())
    );
}

#[test]
fn a_new_forecast_in_percent_or_mw_is_refused_and_a_stored_one_raises_an_alarm() {
    for (row, is_sound) in [
        ("1,1.4,1", true),
        ("3,-0.01,-1", true),
        ("1,40,1", false),
        ("1,-0.4,1", false),
        ("1,1,1.8", false),
        ("8000,1,1", false),
    ] {
        let forecast = format!("time,load,sun,works\n2027-06-01T12:00:00Z,{row}");
        let mut files = with(&[1], &[(PROFILES, &forecast), (UNITS, "1,sun,works,,")]);
        let mut case = Case::parse(CASE, &files[CASE].bytes).unwrap();
        case.buses[1].load.re = 50.0;
        files.get_mut(CASE).unwrap().bytes = case.to_text("loaded").as_bytes().into();
        let inputs = reader().parse(&files, None).unwrap();
        let admits = |name, before| reader().admit(name, &inputs, before).is_ok();
        assert_eq!(admits(PROFILES, Some(&inputs)), is_sound, "{row}");
        assert_eq!(admits(UNITS, None), is_sound, "{row}");
        assert!(admits(UNITS, Some(&inputs)) && admits(OUTAGES, Some(&inputs)));
        assert_eq!(reader().doubts(&inputs).is_empty(), is_sound, "{row}");
    }
}

#[test]
fn a_stored_list_with_an_unknown_column_goes_on_counting_and_so_does_its_feed() {
    let orders = |column: &str| {
        let text = format!("area,from,until,min_mw,max_mw,{column}\na1,,2020-01-01T00:00Z,0,5,A7");
        reader()
            .parse(&with(&[1], &[(ORDERS, &text)]), None)
            .unwrap()
    };
    let (stored, labelled) = (orders("vorgang"), orders("note_vorgang"));
    assert!(
        reader()
            .doubts(&stored)
            .iter()
            .any(|it| format!("{it:?}").contains("vorgang"))
    );
    assert_eq!(reader().admit(ORDERS, &stored, Some(&stored)), Ok(()));
    assert_eq!(reader().admit(ORDERS, &labelled, Some(&stored)), Ok(()));
    assert!(reader().admit(ORDERS, &stored, Some(&labelled)).is_err());
    assert!(
        reader()
            .admit(ORDERS, &orders("other"), Some(&stored))
            .is_err()
    );
}

#[test]
fn a_span_in_one_cell_is_refused_and_a_true_offset_or_a_far_end_is_not() {
    for (span, is_sound) in [
        ("2027-06-01 10:00-23:59,", false),
        ("2027-06-01T10:00-16:00,", false),
        ("2027-06-01 08:00-10:00,", false),
        ("2027-06-01 08:00-05:00,", true),
        ("2027-06-01 03:00:00-05:00,", true),
        ("2027-06-01T03:00-05:00,", true),
        ("2027-06-01T10:00+14:00,9999-12-31T23:59:59Z", true),
    ] {
        let text = format!("branch,1,{span}");
        let inputs = reader()
            .parse(&with(&[1], &[(OUTAGES, &text)]), None)
            .unwrap();
        assert_eq!(
            reader().admit(OUTAGES, &inputs, None).is_ok(),
            is_sound,
            "{span}"
        );
    }
}

#[test]
fn only_a_load_of_one_mw_may_newly_pass_tenfold() {
    let inputs = |mw: f64, factor: f64| {
        let forecast = format!("time,load\n2027-06-01T12:00:00Z,{factor}");
        let mut files = with(&[1], &[(PROFILES, &forecast)]);
        let mut case = Case::parse(CASE, &files[CASE].bytes).unwrap();
        case.buses.iter_mut().for_each(|it| it.load.re = 0.0);
        case.buses[1].load.re = mw;
        files.get_mut(CASE).unwrap().bytes = case.to_text("loaded").as_bytes().into();
        reader().parse(&files, None).unwrap()
    };
    let admits = |mw, [before, now]: [f64; 2]| {
        (reader().admit(PROFILES, &inputs(mw, now), Some(&inputs(mw, before)))).is_ok()
    };
    assert!(!admits(2.0, [0.75, 20.0]));
    assert!(admits(2.0, [0.75, 9.0]) && admits(2.0, [15.0, 20.0]) && admits(1.0, [0.75, 20.0]));
}
