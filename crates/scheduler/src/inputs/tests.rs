mod lists;

use documents::{File, Reader};

use super::*;

pub const GRID: &str = "mpc.version = '2'; mpc.baseMVA = 100;
    mpc.bus = [1 3 0 0 0 0 1 1 0 110 1 1.1 0.9; 2 1 5 0 0 0 1 1 0 110 1 1.1 0.9];
    mpc.gen = [1 0 0 99 -99 1 100 1 99 0; 2 0 0 99 -99 1 100 1 99 0];
    mpc.branch = [1 2 0.01 0.1 0 90 0 0 0 0 1 -360 360];
    mpc.gencost = [2 0 0 2 10 0; 2 0 0 2 10 0];";

#[test]
fn an_outage_above_the_header_is_refused_and_a_title_is_not() {
    let case = Case::parse(CASE, GRID.as_bytes()).unwrap();
    let below = |row| {
        outages::parse(
            format!("{row}\nelement,row,from,until\ngenerator,2,,").as_bytes(),
            &Catalogue::new(&case),
        )
    };
    assert_eq!(below("Week,23,,").unwrap().len(), 1);
    assert!(below("Branch,1,,").is_err_and(|it| it.to_string().contains("above")));
}

#[test]
fn any_refused_file_leaves_the_same_inputs_in_force() {
    let good = [
        (CASE, GRID),
        (INTERFACES, "area,bus\na,2"),
        (PROFILES, "time,load\n2027-06-01T12:00:00Z,0.5"),
        (OUTAGES, "element,row,from,until\ngenerator,2,,"),
        (LOADS, "bus,profile\n2,load"),
        (UNITS, "generator,ramp_mw\n1,5"),
        (METER, "time,generator,p_mw\n2027-06-01T11:50:00Z,1,7"),
        (CONTINGENCIES, "contingency,element,row\n*,branch,*"),
    ];
    let start = "2027-06-01T12:00:00Z".parse().unwrap();
    for (name, text) in good {
        let mistyped = format!("{text}\noops,(");
        for bad in [&*mistyped, "", "\0\0\0"] {
            let file = |(name, text): (&str, &str)| (name.into(), undated(&text.as_bytes().into()));
            let (reader, mut files) = (InputReader::default(), Files::from(good.map(file)));
            let old =
                documents::Snapshot::of(files.clone(), reader.parse(&files, None).map(Into::into));
            files.extend([file((name, bad))]);
            assert!(reader.parse(&files, None).is_err(), "{name}: {bad}");
            let snapshot = documents::accept(&reader, &files, &(), &old);
            assert_eq!(Vec::from_iter(snapshot.refused.keys()), [name]);
            let inputs = snapshot.value.clone().unwrap();
            let outlook = inputs.outlooks(start, 1).unwrap().remove(0);
            assert!(inputs.bus("a").is_some());
            assert_eq!((outlook.load, outlook.generators_out), (0.5, vec![1]));
            assert_eq!(outlook.loads, [None, Some(0.5)]);
            let rules = inputs.rules(start, &Default::default());
            assert_eq!(
                (rules.ramps[0].before_mw, rules.contingencies.len()),
                (Some(7.0), 1)
            );
        }
    }
}

#[test]
fn doubts_are_found_again_only_for_other_inputs_or_another_fleet() {
    let parse = || Arc::new(Inputs::parse(&files(&[TO_TWO, TO_THREE], "a,2", ""), None).unwrap());
    let (doubts, first, second) = (Doubts::default(), parse(), parse());
    let looks = [
        (&first, "a", true),
        (&first, "a", false),
        (&first, "b", true),
        (&first, "b", false),
        (&second, "b", true),
    ];
    for (inputs, area, is_new) in looks {
        let reader = InputReader {
            areas: Some(Arc::new([area.into()].into())),
            ..InputReader::default()
        };
        let mut was_sought = false;
        let found = doubts.kept_or(reader.clone(), inputs, |it| {
            was_sought = true;
            it.doubts(inputs)
        });
        assert_eq!((found, was_sought), (reader.doubts(inputs), is_new));
    }
}

pub const TO_TWO: &str = "1 2 0.01 0.1 0 90 0 0 0 0 1";
pub const TO_THREE: &str = "1 3 0.01 0.1 0 90 0 0 0 0 1";
const ACROSS: &str = "2 3 0.01 0.1 0 90 0 0 0 0 1";

