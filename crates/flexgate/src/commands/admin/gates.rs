//! Working the gate by hand. Schedulers do all of this by the clock.

use anstream::println;
use anyhow::Result;
use ledger::{ConfirmLeap, Delay, Skip};

use super::Order;
use crate::commands::cluster::Cluster;

// Each names its cycle, so that an order given a moment too late can't hit the next one.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Close an open gate later than it is due, within the exchange's limit
    Delay {
        /// The cycle's number, as `status` shows it
        cycle: u64,
        /// The whole delay, counted from when the gate was due
        #[arg(long)]
        seconds: u32,
        #[command(flatten)]
        order: Order,
    },
    /// Close a gate now
    Close {
        /// The cycle's number, as `status` shows it
        cycle: u64,
        #[command(flatten)]
        cluster: Cluster,
    },
    /// End a closed cycle with no schedule. Every area holds its exchange
    Skip {
        /// The cycle's number, as `status` shows it
        cycle: u64,
        /// How many periods later the next cycle starts
        #[arg(long, value_name = "PERIODS", default_value_t = 1)]
        advance: u32,
        #[command(flatten)]
        order: Order,
    },
    /// Say that the clocks, which have gone back, were ahead before and are right now. The periods that
    /// were scheduled too early are scheduled again, and statements drop their first lines for good
    ConfirmLeap {
        /// The cycle that was open when the clocks went back, as `status` or the timeline shows it
        cycle: u64,
        #[command(flatten)]
        order: Order,
    },
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Delay {
                cycle,
                seconds,
                order:
                    Order {
                        note: cause,
                        cluster,
                    },
            } => {
                let delay = Delay {
                    cycle,
                    seconds,
                    cause,
                };
                cluster.run(async |client| Ok(client.call(delay).await?))?;
                println!("the gate of cycle {cycle} is delayed by at least {seconds} s");
            }
            Self::Close { cycle, cluster } => {
                let frozen = cluster.run(async |client| {
                    let delay_s = client.overview().await?.cycle.delay_s;
                    Ok(client.close_after(cycle, Some(delay_s)).await?)
                })?;
                let areas = frozen.areas.values();
                let held = areas.filter(|area| area.basis.reason().is_some()).count();
                println!("the gate of cycle {cycle} is closed, with {held} areas on fallback");
            }
            Self::Skip {
                cycle,
                advance,
                order:
                    Order {
                        note: cause,
                        cluster,
                    },
            } => {
                let skip = Skip {
                    cycle,
                    advance,
                    cause,
                };
                cluster.run(async |client| Ok(client.call(skip).await?))?;
                println!("cycle {cycle} is skipped");
            }
            Self::ConfirmLeap {
                cycle,
                order: Order { note, cluster },
            } => {
                cluster.run(async |client| Ok(client.call(ConfirmLeap { cycle, note }).await?))?;
                println!(
                    "the clocks count as ahead until cycle {cycle}. If that is still open, a scheduler now goes back"
                );
            }
        }
        Ok(())
    }
}
