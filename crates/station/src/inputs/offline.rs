//! Reads an area's folder for an offline command: plain files, or the documents of an area that has run.

use std::io;
use std::path::Path;
use std::time::{Duration, Instant, UNIX_EPOCH};

use disk::RealDisk;
use documents::{File, Files, Holdings, KEPT};
use grid::{Area, AreaFiles, Error, Problem, Result};

use super::{FORECAST, OUTAGES, SWITCHING, area_files, files_in_force, is_noted, meant_input};

/// How long a standby's first start may take, from moving its plain files to hearing that they count.
const FIRST_START: Duration = Duration::from_secs(10);

/// What is in force, or `None` before the area's first start. Its process may be running.
pub fn read_in_force(folder: &Path) -> Result<Option<Files>> {
    if !folder.join(KEPT).is_dir() {
        return Ok(None);
    }
    let (read, name) = (
        || Holdings::read(&RealDisk::open(folder)?),
        folder.display().to_string(),
    );
    let holdings = read().map_err(|error: io::Error| Error::new(&name, "", error))?;
    let files = holdings.has_begun().then(|| files_in_force(&holdings));
    files
        .transpose()
        .map_err(|cause| Error::new(&name, "", cause))
}

/// Whether a first start has taken in plain files.
fn has_kept_any(folder: &Path) -> bool {
    folder.join(KEPT).is_dir()
        && (RealDisk::open(folder).and_then(|it| Holdings::read(&it)))
            .is_ok_and(|it| it.documents().next().is_some())
}

pub fn read_files(folder: &Path) -> Result<AreaFiles> {
    let began = Instant::now();
    let mut files = loop {
        if let Some(files) = read_in_force(folder)? {
            break files;
        }
        match AreaFiles::read(folder) {
            // Its files are on their way into `kept`, and are in force in neither place.
            Err(_) if has_kept_any(folder) && began.elapsed() < FIRST_START => {
                std::thread::sleep(Duration::from_millis(20));
            }
            plain => return plain,
        }
    };
    add_plain(
        folder,
        &[AreaFiles::SETTINGS, AreaFiles::DEVICES, FORECAST],
        &mut files,
    )?;
    let network = AreaFiles::network_file(&files[AreaFiles::SETTINGS].bytes)?;
    // One in another folder stays there after it has been replaced.
    if !network.contains('/') || !files.contains_key(&network) {
        add_plain(folder, &[&network], &mut files)?;
    }
    area_files(&files)
}

/// Files that are named like inputs. The area passes over one that lies beside its input at the first start,
/// which is given as a warning. Any other would keep it from starting.
pub fn namesakes(folder: &Path) -> Result<Vec<Problem>> {
    let entries = std::fs::read_dir(folder).into_iter().flatten().flatten();
    let mut warnings = Vec::new();
    for other in entries.filter_map(|it| it.file_name().into_string().ok()) {
        let Some(name) = meant_input(&other).filter(|_| !folder.join(KEPT).is_dir()) else {
            continue;
        };
        if is_noted(name) && !folder.join(name).exists() {
            let cause =
                format!("it is missing, and {other} is named like it: rename or remove that");
            return Err(Error::new(name, "", cause));
        }
        let cause = format!(
            "it is not read. If it changes while the area runs, it counts as a refused {name}"
        );
        warnings.push(Problem::new(&other, "", cause));
    }
    Ok(warnings)
}

pub fn read_area(folder: &Path) -> Result<Area> {
    Area::parse(&read_files(folder)?)
}

pub(super) fn read_lists(folder: &Path) -> Result<Files> {
    let mut files = read_in_force(folder)?.unwrap_or_default();
    files.retain(|name, _| [SWITCHING, OUTAGES].contains(&&**name));
    add_plain(folder, &[SWITCHING, OUTAGES], &mut files)?;
    Ok(files)
}

/// A plain file takes the place of the one in force, so that it can be checked before it is delivered.
fn add_plain(folder: &Path, names: &[&str], files: &mut Files) -> Result<()> {
    for name in names.iter().filter(|it| folder.join(it).exists()) {
        let bytes = grid::read_file(&folder.join(name))?;
        files.insert((*name).into(), File::new(bytes.into(), UNIX_EPOCH));
    }
    Ok(())
}
