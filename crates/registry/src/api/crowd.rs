//! How often areas may ping. They all wait at once, and only the registry knows how many they are.

use protocol::Role;

use super::Visit;

/// With fewer areas for each replica, their pings fit, and get them away from a silent one sooner.
const CROWD: usize = 1500;
/// What each replica then gets at most, while heartbeats are late.
const PINGS_A_SECOND: usize = 1000;

impl Visit<'_> {
    pub fn ping_gap_ms(self) -> u32 {
        let areas = self.replica.peek(|ledger| ledger.area_ids().len());
        if areas < CROWD || self.caller.identity.role != Role::Area {
            return 0;
        }
        let voters = self.replica.node.log.voters();
        match areas / voters.last().map_or(1, |it| it.len().max(1)) {
            ..CROWD => 0,
            each => (1000 * each / PINGS_A_SECOND) as u32,
        }
    }
}
