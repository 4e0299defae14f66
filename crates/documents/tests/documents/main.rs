//! The store and the ways in, on a simulated disk and clock unless a test needs real ones.

mod contexts;
mod exchange;
mod folder;
mod rig;
mod sending;
mod store;
mod token;
