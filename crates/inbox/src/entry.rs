//! One name in a folder: what it holds, and whether that is whole.

use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use crate::arrival::Gap;
use crate::bell::has_writer;
use crate::cut::{self, Cut};
use crate::tether::Tether;
use crate::writes::Writes;
use crate::{Arrival, Content, File, Reader, Way};

/// How long a file that was written in place must stand, if it looks whole.
pub const STANDING: Duration = Duration::from_millis(100);
/// How long a writer gets to finish a file, or to replace one that it has removed.
pub const FINISHING: Duration = Duration::from_secs(2);

/// Tells a file from another that has since been given its inode.
pub type Identity = (u64, Option<SystemTime>);

pub fn identity(file: &Metadata) -> Identity {
    (file.ino(), file.created().ok())
}

/// Its [`identity`] as text.
pub fn label(file: &Metadata) -> String {
    let (inode, made) = identity(file);
    let made = made.and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    format!("{inode}-{}", made.unwrap_or_default().as_nanos())
}

/// Tells whether a file has changed, without reading it.
type Stamp = (Identity, u64, SystemTime);

fn stamp(file: &Metadata) -> Stamp {
    (identity(file), file.size(), changed(file))
}

/// A sender can set any time of modification, but not the time at which the file last changed here.
pub fn changed(file: &Metadata) -> SystemTime {
    UNIX_EPOCH + Duration::new(file.ctime().max(0) as u64, file.ctime_nsec() as u32)
}

/// Tells a file from any other, and from itself once it is written again. To rename it changes nothing.
pub type Likeness = (Identity, u64, Option<SystemTime>);

/// `None` if there is no such file. A link is not followed.
pub fn likeness(path: &Path) -> Option<Likeness> {
    let file = path.symlink_metadata().ok()?;
    Some((identity(&file), file.size(), file.modified().ok()))
}

#[derive(Default)]
pub struct Entry {
    /// What last happened to it, if anything has been seen.
    pub arrival: Option<Arrival>,
    /// What the last look found there.
    pub likeness: Option<Likeness>,
    /// The last version that was not waited for.
    pub taken: Option<Version>,
    /// A later one: its stamp, when that was first seen, and when the first such was.
    unfinished: Option<(Stamp, Instant, Instant)>,
    /// A file that its writer kept open for longer than one does that has just renamed it in.
    held: Option<Identity>,
    /// When it went missing, if this process saw that.
    pub removed_at: Option<Instant>,
    /// Whether something since has suggested an accident.
    pub is_accident: bool,
}

pub struct Version {
    stamp: Stamp,
    pub file: File,
    pub cut: Option<Cut>,
    modified: SystemTime,
}

impl Version {
    pub fn identity(&self) -> Identity {
        self.stamp.0
    }

    /// When it was last written, or renamed.
    pub fn changed(&self) -> SystemTime {
        self.stamp.2
    }
}

impl Entry {
    pub fn is_unsettled(&self) -> bool {
        self.unfinished.is_some()
    }

    /// For a file that can't be read.
    pub fn fail(&mut self, path: &Path, gap: Gap) {
        let dates = |it: Metadata| Some((it.modified().ok()?, changed(&it)));
        let dates = path.symlink_metadata().ok().and_then(dates);
        let arrival = dates.map(|(stamp, placed)| {
            let is_known = |it: &Arrival| (it.content, it.placed) == (Content::Unreadable, placed);
            (self.arrival.filter(is_known))
                .unwrap_or_else(|| gap.arrival(Content::Unreadable, stamp, placed))
        });
        *self = Self {
            arrival,
            likeness: likeness(path),
            ..Self::default()
        };
    }

    /// For one that the inbox has itself put at `path`, or removed.
    pub fn written(path: &Path, placed: Option<(&File, Likeness)>, mut arrival: Arrival) -> Self {
        let metadata = path.metadata().ok();
        let own = placed.filter(|it| likeness(path) == Some(it.1));
        let taken = own.zip(metadata).map(|((file, likeness), metadata)| {
            arrival.stamp = likeness.2.unwrap_or(file.delivered);
            arrival.placed = changed(&metadata);
            Version {
                stamp: stamp(&metadata),
                file: file.clone(),
                cut: None,
                modified: arrival.stamp,
            }
        });
        Self {
            arrival: Some(arrival),
            taken,
            ..Self::default()
        }
    }

