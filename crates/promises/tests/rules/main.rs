//! Each rule accepts what a correct registry can do, and catches a planted fault.

mod fallback;
mod folder;
mod immutable;
mod inputs;
mod named;
mod recovery;
mod reported;
mod saved;
mod story;
mod ties;
