//! A scheduler that picks random setpoints, and now and then offers some outside a set.

use std::cell::Cell;
use std::num::NonZeroUsize;
use std::rc::Rc;
use std::time::Duration;

use ledger::Frozen;
use protocol::{Client, Error};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use summary::{Basis, Costs, Header, Part, Schedule, Summary};
use tokio::time::{sleep, timeout};

use crate::site::REACH;

/// Counts the schedules that have begun to be published in pieces.
pub type Offers = Rc<Cell<u64>>;

/// Races its twin to publish for every closed gate. With `offers`, it does so in pieces.
pub async fn run(client: Client, seed: u64, offers: Option<Offers>) -> String {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    loop {
        if let Err(error) = attempt(&client, &mut random, offers.as_ref()).await {
            tracing::debug!(%error, "no schedule this time");
            sleep(Duration::from_millis(50)).await;
        }
    }
}

async fn attempt(
    client: &Client,
    random: &mut ChaCha8Rng,
    offers: Option<&Offers>,
) -> Result<(), Error> {
    let overview = client.overview().await?;
    if overview.cycle.closed_at.is_none() {
        return client.watch_gate(&overview).await.map(drop);
    }
    let (frozen, inputs) =
        futures::try_join!(client.frozen(overview.cycle.number), client.inputs())?;
    let schedule = solve(client, &frozen, random).await?;
    sleep(Duration::from_millis(random.random_range(0..200))).await;
    // As one does whose watch has been held up.
    let used = inputs
        .version
        .saturating_sub(u64::from(inputs.version > 0 && random.random_bool(0.3)));
    let Some(offers) = offers else {
        return client.publish_from(&frozen, &schedule, None, used).await;
    };
    let (header, parts) = (schedule.header().clone(), schedule.parts().into());
    let grid = Vec::from_iter((0..random.random_range(0..3) * 100).map(|_| random.random::<u8>()));
    let schedule = Schedule::with_grid(header, parts, grid, Default::default());
    let client = client.sharing_by(NonZeroUsize::MIN.saturating_add(random.random_range(0..3)));
    offers.set(offers.get() + 1);
    if random.random() {
        // Its setpoints may yet change, and its copies may grow old.
        let other = solve(&client, &frozen, random).await?;
        let draft = if random.random_bool(0.7) {
            &schedule
        } else {
            &other
        };
        _ = timeout(
            Duration::from_millis(500),
            client.offer_draft(&frozen, draft.parts()),
        )
        .await;
        sleep(Duration::from_millis(
            [0, 0, 50, 300, 5000][random.random_range(0..5)],
        ))
        .await;
        offers.set(offers.get() + 1);
    }
    client.publish_from(&frozen, &schedule, None, used).await
}

async fn solve(
    client: &Client,
    frozen: &Frozen,
    random: &mut ChaCha8Rng,
) -> Result<Schedule, Error> {
    let mut parts = Vec::new();
    for (id, area) in &frozen.areas {
        let mut setpoints = vec![area.fallback.into(); frozen.cycle.periods as usize];
        if let Basis::Summary { digest, .. } = area.basis {
            let payloads = client.fetch(&[digest]).await?;
            let summary = Summary::decode(&payloads[0]).map_err(Error::invalid)?;
            let mut point = summary.periods[0].plan;
            point[0] += REACH * random.random_range(-1.03..1.03);
            setpoints.fill(point.into());
            // A real area's has columns for its stores too.
            if summary.periods[0].columns.len() > point.len() {
                setpoints = dispatcher::complete(&summary, &vec![point; setpoints.len()])
                    .unwrap_or_default();
            }
        }
        parts.push(Part {
            area: id.clone(),
            basis: area.basis,
            ties: area.ties.clone(),
            setpoints,
        });
    }
    let header = Header {
        cycle: frozen.cycle.number,
        start: frozen.cycle.start,
        costs: Costs::default(),
        congested: Vec::new(),
    };
    Ok(Schedule::new(header, parts))
}