    /// The newest version that its writer has had time to finish, or `None` if there is no such file.
    pub fn read(
        &mut self,
        reader: &impl Reader,
        tether @ Tether { folder, name, .. }: Tether,
        in_force: Option<&File>,
        saved_at: Option<SystemTime>,
        gap: Gap,
        writes: &Writes,
    ) -> Result<Option<&Version>, String> {
        let path = &folder.join(name);
        self.likeness = likeness(path);
        let failed = |error: io::Error| format!("{name}: {error}");
        let metadata = match path.symlink_metadata() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.unfinished = None;
                return Ok(None);
            }
            Ok(link) if link.is_symlink() => (path.metadata())
                .map_err(|error| format!("{name}: its link can't be followed: {error}"))?,
            other => other.map_err(failed)?,
        };
        // To open a pipe is to wait for its writer.
        if !metadata.is_file() {
            return Err(format!("{name}: it is not a plain file"));
        }
        let is_plain_child =
            !name.contains('/') && self.likeness.is_some_and(|it| it.0 == identity(&metadata));
        // Stamping before reading means that a write in between is seen by the next look.
        let (stamp, now) = (stamp(&metadata), Instant::now());
        (self.removed_at, self.is_accident) = (None, false);
        if self.taken.as_ref().is_some_and(|it| it.stamp == stamp) {
            return Ok(self.taken.as_ref());
        }
        let bytes = match grid::read_file(path) {
            Err(_) if !path.try_exists().map_err(failed)? && !path.is_symlink() => return Ok(None),
            read => read.map_err(|error| error.to_string())?,
        };
        let modified = metadata.modified().map_err(failed)?;
        let mut arrival = gap.arrival(Content::of(&bytes), modified, stamp.2);
        if gap.has_pause() {
            let went_before = |it: &Version| {
                tether
                    .went_at(it.stamp.0)
                    .is_some_and(|went| went + STANDING < stamp.0.1.unwrap_or(stamp.2))
            };
            arrival.replaced = tether.replaced_at(stamp.2);
            // Even a short pause counts, if something else replaced the last one.
            arrival.follows_gap |= self.taken.as_ref().is_some_and(went_before);
        }
        let mut file = File::new(bytes.into(), modified.min(stamp.2).min(SystemTime::now()));
        let unfinished = self.unfinished.take();
        // A start can't tell a new link or owner from a seal, on a file that was edited while it was in force.
        let was_edited = |(made, it): (SystemTime, &File)| {
            made + STANDING < modified && (made..=modified + 2 * FINISHING).contains(&it.delivered)
        };
        // To rename a file in gives its folder the same date.
        let is_after_folder = || folder.metadata().is_ok_and(|it| changed(&it) < stamp.2);
        let is_unsure = gap.since.is_none()
            && stamp.0.1.zip(in_force).is_some_and(was_edited)
            && (metadata.nlink() > 1 || is_after_folder());
        let same = self.taken.as_mut().filter(|it| it.stamp.0 == stamp.0);
        // To rename a file, or to set its date, is to say that it is finished.
        let is_sealed = modified != stamp.2 && !is_unsure;
        if let Some(touched) = same.filter(|it| it.file.bytes == file.bytes) {
            touched.stamp = stamp;
            // A new link, owner or mode is not its sender's doing.
            if std::mem::replace(&mut touched.modified, modified) != modified {
                (touched.file, self.arrival) = (file, Some(arrival));
                touched.cut.take_if(|_| is_sealed);
            }
            return Ok(self.taken.as_ref());
        }
        match (
            arrival.between,
            in_force.filter(|it| it.bytes == file.bytes),
        ) {
            (Some([came, _]), _) if arrival.way == Way::Watched => file.delivered = came,
            (_, Some(known)) if known.delivered <= SystemTime::now() => {
                file.delivered = file.delivered.max(known.delivered);
            }
            _ => {}
        }
        let last = (unfinished.map(|it| it.0)).filter(|it| *it != stamp);
        let is_rewritten = match last.or(self.taken.as_ref().map(|it| it.stamp)) {
            Some(last) => last.0 == stamp.0 && last != stamp,
            // After a restart: it was there already when the one in force was written, or saved.
            None => (stamp.0.1.zip(in_force)).is_some_and(|(made, it)| {
                (made..=modified).contains(&it.delivered) || Some(made) < saved_at
            }),
        };
        let own = in_force.map(|it| it.bytes.clone());
        let may_be_cut = !is_sealed && own.as_ref() != Some(&file.bytes);
        let before = reader.replaced(name).or(own).filter(|_| may_be_cut);
        let cut = before.and_then(|it| cut::find(reader, name, &file.bytes, &it));
        // A writer may have finished since the file was read.
        let has_grown = || path.metadata().is_ok_and(|it| it.size() != stamp.1);
        let (since, first) = match unfinished {
            Some((seen, since, first)) => (if seen == stamp { since } else { now }, first),
            None => (now, now),
        };
        let is_open = cut.is_some() && (has_writer(path) || has_grown());
        if is_open && now - first >= STANDING {
            self.held = Some(stamp.0);
        }
        let is_in_place = || self.held == Some(stamp.0) || is_plain_child && is_after_folder();
        let was_written = is_rewritten || is_open || writes.last(name).is_some();
        let cut = cut.filter(|_| was_written || is_in_place());
        let is_unended =
            (self.taken.as_ref()).is_some_and(|it| cut::is_unended(&file.bytes, &it.file.bytes));
        let is_moving = is_rewritten && (is_unended || now - since < STANDING);
        // The one in force stands in for a list that was removed a moment ago.
        if let Some(file) = in_force.filter(|_| is_open && !is_rewritten && self.taken.is_none()) {
            self.taken = Some(Version {
                stamp: ((0, None), 0, UNIX_EPOCH),
                file: file.clone(),
                modified,
                cut: None,
            });
        }
        if (cut.is_some() || is_moving) && now - first < FINISHING && self.taken.is_some() {
            self.unfinished = Some((stamp, since, first));
            // It stays known as one that is written in place.
            if let Some(taken) = self.taken.as_mut().filter(|_| is_rewritten) {
                taken.stamp.0 = stamp.0;
            }
        } else {
            self.taken = Some(Version {
                stamp,
                file,
                modified,
                cut,
            });
            self.arrival = Some(arrival);
        }
        Ok(self.taken.as_ref())
    }
}
