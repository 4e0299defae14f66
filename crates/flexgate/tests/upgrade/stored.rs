//! A fresh copy of the stored files, and the program to run on them.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use tempfile::TempDir;

/// What one release left behind.
pub struct Release {
    stored: &'static [u8],
    street_grids: &'static [u8],
    shapes: &'static [u8],
    kinds: &'static [u8],
    /// Both are empty before the fourth release.
    paired: &'static [u8],
    responding: &'static [u8],
    /// It is empty before the fifth.
    fed: &'static [u8],
    /// What that release itself read from the stored exchange: one line a record.
    pub history: &'static str,
}

macro_rules! release {
    ($commit:literal) => {
        Release {
            stored: include_bytes!(concat!($commit, "/stored.tar.xz")),
            street_grids: include_bytes!(concat!($commit, "/street-grids.tar.xz")),
            shapes: include_bytes!(concat!($commit, "/shapes.tar.xz")),
            kinds: include_bytes!(concat!($commit, "/kinds.tar.xz")),
            paired: &[],
            responding: &[],
            fed: &[],
            history: include_str!(concat!($commit, "/history.txt")),
        }
    };
    ($commit:literal, paired) => {
        Release {
            paired: include_bytes!(concat!($commit, "/paired.tar.xz")),
            responding: include_bytes!(concat!($commit, "/responding.tar.xz")),
            ..release!($commit)
        }
    };
    ($commit:literal, fed) => {
        Release {
            fed: include_bytes!(concat!($commit, "/fed.tar.xz")),
            ..release!($commit, paired)
        }
    };
}

pub const FIRST: Release = release!("fc1ba1d");
pub const SECOND: Release = release!("0e0760a");
pub const THIRD: Release = release!("59979ae");
pub const FOURTH: Release = release!("7cef2689", paired);
pub const FIFTH: Release = release!("28777fa1", fed);
pub const SIXTH: Release = release!("3027a093", fed);

pub struct Stored {
    folder: TempDir,
    pub history: &'static str,
}

impl Stored {
    pub fn unpack(release: Release) -> Self {
        Self::of(release.stored, release.history)
    }

    /// Two generated areas, `plain` and `doubted`. Each has what that release's `summarize --periods 1`
    /// wrote, in `summarized`.
    pub fn street_grids(release: Release) -> Self {
        Self::of(release.street_grids, "")
    }

    /// Areas of which a later prover might judge a proof otherwise: a street grid of 25 by 25, single
    /// feeders of up to 2,600 buses, rings under forecast error, and more. Each has its `summarized` too.
    pub fn shapes(release: Release) -> Self {
        Self::of(release.shapes, "")
    }

    /// A small area of each kind that the release could summarise, named for it, with two periods or so
    /// in its `summarized`.
    pub fn kinds(release: Release) -> Self {
        Self::of(release.kinds, "")
    }

    /// The stored exchange four cycles later. `east` has a `standby` and a store of `proofs`,
    /// its old history is in `store-1` and `store-2`, and every process has lists in force.
    pub fn paired(release: Release) -> Self {
        Self::of(release.paired, release.history)
    }

    /// That pair three cycles later still, with `gateway-east` and `gateway-standby`.
    /// Its tie is back with `east`. Each copy got a correction of the meter that the other didn't, and
    /// `east` has a third that it couldn't send.
    pub fn fed(release: Release) -> Self {
        Self::of(release.fed, release.history)
    }

    /// The sixth release's areas one cycle after that, in a pool of `m1` and the drained `m2`.
    pub fn pooled() -> Self {
        Self::of(include_bytes!("3027a093/pooled.tar.xz"), SIXTH.history)
    }

    /// Areas with curves, regulators and loads that follow the voltage, each with its `summarized`.
    pub fn responding(release: Release) -> Self {
        Self::of(release.responding, "")
    }

    /// `least` has a plant that the first release held below its least output.
    pub fn held_too_low() -> Self {
        Self::of(include_bytes!("fc1ba1d/held-too-low.tar.xz"), "")
    }

    /// Two pandapower grids with the third release's `summarized`. It passed over the `saved-tap` of
    /// one, and the `controller` of the other.
    pub fn passed_over() -> Self {
        Self::of(include_bytes!("59979ae/passed-over.tar.xz"), "")
    }

    /// Some of the third release's kinds, in evidence 7 as it was first written.
    pub fn with_days() -> Self {
        Self::of(include_bytes!("evidence-7.tar.xz"), "")
    }

    /// Small random areas whose summaries by the first release are tighter than a later prover's, each
    /// named for where. `roofs` is one with fixed generation. Each has its `summarized` too.
    pub fn close_calls() -> Self {
        Self::of(include_bytes!("fc1ba1d/close-calls.tar.xz"), "")
    }

    /// Every file gets the present time, so no input is past its age limit.
    fn of(archive: &[u8], history: &'static str) -> Self {
        let stored = Self {
            folder: TempDir::new().unwrap(),
            history,
        };
        let packed = stored.path("stored.tar.xz");
        fs::write(&packed, archive).unwrap();
        let mut tar = Command::new("tar");
        tar.args(["--extract", "--touch", "--no-same-owner", "--file"]);
        let status = tar.arg(packed).current_dir(&stored.folder).status();
        assert!(status.unwrap().success());
        stored
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// Those that have a `summarized`.
    pub fn areas(&self) -> Vec<String> {
        let entries = self.folder.path().read_dir().unwrap().map(Result::unwrap);
        let areas = entries.filter(|it| it.path().join("summarized").is_dir());
        let areas = Vec::from_iter(areas.map(|it| it.file_name().into_string().unwrap()));
        assert!(!areas.is_empty());
        areas
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    /// Each published cycle, with its schedule's ID.
    pub fn schedules(&self) -> Vec<(u64, String)> {
        let entry = |line: &str| {
            let (cycle, id) = line.split_once(' ').unwrap();
            (cycle.parse().unwrap(), id.to_owned())
        };
        self.read("schedules.txt").lines().map(entry).collect()
    }

    pub fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_flexgate"));
        command.args(arguments.split(' ')).current_dir(&self.folder);
        command
    }

    /// Whether it succeeded, and its warnings or its error.
    pub fn run(&self, arguments: &str) -> (bool, String) {
        let output = self.command(arguments).output().unwrap();
        let said = String::from_utf8(output.stderr).unwrap();
        (output.status.success(), said)
    }

    /// Returns what it printed.
    #[track_caller]
    pub fn succeed(&self, arguments: &str) -> String {
        let output = self.command(arguments).output().unwrap();
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
        assert!(output.status.success(), "{arguments}\n{stderr}\n{stdout}");
        stdout
    }
}
