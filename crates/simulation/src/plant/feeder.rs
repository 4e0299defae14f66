//! A mill and two batteries behind one line. They do only what the output files say, and none of their
//! arithmetic is the area's.

use std::collections::BTreeMap;
use std::path::PathBuf;

use grid::Complex;
use jiff::Timestamp;
use summary::PERIOD;

pub const SETTINGS: &str = "id = 'a4'\noperator = 'operator'\nnetwork = 'network.m'
interface_voltage_pu = [0.99, 1.01]";
pub const NETWORK: &str = "mpc.version = '2'; mpc.baseMVA = 1;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0 0 0 0 1 1 0 20 1 1.1 0.9];
mpc.gen = [1 0 0 99 -99 1 1 1 99 -99];
mpc.branch = [1 2 0.001 0.002 0 2 0 0 0 0 1 -360 360];";
pub const DEVICES: &str = "id,bus,kind,p_mw,q_mvar,e_mwh,soc,efficiency,profile
mill,2,load,1,0,,,,mill
a,2,battery,2,0.3,0.4,0.5,0.9,
b,2,battery,1,0.3,0.4,0.5,0.9,";
/// Battery `b` stands behind branch 2.
pub const NETWORK_WITH_TIE: &str = "mpc.version = '2'; mpc.baseMVA = 1;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0 0 0 0 1 1 0 20 1 1.1 0.9; 3 1 0 0 0 0 1 1 0 20 1 1.1 0.9];
mpc.gen = [1 0 0 99 -99 1 1 1 99 -99];
mpc.branch = [1 2 0.001 0.002 0 2 0 0 0 0 1 -360 360; 2 3 0.000002 0.000002 0 0 0 0 0 0 1 -360 360];";
pub const MORE_DEVICES: &str = "id,bus,kind,p_mw,q_mvar,e_mwh,soc,efficiency,profile,q_of_u
mill,2,load,1,0,,,,mill,
a,2,battery,2,0.3,0.4,0.5,0.9,,0.98:0.2 1.02:-0.2
b,3,battery,1,0.3,0.4,0.5,0.9,,
vans,2,charger,0.2,,0.05,,,,";
/// The charger's plan, which is its rating too, and how far it may fall behind that.
const PLAN_MW: f64 = 0.2;
const LEEWAY_MWH: f64 = 0.05;
/// The slope of the curve of battery `a`.
const MVAR_PER_PU: f64 = 10.0;
const BATTERIES: [&str; 2] = ["a", "b"];
const CAPACITY_MWH: f64 = 0.4;
const EFFICIENCY: f64 = 0.9;
const RATING: f64 = 2.0;
/// It sees each change of outputs a little late, and a run has many.
const LATENESS_MWH: f64 = 1e-3;

pub fn start_of(period: i32) -> Timestamp {
    Timestamp::UNIX_EPOCH + PERIOD * period
}

pub struct Feeder {
    /// The folder that it follows.
    pub outputs: Option<PathBuf>,
    pub time: Timestamp,
    pub mwh: [f64; 2],
    /// By period. The mill draws 1 MW in any other.
    pub loads: BTreeMap<i32, f64>,
    pub extras: Option<Extras>,
}

/// The state of a plant that has [`MORE_DEVICES`].
#[derive(Clone, Copy, Default)]
pub struct Extras {
    /// How far the charger is ahead of its plan.
    pub ahead_mwh: f64,
    /// Whether the neighbour feeds battery `b`.
    pub is_tie_open: bool,
}

/// One period's rows.
#[derive(Debug, Default, PartialEq)]
pub struct Told {
    /// How much more than its plan the charger draws.
    above_plan_mw: f64,
    outputs: [Complex; 2],
    pub is_scheduled: bool,
}

impl Feeder {
    pub fn period(&self) -> i32 {
        self.time.as_duration().div_duration_f64(PERIOD) as i32
    }

    pub fn load(&self, period: i32) -> f64 {
        self.loads.get(&period).copied().unwrap_or(1.0)
    }

    pub fn told(&self, period: i32) -> Option<Told> {
        self.read(period, |row| Complex::new(row[0], row[1]))
    }

    /// The exchange at the middle of the band. An area that `warns` of the band promises it only for the columns of its ends.
    pub fn made(&self, period: i32, warns: bool) -> Option<Complex> {
        let told = self.read(period, |row| match *row {
            [_, _, p, q, p_high, q_high, ..] if warns => Complex::new(p + p_high, q + q_high) / 2.0,
            _ => Complex::new(row[0], row[1]),
        })?;
        Some(self.current(period, &told, 1.0).conj())
    }

