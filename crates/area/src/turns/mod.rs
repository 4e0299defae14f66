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
use station::Urgency;

pub const LEASE: Duration = Duration::from_secs(1);
/// A claim that waits is woken when its turn comes. It also wakes this often, to renew itself.
const NAP: futex::Timespec = futex::Timespec {
    tv_sec: 0,
    tv_nsec: 250_000_000,
};
/// Claims beyond this many still wait their turn, but nobody waits for them.
const SLOTS: usize = 1024;
/// The slowest areas go first, so that the last to finish are short and keep every core busy. A head
/// start of so many times their summary's time, unlike a fixed order, can't starve the quick ones.
const HEAD_START: u32 = 4;
const LONGEST_HEAD_START: Duration = Duration::from_mins(1);

#[derive(Clone, Copy)]
pub struct Board {
    /// None if it can't be used.
    slots: &'static [Slot],
    rush: Option<Rush>,
    pub cores: usize,
    lease: Duration,
}

/// A rush begins when work that is more urgent than an outlook has to wait, and lasts until all such work that it met is done.
#[derive(Clone, Copy)]
struct Rush {
    /// When such work last had to wait.
    crowded: &'static AtomicU64,
    /// When some that was there then was last seen.
    seen: &'static AtomicU64,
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
    /// How much longer it expects to need a core, in microseconds.
    work: AtomicU64,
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
    /// One on which every claim has its turn at once.
    pub const NONE: Self = Self {
        slots: &[],
        rush: None,
        cores: 1,
        lease: LEASE,
    };

    /// The board of this user's areas that may run on the same cores as this one.
    pub fn of_this_machine() -> Self {
        static BOARD: LazyLock<Board> = LazyLock::new(|| {
            let cores = rustix::thread::sched_getaffinity(None).unwrap_or_default();
            let mut name = DefaultHasher::new();
            (rustix::process::geteuid().as_raw(), cores).hash(&mut name);
            let path = format!("/dev/shm/flexgate-turns-5-{:x}", name.finish());
            Board::open(Path::new(&path), cores.count() as usize)
        });
        *BOARD
    }

    #[cfg(test)]
    pub fn in_folder(folder: &tempfile::TempDir, cores: usize) -> Self {
        Self::open(&folder.path().join("board"), cores)
    }

    /// Its claims don't lapse, however slowly a test runs.
    #[cfg(test)]
    pub fn patient(self) -> Self {
        let lease = Duration::from_hours(1);
        Self { lease, ..self }
    }

    fn open(path: &Path, cores: usize) -> Self {
        let slots = open_own(path).and_then(|file| crate::os::share_slots(&file, SLOTS));
        let slots = slots.inspect_err(|error| {
            tracing::info!(%error, "areas can't take turns through {}", path.display());
        });
        let (first, slots) = slots.unwrap_or_default().split_first().unzip();
        Self {
            slots: slots.unwrap_or_default(),
            rush: first.map(|it| Rush {
                crowded: &it.renewed,
                seen: &it.work,
            }),
            cores: cores.max(1),
            lease: LEASE,
        }
    }

    /// Takes a place in the queue for an area whose summary `takes` so long. Others see it from its
    /// first [`Claim::renew`].
    pub fn claim(self, takes: Duration) -> Claim {
        let head_start = (HEAD_START * takes).min(LONGEST_HEAD_START);
        Claim::new(self, microseconds(SystemTime::now() - head_start))
    }

    /// How long all claims would keep all cores busy, if the board can be used.
    pub fn backlog(self) -> Option<Duration> {
        (!self.slots.is_empty()).then(|| self.time_for(self.live(now())))
    }

    /// How long ago the last [`Rush`] ended.
    pub fn lull(self) -> Duration {
        self.lull_at(now())
    }

