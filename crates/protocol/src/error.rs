//! How a call can fail.

use std::time::Duration;

use ledger::{Refusal, Rule};

use crate::Identity;

const OVER_LIMIT: &str = "is over its limit of calls";
const STILL_RUNNING: &str = "has not ended";
const TRY_AGAIN: &str = "; try again in ";
const UNKNOWN_CALL: &str = "there is no such call";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the registry refused: {0}")]
    Refused(Refusal),
    #[error("access denied: {0}")]
    Denied(String),
    #[error("invalid: {0}")]
    Invalid(String),
    #[error("not found: {0}")]
    NotFound(String),
    /// The call had no effect, and may work later or at another replica.
    #[error("the registry is unavailable: {0}")]
    Unavailable(String),
    /// The call may or may not have taken effect.
    #[error("no answer from the registry: {0}")]
    Unknown(String),
}

impl Error {
    /// The ledger's rule that the call broke, if that is why it failed.
    pub fn rule(&self) -> Option<Rule> {
        match self {
            Self::Refused(refusal) => Some(refusal.rule),
            _ => None,
        }
    }

    /// Whether the same call may work if it is repeated.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Unavailable(_) | Self::Unknown(_))
    }

    /// A replica's answer to an identity that has used up its allowance of calls.
    pub fn over_limit(identity: &Identity) -> Self {
        Self::Unavailable(format!("{identity} {OVER_LIMIT}"))
    }

    pub fn is_over_limit(&self) -> bool {
        matches!(self, Self::Unavailable(text) | Self::Unknown(text) if text.ends_with(OVER_LIMIT))
    }

    /// A replica's answer to a wait for a cycle's end that has run its time.
    pub fn still_running(cycle: u64) -> Self {
        Self::Unavailable(format!("cycle {cycle} {STILL_RUNNING}"))
    }

    pub fn is_still_running(&self) -> bool {
        matches!(self, Self::Unavailable(text) if text.ends_with(STILL_RUNNING))
    }

    /// A replica's answer when it has no room for more of this `kind` of call.
    pub fn busy(kind: &str, pause: Duration) -> Self {
        let ms = pause.as_millis();
        Self::Unavailable(format!(
            "the replica has no room for more {kind}{TRY_AGAIN}{ms} ms"
        ))
    }

    /// How long a busy replica asks to be left alone.
    pub fn retry_after(&self) -> Option<Duration> {
        let Self::Unavailable(text) = self else {
            return None;
        };
        let (_, ms) = text.strip_suffix(" ms")?.rsplit_once(TRY_AGAIN)?;
        ms.parse::<u16>()
            .ok()
            .map(|ms| Duration::from_millis(ms.into()))
    }

    pub fn unknown_call() -> Self {
        Self::invalid(UNKNOWN_CALL)
    }

    pub fn invalid(cause: impl ToString) -> Self {
        Self::Invalid(cause.to_string())
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}
