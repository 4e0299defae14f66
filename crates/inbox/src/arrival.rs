//! What last happened to each name in a folder, whether or not that is in force. These are only facts:
//! [`crate::Delivery`] says what follows from them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use summary::Digest;

/// The clock that stamps files lags by up to this much.
const TICK: Duration = Duration::from_millis(10);
/// After a longer gap between two looks, as in a pause, the folder was not being watched.
const LONGEST_GAP: Duration = Duration::from_secs(10);
/// Two looks that are no further apart had no pause between them.
const USUAL_GAP: Duration = Duration::from_secs(1);

pub type Arrivals = BTreeMap<String, Arrival>;

/// Its times are by the clock that stamps files.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Arrival {
    pub content: Content,
    pub way: Way,
    /// The date that its sender gave it.
    pub stamp: SystemTime,
    /// When the file system says that it was put there.
    pub placed: SystemTime,
    /// When it came, at the earliest and the latest. `None` if that was before this process looked.
    pub between: Option<[SystemTime; 2]>,
    /// Whether others may have come and gone before it, while the process was down or paused.
    pub follows_gap: bool,
    /// Whether one is known to have, unread. Only a [cumulative](crate::Reader::is_cumulative) name has this.
    #[serde(skip)]
    pub follows_loss: bool,
    /// The file whose place it took even so, if [`crate::Inbox::tether`] shows that.
    pub replaced: Option<Digest>,
    /// Whether it was written after its folder got its [`crate::mark`], and so is no part of a restore.
    pub follows_mark: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Content {
    File(Digest),
    Unreadable,
    /// It was seen to go from a folder that stayed whole.
    Removed,
    /// It has never been there, or it was lost.
    Missing,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Way {
    /// It was sent, or this process saw the folder without it a moment before.
    Watched,
    /// It came while the process was down or paused, or with a whole new folder.
    Found,
    /// [`crate::Inbox::impose`] put it there.
    Imposed,
}

impl Arrival {
    pub const MISSING: Self = Self {
        content: Content::Missing,
        way: Way::Found,
        stamp: UNIX_EPOCH,
        placed: UNIX_EPOCH,
        between: None,
        follows_gap: false,
        follows_loss: false,
        replaced: None,
        follows_mark: false,
    };

    /// One that took no time.
    pub fn at(content: Content, way: Way, time: SystemTime) -> Self {
        Self {
            content,
            way,
            stamp: time,
            placed: time,
            between: Some([time; 2]),
            follows_gap: false,
            follows_loss: false,
            replaced: None,
            follows_mark: false,
        }
    }
}

impl Content {
    pub fn of(bytes: &[u8]) -> Self {
        Self::File(Digest::of(bytes))
    }
}

/// The time since the look before this one began.
#[derive(Clone, Copy)]
pub struct Gap {
    pub since: Option<(SystemTime, Instant)>,
    /// Whether it is the same folder, and was there all along.
    pub is_same_folder: bool,
    /// As [`crate::mark::made_at`].
    pub marked: Option<SystemTime>,
}

impl Gap {
    /// How long it has lasted, and whether the clock that stamps files has run evenly meanwhile.
    fn length(self, now: SystemTime) -> Option<(Duration, bool)> {
        let (since, steady) = self.since.map(|it| (it.0, it.1.elapsed()))?;
        let stamped = now.duration_since(since).ok();
        let is_even = stamped.is_some_and(|it| it.abs_diff(steady) < TICK);
        Some((steady.max(stamped.unwrap_or_default()), is_even))
    }

    /// Whether the process was down or paused in it.
    pub fn has_pause(self) -> bool {
        self.length(SystemTime::now())
            .is_none_or(|it| it.0 >= USUAL_GAP)
    }

    /// For a change that this look is the first to see.
    pub fn arrival(self, content: Content, stamp: SystemTime, placed: SystemTime) -> Arrival {
        let now = SystemTime::now();
        let length = self.length(now);
        let between = length.map(|(length, is_even)| {
            // A link or a folder that is swapped in leaves its files untouched. A removal has only its
            // folder's date, which any later change moves.
            let is_own = (now - length - TICK..=now).contains(&placed)
                && (content != Content::Removed || length < USUAL_GAP);
            match is_even && is_own {
                true => [placed.max(now - length), now.min(placed + TICK)],
                false => [now - length, now],
            }
        });
        let follows_gap = length.is_none_or(|it| it.0 >= LONGEST_GAP);
        Arrival {
            content,
            way: if self.is_same_folder && !follows_gap {
                Way::Watched
            } else {
                Way::Found
            },
            stamp: stamp.max(UNIX_EPOCH),
            placed,
            between,
            follows_gap,
            follows_loss: false,
            replaced: None,
            follows_mark: self.marked.is_some_and(|it| it < stamp),
        }
    }
}
