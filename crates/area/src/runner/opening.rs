//! Makes a station from what its folders hold.

use std::sync::{Arc, Mutex, mpsc};

use agent::{MeterLog, Setting};
use disk::Lanes;
use disk::{Disk, RealDisk};
use documents::{Holdings, Kept};
use grid::Day;
use station::inputs::{First, Horizon, Judge, Review};
use station::outputs::{self, PeriodRows};
use station::record::{self, Journal};
use station::state::{Event, Start, State};
use station::{Config, Status, clock, outputs_folder, past};
use tokio::sync::mpsc::unbounded_channel;
use tokio::sync::{Notify, watch};

use super::intake::{self, Intake};
use super::pair::{Pair, Place};
use super::solver::Solver;
use super::{EventSender, Jobs, StationRunner, Surroundings, lock};
use crate::runner::outputs_timestamp::OutputsTimestamp;

/// What a process finds before it has done anything.
struct Found {
    start: Start,
    journal: Journal,
    outputs_timestamp: Option<OutputsTimestamp>,
    judge: Judge,
    first: First,
    /// Whether an earlier release ran the area last.
    is_upgraded: bool,
}

impl Found {
    /// It only looks. What is delivered but not yet kept is left to the intake, unless `horizon` is given.
    fn new(
        (area, config, around): (&str, &Config, &Surroundings),
        (folder, holdings): (&dyn Disk, &Holdings),
        horizon: Option<&Horizon>,
    ) -> Self {
        let outputs = outputs_folder(config);
        let outputs_timestamp =
            (around.memory.as_ref()).map(|it| OutputsTimestamp::new(it, &outputs, &around.boot));
        let boot = around.other.as_ref().map(|_| around.boot.clone());
        let journal = Journal::in_folder(&config.state, &outputs, boot);
        let (mut record, is_behind) = journal.load(&*around.disk);
        record.samples.take_copy(folder);
        let (mut first, mut is_upgraded) = (First::default(), false);
        if !holdings.has_begun() {
            first = intake::read_first(folder, config, around);
            if first.accepted.is_empty() && record.writer == 0 {
                let awaited = record::awaited_lists(&*around.disk, config);
                is_upgraded = awaited.is_some();
                record.refusals.extend(awaited.unwrap_or_default());
            }
            is_upgraded |= !first.accepted.is_empty();
        }
        let mut judge = Judge::new(area, &config.ties);
        let revisions = judge.hear(Review {
            holdings,
            first: &first,
            unkept: &[],
            strays: &Default::default(),
            horizon: horizon.unwrap_or(&Horizon::default()),
            now: (around.clocks)(),
            is_complete: horizon.is_some(),
            may_judge: horizon.is_some(),
            is_metered: &|_, _| false,
        });
        let start = Start {
            record,
            past: past::PastFile::new(config).read(),
            boot: around.boot.clone(),
            is_behind,
            is_paired: around.other.is_some(),
            told: PeriodRows::read(&outputs),
            timestamped: outputs_timestamp
                .as_ref()
                .and_then(OutputsTimestamp::unbroken_since),
            named: outputs::read_writer(&outputs),
            withdrawal: outputs::withdrawal(&outputs),
            revisions,
        };
        Self {
            start,
            journal,
            outputs_timestamp,
            judge,
            first,
            is_upgraded,
        }
    }
}

impl StationRunner {
    /// It writes nothing until its jobs are run.
    pub fn new(
        area: &str,
        config: &Config,
        around: Surroundings,
        kept: Arc<Kept>,
    ) -> (Arc<Self>, Jobs) {
        let solver = Solver::new(config, around.has_threads);
        Self::with_solver(area, config, around, kept, solver)
    }

    pub(super) fn with_solver(
        area: &str,
        config: &Config,
        around: Surroundings,
        kept: Arc<Kept>,
        solver: Solver,
    ) -> (Arc<Self>, Jobs) {
        let ((sender, events), (jobs, ordered)) = (mpsc::channel(), unbounded_channel());
        let found = Found::new(
            (area, config, &around),
            (&**kept.disk(), &kept.holdings()),
            None,
        );
        let start = found.start;
        lock(&solver.quota_budget).resume(start.record.quota);
        let moment = format!("{} {:?}", around.boot, (around.clocks)().steady);
        let fresh = summary::Digest::of(moment.as_bytes()).0;
        let fresh = u64::from_le_bytes(*fresh.first_chunk().expect("it is longer"));
        let place = (around.seat.clone()).map(|it| Place::open(it, &*around.disk, fresh));
        let pair = |other| Pair::new(other, place, &start.record).into();
        let pair = around.other.clone().map(pair);
        let state = State::new(config, start, (around.clocks)());
        let station = Arc::new_cyclic(|station| Self {
            pair,
            revision: watch::Sender::new(state.revision()),
            status: watch::Sender::new(Status::fresh()),
            instructed: watch::Sender::default(),
            running_changed: watch::Sender::default(),
            written: watch::Sender::default(),
            has_homes: false.into(),
            claimed: watch::Sender::default(),
            state: Mutex::new((state, events)),
            post: EventSender(sender, Arc::default()),
            past: past::PastFile::new(config),
            rehearsals: Default::default(),
            frozen: watch::Sender::default(),
            queued_switches: Mutex::default(),
            jobs,
            wake: watch::Sender::default(),
            stepped: watch::Sender::default(),
            changes: watch::Sender::default(),
            horizon: watch::Sender::default(),
            ask_time: Notify::new(),
            time_asked: watch::Sender::default(),
            to_note: watch::Sender::default(),
            note_requests: Default::default(),
            area: area.into(),
            config: config.clone(),
            meter_log: Arc::new(MeterLog::open(around.disk.clone()).with_copy(&**kept.disk())),
            around,
            intake: Intake::new(found.judge, found.first, kept.clone(), station.clone()),
            kept,
            journal: found.journal.into(),
            outputs: outputs_folder(config),
            outputs_timestamp: found.outputs_timestamp,
            is_stopped: Mutex::default(),
            reading_outputs: Arc::default(),
            trust: watch::Sender::default(),
            lanes: Lanes::new(super::LANE_WIDTH),
            search_lanes: Lanes::new(super::SEARCHES_AT_ONCE),
            copying_samples: Mutex::default(),
            solver: solver.into(),
            verified_in: Mutex::default(),
            studied: watch::Sender::default(),
            sections: watch::Sender::default(),
        });
        if station.pool_place().is_some_and(|it| it.is_alone) {
            station.post.send(Event::Alone);
        }
        if found.is_upgraded {
            station.announce_upgrade();
        }
        (station, Jobs(ordered))
    }

    /// The day that the area's own process would certify. It only looks.
    pub(crate) fn glance(
        area: &str,
        config: &Config,
        setting: &Setting,
    ) -> anyhow::Result<Arc<Day>> {
        let (mut horizon, around) = (Horizon::default(), Surroundings::real(config)?);
        horizon.note(setting);
        let folder = RealDisk::open(&config.folder)?;
        let documents = (&folder as &dyn Disk, &Holdings::read(&folder)?);
        let found = Found::new((area, config, &around), documents, Some(&horizon));
        let now = (around.clocks)();
        let mut state = State::new(config, found.start, now);
        let heard = Event::Heard {
            setting: setting.clone().into(),
            lacks_proof: false,
        };
        state.step([Event::Time(clock::Answers::of_nobody(now)), heard], now);
        let case = state.open_case(setting, None);
        Ok(case.map_err(anyhow::Error::msg)?.0.day)
    }
}
