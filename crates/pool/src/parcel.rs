//! An area's folder on its way to another machine, or out of use. Every call blocks.

use std::fs::{self, File};
use std::path::{Component, Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use grid::AreaFiles;

use crate::folders::{CONFIG, read_config};
use crate::settings::OWN;

/// Where a folder goes once its area has moved away, and for how long.
pub const LEFT: &str = ".left";
const LEFT_FOR: Duration = Duration::from_hours(7 * 24);
pub const RETIRED: &str = ".retired";
/// No output is for a time that is further ahead.
const ROWS_LAST: Duration = Duration::from_hours(24);
/// Where a new area waits while it is sent, so that nothing more is put in it.
const OUTGOING: &str = "outgoing";
const INCOMING: &str = "incoming";
/// A new area with more than this starts where it is.
const MOST_BYTES: u64 = 512 << 20;

/// The part of `path` within `folder`, if it doesn't lead out.
pub(crate) fn inside<'a>(folder: &Path, path: &'a Path) -> Option<&'a Path> {
    let is_plain = |it: &&Path| it.components().all(|it| it != Component::ParentDir);
    path.strip_prefix(folder).ok().filter(is_plain)
}

/// All that a standby needs: the config, the files that it names and the keys. The active copy brings the rest.
pub fn of_standby(area: &Path) -> Result<Vec<u8>> {
    let config = read_config(area)?;
    let keys = &config.registry.identity.0;
    let place = inside(area, keys);
    let place = place.context("its keys must be in its own folder, to go to another machine")?;
    let mut parcel = tar::Builder::new(Vec::new());
    if place.components().any(|it| it != Component::CurDir) {
        parcel.append_dir(place, keys)?;
    }
    for file in keys.read_dir()? {
        let file = file?;
        if file.path().is_file() {
            parcel.append_path_with_name(file.path(), place.join(file.file_name()))?;
        }
    }
    for file in config.named_files().map(|it| area.join(it)) {
        if let Some(place) = inside(area, &file) {
            let packed = parcel.append_path_with_name(&file, place);
            packed.with_context(|| file.display().to_string())?;
        }
    }
    parcel.append_path_with_name(area.join(CONFIG), CONFIG)?;
    Ok(parcel.into_inner()?)
}

/// Every file and folder in a folder.
fn contents(folder: &Path) -> Result<Vec<(PathBuf, fs::Metadata)>> {
    let mut all = Vec::new();
    for entry in folder.read_dir()? {
        let (path, metadata) = entry.and_then(|it| Ok((it.path(), it.metadata()?)))?;
        if metadata.is_dir() {
            all.extend(contents(&path)?);
        }
        all.push((path, metadata));
    }
    Ok(all)
}

/// If the area has never run, and can start on any machine: when its folder last changed.
pub fn unborn_since(area: &Path) -> Option<SystemTime> {
    use std::os::unix::fs::MetadataExt;
    let config = read_config(area).ok()?;
    let has_run = config.state.exists() || config.folder.join(documents::KEPT).exists();
    if has_run || config.standby.is_some() || area.is_symlink() {
        return None;
    }
    let files = contents(area).ok()?;
    let is_plain = files.iter().all(|it| it.1.is_file() || it.1.is_dir());
    let is_small = files.iter().map(|it| it.1.len()).sum::<u64>() <= MOST_BYTES;
    let settings = fs::read(config.folder.join(AreaFiles::SETTINGS)).ok()?;
    let network = config.folder.join(AreaFiles::network_file(&settings).ok()?);
    let paths = [&config.folder, &config.registry.identity.0, &network];
    let is_whole = paths.iter().all(|it| inside(area, it).is_some());
    let changed = files.iter().map(|it| it.1.ctime()).max()?;
    (is_plain && is_small && is_whole)
        .then(|| SystemTime::UNIX_EPOCH + Duration::from_secs(changed.unsigned_abs()))
}

/// A mistake is better mended where the folder was put.
pub fn is_sound(area: &Path) -> bool {
    read_config(area).is_ok_and(|config| {
        let holder = config.registry.identity.holder();
        holder.is_ok_and(|it| area.ends_with(it.identity.name))
            && station::inputs::read_area(&config.folder).is_ok()
    })
}

