//! `flexgate pool drain`. A machine may be wiped once this has ended, so it ends well only on that machine's word.

use std::collections::{BTreeMap, BTreeSet};

use anstream::println;
use anyhow::{Result, bail, ensure};
use futures::{StreamExt, stream};
use pool::{Duty, Order, View};

use super::{Pool, awaited};

/// How many copies compare what they hold at once.
const ASKED_AT_ONCE: usize = 8;

struct Drain<'a> {
    machine: &'a str,
    is_for_good: bool,
    /// The only other machine at work. With no third to take their place, the standbys then stay.
    heir: Option<String>,
}

/// Where one area stands.
#[derive(Debug, PartialEq)]
enum Stand {
    Done,
    Awaited(String),
    /// Its copy has yet to say that the heir has all that it holds.
    ToAsk,
    /// It has no process that could say so, which is no hindrance to a restart.
    Uncompared,
}

impl Drain<'_> {
    fn stand(&self, view: &View, area: &str) -> Stand {
        let (machine, lets_run) = (self.machine, view.orders.lets_run(area));
        let wait = |usual| match lets_run {
            true => Stand::Awaited(awaited(view, area, usual)),
            false => Stand::Awaited(format!("{area}: it is stopped, so start or retire it")),
        };
        let copy = view.copy(machine, area).filter(|_| view.is_up(machine));
        let homes = view.homes(area).filter(|it| it.has(machine));
        let is_active = homes.is_some_and(|it| it.active == machine)
            || copy.is_some_and(|it| {
                it.is_moving || it.standing.iter().any(|it| it.incarnation.is_some())
            });
        let must_go = self.is_for_good && self.heir.is_none();
        if is_active || must_go && (copy.is_some() || homes.is_some()) {
            return wait("it has yet to move");
        }
        // Its machine may not have heard of the drain yet. An order for an area that is down may stand for good.
        if matches!(view.orders.of_area(area), Order::Move { active, .. } if active == machine)
            && view.running(area).is_some()
        {
            return wait("its move there has yet to be given up");
        }
        let Some(copy) = copy.filter(|_| self.heir.is_some()) else {
            return Stand::Done;
        };
        match &copy.standing {
            _ if view.copies(area).count() == 1 => wait("no other machine has it yet"),
            Some(_) if view.homes(area).is_some() => Stand::ToAsk,
            _ if self.is_for_good => wait("its copy can't be compared yet"),
            None if lets_run && copy.failure.is_none() => wait("its copy is starting"),
            _ => Stand::Uncompared,
        }
    }

    fn areas<'a>(&self, view: &'a View, stand: &Stand) -> Vec<&'a str> {
        let all = view.areas().into_iter();
        all.filter(|it| self.stand(view, it) == *stand).collect()
    }

    /// A machine that only this one can't hear is still at work.
    fn witness(&self, view: &View) -> Option<String> {
        let machine = self.machine;
        let (name, _) = (view.machines.iter().filter(|_| !view.is_up(machine)))
            .find(|it| it.1.is_up() && it.1.report.hears.iter().any(|it| it == machine))?;
        Some(format!(
            "{machine}: this machine doesn't hear it, though {name} does, so mend that link"
        ))
    }
}

