//! Keeps the summariser's notes in the area's state, so that a restart proves only what has changed.
//!
//! They are never synced. To lose them costs one proof of the day.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use disk::{Format, Log, RealDisk};
use proofs::archive::PAGES;
use summariser::{Note, WarmStart};
use summary::Digest;

const FILE: &str = "proved-periods";
/// No other build reads them, so a change of their layout needs no new version.
const FORMAT: Format = Format {
    name: "proved periods",
    version: 1,
};
/// The file starts afresh once it is this many times as long as it then was.
const MOST_GROWTH: u64 = 2;

pub struct Notebook {
    state: PathBuf,
    /// `None` if it can't be told, and then no notes are read or written.
    build: Option<Digest>,
    is_read: bool,
    /// With its length when it last started afresh.
    log: Option<(Log, u64)>,
}

impl Notebook {
    pub fn new(state: &Path) -> Self {
        Self {
            state: state.into(),
            build: this_build(),
            is_read: false,
            log: None,
        }
    }

    /// The first time, gives `warm` the periods that an earlier process proved. It blocks.
    pub fn restore(&mut self, warm: &mut WarmStart) {
        if std::mem::replace(&mut self.is_read, true) {
            return;
        }
        let read = RealDisk::open(&self.state).and_then(|disk| Log::read(&disk, FILE, FORMAT));
        // Another build's may not even parse.
        let notes: Vec<(Digest, Note)> = read.unwrap_or_default();
        if !notes.is_empty() && notes.iter().all(|it| Some(it.0) == self.build) {
            let notes = notes.into_iter().map(|it| it.1).collect();
            let periods = warm.restore(notes, &self.state.join(PAGES));
            tracing::info!(periods, "found periods that were proved before it started");
        }
    }

    /// Adds what `warm` has proved since. It blocks.
    pub fn note(&mut self, warm: &mut WarmStart) {
        if let Err(error) = self.try_to_note(warm) {
            tracing::warn!(%error, "its proved periods could not be noted, so a restart will prove them again");
        }
    }

    fn try_to_note(&mut self, warm: &mut WarmStart) -> io::Result<()> {
        let Some(build) = self.build else {
            return Ok(());
        };
        let disk = RealDisk::open(&self.state)?;
        // After a failure there is none, so the next notes start afresh.
        let kept = (self.log.take()).filter(|(log, first)| {
            log.length() <= MOST_GROWTH * first && !warm.has_outlived_notes()
        });
        let notes = warm.take_notes(kept.is_none()).into_iter();
        let (mut log, first) = match kept {
            Some((log, first)) => (log, Some(first)),
            None => (Log::create::<()>(&disk, FILE, FORMAT, &[], 0)?, None),
        };
        log.append_unsynced(&disk, &Vec::from_iter(notes.map(|it| (build, it))))?;
        let first = first.unwrap_or(log.length());
        self.log = Some((log, first));
        Ok(())
    }
}

/// Tells this program from others, without reading all of it. An upgrade may mend the prover, so it proves everything again.
fn this_build() -> Option<Digest> {
    // Unlike its path, this names the running program even once that has been replaced.
    let file = std::fs::metadata("/proc/self/exe").ok()?;
    let marks = (
        env!("CARGO_PKG_VERSION"),
        file.size(),
        file.mtime(),
        file.mtime_nsec(),
    );
    Some(Digest::of(format!("{marks:?}").as_bytes()))
}

#[test]
fn only_the_build_that_wrote_the_notes_believes_them() {
    let area = grid::Area::parse(&synthetic::area(901, 30)).unwrap();
    let day = area
        .day(&grid::Conditions::new(area.forecast.start, 2))
        .unwrap();
    let (folder, settings) = (
        tempfile::tempdir().unwrap(),
        summariser::Settings::default(),
    );
    let open = |build: &str| {
        let build = Some(Digest::of(build.as_bytes()));
        let (mut notebook, mut warm) = (
            Notebook {
                build,
                ..Notebook::new(folder.path())
            },
            WarmStart::default(),
        );
        notebook.restore(&mut warm);
        let run = summariser::Run::resuming(&day, Default::default(), &(), &mut warm).unwrap();
        let pending = run.begin_full(&settings, &mut warm);
        let open = pending.open_periods();
        pending.finish().unwrap();
        notebook.note(&mut warm);
        open
    };
    assert_eq!(["old", "old", "new", "new"].map(open), [2, 0, 2, 0]);
}
