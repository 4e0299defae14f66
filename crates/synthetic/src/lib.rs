//! Generates synthetic fleets and their drills.
