//! Which release's meaning an area's files are given.

use crate::{Area, AreaFiles, Conditions, Day};

/// A stored proof holds only for the day that its files meant when it was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Edition {
    #[default]
    Current,
    /// The first release's, which passed over some equipment and limits. It serves only to prove
    /// that release's summaries again.
    First,
}

impl AreaFiles {
    /// Runs `prove` on the day that the files mean. If either fails, the proof may be the first
    /// release's, so it gets the day that they meant then. Says which edition held.
    pub fn prove_stored<T, E: From<crate::Error>>(
        &self,
        conditions: &Conditions,
        prove: impl Fn(&Day) -> Result<T, E>,
    ) -> Result<(T, Edition), E> {
        let under = |edition| {
            let day = Area::parse_as(self, edition)?.day(conditions)?;
            Ok((prove(&day)?, edition))
        };
        under(Edition::Current).or_else(|error| under(Edition::First).map_err(|_: E| error))
    }
}

impl Edition {
    /// What to tell whoever relies on a proof that holds under this edition.
    pub fn caveat(self) -> Option<&'static str> {
        (self == Self::First).then_some(
            "it holds for the files as the first release read them, which passed over something \
             that now counts: validate and summarize the area again before relying on it",
        )
    }
}
