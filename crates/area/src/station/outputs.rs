//! What an area tells its control systems to do.

use std::io;
use std::sync::Arc;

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

/// The newest instruction, already as JSON.
pub type Latest = Option<Arc<str>>;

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
    pub fn write(&self, folder: &dyn Disk) -> io::Result<Arc<str>> {
        let time = |period: usize| Cell::Time(self.start + grid::PERIOD * period as i32);
        let mut setpoints = Writer::new(Vec::new(), &["time", "p_mw", "q_mvar"])?;
        let mut devices = Writer::new(Vec::new(), &["time", "id", "p_mw", "q_mvar"])?;
        for (period, (&[p, q], outputs)) in self.setpoints.iter().zip(&self.outputs).enumerate() {
            setpoints.row([time(period), Cell::Number(p), Cell::Number(q)])?;
            for (id, &[p, q]) in self.devices.iter().zip(outputs) {
                devices.row([
                    time(period),
                    Cell::Text(id),
                    Cell::Number(p),
                    Cell::Number(q),
                ])?;
            }
        }
        let json = serde_json::to_string(self)?;
        disk::replace(folder, "setpoints.csv", &setpoints.finish()?)?;
        disk::replace(folder, "devices.csv", &devices.finish()?)?;
        disk::replace(folder, JSON_FILE, json.as_bytes())?;
        Ok(json.into())
    }
}

/// The instruction that an earlier process left.
pub fn read(folder: &dyn Disk) -> Latest {
    let json = String::from_utf8(folder.read(JSON_FILE).ok()??).ok()?;
    Some(json.into())
}
