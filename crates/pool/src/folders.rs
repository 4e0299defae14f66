//! Finds the areas in a machine's folder.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use proofs::uploader::ArchiveUploader;
use station::Config;

pub const CONFIG: &str = "config.toml";

/// The config in an area's folder, with paths that lead from here.
pub fn read_config(area: &Path) -> Result<Config> {
    let file = area.join(CONFIG);
    let read = || anyhow::Ok(toml::from_str(&std::fs::read_to_string(&file)?)?);
    let mut config: Config = read().with_context(|| file.display().to_string())?;
    let keys = &mut config.registry.identity.0;
    let paths = [&mut config.folder, &mut config.state, keys].into_iter();
    for path in paths.chain(&mut config.outputs).chain(&mut config.archive) {
        *path = area.join(&*path);
    }
    Ok(config)
}

/// Gives an area's `archive_store` all that its archive has. It blocks.
pub fn empty_into_store(area: &Path) -> Result<()> {
    // An area that could never start has nothing to give.
    let Ok(mut config) = read_config(area) else {
        return Ok(());
    };
    let Ok(holder) = config.registry.identity.holder() else {
        return Ok(());
    };
    for store in config.archive_store.iter_mut() {
        let paths = [
            &mut store.folder,
            &mut store.credentials,
            &mut store.authority,
        ];
        (paths.into_iter().flatten()).for_each(|it| *it = area.join(&*it));
    }
    ArchiveUploader::finish(&holder.identity.name, config.upload_settings())
}

pub fn is_rehearsal(area: &Path) -> Option<bool> {
    Some(read_config(area).ok()?.registry.rehearsal)
}

/// Whether it has the identity of an area whose own folder stands beside it or `is_elsewhere`, as a backup has.
pub fn is_spare(folder: &Path, name: &str, is_elsewhere: impl Fn(&str) -> bool) -> bool {
    let id = || {
        let config = read_config(&folder.join(name)).ok()?;
        Some(config.registry.identity.holder().ok()?.identity.name)
    };
    let has_folder = |id: &str| folder.join(id).join(CONFIG).is_file() || is_elsewhere(id);
    id().is_some_and(|id| id != name && has_folder(&id))
}

/// The folders in `folder` that have a config, in order, but for spare copies.
pub fn areas_in(folder: &Path) -> Result<Vec<String>> {
    let names = areas_but(folder, |_| false, |_| false)?;
    ensure!(
        !names.is_empty(),
        "no folder in {} has a {CONFIG}",
        folder.display()
    );
    Ok(names)
}

pub fn areas_but(
    folder: &Path,
    is_known: impl Fn(&str) -> bool,
    is_elsewhere: impl Fn(&str) -> bool,
) -> Result<Vec<String>> {
    let entries = folder.read_dir();
    let entries = entries.with_context(|| folder.display().to_string())?;
    let names = entries.flatten().map(|it| it.file_name().into_string());
    let is_area = |name: &String| {
        !name.starts_with('.')
            && !is_known(name)
            && folder.join(name).join(CONFIG).is_file()
            && !is_spare(folder, name, &is_elsewhere)
    };
    let mut names = Vec::from_iter(names.flatten().filter(is_area));
    names.sort();
    Ok(names)
}

/// The config files that a path stands for: it is one, or one area's folder, or holds such folders.
pub fn configs_at(path: &Path) -> Result<Vec<PathBuf>> {
    let mut own = [path.into(), path.join(CONFIG)].into_iter();
    if let Some(file) = own.find(|it| it.is_file()) {
        return Ok(vec![file]);
    }
    let areas = areas_in(path)?.into_iter();
    Ok(areas.map(|it| path.join(it).join(CONFIG)).collect())
}

#[test]
fn a_spare_copy_beside_an_areas_own_folder_is_not_run() {
    let top = tempfile::tempdir().unwrap();
    let authority = protocol::pki::Authority::create(&top.path().join("ca")).unwrap();
    for (name, id) in [("a", "area:a"), ("a.old", "area:a"), ("north", "area:b")] {
        let (own, id) = (top.path().join(name), id.parse().unwrap());
        authority.issue(&id, &own.join("identity")).unwrap();
        let config = "folder = 'input'\nstate = 'state'
            [registry]\nreplicas = ['localhost:7400']\nidentity = 'identity'";
        std::fs::write(own.join(CONFIG), config).unwrap();
    }
    assert_eq!(areas_in(top.path()).unwrap(), ["a", "north"]);
}
