//! The rules, as transcripts and under a model checker.

mod accounts;
mod commands;
mod fallbacks;
mod limits;
mod model;
mod old_log;
mod transcripts;
