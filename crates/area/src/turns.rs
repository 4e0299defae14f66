//! Areas that share a machine take turns on its cores.
//!
//! Left to the kernel, 300 summaries would all advance at once: each would finish last, hold its
//! memory throughout, and evict the others from the caches. So each area posts a claim on a board
//! in shared memory, and computes only while fewer claims than cores rank before its own.
//!
//! There is no lock and no keeper. A claim lapses unless it is renewed, so an area that is paused or
//! killed is soon passed over. A race, or a board that can't be used, only lets more run at once.

use std::fs::File;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

const LEASE: Duration = Duration::from_secs(1);
/// How long a claim waits between looks, at the front of the queue and at the back.
const SHORTEST_WAIT: Duration = Duration::from_millis(2);
const LONGEST_WAIT: Duration = Duration::from_millis(200);
/// A round of turns is taken to last at least this long, and at least this share of the time that
/// a claim has waited. So a queue that moves slowly is seldom looked at.
const SHORTEST_ROUND: Duration = Duration::from_millis(6);
const ROUND_SHARE: f64 = 1.0 / 32.0;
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

#[derive(Clone)]
pub struct Board {
    file: Option<Arc<File>>,
    cores: usize,
}

/// What a slot holds. Times are Unix microseconds.
#[derive(Clone, Copy, PartialEq)]
struct Entry {
    /// The urgency in the top byte, then the time that it counts as made. The lowest goes first.
    rank: u64,
    renewed: u64,
    process: u32,
}

impl Entry {
    const BYTES: usize = 20;
    const FREE: Self = Self {
        rank: 0,
        renewed: 0,
        process: 0,
    };

    fn decode(bytes: &[u8; Self::BYTES]) -> Self {
        let [both @ .., a, b, c, d] = *bytes;
        let both = u128::from_le_bytes(both);
        Self {
            rank: (both >> 64) as u64,
            renewed: both as u64,
            process: u32::from_le_bytes([a, b, c, d]),
        }
    }

    fn encode(self) -> [u8; Self::BYTES] {
        let (both, mut bytes) = (
            u128::from(self.rank) << 64 | u128::from(self.renewed),
            [0; _],
        );
        bytes[..16].copy_from_slice(&both.to_le_bytes());
        bytes[16..].copy_from_slice(&self.process.to_le_bytes());
        bytes
    }

    /// It also lapses when the clock is set back.
    fn is_live(self, now: u64) -> bool {
        now.abs_diff(self.renewed) < LEASE.as_micros() as u64
    }
}

fn microseconds(time: SystemTime) -> u64 {
    let since = time.duration_since(UNIX_EPOCH).unwrap_or_default();
    since.as_micros() as u64
}

/// For whoever stops an area's process: others then pass it at once, not when its claims lapse.
/// It takes up its places again when it next runs.
pub fn pass_over(process: u32) {
    static BOARD: LazyLock<Board> = LazyLock::new(Board::of_this_machine);
    BOARD.pass_over(process);
}

impl Board {
    /// The board of this user's areas that may run on the same cores as this one.
    pub fn of_this_machine() -> Self {
        let cores = rustix::thread::sched_getaffinity(None).unwrap_or_default();
        let mut name = DefaultHasher::new();
        (rustix::process::geteuid().as_raw(), cores).hash(&mut name);
        let path = format!("/dev/shm/flexgate-turns-2-{:x}", name.finish());
        Self::open(Path::new(&path), cores.count() as usize)
    }

    #[cfg(test)]
    pub fn in_folder(folder: &tempfile::TempDir, cores: usize) -> Self {
        Self::open(&folder.path().join("board"), cores)
    }

    fn open(path: &Path, cores: usize) -> Self {
        let file = open_own(path).inspect_err(|error| {
            tracing::info!(%error, "areas can't take turns through {}", path.display());
        });
        Self {
            file: file.ok().map(Arc::new),
            cores: cores.max(1),
        }
    }

