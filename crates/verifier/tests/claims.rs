//! A claim that can be worked out by hand, and has next to no slack. Its one battery is at the interface.

use flexgate_verifier::{Cells, Claim, Comparison, Lines, Patch, Verifier, Witness};
use grid::{Area, AreaFiles, Complex, Conditions, Day};
use summary::columns::Layout;
use summary::{Facets, Link, Period, Quality, Summary};

/// P, Q, z, the poles that charge and release, the two balances, and the bound.
type Row = [f64; 8];

struct Draft {
    day: Day,
    /// Of the last period. The first has them as they were.
    rows: Vec<Row>,
    tolerance_mva: Option<f64>,
    links: Vec<Link>,
    baseline: f64,
    play: f64,
    covers_drift: bool,
    cells: Cells,
    comparison: Comparison,
}

/// A load of 1 MW behind a branch with no loss to speak of, and 0.5 MWh to give and to take.
fn day() -> Day {
    let area = Area::parse(&AreaFiles {
        settings: "id = 'a'\noperator = 'o'\nnetwork = 'network.m'\n".into(),
        network: "function mpc = a\nmpc.version = '2';\nmpc.baseMVA = 2;\n\
                  mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 1 0 0 0 1 1 0 20 1 1.1 0.9];\n\
                  mpc.gen = [1 0 0 0 0 1 2 1 0 0];\nmpc.branch = [1 2 1e-5 1e-5 0 0 0 0 0 0 1 -360 360];\n"
            .into(),
        devices: Some("id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,efficiency\nb,1,battery,1.5,1.5,2,1,0.5,0.8\n".into()),
        profiles: "time,load\n2027-06-01T00:00:00Z,1\n2027-06-01T00:15:00Z,1\n".into(),
    });
    let area = area.unwrap();
    area.day(&Conditions::new(area.forecast.start, 2)).unwrap()
}

/// A pyramid on the load, and the limits on the columns.
fn rows() -> Vec<Row> {
    let facet = |(p, q): (f64, f64)| [p, q, -1.0, -p, p, 0.0, 0.0, p - 0.001];
    let mut rows = [(1.0, 1.0), (-1.0, 1.0), (-1.0, -1.0), (1.0, -1.0)]
        .map(facet)
        .to_vec();
    rows.push([0.0, 0.0, 1.0, 1.0, 1.0, 0.0, 0.0, 1.0]);
    rows.extend((2..7).map(|own| std::array::from_fn(|it| -f64::from(it == own))));
    rows
}

/// Half of each side is granted, and the budgets have the rest. Giving 1 MW for a period takes 0.3125 MWh
/// from the stock, and taking 1 MW takes 0.2 from the room.
fn links() -> Vec<Link> {
    let mut links = vec![
        Link {
            terms: vec![(0, 2, 1.0), (1, 2, 1.0)],
            max: 1.0
        };
        2
    ];
    for t in 0..2 {
        for (balance, [kappa, charge, release]) in
            [(5, [0.375, -0.2, 0.3125]), (6, [0.15, 0.2, -0.2])]
        {
            let mut terms = vec![
                (t, balance, 1.0),
                (t, 2, kappa),
                (t, 3, charge),
                (t, 4, release),
            ];
            terms.extend((t == 1).then_some((0, balance, -1.0)));
            links.push(Link {
                terms,
                max: [0.25, 0.0][t],
            });
        }
    }
    links
}

/// One sector, and one patch that has the middle of an edge too.
fn comparison() -> Comparison {
    let patch = |points: usize| Patch {
        points: (0..5).chain(7..points + 2).collect(),
        slices: vec![Lines {
            tangents: vec![Complex::ZERO; 2],
            credits: vec![[0.0; 2]; 2],
            ..Lines::default()
        }],
        rounds: 2,
    };
    Comparison {
        cuts: vec![[1, 2]],
        sectors: vec![patch(5)],
        patches: vec![patch(6)],
    }
}

/// Both proofs must agree.
fn verdict(change: impl FnOnce(&mut Draft)) -> Result<(), String> {
    let [by_edges, by_boxes] = verdicts(change);
    assert_eq!(by_edges.is_ok(), by_boxes.is_ok(), "{by_boxes:?}");
    by_edges
}

