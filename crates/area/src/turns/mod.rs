//! Areas that share a machine take turns on its cores.
//!
//! Left to the kernel, 300 summaries would all advance at once: each would finish last, hold its
//! memory throughout, and evict the others from the caches. So each area posts a claim on a board
//! in shared memory, and computes only while fewer claims than cores rank before its own.
//!
//! There is no lock and no keeper. A claim lapses unless it is renewed, so an area that is paused or
//! killed is soon passed over. A race, or a board that can't be used, only lets more run at once.

#[cfg(test)]
mod tests;

use std::fs::File;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::thread::futex;

const LEASE: Duration = Duration::from_secs(1);
/// A claim that waits is woken when its turn comes. It also wakes this often, to renew itself.
const NAP: futex::Timespec = futex::Timespec {
    tv_sec: 0,
    tv_nsec: 250_000_000,
};
/// Claims beyond this many still wait their turn, but nobody waits for them.
const SLOTS: usize = 1024;
/// The largest areas go first, so that the last to finish are short and keep every core busy. A
/// head start, unlike an order by size, can't starve the small ones.
const HEAD_START_PER_BUS: Duration = Duration::from_millis(1);

/// Every claim of one urgency ranks before all those of the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    Verification,
    /// The area would fall back if the gate closed now.
    FirstSummary,
    /// It has a coarse summary.
    Refinement,
    /// Its input keeps changing, so this work will probably be abandoned.
    Speculation,
}

#[derive(Clone, Copy)]
pub struct Board {
    /// None if it can't be used.
    slots: &'static [Slot],
    cores: usize,
}

/// Times are Unix microseconds. All zeros is a free slot.
#[repr(C)]
pub struct Slot {
    /// The urgency in the top byte, then the time that it counts as made. The lowest goes first.
    rank: AtomicU64,
    renewed: AtomicU64,
    process: AtomicU32,
    /// 1 while its claim waits to be woken.
    is_asleep: AtomicU32,
}

/// A claim also lapses when the clock is set back.
fn is_live(renewed: u64, now: u64) -> bool {
    now.abs_diff(renewed) < LEASE.as_micros() as u64
}

fn microseconds(time: SystemTime) -> u64 {
    let since = time.duration_since(UNIX_EPOCH).unwrap_or_default();
    since.as_micros() as u64
}

fn now() -> u64 {
    microseconds(SystemTime::now())
}

/// For whoever stops an area's process: others then pass it at once, not when its claims lapse.
/// It takes up its places again when it next runs.
pub fn pass_over(process: u32) {
    Board::of_this_machine().pass_over(process);
}

impl Board {
    /// The board of this user's areas that may run on the same cores as this one.
    pub fn of_this_machine() -> Self {
        static BOARD: LazyLock<Board> = LazyLock::new(|| {
            let cores = rustix::thread::sched_getaffinity(None).unwrap_or_default();
            let mut name = DefaultHasher::new();
            (rustix::process::geteuid().as_raw(), cores).hash(&mut name);
            let path = format!("/dev/shm/flexgate-turns-3-{:x}", name.finish());
            Board::open(Path::new(&path), cores.count() as usize)
        });
        *BOARD
    }

    #[cfg(test)]
    pub fn in_folder(folder: &tempfile::TempDir, cores: usize) -> Self {
        Self::open(&folder.path().join("board"), cores)
    }

    fn open(path: &Path, cores: usize) -> Self {
        let slots = open_own(path).and_then(|file| crate::os::share_slots(&file, SLOTS));
        let slots = slots.inspect_err(|error| {
            tracing::info!(%error, "areas can't take turns through {}", path.display());
        });
        Self {
            slots: slots.unwrap_or_default(),
            cores: cores.max(1),
        }
    }

    /// Takes a place in the queue, which others see from its first [`Claim::renew`].
    pub fn claim(self, buses: usize) -> Claim {
        let made = microseconds(SystemTime::now() - HEAD_START_PER_BUS * buses as u32);
        Claim::new(self, made)
    }

    fn pass_over(self, process: u32) {
        let slots = self.slots.iter();
        for slot in slots.filter(|slot| slot.process.load(SeqCst) == process) {
            slot.renewed.store(0, SeqCst);
        }
        self.admit(now());
    }