    fn read(&self, period: i32, output: impl Fn(&[f64]) -> Complex) -> Option<Told> {
        let folder = self.outputs.as_ref()?;
        let read = |name| std::fs::read_to_string(folder.join(name)).unwrap_or_default();
        let (text, time) = (read("running.csv") + &read("now.csv"), start_of(period));
        let row = |id| {
            let row = text
                .lines()
                .find_map(|it| it.strip_prefix(&format!("{time},{id},")))?;
            row.split(',')
                .map(|it| it.parse().ok())
                .collect::<Option<Vec<f64>>>()
        };
        let at_rest = || self.extras.map(|_| vec![0.0; 2]);
        let rows = [row(BATTERIES[0])?, row(BATTERIES[1]).or_else(at_rest)?];
        Some(Told {
            above_plan_mw: row("vans").map_or(0.0, |it| -output(&it).re - PLAN_MW),
            // The other columns come in pairs.
            is_scheduled: rows[0].len() % 2 == 0 || rows[0].last() == Some(&0.0),
            outputs: rows.map(|it| output(&it)),
        })
    }

    /// What the batteries would hold at `time`, if the files stayed as they are and they had no limits.
    fn mwh_at(&self, time: Timestamp) -> [f64; 2] {
        let mut mwh = self.mwh;
        for period in (self.period()..).take_while(|it| start_of(*it) < time) {
            for (mwh, output) in mwh
                .iter_mut()
                .zip(self.told(period).iter().flat_map(|it| it.outputs))
            {
                let drain = (output.re / EFFICIENCY).max(output.re * EFFICIENCY);
                *mwh -= drain * self.hours_of(period, time);
            }
        }
        mwh
    }

    /// The same for how far the charger would be ahead.
    fn ahead_at(&self, time: Timestamp) -> f64 {
        let periods = (self.period()..).take_while(|it| start_of(*it) < time);
        let gain = |it| Some(self.told(it)?.above_plan_mw * self.hours_of(it, time));
        (self.extras).map_or(0.0, |it| {
            it.ahead_mwh + periods.filter_map(gain).sum::<f64>()
        })
    }

    /// How much of a period lies between now and `time`.
    fn hours_of(&self, period: i32, time: Timestamp) -> f64 {
        let span = (time.min(start_of(period + 1))).duration_since(self.time.max(start_of(period)));
        span.as_secs_f64() / 3600.0
    }

    /// Whether each battery could run at full power either way for 20 s more, now and at the period's end.
    pub fn has_leeway(&self, period: i32) -> bool {
        let states = [self.mwh, self.mwh_at(start_of(period + 1))];
        (states.as_flattened().iter()).all(|it| (0.025..CAPACITY_MWH - 0.025).contains(it))
            && self.ahead_at(start_of(period + 1)) > 0.005 - LEEWAY_MWH
    }

    pub fn run_until(&mut self, time: Timestamp) {
        self.mwh = self.mwh_at(time).map(|it| it.clamp(0.0, CAPACITY_MWH));
        let ahead_mwh = self.ahead_at(time);
        self.extras = self.extras.map(|it| Extras { ahead_mwh, ..it });
        self.time = time;
    }

    /// The line's current under a period's outputs, at one voltage of the interface.
    fn current(&self, period: i32, told: &Told, voltage: f64) -> Complex {
        let [a, b] = told.outputs;
        let drawn = |far: Complex| match self.extras {
            None => self.load(period) - a - b,
            Some(extras) => {
                let curve = Complex::new(0.0, MVAR_PER_PU * (1.0 - far.norm()));
                self.load(period) + PLAN_MW + told.above_plan_mw
                    - a
                    - curve
                    - b * f64::from(!extras.is_tie_open)
            }
        };
        let step =
            |far: Complex, _| voltage - Complex::new(0.001, 0.002) * (drawn(far) / far).conj();
        let far = (0..20).fold(Complex::ONE, step);
        (drawn(far) / far).conj()
    }

    /// The line's, at the worse end of the band.
    pub fn loading(&self, period: i32, told: &Told) -> f64 {
        let [low, high] = [0.99, 1.01].map(|it| self.current(period, told, it).norm());
        low.max(high) / RATING
    }

    /// The limit that a period's outputs break, if any.
    pub fn judge(&self, period: i32, told: &Told) -> Result<(), String> {
        let loading = self.loading(period, told);
        if loading > 1.0 + 1e-5 {
            return Err(format!("period {period} loads the line to {loading}"));
        }
        let mwh = self.mwh_at(start_of(period + 1));
        if !mwh
            .iter()
            .all(|it| (-LATENESS_MWH..CAPACITY_MWH + LATENESS_MWH).contains(it))
        {
            return Err(format!(
                "period {period} takes the batteries to {mwh:?} MWh"
            ));
        }
        let [ahead, before] = [start_of(period + 1), self.time].map(|it| self.ahead_at(it));
        if ahead < before.min(-LEEWAY_MWH) - LATENESS_MWH {
            return Err(format!("period {period} takes the charger to {ahead} MWh"));
        }
        Ok(())
    }
}
