//! A small generated fleet, and the means to drill it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

/// `a001` feeds the tie `t001`, `a002` could, and `a003` has no tie.
pub const THREE_AREAS: &str = "--areas 3 --seed 2 --cycles 4";

/// Forecast errors: none, and those of a live area.
pub const EXACT: &str = "none";
pub const STATED: &str = "0.05,0.1";

pub struct Rig(TempDir);

/// What a drill left.
pub struct Left {
    pub report: Value,
    pub end: Value,
}

impl Left {
    /// Cycles count from 1.
    pub fn cycle(&self, cycle: usize) -> &Value {
        &self.report["cycles"][cycle - 1]
    }

    pub fn entry(&self, cycle: usize, area: &str) -> &Value {
        &self.end["schedules"][cycle - 1]["areas"][area]
    }

    pub fn on_fallback(&self, cycle: usize) -> Vec<&str> {
        let areas = self.end["schedules"][cycle - 1]["areas"].as_object();
        let areas = areas.unwrap().iter();
        let fallbacks = areas.filter(|(_, entry)| entry["version"].is_null());
        fallbacks.map(|(area, _)| area.as_str()).collect()
    }

    /// The last gate found every area with a full summary, and all passed.
    #[track_caller]
    pub fn assert_recovered(&self) {
        let last = self.report["cycles"].as_array().unwrap().last().unwrap();
        for count in [
            "on_fallback",
            "coarse",
            "verification_failed",
            "unverifiable",
        ] {
            assert_eq!(last[count], 0, "{count}: {last}");
        }
        for (name, role) in self.report["roles"].as_object().unwrap() {
            assert_eq!(role["crashes"], 0, "{name}");
        }
    }
}

impl Rig {
    pub fn new(options: &str) -> Self {
        Self::with_errors(EXACT, options)
    }

    pub fn with_errors(errors: &str, options: &str) -> Self {
        Self::generate(40, errors, options)
    }

    pub fn with_buses(buses: usize, options: &str) -> Self {
        Self::generate(buses, EXACT, options)
    }

    fn generate(buses: usize, errors: &str, options: &str) -> Self {
        let rig = Self(tempfile::tempdir().unwrap());
        rig.succeed(&format!(
            "generate --out fleet --mix plain --forecast-error {errors} --buses {buses} {options}"
        ));
        rig
    }

    /// [`THREE_AREAS`], with these rows of `events.csv`.
    pub fn playing(rows: &[&str]) -> Self {
        Self::playing_with(EXACT, rows)
    }

    pub fn playing_with(errors: &str, rows: &[&str]) -> Self {
        let rig = Self::with_errors(errors, THREE_AREAS);
        rig.write_events(rows);
        rig
    }

    pub fn write_events(&self, rows: &[&str]) {
        let table = format!("at_s,event,target,value\n{}\n", rows.join("\n"));
        self.write("fleet/events.csv", &table);
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    /// The last of a file that the drill sent to one of its processes.
    pub fn sent(&self, process: &str, file: &str) -> String {
        let sent = drill::Sent::read(&self.path(&format!("out/cluster/{process}/input")));
        String::from_utf8(sent.unwrap().last(file).unwrap().into()).unwrap()
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    pub fn json(&self, name: &str) -> Value {
        serde_json::from_str(&self.read(name)).unwrap()
    }

    pub fn history(&self, client: &str) -> Vec<Value> {
        let text = self.read(&format!("out/history/{client}.jsonl"));
        let lines = text.lines().map(|line| serde_json::from_str(line).unwrap());
        lines.collect()
    }

    /// An area's network, with every rating too low for any exchange.
    pub fn weak_network(&self, area: &str) -> String {
        let text = self.read(&format!("fleet/areas/{area}/network.m"));
        let mut case = grid::matpower::Case::parse("network.m", text.as_bytes()).unwrap();
        for branch in &mut case.branches {
            branch.rate_mva /= 1000.0;
        }
        case.to_text("weak")
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_flexgate"));
        command.args(arguments.split(' ')).current_dir(&self.0);
        command
    }

    pub fn run(&self, arguments: &str) -> Output {
        self.command(arguments).output().unwrap()
    }

    /// Returns what it printed.
    #[track_caller]
    pub fn succeed(&self, arguments: &str) -> String {
        let output = self.run(arguments);
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|t| String::from_utf8(t).unwrap());
        assert!(output.status.success(), "{arguments}\n{stderr}\n{stdout}");
        stdout
    }

    /// Asserts that it fails, and says this somewhere.
    #[track_caller]
    pub fn refuse(&self, arguments: &str, message: &str) {
        let output = self.run(arguments);
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert_eq!(output.status.code(), Some(1), "{said}");
        assert!(said.contains(message), "{said}");
    }

    pub fn start(&self, arguments: &str) -> Running {
        Running(
            self.command(arguments)
                .stdout(Stdio::null())
                .stderr(Stdio::null())
                .spawn()
                .unwrap(),
        )
    }

    /// Runs the drill, which must keep every promise.
    #[track_caller]
    pub fn drill(&self, replicas: usize) -> Left {
        self.drill_with(&format!("--patience 120 --replicas {replicas}"))
    }

    #[track_caller]
    pub fn drill_with(&self, options: &str) -> Left {
        self.succeed(&format!("drill fleet --out out --export {options}"));
        let (report, end) = (self.json("out/report.json"), self.json("out/final.json"));
        Left { report, end }
    }

    /// The `exchange` that `status --json` shows of a running cluster, or null.
    pub fn exchange(&self) -> Value {
        let status = self.run("status --config out/cluster/admin/config.toml --json");
        let status: Value = serde_json::from_slice(&status.stdout).unwrap_or_default();
        status["exchange"].clone()
    }

    /// How many processes have a config file in this rig.
    pub fn processes(&self) -> usize {
        let root = self.0.path().to_str().unwrap();
        let ours = |process: &Path| {
            let arguments = fs::read_to_string(process.join("cmdline"));
            arguments.is_ok_and(|arguments| arguments.contains(root))
        };
        let processes = fs::read_dir("/proc").unwrap().flatten();
        processes.filter(|process| ours(&process.path())).count()
    }
}

/// A program that ends with the test, whatever happens.
pub struct Running(pub Child);

impl Running {
    /// Returns its exit code.
    pub fn end_with(&mut self, signal: Signal) -> Option<i32> {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
        self.0.wait().unwrap().code()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

#[track_caller]
pub fn eventually(mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !holds() {
        assert!(Instant::now() < deadline, "it never happened");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// The (P, Q) of a setpoint or a plan.
pub fn exchange(point: &Value) -> [f64; 2] {
    [0, 1].map(|axis| point[axis].as_f64().unwrap())
}

pub fn distance(a: [f64; 2], b: [f64; 2]) -> f64 {
    (a[0] - b[0]).hypot(a[1] - b[1])
}
