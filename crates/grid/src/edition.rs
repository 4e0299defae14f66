//! Which release's meaning an area's files are given.

use crate::{Area, AreaFiles, Conditions, Day};

/// A stored proof holds only for the day that its files meant when it was made, so the version of
/// its evidence names an edition. The earlier ones serve only to prove such summaries again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Edition {
    /// That of evidence 4, which passed over some equipment and limits.
    First,
    /// That of evidence 5, which took a substation's taps on trust, and moved some stores' limits.
    Second,
    #[default]
    Current,
}

/// What a stored proof is worth today.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Current,
    /// It holds only for the files as an earlier edition read them.
    Outdated,
}

impl AreaFiles {
    /// The day that the files mean under an edition.
    pub fn day_as(&self, edition: Edition, conditions: &Conditions) -> crate::Result<Day> {
        Area::parse_as(self, edition)?.day(conditions)
    }

    /// Runs `prove` on the day that the files meant under the proof's own `edition`, which alone
    /// decides whether it holds. If they mean another day now, that one decides its standing.
    pub fn prove_stored<T, E: From<crate::Error>>(
        &self,
        edition: Edition,
        conditions: &Conditions,
        prove: impl Fn(&Day) -> Result<T, E>,
    ) -> Result<(T, Standing), E> {
        let then = self.day_as(edition, conditions)?;
        let proved = prove(&then)?;
        let holds = |now: Day| now.asks_no_more_than(&then) || prove(&now).is_ok();
        let is_current = edition == Edition::Current
            || self.day_as(Edition::Current, conditions).is_ok_and(holds);
        let standing = match is_current {
            true => Standing::Current,
            false => Standing::Outdated,
        };
        Ok((proved, standing))
    }
}

impl Day {
    /// Whether whatever was proved of an `earlier` edition's day holds for this one.
    pub fn asks_no_more_than(&self, earlier: &Self) -> bool {
        // Only the current edition has limits on the exchange hold under forecast error.
        let has_drift =
            self.forecast_error != Default::default() && self.exchange.sides().next().is_some();
        self.digest() == earlier.digest() && !has_drift
    }
}

impl Standing {
    /// What to tell whoever relies on the proof.
    pub fn caveat(self) -> Option<&'static str> {
        (self == Self::Outdated).then_some(
            "it holds for the files as an earlier release read them, which passed over something \
             that now counts: validate and summarize the area again before relying on it",
        )
    }
}
