//! Clears the folder of an area that has moved away. Only what the move took along is deleted.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;

use crate::folders::{CONFIG, read_config};
use crate::parcel::inside;

/// Whatever else a person has put in it stays. It blocks.
pub fn clear(area: &Path) -> Result<()> {
    let config = read_config(area)?;
    let store = (config.archive_store.iter()).flat_map(|it| &it.folder);
    let mut spared = Vec::from_iter(store.map(|it| area.join(it)));
    spared.push(config.folder.join(documents::KEPT).join("replaced"));
    let keys = &config.registry.identity.0;
    let folders = [&config.folder, &config.state, keys].into_iter();
    let folders = folders.chain(&config.outputs).chain(&config.archive);
    let mut own = Vec::from_iter(folders.cloned());
    own.extend(config.named_files().map(|it| area.join(it)));
    own.push(config.folder.join(documents::KEPT));
    own.push(area.join(station::Standby::SOCKET));
    // The config goes last, so that a try which is cut short is made again.
    spared.push(area.join(CONFIG));
    for path in own.iter().filter(|it| inside(area, it).is_some()) {
        // Keys or inputs may lie beside the config, and then its other folders are not theirs.
        let is_top = path.components().eq(area.components());
        remove(path, &spared, if is_top { 1 } else { usize::MAX });
    }
    fs::remove_file(area.join(CONFIG))?;
    remove_empty(area);
    Ok(())
}

fn entries(folder: &Path) -> impl Iterator<Item = fs::DirEntry> {
    folder.read_dir().into_iter().flatten().flatten()
}

fn remove(path: &Path, spared: &[PathBuf], depth: usize) {
    let is_unreadable = path.extension().and_then(|it| it.to_str());
    let is_unreadable = is_unreadable.is_some_and(|it| it.starts_with("unreadable-"));
    if is_unreadable || spared.iter().any(|it| it == path) {
        return;
    }
    match (path.symlink_metadata().is_ok_and(|it| it.is_dir()), depth) {
        (false, _) => drop(fs::remove_file(path)),
        (true, 0) => {}
        (true, _) => entries(path).for_each(|it| remove(&it.path(), spared, depth - 1)),
    }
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
        "archive/pages/a",
        "s3-keys",
    ];
    let others = [
        "archive.old/cycle-1.proof",
        "archive/cycle-2.proof.unreadable-5",
        "input/kept/replaced/outages.csv",
        "store/proof",
    ];
    for spared in [&others[..], &[]] {
        let top = tempfile::tempdir().unwrap();
        let area = top.path().join("a.1");
        for file in own.iter().chain(spared).map(|it| area.join(it)) {
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, "").unwrap();
        }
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
