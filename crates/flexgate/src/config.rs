//! Reading a role's config file.

use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::Deserialize;
use serde::de::DeserializeOwned;

pub fn read<T: DeserializeOwned>(file: &Path) -> anyhow::Result<T> {
    let read = || anyhow::Ok(toml::from_str(&std::fs::read_to_string(file)?)?);
    read().with_context(|| file.display().to_string())
}

/// Reads the file and moves into its folder, so that paths in it are relative to the file.
pub fn enter<T: DeserializeOwned>(file: &Path) -> anyhow::Result<T> {
    let config = read(file)?;
    let enter = || std::env::set_current_dir(std::path::absolute(file)?.with_file_name(""));
    enter().with_context(|| file.display().to_string())?;
    Ok(config)
}

/// The input folder that an area's or a scheduler's config names.
pub fn input_folder(file: &Path) -> anyhow::Result<PathBuf> {
    #[derive(Deserialize)]
    struct Config {
        folder: PathBuf,
    }
    Ok(file.with_file_name("").join(read::<Config>(file)?.folder))
}
