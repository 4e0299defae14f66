//! Seeded runs of gates, forecasts, readings, cuts, restarts and wipes, at any minute of a period.

use jiff::SignedDuration;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::plant::{CAPACITY, Plant, Schedule, at};
use super::*;

const SEEDS: u64 = 36;
const SEEDS_WITH_NO_RESERVE: u64 = 24;
const MINUTES: i32 = 90;

#[derive(Debug, Default)]
struct Tally {
    passes: usize,
    with_outputs: usize,
    charges_known: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Plain,
    /// It also stays down for minutes, and is sent bad lists.
    Rough,
    /// The same, with batteries that must follow a voltage that wanders.
    Narrow,
}

struct Run {
    kind: Kind,
    plant: Plant,
    random: ChaCha8Rng,
    /// The schedule that the area has yet to receive, and its period.
    waiting: Option<(i32, Schedule)>,
    open: i32,
    /// The periods that passed, since the state was last wiped.
    passed: Vec<i32>,
    /// Whether the area has been down or wiped since the last reading.
    has_gap: bool,
}

impl Run {
    fn new(seed: u64, kind: Kind) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mwh = [(); 2].map(|()| CAPACITY * random.random::<f64>().powi(2));
        let errors = [[0.0, 0.0], [0.03, 0.2]][seed as usize % 2];
        let mut plant = match kind {
            // With none, `b` could carry no period.
            Kind::Narrow => Plant::narrow(mwh.map(|it| it.clamp(0.2, 1.8)), 0.0001),
            _ => Plant::new(mwh, errors),
        };
        if seed >= SEEDS_WITH_NO_RESERVE {
            plant.reserve = 0.3;
            plant.price(50.0);
        }
        Self {
            kind,
            plant,
            random,
            waiting: None,
            open: 0,
            passed: Vec::new(),
            has_gap: false,
        }
    }

    async fn close_gate(&mut self) {
        let p_mw = match self.kind {
            Kind::Narrow => self.random.random_range(0.9..1.5),
            _ => self.random.random_range(-1.0..2.0),
        };
        let schedule = match self.random.random_bool(0.6) {
            true => self.plant.summary(p_mw).await,
            false => self.plant.fallback(p_mw),
        };
        self.waiting = Some((self.open, schedule));
        self.open += 1;
    }

    /// Returns whether the event changes nothing physical.
    fn disturb(&mut self) -> bool {
        let (plant, random) = (&mut self.plant, &mut self.random);
        match random.random_range(0..40) {
            0..8 => {
                let period = plant.period() + random.random_range(0..3);
                plant.load.insert(period, random.random_range(0.2..3.5));
                plant.sun.insert(period, random.random());
                plant.forecast(plant.period() - 1);
                return false;
            }
            8..14 => {
                plant.read();
                self.has_gap = false;
            }
            14..16 if self.kind != Kind::Narrow => {
                plant.mwh[random.random_range(0..2)] *= f64::from(random.random_range(0..2)) * 0.8;
                plant.read();
                self.has_gap = false;
                return false;
            }
            16..20 => plant.forecast(self.open),
            20..22 => plant.price(random.random_range(40.0..60.0)),
            22..26 => plant.restart(),
            26 => {
                plant.lose_state();
                plant.restart();
                self.passed.clear();
                self.has_gap = true;
                return false;
            }
            _ if self.kind == Kind::Plain => {}
            27..29 => {
                self.has_gap = true;
                let down = SignedDuration::from_secs(random.random_range(0..480));
                plant.run_unwatched((plant.now() + down).min(at(self.open, 0.0)));
                plant.restart();
                return false;
            }
            29 => {
                plant.rig.put("outages.csv", "id\nmisspelt");
                plant.rig.guard();
                plant.run_unwatched(plant.now() + SignedDuration::from_mins(2));
                plant.rig.put("outages.csv", "id");
                return false;
            }
            30..34 => plant.voltage = [None, Some(0.0), Some(1.0)][random.random_range(0..3)],
            _ => {}
        }
        true
    }

    fn is_alarmed(&self, period: i32) -> bool {
        let status = self.plant.rig.status();
        (status.alarm.iter().chain(&status.later_alarms)).any(|it| it.period == at(period, 0.0))
    }

    fn check(&self, tally: &mut Tally) -> Result<(), String> {
        let plant = &self.plant;
        let ensure = |holds: bool, what: String| holds.then_some(()).ok_or(what);
        ensure(
            plant.overrun < 1e-4,
            format!("a battery is {} MWh past its range", plant.overrun),
        )?;
        for period in plant.period()..self.open {
            let Some(row) = plant.orders(period).remove("a") else {
                let is_excused = !self.passed.contains(&period) || self.is_alarmed(period);
                ensure(
                    is_excused,
                    format!("period {period} passed, and has no outputs and no alarm"),
                )?;
                continue;
            };
            tally.with_outputs += 1;
            let is_scheduled = row.get("unscheduled") != Some(&1.0);
            ensure(
                !is_scheduled || self.passed.contains(&period),
                format!("period {period} did not pass"),
            )?;
            ensure(
                is_scheduled || !self.passed.contains(&period) || self.is_alarmed(period),
                format!("period {period} passed, and is off its schedule with no alarm"),
            )?;
            let loading = plant.loading(period, is_scheduled);
            ensure(
                // The plant's own flow leaves out the losses of the narrow one's second branch.
                loading <= 1.0 + 1e-5 || self.kind == Kind::Narrow,
                format!("period {period} loads the line to {loading}"),
            )?;
        }
        for (id, mwh) in ["a", "b"]
            .into_iter()
            .zip(plant.mwh_at(plant.registry.start))
        {
            if let Some(believed) = plant.believed(id) {
                tally.charges_known += 1;
                let spread = plant.study().conditions.spreads.get(id).copied();
                let [less, more] = spread
                    .filter(|_| self.kind == Kind::Narrow || self.has_gap)
                    .unwrap_or_default();
                ensure(
                    (believed - less - 1e-4..believed + more + 1e-4).contains(&mwh),
                    format!("{id} will hold {mwh} MWh, not {believed}"),
                )?;
            }
        }
        Ok(())
    }

    async fn step(&mut self, minute: i32, lead: f64, tally: &mut Tally) -> Result<(), String> {
        self.plant
            .go_to(0, f64::from(minute) + self.random.random::<f64>());
        if self.plant.now() >= at(self.open, -lead) {
            self.close_gate().await;
        }
        // Otherwise it is cut off for another minute.
        if let Some((period, schedule)) = self.waiting.take_if(|_| self.random.random_bool(0.4))
            && self.plant.receive(schedule).await == Verdict::Passed
        {
            self.passed.push(period);
            tally.passes += 1;
        }
        let period = self.plant.period();
        let grade = |it: &Plant| (!it.orders(period).is_empty(), it.is_scheduled(period));
        let before = grade(&self.plant);
        let is_harmless = self.disturb();
        let alarm = self.plant.rig.guard();
        if is_harmless && grade(&self.plant) < before {
            return Err(format!("the outputs were withdrawn for nothing: {alarm:?}"));
        }
        self.check(tally)
    }
}

