//! What an area tells its control systems to do.

mod rows;
mod told;
mod writing;

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use grid::table::{Cell, Writer};
use grid::{Complex, Day};
use jiff::Timestamp;
use rustix::fs::{FallocateFlags, fallocate};
use serde::{Deserialize, Serialize};
use summary::ScheduleId;

use rows::Rows;
pub use told::PeriodRows;
pub use writing::{DayFiles, Writing, Written};

use super::record::Schedule;
use super::record::gain::Gains;
use super::search::First;

pub const NOW: &str = "now.csv";
pub const RUNNING: &str = "running.csv";
const SETPOINTS: &str = "setpoints.csv";
const DEVICES: &str = "devices.csv";
const JSON: &str = "schedule.json";
const WRITER: &str = "incarnation";
pub const HEADER: &str = "time,id,p_mw,q_mvar\n";
pub const COLUMNS: [&str; 4] = ["time", "id", "p_mw", "q_mvar"];
pub const END_COLUMNS: [&str; 4] = ["p_low_mw", "q_low_mvar", "p_high_mw", "q_high_mvar"];
const UNSCHEDULED: &str = "unscheduled";
/// Small enough to stay in a core's cache.
const BUFFER_BYTES: usize = 1 << 18;

/// One cycle's instruction.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Output {
    pub format: u32,
    pub cycle: u64,
    pub start: Timestamp,
    /// `None` tells the area to hold its exchange.
    pub schedule_id: Option<ScheduleId>,
    /// (P, Q) for each period that was verified.
    pub setpoints: Vec<[f64; 2]>,
    /// The ids of the flexible devices that are on.
    pub devices: Vec<String>,
    /// The first period's outputs at the low and the high end of the band, if they must differ.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ends: Option<[Vec<[f64; 2]>; 2]>,
    /// For each period, what each device gives in MVA if it doesn't follow the voltage.
    #[serde(skip)]
    pub outputs: Vec<Vec<Complex>>,
    /// How far each store moves in the whole first period. `None` if this only stands in until there is an answer.
    #[serde(skip)]
    pub gains: Option<Arc<Gains>>,
}

impl Output {
    pub fn hold(cycle: u64, start: Timestamp) -> Self {
        Self {
            format: 1,
            cycle,
            start,
            schedule_id: None,
            setpoints: Vec::new(),
            devices: Vec::new(),
            ends: None,
            outputs: Vec::new(),
            gains: Some(Arc::default()),
        }
    }

    /// Outputs are per unit. The `idle` devices that are not in the day are told to give nothing.
    pub fn giving(
        cycle: u64,
        (day, idle): (&Day, &[String]),
        first: &First,
        later: Vec<Vec<Complex>>,
    ) -> Self {
        let ids = day.devices.iter().map(|device| &device.id);
        let left_out = idle.iter().filter(|id| ids.clone().all(|it| it != *id));
        let devices: Vec<_> = ids.clone().chain(left_out).cloned().collect();
        let in_mva = |mut row: Vec<Complex>| {
            row.iter_mut().for_each(|it| *it *= day.network.base_mva);
            row.resize(devices.len(), Complex::ZERO);
            row
        };
        let pairs = |row| in_mva(row).into_iter().map(rounded).collect();
        let mut gains = first.gains(day);
        for id in idle {
            gains.entry(id.clone()).or_default();
        }
        Self {
            ends: first.dispatch.ends.clone().map(|ends| ends.map(pairs)),
            outputs: [first.plain_outputs().to_vec()]
                .into_iter()
                .chain(later)
                .map(in_mva)
                .collect(),
            devices,
            gains: Some(gains.into()),
            ..Self::hold(cycle, day.start)
        }
    }

    /// Says that they follow a schedule.
    pub fn name(&mut self, schedule: &Schedule) {
        let verified = schedule.setpoints.iter().take(self.outputs.len());
        self.setpoints = verified.map(|point| [point[0], point[1]]).collect();
        self.schedule_id = Some(schedule.id);
    }

