//! A station on a clock that the test moves, with a plant that does only what the output files say.
//! None of the plant's arithmetic is the area's.

use grid::Complex;
use jiff::SignedDuration;

use super::*;

/// A line of 2 MVA to bus 2. Bus 3 stands behind branch 2.
const LINE: &str = "mpc.version = '2'; mpc.baseMVA = 1;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0 0 0 0 1 1 0 20 1 1.1 0.9; 3 1 0 0 0 0 1 1 0 20 1 1.1 0.9];
mpc.gen = [1 0 0 99 -99 1 1 1 99 -99];
mpc.branch = [1 2 0.001 0.002 0 2 0 0 0 0 1 -360 360; 2 3 0.00001 0.00001 0 0 0 0 0 0 1 -360 360];";
const BAND: [f64; 2] = [0.99, 1.01];
const SUN_MW: f64 = 1.0;
pub const CAPACITY: f64 = 2.0;
const EFFICIENCY: f64 = 0.9;
const PERIODS: usize = 4;
const ROWS: i32 = 30;

pub struct Plant {
    pub rig: Rig,
    /// What batteries `a` and `b` really hold.
    pub mwh: [f64; 2],
    /// The most by which the outputs have taken either past empty or full.
    pub overrun: f64,
    /// By period. The mill draws 1 MW and the sun gives nothing in any other.
    pub load: BTreeMap<i32, f64>,
    pub sun: BTreeMap<i32, f64>,
    /// Of the load and the sun.
    errors: [f64; 2],
    /// The share of its capacity that each battery keeps.
    pub reserve: f64,
    /// How far up the band the interface stands, if the plant follows that.
    pub voltage: Option<f64>,
    /// What the registry would say besides the cycle.
    pub registry: Setting,
}

pub fn at(period: i32, minutes: f64) -> Timestamp {
    start() + PERIOD * period + SignedDuration::from_secs_f64(60.0 * minutes)
}

impl Plant {
    /// It starts six minutes before period 0, with a true reading.
    pub fn new(mwh: [f64; 2], errors: [f64; 2]) -> Self {
        let mut plant = Self {
            rig: Rig::new(),

            mwh,
            overrun: 0.0,
            load: BTreeMap::new(),
            sun: BTreeMap::new(),
            errors,
            reserve: 0.0,
            voltage: None,
            registry: Setting {
                is_live: true,
                periods: PERIODS,
                ..setting(0)
            },
        };
        lock(&plant.rig.machine.time).0 = at(0, -6.0);
        let devices = format!(
            "id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,efficiency,profile,limit_profile
            mill,2,load,1,0,,,,,mill,
            farm,2,solar,{SUN_MW},0.3,,,,,sun,
            a,2,battery,2,0.3,,{CAPACITY},0.5,{EFFICIENCY},,
            b,3,battery,1,0.3,,{CAPACITY},0.5,{EFFICIENCY},,"
        );
        plant.forecast(-1);
        plant.rig.put("network.m", LINE);
        plant.rig.put("devices.csv", &devices);
        plant.price(50.0);
        plant.rig.put(
            "meter.csv",
            &format!("time,p_mw,q_mvar\n{},1,0", plant.now()),
        );
        plant.read();
        // No file is delivered again only to keep it young.
        let mut config = plant.rig.station.config.clone();
        let [forecast_s, meter_s, charge_s] = [u64::MAX; 3];
        config.max_age = station::MaxAge {
            forecast_s,
            meter_s,
            charge_s,
        };
        plant.start_with(&config);
        plant.study();
        plant.rig.guard();
        plant
    }

    /// One in which only battery `b` can keep its bus within limits that are narrower than the band.
    pub fn narrow(mwh: [f64; 2], reactance: f64) -> Self {
        let plant = Self::new(mwh, [0.0; 2]);
        let network = (LINE.replace("1.1 0.9];", "1.005 0.995];"))
            .replace("0.00001 0.00001", &format!("0.04 {reactance}"));
        plant.rig.put("network.m", &network);
        plant
    }

