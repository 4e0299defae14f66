//! The gRPC definitions, identities and the retrying client.
//!
//! [`Client`] and the registry's [`Handler`] meet through the [`Transport`] trait, and use only
//! tokio's clock, so a simulation can run both without sockets. [`Grpc`] and [`serve`] are the real
//! ends, over mutual TLS.

pub mod calls;
mod client;
pub mod clock;
mod error;
mod grpc;
mod identity;
mod membership;
mod memo;
pub mod metrics;
pub mod patch;
pub mod pki;
mod release;
mod revoked;
mod room;
mod transport;
pub mod web;
mod wire;

pub use calls::{Health, Member, Span, Submission};
pub use client::{Bases, Client, Connection, History, PlanWatch, Session, Survey, Vetted};
pub use error::Error;
pub use grpc::{Grpc, MOST_UNREAD_BYTES, Resolver, Trunk, pair, serve, serve_beside};
pub use identity::{Caller, Credentials, Identity, Line, Role, read_serial};
pub use membership::{Expected, Membership};
pub use memo::Memo;
pub use release::{RELEASE, Release};
pub use revoked::Revoked;
pub use room::Room;
pub use transport::{Admission, Answer, Flow, Handler, Held, RoomFor, Transport, TurnFor};

#[allow(clippy::large_enum_variant)]
mod pb {
    include!(concat!(env!("OUT_DIR"), "/flexgate.v1.rs"));
}
