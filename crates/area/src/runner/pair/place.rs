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
use station::state::{Homes, TICK};
use tokio::sync::watch;
use tokio::time::sleep;

/// A registry that is restored may name machines that no longer have the area.
const FILE: &str = "homes";
const FORMAT: Format = Format {
    name: "area's machines",
    version: 1,
};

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
}

impl Whereabouts {
    /// Whether no change of this copy's making is under way.
    pub fn is_settled(&self) -> bool {
        self.proposed.is_none() || self.proposed == self.homes
    }
}

pub struct Place {
    pub machine: String,
    pub is_alone: bool,
    pub whereabouts: watch::Sender<Whereabouts>,
    /// Held while the standby is changed.
    pub turn: tokio::sync::Mutex<()>,
}

impl Place {
    /// It blocks.
    pub fn open(Seat { machine, is_alone }: Seat, disk: &dyn Disk) -> Self {
        let whereabouts = Whereabouts {
            homes: FORMAT.load(disk, FILE).ok().flatten(),
            ..Whereabouts::default()
        };
        Self {
            machine,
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
        own.homes.iter().all(|it| it.has(&self.machine))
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
            let homes = Homes::after(own.homes.as_ref(), now, &self.machine, standby.as_deref());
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
            let homes = self.now().homes.expect("they are never forgotten");
            let save = move |disk: &dyn Disk| FORMAT.save(disk, FILE, &homes).map(|()| homes);
            match offload(disk, save).await {
                Ok(homes) => saved = Some(homes),
                Err(_) => sleep(10 * TICK).await,
            }
        }
    }
}
