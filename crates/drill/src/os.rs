//! The Linux calls behind the supervisor.

use std::fs;
use std::io;
use std::process::Command;
use std::time::Duration;

use rustix::process::{self, Pid, Resource, Rlimit, Signal};

/// What a process has used.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub peak_memory_mb: f64,
    pub cpu_s: f64,
}

/// Tells a child its parent's ID and its own niceness.
const PARENT_VARIABLE: &str = "FLEXGATE_DRILL_PARENT";

/// Makes the child die with the thread that starts it, even while paused, and sets its niceness.
///
/// The child does that itself, in [`obey_drill`]. A `pre_exec` would make each start copy the drill's
/// page tables, so that restarting a fleet would take time by the square of its size.
pub fn bind_to_parent(command: &mut Command, nice: i32) {
    command.env(PARENT_VARIABLE, format!("{} {nice}", std::process::id()));
}

/// Does nothing unless a drill started this process. Call it before any thread starts.
///
/// One that is paused before this call can't outlive the drill either: the kernel hangs up on a
/// stopped process whose group is orphaned.
#[allow(unsafe_code)]
pub fn obey_drill() -> anyhow::Result<()> {
    let told = std::env::var(PARENT_VARIABLE).unwrap_or_default();
    let Some((parent, nice)) = told.split_once(' ') else {
        return Ok(());
    };
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    let has_parent = process::getppid() == Pid::from_raw(parent.parse()?);
    anyhow::ensure!(has_parent, "the drill has ended");
    process::nice(nice.parse()?)?;
    // SAFETY: ignoring a signal installs no handler, and no other thread reads the environment yet.
    unsafe {
        // A full disk fails a write, but the file size limit that stands in for one would kill.
        libc::signal(libc::SIGXFSZ, libc::SIG_IGN);
        std::env::remove_var(PARENT_VARIABLE);
    }
    Ok(())
}

pub fn set_paused(pid: Pid, paused: bool) -> io::Result<()> {
    let signal = if paused { Signal::STOP } else { Signal::CONT };
    Ok(process::kill_process(pid, signal)?)
}

/// While it is full, every write by the process to a file fails. This needs no privileges.
pub fn set_disk_full(pid: Pid, full: bool) -> io::Result<()> {
    let usual = process::getrlimit(Resource::Fsize);
    let current = if full { Some(0) } else { usual.current };
    process::prlimit(Some(pid), Resource::Fsize, Rlimit { current, ..usual })?;
    Ok(())
}

/// A drill holds several descriptors for each area, which the usual 1,024 don't cover.
pub fn raise_open_file_limit() -> io::Result<()> {
    let mut limit = process::getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    Ok(process::setrlimit(Resource::Nofile, limit)?)
}

/// None once the process has exited.
pub fn usage(pid: Pid) -> Option<Usage> {
    let read = |file| fs::read_to_string(format!("/proc/{}/{file}", pid.as_raw_nonzero())).ok();
    let status = read("status")?;
    let peak = status.lines().find_map(|l| l.strip_prefix("VmHWM:"))?;
    let peak_kib: f64 = peak.trim_end_matches("kB").trim().parse().ok()?;
    // After the bracketed name, user and system time are the 12th and 13th fields.
    let stat = read("stat")?;
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks: f64 = times.filter_map(|time| time.parse::<f64>().ok()).sum();
    Some(Usage {
        peak_memory_mb: peak_kib * 1024.0 / 1e6,
        cpu_s: ticks / rustix::param::clock_ticks_per_second() as f64,
    })
}

/// Of all of a process's threads, to the nanosecond. None once it has exited.
#[allow(unsafe_code)]
pub fn processor_time(pid: Pid) -> Option<Duration> {
    let mut clock = 0;
    let mut time = libc::timespec {
        tv_sec: 0,
        tv_nsec: 0,
    };
    // SAFETY: each call only writes through its pointer, which is to a local of the right type.
    let is_read = unsafe {
        libc::clock_getcpuclockid(pid.as_raw_pid(), &mut clock) == 0
            && libc::clock_gettime(clock, &mut time) == 0
    };
    is_read.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

/// What an area's threads are doing.
pub struct Threads {
    /// Some compute a summary.
    pub solving: bool,
    /// One of the rest is running, or ready to.
    pub others_busy: bool,
    /// The processor time of those that compute it.
    pub solved_for: Duration,
}

pub fn threads(pid: Pid) -> Threads {
    // After the bracketed name, the state is the first field.
    let read = |thread: fs::DirEntry| {
        let stat = fs::read_to_string(thread.path().join("stat")).ok()?;
        let (name, fields) = stat.split_once('(')?.1.rsplit_once(')')?;
        let is_solver = name.as_bytes() == area::SOLVER_THREAD.to_bytes();
        let solved_for = is_solver.then(|| {
            let times = fs::read_to_string(thread.path().join("schedstat")).unwrap_or_default();
            let ran_ns = times.split(' ').next().and_then(|it| it.parse().ok());
            Duration::from_nanos(ran_ns.unwrap_or(0))
        });
        Some((solved_for, fields.split_whitespace().next()? == "R"))
    };
    let folder = fs::read_dir(format!("/proc/{}/task", pid.as_raw_nonzero()));
    let threads: Vec<_> = folder
        .into_iter()
        .flatten()
        .flatten()
        .filter_map(read)
        .collect();
    Threads {
        solving: threads.iter().any(|it| it.0.is_some()),
        others_busy: threads.contains(&(None, true)),
        solved_for: threads.iter().filter_map(|it| it.0).sum(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_solver_is_found_though_its_priority_is_that_of_the_rest() {
        let is_solving = || threads(process::getpid()).solving;
        assert!(!is_solving());
        let solver = std::thread::Builder::new().name(area::SOLVER_THREAD.to_string_lossy().into());
        assert!(solver.spawn(is_solving).unwrap().join().unwrap());
    }
}
