//! Takes documents from this scheduler's folder to the registry, and the inputs in force from there.
//!
//! A schedule is made only from a version that the registry holds, so both schedulers have the same.
//! The highest revision stands there, so neither needs to know what the other was given.

mod answers;
mod desk;
mod direct;
mod first;
mod forecasts;
mod grounds;
#[cfg(test)]
mod histories;
mod lineup;
mod lost;
mod offers;
mod settling;
mod upkeep;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use disk::RealDisk;
use documents::{Inlet, Kept, Kind, Rules};
use protocol::Client;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::alarms::{Alarm, Alarms};
use crate::gate::RETRY_PAUSE;
use crate::inputs::{CASE, Doubts, InputReader, PROFILES};
use crate::time::Time;
use desk::Desk;
pub use desk::{Shared, undated};
pub(crate) use direct::{is_direct, put_back_from};
use first::First;

/// A disk that hangs must not hold up the schedule.
const DISK_PATIENCE: Duration = Duration::from_secs(5);
/// How long a scheduler with no usable files of its own asks the registry for some.
const START_PATIENCE: Duration = Duration::from_secs(5);
/// How many of a file's last changes are searched for one delivery.
const MOST_LOOKED_BACK: usize = 64;
/// Earlier versions may be in an object store, which must not hold up the schedule.
const HISTORY_PATIENCE: Duration = Duration::from_secs(5);
/// How often it tries again while it waits for that history, or for its first files.
const TRY_AGAIN: Duration = Duration::from_secs(2);

const RULES: Rules = Rules {
    kind: |file| match file {
        PROFILES => Kind::Forecast,
        _ => Kind::Whole,
    },
    rests_on: |file, other| other == CASE && file != CASE,
};

pub struct Deliveries {
    pub inlet: Arc<Inlet>,
    desk: Arc<Desk>,
    folder: PathBuf,
    state: PathBuf,
    /// Held while settling.
    turn: Mutex<Option<settling::Tried>>,
    direct: direct::Direct,
    doubts: Doubts,
}

impl Deliveries {
    /// At the first start, it fails if the folder has inputs that are unusable, and the registry has none.
    pub async fn open(
        folder: &Path,
        state: &Path,
        client: Client,
        time: Time,
    ) -> anyhow::Result<Self> {
        let unusable = || format!("can't use {}", folder.display());
        let kept = Kept::open(Arc::new(RealDisk::open(folder)?), RULES).await;
        let (kept, mut first) = (kept.with_context(unusable)?, First::default());
        match kept.holdings().has_begun() {
            true => first.done = Some(Vec::new()),
            false => first = First::load(state),
        }
        let desk = Arc::new(Desk::new(kept, client, time, state, first));
        let deliveries = Self {
            inlet: Inlet::new(desk.kept.clone(), Arc::new(answers::Answers(desk.clone()))),
            desk,
            folder: folder.into(),
            state: state.into(),
            turn: Mutex::default(),
            direct: direct::Direct::default(),
            doubts: Doubts::default(),
        };
        _ = timeout(DISK_PATIENCE, deliveries.inlet.look()).await;
        deliveries.check_first().await.with_context(unusable)?;
        Ok(deliveries)
    }

    async fn check_first(&self) -> anyhow::Result<()> {
        let (desk, none) = (&self.desk, self.shared());
        if desk.kept.holdings().has_begun() {
            return Ok(());
        }
        let unread = self.read_first().await.err();
        let offers = desk.offers(&none.version);
        let mut round = offers.next_round(&InputReader::default(), &none.set);
        if round.taken.is_empty() {
            _ = timeout(START_PATIENCE, desk.refresh()).await;
        }
        match (unread, round.refused.pop_last()) {
            _ if !round.taken.is_empty() || self.shared().inputs().is_ok() => Ok(()),
            (Some(error), _) => Err(error),
            (_, Some((_, cause))) => Err(anyhow!(cause)),
            // The other scheduler may be about to deliver them.
            (None, None) => Ok(()),
        }
    }

    /// The registry's inputs, as last read.
    pub fn shared(&self) -> Arc<Shared> {
        self.desk.shared()
    }

    /// Is marked when those change, or a document comes.
    pub fn changes(&self) -> watch::Receiver<()> {
        self.desk.changed.subscribe()
    }

    /// Takes what new files are judged by, besides the files in force.
    pub fn judge_by(&self, reader: InputReader) {
        let mut state = self.desk.state();
        if std::mem::replace(&mut state.reader, reader.clone()) != reader {
            (self.desk.changed).send_if_modified(|()| !state.misfits.is_empty());
        }
    }

