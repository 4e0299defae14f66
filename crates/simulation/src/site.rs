//! An area's physics, reduced to a box of exchanges that depends on the weather and the ties.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use agent::{Files, Input, Pass, Progress, Proof, Rejection, Setting, Site, Study};
use disk::Disk;
use drill::Rogue;
use jiff::{SignedDuration, Timestamp};
use ledger::{Fallback, Terms, Verdict};
use protocol::{Client, Error};
use summary::{Basis, Delivery, Digest, Facets, PERIOD, Period, Quality, Summary};
use tokio::sync::{oneshot, watch};
use tokio::time::sleep;

use crate::plant::Host;

/// Every summary allows P and Q within this of the plan, and no more.
pub const REACH: f64 = 1.0;

/// It outlives the area's process, as the real network and meter do.
#[derive(Clone)]
pub struct BoxSite {
    area: String,
    changes: watch::Sender<()>,
    plant: Arc<Mutex<Plant>>,
}

#[derive(Default)]
pub struct Plant {
    weather: u64,
    /// No summary can be certified, and every verification fails.
    broken: bool,
    solve_time: Duration,
    misreading: Option<Misreading>,
    /// What runs in place of the area when it next starts.
    pub rogue: Option<Rogue>,
    /// The machine of a real station, which then runs in place of this site.
    pub host: Option<Host>,
    settled: BTreeSet<Timestamp>,
    /// The cycles whose setpoints it followed.
    pub followed: BTreeSet<u64>,
    /// How many drafts it has had, if it takes any.
    pub drafts: Option<usize>,
}

#[derive(Clone, Copy, Debug)]
pub enum Misreading {
    Future,
    /// In so small a unit that it is beyond the connection.
    Kilowatts,
}

impl BoxSite {
    pub fn new(area: &str) -> Self {
        Self {
            area: area.into(),
            changes: watch::Sender::new(()),
            plant: Arc::default(),
        }
    }

    pub async fn run(
        &self,
        area: &str,
        client: &Client,
        disk: Arc<dyn Disk>,
    ) -> Result<Infallible, Error> {
        let host = self.plant().host.clone();
        match host {
            Some(host) => host.run(area, client, disk).await,
            None => agent::run(area, client, disk, &Arc::new(self.clone()), true).await,
        }
    }

    pub fn plant(&self) -> MutexGuard<'_, Plant> {
        self.plant.lock().expect("a simulated task panicked")
    }

    pub fn change_weather(&self, broken: bool, solve_time: Duration) {
        let mut plant = self.plant();
        (plant.broken, plant.solve_time) = (broken, solve_time);
        plant.weather += 1;
        self.changes.send_replace(());
    }

    /// The meter gives a new reading, and is wrong in this way until told otherwise.
    pub fn misread(&self, misreading: Option<Misreading>) {
        let mut plant = self.plant();
        plant.misreading = misreading;
        plant.weather += 1;
        self.changes.send_replace(());
    }

    pub fn reading(&self) -> Fallback {
        let plant = self.plant();
        let (mut mw, mut seconds) = (plant.weather as f64, plant.weather as i64);
        match plant.misreading {
            Some(Misreading::Future) => seconds += 100 * 365 * 24 * 3600,
            Some(Misreading::Kilowatts) => mw *= 1e7,
            None => {}
        }
        Fallback {
            base: [mw, 0.0],
            metered_at: Timestamp::UNIX_EPOCH + SignedDuration::from_secs(seconds),
            ..Fallback::default()
        }
    }

    fn summary(&self, setting: &Setting, weather: u64, quality: Quality) -> Summary {
        let fed = setting
            .feeders
            .values()
            .filter(|it| **it == self.area)
            .count();
        let plan = [(10 * weather) as f64, (10 * fed) as f64];
        let mut facets = Facets::new(2);
        for [p, q] in [[1.0, 0.0], [-1.0, 0.0], [0.0, 1.0], [0.0, -1.0]] {
            facets.push(&[p, q], p * plan[0] + q * plan[1] + REACH);
        }
        let period = |index| Period {
            start: setting.start + PERIOD * index as i32,
            plan,
            columns: vec!["p_mw".into(), "q_mvar".into()],
            facets: facets.clone(),
            outer: facets.clone(),
            error_mva: 0.0,
            tolerance_mva: None,
            miss: None,
        };
        Summary {
            format: Default::default(),
            area: self.area.clone(),
            quality,
            interface_voltage_pu: [1.0, 1.01],
            periods: (0..setting.periods).map(period).collect(),
            links: Vec::new(),
        }
    }
}

impl Site for BoxSite {
    type Day = (Setting, u64);
    type Checked = ();

    fn changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    async fn input(self: &Arc<Self>, setting: &Setting) -> Input<Self::Day> {
        let plant = self.plant();
        let day = (setting.clone(), plant.weather);
        let digest = Digest::of(format!("{day:?}").as_bytes());
        let study = Study {
            digest,
            terms: Terms::default(),
            day,
        };
        Input {
            files: Files {
                model: digest,
                revisions: Default::default(),
            },
            study: (!plant.broken)
                .then_some(study)
                .ok_or("a limit can't be met".into()),
        }
    }

    async fn summarise(
        self: &Arc<Self>,
        day: &Self::Day,
        coarse: Option<oneshot::Sender<Proof>>,
    ) -> Result<Proof, String> {
        let prove = |quality| {
            let summary = self
                .summary(&day.0, day.1, quality)
                .encode_naming(Digest::of(b"a stand-in"));
            let private = Digest::of(&summary).0.into();
            Proof { summary, private }
        };
        let full = self.plant().solve_time;
        sleep(full / 10).await;
        if let Some(coarse) = coarse {
            coarse.send(prove(Quality::Coarse)).ok();
        }
        sleep(full - full / 10).await;
        Ok(prove(Quality::Full))
    }

    fn progress(&self, _: Files, _: Progress) {}

    async fn verify(
        self: &Arc<Self>,
        _: &Setting,
        delivery: &Delivery,
        private: Option<Vec<u8>>,
    ) -> Result<(), Rejection> {
        if let Basis::Summary { digest, .. } = delivery.part.basis {
            assert_eq!(
                private,
                Some(digest.0.into()),
                "the proof is another summary's"
            );
        }
        sleep(Duration::from_millis(30)).await;
        match self.plant().broken {
            true => Err(Rejection::new(Verdict::Failed, "")),
            false => Ok(()),
        }
    }

    fn takes_drafts(&self) -> bool {
        self.plant().drafts.is_some()
    }

    async fn rehearse(self: &Arc<Self>, setting: &Setting, draft: Delivery, private: Vec<u8>) {
        self.plant().drafts.iter_mut().for_each(|it| *it += 1);
        _ = self.verify(setting, &draft, Some(private)).await;
    }

    async fn follow(self: &Arc<Self>, cycle: u64, setting: &Setting, pass: Option<Pass<()>>) {
        let mut plant = self.plant();
        plant.settled.insert(setting.start);
        plant.followed.extend(pass.map(|_| cycle));
    }

    async fn has_followed(self: &Arc<Self>, start: Timestamp) -> bool {
        self.plant().settled.contains(&start)
    }

    async fn fallback(self: &Arc<Self>, _: &Setting) -> Option<Fallback> {
        Some(self.reading()).filter(|reading| reading.metered_at > Timestamp::UNIX_EPOCH)
    }
}
