//! The replicated registry process.
//!
//! The rules are in the `ledger` crate. This one makes them durable and agreed: a Raft log for the
//! small entries, content-addressed payloads beside it, and recovery from old or empty disks. It
//! reaches the world only through [`Surroundings`] and tokio's clock, so it can be simulated whole.

pub mod api;
mod archive;
mod backup;
mod barrier;
mod clock;
mod config;
mod consensus;
mod containment;
mod health;
mod leader;
mod membership;
mod payloads;
mod peers;
mod recovery;
mod replica;
mod server;

pub use backup::{Backup, back_up, copy_state};
pub use clock::WallClock;
pub use config::{Config, Peer, Tuning};
pub use consensus::LOG_FILE;
pub use leader::Unavailable;
pub use payloads::{Missing, PAYLOAD_FOLDER, payload_path};
pub use peers::Lanes;
pub use recovery::rule::ReplicaId;
pub use replica::{Replica, Surroundings};
pub use server::{Front, run};
