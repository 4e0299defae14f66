//! The summary and schedule types, their encoding, and containment.
//!
//! These are the only things that leave an area or a scheduler. Units are MW, Mvar and MVA, and an
//! exchange (P, Q) is positive from the transmission grid into the area.

pub mod columns;
mod containment;
mod digest;
mod encoding;
mod envelope;
mod facets;
mod findings;
mod merkle;
mod miss;
mod packing;
pub mod polygon;
mod prices;
mod schedule;
mod security;
mod stored_part;
mod summary;
mod table;
mod violation;

pub use containment::{CONTAINMENT_TOLERANCE, Outside};
pub use digest::Digest;
pub use encoding::{Encoded, MAX_SUMMARY_BYTES, StoredSummary};
pub use envelope::DecodeError;
pub use facets::Facets;
pub use findings::{Binding, Ending, Findings, MissedOrder, Shortage, VoltageShortage};
pub use grid::PERIOD;
pub use grid::limits::PERIODS as MAX_PERIODS;
pub use miss::Miss;
pub use prices::Prices;
pub use schedule::{
    Basis, Congestion, Costs, Delivery, FallbackReason, Head, Header, Part, Piece, Schedule,
    ScheduleId, Share,
};
pub use security::{Loading, Security, Split, Studied, Trouble, Verdict};
pub use summary::{Invalid, JsonFormat, Link, MAX_COLUMNS, Period, Quality, Summary, Term};
pub use violation::{Element, Kind, Violation, Violations};