    /// Takes a place in the queue, which others see from its first [`Claim::renew`].
    pub fn claim(&self, buses: usize) -> Claim {
        let made = microseconds(SystemTime::now() - HEAD_START_PER_BUS * buses as u32);
        Claim {
            board: self.clone(),
            made,
            slot: made as usize % SLOTS,
            posted: Entry::FREE,
            waiting_since: None,
        }
    }

    fn pass_over(&self, process: u32) {
        let mut slots = [Entry::FREE.encode(); SLOTS];
        self.read(0, &mut slots);
        for slot in (0..SLOTS).filter(|&slot| Entry::decode(&slots[slot]).process == process) {
            self.write(slot, Entry::FREE);
        }
    }

    fn read(&self, slot: usize, entries: &mut [[u8; Entry::BYTES]]) -> Option<usize> {
        let (file, offset) = (self.file.as_ref()?, slot * Entry::BYTES);
        file.read_at(entries.as_flattened_mut(), offset as u64).ok()
    }

    fn write(&self, slot: usize, entry: Entry) -> Option<()> {
        let (file, offset) = (self.file.as_ref()?, slot * Entry::BYTES);
        file.write_all_at(&entry.encode(), offset as u64).ok()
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
    slot: usize,
    posted: Entry,
    waiting_since: Option<Instant>,
}

impl Claim {
    /// Another claim, this many places behind.
    pub fn behind(&self, places: usize) -> Self {
        Self {
            board: self.board.clone(),
            made: self.made + places as u64,
            slot: (self.slot + places) % SLOTS,
            posted: Entry::FREE,
            waiting_since: None,
        }
    }

    /// Whether there are fewer claims than cores.
    pub fn has_spare_core(&self) -> bool {
        let (mut slots, now) = (
            [Entry::FREE.encode(); SLOTS],
            microseconds(SystemTime::now()),
        );
        let is_read = self.board.read(0, &mut slots).is_some();
        let live = slots.iter().filter(|slot| Entry::decode(slot).is_live(now));
        is_read && live.count() < self.board.cores
    }

    /// Blocks until it is this claim's turn.
    pub fn await_turn(&mut self, urgency: Urgency) {
        while let Some(wait) = self.renew(urgency) {
            std::thread::sleep(wait);
        }
    }

    /// Returns how long to wait before asking again, or `None` if it is this claim's turn.
    pub fn renew(&mut self, urgency: Urgency) -> Option<Duration> {
        let since = self.waiting_since.take().unwrap_or_else(Instant::now);
        let rounds = self.rounds_to_wait(urgency, microseconds(SystemTime::now()))?;
        self.waiting_since = Some(since);
        let round = since.elapsed().mul_f64(ROUND_SHARE).max(SHORTEST_ROUND);
        Some((SHORTEST_WAIT + round.mul_f64(rounds)).min(LONGEST_WAIT))
    }

    /// Posts the claim, and counts those that wait before it for each one that runs.
    fn rounds_to_wait(&mut self, urgency: Urgency, now: u64) -> Option<f64> {
        let mut slots = [Entry::FREE.encode(); SLOTS];
        self.board.read(0, &mut slots)?;
        if Entry::decode(&slots[self.slot]) == self.posted {
            slots[self.slot] = Entry::FREE.encode();
        }
        let rank = (urgency as u64) << 56 | self.made;
        let mut nearest_first = (self.slot..SLOTS).chain(0..self.slot);
        if let Some(free) = nearest_first.find(|&slot| !Entry::decode(&slots[slot]).is_live(now)) {
            (self.slot, self.posted) = (
                free,
                Entry {
                    rank,
                    renewed: now,
                    process: std::process::id(),
                },
            );
            self.board.write(free, self.posted)?;
        }
        let entries = slots.iter().map(Entry::decode);
        let ahead = entries.filter(|other| other.is_live(now) && other.rank < rank);
        // A few more than cores, so that no core idles while a turn is handed on.
        let at_once = self.board.cores + self.board.cores / 8;
        let waiting_ahead = ahead.count().checked_sub(at_once)?;
        Some(waiting_ahead as f64 / at_once as f64)
    }