    /// A new process, which has yet to reach the registry.
    pub fn start(&mut self) {
        self.start_with(&self.rig.station.config.clone());
    }

    /// Such a start needs the registry's word before it can keep any outputs.
    pub fn start_on_doubtful_journal(&mut self) {
        let journal = self.rig.folder.path().join("state/journal");
        fs::rename(&journal, journal.with_extension("behind")).unwrap();
        self.start();
    }

    pub fn start_with(&mut self, config: &Config) {
        self.rig.process = self.rig.machine.start(config);
    }

    pub fn set_clock_ahead(&self, minutes: f64) {
        lock(&self.rig.machine.time).1 = SignedDuration::from_secs_f64(60.0 * minutes);
    }

    /// Lets the area and the plant run for a moment.
    pub fn wait(&mut self, time: Duration) -> Option<Alarm> {
        self.rig.guard();
        self.run_unwatched(self.now() + time);
        self.rig.guard()
    }

    /// Whether a period has outputs that follow its schedule.
    pub fn is_scheduled(&self, period: i32) -> bool {
        self.orders(period)
            .values()
            .any(|it| it.get("unscheduled") != Some(&1.0))
    }

    /// Starts it with tie `k` on branch 2. It has never switched, and `b` is the neighbour.
    pub fn add_tie(&mut self) {
        let mut config = self.rig.station.config.clone();
        config.ties = vec![agent::Tie {
            tie: "k".into(),
            branch: 2.into(),
        }];
        self.start_with(&config);
        self.registry.feeders = [("k".into(), "a".into())].into();
        let tie = ledger::Tie {
            feeder: "a".into(),
            neighbour: "b".into(),
            revision: 1,
            token: 0,
            switched_at: Timestamp::UNIX_EPOCH,
            disputed: false,
            reports: BTreeMap::new(),
            spells: Vec::new(),
        };
        self.registry.ties = [("k".into(), tie)].into();
    }

    pub fn lose_state(&self) {
        let aside = tempfile::tempdir_in(&self.rig.folder).unwrap();
        fs::rename(
            self.rig.folder.path().join("state"),
            aside.path().join("lost"),
        )
        .unwrap();
    }

    pub fn restart(&mut self) {
        self.start();
        self.study();
        self.rig.guard();
    }

    pub fn now(&self) -> Timestamp {
        lock(&self.rig.machine.time).0
    }

    pub fn period(&self) -> i32 {
        self.now()
            .duration_since(start())
            .div_duration_f64(PERIOD)
            .floor() as i32
    }

    pub fn price(&self, price: f64) {
        let ([load, solar], reserve) = (self.errors, self.reserve);
        let settings = format!(
            "id = 'a'\noperator = 'o'\nnetwork = 'network.m'\ninterface_voltage_pu = {BAND:?}
            battery_reserve = {reserve}
            price_per_mwh = {price}\nforecast_error = {{ load = {load}, solar = {solar} }}"
        );
        self.rig.put("area.toml", &settings);
    }

    fn figures(&self, period: i32) -> [f64; 2] {
        [(&self.load, 1.0), (&self.sun, 0.0)].map(|(it, usual)| *it.get(&period).unwrap_or(&usual))
    }

    /// Delivers the rows from period `first` on.
    pub fn forecast(&self, first: i32) {
        self.rig.put("profiles.csv", &self.forecast_from(first));
    }

    pub fn forecast_from(&self, first: i32) -> String {
        let row = |period| {
            let [mill, sun] = self.figures(period);
            format!("{},{mill},{sun}\n", at(period, 0.0))
        };
        let rows = String::from_iter((first..ROWS).map(row));
        format!("time,mill,sun\n{rows}")
    }

    pub fn read(&self) {
        self.read_as_of(self.now());
    }

