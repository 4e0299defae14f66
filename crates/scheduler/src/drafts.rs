//! Offers a solve's setpoints to the registry as a draft, while the solve checks its contingencies.
//!
//! No schedule rests on a draft. One that is wrong, refused or late costs only the time that it would have saved.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use ledger::Frozen;
use prometheus_client::metrics::counter::Counter;
use protocol::Client;
use summary::{Basis, Part};
use tokio::sync::watch;
use tokio::time::sleep;

/// A solve that ends sooner than this after its setpoints gains nothing, since areas would verify twice.
const LEAST_GAIN: Duration = Duration::from_millis(50);
/// For each gate, since every replica writes each one to its disk.
const MOST_OFFERED: usize = 3;

/// Each frozen area's basis, and whether the optimiser gives it setpoints.
pub type Outline = Vec<(Basis, bool)>;

/// Takes an outline, and those areas' setpoints.
pub type Listener = Arc<dyn Fn(&Outline, Vec<Vec<Vec<f64>>>) + Send + Sync>;

/// The setpoints of the solve under way, if it has got so far.
pub type Latest = watch::Sender<Option<Arc<(Outline, Vec<Vec<Vec<f64>>>)>>>;

pub fn parts(frozen: &Frozen, outline: &Outline, setpoints: Vec<Vec<Vec<f64>>>) -> Vec<Part> {
    let mut setpoints = setpoints.into_iter();
    let part =
        |((id, area), &(basis, is_solved)): ((&String, &ledger::FrozenArea), &(Basis, bool))| {
            let fallback = || vec![area.fallback.to_vec(); frozen.cycle.periods as usize];
            Part {
                area: id.clone(),
                basis,
                ties: area.ties.clone(),
                setpoints: is_solved
                    .then(|| setpoints.next())
                    .flatten()
                    .unwrap_or_else(fallback),
            }
        };
    frozen.areas.iter().zip(outline).map(part).collect()
}

/// Runs from a gate to its schedule. Areas take the first that comes, since its scheduler will probably win.
pub async fn keep_offering(
    client: &Client,
    cycle: u64,
    latest: &Latest,
    offered: &Counter,
) -> Infallible {
    let (mut changes, mut count) = (latest.subscribe(), 0);
    while count < MOST_OFFERED {
        _ = changes.changed().await;
        // A solve that began ahead of the gate knows no ties, and no count of refreezes.
        let ((), frozen) = tokio::join!(sleep(LEAST_GAIN), client.frozen(cycle));
        let draft = changes.borrow_and_update().clone();
        let (Some(draft), Ok(frozen)) = (draft, frozen) else {
            continue;
        };
        count += 1;
        let parts = parts(&frozen, &draft.0, draft.1.clone());
        let mut newer = changes.clone();
        // The end of its solve leaves it going, since publishing needs the same shares.
        let outdated = async { while newer.changed().await.is_ok() && newer.borrow().is_none() {} };
        tokio::select! {
            biased;
            outcome = client.offer_draft(&frozen, &parts) => match outcome {
                Ok(()) => {
                    offered.inc();
                    tracing::info!(cycle, "a draft is stored");
                }
                Err(error) => tracing::info!(%error, "a draft was not taken"),
            },
            () = outdated => {}
        }
    }
    pending().await
}
