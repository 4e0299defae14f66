//! How much of a summary's proof is left, once the area's input has changed.

use certificate::Evidence;
use grid::{Basis, Complex, Day, Period, Response};

use crate::blender::{Opened, places};

/// Files round their figures by less than this share.
const ROUNDED: f64 = 1e-5;
/// Losses, curves and the loads' responses may add as much again to what a forecast moves.
const WITH_ANSWERS: f64 = 2.0;

/// How one period's input differs from what was proved.
#[derive(Clone, Debug, PartialEq)]
pub enum Change {
    /// At most in the stores' energy, so the proof covers its blends.
    Energy,
    /// Only in its forecast, and by no more than the stated errors, which its room was set aside for.
    Foreseen(Vec<ErrorLeft>),
    Unforeseen(Vec<ErrorLeft>),
}

/// What is left of the errors at a bus whose forecast has moved within them. Any other keeps them whole.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ErrorLeft {
    bus: usize,
    /// The centre and the radius of the disc that was proved.
    disc: (Complex, f64),
    /// Its part that [goes one way](Period::one_way_q).
    one_way_q: f64,
    shortfall: f64,
    surplus: f64,
}

impl Change {
    /// A period's figures, less what its forecast has used of their errors. A bus needs room where its
    /// old disc and its new one overlap, so either will do: first each old one, and then each that reaches less far.
    pub fn with_errors_left(&self, figures: Period) -> Vec<Period> {
        let (Self::Foreseen(all) | Self::Unforeseen(all)) = self else {
            return vec![figures];
        };
        let mut choices = vec![figures; if all.is_empty() { 1 } else { 2 }];
        for (figures, takes_old) in choices.iter_mut().zip([true, false]) {
            for &ErrorLeft {
                bus,
                disc,
                one_way_q,
                shortfall,
                surplus,
            } in all
            {
                let centre = &mut figures.fixed[bus];
                if let Some(radius) = figures.uncertainty.get_mut(bus)
                    && (takes_old || disc.0.norm() + disc.1 < centre.norm() + *radius)
                {
                    (*centre, *radius) = disc;
                    if let Some(own) = figures.one_way_q.get_mut(bus) {
                        *own = one_way_q;
                    }
                }
                let lists = [&mut figures.shortfall, &mut figures.firm_shortfall];
                for error in lists.into_iter().filter_map(|it| it.get_mut(bus)) {
                    *error = error.min(shortfall);
                }
                if let Some(error) = figures.surplus.get_mut(bus) {
                    *error = error.min(surplus);
                }
            }
        }
        choices.dedup();
        choices
    }
}

/// The day that was proved. Evidence before version 7 doesn't hold it.
pub fn proved_day(evidence: &Evidence) -> Option<Day> {
    match evidence.basis().ok()? {
        Basis::Day(stored) => stored.day().ok(),
        Basis::Reading(_) => None,
    }
}

/// Each period's change. It is empty if the day is the one that was proved.
pub fn changes(day: &Day, evidence: &Evidence) -> Vec<Change> {
    if let Ok(Basis::Day(stored)) = evidence.basis()
        && let Some(differs) = stored.differs_in_energy(day)
    {
        return vec![Change::Energy; if differs { day.periods } else { 0 }];
    }
    let Some(proved) = proved_day(evidence).filter(|it| has_same_limits(it, day)) else {
        return vec![Change::Unforeseen(Vec::new()); day.periods];
    };
    let is_forecast = proved.has_equipment_of(day);
    let of_period = |period| {
        if period >= proved.periods {
            return Change::Unforeseen(Vec::new());
        }
        let [then, now] = [&proved, day].map(|it| it.period(period));
        match change((&proved, &then), (day, &now)) {
            Change::Foreseen(left) if !is_forecast => Change::Unforeseen(left),
            change => change,
        }
    };
    (0..day.periods).map(of_period).collect()
}

