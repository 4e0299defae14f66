//! What a schedule must keep to over the day, and against what it must be secure.

/// What a schedule must keep to, besides each period's own limits. Rows count from 0.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Rules {
    /// At most one for each generator.
    pub ramps: Vec<Ramp>,
    /// By generator's row, its weight in sharing the imbalance after a contingency. It may stop short.
    pub responses: Vec<f64>,
    pub contingencies: Vec<Contingency>,
    /// What the last schedule's security study left for the next, and how many periods later this one starts.
    pub carried: Option<(Vec<u8>, usize)>,
    /// Lets more than nine areas' load errors partly cancel on a branch, which needs less room and so makes the day cheaper.
    /// It is off, since in a cold snap they all err the same way. Turn it on only where the ratings allow for that.
    /// `journal/audit-of-room.md` has the gain.
    pub are_loads_independent: bool,
}

/// A generator that is out counts as being [at rest](crate::Role::resting_mw).
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Ramp {
    pub generator: usize,
    /// The most change from one period to the next, either way.
    pub mw: f64,
    /// Its output in the period before the first, if that is known.
    pub before_mw: Option<f64>,
}

/// Elements that may trip together.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Contingency {
    pub name: String,
    pub branches: Vec<usize>,
    pub generators: Vec<usize>,
    pub dc_lines: Vec<usize>,
}