async fn run_seeds(kind: Kind, seeds: u64) {
    let mut tally = Tally::default();
    for seed in 0..seeds {
        let (mut run, lead) = (Run::new(seed, kind), [5.0, 5.0, 20.0][seed as usize % 3]);
        for minute in -6..MINUTES {
            if let Err(wrong) = run.step(minute, lead, &mut tally).await {
                panic!("seed {seed}, minute {minute}: {wrong}");
            }
        }
    }
    // An area that passes nothing, or knows no charge, would be safe too.
    let steps = seeds as usize * MINUTES as usize;
    let steps = if kind == Kind::Plain {
        steps
    } else {
        steps / 2
    };
    assert!(
        tally.passes > steps / 30 && tally.with_outputs > steps / 2 && tally.charges_known > steps,
        "{tally:?}"
    );
}

#[tokio::test]
async fn the_plant_stays_within_its_limits_and_the_area_knows_its_charge() {
    run_seeds(Kind::Plain, SEEDS).await;
}

#[tokio::test]
async fn so_it_does_through_downtime_and_bad_lists() {
    run_seeds(Kind::Rough, 12).await;
}

#[tokio::test]
async fn so_it_does_wherever_the_voltage_stands_and_whichever_columns_it_follows() {
    run_seeds(Kind::Narrow, 8).await;
}
