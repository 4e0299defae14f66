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
    pub state: Arc<dyn Disk>,
    pub keys: Arc<dyn Disk>,
}

impl Former {
    /// A new life, which is saved before any other replica hears of it.
    pub async fn begin_life(&self, me: ReplicaId, process: u128) -> Life {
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
    pub(super) async fn save(&self, life: &Life, rivals: &[Boot]) -> bool {
        let save = |disk, file, boots: Vec<Boot>| {
            let boots = [&boots, rivals].concat();
            offload(disk, move |disk| FORMAT.save(disk, file, &boots))
        };
        let all = save(&self.state, BOOTS_FILE, life.to_save());
        let own = save(&self.keys, OWN_FILE, life.own_starts());
        tokio::join!(all, own).0.is_ok()
    }
}
