//! The network's proof and the outer bound of version 0.1.0, which check what that version stored.
//!
//! Those claims have nothing to spare, and a later prover isn't always as tight. So **no change here
//! may move a bit of a result**, and none of this is shared with `certificate`.
//! `docs/internals/first-prover.md` says where it applies.

mod lanes;
pub mod outer;
pub mod physics;

use summary::polygon;
