//! From setpoints to device outputs.
//!
//! None of this search is trusted. Every answer is held to the devices' limits by
//! [`certificate::Devices`], and judged by a full AC power flow in [`certificate::Flows`]. Where new input
//! has made the summary's proof lapse, [`certificate::Judge`] proves it too.

mod afresh;
mod again;
mod anchors;
mod blender;
mod cheapest;
mod columns;
mod ends;
mod fit;
mod follow;
mod lane;
mod lapse;
mod memory;
mod mend;
mod mending;
mod reserves;
mod search;
mod trade;
mod trim;
mod wishes;

pub use cheapest::Request;
pub use columns::complete;
pub use fit::fit_stores;
pub use lane::sketch;
pub use lapse::leeways;
pub use memory::Memory;
pub use reserves::Reserves;
pub use search::slow_searches;

use std::ops::ControlFlow;

use certificate::{ALLOWED_MISS, Dispatch, Evidence, Failure};
use grid::{Complex, Day};
use summary::{Digest, Summary};

use self::follow::{Course, Purpose};

/// Each period's output of each of the day's flexible devices, per unit.
type Outputs = Vec<Vec<Complex>>;

/// A long search calls it between its steps. It may block to let other work go first, or end the search.
pub type Pause<'a> = &'a dyn Fn() -> ControlFlow<()>;
pub const NO_PAUSE: Pause = &|| ControlFlow::Continue(());

/// How far a series could be followed.
#[derive(Debug, Default)]
pub struct Carried {
    /// For every period before the first that fails.
    pub outputs: Outputs,
    /// What the first period's become at the low and the high end of the band.
    pub ends: Option<[Vec<Complex>; 2]>,
    /// The search is local, and may have been cut short, so other outputs may carry that period.
    pub failure: Option<Failure>,
}

impl Carried {
    /// If it has failed, whichever gets further. A later period that fails either way must not take the earlier ones with it.
    fn or<T: Into<Option<Self>>>(self, other: impl FnOnce() -> T) -> Self {
        let Some(other) = self.failure.as_ref().and_then(|_| other().into()) else {
            return self;
        };
        match other.outputs.len() > self.outputs.len() {
            true => other,
            false => self,
        }
    }

    fn whole(self) -> Result<Outputs, Failure> {
        self.failure.map_or(Ok(self.outputs), Err)
    }
}

/// Why a series of exchanges gets no dispatch.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Refusal {
    #[error("the summary is not the one that the evidence proves")]
    OtherSummary,
    #[error("there are {found} setpoints for {expected} periods")]
    Periods { found: usize, expected: usize },
    #[error("the interface voltage is outside the band, {} to {} pu", .0[0], .0[1])]
    Voltage([f64; 2]),
    #[error("give one interface voltage{}", match .0.is_empty() {
        true => ", since the area has no split busbars".into(),
        false => format!(", or one for each of {}", .0.join(", ")),
    })]
    Busbars(Vec<String>),
    #[error(
        "the series is outside the certified set: the nearest one inside differs by {mva:.4} MVA, in period {period}"
    )]
    Outside { period: usize, mva: f64 },
    #[error("the series is far outside the certified set")]
    FarOutside,
    #[error(transparent)]
    Failed(#[from] Failure),
}

/// Works out the cheapest outputs for a series of exchanges, in MW and Mvar, at one interface voltage.
pub fn dispatch(
    day: &Day,
    summary: &Summary,
    evidence: &Evidence,
    exchanges: &[[f64; 2]],
    interface_voltage: f64,
) -> Result<Outputs, Refusal> {
    dispatch_at(day, summary, evidence, exchanges, &[interface_voltage])
}

/// The same at one voltage, or at one for each of the day's split busbars.
pub fn dispatch_at(
    day: &Day,
    summary: &Summary,
    evidence: &Evidence,
    exchanges: &[[f64; 2]],
    voltages: &[f64],
) -> Result<Outputs, Refusal> {
    if summary.validate().is_err() || Digest::of(&summary.encode()) != evidence.digest() {
        return Err(Refusal::OtherSummary);
    }
    let (found, expected) = (exchanges.len(), summary.periods.len());
    if found != expected {
        return Err(Refusal::Periods { found, expected });
    }
    let band = summary.interface_voltage_pu;
    if !voltages
        .iter()
        .all(|it| (band[0] - 1e-12..=band[1] + 1e-12).contains(it))
    {
        return Err(Refusal::Voltage(band));
    }
    let apart = match voltages.len() {
        1 => None,
        count if count > 1 && count == day.split_busbars.len() => Some(
            day.with_busbars_at(voltages)
                .ok_or(Refusal::Voltage(band))?,
        ),
        _ => {
            let name = |&head: &usize| day.network.branches[head].name.clone();
            return Err(Refusal::Busbars(
                day.split_busbars.iter().map(name).collect(),
            ));
        }
    };
    let setpoints = columns::complete(summary, exchanges).ok_or(Refusal::FarOutside)?;
    let moves = setpoints
        .iter()
        .zip(exchanges)
        .map(|(near, [p, q])| (near[0] - p).hypot(near[1] - q));
    let (period, mva) = moves
        .enumerate()
        .max_by(|a, b| a.1.total_cmp(&b.1))
        .unwrap_or_default();
    if mva > ALLOWED_MISS / 2.0 {
        return Err(Refusal::Outside { period, mva });
    }
    let course = Course {
        changes: &lapse::changes(day, evidence),
        ..Course::new(day, evidence, &setpoints, voltages)
    };
    let anchors = &course.anchors();
    let mut course = Course { anchors, ..course };
    // These must make the exchanges, even where plants have lost power.
    let follow = |course| {
        let day = apart.as_ref().unwrap_or(day);
        Course { day, ..course }
            .or_as_proved(|it| it.follow_exactly(exchanges))
            .whole()
    };
    let mut outputs = follow(course);
    if outputs.is_err() {
        // Only blends have the proof's room for forecast error, so nothing else will do while it holds.
        let was_doubted = !course.changes.is_empty();
        course.mends = certificate::check(day, summary.clone(), evidence.clone()).is_err();
        if !course.mends {
            course.changes = &[];
        }
        if course.mends || was_doubted {
            outputs = follow(course);
        }
    }
    let former = |failure| {
        // Trades across a tap's steps are judged on blends alone.
        let may_try = course.mends && apart.is_none() && !day.may_trade_across_steps();
        let found = may_try.then(|| course.follow_former_outputs(exchanges));
        found
            .flatten()
            .and_then(|it| it.whole().ok())
            .ok_or(failure)
    };
    let (blends, is_cheap) = (outputs.or_else(former)?, course.may_be_cheap(exchanges));
    course.check_trade(exchanges, is_cheap)?;
    let day = apart.as_ref().unwrap_or(day);
    Ok(match is_cheap {
        true => Course { day, ..course }.cheapest(exchanges, blends),
        false => blends,
    })
}

