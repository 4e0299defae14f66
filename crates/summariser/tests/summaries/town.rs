//! An area to write line by line, on a base of 100 MVA.

use grid::{Area, AreaFiles, Conditions, Day, PERIOD};
use jiff::Timestamp;

pub struct Town {
    /// Each bus's shunt in Mvar, from the interface's on.
    pub shunts: Vec<f64>,
    pub voltages: [f64; 2],
    /// The two buses, and r, x and the rating.
    pub branches: Vec<([usize; 2], [f64; 3])>,
    /// `id,bus,kind,p_mw,q_mvar,e_mwh,soc,efficiency,profile`, and for a CHP plant `p_min_mw`. A `q_of_u` may follow that.
    pub devices: Vec<String>,
    pub settings: String,
    /// Texts to replace in the network file.
    pub edits: Vec<[&'static str; 2]>,
    /// The quarter hours of a day that it covers.
    pub periods: std::ops::Range<usize>,
}

impl Town {
    /// Three buses in a row, with no ratings, and up to 8 MW of load at the second.
    pub fn new(settings: &str, devices: &[&str]) -> Self {
        let devices = ["town,2,load,8,2,,,,demand"].iter().chain(devices);
        Self {
            shunts: vec![0.0; 3],
            voltages: [0.9, 1.1],
            branches: vec![([1, 2], [0.03, 0.18, 0.0]), ([2, 3], [0.09, 0.12, 0.0])],
            devices: devices.map(|it| it.to_string()).collect(),
            settings: settings.into(),
            edits: Vec::new(),
            periods: 0..96,
        }
    }

    /// One period at noon, in which `count` buses share 4 MW of load and 6 MW of solar plants.
    pub fn spread(settings: &str, count: usize, branches: Vec<([usize; 2], [f64; 3])>) -> Self {
        let share = |mw: f64| mw / count as f64;
        let house = |bus| format!("h{bus},{bus},load,{},{},,,,", share(4.0), share(1.0));
        let roof = |bus| format!("r{bus},{bus},solar,{},{},,,,sun", share(18.0), share(6.0));
        let buses = 2..count + 2;
        Self {
            shunts: vec![0.0; count + 1],
            voltages: [0.94, 1.07],
            branches,
            devices: (buses.clone().map(house).chain(buses.step_by(3).map(roof))).collect(),
            settings: format!("interface_voltage_pu = [1.01, 1.03]\n{settings}"),
            edits: Vec::new(),
            periods: 48..49,
        }
    }

    pub fn day(&self) -> Day {
        let [least, most] = self.voltages;
        let bus = |(shunt, bus): (&f64, usize)| {
            let kind = if bus == 1 { 3 } else { 1 };
            format!("{bus} {kind} 0 0 0 {shunt} 1 1 0 20 1 {most} {least};\n")
        };
        let branch = |([from, to], [r, x, rating]): &([usize; 2], [f64; 3])| {
            format!("{from} {to} {r} {x} 0 {rating} 0 0 0 0 1 -360 360;\n")
        };
        let network = format!(
            "function mpc = town\nmpc.version = '2';\nmpc.baseMVA = 100;\nmpc.bus = [\n{}];\n\
             mpc.gen = [1 0 0 0 0 1 100 1 0 0];\nmpc.branch = [\n{}];\n",
            String::from_iter(self.shunts.iter().zip(1..).map(bus)),
            String::from_iter(self.branches.iter().map(branch)),
        );
        let network = (self.edits.iter()).fold(network, |text, [old, new]| text.replace(old, new));
        let row = |period: usize| {
            let angle = period as f64 / 48.0 * std::f64::consts::PI;
            let (demand, sun) = (0.7 - 0.3 * angle.cos(), (-angle.cos()).max(0.0));
            let wind = 0.6 + 0.3 * (period as f64 / 9.0).sin();
            let cycle = (0.4205 * period as f64 - 0.6504).sin();
            let time = Timestamp::constant(1_811_808_000, 0) + PERIOD * period as i32;
            format!("{time},{demand:.6},{sun:.6},{wind:.6},{cycle:.4}\n")
        };
        let header = "id,bus,kind,p_mw,q_mvar,e_mwh,soc,efficiency,profile,p_min_mw,q_of_u";
        let whole = |it: &String| it.clone() + &",".repeat(10 - it.matches(',').count()) + "\n";
        let devices = String::from_iter(self.devices.iter().map(whole));
        let names = "id = 'town'\noperator = 'op'\nnetwork = 'network.m'";
        let rows = String::from_iter(self.periods.clone().map(row));
        let area = Area::parse(&AreaFiles {
            settings: format!("{names}\n{}\n", self.settings).into(),
            network: network.into(),
            devices: Some(format!("{header}\n{devices}").into()),
            profiles: format!("time,demand,sun,wind,cycle\n{rows}").into(),
        });
        let area = area.unwrap();
        let conditions = Conditions::new(area.forecast.start, self.periods.len());
        area.day(&conditions).unwrap()
    }
}
