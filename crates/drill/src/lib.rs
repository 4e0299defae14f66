//! Starts a cluster, plays events and faults, and checks the history.
