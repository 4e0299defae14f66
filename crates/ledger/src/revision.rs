//! The number that a sender gives a document. It alone decides which of two is the newer.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// `[EPOCH-]NUMBER[.AMENDMENT]`, compared in that order. A part that is left out is 0.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Revision {
    /// Raised by a feed that has lost count or overshot.
    pub epoch: u64,
    /// The feed's counter or timestamp, which is never compared with a clock.
    pub number: u64,
    /// Raised by a person's correction, which so never collides with the feed.
    pub amendment: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "`{0}` is not a revision. Write `[EPOCH-]NUMBER[.AMENDMENT]`, each a whole number below 2^64"
)]
pub struct BadRevision(String);

impl Revision {
    /// Of the files that an area or a scheduler first starts with.
    pub const FIRST: Self = Self::numbered(0);

    pub const fn numbered(number: u64) -> Self {
        Self {
            epoch: 0,
            number,
            amendment: 0,
        }
    }

    /// Above this one unless that is the last amendment, and below the feed's next.
    #[must_use]
    pub const fn amended(self) -> Self {
        Self {
            amendment: self.amendment.saturating_add(1),
            ..self
        }
    }
}

impl FromStr for Revision {
    type Err = BadRevision;

    fn from_str(text: &str) -> Result<Self, BadRevision> {
        let part = |digits: &str| {
            let is_plain = digits.bytes().all(|it| it.is_ascii_digit());
            let value = digits.parse().ok().filter(|_| is_plain);
            value.ok_or_else(|| BadRevision(text.to_owned()))
        };
        let (epoch, rest) = text.split_once('-').unwrap_or(("0", text));
        let (number, amendment) = rest.split_once('.').unwrap_or((rest, "0"));
        Ok(Self {
            epoch: part(epoch)?,
            number: part(number)?,
            amendment: part(amendment)?,
        })
    }
}

impl fmt::Display for Revision {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if self.epoch > 0 {
            write!(f, "{}-", self.epoch)?;
        }
        write!(f, "{}", self.number)?;
        if self.amendment > 0 {
            write!(f, ".{}", self.amendment)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn revisions_rise_by_epoch_then_number_then_amendment() {
        let texts = [
            "0",
            "0.1",
            "9",
            "9.2",
            "9.10",
            "10",
            "20270109223000",
            "1-0",
            "1-0.1",
        ];
        let revisions = texts.map(|it| it.parse::<Revision>().unwrap());
        assert!(revisions.is_sorted_by(|a, b| a < b));
        assert_eq!(revisions.map(|it| it.to_string()), texts);
    }

    #[test]
    fn leading_zeros_and_default_parts_name_the_same_revision() {
        assert_eq!("0-0018.0".parse(), Ok(Revision::numbered(18)));
    }

    #[test]
    fn every_revision_can_be_read_back() {
        for part in [10u64.pow(19) - 1, 10u64.pow(19), u64::MAX] {
            let revision = Revision {
                epoch: part,
                number: part,
                amendment: part,
            };
            let amended = revision.amended();
            assert_eq!(amended.to_string().parse(), Ok(amended));
        }
    }

    #[test]
    fn anything_else_is_refused() {
        for text in [
            "",
            "+1",
            "-1",
            "1.",
            "1-2-3",
            "1.2.3",
            "1e3",
            " 1",
            "18446744073709551616",
        ] {
            assert!(text.parse::<Revision>().is_err(), "{text}");
        }
    }
}
