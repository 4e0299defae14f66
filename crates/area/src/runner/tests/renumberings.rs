//! The rows in force mean their sender's elements, through any renumbering and any stop.

use grid::testing::feeds::{Feed, Step, history, listed};

use super::*;

const FEEDS: [Feed; 3] = [
    Feed {
        file: "switching.csv",
        is_by_rows: true,
        write: |export, intent| {
            let rows = listed(intent).map(|(it, says)| format!("{},{}", export.rows[it], says - 1));
            ("branch,closed", rows.collect())
        },
    },
    Feed {
        file: "outages.csv",
        is_by_rows: false,
        write: |export, intent| {
            let rows = listed(intent).map(|(it, _)| format!("bus:{}", export.buses[it]));
            ("id", rows.collect())
        },
    },
    Feed {
        file: "devices.csv",
        is_by_rows: false,
        write: |export, intent| {
            let rows = (0..).zip(intent);
            let rows = rows.map(|(it, mw)| format!("d{it},{},load,0.{mw}1", export.buses[it]));
            ("id,bus,kind,p_mw", rows.collect())
        },
    },
];

fn play(seed: u64) {
    let (mut rig, steps) = (Rig::new(), history(seed, "network.m", &FEEDS));
    let (mut time, mut found, mut is_stopped) = (rig.station.now().files, Vec::new(), false);
    for (number, step) in (1..).zip(&steps) {
        match step {
            Step::Send(files) => {
                let name = |file: &str| Name::new(file, Revision::numbered(number));
                let all = files.iter();
                let all = all.map(|(file, text)| Document::new(name(file), text.as_bytes(), time));
                let mut all = Vec::from_iter(all);
                station::inputs::RULES.bind(&mut all);
                found.extend(all);
            }
            Step::Pause(pause) => time += *pause,
            Step::Stop => is_stopped = true,
            Step::Start => {
                rig.restart();
                is_stopped = false;
            }
            Step::Expect(sets) => {
                let now = rig.in_force();
                let stands = |(file, text): &(&str, String)| {
                    (now.files.get(*file)).is_some_and(|it| *it.bytes == *text.as_bytes())
                };
                assert!(
                    sets.iter().any(|it| it.iter().all(stands))
                        && (sets.len() > 1 || now.refused.is_empty()),
                    "seed {seed}: {:#?} after {:#?}",
                    now.refused,
                    &steps[(number as usize).saturating_sub(14)..number as usize]
                );
            }
        }
        if !is_stopped {
            finish(rig.station.kept.keep(std::mem::take(&mut found))).unwrap();
            take_in(&rig.station);
        }
    }
}

/// `HISTORIES=2000` plays more.
#[test]
fn every_row_keeps_its_meaning_and_nothing_is_refused_needlessly() {
    (0..std::env::var("HISTORIES").map_or(24, |it| it.parse().unwrap())).for_each(play);
}
