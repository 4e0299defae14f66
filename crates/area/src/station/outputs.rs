//! What an area tells its control systems to do.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::Path;

use grid::table::{Cell, Writer};
use grid::{Complex, Day};
use jiff::Timestamp;
use rustix::fs::{FallocateFlags, fallocate};
use serde::{Deserialize, Serialize};
use summary::ScheduleId;

use super::rows::Rows;

const NOW: &str = "now.csv";
const RUNNING: &str = "running.csv";
const SETPOINTS: &str = "setpoints.csv";
const DEVICES: &str = "devices.csv";
const JSON: &str = "schedule.json";
const HEADER: &[u8] = b"time,id,p_mw,q_mvar\n";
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
    /// For each period, what each device gives in MVA, at the middle of the voltage band.
    #[serde(skip)]
    pub outputs: Vec<Vec<Complex>>,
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
            outputs: Vec::new(),
        }
    }

    /// `outputs` are per unit. The `idle` devices are not in the day, and are told to give nothing.
    pub fn follow(
        (cycle, id): (u64, ScheduleId),
        (day, idle): (&Day, &[String]),
        setpoints: &[Vec<f64>],
        mut outputs: Vec<Vec<Complex>>,
    ) -> Self {
        let ids = day.devices.iter().map(|device| &device.id).chain(idle);
        let devices: Vec<_> = ids.cloned().collect();
        for row in &mut outputs {
            row.iter_mut().for_each(|it| *it *= day.network.base_mva);
            row.resize(devices.len(), Complex::ZERO);
        }
        let verified = setpoints.iter().take(outputs.len());
        Self {
            schedule_id: Some(id),
            setpoints: verified.map(|point| [point[0], point[1]]).collect(),
            devices,
            outputs,
            ..Self::hold(cycle, day.start)
        }
    }

    /// Whether [`Self::write_now`] would write the same for both.
    pub fn starts_like(&self, other: &Self) -> bool {
        (&self.setpoints, &self.devices) == (&other.setpoints, &other.devices)
            && self.outputs.first() == other.outputs.first()
    }

    fn time(&self, period: usize) -> Timestamp {
        self.start + grid::PERIOD * period as i32
    }

    /// The setpoints, then the first period's outputs: all that a control system needs at once.
    pub fn write_now(&self, folder: &Path) -> io::Result<()> {
        let written = self
            .write_setpoints(folder)
            .and_then(|()| self.write_first(folder, NOW));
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
        Draft::new(folder, SETPOINTS, &setpoints.finish()?)?.finish()
    }

    /// The first period's outputs, once newer ones are in the other files.
    pub fn write_running(&self, folder: &Path) -> io::Result<()> {
        or_remove(self.write_first(folder, RUNNING), folder, &[RUNNING])
    }

    fn write_first(&self, folder: &Path, name: &str) -> io::Result<()> {
        let mut table = Draft::new(folder, name, HEADER)?;
        if let Some(first) = self.outputs.first() {
            let mut rows = Rows::new(&self.devices)?;
            table.file.write_all(rows.render(self.start, first)[0])?;
        }
        table.finish()
    }

    /// The other files. The JSON goes last, so whoever sees it finds the rest.
    pub fn write_day(&self, folder: &Path) -> io::Result<()> {
        or_remove(self.write_periods(folder), folder, &[DEVICES, JSON])
    }

    fn write_periods(&self, folder: &Path) -> io::Result<()> {
        let mut head = serde_json::to_vec(self)?;
        head.splice(head.len() - 1.., *b",\"outputs\":[");
        let mut json = Draft::new(folder, JSON, &head)?;
        let mut table = Draft::new(folder, DEVICES, HEADER)?;
        let mut rows = Rows::new(&self.devices)?;
        for (draft, bytes) in [&table, &json].into_iter().zip(rows.usual_most()) {
            draft.reserve(bytes * self.outputs.len() + head.len());
        }
        for (period, outputs) in self.outputs.iter().enumerate() {
            let [lines, list] = rows.render(self.time(period), outputs);
            table.file.write_all(lines)?;
            json.file.write_all(&list[usize::from(period == 0)..])?;
        }
        json.file.write_all(b"]}")?;
        table.finish()?;
        json.finish()
    }
}

/// A file that takes its name once it is whole. It is not synced: an area that starts writes its
/// outputs afresh.
struct Draft<'a> {
    folder: &'a Path,
    name: &'a str,
    file: BufWriter<File>,
}

impl<'a> Draft<'a> {
    fn new(folder: &'a Path, name: &'a str, head: &[u8]) -> io::Result<Self> {
        let file = File::create(folder.join(format!("{name}.draft")))?;
        let mut file = BufWriter::with_capacity(BUFFER_BYTES, file);
        file.write_all(head)?;
        Ok(Self { folder, name, file })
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
        let draft = self.folder.join(format!("{}.draft", self.name));
        fs::rename(draft, self.folder.join(self.name))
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

pub fn remove_running(folder: &Path) -> io::Result<()> {
    match fs::remove_file(folder.join(RUNNING)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}

/// The hold that would withdraw the outputs in `folder`, if there are any.
pub fn withdrawal(folder: &Path) -> Option<Output> {
    #[derive(Default, Deserialize)]
    struct Head {
        cycle: u64,
        start: Timestamp,
    }
    let has_rows =
        |name| fs::metadata(folder.join(name)).is_ok_and(|it| it.len() > HEADER.len() as u64);
    [RUNNING, NOW, DEVICES].into_iter().any(has_rows).then(|| {
        let head = read(folder).and_then(|json| serde_json::from_str(&json).ok());
        let Head { cycle, start } = head.unwrap_or_default();
        Output::hold(cycle, start)
    })
}

/// The JSON that was last written, by this process or an earlier one.
pub fn read(folder: &Path) -> Option<String> {
    fs::read_to_string(folder.join(JSON)).ok()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn all_files_give_the_same_outputs_and_ids_stay_text() {
        let output = Output {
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
        output.write_day(folder.path()).unwrap();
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