    /// Lets others pass until the next renewal, which resumes the same place.
    pub fn stand_aside(&mut self) {
        let mut slot = [Entry::FREE.encode()];
        self.board.read(self.slot, &mut slot);
        if Entry::decode(&slot[0]) == std::mem::replace(&mut self.posted, Entry::FREE) {
            self.board.write(self.slot, Entry::FREE);
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.stand_aside();
    }
}

#[cfg(test)]
mod tests {
    use Urgency::*;

    use super::*;

    const NOW: u64 = 1_800_000_000_000_000;

    /// Claims on a new board, made one after another. All start out wanting the same slot.
    fn queue<const N: usize>(cores: usize) -> [Claim; N] {
        let folder = tempfile::tempdir().unwrap();
        let board = Board::in_folder(&folder, cores);
        std::array::from_fn(|index| Claim {
            board: board.clone(),
            made: NOW + index as u64,
            slot: SLOTS - 1,
            posted: Entry::FREE,
            waiting_since: None,
        })
    }

    fn runs(claim: &mut Claim, urgency: Urgency) -> bool {
        claim.rounds_to_wait(urgency, NOW).is_none()
    }

    #[test]
    fn as_many_run_as_there_are_cores_and_the_next_follows() {
        let mut claims = queue::<4>(2);
        let running = claims.each_mut().map(|claim| runs(claim, Refinement));
        assert_eq!(running, [true, true, false, false]);
        let [first, _second, mut third, mut fourth] = claims;
        drop(first);
        assert!(runs(&mut third, Refinement) && !runs(&mut fourth, Refinement));
    }

    #[test]
    fn more_urgent_work_takes_the_core_from_earlier_work() {
        let [mut early, mut late] = queue(1);
        assert!(runs(&mut early, Refinement) && runs(&mut late, FirstSummary));
        assert!(!runs(&mut early, Refinement));
        assert!(!runs(&mut late, Speculation) && runs(&mut early, Refinement));
    }

    #[test]
    fn a_stopped_process_is_passed_over_and_then_takes_its_place_again() {
        let [mut early, mut late] = queue(1);
        assert!(runs(&mut early, Refinement) && !runs(&mut late, Refinement));
        early.board.pass_over(std::process::id());
        assert!(runs(&mut late, Refinement));
        assert!(runs(&mut early, Refinement) && !runs(&mut late, Refinement));
    }

    #[test]
    fn a_larger_area_goes_first() {
        let [Claim { ref board, .. }] = queue(1);
        let (mut small, mut large) = (board.claim(30), board.claim(1_000_000));
        assert!(runs(&mut small, Refinement) && runs(&mut large, Refinement));
        assert!(!runs(&mut small, Refinement));
    }

    #[test]
    fn a_paused_area_is_passed_over_and_leaves_its_successor_alone() {
        let [mut paused, mut next, mut last] = queue(1);
        assert!(runs(&mut paused, Refinement));
        let later = NOW + LEASE.as_micros() as u64;
        assert_eq!(next.rounds_to_wait(Refinement, later), None);
        assert_eq!(next.slot, paused.slot);
        drop(paused);
        assert!(last.rounds_to_wait(Refinement, later).is_some());
    }

    #[test]
    fn standing_aside_keeps_the_place() {
        let [mut first, mut second] = queue(1);
        assert!(runs(&mut first, Refinement));
        first.stand_aside();
        assert!(runs(&mut second, Refinement) && runs(&mut first, Refinement));
        assert!(!runs(&mut second, Refinement));
    }

    #[test]
    fn nobody_waits_for_a_clock_that_was_set_back_or_without_a_board() {
        let [mut first, mut second] = queue(1);
        assert!(runs(&mut first, Refinement));
        assert_eq!(second.rounds_to_wait(Refinement, NOW - 3_600_000_000), None);

        let folder = tempfile::tempdir().unwrap();
        let board = Board::open(&folder.path().join("missing/board"), 1);
        let (mut large, mut small) = (board.claim(1_000_000), board.claim(30));
        assert!(runs(&mut large, Refinement) && runs(&mut small, Refinement));
    }
}
