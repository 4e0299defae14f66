//! The replicated registry process.
//!
//! The rules are in the `ledger` crate. This one makes them durable and agreed: a Raft log for the
//! small entries, content-addressed payloads beside it, and recovery from old or empty disks. It
//! reaches the world only through [`Surroundings`] and tokio's clock, so it can be simulated whole.

pub mod api;
mod appender;
mod archive;
mod backup;
mod barrier;
mod belonging;
mod clock;
mod config;
mod consensus;
mod containment;
mod founding;
mod health;
mod holders;
mod horizon;
mod landmark;
mod leader;
mod limping;
mod membership;
mod memory;
mod os;
mod payloads;
mod peers;
mod receipts;
mod recent;
mod recovery;
mod replica;
mod roll;
mod router;
mod rule;
mod schedules;
mod server;
mod store;
mod stranded;
mod unavailable;
mod vault;
mod workers;

pub use backup::{
    Backup, Circumstances, back_up, copy_state, copy_state_in, rehearse, rehearse_state, restore,
    restore_state,
};
pub use clock::WallClock;
pub use config::{Config, History, Peer, Retention, Tuning};
pub use consensus::{Image, LOG_FILE, State};
pub use objects::Config as StoreConfig;
pub use os::yield_the_disk;
pub use payloads::Missing;
pub use peers::Lanes;
pub use replica::{Replica, Surroundings};
pub use router::Front;
pub use rule::ReplicaId;
pub use server::run;
pub use store::{Holding, INDEX_FOLDER, PAYLOAD_FOLDER, Packs, Payload, Source};
pub use unavailable::Unavailable;
pub use vault::{has_move, horizon_in};
