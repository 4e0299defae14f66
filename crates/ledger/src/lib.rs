//! The registry's rules, as a pure state machine.
