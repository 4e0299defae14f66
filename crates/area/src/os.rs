//! Asks the allocator and the kernel to suit an area, which works hard for about a second in every
//! 15 minutes, often beside many others. These are hints: nothing depends on them but speed and size.

use std::env;
use std::os::unix::process::CommandExt;
use std::process::Command;

/// Replaces this process with itself, with its heap on huge pages, which makes summaries about 7%
/// cheaper. glibc takes that setting only from the environment that a program starts with. It
/// returns at once if it has been done, or if the operator has tuned glibc. Call before all else.
pub fn restart_on_huge_pages() -> std::io::Result<()> {
    const TUNABLES: &str = "GLIBC_TUNABLES";
    // glibc hides its own variable from a privileged program, which would restart for ever.
    const RESTARTED: &str = "FLEXGATE_RESTARTED";
    if env::var_os(TUNABLES).or(env::var_os(RESTARTED)).is_some() {
        return Ok(());
    }
    let mut arguments = env::args_os();
    Err(Command::new(env::current_exe()?)
        .arg0(arguments.next().unwrap_or_default())
        .args(arguments)
        .envs([(TUNABLES, "glibc.malloc.hugetlb=1"), (RESTARTED, "1")])
        .exec())
}

/// Each run has a new thread, and glibc would keep every one's peak. Call before any thread starts.
#[allow(unsafe_code)]
pub fn share_arenas(threads: usize) {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: it takes no pointers, and only changes where later allocations come from.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, threads.try_into().unwrap_or(1));
    }
}

/// Gives the calling thread, and those that it starts, a lower priority than the rest.
pub fn work_in_background() {
    rustix::process::nice(5).ok();
}
