//! Taking a folder for a drill, without harm to anything that no drill wrote.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use walkdir::WalkDir;

use crate::files;

/// It lists those of the [`NAMES`] that the drill has written, and is locked while that runs.
const MARKER: &str = ".drill";
pub const SUMMARIES: &str = "summaries";
pub const SCHEDULES: &str = "schedules";
pub const STATEMENT: &str = "statement.csv";
/// What a drill may write. The first three come with every cluster.
const NAMES: [&str; 9] = [
    "cluster",
    "history",
    "probes.jsonl",
    SUMMARIES,
    SCHEDULES,
    STATEMENT,
    "final.json",
    "notes.json",
    "report.json",
];
/// What the folder of a process or of the administrator may hold.
const IN_PROCESS: [&str; 13] = [
    "authority",
    "clock",
    "config.toml",
    "console",
    "first-state",
    "input",
    "keys",
    "log",
    "mount",
    "outputs",
    "slow",
    "state",
    "told",
];

/// Empties `root` of an earlier drill, and keeps others out until the returned file is closed.
///
/// If anything else is in the way, it removes nothing.
pub fn claim(root: &Path) -> Result<File> {
    for name in NAMES {
        let path = root.join(name);
        let other = match has_written(root, name) {
            true => find_other(root, name)?,
            false => path.symlink_metadata().is_ok().then_some(path),
        };
        if let Some(other) = other {
            bail!("{} is in the way", other.display());
        }
    }
    files::create_folder(root)?;
    let mut marker = files::append(&root.join(MARKER))?;
    ensure!(
        marker.try_lock().is_ok(),
        "another cluster is running in {}",
        root.display()
    );
    (NAMES.iter()).try_for_each(|name| files::remove(&root.join(name)))?;
    marker.set_len(0)?;
    writeln!(marker, "{}", NAMES[..3].join("\n"))?;
    Ok(marker)
}

/// Call before writing any other of the [`NAMES`].
pub fn note(root: &Path, name: &str) -> Result<()> {
    if !has_written(root, name) {
        let path = root.join(name);
        ensure!(!path.exists(), "{} is in the way", path.display());
        writeln!(files::append(&root.join(MARKER))?, "{name}")?;
    }
    Ok(())
}

/// Whether `root` has a drill's export, and not a user's folder of that name. A drill's files may
/// have been copied without their marker.
pub fn has_export(root: &Path) -> bool {
    root.join(SUMMARIES).exists() && (has_written(root, SUMMARIES) || !root.join(MARKER).exists())
}

/// An earlier release's marker is empty, and stands for every name.
fn has_written(root: &Path, name: &str) -> bool {
    let listed = fs::read_to_string(root.join(MARKER));
    listed.is_ok_and(|it| it.is_empty() || it.lines().any(|line| line == name))
}

/// The first thing under `name` that a drill would not have put there.
fn find_other(root: &Path, name: &str) -> Result<Option<PathBuf>> {
    let path = root.join(name);
    if !path.is_dir() {
        return Ok(None);
    }
    for entry in WalkDir::new(&path).min_depth(1).max_depth(2) {
        let entry = entry.with_context(files::name(&path))?;
        let (own, is_folder) = (entry.file_name().to_string_lossy(), entry.path().is_dir());
        let (stem, ending) = own.rsplit_once('.').unwrap_or_default();
        let is_own = match (name, entry.depth()) {
            ("cluster", 1) => is_folder && is_process(&own),
            ("cluster", _) => IN_PROCESS.contains(&own.trim_end_matches(".new")),
            ("history", 1) => {
                is_process(stem) && ["jsonl", "outputs", "metered", "readings"].contains(&ending)
            }
            (SUMMARIES, 1) => is_folder,
            (SUMMARIES, _) => stem.parse::<u64>().is_ok() && ending == "json",
            (SCHEDULES, 1) => is_folder && own.parse::<u64>().is_ok(),
            (SCHEDULES, _) => {
                scheduler::output_names().any(|it| it == own.trim_end_matches(".new"))
            }
            _ => false,
        };
        if !is_own {
            return Ok(Some(entry.into_path()));
        }
    }
    Ok(None)
}

fn is_process(name: &str) -> bool {
    match name.split_once('-') {
        Some(("registry" | "scheduler" | "store", number)) => number.parse::<u8>().is_ok(),
        Some((role, _)) => role == "area",
        None => ["admin", "drill"].contains(&name),
    }
}

#[test]
fn nothing_is_removed_while_a_users_file_is_in_the_way() {
    let write = |path: PathBuf| {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "").unwrap();
    };
    let own = ["cluster/area-a/state/proofs/1", "history/area-a.jsonl"];
    for (users, noted) in [
        ("summaries/a/1.json", None),
        ("summaries/a/study.txt", Some(SUMMARIES)),
        ("notes.json", None),
        ("history/notes.txt", None),
        ("cluster/admin/backup/log", None),
        ("cluster/mine/log", None),
    ] {
        let folder = tempfile::tempdir().unwrap();
        let root = folder.path();
        drop(claim(root).unwrap());
        noted.iter().for_each(|name| note(root, name).unwrap());
        for name in own.iter().chain([&users]) {
            write(root.join(name));
        }
        assert!(claim(root).unwrap_err().to_string().contains("in the way"));
        assert!(own.iter().chain([&users]).all(|it| root.join(it).exists()));
        assert_eq!(has_export(root), noted.is_some());
    }
    let folder = tempfile::tempdir().unwrap();
    drop(claim(folder.path()).unwrap());
    own.iter().for_each(|name| write(folder.path().join(name)));
    claim(folder.path()).unwrap();
    assert_eq!(files::list(folder.path()), [folder.path().join(MARKER)]);
}