pub fn files(branches: &[&str], interfaces: &str, outages: &str) -> Files {
    let case = format!(
        "mpc.baseMVA = 100;
        mpc.bus = [1 3 0 0 0 0 1 1 0 110 1 1.1 0.9; 2 1 5 0 0 0 1 1 0 110 1 1.1 0.9;
                   3 1 5 0 0 0 1 1 0 110 1 1.1 0.9];
        mpc.gen = [1 0 0 99 -99 1 100 1 99 0];
        mpc.branch = [{}];
        mpc.gencost = [2 0 0 2 10 0];",
        branches.join(";")
    );
    let file = |(name, text): (&str, String)| {
        let (bytes, delivered) = (text.as_bytes().into(), std::time::UNIX_EPOCH);
        (name.to_owned(), File::new(bytes, delivered))
    };
    let texts = [
        (CASE, case),
        (INTERFACES, format!("area,bus\n{interfaces}")),
        (OUTAGES, format!("element,row,from,until\n{outages}")),
    ];
    texts.map(file).into()
}

/// With `a` enrolled, in June 2027.
fn reader() -> InputReader {
    InputReader {
        areas: Some(Arc::new(["a".into()].into())),
        start: "2027-06-01T12:00:00Z".parse().unwrap(),
        periods: 1,
    }
}

/// The branches that are out, by row from 0, once one set has followed another.
fn follow(before: &Files, files: &Files) -> Result<Vec<usize>, String> {
    let first = reader().parse(before, None).unwrap();
    let inputs = reader().parse(files, Some((before, &first)))?;
    inputs.check_lists(&first, reader().start, |_| Past::default())?;
    Ok(inputs
        .outlooks(reader().start, 1)
        .unwrap()
        .remove(0)
        .branches_out)
}

#[test]
fn a_new_case_moves_no_outage_to_another_element() {
    let shift = |before, after| {
        let before = files(&[TO_TWO, TO_THREE], "a,2", before);
        follow(&before, &files(&[ACROSS, TO_TWO, TO_THREE], "a,2", after))
    };
    let (named, over) = ("branch,bus:3-1,,", "branch,2,,2027-05-01T00:00:00Z");
    assert_eq!(shift(named, named), Ok(vec![2]));
    assert_eq!(shift(over, over), Ok(vec![]));
    assert_eq!(shift("branch,2,,", "branch,3,,"), Ok(vec![2]));
    let both = "branch,1,,\nbranch,2,,";
    assert_eq!(shift(both, "branch,2,,\nbranch,3,,"), Ok(vec![1, 2]));
    for (before, after) in [
        ("branch,2,,", "branch,2,,"),
        ("branch,2,,", "branch,2,,\ngenerator,1,,"),
        (both, both),
    ] {
        let cause = shift(before, after).unwrap_err();
        assert!(cause.contains("call it bus:1-3"), "{cause}");
    }
}

#[test]
fn a_new_set_keeps_every_rating_and_every_enrolled_area() {
    let before = files(&[TO_TWO, TO_THREE], "a,2\nretired,3", "");
    let rated = |mva| files(&[TO_TWO, &TO_THREE.replace("90", mva)], "a,3", "");
    assert!(follow(&before, &rated("120")).is_ok());
    assert!(follow(&before, &files(&[TO_TWO, TO_THREE], "", "")).is_ok());
    let cause = follow(&before, &rated("0")).unwrap_err();
    assert!(cause.contains("lost their ratings: bus:1-3"), "{cause}");
    let cause = follow(&before, &files(&[TO_TWO, TO_THREE], "a0,2", "")).unwrap_err();
    assert!(cause.contains("no row for a."), "{cause}");
}

#[test]
fn doubtful_inputs_that_are_in_force_raise_alarms() {
    let topics = |files: Files| {
        let alarms = reader().doubts(&reader().parse(&files, None).unwrap());
        Vec::from_iter(alarms.into_iter().map(|it| it.topic))
    };
    assert_eq!(topics(files(&[TO_TWO, TO_THREE], "a,2", "")), [""; 0]);
    let unrated = [TO_TWO, TO_THREE].map(|it| it.replace("90", "0"));
    let mut poor = files(&[&unrated[0], &unrated[1]], "a0,2", "");
    let mut stale = poor[CASE].clone();
    stale.bytes = b"time,load\n2027-05-01T00:00:00Z,1"[..].into();
    poor.insert(PROFILES.into(), stale);
    assert_eq!(
        topics(poor),
        ["unrated", "unlisted", "unenrolled", "forecast"]
    );
}

fn with(mut files: Files, name: &str, text: &str) -> Files {
    files.insert(name.into(), undated(&text.as_bytes().into()));
    files
}

