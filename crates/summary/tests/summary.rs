//! A summary's encodings and containment.

use flexgate_summary::*;
use proptest::prelude::*;

/// Two periods of `|p| ≤ 1 + use`, `|q| ≤ 0.1`, with one unit of use between them.
fn sample() -> Summary {
    let period = |start: &str| {
        serde_json::json!({
            "start": start, "plan": [0.0, 0.0], "columns": ["p_mw", "q_mvar", "use"],
            "facets": [[1, 0, -1, 1], [-1, 0, -1, 1], [0, 1, 0, 0.1], [0, -1, 0, 0.1], [0, 0, -1, 0]],
            "outer": [[1, 0, 2]], "error_mva": 0.25
        })
    };
    serde_json::from_value(serde_json::json!({
        "area": "a001", "quality": "full", "interface_voltage_pu": [1.02, 1.03],
        "periods": [period("2027-06-01T10:00:00Z"), period("2027-06-01T12:15:00+02:00")],
        "links": [{"terms": [[0, 2, 1.0], [1, 2, 1.0]], "max": 1.0}]
    }))
    .unwrap()
}

#[test]
fn both_encodings_are_lossless() {
    let mut summary = sample();
    summary.periods[1].tolerance_mva = Some(0.003);
    assert_eq!(Summary::decode(&summary.encode()).unwrap(), summary);
    let json = serde_json::to_string(&summary).unwrap();
    assert_eq!(json.matches("tolerance_mva").count(), 1);
    assert_eq!(serde_json::from_str::<Summary>(&json).unwrap(), summary);
}

#[test]
fn misses_come_back_in_every_form_and_only_whole() {
    let (mut summary, proof) = (sample(), Digest::of(b"a proof"));
    let plain = summary.encode();
    let miss = |mw| {
        Some(Miss {
            p_mw: [0.25, mw],
            q_mvar: [0.5, 0.75],
            of_loads_mva: 0.125,
        })
    };
    summary.periods[1].miss = miss(3.0);
    assert!(summary.validate().is_err());
    summary.periods[0].miss = miss(-1.0);
    assert!(summary.validate().is_err());
    summary.periods[0].miss = miss(1.1);
    let (bytes, naming) = (summary.encode(), summary.encode_naming(proof));
    assert_eq!([plain[4], bytes[4], naming[4]], [2, 4, 5]);
    assert_eq!(
        [&bytes, &naming].map(|it| Summary::named_proof(it)),
        [None, Some(proof)]
    );
    assert_eq!(Summary::decode(&bytes).unwrap(), summary);
    assert_eq!(Summary::decode(&naming).unwrap(), summary);
    assert!(Summary::decode(&bytes[..plain.len()]).is_err());
    let json = serde_json::to_string(&summary).unwrap();
    assert_eq!(serde_json::from_str::<Summary>(&json).unwrap(), summary);
}

#[test]
fn other_formats_are_refused() {
    let mut bytes = sample().encode();
    for version in [1, 6] {
        bytes[4] = version;
        assert_eq!(Summary::decode(&bytes), Err(DecodeError::Version(version)));
    }
    let json = serde_json::to_string(&sample()).unwrap();
    let later = json.replace("\"format\":1", "\"format\":2");
    assert!(serde_json::from_str::<Summary>(&later).is_err());
}

#[test]
fn few_bytes_cannot_stand_for_a_huge_summary() {
    let mut summary = sample();
    summary.periods[0].facets = Facets::from_values(3, vec![0.0; 1_000_000]);
    let refusal = Summary::decode(&summary.encode()).unwrap_err();
    assert!(refusal.to_string().contains("over a million numbers"));
}

#[test]
fn containment_checks_facets_links_and_shape() {
    let contains = |a: [f64; 3], b: [f64; 3]| sample().contains(&[a.to_vec(), b.to_vec()]);
    assert_eq!(contains([1.5, 0.0, 0.5], [-1.5, 0.1, 0.5]), Ok(()));
    assert!(matches!(
        contains([0.0; 3], [1.5, 0.0, 0.4]),
        Err(Outside::Facet {
            period: 1,
            facet: 0,
            ..
        })
    ));
    assert!(matches!(
        contains([1.6, 0.0, 0.6], [1.5, 0.0, 0.5]),
        Err(Outside::Link { link: 0, .. })
    ));
    assert_eq!(
        contains([f64::NAN, 0.0, 0.0], [0.0; 3]),
        Err(Outside::Columns { period: 0 })
    );
    assert!(matches!(
        sample().contains(&[]),
        Err(Outside::Periods { .. })
    ));
}

