//! The wall clock that every role reads.

use std::path::PathBuf;
use std::sync::LazyLock;

use jiff::{SignedDuration, Timestamp};

/// Names a file holding seconds to add to the clock. A drill writes it to make the clock jump.
pub const OFFSET_FILE_VARIABLE: &str = "FLEXGATE_CLOCK_OFFSET_FILE";

pub fn now() -> Timestamp {
    let now = Timestamp::now();
    let moved = offset().and_then(|offset| now.checked_add(offset).ok());
    moved.unwrap_or(now)
}

fn offset() -> Option<SignedDuration> {
    static FILE: LazyLock<Option<PathBuf>> =
        LazyLock::new(|| std::env::var_os(OFFSET_FILE_VARIABLE).map(PathBuf::from));
    let text = std::fs::read_to_string(FILE.as_ref()?).ok()?;
    SignedDuration::try_from_secs_f64(text.trim().parse().ok()?).ok()
}