    pub fn first_alone(&self) -> Self {
        Self {
            setpoints: self.setpoints.iter().take(1).copied().collect(),
            devices: self.devices.clone(),
            ends: self.ends.clone(),
            outputs: self.outputs.iter().take(1).cloned().collect(),
            gains: self.gains.clone(),
            ..*self
        }
    }

    fn is_unscheduled(&self) -> bool {
        self.schedule_id.is_none() && !self.outputs.is_empty()
    }

    /// Whether [`Self::write_now`] would write the same for both.
    pub fn starts_like(&self, other: &Self) -> bool {
        (self.cycle, self.start, &self.ends) == (other.cycle, other.start, &other.ends)
            && (&self.setpoints, &self.devices) == (&other.setpoints, &other.devices)
            && self.outputs.first() == other.outputs.first()
    }

    fn time(&self, period: usize) -> Timestamp {
        self.start + grid::PERIOD * period as i32
    }

    /// The setpoints, then the first period's outputs: all that a control system needs at once.
    fn write_now(&self, folder: &Path) -> io::Result<()> {
        let written = self
            .write_setpoints(folder)
            .and_then(|()| write_firsts(folder, NOW, &[self]));
        or_remove(written, folder, &[NOW, SETPOINTS, DEVICES, JSON])
    }

    fn write_setpoints(&self, folder: &Path) -> io::Result<()> {
        let mut setpoints = Writer::new(Vec::new(), &["time", "p_mw", "q_mvar"])?;
        for (period, &[p, q]) in self.setpoints.iter().enumerate() {
            setpoints.row([
                Cell::Time(self.time(period)),
                Cell::Number(p),
                Cell::Number(q),
            ])?;
        }
        Draft::new(folder, SETPOINTS, "draft", &setpoints.finish()?)?.finish()
    }

    fn json_head(&self) -> Vec<u8> {
        let mut head = serde_json::to_vec(self).expect("it is plain data");
        head.splice(head.len() - 1.., *b",\"outputs\":[");
        head
    }

    /// The JSON of one that has no outputs.
    pub fn empty_json(&self) -> String {
        format!("{}]}}", String::from_utf8_lossy(&self.json_head()))
    }

    /// All of `devices.csv`, for outputs that follow no schedule.
    fn marked_day(&self) -> io::Result<Vec<u8>> {
        let mut table = Writer::new(Vec::new(), &[&COLUMNS[..], &[UNSCHEDULED]].concat())?;
        for (period, outputs) in self.outputs.iter().enumerate() {
            for (id, output) in self.devices.iter().zip(outputs) {
                let numbers = rounded(*output).into_iter().chain([1.0]).map(Cell::Number);
                let keys = [Cell::Time(self.time(period)), Cell::Text(id)];
                table.row(keys.into_iter().chain(numbers))?;
            }
        }
        table.finish()
    }

    /// The other files, under names with this `ending`, for [`finish_day`].
    pub fn draft_day(&self, folder: &Path, ending: &str) -> io::Result<[Draft; 2]> {
        let head = self.json_head();
        let mut json = Draft::new(folder, JSON, ending, &head)?;
        let marked = self
            .is_unscheduled()
            .then(|| self.marked_day())
            .transpose()?;
        let head_of_table = marked.as_deref().unwrap_or(HEADER.as_bytes());
        let mut table = Draft::new(folder, DEVICES, ending, head_of_table)?;
        let mut rows = Rows::new(&self.devices)?;
        for (draft, bytes) in [&table, &json].into_iter().zip(rows.usual_most()) {
            draft.reserve(bytes * self.outputs.len() + head.len());
        }
        for (period, outputs) in self.outputs.iter().enumerate() {
            let [lines, list] = rows.render(self.time(period), outputs);
            if marked.is_none() {
                table.file.write_all(lines)?;
            }
            json.file.write_all(&list[usize::from(period == 0)..])?;
        }
        json.file.write_all(b"]}")?;
        table.file.flush()?;
        json.file.flush()?;
        Ok([table, json])
    }
}

