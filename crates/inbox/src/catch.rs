//! Keeps hold of each file that is renamed in, since the next may replace it before a look has read it.

use std::fs::{self, Metadata};
use std::io::Read;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use crate::arrival::Gap;
use crate::entry::{Entry, Identity, changed, identity};
use crate::{Arrival, Content, File};

/// Any more count as missed.
pub const MOST_HELD: usize = 64;

/// What has come under one name, the oldest first.
pub struct Catch {
    files: Vec<Caught>,
    /// How many of them had come before the present read began.
    earlier: usize,
    /// Whether a file was made, written or removed under the name too.
    pub has_others: bool,
    /// Whether the name has no file, for all that has been heard.
    pub is_vacant: bool,
}

struct Caught {
    identity: Option<Identity>,
    open: Option<(fs::File, Metadata)>,
    /// For how many renames it was what had the name. All but one were those of files that it replaced.
    renames: u32,
    turn: u64,
}

/// A file that was replaced before a look had read it.
pub struct Overtaken {
    pub file: File,
    pub arrival: Arrival,
    /// As [`crate::writes::Writes::turn`].
    pub turn: u64,
}

/// It never waits, whatever kind of file that is.
pub fn open(path: &Path) -> std::io::Result<fs::File> {
    let flags = libc::O_NONBLOCK | libc::O_NOCTTY;
    (fs::File::options().read(true).custom_flags(flags)).open(path)
}

impl Caught {
    fn read(self, gap: Gap) -> Option<(File, Arrival)> {
        let ((mut file, caught), mut bytes) = (self.open?, Vec::new());
        file.read_to_end(&mut bytes).ok()?;
        let (modified, placed) = (caught.modified().ok()?, changed(&caught));
        let arrival = gap.arrival(Content::of(&bytes), modified, placed);
        let is_untouched = file.metadata().ok()?.modified().ok()? == modified;
        is_untouched.then(|| (File::new(bytes.into(), placed), arrival))
    }
}

impl Catch {
    /// Others may have come before it began.
    pub fn partial() -> Self {
        Self {
            files: Vec::new(),
            earlier: 0,
            has_others: true,
            is_vacant: true,
        }
    }

    /// Call as soon as a file has been renamed to `path`. It may have been opened while it was `staged`.
    pub fn add(&mut self, path: &Path, staged: Option<fs::File>, turn: u64) {
        let file = staged.map_or_else(|| open(path), Ok);
        let open = file.and_then(|it| it.metadata().map(|metadata| (it, metadata)));
        let identity = open.as_ref().ok().map(|it| identity(&it.1));
        let is_full = self.files.len() == MOST_HELD;
        let last = self.files.pop_if(|it| is_full || it.identity == identity);
        self.files.push(Caught {
            identity,
            open: open
                .ok()
                .filter(|it| it.1.is_file() && it.1.len() <= grid::limits::FILE_BYTES as u64),
            renames: last.map_or(0, |it| it.renames) + 1,
            turn,
        });
    }

    /// Notes that the last rename stood for several.
    pub fn miss_one(&mut self) {
        self.files
            .last_mut()
            .into_iter()
            .for_each(|it| it.renames += 1);
    }

    /// Lets go of the file that the inbox has itself put there. Returns whether it replaced any, which are not read.
    pub fn skip_to(&mut self, own: Identity) -> bool {
        let place = self.files.iter().rposition(|it| it.identity == Some(own));
        self.earlier = 0;
        let skipped = self.files.drain(..place.map_or(0, |it| it + 1));
        skipped.map(|it| it.renames).sum::<u32>() > 1
    }

    pub fn begin_read(&mut self) {
        self.earlier = self.files.len();
    }

    /// The files that came between the `last` and the one that the entry has now. Each arrival says
    /// whether one before it was missed.
    pub fn overtaken(
        &mut self,
        entry: &mut Entry,
        last: Option<Arrival>,
        gap: Gap,
    ) -> Vec<Overtaken> {
        let read = entry.taken.as_ref().map(|it| it.identity());
        let place = (self.files.iter()).rposition(|it| read.is_some() && it.identity == read);
        let count = place.map_or(self.earlier, |it| it + 1);
        let mut files = Vec::from_iter(self.files.drain(..count));
        // If another has followed the one that was read, the bytes may be that one's.
        let own = files.pop_if(|_| place.is_some() && self.files.is_empty());
        let is_queue = !std::mem::take(&mut self.has_others) && own.is_some() && count > 1;
        self.earlier = 0;

        let (mut overtaken, mut has_missed) = (Vec::new(), false);
        for caught in files {
            has_missed |= caught.renames > 1;
            let turn = caught.turn;
            let Some((file, mut arrival)) = caught.read(gap) else {
                has_missed = true;
                continue;
            };
            arrival.follows_loss = std::mem::take(&mut has_missed);
            overtaken.push(Overtaken {
                file,
                arrival,
                turn,
            });
        }
        let Some(arrival) = entry.arrival.as_mut().filter(|it| Some(**it) != last) else {
            return overtaken;
        };
        let same = overtaken.pop_if(|it| it.arrival.content == arrival.content);
        has_missed |=
            own.is_some_and(|it| it.renames > 1) || same.is_some_and(|it| it.arrival.follows_loss);
        arrival.follows_loss = has_missed;
        if is_queue && !has_missed && overtaken.iter().all(|it| !it.arrival.follows_loss) {
            let earlier = overtaken.iter_mut().map(|it| &mut it.arrival);
            earlier
                .chain([arrival])
                .for_each(|it| it.follows_gap = false);
        }
        overtaken
    }
}
