//! The drill as a sender of numbered documents, through a process's input folder.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::SystemTime;

use anyhow::{Context, Result};
use disk::RealDisk;
use documents::{Holdings, MARKER, Name, Revision};
use grid::{Area, AreaFiles};
use jiff::Timestamp;

use crate::files;

/// Above all that were drawn before, here or by an earlier run.
pub fn next_revision() -> Revision {
    static LAST: AtomicU64 = AtomicU64::new(0);
    LAST.fetch_max(Timestamp::now().as_microsecond() as u64, SeqCst);
    Revision::numbered(LAST.fetch_add(1, SeqCst))
}

/// For what a row of `events.csv` delivers. Machines that play it from one `origin` send one document.
pub fn revision_of_row(origin: Timestamp, row: usize) -> Revision {
    Revision::numbered(origin.as_microsecond() as u64 + row as u64)
}

/// A document that is being written. It counts once it is finished.
pub struct Draft {
    path: PathBuf,
    file: File,
}

impl Draft {
    pub fn begin(folder: &Path, name: &Name) -> Result<Self> {
        let path = folder.join(name.to_string());
        let file = File::create(&path).with_context(files::name(&path))?;
        Ok(Self { path, file })
    }

    pub fn write(&mut self, bytes: &[u8]) -> Result<()> {
        (self.file.write_all(bytes)).with_context(files::name(&self.path))
    }

    /// The document and its marker have the file date `dated`, if there is one.
    pub fn finish(self, is_durable: bool, dated: Option<SystemTime>) -> Result<()> {
        let finish = || {
            let settle = |file: &File| {
                dated.map_or(Ok(()), |it| file.set_modified(it))?;
                if is_durable { file.sync_all() } else { Ok(()) }
            };
            settle(&self.file)?;
            let mut marker = self.path.clone().into_os_string();
            marker.push(MARKER);
            settle(&File::create(marker)?)?;
            match is_durable {
                true => File::open(self.path.with_file_name(""))?.sync_all(),
                false => Ok(()),
            }
        };
        finish().with_context(files::name(&self.path))
    }
}

pub fn send(folder: &Path, name: &Name, bytes: &[u8], is_durable: bool) -> Result<()> {
    let mut draft = Draft::begin(folder, name)?;
    draft.write(bytes)?;
    draft.finish(is_durable, None)
}

/// What a process was last sent under each name, whether or not it has taken that yet.
pub struct Sent {
    waiting: Vec<(Name, Vec<u8>)>,
    kept: Holdings,
}

impl Sent {
    /// The process may be moving documents to `kept`, so that is read last.
    pub fn read(folder: &Path) -> Result<Self> {
        let entries = fs::read_dir(folder).with_context(files::name(folder))?;
        let waiting = entries.flatten().filter_map(|entry| {
            let entry = entry.file_name().into_string().ok()?;
            let document = entry.strip_suffix(MARKER)?;
            Some((
                document.parse().ok()?,
                fs::read(folder.join(document)).ok()?,
            ))
        });
        let mut waiting = Vec::from_iter(waiting);
        if let Ok(plain) = AreaFiles::read(folder) {
            let network = AreaFiles::network_file(&plain.settings)?;
            let plain = [
                (AreaFiles::SETTINGS, Some(plain.settings)),
                (&network, Some(plain.network)),
                (AreaFiles::DEVICES, plain.devices),
                (AreaFiles::PROFILES, Some(plain.profiles)),
            ];
            let first =
                |(file, bytes): (&str, Option<_>)| Some((Name::new(file, Revision::FIRST), bytes?));
            waiting.extend(plain.into_iter().filter_map(first));
        }
        let kept = Holdings::read(&RealDisk::open(folder)?).with_context(files::name(folder))?;
        Ok(Self { waiting, kept })
    }

    pub fn last(&self, file: &str) -> Option<&[u8]> {
        let waiting = self.waiting.iter().map(|it| (&it.0, &*it.1));
        let kept = self.kept.documents().map(|it| (&it.id.name, &*it.bytes));
        let own = waiting.chain(kept).filter(|it| it.0.file == file);
        Some(own.max_by_key(|it| it.0.revision)?.1)
    }

    pub fn area(&self) -> Result<Area> {
        let optional = |file: &str| self.last(file).map(Vec::from);
        let required = |file: &str| optional(file).with_context(|| format!("it has no {file}"));
        let settings = required(AreaFiles::SETTINGS)?;
        Ok(Area::parse(&AreaFiles {
            network: required(&AreaFiles::network_file(&settings)?)?,
            devices: optional(AreaFiles::DEVICES),
            profiles: required(AreaFiles::PROFILES)?,
            settings,
        })?)
    }
}