/// The JSON goes last, so whoever sees it finds the rest.
fn finish_day(folder: &Path, drafts: io::Result<[Draft; 2]>) -> io::Result<()> {
    let written = drafts.and_then(|it| it.into_iter().try_for_each(Draft::finish));
    or_remove(written, folder, &[DEVICES, JSON])
}

/// The first period of each of the `earlier` outputs, once newer ones are in the other files.
fn write_running(folder: &Path, earlier: &[Arc<Output>]) -> io::Result<()> {
    if earlier.is_empty() {
        return match fs::remove_file(folder.join(RUNNING)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        };
    }
    let earlier = Vec::from_iter(earlier.iter().map(Arc::as_ref));
    or_remove(write_firsts(folder, RUNNING, &earlier), folder, &[RUNNING])
}

fn write_writer(folder: &Path, incarnation: u64) -> io::Result<()> {
    Draft::new(
        folder,
        WRITER,
        "draft",
        format!("{incarnation}\n").as_bytes(),
    )?
    .finish()
}

/// The incarnation that the files name.
pub fn read_writer(folder: &Path) -> Option<u64> {
    fs::read_to_string(folder.join(WRITER))
        .ok()?
        .trim()
        .parse()
        .ok()
}

/// Columns beyond the usual four are there only while some row needs them.
fn write_firsts(folder: &Path, name: &str, all: &[&Output]) -> io::Result<()> {
    let has_ends = all.iter().any(|it| it.ends.is_some());
    let is_marked = all.iter().any(|it| it.is_unscheduled());
    let firsts = all.iter().filter_map(|it| Some((it, it.outputs.first()?)));
    if !has_ends && !is_marked {
        let mut table = Draft::new(folder, name, "draft", HEADER.as_bytes())?;
        for (output, first) in firsts {
            let mut rows = Rows::new(&output.devices)?;
            table.file.write_all(rows.render(output.start, first)[0])?;
        }
        return table.finish();
    }
    let mut columns = COLUMNS.to_vec();
    columns.extend(END_COLUMNS.iter().filter(|_| has_ends));
    columns.extend(is_marked.then_some(UNSCHEDULED));
    let mut table = Writer::new(Vec::new(), &columns)?;
    for (output, first) in firsts {
        for (place, id) in output.devices.iter().enumerate() {
            let plain = rounded(first[place]);
            let at_end = |end: usize| output.ends.as_ref().map_or(plain, |it| it[end][place]);
            let ends = (0..2).filter(|_| has_ends).flat_map(at_end);
            let mark = is_marked.then(|| f64::from(output.is_unscheduled()));
            let numbers = plain.into_iter().chain(ends).chain(mark).map(Cell::Number);
            table.row(
                [Cell::Time(output.start), Cell::Text(id)]
                    .into_iter()
                    .chain(numbers),
            )?;
        }
    }
    Draft::new(folder, name, "draft", &table.finish()?)?.finish()
}

pub fn rounded(output: Complex) -> [f64; 2] {
    [output.re, output.im].map(|it| (it * 1e9).round() / 1e9 + 0.0)
}

/// A file that takes its name once it is whole. It isn't synced first, since a slow disk must hold up no
/// withdrawal.
pub struct Draft {
    own: PathBuf,
    target: PathBuf,
    file: BufWriter<File>,
}

impl Drop for Draft {
    /// On a full disk, one that is given up would hold on to the last free space.
    fn drop(&mut self) {
        fs::remove_file(&self.own).ok();
    }
}

