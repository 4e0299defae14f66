//! Where a copy stands in a pool: whether it may claim the area, and which machine has its other copy.
//!
//! The [`Homes`] in the registry's note decide. The registry takes a note only from the active
//! incarnation, so the pool needs no leader. See `journal/pool.md`.

use std::convert::Infallible;
use std::sync::Arc;

use disk::{Disk, Format, offload};
use jiff::Timestamp;
use planted::Bug;
use pool::Seat;
use serde::{Deserialize, Serialize};
use station::state::{EarlierHomes, Homes, TICK};
use tokio::sync::watch;
use tokio::time::sleep;

/// A registry that is restored may name machines that no longer have the area.
const FILE: &str = "homes";
const FORMAT: Format = Format {
    name: "area's machines",
    version: 2,
};
/// It has only homes, and those name no folders.
const FIRST_FORMAT: Format = Format {
    version: 1,
    ..FORMAT
};

#[derive(Serialize, Deserialize)]
struct Saved {
    homes: Homes,
    folder: u64,
    was_noted: bool,
}

#[derive(Clone, Default, PartialEq)]
pub struct Whereabouts {
    /// The highest that the registry is known to have taken.
    pub homes: Option<Homes>,
    /// What this copy has the registry note, while it is active.
    pub proposed: Option<Homes>,
    /// The machine that is to be its standby, and whether it is being filled in place of the named one.
    pub joining: Option<(String, bool)>,
    /// Whether a person has let it claim the area though it isn't named.
    pub is_recovering: bool,
    /// Whether the named copies have all that it holds, and it takes nothing more.
    pub has_left: bool,
    /// Whether any homes have named its folder. An empty disk takes its machine's place at once.
    was_noted: bool,
    /// The machine that last answered as its standby, and its folder.
    met: Option<(String, u64)>,
}

impl Whereabouts {
    /// Whether no change of this copy's making is under way.
    pub fn is_settled(&self) -> bool {
        self.proposed.is_none() || self.proposed == self.homes
    }
}

pub struct Place {
    pub machine: String,
    /// Tells this copy from another that has had its machine's name.
    pub folder: u64,
    pub is_alone: bool,
    pub whereabouts: watch::Sender<Whereabouts>,
    /// Held while the standby is changed.
    pub turn: tokio::sync::Mutex<()>,
}

impl Place {
    /// A folder that has no id yet gets the `fresh` one. It blocks.
    pub fn open(Seat { machine, is_alone }: Seat, disk: &dyn Disk, fresh: u64) -> Self {
        let saved: Option<Saved> = FORMAT.load(disk, FILE).ok().flatten();
        let earlier = || FIRST_FORMAT.load::<EarlierHomes>(disk, FILE).ok().flatten();
        let folder = saved.as_ref().map_or(fresh, |it| it.folder);
        let whereabouts = Whereabouts {
            was_noted: saved.as_ref().is_some_and(|it| it.was_noted),
            homes: (saved.map(|it| it.homes)).or_else(|| earlier().map(Into::into)),
            ..Whereabouts::default()
        };
        Self {
            machine,
            folder,
            is_alone,
            whereabouts: watch::Sender::new(whereabouts),
            turn: Default::default(),
        }
    }

    pub fn now(&self) -> Whereabouts {
        self.whereabouts.borrow().clone()
    }

    pub fn change(&self, change: impl FnOnce(&mut Whereabouts)) {
        self.whereabouts.send_if_modified(|own| {
            let before = own.clone();
            change(own);
            own.was_noted |= self.noted_folder(own) == Some(self.folder);
            *own != before
        });
    }

    /// From the registry or another copy, in any order.
    pub fn hear(&self, homes: Option<Homes>) {
        self.change(|own| {
            own.homes = own.homes.take().max(homes);
            // Either this copy has been displaced and can note nothing, or those are from before a restore.
            if let Some((proposed, heard)) = own.proposed.as_mut().zip(own.homes.as_ref())
                && *heard > *proposed
            {
                proposed.number = heard.number + 1;
            }
        });
    }

    /// Until an area has homes, any copy is at home.
    pub fn is_named(&self) -> bool {
        let own = self.whereabouts.borrow();
        let is_named = own.homes.iter().all(|it| it.has(&self.machine));
        drop(own);
        is_named && !self.is_replaced()
    }

    fn noted_folder(&self, own: &Whereabouts) -> Option<u64> {
        own.homes.as_ref()?.folders.get(&self.machine).copied()
    }

