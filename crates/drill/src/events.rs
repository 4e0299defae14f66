//! The rows of `events.csv`.

use std::path::PathBuf;
use std::time::Duration;

use grid::Result;
use grid::table::Row;

use crate::fleet::{Fleet, SCHEDULERS};
use crate::plant::Flaw;
use crate::rogue::Rogue;
use crate::stores::{self, Harm};

/// No time in a drill is longer, which also keeps sums of times far from overflow.
const LONGEST_S: f64 = 7.0 * 24.0 * 3600.0;

/// The registry refuses a report from beyond the first period, and the drill waits for each.
const FURTHEST_REPORT_S: f64 = 600.0;

/// A thin link's speed, and a timely gate's margin, unless their rows say otherwise.
const THIN_MBIT: f64 = 10.0;
const TIMELY_MARGIN_S: f64 = 2.0;

/// One process of a cluster. Each is numbered from 0, and areas as in [`Fleet::areas`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Node {
    Replica(usize),
    Scheduler(usize),
    Area(usize),
    /// That area's copy on its operator's second machine.
    Copy(usize),
}

/// Whom a fault hits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Node(Node),
    /// One of the [`Fleet::operators`], and its first or second machine.
    Machine(usize, usize),
    /// Every area's first copy at once.
    Areas,
    Leader,
    ActiveScheduler,
    /// Every process at once.
    All,
}

impl Target {
    /// Whether this may turn out to mean that process.
    pub fn may_be(self, node: Node) -> bool {
        match self {
            Self::Node(named) => named == node,
            Self::Leader => matches!(node, Node::Replica(_)),
            Self::ActiveScheduler => matches!(node, Node::Scheduler(_)),
            Self::Machine(_, 0) | Self::Areas => matches!(node, Node::Area(_)),
            Self::Machine(..) => matches!(node, Node::Copy(_)),
            Self::All => true,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// The process is killed, and finds this on its disk when it starts again.
    Kill(Damage),
    Pause,
    FullDisk,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    None,
    Wiped,
    RolledBack,
    Torn,
}

/// A new file for an area.
#[derive(Clone, Debug, PartialEq)]
pub enum Change {
    Forecast(PathBuf),
    Network(PathBuf),
    Slowness(f64),
}

/// Which traffic a cut drops, as seen from its target.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Both,
    Out,
    In,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Blow {
    Fault(Fault, Duration),
    Cut {
        direction: Direction,
        /// [`Target::All`], unless the cut is partial.
        from: Target,
        lasts: Duration,
    },
    /// All of a process's traffic shares so many bytes a second, each way, for so long.
    Thin(f64, Duration),
    /// The process runs only a small part of the time, for so long.
    Starve(Duration),
    /// The area's control system makes this mistake for so long.
    Flaw(usize, Flaw, Duration),
    /// The area is down for so long, and this takes its place.
    Rogue(usize, Rogue, Duration),
    /// Moves a machine's areas to their other copies.
    Handover,
    /// Flips a bit in a replica's newest payload.
    Corrupt,
    /// Sets how many seconds a process's wall clock is ahead.
    Clock(f64),
}

/// What a `wait` stops the drill's clock for. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Milestone {
    /// Every gate so far has its schedule.
    Published,
    /// Every result is in.
    Results,
    /// Every fault has ended, and every replica serves and has all its payloads.
    Healed,
}

/// Which areas a gate waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    None,
    All,
    /// Those that have had no bad input since the last `wait` for healing.
    Unharmed,
    /// The same, but neither they nor their results may be much later than at the first such gate.
    /// This is the margin.
    Timely(Duration),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Switch {
    pub tie: usize,
    pub feeder: usize,
    /// The neighbour whose `ties.csv` reports it, and how many seconds ahead it is dated. One that
    /// is dated back is late news, and moves nothing. With `None`, the administrator records it.
    pub report: Option<(usize, f64)>,
}

impl Switch {
    pub fn is_late_news(&self) -> bool {
        self.report.is_some_and(|(_, ahead_s)| ahead_s < 0.0)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Change {
        area: usize,
        change: Change,
    },
    Switch(Switch),
    /// A new input, for the schedulers that the target may be.
    Deliver(Target, PathBuf),
    Strike {
        target: Target,
        blow: Blow,
    },
    /// Strikes one of the two stores of old history.
    Harm(usize, Harm),
    Gate(Awaited),
    Wait(Milestone),
    /// Waits until every area has a full summary, and each of its copies has the proof.
    AwaitShipped,
    /// Waits until old history has moved, and each store has it whole.
    AwaitMoved,
    /// Ends every fault now.
    Heal,
}

#[derive(Clone, Debug)]
pub struct Event {
    pub at: Duration,
    pub action: Action,
    /// The row's `event`, `target` and `value`, for the history.
    pub cells: [String; 3],
}

impl Event {
    pub const COLUMNS: [&str; 4] = ["at_s", "event", "target", "value"];