    fn lull_at(self, now: u64) -> Duration {
        let marks = self.rush.iter().flat_map(|it| [it.crowded, it.seen]);
        let since = marks.map(|it| now.abs_diff(it.load(SeqCst))).min();
        since.map_or(Duration::MAX, Duration::from_micros)
    }

    /// How long a claim needs a core, in the mean.
    pub fn mean_work(self) -> Duration {
        let claims = Vec::from_iter(self.live(now()));
        let count = claims.len().max(1) as u32;
        self.time_for(claims.into_iter()) * self.cores as u32 / count
    }

    fn time_for(self, slots: impl Iterator<Item = &'static Slot>) -> Duration {
        let work = slots.fold(0, |sum, it| it.work.load(SeqCst).saturating_add(sum));
        Duration::from_micros(work / self.cores as u64)
    }

    /// A claim also lapses when the clock is set back.
    fn is_live(self, renewed: u64, now: u64) -> bool {
        now.abs_diff(renewed) < self.lease.as_micros() as u64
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
            .filter(move |slot| self.is_live(slot.renewed.load(SeqCst), now))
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
pub(crate) fn open_own(path: &Path) -> io::Result<File> {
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
    pub board: Board,
    /// How much longer it expects to need a core.
    pub work: Duration,
    made: u64,
    /// When it was first renewed.
    came: Option<u64>,
    /// Its slot, and the time that it wrote there. If that has changed, the slot is another's.
    posted: Option<(&'static Slot, u64)>,
}

impl Claim {
    fn new(board: Board, made: u64) -> Self {
        let posted = None;
        Self {
            board,
            work: Duration::ZERO,
            made,
            came: None,
            posted,
        }
    }

    /// Another claim, this many places behind.
    pub fn behind(&self, places: usize) -> Self {
        Self::new(self.board, self.made + places as u64)
    }

    /// About how long it must wait for the claims of this urgency that rank before it.
    pub fn queue(&self, urgency: Urgency) -> Duration {
        let ranks = self.rank(urgency) - self.made..self.rank(urgency);
        let is_ahead = |slot: &&Slot| ranks.contains(&slot.rank.load(SeqCst));
        let ahead: Vec<_> = self.board.live(now()).filter(is_ahead).collect();
        match ahead.len() < self.board.cores {
            true => Duration::ZERO,
            false => self.board.time_for(ahead.into_iter()),
        }
    }

    fn rank(&self, urgency: Urgency) -> u64 {
        (urgency as u64) << 56 | self.made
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

    /// Leaves the board until its next renewal, which takes up the same place.
    pub fn withdraw(&mut self) {
        if let Some((slot, renewed)) = self.own() {
            slot.renewed
                .compare_exchange(renewed, 0, SeqCst, SeqCst)
                .ok();
            self.board.admit(now());
        }
        self.posted = None;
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
        let free = slots.filter(|(_, renewed)| !self.board.is_live(*renewed, now));
        let slot = self.own().into_iter().chain(free).find(take).map(|it| it.0);
        self.posted = slot.map(|slot| (slot, now));
        let rank = self.rank(urgency);
        if let Some(slot) = slot {
            slot.rank.store(rank, SeqCst);
            slot.process.store(std::process::id(), SeqCst);
            slot.is_asleep.store(0, SeqCst);
            slot.work.store(self.work.as_micros() as u64, SeqCst);
        }
        let (has_turn, came) = (rank <= self.board.admit(now), *self.came.get_or_insert(now));
        if let Some(rush) = self.board.rush.filter(|_| urgency < Urgency::Outlook) {
            if !has_turn {
                rush.crowded.store(now, SeqCst);
            } else if (came..=now).contains(&rush.crowded.load(SeqCst)) {
                rush.seen.store(now, SeqCst);
            }
        }
        if has_turn {
            return true;
        }
        // It looks once more after it counts as asleep, so that no turn comes unnoticed in between.
        slot.inspect(|slot| slot.is_asleep.store(1, SeqCst));
        rank <= self.board.admit(now)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.withdraw();
    }
}
