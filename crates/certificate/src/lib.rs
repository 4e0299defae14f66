//! Proves a region, and turns a setpoint into device outputs.
