//! What release `fc1ba1d` stored must open whole in this build. `fc1ba1d/make` says how the files
//! were made. Never make them again with a later build: add that release's files beside them.

mod exchange;
mod files;
mod stored;
