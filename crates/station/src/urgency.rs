//! The order in which work gets a machine's cores.

/// Every claim of one urgency ranks before all those of the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    Verification,
    /// It takes milliseconds, and holds up the outputs or the fallback.
    Errand,
    /// A coarse summary, for an area whose full one might miss the gate. Or outputs on which a summary will rest.
    Stopgap,
    /// The area would fall back if the gate closed now.
    FirstSummary,
    /// It has a coarse summary.
    Refinement,
    /// Outputs for the periods after the first, which nobody follows.
    Outlook,
    /// Its input keeps changing, so this work will probably be abandoned.
    Speculation,
}
