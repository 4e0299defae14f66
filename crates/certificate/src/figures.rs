//! Short lists, with a figure for each class of store or each pole.

pub const MOST_CLASSES: usize = 4;
pub const MOST_POLES: usize = 8;

/// A figure for each class. Those past the last are zero.
pub type PerClass = [f64; MOST_CLASSES];
/// The same for each pole.
pub type PerPole = [f64; MOST_POLES];
/// For each side, the least share of each class's pattern by which a pole adds to the headroom.
pub type Gains = [PerClass; 2];
/// For each class, the share of its pattern that a pole gains. A negative share is released.
pub type Rates = [f32; MOST_CLASSES];
