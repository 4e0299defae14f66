//! Turns summaries and the transmission grid into a schedule.
