//! A small area that the tests change one thing in.

use flexgate_grid::{Area, AreaFiles, Conditions, Day, Result};

pub const SETTINGS: &str = "id = \"mill\"\noperator = \"op01\"\nnetwork = \"network.m\"\n";

pub const NETWORK: &str = "function mpc = network
mpc.version = '2';
mpc.baseMVA = 10;
mpc.bus = [
  1 3 0 0 0 0 1 1 0 20 1 1.1 0.9;
  2 1 1.5 0.5 0 0 1 1 0 20 1 1.1 0.9;
  3 1 0.5 -0.25 0 0 1 1 0 20 1 1.06 0.95;
  4 1 1 0.25 0 0 1 1 0 20 1 1.1 0.9;
];
mpc.gen = [1 0 0 9 -9 1.03 10 1 9 -9];
mpc.branch = [
  1 2 0.02 0.03 0 8 0 0 0 0 1 -360 360;
  2 3 0.04 0.02 0 5 0 0 0 0 1 -360 360;
  2 4 0.05 0.01 0 4 0 0 0 0 1 -360 360;
];
";

pub const DEVICES: &str = "id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,efficiency,profile,limit_profile
roof,3,solar,2,0.5,2.1,,,,sun,
store,4,battery,1,0.5,1.1,2,0.5,0.8,cycle,
cars,4,charger,0.8,,,0.3,,,cars,plugged
shop,2,load,0.25,0.1,,,,,,
";

pub const PROFILES: &str = "time,load,sun,cycle,cars,plugged
2027-06-01T10:00:00Z,0.8,0.5,-0.5,0.25,1
2027-06-01T10:15:00Z,0.9,0.6,0,0.25,1
2027-06-01T10:30:00Z,1,0.7,0.5,0.5,0.75
2027-06-01T10:45:00Z,1,0.4,1,0.5,0.5
";

/// The four files as text.
#[derive(Clone)]
pub struct Sample {
    pub settings: String,
    pub network: String,
    pub devices: String,
    pub profiles: String,
}

pub fn sample() -> Sample {
    let [settings, network, devices, profiles] =
        [SETTINGS, NETWORK, DEVICES, PROFILES].map(str::to_owned);
    Sample {
        settings,
        network,
        devices,
        profiles,
    }
}

impl Sample {
    /// Replaces text that stands exactly once in the four files.
    #[track_caller]
    pub fn with(mut self, old: &str, new: &str) -> Self {
        let files = [
            &mut self.settings,
            &mut self.network,
            &mut self.devices,
            &mut self.profiles,
        ];
        assert_eq!(
            files
                .iter()
                .map(|file| file.matches(old).count())
                .sum::<usize>(),
            1,
            "{old}"
        );
        for file in files {
            *file = file.replace(old, new);
        }
        self
    }

    /// Adds statements at the end of the case.
    pub fn then(mut self, code: &str) -> Self {
        self.network += code;
        self
    }

    /// Adds lines to `area.toml`.
    pub fn setting(mut self, lines: &str) -> Self {
        self.settings += lines;
        self
    }

    pub fn files(&self) -> AreaFiles {
        AreaFiles {
            settings: self.settings.clone().into(),
            network: self.network.clone().into(),
            devices: Some(self.devices.clone().into()),
            profiles: self.profiles.clone().into(),
        }
    }

    #[track_caller]
    pub fn area(&self) -> Area {
        Area::parse(&self.files()).unwrap_or_else(|error| panic!("{error}"))
    }

    #[track_caller]
    pub fn day(&self) -> Day {
        whole_day(&self.files()).unwrap_or_else(|error| panic!("{error}"))
    }

    /// Asserts that it is refused, with a message that holds each of `words`.
    #[track_caller]
    pub fn is_refused(&self, words: &[&str]) {
        let message = whole_day(&self.files())
            .map(drop)
            .expect_err("it was accepted")
            .to_string();
        assert!(
            words.iter().all(|word| message.contains(word)),
            "{words:?} in {message}"
        );
    }
}

pub fn all_periods(area: &Area) -> Conditions {
    Conditions::new(area.forecast.start, area.forecast.periods)
}

pub fn whole_day(files: &AreaFiles) -> Result<Day> {
    let area = Area::parse(files)?;
    area.day(&all_periods(&area))
}

#[track_caller]
pub fn assert_near(found: &[f64], expected: &[f64], tolerance: f64) {
    let is_near = found.len() == expected.len()
        && found
            .iter()
            .zip(expected)
            .all(|(a, b)| (a - b).abs() <= tolerance);
    assert!(is_near, "{found:?} isn't {expected:?}");
}

#[track_caller]
pub fn assert_same_exchange(a: &Sample, b: &Sample, tolerance: f64) {
    assert_near(
        &a.day().plan_exchange(0).unwrap(),
        &b.day().plan_exchange(0).unwrap(),
        tolerance,
    );
}
