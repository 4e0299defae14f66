//! What a command comes to.

use serde::{Deserialize, Serialize};

pub type Outcome = Result<Reply, Refusal>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    /// An earlier entry had already done this, or had settled it.
    Repeat,
    /// It came during a lull, and has done nothing. Nobody may be answered: propose it again afterwards.
    PutOff,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{detail}")]
pub struct Refusal {
    pub rule: Rule,
    pub detail: String,
}

/// The rule that a refused command broke.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    /// A name, number or text is malformed, or past a limit.
    Malformed,
    /// The area or tie is not enrolled.
    NotEnrolled,
    /// The caller's certificate or area is revoked.
    Revoked,
    /// Another process has since started for this area. This one must stop.
    Incarnation,
    /// A later write by the same process got there first.
    Overtaken,
    /// The version is not higher than the last.
    Version,
    /// The named cycle is not the present one.
    Cycle,
    /// No version is taken until the cycle ends.
    GateClosed,
    /// The gate must close first.
    GateOpen,
    /// A tie is not in the state that the call assumes.
    Ties,
    /// The cycle has been frozen again. Read the frozen state, and publish for that.
    Refrozen,
    /// The schedule doesn't fit the frozen state.
    Schedule,
    /// It is beyond what the area's enrolment allows, or dated in the future.
    Limits,
    /// The schedule was made from inputs that have been replaced. Read them, and make another.
    Inputs,
    /// Another copy of the area is running. Wait, and claim it again.
    Active,
    /// A file stands under a higher revision, or under the same one with other bytes.
    Revision,
}

impl Rule {
    pub fn refuse(self, detail: impl ToString) -> Refusal {
        Refusal {
            rule: self,
            detail: detail.to_string(),
        }
    }
}

/// Refuses under `$rule` unless the condition holds.
macro_rules! require {
    ($condition:expr, $rule:ident, $($detail:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err($crate::Rule::$rule.refuse(format_args!($($detail)+)));
        }
    };
}
pub(crate) use require;
