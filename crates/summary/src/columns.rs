//! The columns of a summary with stores, and their positions. `docs/internals/energy.md` says what they mean.

pub const COLUMNS: [&str; 7] = [
    "p_mw",
    "q_mvar",
    "energy_use",
    "charge",
    "release",
    "banked",
    "filled",
];
pub const USE: usize = 2;
pub const CHARGE: usize = 3;
pub const RELEASE: usize = 4;
pub const BANKED: usize = 5;
pub const FILLED: usize = 6;
