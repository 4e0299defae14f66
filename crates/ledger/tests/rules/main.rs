//! The rules, as transcripts and under a model checker.

mod commands;
mod limits;
mod model;
mod transcripts;
