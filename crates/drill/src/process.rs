//! Keeps one process running, except as the faults in force say.
//!
//! Faults overlap, so each kind is counted. A process starts again only when its last kill has
//! ended, and a pause or a full disk outlasts a restart.

use std::ffi::OsString;
use std::path::PathBuf;
use std::process::Stdio;

use anyhow::{Context, Result};
use rustix::process::Pid;
use tokio::process::{Child, Command};

use crate::events::Fault;
use crate::os::{self, Usage};

/// A process that exits this often by itself will never do its job, unless something changes.
pub const CRASHES_ALLOWED: usize = 3;
/// After that, it is started this seldom.
const REST_NS: u64 = 3_000_000_000;

/// How to start a process.
#[derive(Clone, Debug)]
pub struct Launch {
    pub program: PathBuf,
    pub arguments: Vec<OsString>,
    pub environment: (&'static str, PathBuf),
    /// Its working folder.
    pub folder: PathBuf,
    pub log: PathBuf,
    /// The history that it writes, if any.
    pub history: Option<PathBuf>,
    pub nice: i32,
}

pub struct Process {
    launch: Launch,
    child: Option<Child>,
    kills: usize,
    pauses: usize,
    full_disks: usize,
    /// Whether it is stopped for the moment, to slow it down.
    slowed: bool,
    /// Whether it has met a full disk since it started, which is a fair reason to exit.
    may_exit: bool,
    /// When it was last started.
    pub started_ns: u64,
    /// How often it exited by itself with no reason to.
    pub crashes: usize,
    usage: Usage,
}

impl Process {
    pub fn new(launch: Launch) -> Self {
        Self {
            launch,
            child: None,
            kills: 0,
            pauses: 0,
            full_disks: 0,
            slowed: false,
            may_exit: false,
            started_ns: 0,
            crashes: 0,
            usage: Usage::default(),
        }
    }

    /// Returns at once, so that many processes can be hit together. Then call [`Self::reap`].
    pub fn begin(&mut self, fault: Fault) -> Result<()> {
        *self.count(fault) += 1;
        if let (Fault::Kill(_), 1, Some(pid)) = (fault, self.kills, self.pid()) {
            self.usage = self.usage_with(pid);
        }
        self.obey()
    }

    /// Waits until a killed process is gone, after which its files can be changed.
    pub async fn reap(&mut self) -> Result<()> {
        if let Some(mut child) = self.child.take_if(|_| self.kills > 0) {
            child.wait().await?;
            self.trim_history()?;
        }
        Ok(())
    }

    pub fn end(&mut self, fault: Fault) -> Result<()> {
        *self.count(fault) -= 1;
        self.obey()
    }

    pub fn set_slowed(&mut self, slowed: bool) -> Result<()> {
        self.slowed = slowed;
        let pid = self.pid().filter(|_| self.is_running());
        Ok(pid.map_or(Ok(()), |pid| os::set_paused(pid, slowed))?)
    }

    pub fn is_running(&self) -> bool {
        self.kills + self.pauses == 0
    }

    /// The most memory of any run, and the CPU time of all.
    pub fn usage(&self) -> Usage {
        self.pid().map_or(self.usage, |pid| self.usage_with(pid))
    }

    fn usage_with(&self, pid: Pid) -> Usage {
        let now = os::usage(pid).unwrap_or_default();
        Usage {
            peak_memory_mb: self.usage.peak_memory_mb.max(now.peak_memory_mb),
            cpu_s: self.usage.cpu_s + now.cpu_s,
        }
    }

    fn count(&mut self, fault: Fault) -> &mut usize {
        match fault {
            Fault::Kill(_) => &mut self.kills,
            Fault::Pause => &mut self.pauses,
            Fault::FullDisk => &mut self.full_disks,
        }
    }

    /// The ID stays ours until the child is reaped, so no signal can reach a stranger.
    pub fn pid(&self) -> Option<Pid> {
        Pid::from_raw(self.child.as_ref()?.id()? as i32)
    }

    /// Brings the process into the state that the faults in force ask for.
    pub fn obey(&mut self) -> Result<()> {
        if self.kills > 0 {
            return Ok(self.child.as_mut().map_or(Ok(()), Child::start_kill)?);
        }
        if self.child.is_none() {
            self.spawn()?;
        }
        self.may_exit |= self.full_disks > 0;
        if let Some(pid) = self.pid() {
            os::set_disk_full(pid, self.full_disks > 0)?;
            os::set_paused(pid, self.pauses > 0 || self.slowed)?;
        }
        Ok(())
    }

    fn spawn(&mut self) -> Result<()> {
        self.trim_history()?;
        let launch = &self.launch;
        let mut command = Command::new(&launch.program);
        command
            .args(&launch.arguments)
            .env(launch.environment.0, &launch.environment.1)
            .current_dir(&launch.folder)
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            // Through a pipe, the log goes on while the process's disk is full.
            .stderr(Stdio::piped())
            // When a drill's shell exits, a paused member of its group would draw a SIGHUP.
            .process_group(0)
            .kill_on_drop(true);
        os::bind_to_parent(command.as_std_mut(), launch.nice);
        let log = crate::files::append(&launch.log)?;
        self.started_ns = crate::unix_ns();
        let mut child = (command.spawn())
            .with_context(|| format!("can't start {}", launch.program.display()))?;
        if let Some(mut stderr) = child.stderr.take() {
            let mut log = tokio::fs::File::from_std(log);
            tokio::spawn(async move { tokio::io::copy(&mut stderr, &mut log).await });
        }
        self.child = Some(child);
        self.may_exit = false;
        Ok(())
    }

    /// Starts the process again if it has exited by itself, as a service manager would.
    pub fn revive(&mut self) -> Result<()> {
        let is_resting =
            self.crashes > CRASHES_ALLOWED && crate::unix_ns() < self.started_ns + REST_NS;
        let child = self
            .child
            .as_mut()
            .filter(|_| self.kills == 0 && !is_resting);
        let Some(status) = child.map_or(Ok(None), Child::try_wait)? else {
            return Ok(());
        };
        if !self.may_exit {
            self.crashes += 1;
        }
        if !self.may_exit && self.crashes <= CRASHES_ALLOWED {
            let log = self.launch.log.display();
            tracing::warn!("a process ended by itself with {status}: see {log}");
        }
        self.child = None;
        self.obey()
    }

    fn trim_history(&self) -> Result<()> {
        let history = self.launch.history.as_deref();
        history.map_or(Ok(()), crate::files::trim_to_whole_lines)
    }
}