/// For each period, the most in MVA by which outputs that pass may leave their setpoint: its declared tolerance, and
/// what its forecast has moved within the stated errors. It ends before a damaged page.
pub fn leeways(day: &Day, evidence: &Evidence) -> Vec<f64> {
    let (changes, places) = (changes(day, evidence), places(day, evidence));
    let (proved, mut buffer) = (proved_day(evidence), Vec::new());
    let leeway = |period: usize| {
        let overlooked = day.forecast_error.solar + ROUNDED;
        let page = (period, &mut buffer);
        let opened = Opened::new(day, evidence, places.as_deref(), page, overlooked)?;
        let now = day.period_on_forecast(period);
        let powers = opened.figures.p_max.iter().zip(&now.p_max);
        let mut moved: f64 = powers.map(|(asked, has)| (asked - has).max(0.0)).sum();
        if let (Some(proved), Some(Change::Foreseen(_))) = (&proved, changes.get(period)) {
            let loads = proved.period_on_forecast(period).fixed.into_iter();
            moved += (loads.zip(&now.fixed).map(|it| (it.0 - it.1).norm())).sum::<f64>();
        }
        Some(opened.most_nudge_mva() + WITH_ANSWERS * moved * day.network.base_mva)
    };
    (0..day.periods).map_while(leeway).collect()
}

/// Or narrower ones on the exchange, with the same devices at the same buses, whatever their ratings.
fn has_same_limits(one: &Day, other: &Day) -> bool {
    let [own, others] = [one, other].map(|day| day.devices.iter().map(|it| (&it.id, it.bus)));
    own.eq(others)
        && (one.band, one.forecast_error) == (other.band, other.forecast_error)
        && one.exchange.is_within(&other.exchange)
        && one.covers_surplus >= other.covers_surplus
        && one.network == other.network
}

fn change((proved, then): (&Day, &Period), (day, now): (&Day, &Period)) -> Change {
    let [before, after] = [then, now].map(|it| {
        // Every field is named, so that a new one can't go unweighed.
        let Period {
            fixed,
            responses,
            uncertainty,
            one_way_q,
            shortfall,
            surplus,
            firm_shortfall,
            firm_cap,
            p_min,
            p_max,
            plan: _,
        } = it;
        let doubts = (uncertainty, one_way_q, shortfall, surplus, firm_shortfall);
        (fixed, responses, p_min, p_max, firm_cap, doubts)
    });
    let [reactive_then, reactive_now] = [proved, day].map(|day| {
        let devices = day.devices.iter();
        devices.map(|it| (it.q_min, it.q_max, it.s_max, &it.curve))
    });
    if before == after && reactive_then.eq(reactive_now) {
        return Change::Energy;
    }
    // Capacitors and regulators need their part of the room whatever the forecast.
    let mut swings = vec![0.0; then.fixed.len()];
    for (bus, _, swing) in proved.network.regulated_powers() {
        swings[bus] += swing;
    }
    let mut is_foreseen = responses_follow_loads(day, then, now);
    let mut losses = vec![0.0; then.fixed.len()];
    for (at, device) in day.devices.iter().enumerate() {
        let error = f64::from(device.kind.is_weather()) * day.forecast_error.solar;
        let lost = then.p_max[at] - now.p_max[at];
        // A blend follows a device's least up, and a machine's start, with no sign that it has moved.
        let raised = now.p_min[at] - then.p_min[at];
        let has_started = proved.devices[at].stops && then.p_max[at] <= 0.0 && lost < 0.0;
        match lost.max(raised) <= (error + ROUNDED) * then.p_max[at].abs() && !has_started {
            true => losses[device.bus] += lost.max(0.0),
            false => is_foreseen = false,
        }
    }
    let mut left = Vec::new();
    for (bus, (swing, lost)) in swings.into_iter().zip(losses).enumerate() {
        let at = |list: &Vec<f64>| list.get(bus).copied().unwrap_or(0.0);
        let [radius, one_way_q] = [&then.uncertainty, &then.one_way_q].map(at);
        let [shortfall, surplus] = [&then.shortfall, &then.surplus].map(at);
        let Complex { re, im } = now.fixed[bus] - then.fixed[bus];
        let lack = (-re).clamp(-surplus, shortfall);
        let moved = (re + lack).hypot(im);
        // A proof of last resort has no room for that part in any other direction.
        let along_curves = im.clamp(one_way_q.min(0.0), one_way_q.max(0.0));
        let aside = (re + lack).hypot(im - along_curves);
        if aside > (radius - swing - one_way_q.abs()).max(0.0) + ROUNDED * then.fixed[bus].norm() {
            is_foreseen = false;
        } else if moved + lack.abs() + lost > 0.0 {
            // The same shortfall can't cover both a plant's loss and a load's rise.
            let spare = now
                .shortfall
                .get(bus)
                .map_or(shortfall, |it| it.max(shortfall))
                - lack
                - lost;
            let (disc, one_way_q) = match spare < 0.0 {
                true => ((now.fixed[bus], (radius - moved + spare).max(swing)), 0.0),
                false => ((then.fixed[bus] - lack, radius), one_way_q),
            };
            left.push(ErrorLeft {
                bus,
                disc,
                one_way_q,
                shortfall: spare.max(0.0),
                surplus: surplus + lack,
            });
        }
    }
    match is_foreseen {
        true => Change::Foreseen(left),
        false => Change::Unforeseen(left),
    }
}

