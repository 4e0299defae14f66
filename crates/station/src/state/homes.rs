//! Which two of a pool's machines have an area.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

/// The registry keeps these in the area's note. Only these machines may claim the area, and only its
/// active copy changes them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Homes {
    /// Rises with each claim and each change.
    pub number: u64,
    /// The machine whose copy noted these.
    pub active: String,
    pub standby: Option<String>,
    /// The id of the copy on each of those, once it is known. A machine may be replaced under its name.
    pub folders: BTreeMap<String, u64>,
}

/// As 0.6.0 stored them.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct EarlierHomes(u64, String, Option<String>);

impl From<&Homes> for EarlierHomes {
    fn from(homes: &Homes) -> Self {
        Self(homes.number, homes.active.clone(), homes.standby.clone())
    }
}

impl From<EarlierHomes> for Homes {
    fn from(EarlierHomes(number, active, standby): EarlierHomes) -> Self {
        Self {
            number,
            active,
            standby,
            folders: BTreeMap::new(),
        }
    }
}

impl Homes {
    /// The time only lets these outrank what a restored registry has forgotten.
    pub fn after(last: Option<&Self>, now: Timestamp, active: &str, standby: Option<&str>) -> Self {
        let next = last.map_or(0, |it| it.number + 1);
        let mut folders = last.map(|it| it.folders.clone()).unwrap_or_default();
        folders.retain(|it, _| it == active || Some(&**it) == standby);
        Self {
            folders,
            number: next.max(now.as_millisecond().try_into().unwrap_or(0)),
            active: active.into(),
            standby: standby.map(Into::into),
        }
    }

    pub fn machines(&self) -> impl Iterator<Item = &str> {
        [&*self.active].into_iter().chain(self.standby.as_deref())
    }

    pub fn has(&self, machine: &str) -> bool {
        self.machines().any(|it| it == machine)
    }

    /// Whom the copy on that machine talks to. For one that is not named, that is the active one.
    pub fn partner_of(&self, machine: &str) -> Option<&str> {
        self.machines().find(|it| *it != machine)
    }
}
