//! Clears the folder of an area that has moved away. Only what the move took along is deleted.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;

use crate::folders::{CONFIG, read_config};
use crate::parcel::inside;

// What an area writes in each of its folders. A star stands for any part of a name. A name that is missing here
// only leaves a file behind.
const INPUT: &str = "kept/* kept/bases/* kept/meter/* .gateway-readings *.ack";
const KEYS: &str = "ca.pem identity.pem first.pem renewer.pem spare-*.pem spare-*.renewer \
    addresses-*.json members-*.json past-*.json points-*.json";
const STATE: &str = "journal journal.behind claims homes proved-periods status.json api-token *.socket *.draft \
    meter/* pages/pages-* proofs/* results/*";
const OUTPUTS: &str =
    "now.csv running.csv setpoints.csv devices.csv schedule.json incarnation *.draft";
const ARCHIVE: &str = "cycle-*.proof stored/* early/pages-*";
const ARCHIVED_PAGES: &str = "pages/pages-*";
const MARK: &str = ".flexgate-owner";

/// Whatever else a person has put in it stays. It blocks.
pub fn clear(area: &Path) -> Result<()> {
    let config = read_config(area)?.with_default_archive();
    let outputs = station::outputs_folder(&config);
    let mut folders = vec![
        (&config.folder, INPUT),
        (&config.registry.identity.0, KEYS),
        (&config.state, STATE),
        (&outputs, OUTPUTS),
    ];
    if let Some(archive) = &config.archive {
        folders.push((archive, ARCHIVE));
        // A proof that was set aside as unreadable has not moved, and needs its pages.
        let is_whole = matching(archive, "*.unreadable-*").next().is_none();
        folders.extend(is_whole.then_some((archive, ARCHIVED_PAGES)));
    }
    let mut own = Vec::from_iter(config.named_files().map(|it| area.join(it)));
    own.push(area.join(station::Standby::SOCKET));
    for (folder, patterns) in folders {
        let patterns = patterns.split(' ').chain([MARK]);
        own.extend(patterns.flat_map(|it| matching(folder, it)));
    }
    for path in own.iter().filter(|it| inside(area, it).is_some()) {
        fs::remove_file(path).ok();
    }
    // The config goes last, so that a try which is cut short is made again.
    fs::remove_file(area.join(CONFIG))?;
    remove_empty(area);
    Ok(())
}

fn entries(folder: &Path) -> impl Iterator<Item = fs::DirEntry> {
    folder.read_dir().into_iter().flatten().flatten()
}

fn matching(folder: &Path, pattern: &str) -> impl Iterator<Item = PathBuf> {
    let (within, pattern) = pattern.rsplit_once('/').unwrap_or(("", pattern));
    let files = Vec::from_iter(entries(&folder.join(within)));
    let files = files.into_iter();
    (files.filter(move |it| fits(&it.file_name().to_string_lossy(), pattern))).map(|it| it.path())
}

fn fits(name: &str, pattern: &str) -> bool {
    let Some((head, rest)) = pattern.split_once('*') else {
        return name == pattern;
    };
    let fits_rest =
        |name: &str| (0..=name.len()).any(|at| name.get(at..).is_some_and(|it| fits(it, rest)));
    name.strip_prefix(head).is_some_and(fits_rest)
}

fn remove_empty(folder: &Path) {
    let folders = entries(folder).filter(|it| it.file_type().is_ok_and(|it| it.is_dir()));
    folders.for_each(|it| remove_empty(&it.path()));
    fs::remove_dir(folder).ok();
}

#[test]
fn only_what_a_move_took_along_is_deleted() {
    let own = [
        "keys/identity.pem",
        "input/kept/outages@1.csv",
        "state/proofs/1",
        "archive/cycle-1.proof",
        "archive/stored/cycle-1.proof",
        "s3-keys",
    ];
    let others = [
        "archive.old/cycle-1.proof",
        "archive/cycle-2.proof.unreadable-5",
        "input/kept/replaced/outages.csv",
        "store/proof",
        "archive/pages/pages-a",
        "archive/old/cycle-1.proof",
        "input/README.txt",
        "keys/earlier/first.pem",
        "state/notes.txt",
    ];
    for spared in [&others[..], &[]] {
        let top = tempfile::tempdir().unwrap();
        let area = top.path().join("a.1");
        for file in own.iter().chain(spared).map(|it| area.join(it)) {
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, "").unwrap();
        }
        fs::create_dir_all(area.join("archive/pages")).unwrap();
        fs::write(area.join("archive/pages/pages-a"), "").unwrap();
        let config = "folder = 'input'\nstate = 'state'\narchive = 'archive'
            [archive_store]\nfolder = 'store'\ncredentials = 's3-keys'
            [registry]\nreplicas = ['localhost:7400']\nidentity = 'keys'";
        fs::write(area.join(CONFIG), config).unwrap();
        clear(&area).unwrap();
        assert!(own.iter().all(|it| !area.join(it).exists()));
        assert!(spared.iter().all(|it| area.join(it).exists()));
        assert_eq!(area.exists(), !spared.is_empty());
    }
}
