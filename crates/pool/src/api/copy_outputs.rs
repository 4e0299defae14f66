//! Tells one reader of one copy's outputs: by its process's word, or by its files while no process answers.
//!
//! A reader ignores every incarnation below the highest that it has seen, and a restored registry counts afresh.
//! So a number that only a file gives is passed on with care.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use disk::Lanes;
use rustix::fs::{Access, access};
use serde::{Deserialize, Serialize};
use station::outputs::{NOW, read_running, read_writer};
use tokio::time::{sleep, timeout};

use crate::folders::read_config;
use crate::http::{self, LineReader, LineSender};
use crate::machine::Machine;
use crate::routes::{BEAT, OUTPUTS};
use crate::{Order, Outputs, parcel};

pub const RETRY: Duration = Duration::from_millis(200);
static READS: Lanes = Lanes::new(16);

/// News of one copy that has named an incarnation.
#[derive(Clone, Serialize, Deserialize)]
pub struct Event {
    pub area: String,
    machine: String,
    incarnation: u64,
    /// `None` if the copy is out of reach.
    #[serde(flatten)]
    pub files: Option<OutputFiles>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct OutputFiles {
    now: String,
    running: String,
}

impl OutputFiles {
    pub fn has_rows(&self) -> bool {
        [&self.now, &self.running].map(|it| it.lines().nth(1)) != [None; 2]
    }
}

struct Reader<'a> {
    machine: &'a Machine,
    area: &'a str,
    lines: &'a LineSender,
    /// What it was last told, and whether it has since been told that the copy is lost.
    told: Option<(u64, OutputFiles)>,
    is_lost: bool,
}

impl Reader<'_> {
    async fn send(&self, incarnation: u64, files: Option<OutputFiles>) {
        let event = Event {
            area: self.area.into(),
            machine: self.machine.name.clone(),
            incarnation,
            files,
        };
        self.lines.send(Some(&event)).await;
    }

    async fn tell(&mut self, outputs: Outputs, is_live: bool) {
        let (now, running) = (outputs.now, outputs.running);
        let Some(incarnation) = outputs.incarnation else {
            if let Some((last, _)) = self.told.take() {
                self.send(last, Some(OutputFiles::default())).await;
            }
            return;
        };
        let files = OutputFiles { now, running };
        let news = Some((incarnation, files.clone()));
        if (self.told != news || self.is_lost && is_live)
            && (outputs.is_vouched || self.machine.believes(self.area, incarnation, &files))
        {
            (self.told, self.is_lost) = (news, false);
            self.send(incarnation, Some(files)).await;
        }
    }

    async fn lose(&mut self) {
        if let Some((last, _)) = self.told.as_ref().filter(|_| !self.is_lost) {
            self.send(*last, None).await;
        }
        self.is_lost = true;
    }

    fn follows_rows(&self) -> bool {
        self.told.as_ref().is_some_and(|it| it.1.has_rows())
    }
}

impl Machine {
    /// Whether files that no process vouches for are the area's last word.
    fn believes(&self, area: &str, incarnation: u64, files: &OutputFiles) -> bool {
        let is_failing = |it: &crate::Copy| it.failure.is_some();
        let is_failing = (self.report.borrow().copies.get(area)).is_some_and(is_failing);
        let (has_claimed, view) = (self.has_claimed(area, incarnation), self.view());
        match view.active(area).filter(|it| it.0 != self.name) {
            Some((_, other)) => has_claimed && other.incarnation < Some(incarnation),
            None if has_claimed => true,
            // They are from before this machine started, and no process will soon speak for them.
            None => {
                view.is_complete()
                    && !files.has_rows()
                    && (is_failing || !view.orders.lets_run(area))
            }
        }
    }

    async fn read_outputs(&self, area: &str) -> Outputs {
        let is_retired = *self.peers.view.borrow().orders.of_area(area) == Order::Retire;
        let (top, area) = (self.folder.clone(), area.to_owned());
        let read = move || {
            // If the folder is retired during the first reading, the second finds it.
            let own = read_files(&outputs_folder(&top.join(&area)));
            let retired = is_retired.then(|| parcel::just_retired(&top, &area));
            match retired.flatten().filter(|_| own.incarnation.is_none()) {
                Some(folder) => read_files(&outputs_folder(&folder)),
                None => own,
            }
        };
        READS.run(read).await
    }
}

/// A stopped area's config may be half edited.
fn outputs_folder(area: &Path) -> PathBuf {
    read_config(area).map_or_else(
        |_| area.join("state/outputs"),
        |it| station::outputs_folder(&it),
    )
}

fn read_files(folder: &Path) -> Outputs {
    // Where nothing can be written, the area can't have withdrawn any rows.
    let can_change = access(folder, Access::WRITE_OK).is_ok();
    let text = |text: Option<String>| text.filter(|_| can_change).unwrap_or_default();
    Outputs {
        incarnation: read_writer(folder),
        now: text(fs::read_to_string(folder.join(NOW)).ok()),
        running: text(read_running(folder)),
        is_vouched: false,
    }
}

/// Returns once the copy has gone.
pub async fn follow_copy(machine: &Machine, area: String, lines: &LineSender) -> String {
    let mut reader = Reader {
        machine,
        area: &area,
        lines,
        told: None,
        is_lost: false,
    };
    let mut reports = machine.report.subscribe();
    loop {
        if let Ok(mut stream) = LineReader::open(machine.send(&area, http::get(OUTPUTS))).await {
            while let Ok(outputs) = stream.next().await {
                reader.tell(outputs, true).await;
            }
        }
        reader.lose().await;
        let has_gone = !reports.borrow().copies.contains_key(&area);
        // A disk that hangs must not keep it from the process's next word.
        tokio::select! {
            outputs = machine.read_outputs(&area) => reader.tell(outputs, false).await,
            () = sleep(BEAT), if !has_gone => continue,
        }
        reader.lose().await;
        if has_gone {
            return area;
        }
        sleep(RETRY).await;
        if !reader.follows_rows() {
            let is_due = |it: &crate::Report| it.copies.get(&area).is_none_or(|it| it.has_process);
            _ = timeout(BEAT, async { reports.wait_for(is_due).await.is_ok() }).await;
        }
    }
}