impl Pool {
    pub(super) async fn drain(&self, view: &View, machine: &str, is_for_good: bool) -> Result<()> {
        let heir = match Vec::from_iter(view.at_work().filter(|it| *it != machine))[..] {
            [] => bail!("no other machine is at work"),
            [only] => Some(only.to_owned()),
            _ => None,
        };
        let duty = match is_for_good {
            true => Duty::Empty,
            false => Duty::Drain,
        };
        self.give(view, |it| it.order_machine(machine, duty))
            .await?;
        let drain = Drain {
            machine,
            is_for_good,
            heir,
        };
        let mut relieved = BTreeSet::new();
        let left = async |view: &View| {
            let (mut left, mut lacks) = (Vec::from_iter(drain.witness(view)), BTreeMap::new());
            let mut unasked = drain.areas(view, &Stand::ToAsk);
            unasked.retain(|it| !relieved.contains(*it));
            let heir = drain.heir.as_deref().unwrap_or_default();
            let ask = async |area| (area, self.control.pass_on(machine, area, heir).await);
            let answers = stream::iter(unasked).map(ask);
            let mut answers = answers.buffer_unordered(ASKED_AT_ONCE);
            while let Some((area, answer)) = answers.next().await {
                match answer {
                    Ok(()) => _ = relieved.insert(area.to_owned()),
                    Err(error) => _ = lacks.insert(area, error),
                }
            }
            for area in view.areas() {
                if let Stand::Awaited(cause) = drain.stand(view, area) {
                    relieved.remove(area);
                    left.push(cause);
                } else if let Some(lack) = lacks.get(area) {
                    left.push(format!("{area}: {heir} has yet to take it all: {lack:#}"));
                }
            }
            left
        };
        let view = self.wait_asking(left).await?;
        ensure!(
            view.is_up(machine),
            "no area runs on {machine}, but no machine hears it, so it may hold documents and proofs that the others \
             lack. Start it, and repeat this. Only if it is lost for good, take it out of pool.toml as it is"
        );
        match (is_for_good, &drain.heir) {
            (true, None) => {
                println!("{machine} has no area left: stop it, and take it out of pool.toml")
            }
            (true, Some(heir)) => println!(
                "{heir} has all that {machine} holds: stop {machine}, and take it out of pool.toml"
            ),
            (false, _) => println!("{machine} runs no area, and can be stopped"),
        }
        for area in drain.areas(&view, &Stand::Uncompared) {
            println!("{area} has no process there, so keep that disk, or drain it with --empty");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use pool::{Copy, Report, Sight};

    use super::*;

    /// Each machine with whether it is up, whom it hears, and its copies, which have no processes.
    fn view(machines: &[(&str, bool, &[&str], &[&str])]) -> View {
        let mut view = View::default();
        for (name, is_up, hears, areas) in machines {
            let copies = areas.iter().map(|it| (it.to_string(), Copy::default()));
            let report = Report {
                hears: hears.iter().map(ToString::to_string).collect(),
                copies: copies.collect(),
                ..Report::default()
            };
            let (report, contact) = (
                report.into(),
                Some(is_up.then_some(()).ok_or(String::new())),
            );
            (view.machines).insert(name.to_string(), Sight { report, contact });
        }
        view
    }

    fn drain(is_for_good: bool, heir: Option<&str>) -> Drain<'static> {
        Drain {
            machine: "leaver",
            is_for_good,
            heir: heir.map(Into::into),
        }
    }

    #[test]
    fn a_machine_that_another_hears_is_waited_for() {
        let with = |is_up, hears| view(&[("leaver", false, &[], &[]), ("b", is_up, hears, &[])]);
        let witness = |view| drain(true, None).witness(&view);
        assert!(witness(with(true, &["leaver"])).is_some());
        assert!(witness(with(true, &[])).is_none() && witness(with(false, &["leaver"])).is_none());
    }

    #[test]
    fn a_stopped_area_lets_its_last_but_one_machine_restart_but_not_leave() {
        let mut view = view(&[
            ("leaver", true, &[], &["both", "only"]),
            ("heir", true, &[], &["both"]),
        ]);
        for area in ["both", "only"] {
            std::sync::Arc::make_mut(&mut view.orders).order_area(area, Order::Stop);
        }
        let stand = |is_for_good, area| drain(is_for_good, Some("heir")).stand(&view, area);
        assert_eq!(stand(false, "both"), Stand::Uncompared);
        for (is_for_good, area) in [(false, "only"), (true, "only"), (true, "both")] {
            assert!(matches!(stand(is_for_good, area), Stand::Awaited(_)));
        }
    }
}
