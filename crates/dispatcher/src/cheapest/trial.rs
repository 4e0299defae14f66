//! The search in one period. It clears the market on the rows so far, runs a power flow, and corrects the rows.

use std::iter::repeat;

use certificate::{ALLOWED_MISS, Devices};
use grid::{Complex, Day, Excess, Limit, Period};

use super::limits::Limits;
use super::market;
use super::offers::Offers;
use super::slopes::Point;
use super::terms::Terms;

/// The search stops at this miss, in MVA. Devices that have yet to move stay as they are for the larger one.
const FINE_MISS: [f64; 2] = [1.5e-4, 0.5 * ALLOWED_MISS];
/// A market is cleared to this share of what it starts with, or of the fine miss.
const CLEARED: [f64; 2] = [2e-3, 0.1];
/// The room for a proof is only an estimate, so it tries these multiples of it in turn.
const ROOMS: [f64; 4] = [0.0, 0.75, 1.0, 1.5];
/// A share of all that the loads draw.
const SLIGHT: f64 = 0.1;
/// After so many rounds it takes the larger miss, and aims further inside whenever a limit is broken.
const USUAL_ROUNDS: usize = 4;
/// With one room, once the stores before it have come to rest.
const MOST_ROUNDS: usize = 12;
/// Rounds in a row in which no price keeps the rows. Losses can make the first ones look so.
const MOST_HOPELESS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Stage {
    /// Its outputs are to be what each device would give unasked.
    New,
    /// Its rows are ready for the market.
    Priced,
    /// Its outputs await a power flow.
    Moved,
    /// The same, but they are those that a proof has refused.
    Refused,
    /// They make the setpoint, and keep the limits in that flow.
    Found,
    /// With the exchange that they make, in MVA.
    Proved(Complex),
    /// Its outputs are to be the known ones.
    GivenUp,
    Known,
    /// Those are more than the stores have.
    Stuck,
}

/// How often it has cleared the market.
#[derive(Default)]
struct Rounds {
    all: usize,
    /// Those that count against [`MOST_ROUNDS`].
    own: usize,
    hopeless: usize,
}

pub struct Trial<'a> {
    day: &'a Day,
    pub period: usize,
    pub figures: Period,
    pub terms: Terms<'a>,
    /// In MVA.
    pub target: Complex,
    known: &'a [Complex],
    pub stage: Stage,
    pub outputs: Vec<Complex>,
    /// The stores as they were when its outputs were last held to their limits.
    before: Option<Devices<'a>>,
    pub limits: Limits,
    /// Its place among the [`ROOMS`].
    room: usize,
    /// How many times the usual margins it aims inside the limits.
    caution: f64,
    rounds: Rounds,
}