    pub fn read_as_of(&self, time: Timestamp) {
        let [a, b] = self.mwh;
        self.rig.put(
            "charge.csv",
            &format!("time,id,mwh\n{time},a,{a}\n{time},b,{b}"),
        );
    }

    /// A period's rows, by id and column.
    pub fn orders(&self, period: i32) -> BTreeMap<String, BTreeMap<String, f64>> {
        let (folder, time) = (self.rig.folder.path(), at(period, 0.0).to_string());
        let of_file = |name| {
            let text = fs::read_to_string(folder.join("state/outputs").join(name)).ok()?;
            let mut rows = text.lines().map(|row| Vec::from_iter(row.split(',')));
            let names = rows.next()?;
            let row = |cells: Vec<&str>| {
                let numbers = names.iter().zip(&cells).skip(2);
                let numbers = numbers.map(|(name, cell)| (name.to_string(), cell.parse().unwrap()));
                (cells[1].to_owned(), numbers.collect())
            };
            Some(BTreeMap::from_iter(
                rows.filter(|it| it[0] == time).map(row),
            ))
            .filter(|it| !it.is_empty())
        };
        of_file("running.csv")
            .or_else(|| of_file("now.csv"))
            .unwrap_or_default()
    }

    pub fn told(&self, period: i32, id: &str) -> f64 {
        let given = |row: &BTreeMap<String, f64>| match self.voltage.zip(row.get("p_low_mw")) {
            Some((share, low)) => low + share * (row["p_high_mw"] - low),
            None => row["p_mw"],
        };
        self.orders(period).get(id).map_or(0.0, given)
    }

    /// What the batteries will hold at `time`, if the files stay as they are.
    pub fn mwh_at(&self, time: Timestamp) -> [f64; 2] {
        let mut mwh = self.mwh;
        for period in self.period()..self.period() + ROWS {
            let span = time
                .min(at(period + 1, 0.0))
                .duration_since(self.now().max(at(period, 0.0)));
            for (mwh, id) in mwh
                .iter_mut()
                .zip(["a", "b"])
                .filter(|_| span.is_positive())
            {
                let mw = self.told(period, id);
                let drain = if mw > 0.0 {
                    mw / EFFICIENCY
                } else {
                    mw * EFFICIENCY
                };
                *mwh -= drain * span.as_secs_f64() / 3600.0;
            }
        }
        mwh
    }

    /// Lets the plant run until then, with the area down or doing nothing.
    pub fn run_unwatched(&mut self, time: Timestamp) {
        while self.now() < time {
            let next = time.min(at(self.period() + 1, 0.0));
            let wanted = self.mwh_at(next);
            self.mwh = wanted.map(|it| it.clamp(0.0, CAPACITY));
            let overruns = wanted
                .iter()
                .zip(self.mwh)
                .map(|(wanted, it)| (wanted - it).abs());
            self.overrun = overruns.fold(self.overrun, f64::max);
            lock(&self.rig.machine.time).0 = next;
        }
    }

    pub fn go_to(&mut self, period: i32, minutes: f64) {
        self.run_unwatched(at(period, minutes));
        self.rig.guard();
    }

    /// The line's worst loading under a period's outputs: across the band and, if it `may_err`,
    /// within the stated errors.
    pub fn loading(&self, period: i32, may_err: bool) -> f64 {
        let ([mill, sun], orders) = (self.figures(period), self.orders(period));
        let [load_error, sun_error] = self.errors.map(|it| it * f64::from(may_err));
        let mut worst: f64 = 0.0;
        for (voltage, end) in BAND.into_iter().zip(["low", "high"]) {
            for (turn, share) in (0..32).flat_map(|turn| [(turn, 1.0), (turn, 1.0 - sun_error)]) {
                let error =
                    Complex::cis(f64::from(turn) * std::f64::consts::TAU / 32.0) * load_error;
                let mut drawn = mill * (1.0 + error);
                for (id, row) in &orders {
                    let cell = |part, unit| {
                        *(row.get(&format!("{part}_{end}_{unit}")))
                            .unwrap_or(&row[&format!("{part}_{unit}")])
                    };
                    let most = if id == "farm" {
                        SUN_MW * sun * share
                    } else {
                        f64::MAX
                    };
                    drawn -= Complex::new(cell("p", "mw").min(most), cell("q", "mvar"));
                }
                let step =
                    |far: Complex, _| voltage - Complex::new(0.001, 0.002) * (drawn / far).conj();
                worst = worst.max((drawn / (0..20).fold(Complex::ONE, step)).norm() / 2.0);
            }
        }
        worst
    }

