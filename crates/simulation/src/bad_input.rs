//! Plays bad input beside the faults: wrong meter readings, wrongly dated switches, and an area
//! that has gone rogue. It never reaches [`BYSTANDER`], which must come to no harm.

use std::time::Duration;

use drill::Rogue;
use jiff::SignedDuration;
use protocol::{Role, Span};
use rand::Rng;
use tokio::task::JoinHandle;

use crate::site::Misreading;
use crate::{Loss, World};

const BYSTANDER: &str = "a3";
pub const ROGUE: &str = "a4";
const TIE: (&str, [&str; 2]) = ("t1", ["a1", "a2"]);
const MISLED: [&str; 3] = ["a1", "a2", ROGUE];
const LIMIT: Duration = Duration::from_secs(60);
/// Far above any true exchange, and far below any wrong one.
const PLAUSIBLE_MW: f64 = 1e5;

#[derive(Default)]
pub struct BadInput {
    reports: Vec<JoinHandle<()>>,
}

impl BadInput {
    /// May begin or end something.
    pub fn play(&mut self, world: &mut World) {
        let luck = world.random.random_range(0..6);
        match world.random.random_range(0..60) {
            0 | 1 => {
                let misreadings = [None, Some(Misreading::Future), Some(Misreading::Kilowatts)];
                let area = MISLED[world.random.random_range(0..MISLED.len())];
                world.sites[area].misread(misreadings[luck % 3]);
            }
            2 => {
                let [caller, feeder] = [luck % 2, luck / 3].map(|end| TIE.1[end]);
                let off = SignedDuration::from_secs(world.random.random_range(-300..1200));
                let client = world.client(Role::Area, caller);
                self.reports.push(world.spawn(async move {
                    if let Ok(view) = client.view(caller).await {
                        _ = client
                            .switch(caller, TIE.0, feeder, Some(view.cycle.start + off))
                            .await;
                    }
                }));
            }
            3 => {
                let rogues = [None, Some(Rogue::Flood), Some(Rogue::Absurd)];
                set_rogue(world, rogues[luck % 3]);
            }
            _ => {}
        }
    }

    /// Call it once the faults have healed. It demands a cycle while the bad input goes on, and
    /// then that right input puts every area right.
    pub fn heal(self, world: &mut World) {
        let unharmed = world
            .run_cycle_of(&[BYSTANDER])
            .and_then(|()| world.run_cycle_of(&[BYSTANDER]));
        world
            .failures
            .extend(unharmed.err().map(|why| format!("beside bad input, {why}")));
        let admin = world.admin();
        let open = world.call(LIMIT, async move { admin.overview().await });
        let beside = open
            .and_then(Result::ok)
            .map_or(0, |it| it.cycle.number - 1);
        set_rogue(world, None);
        MISLED
            .iter()
            .for_each(|area| world.sites[*area].misread(None));
        world.run_until(LIMIT, |_| {
            self.reports
                .iter()
                .all(JoinHandle::is_finished)
                .then_some(())
        });
        let (admin, feeder) = (world.admin(), TIE.1[0]);
        let settled = world.call(LIMIT, async move {
            admin.switch(feeder, TIE.0, feeder, None).await
        });
        if !matches!(settled, Some(Ok(()))) {
            world
                .failures
                .push(format!("the tie could not be settled: {settled:?}"));
        }
        let recovered = world.run_cycle();
        world.failures.extend(recovered.err());
        let (admin, readings) = (
            world.admin(),
            MISLED.map(|area| world.sites[area].reading()),
        );
        let found =
            world.call(LIMIT, async move {
                let mut found = Vec::new();
                let schedule = admin.schedule(beside).await?;
                if let Some(reason) = schedule
                    .part(BYSTANDER)
                    .and_then(|part| part.basis.reason())
                {
                    found.push(format!("beside bad input, {BYSTANDER} fell back: {reason}"));
                }
                for (area, reading) in MISLED.into_iter().zip(readings) {
                    let status = admin.view(area).await?.status;
                    if (status.metered_at, status.fallback) != (reading.metered_at, reading.base) {
                        found.push(format!(
                            "{area} falls back on {:?} of {}",
                            status.fallback, status.metered_at
                        ));
                    }
                }
                for ended in admin.cycles(Span::ALL).await? {
                    let schedule = admin.schedule(ended.cycle.number).await?;
                    let parts = schedule.parts().iter();
                    let absurd = parts.filter(|part| part.setpoints[0][0].abs() > PLAUSIBLE_MW);
                    found.extend(absurd.map(|part| {
                        format!("{} was scheduled at {:?}", part.area, part.setpoints[0])
                    }));
                }
                Ok::<_, protocol::Error>(found)
            });
        match found {
            Some(Ok(found)) => world.failures.extend(found),
            other => world
                .failures
                .push(format!("nothing can be read: {other:?}")),
        }
    }
}

pub fn set_rogue(world: &mut World, rogue: Option<Rogue>) {
    if std::mem::replace(&mut world.sites[ROGUE].plant().rogue, rogue) != rogue {
        world.kill(ROGUE, Loss::Unsynced);
        world.start(ROGUE);
    }
}
