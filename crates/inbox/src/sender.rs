//! What senders and operators do to a folder. The roles' tests share it, and it panics at any failure.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

/// Waits until whatever comes next is stamped clearly after all that has happened. Gives that time.
pub fn next_moment(folder: &Path) -> SystemTime {
    const MOMENT: Duration = Duration::from_millis(25);
    let (due, probe) = (SystemTime::now() + MOMENT, folder.join("probe"));
    loop {
        std::thread::sleep(MOMENT / 2);
        fs::write(&probe, "1").unwrap();
        let stamp = probe.metadata().unwrap().modified().unwrap();
        if stamp > due {
            return stamp;
        }
    }
}

/// Delivers a file as the manual says. One that was `made` earlier keeps that date.
pub fn rename_in(path: &Path, bytes: &[u8], made: Option<SystemTime>) {
    let draft = path.with_file_name("draft");
    fs::write(&draft, bytes).unwrap();
    if let Some(made) = made {
        fs::File::open(&draft).unwrap().set_modified(made).unwrap();
    }
    fs::rename(draft, path).unwrap();
}

/// Not even root can read a link that leads nowhere.
pub fn make_unreadable(path: &Path) {
    let draft = path.with_file_name("draft");
    std::os::unix::fs::symlink("nowhere", &draft).unwrap();
    fs::rename(draft, path).unwrap();
}

/// The files of some folders, with their dates.
pub struct Backup(Vec<PathBuf>, Vec<(PathBuf, Vec<u8>, SystemTime)>);

fn files(folders: &[PathBuf]) -> Vec<PathBuf> {
    let entries = folders.iter().flat_map(fs::read_dir).flatten().flatten();
    entries
        .map(|it| it.path())
        .filter(|it| !it.is_dir())
        .collect()
}

impl Backup {
    pub fn of(folders: &[PathBuf]) -> Self {
        let read = |path: PathBuf| {
            let (bytes, date) = (
                fs::read(&path).ok()?,
                path.metadata().ok()?.modified().ok()?,
            );
            Some((path, bytes, date))
        };
        Self(
            folders.into(),
            files(folders).into_iter().filter_map(read).collect(),
        )
    }

    pub fn restore(&self, keeps_dates: bool) {
        files(&self.0)
            .iter()
            .for_each(|it| fs::remove_file(it).unwrap());
        for (path, bytes, date) in &self.1 {
            rename_in(path, bytes, keeps_dates.then_some(*date));
        }
    }
}
