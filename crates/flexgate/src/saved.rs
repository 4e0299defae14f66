//! The folder that `summarize` writes, and `check`, `dispatch` and `plot` read.

use std::path::{Path, PathBuf};

use anyhow::Context;
use certificate::{Certified, Evidence};
use grid::{AreaFiles, Conditions, Day, Edition};
use recheck::{Options, Verdict};
use summary::Summary;

pub const SUMMARY: &str = "summary.json";
const EVIDENCE: &str = "evidence.bin";

/// Where an area and its saved summary are.
#[derive(clap::Args)]
pub struct Folders {
    /// An area's folder
    area: PathBuf,
    /// The folder that summarize wrote
    #[arg(long, value_name = "DIR")]
    summary: PathBuf,
}

impl Folders {
    /// The summary, with its area over the same periods. It is proved only if an earlier release
    /// made it and read the files otherwise, since its margins may then be too small.
    pub fn read(&self) -> anyhow::Result<(Day, Summary, Evidence)> {
        let (summary, evidence, conditions) = self.saved()?;
        let files = station::inputs::read_files(&self.area)?;
        let mut day = files.day_as(Edition::Current, &conditions)?;
        recheck::check_area(&day, &summary)?;
        let basis = evidence.basis_for(&files)?;
        if basis == Edition::Current.into() {
            return Ok((day, summary, evidence));
        }
        let then = files.day_of(&basis, &conditions).ok();
        if let Some(then) = then.as_ref().filter(|it| !day.asks_no_more_than(it)) {
            day = files.day_like(then, Edition::Current, &conditions)?;
        }
        if !then.is_some_and(|it| day.asks_no_more_than(&it)) {
            certificate::check(&day, summary.clone(), evidence.clone()).context(
                "an earlier release made this summary, and read the area's files otherwise: \
                 summarize the area again",
            )?;
        }
        Ok((day, summary, evidence))
    }

    /// Proves the summary again, for the day that the files meant to the release that made it.
    pub fn prove(&self, options: Options) -> anyhow::Result<Verdict> {
        let (summary, evidence, conditions) = self.saved()?;
        let files = station::inputs::read_files(&self.area)?;
        let basis = evidence.basis_for(&files)?;
        Ok(recheck::prove(
            (&files, &conditions),
            basis,
            (&summary, &evidence),
            options,
        )?)
    }

    fn saved(&self) -> anyhow::Result<(Summary, Evidence, Conditions)> {
        let summary = read_summary(&self.summary.join(SUMMARY))?;
        let evidence = read_with(&self.summary.join(EVIDENCE), |bytes| {
            Ok(Evidence::from_bytes(bytes, None)?)
        })?;
        let conditions = Conditions::new(summary.periods[0].start, summary.periods.len());
        Ok((
            summary,
            evidence,
            station::inputs::with_lists(&self.area, conditions)?,
        ))
    }
}

/// The evidence goes first, so that a new summary never stands without its proof.
pub fn write(folder: &Path, certified: &Certified, files: &AreaFiles) -> anyhow::Result<()> {
    let evidence = certified.evidence().clone().read_from(files).to_bytes()?;
    let write = || {
        let disk = disk::RealDisk::open(folder)?;
        disk::replace(&disk, EVIDENCE, &evidence)?;
        disk::replace(&disk, SUMMARY, &serde_json::to_vec(certified.summary())?)
    };
    write().with_context(|| format!("can't write to {}", folder.display()))
}

pub fn read_summary(file: &Path) -> anyhow::Result<Summary> {
    read_with(file, |bytes| {
        let summary: Summary = serde_json::from_slice(bytes)?;
        summary.validate()?;
        Ok(summary)
    })
}

fn read_with<T>(path: &Path, parse: impl Fn(&[u8]) -> anyhow::Result<T>) -> anyhow::Result<T> {
    let parsed = std::fs::read(path)
        .map_err(Into::into)
        .and_then(|bytes| parse(&bytes));
    parsed.with_context(|| path.display().to_string())
}

/// A summary in one line.
pub fn describe(summary: &Summary) -> String {
    let periods = &summary.periods;
    let facets: usize = periods.iter().map(|period| period.facets.len()).sum();
    let error = periods
        .iter()
        .map(|period| period.error_mva)
        .fold(0.0, f64::max);
    let (quality, area, count) = (summary.quality, &summary.area, periods.len());
    format!(
        "the {quality} summary of {area}: {count} periods, {facets} facets, and at most {error:.3} MVA left out"
    )
}
