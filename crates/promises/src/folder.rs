//! Reads the evidence in a drill's folder.

use std::fmt::Display;
use std::fs;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;

use crate::{CertifiedSet, Final, Record, Violation, check_setpoints, parse_history};

#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", file.display())]
pub struct ReadError {
    file: PathBuf,
    cause: String,
}

/// The folder that a drill writes.
#[derive(Clone, Debug)]
pub struct Folder(pub PathBuf);

impl Folder {
    pub fn history(&self) -> PathBuf {
        self.0.join("history")
    }

    pub fn probes(&self) -> PathBuf {
        self.0.join("probes.jsonl")
    }

    pub fn end(&self) -> PathBuf {
        self.0.join("final.json")
    }

    /// Present only if the drill exported its summaries.
    pub fn summaries(&self) -> PathBuf {
        self.0.join("summaries")
    }

    pub fn summary(&self, area: &str, version: u64) -> PathBuf {
        self.summaries().join(area).join(format!("{version}.json"))
    }

    pub fn read(&self) -> Result<Record, ReadError> {
        let end = read_json(&self.end())?;
        let history = self.history();
        let mut calls = Vec::new();
        for entry in fs::read_dir(&history).map_err(blame(&history))? {
            let file = entry.map_err(blame(&history))?.path();
            if file.extension().is_some_and(|end| end == "jsonl") {
                let text = fs::read_to_string(&file).map_err(blame(&file))?;
                calls.extend(parse_history(&text).map_err(blame(&file))?);
            }
        }
        let file = self.probes();
        let text = fs::read_to_string(&file).map_err(blame(&file))?;
        let probes = serde_json::Deserializer::from_str(&text).into_iter();
        let probes = probes.collect::<Result<_, _>>().map_err(blame(&file))?;
        Ok(Record { calls, probes, end })
    }

    /// Checks each schedule's setpoints against the exported summaries, if there are any.
    pub fn check_setpoints(&self, end: &Final) -> Result<Vec<Violation>, ReadError> {
        let mut found = Vec::new();
        if !self.summaries().exists() {
            return Ok(found);
        }
        for schedule in &end.schedules {
            for (area, entry) in &schedule.areas {
                if let Some(version) = entry.version {
                    let set: CertifiedSet = read_json(&self.summary(area, version))?;
                    found.extend(check_setpoints(schedule, area, &set));
                }
            }
        }
        Ok(found)
    }
}

fn read_json<T: DeserializeOwned>(file: &Path) -> Result<T, ReadError> {
    let bytes = fs::read(file).map_err(blame(file))?;
    serde_json::from_slice(&bytes).map_err(blame(file))
}

fn blame<E: Display>(file: &Path) -> impl Fn(E) -> ReadError {
    move |cause| ReadError {
        file: file.into(),
        cause: cause.to_string(),
    }
}
