//! An area's decisions, and the files that they are made from and written to.
//!
//! [`state`] is the state machine that makes every decision. The `area` crate runs it: that has the
//! threads, the solver and the link to the other copy.

pub mod clock;
mod config;
pub mod inputs;
pub mod outputs;
pub mod past;
pub mod record;
pub mod search;
pub mod state;
pub mod status;
pub mod telecontrol;
mod urgency;

pub use config::{Config, MaxAge, Standby, outputs_folder};
pub use status::{Alarm, Reported, Status, status_path};
pub use urgency::Urgency;