#[test]
fn malformed_summaries_name_the_place() {
    let mut dangling = sample();
    dangling.links[0].terms.push((2, 0, 1.0));
    assert!(matches!(dangling.validate(), Err(Invalid::Link(0, _))));
    let mut gap = sample();
    gap.periods[1].start += PERIOD;
    assert!(matches!(gap.validate(), Err(Invalid::Period(1, _))));
    let mut infinite = sample();
    infinite.periods[0]
        .facets
        .push(&[1.0, 0.0, 0.0], f64::INFINITY);
    assert!(matches!(infinite.validate(), Err(Invalid::Period(0, _))));
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 20_000,
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn packed_bytes_give_the_verdict_of_what_they_decode_to(
        setpoints in prop::collection::vec((-1.5..1.5, -0.11..0.11, 0.0..0.8), 2),
        damage in prop::option::of(any::<(prop::sample::Index, u8)>()),
    ) {
        let setpoints = Vec::from_iter(setpoints.into_iter().map(|(p, q, used)| vec![p, q, used]));
        let mut bytes = sample().encode();
        if let Some((place, byte)) = damage {
            *place.get_mut(&mut bytes) = byte;
        }
        let packed = StoredSummary::open(&bytes).map(|it| it.contains(&setpoints));
        if let Ok(summary) = Summary::decode(&bytes) {
            prop_assert_eq!(packed, Ok(summary.contains(&setpoints)));
        }
    }

    #[test]
    fn damaged_bytes_are_refused_or_valid(
        edits in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4),
        cut in prop::option::weighted(0.1, any::<prop::sample::Index>()),
    ) {
        let mut bytes = sample().encode();
        for (place, byte) in edits {
            *place.get_mut(&mut bytes) = byte;
        }
        if let Some(cut) = cut {
            bytes.truncate(cut.index(bytes.len()));
        }
        if let Ok(summary) = Summary::decode(&bytes) {
            prop_assert_eq!(Summary::decode(&summary.encode()), Ok(summary));
        }
    }
}

#[test]
fn the_binary_form_can_name_a_proof() {
    let (summary, proof) = (sample(), flexgate_summary::Digest::of(b"proof"));
    let named = summary.encode_naming(proof);
    assert_eq!(Summary::named_proof(&named), Some(proof));
    assert_eq!(Summary::named_proof(&summary.encode()), None);
    assert_eq!(Summary::decode(&named), Ok(summary));
    assert!(Summary::decode(&named[..20]).is_err());
}

#[test]
fn a_week_may_have_as_many_numbers_a_period_as_an_area_makes() {
    let mut summary = sample();
    let first = summary.periods[0].clone();
    let period = |index: i64| Period {
        start: first.start + jiff::SignedDuration::from_mins(15 * index),
        facets: Facets::from_values(3, first.facets.values().repeat(100)),
        ..first.clone()
    };
    summary.periods = (0..672).map(period).collect();
    assert_eq!(Summary::decode(&summary.encode()).unwrap(), summary);
}

#[test]
fn an_enclosure_has_few_corners_and_holds_the_slice() {
    let circle = |count: u32| {
        let turns = (0..count).map(|n| std::f64::consts::TAU * f64::from(n) / f64::from(count));
        Facets::from_values(2, turns.flat_map(|it| [it.cos(), it.sin(), 5.0]).collect())
    };
    assert_eq!(circle(64).enclosure(0.0).0, circle(64).slice(&[], 0.0).0);

    let polygon = circle(150_000).enclosure(0.0);
    assert!(polygon.0.len() <= 1024, "{} corners", polygon.0.len());
    assert!((polygon.0.iter()).all(|it| (5.0 - 1e-9..5.001).contains(&it.norm())));

    // Sides that matter are found among any number that don't.
    let mut sides = [1.0, 1.0, 1e3].repeat(20_000);
    sides.extend([1., 0., 1., -1., 0., 1., 0., 1., 1., 0., -1., 1.]);
    let square = Facets::from_values(2, sides).enclosure(0.0);
    assert!((square.area() - 4.0).abs() < 1e-6);
}