impl Draft {
    fn new(folder: &Path, name: &str, ending: &str, head: &[u8]) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        let (own, target) = (folder.join(format!("{name}.{ending}")), folder.join(name));
        let file = BufWriter::with_capacity(BUFFER_BYTES, File::create(&own)?);
        let mut draft = Self { own, target, file };
        draft.file.write_all(head)?;
        Ok(draft)
    }

    /// A hint. Otherwise ext4 finds room page by page, and writes it all out when the file is renamed,
    /// which takes four times as long.
    fn reserve(&self, bytes: usize) {
        fallocate(
            self.file.get_ref(),
            FallocateFlags::KEEP_SIZE,
            0,
            bytes as u64,
        )
        .ok();
    }

    fn finish(mut self) -> io::Result<()> {
        self.file.flush()?;
        fs::rename(&self.own, &self.target)
    }
}

/// Files that could not be replaced may now be wrong. Removing them takes no room on the disk.
fn or_remove(written: io::Result<()>, folder: &Path, names: &[&str]) -> io::Result<()> {
    written.inspect_err(|_| {
        for name in names {
            fs::remove_file(folder.join(name)).ok();
        }
    })
}

/// Makes the files last through a power cut as they are now. The names go first, since a blank file means hold. It blocks.
pub fn sync(folder: &Path) {
    for name in ["", RUNNING, NOW, SETPOINTS, WRITER, DEVICES, JSON] {
        match File::open(folder.join(name)).and_then(|it| it.sync_all()) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                return tracing::warn!(%error, "a power cut may bring back outputs that were replaced");
            }
            _ => {}
        }
    }
}

fn has_rows(folder: &Path, name: &str) -> bool {
    fs::metadata(folder.join(name)).is_ok_and(|it| it.len() > HEADER.len() as u64)
}

/// The hold that would withdraw the outputs in `folder`, if there are any.
pub fn withdrawal(folder: &Path) -> Option<Output> {
    #[derive(Default, Deserialize)]
    struct Head {
        cycle: u64,
        start: Timestamp,
    }
    [RUNNING, NOW, DEVICES]
        .into_iter()
        .any(|it| has_rows(folder, it))
        .then(|| {
            let head = read(folder).and_then(|json| serde_json::from_str(&json).ok());
            let Head { cycle, start } = head.unwrap_or_default();
            Output::hold(cycle, start)
        })
}

/// The JSON that was last written, by this process or an earlier one.
pub fn read(folder: &Path) -> Option<String> {
    fs::read_to_string(folder.join(JSON)).ok()
}

pub fn read_running(folder: &Path) -> Option<String> {
    fs::read_to_string(folder.join(RUNNING)).ok()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn all_files_give_the_same_outputs_and_ids_stay_text() {
        let output = Output {
            schedule_id: Some(summary::Digest::of(b"")),
            setpoints: vec![[1.5, 0.0]; 2],
            devices: vec!["=a".into(), "b,\"c".into()],
            outputs: vec![
                vec![
                    Complex::new(-12.0, -4e-10),
                    Complex::new(0.9999999996, 1e-9),
                ],
                vec![Complex::new(-0.05, 100.25), Complex::ZERO],
            ],
            ..Output::hold(1, "2027-06-01T12:00:00Z".parse().unwrap())
        };
        let folder = tempfile::tempdir().unwrap();
        output.write_now(folder.path()).unwrap();
        finish_day(folder.path(), output.draft_day(folder.path(), "draft")).unwrap();
        let text = |name| fs::read_to_string(folder.path().join(name)).unwrap();
        let now = "time,id,p_mw,q_mvar\n2027-06-01T12:00:00Z,'=a,-12,0\n\
            2027-06-01T12:00:00Z,\"b,\"\"c\",1,0.000000001\n";
        let later = "2027-06-01T12:15:00Z,'=a,-0.05,100.25\n2027-06-01T12:15:00Z,\"b,\"\"c\",0,0\n";
        assert_eq!(
            (text(NOW), text(DEVICES)),
            (now.into(), [now, later].concat())
        );
        let schedule: serde_json::Value = serde_json::from_str(&text(JSON)).unwrap();
        let outputs = json!([[[-12, 0], [1, 1e-9]], [[-0.05, 100.25], [0, 0]]]);
        assert_eq!(schedule["outputs"], outputs);
        assert_eq!(schedule["devices"], json!(output.devices));
    }
}
