//! The boots that a replica has known, kept for its next start.
//!
//! A replica that is no member may run on with old boots of this one, which must not pass for a
//! rival's. So its own are kept beside the key too, where they outlast a lost state folder.

use std::sync::Arc;

use disk::{Disk, Format, offload};

use crate::rule::{Boot, Life, ReplicaId};

pub const BOOTS_FILE: &str = "boots";
const OWN_FILE: &str = "own-boots";
const FORMAT: Format = Format {
    name: "boots",
    version: 1,
};

/// The folders that hold the files. One that fails stops no start.
pub struct Former {
    pub(super) state: Arc<dyn Disk>,
    keys: Arc<dyn Disk>,
    /// What was last saved beside the key.
    own: Vec<Boot>,
}

impl Former {
    pub fn new(state: Arc<dyn Disk>, keys: Arc<dyn Disk>) -> Self {
        let own = Vec::new();
        Self { state, keys, own }
    }

    /// A new life, which is saved before any other replica hears of it.
    pub async fn begin_life(&mut self, me: ReplicaId, process: u128) -> Life {
        let load = async |disk, file| {
            let loaded = offload(disk, move |disk| FORMAT.load::<Vec<Boot>>(disk, file)).await;
            loaded.ok().flatten().unwrap_or_default()
        };
        let (former, earlier) =
            tokio::join!(load(&self.state, BOOTS_FILE), load(&self.keys, OWN_FILE));
        let life = Life::begin_after(me, process, &former, &earlier);
        self.save(&life, &[]).await;
        life
    }

    /// Says whether a start will recall the others' boots. Two calls must not overlap.
    pub(super) async fn save(&mut self, life: &Life, rivals: &[Boot]) -> bool {
        let [all, own] = [life.to_save(), life.own_starts()].map(|it| [&it, rivals].concat());
        let save = |disk, file, boots: Vec<Boot>| {
            offload(disk, move |disk| FORMAT.save(disk, file, &boots))
        };
        // Another replica's start waits for this, and needs nothing of the key's disk.
        let beside_the_key = async {
            if own != self.own && save(&self.keys, OWN_FILE, own.clone()).await.is_ok() {
                self.own = own;
            }
        };
        let (all, ()) = tokio::join!(save(&self.state, BOOTS_FILE, all), beside_the_key);
        all.is_ok()
    }
}
