//! The one way in which output files are replaced or removed.

use std::path::Path;
use std::sync::Arc;

use super::{Draft, NOW, Output, RUNNING, WRITER, finish_day, write_running, write_writer};
use crate::clock::Clock;

pub struct Writing {
    /// One for each period, in order. The last is for `now.csv`.
    pub outputs: Vec<Arc<Output>>,
    /// Whether `running.csv` and `now.csv` must change. One that has gone is written anyway.
    pub changes: [bool; 2],
    pub day: Option<DayFiles>,
    /// Whether it replaces rows that could otherwise be followed, so that they must not come back after a power cut.
    pub is_correction: bool,
    /// The incarnation that the files are to name, and whether that is news.
    pub writer: Option<(u64, bool)>,
    /// A copy with a foreign record names none. Its disk may be a clone, or the registry may use that number again.
    pub is_disowned: bool,
    /// The clock to timestamp changed files by, if the account goes by one.
    pub clock: Option<Clock>,
}

pub enum DayFiles {
    /// Of the newest output's first period alone.
    First,
    Drafted(Box<[Draft; 2]>),
}

/// How each part went. `None` is one that was left as it was.
pub struct Written {
    pub running: Option<Result<(), String>>,
    pub now: Option<Result<(), String>>,
    pub day: Option<Result<(), String>>,
    pub writer: Option<Result<(), String>>,
    /// Whether `running.csv` and `now.csv` could be neither replaced nor removed.
    pub are_stuck: [bool; 2],
}

impl Writing {
    /// Leaves only a hold.
    pub fn of_hold(hold: Output, is_disowned: bool) -> Self {
        Self {
            outputs: vec![hold.into()],
            changes: [true; 2],
            day: Some(DayFiles::First),
            is_correction: true,
            writer: None,
            is_disowned,
            clock: None,
        }
    }

    /// A file that can't be replaced is removed, which means hold too. It blocks.
    pub fn carry_out(self, folder: &Path) -> Written {
        let (newest, earlier) = self.outputs.split_last().expect("there is one");
        if self.is_disowned {
            std::fs::remove_file(folder.join(WRITER)).ok();
        }
        let has_gone = |name| !folder.join(name).exists();
        let running = (self.changes[0] || !earlier.is_empty() && has_gone(RUNNING))
            .then(|| write_running(folder, earlier));
        let now = (self.changes[1] || has_gone(NOW)).then(|| newest.write_now(folder));
        let drafts = |day| match day {
            DayFiles::First => newest.first_alone().draft_day(folder, "draft"),
            DayFiles::Drafted(drafts) => Ok(*drafts),
        };
        let day = self.day.filter(|_| !matches!(now, Some(Err(_))));
        let day = day.map(|it| finish_day(folder, drafts(it)));
        // Last, so that whoever turns to these files for their name finds them ready.
        let writer = self.writer.filter(|it| it.1 || has_gone(WRITER));
        let writer = writer.map(|it| write_writer(folder, it.0));
        let [running, now, day, writer] =
            [running, now, day, writer].map(|it| Some(it?.map_err(|it| it.to_string())));
        let is_stuck = |(part, name): (&_, _)| {
            matches!(part, &Some(Err(_))) && folder.join(name).try_exists().unwrap_or(true)
        };
        Written {
            are_stuck: [(&running, RUNNING), (&now, NOW)].map(is_stuck),
            running,
            now,
            day,
            writer,
        }
    }
}
