//! Chooses an area's witnesses for a whole day and has them certified.
