//! The replicated registry process.
