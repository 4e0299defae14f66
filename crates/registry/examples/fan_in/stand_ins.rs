//! Eight stand-in areas' summaries and setpoints for two cycles, which are replayed under many names.

use anyhow::{Context, Result};
use bytes::Bytes;
use ledger::{Frozen, Stamp};
use protocol::calls::{Upload, With};
use protocol::{Client, Error, patch};
use rand::{Rng, RngCore};
use summary::{Digest, PERIOD, Schedule, Summary};

use crate::fleet::{self, PERIODS, START, name};

const KINDS: usize = 8;

pub type AnyUpload = With<Upload, Option<Digest>>;

pub struct StandIns {
    /// For cycles 1 and 2. The second's have moved on by a period, and have a new last one.
    summaries: [Vec<Summary>; 2],
    /// Within the first cycle's.
    setpoints: Vec<Vec<Vec<f64>>>,
}

impl StandIns {
    pub fn new() -> Result<Self> {
        let stand_in = |seed| synthetic::summaries::stand_in("a", 20.0, START, PERIODS, seed);
        let first = Vec::from_iter((0..KINDS as u64).map(stand_in));
        let move_on = |(seed, mut summary): (u64, Summary)| {
            summary.periods.remove(0);
            let mut last = stand_in(seed).periods.swap_remove(0);
            last.start += PERIOD * PERIODS as i32;
            summary.periods.push(last);
            summary
        };
        let second = (100..).zip(first.clone()).map(move_on).collect();
        let within = |summary: &Summary| {
            let off_plan =
                |it: &summary::Period| it.plan.map(|it| it + rand::rng().random_range(-1.0..1.0));
            let wanted = Vec::from_iter(summary.periods.iter().map(off_plan));
            dispatcher::complete(summary, &wanted).context("no setpoints")
        };
        Ok(Self {
            setpoints: first.iter().map(within).collect::<Result<_>>()?,
            summaries: [first, second],
        })
    }

    pub fn upload(&self, area: usize, cycle: u64, is_patch: bool) -> Result<AnyUpload> {
        let encode = |cycle: u64| {
            let mut summary = self.summaries[cycle as usize - 1][area % KINDS].clone();
            summary.area = name(area);
            summary.encode_naming(Digest::of(b"a stand-in"))
        };
        let base = is_patch.then(|| encode(cycle - 1));
        let payload = match &base {
            Some(base) => patch::make(base, &encode(cycle))?,
            None => encode(cycle),
        };
        let upload = Upload {
            stamp: Stamp {
                area: name(area),
                incarnation: 1,
                counter: cycle,
            },
            submission: fleet::submission(cycle, Bytes::copy_from_slice(&payload)),
        };
        Ok(With(upload, base.map(|it| Digest::of(&it))))
    }

    /// Every area's, in order. They are made ahead, since real areas have cores of their own.
    pub fn uploads(&self, areas: usize, cycle: u64, is_patch: bool) -> Result<Vec<AnyUpload>> {
        let each = areas.div_ceil(std::thread::available_parallelism()?.get());
        std::thread::scope(|scope| {
            let some = |first: usize| {
                let own = (first..areas.min(first + each))
                    .map(move |area| self.upload(area, cycle, is_patch));
                scope.spawn(|| Vec::from_iter(own))
            };
            let threads = Vec::from_iter((0..areas).step_by(each).map(some));
            (threads.into_iter())
                .flat_map(|it| it.join().expect("none panics"))
                .collect()
        })
    }

    /// As an area does, it sends the whole if its replica can't use the patch. Returns whether it had to.
    pub async fn submit(&self, client: &Client, area: usize, upload: AnyUpload) -> Result<bool> {
        let cycle = upload.0.submission.cycle;
        match client.call(upload).await {
            Err(Error::Invalid(_)) => client.call(self.upload(area, cycle, false)?).await?,
            outcome => return Ok(outcome.map(|_| false)?),
        };
        Ok(true)
    }

    /// For the first cycle. Areas on fallback keep to it.
    pub fn schedule(&self, frozen: &Frozen, grid_bytes: usize) -> Result<Schedule> {
        let (plain, mut grid) = (fleet::on_plan(frozen), vec![0; grid_bytes]);
        let mut parts = plain.parts().to_vec();
        for (area, part) in parts.iter_mut().enumerate() {
            if part.basis.reason().is_none() {
                part.setpoints = self.setpoints[area % KINDS].clone();
            }
        }
        rand::rng().fill_bytes(&mut grid);
        let findings = serde_json::json!({
            "ending": "optimal", "penalty": 0, "totals": summary::Violations::default(), "worst": []
        });
        Ok(Schedule::with_grid(
            plain.header().clone(),
            parts,
            grid,
            serde_json::from_value(findings)?,
        ))
    }
}
