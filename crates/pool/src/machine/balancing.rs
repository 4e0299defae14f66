//! Keeps the machines' work even, with nobody's order. See `journal/pool-tail.md`.
//!
//! The first machine at work plans for all. If two take themselves for that, it costs some needless moves.

use std::convert::Infallible;
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::Instant;

use super::Machine;
use crate::speed::Theft;
use crate::{Order, View, placement};

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// The machines at work have been the same for this long, and no move has been under way.
const STEADY: Duration = Duration::from_secs(10);
/// A successor needs a core for a moment, so nothing moves while more than this share of areas are at work.
const MOST_AT_WORK: f64 = 0.05;

/// When a pool may be looked at.
struct Calm {
    machines: Vec<String>,
    since: Instant,
}

impl Calm {
    fn is_due(&mut self, view: &View) -> bool {
        let machines = Vec::from_iter(view.at_work().map(String::from));
        if machines.first() != Some(&view.own) || machines != self.machines || is_moving(view) {
            (self.machines, self.since) = (machines, Instant::now());
            return false;
        }
        let areas = view.areas();
        let is_at_work = |area: &&&str| view.running(area).is_some_and(|it| it.1.is_summarising);
        let at_work = areas.iter().filter(is_at_work).count();
        let is_due =
            self.since.elapsed() >= STEADY && at_work as f64 <= MOST_AT_WORK * areas.len() as f64;
        if is_due {
            self.since = Instant::now();
        }
        is_due
    }
}

/// An order for an area that is down may stand for good.
fn is_moving(view: &View) -> bool {
    let is_ordered = |area| matches!(view.orders.of_area(area), Order::Move { .. });
    (view.areas().into_iter()).any(|it| is_ordered(it) && view.running(it).is_some())
}

impl Machine {
    pub(super) async fn keep_balancing(&self) -> Infallible {
        let mut theft = Theft::default();
        let mut calm = Calm {
            machines: Vec::new(),
            since: Instant::now(),
        };
        loop {
            let cores = theft.cores_left();
            self.change_report(|it| std::mem::replace(&mut it.cores, cores) != cores);
            idling::rest(LOOK_EVERY).await;
            let view = self.view();
            if !(self.peers.settings.borrow().balance && calm.is_due(&view)) {
                continue;
            }
            let mut orders = crate::Orders::clone(&view.orders);
            let moves = spawn_blocking(move || placement::worthwhile_moves(&view)).await;
            let moves = moves.expect("it doesn't panic");
            if !moves.is_empty() {
                tracing::info!("the work is uneven, so areas are to move: {}", moves.len());
                for (area, (active, standby)) in moves {
                    orders.order_move(&area, active, standby);
                }
                self.change_orders(|own| _ = own.merge(&orders));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::placement::tests::{by_count, view_of};

    async fn is_ever_due(view: &View) -> bool {
        let mut calm = Calm {
            machines: Vec::new(),
            since: Instant::now(),
        };
        assert!(!calm.is_due(view));
        tokio::time::advance(STEADY).await;
        calm.is_due(view)
    }

    #[tokio::test(start_paused = true)]
    async fn one_machine_plans_and_not_in_a_storm_or_during_a_move() {
        let quiet = view_of(&[1.0; 3], &[1.0; 30], &by_count(30, 3));
        assert!(is_ever_due(&quiet).await);

        let mut second = quiet.clone();
        second.own = "m1".into();
        assert!(!is_ever_due(&second).await);

        let mut moving = quiet.clone();
        Arc::make_mut(&mut moving.orders).order_move("a0001", "m0".into(), None);
        assert!(!is_ever_due(&moving).await);

        let mut stormy = quiet;
        let report = Arc::make_mut(&mut stormy.machines.get_mut("m2").unwrap().report);
        for standing in report.copies.values_mut().flat_map(|it| &mut it.standing) {
            standing.is_summarising = true;
        }
        assert!(!is_ever_due(&stormy).await);
    }
}
