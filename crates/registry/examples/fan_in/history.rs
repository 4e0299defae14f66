//! A long history, invented: how a replica restarts on it, and how fast a wiped one copies it.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Result;
use disk::{Disk, RealDisk};
use flexgate_registry::{Image, Packs, Payload, Source, State, Tuning};
use ledger::{Record, Version};
use protocol::Role;

use crate::Figures;
use crate::burst::millis;
use crate::fleet::{self, START};
use crate::servers::Site;

const BATCH_BYTES: usize = 16 << 20;
const AREAS: u64 = 380;

#[derive(clap::Args)]
pub struct History {
    #[arg(long, default_value_t = 1_000_000)]
    payloads: u64,
    /// The size of each payload
    #[arg(long, default_value_t = 2000)]
    bytes: usize,
    /// Only write a state folder here, for a cluster whose config files give the addresses
    #[arg(long)]
    pub write: Option<PathBuf>,
}

impl History {
    /// The same arguments give the same history on any machine.
    pub fn invent(&self, state: &Path, replicas: usize) -> Result<()> {
        let (disk, tuning) = (&RealDisk::open(state)?, Tuning::default());
        let packs = Packs::open(disk, tuning.pack_bytes)?;
        let (mut state, mut batch) = (State::default(), Vec::new());
        for number in 0..self.payloads {
            let mut bytes = number.to_le_bytes().repeat(self.bytes.div_ceil(8));
            bytes.truncate(self.bytes);
            batch.push(Payload::new(bytes.into()));
            let record = self.record(number, &batch[batch.len() - 1]);
            let pages = state.archive.push(record, tuning.page_bytes)?;
            batch.extend(pages.into_iter().map(Payload::new));
            if batch.len() * self.bytes >= BATCH_BYTES || number + 1 == self.payloads {
                packs.add(disk, &std::mem::take(&mut batch), Source::Repair, START)?;
                packs.index(disk)?;
            }
        }
        let members = (1..=replicas as u64).map(|id| (id, format!("replica-{id}")));
        Ok(Image::founding(members.collect())?
            .with_state(&state)?
            .save(disk)?)
    }

    fn record(&self, number: u64, payload: &Payload) -> Record {
        let version = Version {
            number,
            cycle: number / AREAS,
            ties: Default::default(),
            terms: Default::default(),
            digest: payload.digest(),
            bytes: self.bytes as u64,
            quality: summary::Quality::Full,
            start: START,
            periods: 96,
            error_mva: 0.0,
        };
        let area = fleet::name((number % AREAS) as usize);
        Record::Version { area, version }
    }

    pub async fn run(&self, folder: &Path, replicas: usize) -> Result<Figures> {
        let mut site = Site::new(folder, replicas)?;
        self.invent(&site.state(1), replicas)?;
        // No pack or index changes once it is written, so the replicas can share their files.
        (2..=replicas).try_for_each(|id| link(&site.state(1), &site.state(id)))?;
        (1..=replicas).try_for_each(|id| site.start(id))?;
        let admin = site.connect(Role::Admin, "admin")?;
        for id in 1..=replicas {
            site.until_whole(&admin, id).await;
        }
        site.servers.kill_last().await?;
        site.start(replicas)?;
        let restart = site.until_whole(&admin, replicas).await;

        site.servers.kill_last().await?;
        std::fs::remove_dir_all(site.state(replicas))?;
        let bytes = self.payloads as usize * self.bytes;
        let plain = plain_file(folder, bytes)?;
        site.start(replicas)?;
        let copy = site.until_whole(&admin, replicas).await;
        let speed = |time: Duration| bytes as f64 / 1e6 / time.as_secs_f64();
        let figures = vec![
            ("a restart, ms", millis(restart)),
            ("one plain file, MB/s", speed(plain)),
            ("a wiped replica, MB/s", speed(copy)),
            (
                "the same, payloads a second",
                self.payloads as f64 / copy.as_secs_f64(),
            ),
            site.servers.peak_memory()?,
        ];
        site.servers.stop().await?;
        Ok(figures)
    }
}

pub fn link(from: &Path, to: &Path) -> Result<()> {
    std::fs::create_dir(to)?;
    for entry in std::fs::read_dir(from)? {
        let name = entry?.file_name();
        let (from, to) = (from.join(&name), to.join(&name));
        match from.is_dir() {
            true => link(&from, &to)?,
            false => std::fs::hard_link(from, to)?,
        }
    }
    Ok(())
}

/// The time to write this much to one file, and sync it once. It stays out of the page cache,
/// which a virtual machine can be slower to grow than its disk is to write.
fn plain_file(folder: &Path, bytes: usize) -> Result<Duration> {
    let (disk, piece, began) = (RealDisk::open(folder)?, vec![1; 1 << 20], Instant::now());
    for start in (0..bytes as u64).step_by(piece.len()) {
        disk.write("plain", start, &piece)?;
        disk.evict(
            "plain",
            start.saturating_sub(64 << 20)..start + piece.len() as u64,
        );
    }
    disk.sync("plain")?;
    let taken = began.elapsed();
    disk.remove("plain")?;
    Ok(taken)
}