    /// The inputs in force, with any document that was dropped a moment ago. If other senders keep
    /// overtaking that, it is offered only `until` then.
    pub async fn newest(&self, until: Instant) -> anyhow::Result<Arc<Shared>> {
        let inlet = self.inlet.clone();
        // A look that is dropped would leave its documents half taken.
        _ = timeout(
            DISK_PATIENCE,
            tokio::spawn(async move { inlet.look_if_due().await }),
        )
        .await;
        self.settle(until).await
    }

    /// Any version of the registry's inputs.
    pub async fn at(&self, version: u64) -> anyhow::Result<Arc<Shared>> {
        let version = self.desk.client.inputs_at(version).await?;
        self.desk.fetch(version, self.shared()).await
    }

    pub async fn run(&self, alarms: &Alarms) -> Infallible {
        let carry = async {
            loop {
                let Err(error) = self.follow(alarms).await;
                let cause = format!("can't keep up with the inputs: {error:#}");
                alarms.fail("inputs", cause);
                sleep(RETRY_PAUSE).await;
            }
        };
        let hear_documents = async {
            let mut holdings = self.desk.kept.watch();
            loop {
                _ = holdings.changed().await;
                self.desk.changed.send_replace(());
            }
        };
        let hear_unsaved = async {
            let mut troubles = self.inlet.troubles();
            loop {
                _ = troubles.changed().await;
                self.desk.state().unsaved = troubles.borrow().unsaved.clone();
                self.desk.changed.send_replace(());
            }
        };
        tokio::select! {
            never = hear_unsaved => never,
            never = carry => never,
            never = hear_documents => never,
            never = self.inlet.run() => never,
            never = self.keep_finding_undone() => never,
            never = self.keep_judging_late() => never,
            never = self.keep_comparing_forecasts() => never,
            never = self.keep_finding_rows() => never,
            never = self.keep_tidy(alarms) => never,
        }
    }

    async fn follow(&self, alarms: &Alarms) -> anyhow::Result<Infallible> {
        let mut changed = self.changes();
        loop {
            let version = self.settle(Instant::now()).await?.version.version;
            alarms.clear("inputs");
            let is_waiting = {
                let state = self.desk.state();
                state.first.done.is_none() || !state.unchecked.is_empty()
            };
            tokio::select! {
                _ = changed.changed() => {}
                () = sleep(TRY_AGAIN), if is_waiting => {}
                newer = self.desk.client.watch_inputs(version) => drop(newer?),
            }
        }
    }

    pub fn doubts(&self) -> Vec<Alarm> {
        let (shared, reader) = (self.shared(), self.desk.state().reader.clone());
        match &shared.set.value {
            Ok(inputs) => self.doubts.of(reader, inputs),
            Err(_) if shared.version.version == 0 => {
                let has_read = self.desk.state().has_read;
                let lacks_any =
                    has_read && self.desk.offers(&shared.version).documents().count() == 0;
                let cause = format!("{CASE}: it is missing, here and in the registry");
                Vec::from_iter(lacks_any.then(|| Alarm::fault("unusable inputs", cause)))
            }
            Err(cause) => vec![Alarm::fault("unusable inputs", cause.clone())],
        }
    }

    /// One for each file whose last delivery here is not in force, and not plainly superseded.
    pub fn refusals(&self) -> Vec<Alarm> {
        let (troubles, state) = (self.inlet.troubles().borrow().clone(), self.desk.state());
        let (version, holdings) = (&state.shared.version, self.desk.kept.holdings());
        let mut causes = BTreeMap::from_iter(troubles.alarms);
        causes.extend(self.direct.refusals(version));
        causes.extend(self.desk.lost.refusals());
        causes.extend(state.stranded());
        for (id, found_at) in state
            .passed
            .iter()
            .filter(|it| !state.causes.contains_key(it.0))
        {
            if (version.files.get(&id.name.file)).is_some_and(|it| it.version == *found_at) {
                causes.insert(id.name.file.clone(), state.conflict(id).text().into());
            }
        }
        for id in state
            .misfits
            .iter()
            .filter(|it| !state.is_saved(it, &holdings))
        {
            causes.extend(
                state
                    .causes
                    .get(id)
                    .map(|it| (id.name.file.clone(), it.clone())),
            );
        }
        for file in state.unchecked.iter().map(|it| &it.name.file) {
            let cause =
                format!("{file}: it can't be checked until the registry's history is in reach");
            causes.insert(file.clone(), cause);
        }
        causes.extend(troubles.strays.into_iter().map(|it| (it.file, it.cause)));
        causes.extend(
            troubles
                .fault
                .or(troubles.unsaved_cause)
                .map(|it| ("folder".into(), it)),
        );
        let alarms = causes.into_iter();
        alarms
            .map(|(name, cause)| Alarm::fault(name, cause))
            .collect()
    }
}
