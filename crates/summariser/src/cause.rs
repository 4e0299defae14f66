//! Why a period is proved, and not kept from an earlier run.

/// The first of these that applies to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// No earlier run has proved it at this tolerance.
    New,
    /// Its forecast, the network or a device has changed.
    Input,
    /// The stores are sorted into other classes.
    Classes,
    /// The stores' baseline has moved, as it does while they are brought level.
    Baseline,
    /// It offers too little of the energy that the stores now have.
    Allowances,
    /// Its evidence can't be read.
    Lost,
    /// The day is proved again in another way, since the first was refused.
    Retry,
}

impl Cause {
    pub const ALL: [Self; 7] = [
        Self::New,
        Self::Input,
        Self::Classes,
        Self::Baseline,
        Self::Allowances,
        Self::Lost,
        Self::Retry,
    ];

    /// As metrics label it.
    pub fn name(self) -> &'static str {
        match self {
            Self::New => "new",
            Self::Input => "input",
            Self::Classes => "classes",
            Self::Baseline => "baseline",
            Self::Allowances => "allowances",
            Self::Lost => "lost",
            Self::Retry => "retry",
        }
    }
}
