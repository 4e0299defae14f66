//! Reading a role's config file.

use std::path::Path;

use anyhow::Context;
use serde::de::DeserializeOwned;

/// Reads the file and moves into its folder, so that paths in it are relative to the file.
pub fn enter<T: DeserializeOwned>(file: &Path) -> anyhow::Result<T> {
    let enter = || {
        let config = toml::from_str(&std::fs::read_to_string(file)?)?;
        std::env::set_current_dir(std::path::absolute(file)?.with_file_name(""))?;
        anyhow::Ok(config)
    };
    enter().with_context(|| file.display().to_string())
}
