//! Keeps areas and loads' profiles at their buses when a new case numbers those otherwise.

use std::collections::BTreeMap;

use grid::Renumbering;
use grid::matpower::Case;

use super::rows::{self, Catalogue};
use super::{CASE, INTERFACES, Inputs, LISTS, LOADS};

/// What `interfaces.csv` and `loads.csv` say, by bus number.
#[derive(Clone, Default)]
pub struct Sites {
    areas: BTreeMap<String, u64>,
    profiles: BTreeMap<u64, String>,
}

impl Inputs {
    fn sites(&self) -> Sites {
        let buses = &self.grid.case().buses;
        let areas = self.interfaces.iter();
        let profiles = buses.iter().zip(&self.loads);
        Sites {
            areas: (areas.map(|(area, &bus)| (area.clone(), buses[self.grid.row(bus)].id)))
                .collect(),
            profiles: (profiles.filter_map(|(bus, it)| Some((bus.id, it.clone()?)))).collect(),
        }
    }

    /// What each list said before its last change, given the inputs `before`, which have the same case.
    /// A list with new numbers may come just ahead of the case that has them.
    pub(super) fn sites_left(&self, before: &Self) -> Sites {
        let (then, now, mut left) = (before.sites(), self.sites(), before.former_sites.clone());
        if then.areas != now.areas {
            left.areas = then.areas;
        }
        if then.profiles != now.profiles {
            left.profiles = then.profiles;
        }
        left
    }

    /// Names a list that has changed since `before` to follow its buses or elements into another `case`.
    pub(crate) fn list_meant_for(&self, case: &[u8], before: &Self) -> Option<&'static str> {
        let case = Case::parse(CASE, case).ok()?;
        let renumbering = case.renumbering(before.grid.case());
        let follows =
            |old: u64, new: u64| old != new && renumbering.number(old).is_none_or(|it| it == new);
        let (then, now) = (before.sites(), self.sites());
        if (then.areas.iter())
            .any(|(area, &old)| now.areas.get(area).is_some_and(|&new| follows(old, new)))
        {
            return Some(INTERFACES);
        }
        let has_followed = |(&old, profile): (&u64, &String)| {
            renumbering.number(old).is_some_and(|new| {
                now.profiles.get(&new) == Some(profile) && then.profiles.get(&new) != Some(profile)
            })
        };
        if then.profiles.iter().any(has_followed) {
            return Some(LOADS);
        }
        let next = Catalogue::new(&case);
        let mut lists = LISTS.into_iter().map(|it| it.0);
        lists.find(|it| {
            rows::follows(
                before.mentions(it),
                self.mentions(it).0,
                (&next, &renumbering),
            )
        })
    }

    /// Refuses an area or a profile that has kept a number which is another bus's now.
    pub(super) fn check_buses_kept(
        &self,
        before: &Self,
        renumbering: &Renumbering,
    ) -> Result<(), String> {
        let refusal = |what: &str, cause, list| {
            format!("{what} is at {cause}: deliver {list} with the new numbers")
        };
        let (former, then, now) = (&before.former_sites, before.sites(), self.sites());
        for (area, &bus) in (now.areas.iter()).filter(|it| then.areas.get(it.0) == Some(it.1)) {
            (renumbering.check_after(bus, former.areas.get(area).copied()))
                .map_err(|it| refusal(area, it, INTERFACES))?;
        }
        let has_followed = |(&bus, profile): (&u64, &String)| {
            renumbering.number(bus).and_then(|it| now.profiles.get(&it)) == Some(profile)
        };
        if !former.profiles.is_empty() && former.profiles.iter().all(has_followed) {
            return Ok(());
        }
        for (bus, profile) in then.profiles.iter().filter(|&it| !has_followed(it)) {
            if now.profiles.get(bus) == Some(profile) {
                (renumbering.check(*bus))
                    .map_err(|it| refusal(&format!("the profile {profile}"), it, LOADS))?;
            }
        }
        Ok(())
    }
}
