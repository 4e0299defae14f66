//! The client-facing service, through the real client, mutual TLS and a cluster of one replica.

mod access;
mod budget;
mod containment;
mod cycle;
mod exchange;
mod inputs;
mod limits;
mod lists;
mod outage;
mod parties;
mod pieces;
mod plans;
mod releases;
mod statements;