impl<'a> Trial<'a> {
    pub fn new(
        day: &'a Day,
        period: usize,
        terms: Terms<'a>,
        (target, known): (Complex, &'a [Complex]),
    ) -> Self {
        Self {
            day,
            period,
            figures: day.period(period),
            terms,
            target,
            known,
            stage: Stage::New,
            outputs: known.to_vec(),
            before: None,
            limits: Limits::new(),
            room: 0,
            caution: 1.0,
            rounds: Rounds::default(),
        }
    }

    pub fn awaits_flow(&self) -> bool {
        matches!(self.stage, Stage::Moved | Stage::Refused)
    }

    /// Takes its next step from the stores that the period before leaves, if those are `new`.
    /// Returns the stores that it leaves, if they may have changed.
    pub fn step(&mut self, new: Option<Devices<'a>>, offers: &mut Offers) -> Option<Devices<'a>> {
        let is_due = matches!(self.stage, Stage::New | Stage::Priced | Stage::GivenUp);
        let is_same = |it: &Devices| {
            self.before
                .iter()
                .any(|own| own.energies() == it.energies())
        };
        let new = new.filter(|it| !is_same(it));
        self.rounds.own += usize::from(is_due && new.is_none());
        let before = new.or_else(|| self.before.clone().filter(|_| is_due))?;
        let mut after = self.before.insert(before).clone();
        if matches!(self.stage, Stage::GivenUp | Stage::Known | Stage::Stuck) {
            self.outputs = self.known.to_vec();
            let spent = after.keep_limits(self.period, &mut [(&self.figures, &mut self.outputs)]);
            self.stage = if spent == [Ok(None)] {
                Stage::Known
            } else {
                Stage::Stuck
            };
            return Some(after);
        }
        let powers = self.terms.powers(&self.figures, &after);
        if is_due || !Terms::allow(&powers, &self.outputs) {
            self.terms.offer(&self.figures, (&after, &powers), offers);
            self.clear(offers);
            self.stage = Stage::Moved;
        }
        after.keep_limits(self.period, &mut [(&self.figures, &mut self.outputs)]);
        Some(after)
    }

    fn clear(&mut self, offers: &Offers) {
        let rows = &mut self.limits.rows;
        if rows[0].weights.is_empty() {
            let mut answers = Vec::new();
            offers.answer(repeat(Complex::ZERO), &mut answers);
            self.outputs = answers.iter().map(|it| it.output).collect();
            return;
        }
        let breach = |it: &market::Row| {
            if it.multiplier == 0.0 && !it.is_equation {
                it.value
            } else {
                it.value.abs()
            }
        };
        let least = CLEARED[1] * FINE_MISS[0] / self.day.network.base_mva;
        let tolerance = rows
            .iter()
            .map(|it| CLEARED[0] * breach(it))
            .fold(least, f64::max);
        market::clear(offers, rows, &mut self.outputs, tolerance);
        let is_vain = rows.iter().any(market::Row::is_hopeless);
        self.rounds.hopeless = if is_vain { self.rounds.hopeless + 1 } else { 0 };
        self.rounds.all += 1;
    }

    /// Whether it needs its power flow's voltages, which made this exchange and have this worst excess.
    /// If not, it has found its outputs.
    pub fn looks_closer(&mut self, made: Complex, worst: f64) -> bool {
        if self.rounds.all == 0 && self.room == 0 && worst <= 0.0 && self.is_near(made) {
            self.stage = Stage::Found;
        }
        self.awaits_flow()
    }

    fn is_near(&self, made: Complex) -> bool {
        (made - self.target).norm()
            <= FINE_MISS[usize::from(!(1..=USUAL_ROUNDS).contains(&self.rounds.all))]
    }

    fn is_far_from_plan(&self) -> bool {
        let pairs = self.outputs.iter().zip(&self.figures.plan);
        let moved: f64 = pairs.map(|(own, plan)| (own - plan).l1_norm()).sum();
        moved > SLIGHT * self.figures.fixed.iter().map(Complex::l1_norm).sum::<f64>()
    }

    /// Takes the power flow that `made` the exchange, and all at which the limits must hold, each with its
    /// worst excess. The `reserve` is the estimate of a limit's room.
    pub fn take_flows(
        &mut self,
        (made, voltages): (Complex, &[Complex]),
        flows: &[(&[Complex], f64)],
        reserve: impl Fn(Limit) -> f64,
    ) {
        // A refusal takes as long as six proofs, so only outputs that are all but the plan are tried with no room.
        let is_near_end = self.is_near(made) && self.is_far_from_plan();
        if self.room == 0
            && self.day.has_doubts()
            && (is_near_end || flows.iter().any(|it| it.1 > 0.0))
        {
            self.room = 1;
        }
        let (day, figures, outputs) = (self.day, &self.figures, &self.outputs[..]);
        let point = |voltages| Point {
            day,
            figures,
            outputs,
            voltages,
        };
        let times = ROOMS[self.room];
        let room = |limit| {
            if times > 0.0 {
                times * reserve(limit)
            } else {
                0.0
            }
        };
        let mut is_safe = true;
        for (flow, &(voltages, worst)) in flows.iter().enumerate() {
            let mut broken = Vec::new();
            if worst > 0.0 || times > 0.0 {
                let with_room = |it: Excess| Excess {
                    amount: it.amount + room(it.limit),
                    ..it
                };
                broken.extend(
                    day.network
                        .excesses(voltages)
                        .map(with_room)
                        .filter(|it| it.amount > 0.0),
                );
            }
            is_safe &= broken.is_empty();
            if !broken.is_empty() && self.rounds.own > USUAL_ROUNDS {
                self.caution *= 2.0;
            }
            self.limits
                .note_flow((flow, &point(voltages)), &broken, room, self.caution);
        }
        // Slopes that kept changing would keep reordering the devices.
        let (miss, point) = ((made - self.target) / day.network.base_mva, point(voltages));
        self.limits
            .note_exchange(miss, (self.rounds.all < 2).then_some(&point));
        match self.stage {
            Stage::Refused if is_safe => self.refuse(),
            _ if is_safe && self.is_near(made) => self.stage = Stage::Found,
            _ if self.rounds.own >= MOST_ROUNDS || self.rounds.hopeless >= MOST_HOPELESS => {
                self.give_up()
            }
            _ => self.stage = Stage::Priced,
        }
    }

    /// Its outputs have too little room.
    pub fn refuse(&mut self) {
        match self.room + 1 < ROOMS.len() {
            true => (self.stage, self.room, self.rounds.own) = (Stage::Refused, self.room + 1, 0),
            false => self.give_up(),
        }
    }

    pub fn give_up(&mut self) {
        self.stage = Stage::GivenUp;
    }

    pub fn take_outputs(&mut self) -> Vec<Complex> {
        match self.stage {
            Stage::Known => self.known.to_vec(),
            _ => std::mem::take(&mut self.outputs),
        }
    }
}