#[test]
fn a_new_case_moves_no_area_and_no_profile_to_another_bus() {
    let weak = |branch: &str| branch.replace("0.1 0 90", "0.3 0 60");
    let before = |area, outages| files(&[&weak(TO_TWO), TO_THREE], area, outages);
    let traded = |area, outages| files(&[&weak(TO_THREE), TO_TWO], area, outages);
    let cause = follow(&before("a,2", ""), &traded("a,2", "")).unwrap_err();
    assert!(
        cause.contains("now bus 3: deliver interfaces.csv"),
        "{cause}"
    );
    let row = "branch,1,,";
    assert_eq!(
        follow(&before("a,2", row), &traded("a,3", row)),
        Ok(vec![0])
    );
    let site = "branch,bus:1-2,,";
    follow(&before("a,2", site), &traded("a,3", site)).unwrap_err();
    let following = |files, bus: u8| {
        let files = with(files, PROFILES, "time,load,town\n2027-06-01T12:00:00Z,1,2");
        with(files, LOADS, &format!("bus,profile\n{bus},town"))
    };
    let first = following(before("a,1", ""), 2);
    follow(&first, &following(traded("a,1", ""), 2)).unwrap_err();
    follow(&first, &following(traded("a,1", ""), 3)).unwrap();
    // The lists may come first.
    let first = following(before("a,2", ""), 2);
    let (lists, old) = (
        following(before("a,3", ""), 3),
        reader().parse(&first, None).unwrap(),
    );
    let between = reader().parse(&lists, Some((&first, &old))).unwrap();
    let last = following(traded("a,3", ""), 3);
    let last = reader().parse(&last, Some((&lists, &between))).unwrap();
    let past = |name: &str| Past {
        below: Vec::from_iter(first.get(name).map(|it| grid::Below {
            list: &*it.bytes,
            is_recent: true,
        })),
        bases: Vec::new(),
    };
    assert_eq!(last.check_lists(&between, reader().start, past), Ok(()));
}

#[test]
fn a_negative_floor_lets_a_store_pump_and_no_other_plant_draw() {
    let mut plant = Case::parse(CASE, GRID.as_bytes())
        .unwrap()
        .generators
        .remove(0);
    assert_eq!(units::output_range(&plant, [Some(-1.0), None]), [0.0, 99.0]);
    plant.p_min = -60.0;
    for (share, least) in [(-0.5, -49.5), (-1.0, -60.0)] {
        assert_eq!(
            units::output_range(&plant, [Some(share), None]),
            [least, 99.0]
        );
    }
}

#[test]
fn a_reading_above_the_header_is_refused_unless_it_is_in_force() {
    let rows = "2027-06-01T11:50:00Z,1,7\ntime,generator,p_mw\n2027-06-01T11:40:00Z,bus:1,9";
    let stored = reader()
        .parse(
            &with(files(&[TO_TWO, TO_THREE], "a,2", ""), METER, rows),
            None,
        )
        .unwrap();
    assert!(
        reader()
            .admit(METER, &stored, None)
            .is_err_and(|it| it.contains("above"))
    );
    assert_eq!(
        (
            reader().admit(CASE, &stored, None),
            reader().doubts(&stored).len()
        ),
        (Ok(()), 1)
    );
}

#[test]
fn so_is_any_list_with_a_column_that_may_say_whether_or_how_much_a_row_counts() {
    let units = "generator,limit_profile,floor_profile,ramp_mw,response";
    for (name, header, row, [spare, cell]) in [
        (INTERFACES, "area,bus", "a,2", ["max_mw", "5"]),
        (
            OUTAGES,
            "element,row,from,until",
            "branch,1,,",
            ["status", "cancelled"],
        ),
        (UNITS, units, "1,,,,", ["plan_profile", "market"]),
        (
            METER,
            "time,generator,p_mw",
            "2027-06-01T11:50:00Z,1,7",
            ["valid", "0"],
        ),
        (
            CONTINGENCIES,
            "contingency,element,row",
            "c,branch,1",
            ["enabled", "no"],
        ),
    ] {
        let stored = |spare: &str| {
            let list = format!("{header},{spare}\n{row},{cell}");
            let files = with(files(&[TO_TWO, TO_THREE], "a,2", ""), name, &list);
            reader().parse(&files, None).unwrap()
        };
        let refusal = reader().admit(name, &stored(spare), None).unwrap_err();
        assert!(
            refusal.contains(name) && refusal.contains(spare),
            "{refusal}"
        );
        assert_eq!(reader().doubts(&stored(spare)).len(), 1);
        assert_eq!(reader().admit(name, &stored("note"), None), Ok(()));
    }
}
