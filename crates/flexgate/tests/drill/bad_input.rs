//! A bad fleet is refused before any process starts, with the file, the row and the cause.

use crate::rig::{Rig, THREE_AREAS};

const DRILL: &str = "drill fleet --out out --replicas 3";

#[test]
fn a_bad_event_is_refused() {
    let rig = Rig::new(THREE_AREAS);
    let cases = [
        ("soon,gate,,", "isn't a number"),
        ("-1,gate,,", "must be from 0"),
        ("0,explode,a001,1", "no such event"),
        ("0,gate,,later", "empty or ready"),
        ("0,kill,registry-4,1", "registry-1 to registry-3"),
        ("0,cut,a001/nobody,1", "\"nobody\" is not an area"),
        ("0,pause,a001,", "needs a number"),
        ("0,slow,leader,2", "no such area"),
        ("0,weather,a001,missing.csv", "no such file"),
        ("0,switch,t999,a001", "no such tie"),
        ("0,switch,t001,a003", "neither end"),
        ("0,report,t001,a001/0", "must be TIE/AREA"),
        ("0,report,t001/a003,a001/0", "neither end"),
        ("0,report,t001/a002,a001/4000", "600 s off at most"),
        ("0,flood,leader,1", "no such area"),
        ("0,no-charge,a001,", "needs a number"),
        ("0,corrupt,a001,", "only a replica"),
    ];
    for (row, cause) in cases {
        rig.write_events(&["0,gate,,", row]);
        rig.refuse(DRILL, "events.csv, row 3");
        rig.refuse(DRILL, cause);
    }
    assert!(!rig.path("out").exists());
}

#[test]
fn a_bad_file_is_refused() {
    let rig = Rig::playing(&["0,weather,a001,new.csv"]);
    rig.write("fleet/new.csv", &rig.read("fleet/areas/a001/profiles.csv"));
    let settings = rig.read("fleet/areas/a002/area.toml");
    let cases = [
        (
            "ties.csv",
            "tie,area,branch,closed\nt,a001,1,1\nt,a002,1,1",
            "tie t: it needs one closed row",
        ),
        (
            "ties.csv",
            "tie,area,branch,closed\nt,a001,9999,1\nt,a002,1,0",
            "9999",
        ),
        (
            "interfaces.csv",
            "area,bus\na001,1",
            "interfaces.csv has no row for a002",
        ),
        ("transmission.m", "nothing", "transmission.m"),
        ("new.csv", "time,load\nnoon,1", "new.csv"),
        (
            "areas/a003/area.toml",
            &settings,
            "must be its folder's name",
        ),
    ];
    for (file, text, cause) in cases {
        let file = format!("fleet/{file}");
        let good = rig.read(&file);
        rig.write(&file, text);
        rig.refuse(DRILL, cause);
        rig.write(&file, &good);
    }
    rig.write_events(&["0,gate,,"; 40]);
    rig.refuse(DRILL, "profiles.csv");
    rig.refuse("drill nowhere", "nowhere");
}