/// Takes a new area out of sight, and packs all of it.
pub fn send_off(top: &Path, area: &str) -> Result<Vec<u8>> {
    let waiting = top.join(OWN).join(OUTGOING).join(area);
    rename(&top.join(area), &waiting)?;
    let mut parcel = tar::Builder::new(Vec::new());
    parcel.append_dir_all(".", waiting)?;
    Ok(parcel.into_inner()?)
}

/// Ends [`send_off`]. If the parcel arrived unbeknown, one of the two folders becomes a standby or leaves.
pub fn settle(top: &Path, area: &str, has_arrived: bool) -> Result<()> {
    let waiting = top.join(OWN).join(OUTGOING).join(area);
    match has_arrived || top.join(area).exists() {
        _ if !waiting.exists() => Ok(()),
        true => put_away(&waiting, top, LEFT, area),
        false => rename(&waiting, &top.join(area)),
    }
}

/// Brings back what the last process was sending.
pub fn recall(top: &Path) -> Result<()> {
    let waiting = top.join(OWN).join(OUTGOING).read_dir();
    let mut areas = waiting.into_iter().flatten().flatten();
    areas.try_for_each(|it| settle(top, &it.file_name().to_string_lossy(), false))
}

/// The folder appears whole and synced, or not at all. It never replaces one.
pub fn unpack(top: &Path, area: &str, parcel: &[u8]) -> Result<()> {
    let (draft, place) = (top.join(OWN).join(INCOMING).join(area), top.join(area));
    ensure!(!place.exists(), "it has a folder {area} already");
    fs::remove_dir_all(&draft).ok();
    tar::Archive::new(parcel).unpack(&draft)?;
    let config = read_config(&draft)?;
    fs::create_dir_all(config.folder)?;
    // With this, it no longer counts as new, and so is not sent on.
    fs::create_dir_all(config.state)?;
    let paths = contents(&draft)?.into_iter().map(|it| it.0);
    (paths.chain([draft.clone()])).try_for_each(|it| File::open(it)?.sync_all())?;
    rename(&draft, &place)
}

/// Moves a folder to [`LEFT`] or [`RETIRED`], under a name with the time.
pub fn put_away(folder: &Path, top: &Path, shelf: &str, area: &str) -> Result<()> {
    let now = jiff::Timestamp::now().as_millisecond();
    rename(folder, &top.join(shelf).join(format!("{area}.{now}")))
}

/// The folders that have been put there, each with its age.
fn shelved(top: &Path, shelf: &str) -> impl Iterator<Item = (Duration, PathBuf)> {
    let with_age = |path: PathBuf| {
        let time = Duration::from_millis(path.extension()?.to_str()?.parse().ok()?);
        let age = (SystemTime::UNIX_EPOCH + time).elapsed();
        Some((age.unwrap_or_default(), path))
    };
    let folders = top.join(shelf).read_dir().into_iter().flatten().flatten();
    folders.map(|it| it.path()).filter_map(with_age)
}

/// A retired area's folder, while someone may still have rows from it.
pub fn just_retired(top: &Path, area: &str) -> Option<PathBuf> {
    let own = shelved(top, RETIRED).filter(|it| it.1.file_stem() == Some(area.as_ref()));
    own.min().filter(|it| it.0 < ROWS_LAST).map(|it| it.1)
}

pub fn prune(top: &Path) {
    for (_, folder) in shelved(top, LEFT).filter(|it| it.0 > LEFT_FOR) {
        crate::left::clear(&folder).ok();
    }
}

fn rename(from: &Path, to: &Path) -> Result<()> {
    let rename = || {
        let shelf = to.parent().context("it has no folder")?;
        fs::create_dir_all(shelf)?;
        fs::rename(from, to)?;
        anyhow::Ok(File::open(shelf)?.sync_all()?)
    };
    rename().with_context(|| format!("can't move {} to {}", from.display(), to.display()))
}