/// Whether no bus's response has changed by more than its loads have. Two loads' changes may cancel
/// in their sum, though only one of them follows the voltage.
fn responses_follow_loads(day: &Day, then: &Period, now: &Period) -> bool {
    let follows = |(before, after): (&Response, &Response)| {
        let (bus, fixed) = (&day.network.buses[after.bus], then.fixed[after.bus]);
        let most = (now.fixed[after.bus] - fixed).norm() + ROUNDED * fixed.norm();
        let knees = before.ramps.iter().chain(&after.ramps);
        let voltages = knees.flat_map(|it| it.ends).chain([bus.v_min, bus.v_max]);
        let mut voltages = voltages.filter(|it| it.is_finite());
        before == after
            || before.bus == after.bus
                && voltages.all(|v| (after.at(v) - before.at(v)).norm() <= most)
    };
    then.responses.len() == now.responses.len()
        && then.responses.iter().zip(&now.responses).all(follows)
}

#[test]
fn room_that_a_curve_takes_one_way_foresees_no_other_change() {
    let day = |sun: f64| {
        let files = grid::AreaFiles {
            settings: "id = 'a'\noperator = 'op'\nnetwork = 'network.m'
forecast_error = { load = 0, solar = 0.2 }"
                .into(),
            network: "mpc.version = '2'; mpc.baseMVA = 10; mpc.gen = [1 0 0 99 -99 1 10 1 99 -99];
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0 0 0 0 1 1 0 20 1 1.1 0.9];
mpc.branch = [1 2 0.01 0.06 0 3 0 0 0 0 1 -360 360];"
                .into(),
            devices: Some(
                "id,bus,kind,p_mw,profile,q_of_p\nroofs,2,load,-2.5,sun,-2:1.2 -1.6:0\n".into(),
            ),
            profiles: format!("time,load,sun\n2027-06-01T12:00:00Z,1,{sun}\n").into(),
        };
        let area = grid::Area::parse(&files).unwrap();
        let conditions = grid::Conditions::new(area.forecast.start, 1);
        area.day(&conditions).unwrap()
    };
    let is_foreseen = |sun| {
        let [then, now] = [0.8, sun].map(day);
        let found = change((&then, &then.period(0)), (&now, &now.period(0)));
        matches!(found, Change::Foreseen(_))
    };
    assert_eq!([0.65, 0.75, 0.95].map(is_foreseen), [true; 3]);
    assert!(!is_foreseen(1.0));
}