    /// The open cycle's day.
    pub fn study(&self) -> Case {
        self.rig.study(&self.registry).study.unwrap().day
    }

    /// What the area takes a battery to hold when the open cycle starts.
    pub fn believed(&self, id: &str) -> Option<f64> {
        self.study().conditions.stores.get(id).copied()
    }

    /// Closes the open gate on a fallback.
    pub fn fallback(&mut self, p_mw: f64) -> Schedule {
        self.close(
            Basis::Fallback(FallbackReason::Missing),
            vec![vec![p_mw, 0.0]; PERIODS],
            None,
        )
    }

    /// Closes it on a summary, with the setpoints nearest to `p_mw`, or else on that fallback.
    pub async fn summary(&mut self, p_mw: f64) -> Schedule {
        self.series(&[p_mw]).await
    }

    /// The same for the first few periods. The rest are on plan.
    pub async fn series(&mut self, series: &[f64]) -> Schedule {
        let p_mw = series[0];
        let Ok(proof) = self.rig.station.summarise(&self.study(), None).await else {
            return self.fallback(p_mw);
        };
        let summary = summary::Summary::decode(&proof.summary).unwrap();
        let later = (series.len()..self.registry.periods).map(|it| summary.periods[it].plan);
        let wanted = Vec::from_iter(series.iter().map(|&it| [it, 0.0]).chain(later));
        match dispatcher::complete(&summary, &wanted) {
            Some(setpoints) => self.close_on(proof, setpoints),
            None => self.fallback(p_mw),
        }
    }

    pub fn close_on(&mut self, proof: Proof, setpoints: Vec<Vec<f64>>) -> Schedule {
        let (digest, quality) = (Digest::of(&proof.summary), Quality::Full);
        self.close(
            Basis::Summary {
                version: 1,
                digest,
                quality,
            },
            setpoints,
            Some(proof.private),
        )
    }

    fn close(
        &mut self,
        basis: Basis,
        setpoints: Vec<Vec<f64>>,
        private: Option<Vec<u8>>,
    ) -> Schedule {
        let period = self
            .registry
            .start
            .duration_since(start())
            .div_duration_f64(PERIOD) as i32;
        self.registry.start += PERIOD;
        Schedule {
            delivery: delivery(period, basis, setpoints),
            private,
        }
    }

    /// The area verifies a schedule, reports, and follows what it may.
    pub async fn receive(&mut self, schedule: Schedule) -> Verdict {
        let (station, Schedule { delivery, private }) = (&self.rig.station, schedule);
        let Header { cycle, start, .. } = delivery.header;
        let setting = Setting {
            start,
            ..self.registry.clone()
        };
        let outcome = self
            .rig
            .drive(station.verify(&setting, &delivery, private))
            .await;
        let verdict =
            (outcome.as_ref().err()).map_or(Verdict::Passed, |it| it.verification.verdict);
        self.rig
            .drive(station.follow(cycle, &setting, outcome.ok().map(Pass::Checked)))
            .await;
        self.registry.reported = Some((cycle, start));
        self.rig.guard();
        verdict
    }

    pub async fn pass_fallback(&mut self, p_mw: f64) {
        let schedule = self.fallback(p_mw);
        assert_eq!(self.receive(schedule).await, Verdict::Passed);
    }
}

pub struct Schedule {
    pub delivery: Delivery,
    pub private: Option<Vec<u8>>,
}
