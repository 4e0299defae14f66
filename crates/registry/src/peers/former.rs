//! The boots that a replica has known, kept for its next start.
//!
//! A replica that is no member may run on with old boots of this one, which must not pass for a
//! rival's. So they are kept beside the key too, where they outlast a lost state folder.

use std::sync::Arc;

use disk::{Disk, Format, offload};
use futures::future::join_all;

use crate::rule::{Boot, Life, ReplicaId};

pub const BOOTS_FILE: &str = "boots";
const FORMAT: Format = Format {
    name: "boots",
    version: 1,
};

/// The folders that hold the file. One that fails stops no start.
#[derive(Default)]
pub struct Former(pub Vec<Arc<dyn Disk>>);

impl Former {
    /// A new life, which is saved before any other replica hears of it.
    pub async fn begin_life(&self, me: ReplicaId, process: u128) -> Life {
        let load = |disk| offload(disk, |disk| FORMAT.load::<Vec<Boot>>(disk, BOOTS_FILE));
        let mut files = join_all(self.0.iter().map(load))
            .await
            .into_iter()
            .flatten()
            .flatten();
        // The files may be of two histories, in which the others' boots never followed each other.
        let mut former = files.next().unwrap_or_default();
        former.extend(files.flatten().filter(|it| it.replica == me));
        let life = Life::begin(me, process, &former);
        self.save(life.to_save()).await;
        life
    }

    /// Says whether the first folder has them, whose word on the others counts. Two calls must not overlap.
    pub(super) async fn save(&self, boots: Vec<Boot>) -> bool {
        let save = |disk| {
            let boots = boots.clone();
            offload(disk, move |disk| FORMAT.save(disk, BOOTS_FILE, &boots))
        };
        let saved = join_all(self.0.iter().map(save)).await;
        saved.first().is_some_and(Result::is_ok)
    }
}