    /// Whether the area has had this folder, and now has another on a machine of this name.
    pub fn is_replaced(&self) -> bool {
        let own = self.whereabouts.borrow();
        own.was_noted && self.noted_folder(&own).is_some_and(|it| it != self.folder)
    }

    /// The next homes, with this copy active.
    fn homes_after(
        &self,
        own: &Whereabouts,
        last: Option<&Homes>,
        now: Timestamp,
        standby: Option<&str>,
    ) -> Homes {
        let mut homes = Homes::after(last, now, &self.machine, standby);
        let met = own.met.clone().filter(|it| Some(&*it.0) == standby);
        homes.folders.extend(met);
        homes.folders.insert(self.machine.clone(), self.folder);
        homes
    }

    pub fn name_standby(&self, machine: &str, now: Timestamp) {
        self.change(|own| {
            let next = |last| self.homes_after(own, Some(last), now, Some(machine));
            own.proposed = own.proposed.as_ref().map(next);
        });
    }

    /// That machine's address has led the active copy to this folder, which shuts out any other.
    pub fn meet(&self, machine: String, folder: u64, now: Timestamp) {
        self.change(|it| it.met = Some((machine.clone(), folder)));
        let own = self.now();
        let is_news = |it: &Homes| {
            it.standby.as_ref() == Some(&machine) && it.folders.get(&machine) != Some(&folder)
        };
        if own.is_settled() && own.joining.is_none() && own.proposed.iter().any(is_news) {
            self.name_standby(&machine, now);
        }
    }

    pub fn may_claim(&self) -> bool {
        self.is_named() || self.now().is_recovering || Bug::UnnamedCopyClaims.is_planted()
    }

    /// `first` is the other machine of an area that has no homes yet.
    pub fn partner(&self, first: Option<&str>) -> Option<String> {
        let own = self.whereabouts.borrow();
        match (&own.joining, own.proposed.as_ref().or(own.homes.as_ref())) {
            (Some((machine, true)), _) => Some(machine.clone()),
            (_, Some(homes)) => homes.partner_of(&self.machine).map(Into::into),
            (_, None) => first.map(Into::into),
        }
    }

    pub fn take_over(&self, first: Option<&str>, now: Timestamp) {
        // A machine that has been taken out of the pool must not come back and claim the area.
        let standby = self
            .partner(first)
            .filter(|_| self.is_named() && !self.is_alone);
        self.change(|own| {
            own.met = None;
            let homes = self.homes_after(own, own.homes.as_ref(), now, standby.as_deref());
            (own.proposed, own.is_recovering) = (Some(homes), false);
        });
    }

    /// Whether the registry names this machine alone, in a pool that has no other.
    pub fn needs_no_standby(&self) -> bool {
        let own = self.whereabouts.borrow();
        self.is_alone && own.proposed.is_some() && own.is_settled()
    }

    pub fn stand_by(&self) {
        self.change(|own| (own.proposed, own.joining) = (None, None));
    }

    /// Nothing waits for this, since the registry has them.
    pub async fn keep_saved(&self, disk: &Arc<dyn Disk>) -> Infallible {
        let mut changes = self.whereabouts.subscribe();
        let mut saved = changes.borrow().homes.clone();
        loop {
            _ = changes.wait_for(|it| it.homes != saved).await;
            let own = self.now();
            let file = Saved {
                homes: own.homes.expect("they are never forgotten"),
                folder: self.folder,
                was_noted: own.was_noted,
            };
            let save = move |disk: &dyn Disk| FORMAT.save(disk, FILE, &file).map(|()| file.homes);
            match offload(disk, save).await {
                Ok(homes) => saved = Some(homes),
                Err(_) => sleep(10 * TICK).await,
            }
        }
    }
}

#[test]
fn the_homes_that_the_last_release_saved_still_name_a_copy() {
    let disk = disk::SimulatedDisk::new(0);
    let saved = (7_u64, "m1", Some("m2"));
    FIRST_FORMAT.save(&disk, FILE, &saved).unwrap();
    for (machine, is_named) in [("m2", true), ("m3", false)] {
        let seat = Seat {
            machine: machine.into(),
            is_alone: false,
        };
        let place = Place::open(seat, &disk, 1);
        assert_eq!(place.is_named(), is_named);
        assert_eq!(place.partner(None).as_deref(), Some("m1"));
    }
}
