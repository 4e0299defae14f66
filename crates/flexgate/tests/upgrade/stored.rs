//! A fresh copy of the stored files, and the program to run on them.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use tempfile::TempDir;

pub struct Stored(TempDir);

impl Stored {
    pub fn unpack() -> Self {
        Self::of(include_bytes!("fc1ba1d/stored.tar.xz"))
    }

    /// Two generated areas, `plain` and `doubted`. Each has what that release's `summarize --periods 1`
    /// wrote, in `summarized`.
    pub fn street_grids() -> Self {
        Self::of(include_bytes!("fc1ba1d/street-grids.tar.xz"))
    }

    /// Every file gets the present time, so no input is past its age limit.
    fn of(archive: &[u8]) -> Self {
        let stored = Self(TempDir::new().unwrap());
        let packed = stored.path("stored.tar.xz");
        fs::write(&packed, archive).unwrap();
        let mut tar = Command::new("tar");
        tar.args(["--extract", "--touch", "--no-same-owner", "--file"]);
        let status = tar.arg(packed).current_dir(&stored.0).status();
        assert!(status.unwrap().success());
        stored
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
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
        command.args(arguments.split(' ')).current_dir(&self.0);
        command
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

/// What was read from the stored exchange by the release that stored it: one line a record.
pub const HISTORY: &str = include_str!("fc1ba1d/history.txt");