fn verdicts(change: impl FnOnce(&mut Draft)) -> [Result<(), String>; 2] {
    let witness = |(p, q, energy_use)| Witness {
        outputs: [(); 2].map(|()| vec![Complex::new(p, q) / 2.0]),
        energy_use,
        nudge_mva: Complex::ZERO,
    };
    let corners = [
        (0.0, 0.0, 0.0),
        (1.0, 0.0, 0.5),
        (0.0, 1.0, 0.5),
        (-1.0, 0.0, 0.5),
        (0.0, -1.0, 0.5),
    ];
    let poles = [(-1.0, 0.0, 0.0), (1.0, 0.0, 0.0)];
    let mut draft = Draft {
        day: day(),
        rows: rows(),
        tolerance_mva: None,
        links: links(),
        baseline: 0.0,
        play: 0.0,
        covers_drift: true,
        cells: Cells {
            witnesses: corners.into_iter().chain(poles).map(witness).collect(),
            triangles: vec![[0, 1, 2], [0, 2, 3], [0, 3, 4], [0, 4, 1]],
            poles: vec![5, 6],
        },
        comparison: comparison(),
    };
    change(&mut draft);
    let period = |(t, rows): (usize, Vec<Row>)| Period {
        start: day().time(t),
        plan: [1.0, 0.0],
        columns: Layout {
            poles: 2,
            classes: 1,
        }
        .names(),
        facets: Facets::from_values(7, rows.concat()),
        outer: Facets::new(2),
        error_mva: 0.0,
        tolerance_mva: draft.tolerance_mva,
        miss: None,
    };
    let claim = Claim {
        day: &draft.day,
        summary: &Summary {
            format: Default::default(),
            area: "a".into(),
            quality: Quality::Full,
            interface_voltage_pu: [1.0; 2],
            periods: [(0, rows()), (1, draft.rows)].map(period).into(),
            links: draft.links,
        },
        baselines: vec![vec![draft.baseline], vec![0.0]],
        patterns: vec![vec![3.0]],
        play: vec![draft.play],
        covers_drift: draft.covers_drift,
    };
    let by_edges = Verifier::new(&claim).and_then(|it| it.period(1, &draft.cells));
    let by_boxes =
        Verifier::new(&claim).and_then(|it| it.compared_period(1, &draft.cells, &draft.comparison));
    [by_edges, by_boxes].map(|it| it.map(drop).map_err(|it| it.to_string()))
}

/// Each change is refused with these words.
fn assert_refused(words: &str, changes: &[fn(&mut Draft)]) {
    assert_eq!(verdict(|_| ()), Ok(()));
    for (index, change) in changes.iter().enumerate() {
        let verdict = verdict(change);
        assert!(
            verdict.as_ref().is_err_and(|it| it.contains(words)),
            "{words}, {index}: {verdict:?}"
        );
    }
}

#[test]
fn enlarged_facets_are_refused() {
    assert_refused("reach beyond", &[|it| it.rows[0][2] -= 0.002]);
    assert_refused(
        "less energy use",
        &[
            |it| it.rows[0][7] += 0.002,
            |it| it.rows[1][3] -= 0.002,
            |it| it.rows[2][4] -= 0.002,
            |it| it.rows[3][5] = -0.1,
            |it| it.rows[3][2] = 1.0,
            |it| it.cells.witnesses[0].nudge_mva.re = 0.0008 + *it.tolerance_mva.insert(0.001),
            |it| it.cells.witnesses[2].outputs[1][0] *= 0.49,
        ],
    );
    assert_refused(
        "surround",
        &[|it| it.cells.triangles = vec![[0, 1, 2], [0, 2, 1]]],
    );
}

#[test]
fn loosened_links_are_refused() {
    assert_refused(
        "than the links book",
        &[
            |it| it.links[0].terms[1].2 -= 0.001,
            |it| it.links[1].terms[1].2 -= 0.001,
            |it| it.links[2].max += 0.001,
            |it| it.links[5].max += 0.001,
            |it| it.baseline = 0.001,
            |it| it.baseline = -0.001,
        ],
    );
    for (link, term) in [4, 5]
        .into_iter()
        .flat_map(|link| [(link, 1), (link, 2), (link, 3)])
    {
        let refusal = verdict(|it| it.links[link].terms[term].2 -= 0.001).unwrap_err();
        assert!(refusal.contains("than the links book"), "{refusal}");
    }
    assert_refused(
        "grant more energy",
        &[
            |it| it.links[4].max = 0.251,
            |it| it.links[3].max = 0.501,
            |it| it.play = 0.063,
        ],
    );
    assert_refused(
        "not flexgate's",
        &[
            |it| it.links[0].max = 1.001,
            |it| it.links[0].terms[0].2 = -0.001,
            |it| it.links[2].terms[0].2 = 0.999,
            |it| it.links[2].terms[1].2 = -0.001,
            |it| it.links[4].terms[4].2 = -1.001,
            |it| it.links[4].terms[4].1 = 6,
            |it| drop(it.links.pop()),
            |it| it.rows[4][4] = 0.999,
        ],
    );
    for row in 4..rows().len() {
        assert!(verdict(|it| it.rows[row][7] += 0.001).is_err(), "row {row}");
    }
}

