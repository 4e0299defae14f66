//! Goes through a day period by period, and [mends](Mender) each that its blend doesn't carry.
//!
//! Where only the stores' energy stands in the way, it steps back, and has the period before prepare them.

use std::cell::Cell;

use certificate::{Devices, Failure, Flows, Judge};
use grid::{Complex, Period};

use crate::afresh::Afresh;
use crate::follow::{Course, Purpose, Try, abandoned};
use crate::lane::Lane;
use crate::mend::Mender;
use crate::wishes::Wishes;
use crate::{Carried, Reserves};

/// The room for a proof is only an estimate, so mending tries these multiples of it.
/// The last suit a forecast that has used much of its error.
const ROOMS: [f64; 7] = [1.0, 0.85, 0.7, 2.0, 0.5, 0.25, 0.1];
/// In the whole day. It bounds the time that a failure takes, and lets any period of 96 go back to the first.
const MOST_STEPS_BACK: usize = 96;
/// What work in the background may [spend](Mender::may_spend) on a day. It is about one summary's of 2,000 buses.
const MOST_WORK_AT_LEISURE: usize = 20_000_000;
/// Of the search for the least preparation.
const HALVINGS: usize = 4;

type Room<'a> = Option<(&'a Reserves, f64)>;

pub struct Mending<'a> {
    course: &'a Course<'a>,
    exchanges: &'a [[f64; 2]],
    starts: &'a [Vec<Complex>],
    afresh: &'a Afresh<'a>,
    may_spend: &'a dyn Fn(usize) -> bool,
    done: Try,
    /// Before each period so far, and after the last.
    devices: Vec<Devices<'a>>,
    wishes: Wishes<'a>,
    /// Outputs for the period that failed last, if other energies would carry it.
    wish: Option<Vec<Complex>>,
}

