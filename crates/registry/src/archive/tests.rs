use std::cell::Cell;

use ledger::{Report, Shelf::Reports, Verdict, Verification};

use super::*;

fn report(area: &str, cycle: u64) -> Record {
    Record::Report(Report {
        area: area.into(),
        incarnation: 1,
        cycle,
        schedule_id: Digest::of(b""),
        ties_revision: 0,
        verification: Verification {
            verdict: Verdict::Passed,
            detail: String::new(),
            nearest_safe: None,
        },
    })
}

#[tokio::test]
async fn a_search_for_an_area_finds_everything_and_reads_only_its_own_cycles() {
    let mut records = Vec::new();
    for cycle in 1..5000 {
        records.push(report("always", cycle));
        records.extend((!(5..4995).contains(&cycle)).then(|| report("returned", cycle)));
        records.extend(
            (cycle % 97 == 0)
                .then(|| report("erratic", cycle - cycle * 31 % 97 * (cycle / 2500 + 1))),
        );
    }
    let (mut archive, mut pages) = (Archive::default(), BTreeMap::new());
    for record in &records {
        let sealed = archive.push(record.clone(), 1000).unwrap();
        pages.extend(sealed.into_iter().map(|it| (Digest::of(&it), it)));
    }
    assert!(pages.len() > 300);
    for (area, most) in [("new", 0), ("returned", 12), ("erratic", pages.len())] {
        let reads = Cell::new(0);
        let read = |digest| {
            reads.set(reads.get() + 1);
            std::future::ready(Page::decode(digest, &pages[&digest]))
        };
        let keep = |it: &Record| matches!(it, Record::Report(it) if it.area == area);
        let cycles = archive.index.cycles_of(Reports, &[area.into()]);
        let found = search(read, archive.top(Reports, keep), &cycles, usize::MAX, keep);
        assert!(
            found
                .await
                .unwrap()
                .iter()
                .eq(records.iter().filter(|it| keep(it)))
        );
        assert!(reads.get() <= most, "{area}: {reads:?}");
    }
}

#[tokio::test]
async fn a_schedule_is_found_by_its_id_in_a_few_pages_and_an_earlier_releases_by_a_scan() {
    let id = |cycle: u64| Digest::of(&cycle.to_le_bytes());
    let (at, settings, mut ledger) = Default::default();
    let begin = ledger::Command::Begin(ledger::Begin {
        start: at,
        settings,
    });
    Ledger::apply(&mut ledger, ledger::Entry::new(at, begin), &mut Vec::new()).unwrap();
    let (mut archive, mut pages) = (Archive::default(), BTreeMap::new());
    for number in 1..5000 {
        let cycle = ledger::Cycle {
            number,
            ..ledger.cycle().unwrap().clone()
        };
        let schedule = Some(ledger::Published {
            pieces: Vec::new(),
            id: id(number),
            payload: id(0),
            scheduler: String::new(),
            areas: 0,
            on_fallback: 0,
            inputs: None,
            alarms: Vec::new(),
        });
        let sealed = archive.push(
            Record::Ended(ledger::Ended {
                cycle,
                at,
                schedule,
            }),
            1000,
        );
        pages.extend(sealed.unwrap().into_iter().map(|it| (Digest::of(&it), it)));
        if number == 20 {
            archive.schedules = Schedules::default();
        }
    }
    assert!(pages.len() > 500);
    for cycle in [1, 20, 21, 2500, 4999, 9000] {
        let reads = Cell::new(0);
        let read = |digest| {
            reads.set(reads.get() + 1);
            std::future::ready(Page::decode(digest, &pages[&digest]))
        };
        let (keep, cycles) = (
            |it: &Record| it.cycle() == cycle,
            archive.schedules.cycles_of(id(cycle)),
        );
        let found = search(
            read,
            archive.top(ledger::Shelf::Ended, keep),
            &cycles,
            1,
            keep,
        );
        assert_eq!(found.await.unwrap().len(), usize::from(cycle < 5000));
        assert!(reads.get() <= 8, "{cycle}: {reads:?}");
    }
}
