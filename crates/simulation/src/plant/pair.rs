//! What a run with two copies of the area adds: the plant's choice between them, and promise 9.

use std::time::Duration;

use area::runner::hand_over;
use protocol::Role;
use rand::Rng;

use super::{AREA, COPIES, Run};

/// From the active copy's loss to the standby's outputs.
pub const TAKEOVER: Duration = Duration::from_secs(15);

impl Run {
    /// The plant follows the copy that names the highest incarnation that it has ever seen, or else holds.
    pub(super) fn choose_copy(&mut self) {
        if self.hosts.len() == 1 || self.is_registry_restored {
            return;
        }
        let named = Vec::from_iter(self.hosts.iter().map(|it| it.named()));
        for (copy, incarnation) in named.iter().enumerate() {
            if let Some(incarnation) = *incarnation
                && *self.writers.entry(incarnation).or_insert(copy) != copy
            {
                (self.world.failures)
                    .push(format!("both copies have named incarnation {incarnation}"));
            }
        }
        let highest = self.writers.last_key_value();
        let followed = highest.filter(|(it, copy)| named[**copy] == Some(**it));
        self.feeder.outputs = followed.map(|it| self.hosts[*it.1].outputs());
    }

    pub(super) fn followed(&self) -> usize {
        self.writers.last_key_value().map_or(0, |it| *it.1)
    }

    /// It goes on beside whatever faults come next.
    pub(super) fn hand_over(&mut self, copy: usize) {
        let client = self.world.client(Role::Area, COPIES[copy]);
        let own = self.hosts[copy].remote(COPIES[copy]);
        (self.world).spawn(async move {
            let outcome = hand_over(AREA, &client, &own, TAKEOVER).await;
            tracing::info!(?outcome, "a handover has ended");
        });
    }

    /// After a calm, one fault strikes the active copy. The other must take over in time, and what was told
    /// for the running period must stay unless the batteries' charge may have come to matter.
    pub(super) fn check_takeover(&mut self) {
        self.heal();
        COPIES[..2].iter().for_each(|it| self.world.start(it));
        self.feeder.loads.clear();
        self.forecast(0);
        self.deliver("outages.csv", "id");
        self.watch(2 * TAKEOVER);
        self.read();
        self.watch(super::PROMISED);
        let (active, period) = (self.followed(), self.feeder.period());
        let before = self.feeder.told(period).filter(|it| it.is_scheduled);
        let before = before.filter(|_| self.feeder.has_leeway(period));
        // A handover waits for a gate that is near.
        let is_clear = self.feeder.time + self.lead + 5 * TAKEOVER < super::start_of(self.open);
        let kind = self.world.random.random_range(0..4 + u8::from(is_clear));
        match kind {
            0 => self.world.kill(COPIES[active], crate::Loss::Unsynced),
            1 => self.world.set_paused(COPIES[active], true),
            2 => self.world.set_cut(COPIES[active], true),
            3 => {
                self.wipe(active);
                self.world.start(COPIES[active]);
            }
            _ => self.hand_over(active),
        }
        for _ in 0..TAKEOVER.div_duration_f64(super::LOOK) as usize {
            self.watch(super::LOOK);
            // Until it turns, a plant finds nothing on a wiped machine.
            let is_wiped = kind == 3 && self.followed() == active;
            if before.is_some()
                && !is_wiped
                && self.feeder.period() == period
                && self.feeder.told(period) != before
            {
                let (time, mwh, after) =
                    (self.feeder.time, self.feeder.mwh, self.feeder.told(period));
                let alarm = self.hosts[self.followed()]
                    .station()
                    .and_then(|it| it.status.borrow().alarm.clone());
                return self.world.failures.push(format!(
                    "at {time}, with {mwh:.3?} MWh, takeover {kind} moved {before:?} to {after:?}: {alarm:?}"
                ));
            }
        }
        if self.followed() == active {
            (self.world.failures).push(format!("takeover {kind} took over {TAKEOVER:?}"));
        }
        self.judge();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plant::REPLICAS;
    use crate::world::replica_name;

    #[test]
    fn a_handover_waits_for_the_true_gate_and_not_for_what_an_early_one_foretells() {
        let folder = tempfile::tempdir().unwrap();
        let mut run = Run::new(1, 2, folder.path());
        run.world.begin().unwrap();
        let go_to = |run: &mut Run, second| {
            let now = run.feeder.time.as_duration().unsigned_abs();
            run.skip_by(Duration::from_secs(second).saturating_sub(now + TAKEOVER));
            run.read();
            run.watch(TAKEOVER);
        };
        for minute in [0, 10, 25, 38] {
            go_to(&mut run, 60 * minute);
            run.world.close_gate();
            run.watch(TAKEOVER);
        }
        for (second, moves) in [(53 * 60, true), (54 * 60 + 30, false)] {
            go_to(&mut run, second);
            let active = run.followed();
            run.hand_over(active);
            run.watch(TAKEOVER);
            assert_eq!(run.followed() != active, moves);
        }
    }

    /// No battery can carry the new load, and the move may begin before the area has found that out.
    #[test]
    fn a_handover_asks_no_summary_of_an_area_that_could_make_none() {
        for after_ms in [40, 60, 1000] {
            let folder = tempfile::tempdir().unwrap();
            let mut run = Run::new(1, 2, folder.path());
            run.world.begin().unwrap();
            run.watch(TAKEOVER);
            run.world.close_gate();
            run.watch(TAKEOVER);
            run.feeder.loads.extend((1..30).map(|it| (it, 50.0)));
            run.forecast(0);
            run.world.run_for(Duration::from_millis(after_ms));
            let active = run.followed();
            let client = run.world.client(Role::Area, COPIES[active]);
            let own = run.hosts[active].remote(COPIES[active]);
            let moved = async move { hand_over(AREA, &client, &own, TAKEOVER).await };
            let moved = run.world.call(2 * TAKEOVER, moved).unwrap();
            assert!(matches!(moved, Ok(true)), "after {after_ms} ms: {moved:?}");
        }
    }

    #[test]
    fn a_handover_that_has_failed_moves_nothing_later() {
        let folder = tempfile::tempdir().unwrap();
        let mut run = Run::new(1, 2, folder.path());
        run.world.begin().unwrap();
        run.watch(TAKEOVER);
        run.world.close_gate();
        run.watch(TAKEOVER);
        let (active, before) = (run.followed(), run.writers.clone());
        for id in 1..=REPLICAS {
            run.world.cut_link(COPIES[1 - active], &replica_name(id));
        }
        run.hand_over(active);
        run.watch(2 * TAKEOVER);
        run.heal();
        run.watch(TAKEOVER);
        assert_eq!(run.writers, before);

        run.hand_over(active);
        run.watch(TAKEOVER);
        assert_ne!(run.followed(), active);
    }
}