impl Mending<'_> {
    /// It starts from the outputs in `starts`, and in later periods from the blends.
    pub fn follow(course: &Course, exchanges: &[[f64; 2]], starts: &[Vec<Complex>]) -> Carried {
        let spent = Cell::new(0);
        let may_spend = |work| {
            spent.set(spent.get() + work);
            (course.purpose != Purpose::Leisure || spent.get() <= MOST_WORK_AT_LEISURE)
                && course.goes_on()
        };
        let mut own = Mending {
            may_spend: &may_spend,
            course,
            exchanges,
            starts,
            afresh: &course.afresh(),
            done: Try::default(),
            devices: vec![Devices::new(course.day)],
            wishes: Wishes::new(course.day),
            wish: None,
        };
        let mut furthest = Carried::default();
        for steps_back in 0..=MOST_STEPS_BACK {
            let Err(failure) = own.go_on() else {
                return own.done.until(None);
            };
            let period = own.done.outputs.len();
            if steps_back == 0 || period > furthest.outputs.len() {
                furthest = own.done.clone().until(Some(failure));
            }
            let Some(wish) = own.wish.take() else { break };
            own.wishes.set(period, wish);
            own.done.outputs.pop();
            own.devices.pop();
        }
        furthest
    }

    fn go_on(&mut self) -> Result<(), Failure> {
        let course = self.course;
        course.aim(self.done.outputs.len(), |first, mut lanes, flows| {
            let mut periods = (first..).zip(&mut lanes);
            periods.try_for_each(|(period, lane)| {
                if !course.goes_on() {
                    return Err(abandoned(period));
                }
                if let Some(start) = self.starts.get(period) {
                    lane.outputs.clone_from(start);
                }
                self.carry(period, lane, flows)
            })
        })
    }

    fn carry(&mut self, period: usize, lane: &mut Lane, flows: &mut Flows) -> Result<(), Failure> {
        let (course, afresh, blend) = (self.course, self.afresh, lane.outputs.clone());
        let proved = lane.figures;
        let Err(failure) = self.settle(period, (lane, proved), flows) else {
            return Ok(());
        };
        // Plants may now have more than was proved, or lack what is overlooked.
        let (day, mut figures) = (course.day, course.day.period(period));
        for (most, &proved) in figures.p_max.iter_mut().zip(&proved.p_max) {
            *most = most.max(proved);
        }
        let powers = self.wishes.powers(period, &figures, &self.devices[period]);
        let mender = Mender {
            day,
            figures: &figures,
            voltages: &course.voltages[..1],
            powers: &powers,
            target: lane.own_target(),
            room: None,
            may_spend: self.may_spend,
        };
        let start = self.wishes.get(period).unwrap_or(&blend).to_vec();
        // A running area holds its first period to the whole band.
        let voltages = &[course.voltages[0], day.band[0], day.band[1]];
        let verdict = with_room(afresh, period, |room| {
            let mender = Mender { room, ..mender };
            let across = (period == 0).then(|| Mender { voltages, ..mender }.mend(&start));
            lane.outputs = across.flatten().or_else(|| mender.mend(&start))?;
            Some(self.settle(period, (lane, &figures), flows))
        });
        let verdict = verdict.unwrap_or(Err(failure));
        if verdict.is_err() && (self.may_spend)(0) && afresh.begins_appeals(period) {
            lane.outputs = blend;
            return self.carry(period, lane, flows);
        }
        if verdict.is_err() && period > 0 && !day.stores.is_empty() {
            self.wish = self.wish_for(period, &mender, start);
        }
        verdict
    }

    /// Outputs that would carry a period, and ask about as little of the stores as can be.
    fn wish_for(
        &self,
        period: usize,
        mender: &Mender,
        mut start: Vec<Complex>,
    ) -> Option<Vec<Complex>> {
        for (output, &[least, most]) in start.iter_mut().zip(mender.powers) {
            output.re = output.re.max(least).min(most);
        }
        let prepared = self.wishes.powers_if_prepared(period, mender.figures);
        let with_share = |share: f64| {
            let between = |(now, most): (&[f64; 2], &[f64; 2])| {
                [0, 1].map(|it| now[it] + share * (most[it] - now[it]))
            };
            let powers = &Vec::from_iter(mender.powers.iter().zip(&prepared).map(between));
            let found = with_room(self.afresh, period, |room| {
                let outputs = Mender {
                    room,
                    powers,
                    ..*mender
                }
                .mend(&start)?;
                let verdict = self.afresh.prove_mended(period, &outputs);
                Some(verdict.map(|()| outputs))
            });
            found?.ok()
        };
        // A mender takes energy that must be prepared as readily as any other.
        let (mut least, mut shares) = (with_share(1.0)?, [0.0, 1.0_f64]);
        for _ in 0..HALVINGS {
            let middle = shares[0].midpoint(shares[1]);
            let found = with_share(middle);
            shares[usize::from(found.is_some())] = middle;
            least = found.unwrap_or(least);
        }
        Some(least)
    }

    /// Holds a lane's outputs to the devices' limits, and takes them if they pass.
    fn settle(
        &mut self,
        period: usize,
        (lane, figures): (&mut Lane, &Period),
        flows: &mut Flows,
    ) -> Result<(), Failure> {
        let mut devices = self.devices[period].clone();
        let spent = devices.keep_limits(period, &mut [(figures, &mut lane.outputs)]);
        self.wishes.check(period, &devices)?;
        // The running period must not lose its own room for the sake of a later one.
        if period == 0 && self.wishes.get(1).is_some() {
            Judge::new(self.course.day).carries(&lane.outputs)?;
        }
        let (lanes, judges) = (std::slice::from_mut(lane), (flows, self.afresh));
        (self.course).settle(
            period,
            (lanes, spent),
            judges,
            self.exchanges,
            &mut self.done,
        )?;
        self.devices.push(devices);
        Ok(())
    }
}

/// Mends with no room, and then with each of the [`ROOMS`] while what it finds doesn't pass.
fn with_room<T>(
    afresh: &Afresh,
    period: usize,
    mut mend: impl FnMut(Room) -> Option<Result<T, Failure>>,
) -> Option<Result<T, Failure>> {
    Some(mend(None)?.or_else(|failure| {
        let reserves = afresh.reserves(period);
        let mut rooms = (reserves.iter()).flat_map(|it| ROOMS.map(|times| (it, times)));
        rooms.find_map(|it| mend(Some(it))?.ok()).ok_or(failure)
    }))
}
