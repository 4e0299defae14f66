//! Live input files, dropped in a folder or sent to a local API.
//!
//! Both ways end in the same folder, so an input survives a restart. A file counts only once it
//! is valid together with all the others. Until then the last good one stays in force.

pub mod api;
mod bell;
mod folder;

pub use folder::{File, Files, Inbox, Reader, Snapshot};