    fn live(self, now: u64) -> impl Iterator<Item = &'static Slot> {
        self.slots
            .iter()
            .filter(move |slot| is_live(slot.renewed.load(SeqCst), now))
    }

    /// Wakes every claim whose turn it is, and returns the last rank that may work.
    fn admit(self, now: u64) -> u64 {
        // A few more than cores, since some will be waiting for a disk or a page.
        let at_once = self.cores + self.cores / 8;
        let mut claims: Vec<_> = self
            .live(now)
            .map(|it| (it.rank.load(SeqCst), it))
            .collect();
        let mut last = u64::MAX;
        if claims.len() >= at_once {
            last = claims
                .select_nth_unstable_by_key(at_once - 1, |it| it.0)
                .1
                .0;
        }
        for (_, slot) in claims.into_iter().filter(|(rank, _)| *rank <= last) {
            if slot.is_asleep.load(SeqCst) == 1 && slot.is_asleep.swap(0, SeqCst) == 1 {
                futex::wake(&slot.is_asleep, futex::Flags::empty(), 1).ok();
            }
        }
        last
    }
}

/// Another user's file could hold this area up for ever.
fn open_own(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    options.read(true).write(true).create(true).mode(0o600);
    let file = options.custom_flags(libc::O_NOFOLLOW).open(path)?;
    match file.metadata()?.uid() == rustix::process::geteuid().as_raw() {
        true => Ok(file),
        false => Err(io::Error::other("it is another user's")),
    }
}

/// A place in the queue. Dropping it gives the place up.
pub struct Claim {
    board: Board,
    made: u64,
    /// Its slot, and the time that it wrote there. If that has changed, the slot is another's.
    posted: Option<(&'static Slot, u64)>,
}

impl Claim {
    fn new(board: Board, made: u64) -> Self {
        let posted = None;
        Self {
            board,
            made,
            posted,
        }
    }

    /// Another claim, this many places behind.
    pub fn behind(&self, places: usize) -> Self {
        Self::new(self.board, self.made + places as u64)
    }

    /// Whether there are fewer claims than cores.
    pub fn has_spare_core(&self) -> bool {
        !self.board.slots.is_empty() && self.board.live(now()).count() < self.board.cores
    }

    /// Blocks until it is this claim's turn.
    pub fn await_turn(&mut self, urgency: Urgency) {
        while !self.renew(urgency) {
            self.nap();
        }
    }

    /// Whether it is this claim's turn.
    pub fn renew(&mut self, urgency: Urgency) -> bool {
        self.renew_at(urgency, now())
    }

    /// After a renewal that gave no turn, sleeps until it may be worth another.
    pub fn nap(&self) {
        let unseen = AtomicU32::new(1);
        let is_asleep = self.posted.map_or(&unseen, |(slot, _)| &slot.is_asleep);
        futex::wait(is_asleep, futex::Flags::empty(), 1, Some(&NAP)).ok();
    }

    fn own(&self) -> Option<(&'static Slot, u64)> {
        (self.posted).filter(|(slot, _)| slot.rank.load(SeqCst) << 8 == self.made << 8)
    }

    fn renew_at(&mut self, urgency: Urgency, now: u64) -> bool {
        let take = |(slot, renewed): &(&Slot, u64)| {
            (slot.renewed.compare_exchange(*renewed, now, SeqCst, SeqCst)).is_ok()
        };
        let slots = self
            .board
            .slots
            .iter()
            .map(|it| (it, it.renewed.load(SeqCst)));
        let free = slots.filter(|(_, renewed)| !is_live(*renewed, now));
        let slot = self.own().into_iter().chain(free).find(take).map(|it| it.0);
        self.posted = slot.map(|slot| (slot, now));
        let rank = (urgency as u64) << 56 | self.made;
        if let Some(slot) = slot {
            slot.rank.store(rank, SeqCst);
            slot.process.store(std::process::id(), SeqCst);
            slot.is_asleep.store(0, SeqCst);
        }
        if rank <= self.board.admit(now) {
            return true;
        }
        // It looks once more after it counts as asleep, so that no turn comes unnoticed in between.
        slot.inspect(|slot| slot.is_asleep.store(1, SeqCst));
        rank <= self.board.admit(now)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if let Some((slot, renewed)) = self.own() {
            slot.renewed
                .compare_exchange(renewed, 0, SeqCst, SeqCst)
                .ok();
            self.board.admit(now());
        }
    }
}
