//! Promise 8: a schedule rests on every delivery of inputs that was acknowledged before its gate.

use crate::timeline::{Timeline, Window};
use crate::{Op, Schedule};

pub fn check(timeline: &Timeline) -> Vec<String> {
    let (mut deliveries, mut offers) = (Vec::new(), Vec::new());
    for call in &timeline.record.calls {
        match (&call.op, Window::of(call)) {
            (Op::Deliver { version }, Some(window)) => deliveries.push((*version, window)),
            (
                Op::Publish {
                    schedule_id,
                    inputs,
                    ..
                },
                Some(_),
            ) => offers.push((schedule_id, *inputs)),
            _ => {}
        }
    }
    let fault = |schedule: &Schedule| {
        // Two versions can give the same schedule, and either offer may be the one that was taken.
        let own = offers.iter().filter(|(id, _)| **id == schedule.id);
        let used = Option::<Vec<_>>::from_iter(own.map(|(_, inputs)| *inputs))?;
        let used = used.into_iter().max()?;
        let gate = timeline.gate(schedule);
        let before = deliveries
            .iter()
            .filter(|(_, window)| window.precedes(gate));
        let needed = before.map(|(version, _)| *version).max()?;
        (used < needed).then(|| {
            format!(
                "cycle {}: its schedule rests on version {used} of the inputs, though {needed} came before the gate",
                schedule.cycle
            )
        })
    };
    timeline
        .record
        .end
        .schedules
        .iter()
        .filter_map(fault)
        .collect()
}
