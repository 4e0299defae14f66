//! Commands with every detail filled in that a test doesn't care about.

use std::collections::BTreeMap;

use flexgate_ledger::*;
use jiff::Timestamp;
use summary::{Digest, PERIOD, Quality};

/// 2027-01-01T00:00:00Z
pub const START: Timestamp = Timestamp::constant(1_798_761_600, 0);

pub fn begun(settings: Settings) -> Ledger {
    let mut ledger = Ledger::default();
    let start = START;
    apply(&mut ledger, Command::Begin(Begin { start, settings })).unwrap();
    ledger
}

pub fn apply(ledger: &mut Ledger, command: Command) -> Outcome {
    ledger.apply(Entry::new(START, command), &mut Vec::new())
}

pub fn fallback(base_mw: f64, sections: BTreeMap<String, f64>) -> Fallback {
    let sections = sections.into_iter();
    Fallback {
        base: [base_mw, 0.0],
        sections: sections.map(|(tie, mw)| (tie, [mw, 0.0])).collect(),
        metered_at: START,
    }
}

pub fn enrol(area: &str, fallback: Fallback) -> Command {
    Command::Enrol(
        Enrol {
            area: area.into(),
            operator: "op".into(),
            terms: Terms::default(),
            fallback,
        },
        u64::MAX,
    )
}

pub fn version(number: u64, cycle: u64, ties: BTreeMap<String, String>) -> Version {
    Version {
        number,
        cycle,
        ties,
        terms: Terms::default(),
        digest: Digest::of(&number.to_le_bytes()),
        bytes: 100,
        quality: Quality::Full,
        start: START + PERIOD * (cycle as i32 - 1),
        periods: 96,
        error_mva: 0.0,
    }
}

pub fn submit(stamp: Stamp, version: Version) -> Command {
    Command::Submit(
        Submit {
            stamp,
            version,
            names_proof: true,
        },
        None,
    )
}

/// The schedule's ID and its scheduler both come from `name`.
pub fn publish<'a>(
    name: &str,
    cycle: u64,
    refreezes: u32,
    versions: impl IntoIterator<Item = (&'a str, Option<u64>)>,
) -> Command {
    let versions = versions.into_iter();
    Command::Publish(
        Publish {
            cycle,
            refreezes,
            schedule_id: Digest::of(name.as_bytes()),
            payload: Digest::of(name.as_bytes()),
            scheduler: name.into(),
            versions: versions.map(|(area, it)| (area.into(), it)).collect(),
        },
        Particulars::default(),
        vec![Digest::of(b"a share")],
    )
}

pub fn report(
    area: &str,
    incarnation: u64,
    cycle: u64,
    ties_revision: u64,
    verdict: Verdict,
) -> Command {
    Command::Report(Report {
        area: area.into(),
        incarnation,
        cycle,
        schedule_id: Digest::of(b""),
        ties_revision,
        verification: Verification {
            verdict,
            detail: String::new(),
            nearest_safe: None,
        },
    })
}