    pub fn parse(row: Row, fleet: &Fleet) -> Result<Self> {
        Ok(Self {
            at: seconds(row, "at_s")?,
            action: action(row, fleet)?,
            cells: ["event", "target", "value"].map(|column| row.text(column).to_owned()),
        })
    }

    /// The only event of a fleet that lists none. Events begin once every area has answered.
    pub fn only_gate() -> Self {
        Self {
            at: Duration::ZERO,
            action: Action::Gate(Awaited::None),
            cells: ["gate", "", ""].map(String::from),
        }
    }
}

fn action(row: Row, fleet: &Fleet) -> Result<Action> {
    let value = row.text("value");
    let file = || {
        let file = fleet.folder.join(value);
        let missing = || row.bad_cell("value", "but the fleet has no such file");
        file.is_file().then_some(file).ok_or_else(missing)
    };
    let change = |change| {
        let area = fleet.area_in(row, "target")?;
        Ok(Action::Change { area, change })
    };
    let harm = |harm| match stores::NAMES
        .iter()
        .position(|&it| it == row.text("target"))
    {
        Some(store) => Ok(Action::Harm(store, harm)),
        None => Err(row.bad_cell("target", "but must be store-1 or store-2")),
    };
    match (row.text("event"), value) {
        ("weather", _) => change(Change::Forecast(file()?)),
        ("network", _) => change(Change::Network(file()?)),
        ("deliver", _) => deliver(row, fleet, file()?),
        ("slow", _) => change(Change::Slowness(number(row, "value", 0.0, 1e6)?)),
        ("switch" | "report", _) => switch(row, fleet).map(Action::Switch),
        ("gate", "") => Ok(Action::Gate(Awaited::None)),
        ("gate", "ready") => Ok(Action::Gate(Awaited::All)),
        ("gate", "unharmed") => Ok(Action::Gate(Awaited::Unharmed)),
        ("gate", _) => match with_figure(value, TIMELY_MARGIN_S) {
            Some(("timely", margin_s)) => Ok(Action::Gate(Awaited::Timely(
                Duration::from_secs_f64(margin_s),
            ))),
            _ => Err(row.bad_cell(
                "value",
                "but a gate's is empty or ready, or else unharmed, timely or timely/SECONDS",
            )),
        },
        ("wait", "published") => Ok(Action::Wait(Milestone::Published)),
        ("wait", "results") => Ok(Action::Wait(Milestone::Results)),
        ("wait", "healed") => Ok(Action::Wait(Milestone::Healed)),
        ("wait", "shipped") => Ok(Action::AwaitShipped),
        ("wait", "moved") => Ok(Action::AwaitMoved),
        ("wait", _) => Err(row.bad_cell(
            "value",
            "but a wait's is published, results or healed, or else shipped or moved",
        )),
        ("store-down", _) => harm(Harm::Down(seconds(row, "value")?)),
        ("store-loses", _) => harm(Harm::Loses(number(row, "value", 0.0, 1.0)?)),
        ("store-damages", _) => harm(Harm::Damages(number(row, "value", 0.0, 1.0)?)),
        ("heal", _) => Ok(Action::Heal),
        _ => strike(row, fleet),
    }
}

fn deliver(row: Row, fleet: &Fleet, file: PathBuf) -> Result<Action> {
    let target = (fleet.target(row.text("target"))).map_err(|cause| row.error(cause))?;
    if !(0..SCHEDULERS).any(|it| target.may_be(Node::Scheduler(it))) {
        return Err(row.bad_cell("target", "but must be a scheduler, or *"));
    }
    if !scheduler::FILES.iter().any(|name| file.ends_with(name)) {
        let names = scheduler::FILES.join(", ");
        return Err(row.bad_cell("value", format_args!("but must be named one of {names}")));
    }
    Ok(Action::Deliver(target, file))
}

fn strike(row: Row, fleet: &Fleet) -> Result<Action> {
    let named = |name| fleet.target(name).map_err(|cause| row.error(cause));
    let (event, ends) = (row.text("event"), row.text("target"));
    let partial = ends.split_once('/').filter(|_| event.starts_with("cut"));
    let (target, from) = partial.unwrap_or((ends, "*"));
    let fault = |fault| seconds(row, "value").map(|lasts| Blow::Fault(fault, lasts));
    let cut = |direction| -> Result<_> {
        Ok(Blow::Cut {
            direction,
            from: named(from)?,
            lasts: seconds(row, "value")?,
        })
    };
    let rogue = |rogue| -> Result<_> {
        Ok(Blow::Rogue(
            fleet.area_in(row, "target")?,
            rogue,
            seconds(row, "value")?,
        ))
    };
    let blow = match event {
        "kill" => fault(Fault::Kill(Damage::None))?,
        "wipe" => fault(Fault::Kill(Damage::Wiped))?,
        "rollback" => fault(Fault::Kill(Damage::RolledBack))?,
        "tear" => fault(Fault::Kill(Damage::Torn))?,
        "pause" => fault(Fault::Pause)?,
        "full-disk" => fault(Fault::FullDisk)?,
        "cut" => cut(Direction::Both)?,
        "cut-out" => cut(Direction::Out)?,
        "cut-in" => cut(Direction::In)?,
        "thin" => thin(row)?,
        "starve" => Blow::Starve(seconds(row, "value")?),
        "search" => rogue(Rogue::Search)?,
        "hoard" => rogue(Rogue::Hoard)?,
        "flood" => rogue(Rogue::Flood)?,
        "absurd" => rogue(Rogue::Absurd)?,
        "handover" => Blow::Handover,
        "corrupt" => Blow::Corrupt,
        "clock" => Blow::Clock(number(row, "value", -LONGEST_S, LONGEST_S)?),
        _ => {
            let unknown = || row.bad_cell("event", "but there is no such event");
            let flaw = Flaw::named(event).ok_or_else(unknown)?;
            Blow::Flaw(fleet.area_in(row, "target")?, flaw, seconds(row, "value")?)
        }
    };
    let target = named(target)?;
    if blow == Blow::Corrupt && !matches!(target, Target::Leader | Target::Node(Node::Replica(_))) {
        return Err(row.bad_cell("target", "but only a replica has payloads"));
    }
    if matches!(blow, Blow::Thin(..)) && matches!(target, Target::All | Target::Areas) {
        return Err(row.bad_cell(
            "target",
            "but a thin link is one process's or one machine's",
        ));
    }
    if blow == Blow::Handover && !matches!(target, Target::Machine(..)) {
        return Err(row.bad_cell("target", "but must be OPERATOR@1 or OPERATOR@2"));
    }
    Ok(Action::Strike { target, blow })
}

fn thin(row: Row) -> Result<Blow> {
    let blow = with_figure(row.text("value"), THIN_MBIT).and_then(|(lasts_s, mbit)| {
        let lasts_s = lasts_s
            .parse()
            .ok()
            .filter(|it| (0.0..=LONGEST_S).contains(it))?;
        Some(Blow::Thin(
            mbit * 1e6 / 8.0,
            Duration::from_secs_f64(lasts_s),
        ))
    });
    blow.ok_or_else(|| row.bad_cell("value", "but must be SECONDS or SECONDS/MBIT"))
}

/// Splits `TEXT/FIGURE`, whose figure is positive and may be left out.
fn with_figure(value: &str, usual: f64) -> Option<(&str, f64)> {
    let Some((text, figure)) = value.split_once('/') else {
        return Some((value, usual));
    };
    let figure = figure.parse().ok();
    Some((text, figure.filter(|it| (0.001..=LONGEST_S).contains(it))?))
}

fn switch(row: Row, fleet: &Fleet) -> Result<Switch> {
    let is_report = row.text("event") == "report";
    let parts = |column, form| match is_report {
        true => row
            .text(column)
            .rsplit_once('/')
            .ok_or_else(|| row.bad_cell(column, form)),
        false => Ok((row.text(column), "")),
    };
    let (tie, reporter) = parts("target", "but must be TIE/AREA")?;
    let (feeder, ahead) = parts("value", "but must be FEEDER/SECONDS")?;
    let tie = fleet.ties.iter().position(|it| it.id == tie);
    let tie = tie.ok_or_else(|| row.bad_cell("target", "but ties.csv has no such tie"))?;
    let end = |column, id| {
        let area = fleet
            .area(id)
            .ok_or_else(|| row.bad_cell(column, "but the fleet has no such area"))?;
        let is_end = fleet.ties[tie].ends.iter().any(|end| end.area == area);
        is_end
            .then_some(area)
            .ok_or_else(|| row.bad_cell(column, "which is at neither end of that tie"))
    };
    let report = || -> Result<_> {
        let ahead_s = ahead
            .parse()
            .ok()
            .filter(|it: &f64| it.abs() <= FURTHEST_REPORT_S);
        let too_far = || {
            row.bad_cell(
                "value",
                format_args!("but may be dated {FURTHEST_REPORT_S} s off at most"),
            )
        };
        Ok((end("target", reporter)?, ahead_s.ok_or_else(too_far)?))
    };
    Ok(Switch {
        tie,
        feeder: end("value", feeder)?,
        report: is_report.then(report).transpose()?,
    })
}

fn seconds(row: Row, column: &str) -> Result<Duration> {
    number(row, column, 0.0, LONGEST_S).map(Duration::from_secs_f64)
}

fn number(row: Row, column: &str, least: f64, most: f64) -> Result<f64> {
    let number = row.number(column)?;
    if !(least..=most).contains(&number) {
        return Err(row.bad_cell(column, format_args!("but must be from {least} to {most}")));
    }
    Ok(number)
}
