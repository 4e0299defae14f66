//! Where the devices' outputs and the laterals' flows join the rows.

use std::cmp::Reverse;

use grid::Day;
use num_complex::Complex32;

use super::circuit::Circuit;
use super::laterals::{self, Estimate};
use super::layout::Layout;
use super::{Bundle, Factor, Row, Tables, chains};
use crate::physics::error::Unproven;
use crate::physics::lanes::UNIT;

/// How a bus's injection joins its flow.
#[derive(Clone, Copy, Debug, Default)]
pub struct Source {
    /// Where all but its loads is summed.
    pub site: u32,
    pub twist: Factor,
    /// The size of its leak, twisted.
    pub leak: f32,
}

/// Its site becomes a device's output times its twist, plus the site that it `joins`.
#[derive(Clone, Copy, Debug)]
pub struct DeviceSource {
    pub site: u32,
    pub joins: u32,
    pub bus: u32,
    pub twist: Complex32,
    pub size: f32,
}

/// A row of the trunk that has laterals. Its bus's site sums their flows, and its devices' own site.
#[derive(Clone, Copy, Debug)]
pub struct Feed {
    pub row: usize,
    pub site: usize,
    pub devices: usize,
}

/// A branch's row in the trunk, whose bus's injection follows its voltage.
#[derive(Clone, Copy, Debug)]
pub struct Responder {
    pub row: usize,
    pub site: usize,
    /// The bus's own squared voltage over the row's w.
    pub scale: f64,
}

impl Tables {
    /// Lays out the laterals, hangs them from the trunk, and bundles them.
    pub(super) fn attach(
        &mut self,
        (layout, estimates): (&Layout, &[Estimate]),
        (of_buses, row_of): (&[Row], &[usize]),
    ) {
        let members = laterals::members(layout, estimates);
        let lay_out = |buses: &Vec<usize>| chains::lay_out(buses, (layout, estimates), of_buses);
        let mut laid = Vec::from_iter(members.iter().map(lay_out));
        // Those of a bundle are then alike.
        laid.sort_by_key(|(lateral, _)| Reverse(lateral.segments.len()));
        for (mut lateral, lines) in laid {
            let row = row_of[layout.parents[lines[0].bus as usize]];
            let feed = *self.rows[row].feed.get_or_insert_with(|| {
                self.feeds.push(Feed {
                    row,
                    site: 0,
                    devices: 0,
                });
                self.feeds.len() as u32 - 1
            });
            (lateral.parent, lateral.feed) = (row, feed as usize);
            lateral.rows = self.lines.len()..self.lines.len() + lines.len();
            self.laterals.push(lateral);
            self.lines.extend(lines);
        }
        let rows = self
            .lines
            .iter()
            .map(|it| of_buses[it.bus as usize].clone());
        self.lateral_rows = rows.collect();
        let mut first = 0;
        while first < self.laterals.len() {
            let bundle = Bundle::new(&self.laterals, first);
            first = bundle.laterals.end;
            self.bundles.push(bundle);
        }
        // A lateral's sums take one rounding for each row, and its weights another. Its feed's follow.
        let tallest = members.iter().map(Vec::len).max().unwrap_or(0);
        let tops = self.lines.iter().filter(|it| it.parent == 0);
        let slack = tops.map(|it| it.slack).fold(0.0, f32::max);
        self.rounding += 4.0 * tallest as f32 * UNIT as f32 + 2.0 * slack;
    }

    /// Gives out the sites, so that the sweeps read them in order.
    pub(super) fn find_sources(
        &mut self,
        day: &Day,
        circuit: &Circuit,
        layout: &Layout,
    ) -> Result<(), Unproven> {
        self.sources = vec![Source::default(); layout.twists.len()];
        for (bus, &twist) in layout.twists.iter().enumerate() {
            self.sources[bus].twist = Factor::new(twist)?;
            self.sources[bus].leak =
                ((circuit.leaks[bus] * twist).most() * f64::from(bus > 0)) as f32;
        }
        let mut has_devices = vec![false; self.sources.len()];
        for bus in day
            .devices
            .iter()
            .map(|it| it.bus)
            .chain(day.responding_buses())
        {
            has_devices[bus] = true;
        }
        for lateral in &mut self.laterals {
            let (first, mut moments) = (self.sites, vec![0.0]);
            for line in &mut self.lines[lateral.rows.clone()] {
                moments.push(moments[usize::from(line.parent)] + line.size * line.profile);
                if has_devices[line.bus as usize] {
                    (line.site, self.sites) = (self.sites as u32, self.sites + 1);
                    self.sources[line.bus as usize].site = line.site;
                    self.moments.extend(moments.last());
                }
            }
            lateral.sites = first..self.sites;
        }
        for row in self.rows.iter().rev() {
            if has_devices[row.bus as usize] {
                self.sources[row.bus as usize].site = self.sites as u32;
                self.sites += 1;
            }
        }
        for device in &day.devices {
            let Source { site, twist, .. } = self.sources[device.bus];
            let is_first = std::mem::take(&mut has_devices[device.bus]);
            self.device_sources.push(DeviceSource {
                site,
                joins: if is_first { 0 } else { site },
                bus: device.bus as u32,
                twist: twist.value,
                size: twist.size,
            });
        }
        for feed in &mut self.feeds {
            let source = &mut self.sources[self.rows[feed.row].bus as usize];
            (feed.devices, feed.site) = (source.site as usize, self.sites);
            (source.site, self.sites) = (self.sites as u32, self.sites + 1);
        }
        Ok(())
    }
}