/// Works out outputs for a schedule's setpoints, which have a value for every column, and checks
/// them at the middle of the band. `day` is the area as it is now, which may differ from the proof's.
/// They show that it can be carried, and a [`Request`] makes them cheap.
pub fn verify(day: &Day, evidence: &Evidence, setpoints: &[Vec<f64>]) -> Result<Outputs, Failure> {
    verify_while(day, evidence, setpoints).whole()
}

/// The same, with the outputs of every period before the first that fails.
pub fn verify_while(day: &Day, evidence: &Evidence, setpoints: &[Vec<f64>]) -> Carried {
    carry(day, evidence, setpoints, None, (NO_PAUSE, Purpose::Verdict))
}

/// The same, but once the proof's own blends have failed, the `pause` may end the search for others.
pub fn verify_within(
    day: &Day,
    evidence: &Evidence,
    setpoints: &[Vec<f64>],
    pause: Pause,
) -> Carried {
    carry(day, evidence, setpoints, None, (pause, Purpose::Verdict))
}

/// The same, at the cost of what has changed since the last series that the `memory` has seen.
pub fn verify_again(
    day: &Day,
    evidence: &Evidence,
    setpoints: &[Vec<f64>],
    memory: &Memory,
    pause: Pause,
) -> Carried {
    carry(
        day,
        evidence,
        setpoints,
        Some(memory),
        (pause, Purpose::Verdict),
    )
}

/// The same where no verdict rests on it. It gives up sooner on stores that fall short, and at once if
/// the `pause` says so.
pub fn verify_at_leisure(
    day: &Day,
    evidence: &Evidence,
    setpoints: &[Vec<f64>],
    memory: &Memory,
    pause: Pause,
) -> Carried {
    carry(
        day,
        evidence,
        setpoints,
        Some(memory),
        (pause, Purpose::Leisure),
    )
}

fn carry(
    day: &Day,
    evidence: &Evidence,
    setpoints: &[Vec<f64>],
    memory: Option<&Memory>,
    (pause, purpose): (Pause, Purpose),
) -> Carried {
    let is_whole = |setpoint: &&Vec<f64>| {
        setpoint.len() >= 2 && setpoint.iter().all(|value| value.is_finite())
    };
    let whole = setpoints.iter().take_while(is_whole).count();
    if [whole, setpoints.len(), evidence.periods()] != [day.periods; 3] {
        let period = whole.min(evidence.periods()).min(day.periods);
        let failure = Failure {
            period,
            limit: "a setpoint that doesn't fit the summary".into(),
            shortfall_mw: 0.0,
        };
        return Carried {
            failure: Some(failure),
            ..Carried::default()
        };
    }
    let exchanges: Vec<_> = setpoints
        .iter()
        .map(|setpoint| [setpoint[0], setpoint[1]])
        .collect();
    let middle = [day.middle_voltage()];
    let course = Course {
        changes: &lapse::changes(day, evidence),
        // The caller proves the first across the whole band, and may have to make do with less.
        roomy_from: 1,
        pause,
        purpose,
        ..Course::new(day, evidence, setpoints, &middle)
    };
    let again = memory.and_then(|it| it.blends.with(|it| course.for_blends().follow_again(it)));
    let mending = Course {
        mends: true,
        ..course
    };
    again.unwrap_or_else(|| {
        let carried = course.or_as_proved(|it| it.follow(&exchanges));
        carried.or(|| mending.follow_former_outputs(&exchanges))
    })
}

/// The same for the first period alone, whatever becomes of the rest. Where the proof has lapsed, it
/// makes no slow search among the blends.
pub fn verify_first(day: &Day, evidence: &Evidence, setpoints: &[Vec<f64>]) -> Carried {
    let first = setpoints.get(..1).unwrap_or_default();
    let (day, evidence) = (day.first_period(), evidence.first_period());
    carry(&day, &evidence, first, None, (NO_PAUSE, Purpose::Running))
}

/// Outputs for the first period that follow the voltage, and make about its setpoint at each end of the band.
pub fn steady(day: &Day, evidence: &Evidence, setpoints: &[Vec<f64>]) -> Option<Dispatch> {
    (day.band[0] < day.band[1]).then_some(())?;
    Course::new(day, evidence, setpoints, &[day.middle_voltage()]).between_ends()
}
