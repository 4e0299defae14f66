//! An administrator holds and releases one area beside the faults, and looks whether each
//! acknowledged order stands. Copies of earlier ones, acknowledged or not, may arrive at any time.

use std::time::Duration;

use ledger::{SetStanding, Standing};
use protocol::{Client, Error};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use crate::world::replica_name;
use crate::{Verdict, World};

const AREA: &str = "a4";
const LIMIT: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Ends with what it found wrong, and with the area released.
pub struct Orders(JoinHandle<Vec<String>>);

impl Orders {
    pub fn give(world: &mut World, lasting: Duration) -> Self {
        let (admin, mut random) = (world.admin(), ChaCha8Rng::from_rng(&mut world.random));
        let (network, replicas) = (world.network.clone(), world.replicas);
        Self(world.spawn(async move {
            let (end, mut found) = (Instant::now() + lasting, Vec::new());
            while Instant::now() < end {
                let standing = [Standing::Held, Standing::Active][random.random_range(0..2)];
                let patience = Duration::from_millis(random.random_range(200..4000));
                let hasty = admin.giving_up_after(patience);
                // If the order meets this cut, its copy is held until the next has been given.
                let cut = replica_name(random.random_range(1..=replicas));
                let ordered = order(&hasty, standing, || {
                    _ = network.lock().blocked.insert(("admin".into(), cut.clone()))
                })
                .await;
                network.lock().blocked.retain(|(_, to)| *to == cut);
                if ordered.is_ok() {
                    let looks = random.random_range(1..20);
                    found.extend(watch(&hasty, standing, looks).await.ok().flatten());
                }
                sleep(LOOK_EVERY).await;
            }
            network.lock().blocked.clear();
            while order(&admin, Standing::Active, || ()).await.is_err() {}
            found
        }))
    }

    /// [`World::finish`], whose checker knows of no holds, and so takes each for a needless fallback.
    pub fn finish(self, mut world: World) -> Verdict {
        let found = world.call(LIMIT, self.0).and_then(Result::ok);
        (world.failures).extend(found.unwrap_or(vec!["the last order never finished".into()]));
        let mut verdict = world.finish();
        let needless = format!("{AREA} is on fallback although");
        (verdict.violations).retain(|it| !it.evidence.contains(&needless));
        verdict
    }
}

async fn order(admin: &Client, standing: Standing, before: impl FnOnce()) -> Result<(), Error> {
    let order = SetStanding {
        area: AREA.into(),
        standing,
        note: String::new(),
    };
    let seen = admin.overview().await?.revision;
    before();
    admin.order(order, seen).await
}

/// What contradicts an order that has just been acknowledged, if anything does.
async fn watch(admin: &Client, standing: Standing, looks: u32) -> Result<Option<String>, Error> {
    let mut unpublished = admin.view(AREA).await?.cycle.number;
    for _ in 0..looks {
        let view = admin.view(AREA).await?;
        if view.status.standing != standing {
            let now = view.status.standing;
            return Ok(Some(format!("{AREA} was made {standing}, and is {now}")));
        }
        while standing == Standing::Held && unpublished < view.cycle.number {
            let schedule = admin.schedule(unpublished).await?;
            if (schedule.part(AREA)).is_some_and(|it| it.basis.version().is_some()) {
                let found = format!("cycle {unpublished} dispatches {AREA}, which was held");
                return Ok(Some(found));
            }
            unpublished += 1;
        }
        sleep(LOOK_EVERY).await;
    }
    Ok(None)
}
