//! Keeps each tie's last switch in the input folder, for a registry that has lost it.

use std::io;
use std::path::Path;

use disk::RealDisk;

use super::inputs::{EARLIER_SWITCHES, SAVED_SWITCHES, Switch, TIE_SWITCHES};

/// Renames `ties.csv`. A writer may still have it open, so other ties' switches get their own file.
pub fn file(folder: &Path, others: &[Switch]) -> io::Result<()> {
    if !others.is_empty() || folder.join(EARLIER_SWITCHES).exists() {
        let rows = (others.iter()).map(|it| format!("{},{},{}\n", it.at, it.tie, it.feeder));
        let text = format!("time,tie,feeder\n{}", String::from_iter(rows));
        disk::replace(&RealDisk::open(folder)?, EARLIER_SWITCHES, text.as_bytes())?;
    }
    std::fs::rename(folder.join(TIE_SWITCHES), folder.join(SAVED_SWITCHES))
}
