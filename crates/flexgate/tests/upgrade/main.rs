//! What each release stored must open whole in this build. `make` says how the files were
//! made. Never make them again with a later build: add that release's files beside them.

mod exchange;
mod fed;
mod files;
mod paired;
mod pooled;
mod stored;
mod verifier;
