//! Finds points on the boundary of an area's region, fast.
