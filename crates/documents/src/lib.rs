//! Live inputs as immutable documents, each with its sender's revision, such as `profiles@18.csv`.
//!
//! The revision alone decides which of two documents is the newer. So the same documents give the
//! same inputs in any order of arrival, and two copies only have to exchange what they lack.
//!
//! [`Kept`] stores them. An [`Inlet`] takes them from a folder, the [`api`] or `flexgate deliver`,
//! and answers each. What a document means, and whether it is valid, is up to a [`Role`].

mod answer;
pub mod api;
mod context;
mod deliver;
mod document;
pub mod earlier;
mod exchange;
mod holdings;
mod inlet;
mod judge;
mod kept;
mod layout;
mod marker;
mod name;
mod numbering;
mod retired;
mod rivals;

pub use answer::Answer;
pub use context::{Basis, Context, Kind, Rules};
pub use deliver::deliver;
pub use document::{Document, Id};
pub use exchange::Inventory;
pub use holdings::{Conflict, Holdings};
pub use inlet::{Inlet, Role, Stray, Troubles, request};
pub use judge::{File, Files, Reader, Snapshot, Terms, accept, judge, parse};
pub use kept::{Closed, Kept, read_plain, remove_plain};
pub use layout::KEPT;
pub use ledger::Revision;
pub use marker::Ready;
pub use name::{ACK, MARKER, Name, Sent, check_size, is_alike};
pub use numbering::Numbering;
pub use retired::REMEMBERED;
