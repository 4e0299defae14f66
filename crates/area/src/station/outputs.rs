//! What an area tells its control systems to do.

use std::io::{self, BufWriter, Write};

use disk::Disk;
use grid::table::{Cell, Writer};
use grid::{Complex, Day};
use jiff::Timestamp;
use serde::Serialize;
use summary::ScheduleId;

const JSON_FILE: &str = "schedule.json";

/// One cycle's instruction.
#[derive(Clone, Debug, Serialize)]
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
    /// For each period, what each device gives, at the middle of the voltage band.
    pub outputs: Vec<Vec<[f64; 2]>>,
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

    /// `outputs` are per unit.
    pub fn follow(
        cycle: u64,
        id: ScheduleId,
        day: &Day,
        setpoints: &[Vec<f64>],
        outputs: &[Vec<Complex>],
    ) -> Self {
        let in_mw = |output: &Complex| [output.re, output.im].map(|x| x * day.network.base_mva);
        let verified = setpoints.iter().take(outputs.len());
        Self {
            schedule_id: Some(id),
            setpoints: verified.map(|point| [point[0], point[1]]).collect(),
            devices: day.devices.iter().map(|device| device.id.clone()).collect(),
            outputs: outputs
                .iter()
                .map(|row| row.iter().map(in_mw).collect())
                .collect(),
            ..Self::hold(cycle, day.start)
        }
    }

    /// Replaces each file atomically. The JSON goes last, so whoever sees it finds the rest.
    pub fn write(&self, folder: &dyn Disk) -> io::Result<()> {
        let time = |period: usize| Cell::Time(self.start + grid::PERIOD * period as i32);
        replace(folder, "setpoints.csv", |file| {
            let mut table = Writer::new(file, &["time", "p_mw", "q_mvar"])?;
            for (period, &[p, q]) in self.setpoints.iter().enumerate() {
                table.row([time(period), Cell::Number(p), Cell::Number(q)])?;
            }
            table.finish().map(drop)
        })?;
        replace(folder, "devices.csv", |file| {
            let mut table = Writer::new(file, &["time", "id", "p_mw", "q_mvar"])?;
            for (period, outputs) in self.outputs.iter().enumerate() {
                for (id, &[p, q]) in self.devices.iter().zip(outputs) {
                    table.row([
                        time(period),
                        Cell::Text(id),
                        Cell::Number(p),
                        Cell::Number(q),
                    ])?;
                }
            }
            table.finish().map(drop)
        })?;
        replace(folder, JSON_FILE, |file| {
            Ok(serde_json::to_writer(file, self)?)
        })
    }
}

/// Like [`disk::replace`], for files too large to build in memory.
fn replace(
    folder: &dyn Disk,
    name: &str,
    fill: impl FnOnce(&mut BufWriter<Draft>) -> io::Result<()>,
) -> io::Result<()> {
    disk::replace_with(folder, name, |path| {
        let draft = Draft {
            folder,
            path,
            length: 0,
        };
        let mut file = BufWriter::with_capacity(1 << 18, draft);
        fill(&mut file)?;
        file.flush()
    })
}

struct Draft<'a> {
    folder: &'a dyn Disk,
    path: &'a str,
    length: u64,
}

impl Write for Draft<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.folder.write(self.path, self.length, bytes)?;
        self.length += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The JSON that was last written, by this process or an earlier one.
pub fn read(folder: &dyn Disk) -> Option<String> {
    String::from_utf8(folder.read(JSON_FILE).ok()??).ok()
}
