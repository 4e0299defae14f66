//! The two folders that old history moves to, in a drill whose events name them.

use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::FutureExt;
use ledger::Horizon;
use registry::{History, StoreConfig};
use tokio::time::sleep;

use crate::events::{Action, Node};
use crate::faults::Strike;
use crate::files;
use crate::fleet::Fleet;
use crate::layout::{Layout, STATE};

pub const NAMES: [&str; 2] = ["store-1", "store-2"];
/// The replicas reach a store through this link, which is gone while it is down.
const MOUNT: &str = "mount";
const KEEP_CYCLES: u64 = 4;
const AUDIT_DAYS: f64 = 1.0 / 86_400.0;
const LOOK_EVERY: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Harm {
    Down(Duration),
    /// Each of these hits this share of its objects, and at least one.
    Loses(f64),
    Damages(f64),
}

pub struct Stores {
    layout: Arc<Layout>,
    /// For each, how many faults keep it down.
    outages: Mutex<[usize; 2]>,
}

/// The replicas' config, if the drill has stores.
pub fn history(fleet: &Fleet) -> Option<History> {
    let store = |name| StoreConfig {
        folder: Some(["..", name, MOUNT].iter().collect()),
        ..Default::default()
    };
    let mut actions = fleet.events.iter().map(|it| &it.action);
    let has_stores = actions.any(|it| matches!(it, Action::Harm(..) | Action::AwaitMoved));
    has_stores.then(|| History {
        keep_cycles: Some(KEEP_CYCLES),
        audit_days: Some(AUDIT_DAYS),
        store_is_replicated: false,
        stores: NAMES.map(store).into(),
    })
}

impl Stores {
    pub fn create(layout: Arc<Layout>) -> Result<Arc<Self>> {
        let stores = Self {
            layout,
            outages: Mutex::default(),
        };
        if history(&stores.layout.fleet).is_some() {
            for store in 0..NAMES.len() {
                files::create_folder(&stores.path(store, STATE))?;
                stores.mount(store)?;
            }
        }
        Ok(stores.into())
    }

    pub fn strike(self: &Arc<Self>, store: usize, harm: Harm) -> Result<Strike> {
        let mut heal = None;
        match harm {
            Harm::Down(lasts) => {
                self.count_outage(store, 1)?;
                let own = self.clone();
                heal = Some((lasts, async move { own.count_outage(store, -1) }.boxed()));
            }
            Harm::Loses(share) => self
                .some(store, share)
                .try_for_each(|it| files::remove(&it))?,
            Harm::Damages(share) => {
                (self.some(store, share)).try_for_each(|it| files::corrupt_newest(&it))?;
            }
        }
        Ok(Strike {
            hit: NAMES[store].into(),
            heal,
        })
    }

    /// Waits until all that is old enough in this cycle has moved, and each store alone has it whole.
    pub async fn moved(&self, cycle: u64) -> Result<()> {
        loop {
            if let Some(Horizon { extent, moves, .. }) = self.horizon()
                && (extent.due + KEEP_CYCLES >= cycle || cycle <= KEEP_CYCLES + 1)
                && (0..NAMES.len()).all(|store| {
                    let folder = self.path(store, STATE);
                    moves.iter().all(|&it| registry::has_move(&folder, it))
                })
            {
                return Ok(());
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// The furthest in any replica's log.
    fn horizon(&self) -> Option<Horizon> {
        let state = |index| self.layout.folder(Node::Replica(index)).join(STATE);
        let each = (0..self.layout.fleet.replicas).flat_map(|it| registry::horizon_in(&state(it)));
        each.max_by_key(|it| it.moves.len())
    }

    fn some(&self, store: usize, share: f64) -> impl Iterator<Item = PathBuf> {
        let mut all = files::list(&self.path(store, STATE));
        all.sort();
        let count = move |objects: u32| (f64::from(objects) * share).ceil();
        let is_hit = move |at| at == 0 || count(at + 1) > count(at);
        (0..)
            .zip(all)
            .filter_map(move |(at, it)| is_hit(at).then_some(it))
    }

    fn count_outage(&self, store: usize, change: isize) -> Result<()> {
        let outages = &mut self.outages.lock().expect("no holder panics")[store];
        *outages = outages.saturating_add_signed(change);
        match *outages {
            0 => self.mount(store),
            _ => files::remove(&self.path(store, MOUNT)),
        }
    }

    fn mount(&self, store: usize) -> Result<()> {
        let link = self.path(store, MOUNT);
        symlink(STATE, &link).with_context(files::name(&link))
    }

    fn path(&self, store: usize, name: &str) -> PathBuf {
        self.layout
            .root
            .join("cluster")
            .join(NAMES[store])
            .join(name)
    }
}
