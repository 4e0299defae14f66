//! The network's limits alone, for a prover whose own bounds leave a centre no room.

use grid::{Day, Period};

use crate::network::Network;
use crate::physics::{Blends, Effort, Tube};
use crate::skeleton::Skeleton;
use crate::{Budget, Cause, Cells, Refused, retries};

/// A summariser can't wait for more, without knees and with them.
const MOST_TRIES: [u32; 2] = [3, 12];

/// One day's network.
pub struct Appeal(Network);

impl Appeal {
    pub fn new(day: &Day) -> Result<Self, Refused> {
        Network::new(day).map(Self)
    }

    /// Confirms that every blend has a power flow within those limits. It takes the devices' own as checked.
    pub fn confirm(
        &self,
        day: &Day,
        period: (usize, &Period),
        cells: &Cells,
        budget: &Budget,
    ) -> Result<(), Cause> {
        let attempt = |skeleton: &Skeleton, parts: u32, effort: Effort, tube: &mut Tube| {
            retries::shares(parts).try_for_each(|shares| {
                let blends =
                    Blends::new((day, &self.0), period, skeleton, &cells.witnesses, shares)?;
                blends.confirm(false, effort, tube).map(drop)
            })
        };
        let mut skeleton = match cells.witnesses.len() {
            1 => Skeleton::lone(),
            _ => Skeleton::new(cells)?,
        };
        skeleton.budget = budget.clone();
        let has_knees = period.1.has_ramps();
        retries::last_resort(
            &skeleton,
            has_knees,
            MOST_TRIES[usize::from(has_knees)],
            &attempt,
        )
    }
}

impl std::fmt::Debug for Appeal {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.write_str("Appeal")
    }
}
