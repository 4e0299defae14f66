//! Drills against real processes, judged from the files that they leave.
//!
//! No test depends on how fast the machine is. Faults are given ten minutes, and `wait` and `heal`
//! rows end them at the right point.

mod bad_input;
mod deliveries;
mod faults;
mod files;
mod gates;
mod misled;
mod plant;
mod processes;
mod results;
mod rig;
mod secure;
mod spread;
mod standby;
mod stores;
