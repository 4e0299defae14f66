//! One module for each promise. Each returns the evidence that it found against its promise.

pub mod fallback;
pub mod immutable;
pub mod inputs;
pub mod named;
pub mod recovery;
pub mod reported;
pub mod saved;
pub mod ties;
