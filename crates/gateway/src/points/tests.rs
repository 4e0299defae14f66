use std::collections::BTreeMap;

use grid::Kind;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const HEADER: &str = "area,signal,name,station,address,scale,used";

#[test]
fn each_bad_row_is_refused_with_its_number_and_cause() {
    for (row, cause) in [
        ("a,mood,,1,2,,", "which is no signal"),
        (",mode,,1,2,,", "needs an area's ID"),
        ("a,p,,1,2,,", "must say which device"),
        ("a,mode,x,1,2,,", "the whole area's"),
        ("a,mode,,65535,2,,", "from 1 to 65534"),
        ("a,mode,,1,0,,", "from 1 to 16777215"),
        ("a,mode,,1,2.5,,", "isn't a whole number"),
        ("a,mode,,,2,,", "an address needs one"),
        ("a,mode,,,,,", "it has no address"),
        ("b,mode,,1,1,,0", "row 2 has the same address"),
        ("a,charge,x,1,2,,", "row 3 gives the same input"),
        ("a,charge,y,1,2,0,", "nothing of the value"),
        ("a,outage,y,1,2,2,", "-1 to invert it"),
        ("a,mode,,1,2,,maybe", "must be 1 or 0"),
        ("a,meter_p,,1,2,,", "both meter_p and meter_q"),
    ] {
        let text = format!("{HEADER}\na,life,,1,1,,\na,charge,x,1,1,,\n{row}\n");
        let outcome = Points::parse("points.csv", text.as_bytes());
        let said = outcome
            .and_then(|it| it.check_complete())
            .unwrap_err()
            .to_string();
        assert!(
            said.starts_with("points.csv, row 4: ") && said.contains(cause),
            "{said}"
        );
    }
}

#[test]
fn a_draft_keeps_what_people_wrote_and_fills_in_what_they_left() {
    let text = "Note;Area;Signal;Name;Station;Address;Scale;Used\r\n\
        kW, T1;a;METER_P;;7;500;0,001;\r\n;a;life;;9;40;;no\r\n;a;breaker;12,0;;;-1;\r\n";
    let old = Points::parse("", text.as_bytes()).unwrap();
    let (new, _) = draft(Some(&old), &[("a".into(), Names::default())].into(), &[]).unwrap();
    let new = String::from_utf8(new).unwrap();
    let start = "Note,Area,Signal,Name,Station,Address,Scale,Used\n\"kW, T1\",a,meter_p,,7,500,0.001,1\n\
        ,a,life,,9,40,1,0\n,a,breaker,12,7,1000001,-1,1\n,a,online,,9,41,1,1\n";
    assert!(new.starts_with(start), "{new}");
    assert_eq!(new.matches(",life,").count(), 1);
}

#[test]
fn a_draft_adds_no_meter_beside_named_ones() {
    let text = format!("{HEADER}\na,meter_p,T1,1,1,,\na,meter_q,T1,1,2,,\n");
    let old = Points::parse("", text.as_bytes()).unwrap();
    let (new, _) = draft(Some(&old), &[("a".into(), Names::default())].into(), &[]).unwrap();
    assert_eq!(String::from_utf8(new).unwrap().matches("meter_").count(), 2);
}

#[test]
fn no_redraft_moves_an_address_as_areas_and_devices_come_and_go() {
    let (mut random, mut old) = (ChaCha8Rng::seed_from_u64(1), None::<Points>);
    for round in 1..30 {
        let mut areas = BTreeMap::new();
        for _ in 0..3 {
            let kept = (0..round).filter(|_| random.random_bool(0.7));
            let mut devices = Vec::from_iter(kept.map(|it| (format!("-d{it}"), Kind::ALL[it % 6])));
            devices.shuffle(&mut random);
            let names = Names {
                devices,
                ..Names::default()
            };
            areas.insert(format!("a{}", random.random_range(0..9)), names);
        }
        let extras = &[Extra::Ends, Extra::Outages, Extra::Next][..round % 4];
        let (bytes, count) = draft(old.as_ref(), &areas, extras).unwrap();
        let new = Points::parse("", &bytes).unwrap();
        new.check_complete().unwrap();
        assert_eq!(
            new.all[..new.all.len() - count],
            old.map_or(Vec::new(), |it| it.all)
        );
        for (area, names) in &areas {
            for (id, kind) in &names.devices {
                let has_row = new.all.iter().any(|it| (&it.area, &it.name) == (area, id));
                assert_eq!(has_row, *kind != Kind::Load);
            }
        }
        assert_eq!(draft(Some(&new), &areas, extras).unwrap(), (bytes, 0));
        old = Some(new);
    }
}

#[test]
fn a_name_like_a_fraction_makes_no_address_of_thousands_a_small_one() {
    let text = "area;signal;name;station;address;scale;used\na;p;1.10;1;4.000;;\n";
    assert!(Points::parse("", text.as_bytes()).is_err());
    assert!(Points::parse("", text.replace("4.000", "4.0").as_bytes()).is_ok());
}
