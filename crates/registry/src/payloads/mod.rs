//! Summaries and schedules across the replicas. They are content-addressed, and stay out of the log.

mod copies;
mod fetch;
mod moved;
mod pages;
mod patches;
mod repair;
mod scrub;
mod spread;
mod stocktake;
mod turns;
mod unused;

pub use fetch::{Fetch, Fetcher, Missing};
pub use patches::Patch;
pub use repair::{IsWhole, Repair};
pub use scrub::scrub;
pub use spread::{Holders, Spreader, Stored, Upload, UploadPatch};
pub use stocktake::Stocktake;
pub use unused::remove_unused_uploads;

pub use crate::store::Purpose;
pub use turns::Turn;
