//! What the listed contingencies would do to a schedule. Rows of the case count from 1, and periods from 0.

use std::fmt;

use serde::{Deserialize, Serialize};

/// How many verdicts all may read.
const WORST_SHOWN: usize = 10;

/// The whole study, which goes with the grid's own schedule. The default has no contingency.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Security {
    /// Of every contingency that was checked.
    pub names: Vec<String>,
    /// Each branch above 98% of its rating after a contingency, in order of period.
    pub loadings: Vec<Loading>,
    /// Whether some period had too many of those, so that only its worst are listed.
    pub is_abridged: bool,
    /// For each contingency that isn't secured or nearly isn't, from the worst.
    pub verdicts: Vec<Verdict>,
    /// For each contingency that cuts buses off, from the most load lost.
    pub splits: Vec<Split>,
    /// What the optimiser learnt, in its own form, for the next cycle's solve to start from.
    #[serde(with = "serde_bytes")]
    pub carried: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loading {
    pub period: u32,
    /// Its place among the names.
    pub contingency: u32,
    /// 0 if no power flow was found, and then so are the two figures.
    pub branch: u32,
    pub loading_mva: f32,
    pub rating_mva: f32,
}

/// The worst that one contingency does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Verdict {
    pub contingency: String,
    /// In how many periods it isn't secured.
    pub unsecured_periods: u32,
    /// When its trouble is worst.
    pub period: u32,
    pub trouble: Trouble,
}

/// Add new ones at the end: schedules store the position.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Trouble {
    /// None was found, which doesn't prove that none exists.
    NoPowerFlow,
    Loading {
        branch: u32,
        loading_mva: f64,
        rating_mva: f64,
    },
    /// The generator that its share of the imbalance would take furthest past a limit.
    Reserve { generator: u32, excess_mw: f64 },
    /// The time ran out, so it counts as not secured.
    Unchecked,
}

impl fmt::Display for Trouble {
    /// It goes on from the contingency's name.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unchecked => write!(f, "could not be checked in time"),
            Self::NoPowerFlow => write!(f, "leaves no power flow that could be found"),
            Self::Loading {
                branch,
                loading_mva,
                rating_mva,
            } => {
                let percent = 100.0 * loading_mva / rating_mva;
                write!(f, "loads branch {branch} to {percent:.1}%")
            }
            Self::Reserve {
                generator,
                excess_mw,
            } => write!(
                f,
                "takes generator {generator} past its limit by {excess_mw:.2} MW"
            ),
        }
    }
}

/// What a contingency cuts off, in the period in which that has most load. No dispatch prevents it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Split {
    pub contingency: String,
    pub period: u32,
    pub buses: u32,
    /// With its areas and its losses.
    pub load_mw: f64,
    pub generation_mw: f64,
}

/// As much of the study as all may read.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Studied {
    /// How many were checked, how many of those aren't secured, and how many cut buses off.
    pub contingencies: u32,
    pub unsecured: u32,
    pub splitting: u32,
    /// The first few verdicts.
    pub worst: Vec<Verdict>,
    /// The first few of those that cut buses off.
    pub splits: Vec<Split>,
}

impl fmt::Display for Studied {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.contingencies, self.unsecured) {
            (0, _) => {
                return write!(
                    f,
                    "No outage was studied, so any one may overload the grid."
                );
            }
            (all, 0) => write!(f, "Secure against every listed contingency, {all} in all.")?,
            (all, some) => write!(f, "Not secure against {some} of {all} contingencies.")?,
        }
        match (self.splitting, self.splits.first()) {
            (0, _) => Ok(()),
            (some, Some(most)) if most.load_mw > 0.0 => write!(
                f,
                " {some} would cut buses off: {} has most load, {:.1} MW.",
                most.contingency, most.load_mw
            ),
            (some, _) => write!(f, " {some} would cut buses off."),
        }
    }
}

impl Security {
    pub fn unsecured(&self) -> impl Iterator<Item = &Verdict> {
        self.verdicts.iter().filter(|it| it.unsecured_periods > 0)
    }

    pub fn studied(&self) -> Studied {
        Studied {
            contingencies: self.names.len() as u32,
            unsecured: self.unsecured().count() as u32,
            splitting: self.splits.len() as u32,
            splits: self.splits.iter().take(WORST_SHOWN).cloned().collect(),
            worst: self.verdicts.iter().take(WORST_SHOWN).cloned().collect(),
        }
    }
}