#[test]
fn witnesses_are_held_to_their_devices_and_their_tolerance() {
    assert_refused(
        "device b past its limits",
        &[
            |it| it.cells.witnesses[2].outputs[1][0].im = 0.751,
            |it| it.cells.witnesses[1].outputs[0][0].re = f64::NAN,
            |it| it.day.devices[0].s_max = 0.499,
            |it| it.day.devices[0].p_max = 0.499,
        ],
    );
    assert_refused(
        "don't fit",
        &[
            |it| it.cells.triangles[0][1] = 9,
            |it| it.cells.poles[0] = 1,
        ],
    );
    assert_refused("other poles", &[|it| it.cells.poles.truncate(1)]);
    assert_refused(
        "from 0 to 1",
        &[|it| it.cells.witnesses[0].energy_use = -0.1],
    );
    assert_refused(
        "band or times",
        &[
            |it| it.day.band[1] += 0.01,
            |it| it.day.start += grid::PERIOD,
        ],
    );
    let nudged = |tolerance_mva| {
        verdict(|it| {
            (it.cells.witnesses[3].nudge_mva.re, it.tolerance_mva) = (0.002, Some(tolerance_mva))
        })
    };
    assert!(nudged(0.0012).is_ok() && nudged(0.0011).is_err());
}

#[test]
fn a_limit_on_the_exchange_needs_room_for_the_tolerance_and_the_drift() {
    for (covers_drift, needed) in [(false, 2.01), (true, 2.11)] {
        let within = |limit: f64| {
            verdict(|it| {
                (it.day.exchange.ranges[0][1], it.day.forecast_error.load) = (limit, 0.1);
                (it.tolerance_mva, it.covers_drift) = (Some(0.01), covers_drift);
            })
        };
        assert_eq!(within(needed), Ok(()));
        assert!(
            within(needed - 0.002)
                .unwrap_err()
                .contains("greatest exchange")
        );
    }
    // A pole may reach further than any corner.
    let further = |it: &mut Draft| {
        (it.cells.witnesses[5].nudge_mva.re, it.tolerance_mva) = (0.1, Some(0.1));
        it.rows[..4].iter_mut().for_each(|row| row[3] *= 1.1);
        it.day.exchange.ranges[0][1] = 2.19;
    };
    assert_refused("greatest exchange", &[further]);
}

#[test]
fn a_comparison_must_cover_its_cells_with_lines_in_their_ranges() {
    type Change = fn(&mut Comparison);
    let changes: [(&str, Change); 12] = [
        ("in no sector", |it| it.sectors[0].points.truncate(4)),
        ("less energy use", |it| it.patches[0].points.truncate(5)),
        ("its cuts", |it| it.cuts[0] = [1, 5]),
        ("its cuts", |it| it.cuts[0] = [1, 7]),
        ("its cuts", |it| it.cuts.extend((7..70).map(|k| [1, k]))),
        ("a patch", |it| it.patches[0].points.push(8)),
        ("a patch", |it| it.sectors[0].rounds = 0),
        ("a patch", |it| it.sectors[0].slices.clear()),
        ("its lines", |it| {
            it.sectors[0].slices[0].credits[1][0] = 1.01
        }),
        ("its lines", |it| it.patches[0].slices[0].tangents.clear()),
        ("its lines", |it| {
            it.patches[0].slices[0].ramps.push([0.0; 2])
        }),
        ("voltage limit", |it| {
            it.sectors[0].slices[0].tangents[1].re = f64::NAN
        }),
    ];
    for (index, (words, change)) in changes.into_iter().enumerate() {
        let [_, verdict] = verdicts(|it| change(&mut it.comparison));
        let is_named = verdict.as_ref().is_err_and(|it| it.contains(words));
        assert!(is_named, "{index}: {verdict:?}");
    }
}
