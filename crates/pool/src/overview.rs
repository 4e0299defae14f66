//! The pool as people and their programs are shown it.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::{Duty, Order, Remedy, View};

#[derive(Serialize)]
pub struct Overview {
    /// The one that answers.
    pub machine: String,
    pub machines: BTreeMap<String, MachineState>,
    pub areas: BTreeMap<String, AreaState>,
}

#[derive(Serialize)]
pub struct MachineState {
    pub up: bool,
    pub duty: &'static str,
    /// How many areas it runs, and how many other copies it has.
    pub active: usize,
    pub waiting: usize,
    /// About how long new summaries of all its active areas take it, once any area has measured its cost.
    pub storm_s: Option<f64>,
    pub trouble: Option<String>,
}

#[derive(Serialize)]
pub struct AreaState {
    pub state: &'static str,
    pub active: Option<String>,
    pub incarnation: Option<u64>,
    pub standby: Option<String>,
    pub has_standby: bool,
    pub has_summary: bool,
    /// The processor time that a whole new summary took its active copy.
    pub cost_s: Option<f64>,
    /// Every machine that has its folder.
    pub copies: Vec<String>,
    pub trouble: Option<String>,
}

impl Overview {
    pub fn of(view: &View) -> Self {
        let areas = view.areas().into_iter();
        let areas = BTreeMap::from_iter(areas.map(|it| (it.to_owned(), AreaState::of(view, it))));
        let loads = crate::placement::storm_seconds(view);
        let is_measured = areas.values().any(|it| it.cost_s.is_some());
        let machine = |(name, sight): (&String, &crate::Sight)| {
            let active = areas
                .values()
                .filter(|it| it.active.as_ref() == Some(name))
                .count();
            let unheard = view
                .machines
                .keys()
                .find(|it| view.is_up(it) && !sight.report.hears.contains(it));
            let unheard = unheard.map(|it| format!("it doesn't hear {it}"));
            let state = MachineState {
                up: sight.is_up(),
                duty: match view.orders.of_machine(name) {
                    Duty::Work => "working",
                    Duty::Drain => "drained",
                    Duty::Empty => "emptied",
                },
                active,
                storm_s: (loads.get(&**name).copied()).filter(|_| is_measured),
                waiting: sight.report.copies.len() - active,
                trouble: (sight.contact.clone().and_then(Result::err))
                    .or(sight.report.trouble.clone())
                    .or(unheard),
            };
            (name.clone(), state)
        };
        Self {
            machine: view.own.clone(),
            machines: view.machines.iter().map(machine).collect(),
            areas,
        }
    }
}

impl AreaState {
    pub fn of(view: &View, area: &str) -> Self {
        let (running, homes) = (view.running(area), view.homes(area));
        let live = || view.copies(area).filter(|it| view.is_up(it.0));
        let obstacle = live().find_map(|it| it.1.obstacle.clone());
        let failure =
            live().find_map(|(name, it)| Some(format!("on {name}, {}", it.failure.as_ref()?)));
        let is_away = |it: &&station::state::Homes| live().all(|copy| !it.has(copy.0));
        let away = homes.filter(is_away).map(|it| {
            let names = Vec::from_iter(it.machines()).join(" or ");
            format!("only {names} may run it: start one, or run `flexgate pool recover`")
        });
        let trouble = match running {
            Some((_, standing)) => standing.trouble.clone(),
            None => away.or(live().find_map(|it| it.1.standing.as_ref()?.trouble.clone())),
        };
        let stays = live().find_map(|(name, it)| {
            let lack = it.standing.as_ref()?.lack.as_ref()?;
            let is_former = homes.is_some_and(|it| !it.has(name));
            (is_former && lack.remedy == Remedy::Person)
                .then(|| format!("its old copy on {name} stays, since {}", lack.text))
        });
        let state = match view.orders.of_area(area) {
            Order::Stop => "stopped",
            Order::Retire => "retired",
            _ if running.is_none() => "down",
            Order::Move { .. } => "moving",
            Order::Run => "running",
        };
        Self {
            state,
            active: running.map(|it| it.0.into()),
            incarnation: running.and_then(|it| it.1.incarnation),
            standby: homes.and_then(|it| it.standby.clone()),
            has_standby: view.has_standby(area),
            has_summary: running.is_some_and(|it| it.1.has_summary),
            cost_s: running.and_then(|it| it.1.cost_s),
            copies: view.copies(area).map(|it| it.0.into()).collect(),
            trouble: obstacle
                .map(|it| format!("it has yet to move: {it}"))
                .or(trouble)
                .or(failure)
                .or(stays),
        }
    }
}
