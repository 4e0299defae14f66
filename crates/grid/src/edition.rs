//! Which release's meaning an area's files are given.

use crate::day::digest_of;
use crate::{Area, AreaFiles, Conditions, Day, Kind, StoredDay};

/// A stored proof holds only for the day that its files meant when it was made. Evidence 4 to 6 doesn't
/// hold that day, so each names an edition. Later evidence does, and an edition only ties it to its files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Edition {
    /// That of evidence 4, which passed over some equipment and limits.
    First,
    /// That of evidence 5, which took a substation's taps on trust, and moved some stores' limits.
    Second,
    /// That of evidence 6, which passed over controllers and some saved taps.
    Third,
    /// That of 0.4.0, which passed over some curves, series and switched shunts.
    Fourth,
    /// That of 0.5.0, which let generation only fall short of its forecast.
    Fifth,
    #[default]
    Current,
}

/// What the readers model. By default that is everything: a switch is off only to read files as an
/// earlier edition did, for its stored proofs. The readers know nothing else of editions.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Meaning {
    /// Limits on the exchange, on angles, of impedances and of shares, and whatever may hide others.
    pub stated_limits: bool,
    /// That the tap changers which feed an area hold its band.
    pub substations: bool,
    /// That a column which also scales loads is clipped, not refused, where it is no share.
    pub loads_excuse_shares: bool,
    /// The ends and steps of a substation's taps, its switchgear and its idle branches.
    pub tap_travel: bool,
    /// Limits of devices that differ with direction, and which plants are firm.
    pub device_ranges: bool,
    /// Taps at star points, second taps, uncancelled shifts, and lines onto buses out of service.
    pub rare_branches: bool,
    /// Masks in MATPOWER programs, and the checks for slips in a file's text.
    pub strict_text: bool,
    /// That a substation which states no supply is proved for a range, not for the saved voltage.
    pub supply_range: bool,
    /// That whatever acts by itself is modelled, locked or refused, and that every saved tap counts.
    pub controls: bool,
    /// Ratings that only a fuse, a relay, a standard type or an emergency rating gives, and self-discharge.
    pub indirect_limits: bool,
    /// That a column such as `p_max_percent` is refused as a slip.
    pub percent_slips: bool,
    /// That the outer bound keeps stated ratings where the set keeps cautious ones.
    pub outer_ratings: bool,
    /// That a fixed device's response counts over its profile's whole range.
    pub whole_ranges: bool,
    /// That rising loads and losses widen a regulator's steps.
    pub rising_loads: bool,
    /// That a listed regulator keeps its controller's band and compensation.
    pub listed_controls: bool,
    /// That one compensation is not the same on unlike transformers.
    pub unlike_compensation: bool,
    /// That a switched shunt within a substation counts.
    pub substation_banks: bool,
    /// That a curve in an unknown column is refused.
    pub spare_curves: bool,
    /// That a curve in other units is refused.
    pub curve_slips: bool,
    /// That loads and shunts widen the steps of a substation.
    pub loaded_steps: bool,
    /// That a curve which would lower a plant's least output is refused.
    pub least_outputs: bool,
    /// That forecast error and limits on the exchange count towards where a regulator's taps run out.
    pub erring_taps: bool,
    /// That a feeder's own transformers are no part of a fixed substation.
    pub feeder_taps: bool,
    /// That generation which takes no orders may exceed its forecast by the stated error.
    pub surplus: bool,
    /// That a spare column is refused unless it has a reason to pass.
    pub spare_conditions: bool,
    /// That a substation's last tap need only lift its busbar a little above the bottom of the band.
    pub low_lift: bool,
    /// That a tree with curves is proved by comparison networks. Either proof is as safe.
    pub comparison: bool,
}

impl Edition {
    pub(crate) fn meaning(self) -> Meaning {
        let [second, third, fourth, fifth] =
            [Self::Second, Self::Third, Self::Fourth, Self::Fifth].map(|since| self >= since);
        let now = self == Self::Current;
        Meaning {
            stated_limits: second,
            substations: second,
            loads_excuse_shares: self == Self::Second,
            tap_travel: third,
            device_ranges: third,
            rare_branches: third,
            strict_text: third,
            supply_range: fourth,
            controls: fourth,
            indirect_limits: fourth,
            percent_slips: fourth,
            outer_ratings: fifth,
            whole_ranges: fifth,
            rising_loads: fifth,
            listed_controls: fifth,
            unlike_compensation: fifth,
            substation_banks: fifth,
            spare_curves: fifth,
            curve_slips: fifth,
            loaded_steps: fifth,
            least_outputs: fifth,
            erring_taps: fifth,
            feeder_taps: fifth,
            surplus: now,
            spare_conditions: now,
            low_lift: now,
            comparison: now,
        }
    }
}

impl Default for Meaning {
    fn default() -> Self {
        Edition::Current.meaning()
    }
}

/// Where the day of a stored proof comes from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Basis {
    /// The area's files, as this edition reads them.
    Reading(Edition),
    Day(StoredDay),
}

impl From<Edition> for Basis {
    fn from(edition: Edition) -> Self {
        Self::Reading(edition)
    }
}

/// What a stored proof is worth today.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Validity {
    Current,
    /// Its set holds, but its outer bound is of a day that allows less than the files do.
    Understated,
    /// It holds only for the files as this earlier edition read them.
    Outdated(Edition),
    /// The same, but the files are refused today, and an upgraded area still reads them so.
    Waived,
    /// It holds only for the day that is stored with it, which nothing but its own word ties to the files.
    Untied,
}

impl AreaFiles {
    /// The day that the files mean under an edition.
    pub fn day_as(&self, edition: Edition, conditions: &Conditions) -> crate::Result<Day> {
        let mut day = Area::parse_as(self, edition.meaning())?.day(conditions)?;
        if edition < Edition::Third {
            // Their outer bounds took each of the day's limits as necessary.
            day.outer_limits.currents.clear();
            day.outer_limits.exchange = day.exchange.clone();
            day.covers_drift = false;
        }
        Ok(day)
    }

    /// The day that a proof was made for.
    pub fn day_of(&self, basis: &Basis, conditions: &Conditions) -> crate::Result<Day> {
        match basis {
            Basis::Reading(edition) => self.day_as(*edition, conditions),
            Basis::Day(stored) => stored.day(),
        }
    }

    /// The day that the files mean under an edition, with the choices of a `proved` day wherever no safety rests on them.
    pub fn day_like(
        &self,
        proved: &Day,
        edition: Edition,
        conditions: &Conditions,
    ) -> crate::Result<Day> {
        self.read_like(proved, edition.meaning(), conditions)
    }

    fn read_like(
        &self,
        proved: &Day,
        meaning: Meaning,
        conditions: &Conditions,
    ) -> crate::Result<Day> {
        // Only the proof's own day says what its batteries had held back. That changes no limit.
        let mut conditions = conditions.clone();
        conditions.held.extend(proved.held_mwh());
        let read = |erring_taps| {
            // An archived file's spare columns can't be renamed.
            let meaning = Meaning {
                percent_slips: false,
                erring_taps,
                comparison: proved.is_compared,
                ..meaning
            };
            Area::parse_as(self, meaning)?.day(&conditions)
        };
        let mut day = read(meaning.erring_taps)?;
        if day.network.regulators != proved.network.regulators {
            day = read(false)?;
        }
        if day.is_cut() && !proved.is_cut() {
            day.devices.iter_mut().for_each(|it| it.whole_range = None);
            day.wiring = day.wiring_digest();
        }
        // The same curves, before droops were split.
        let mut split = Vec::clone(&proved.responders);
        crate::response::split_droops(&mut split);
        if split == *day.responders {
            day.responders = proved.responders.clone();
            day.wiring = day.wiring_digest();
        }
        // Which stretch of a curve to offer.
        if day.devices == proved.devices {
            day.caps.clone_from(&proved.caps);
        }
        Ok(day)
    }

    /// Whether `area.toml` uses a key that an edition refused, and so has been edited since.
    fn are_newer_than(&self, edition: Edition) -> bool {
        crate::Settings::parse(&self.settings).is_ok_and(|it| {
            let since_second = it.regulated_substation.is_some() || it.exchange != [None; 2];
            let since_fourth =
                it.voltage_margin != 0.0 || !it.locked.is_empty() || !it.regulators.is_empty();
            since_second && edition < Edition::Second || since_fourth && edition < Edition::Fourth
        })
    }

    /// Runs `prove` on the day that a proof was made for, which alone decides whether it holds. If the
    /// files mean another day now, that one decides its validity.
    pub fn prove_stored<T, E: From<crate::Error>>(
        &self,
        basis: impl Into<Basis>,
        conditions: &Conditions,
        prove: impl Fn(&Day) -> Result<T, E>,
    ) -> Result<(T, Validity), E> {
        let basis = basis.into();
        let then = self.day_of(&basis, conditions)?;
        let proved = prove(&then)?;
        if basis == Edition::Current.into() {
            return Ok((proved, Validity::Current));
        }
        let read_as = |meaning| self.read_like(&then, meaning, conditions);
        let was_meant = |meaning| {
            read_as(meaning).is_ok_and(|it| it.asks_no_more_than(&then) || prove(&it).is_ok())
        };
        let lapsed = || match basis {
            Basis::Reading(edition) if self.are_newer_than(edition) => Validity::Untied,
            Basis::Reading(edition) => Validity::Outdated(edition),
            Basis::Day(_) if Area::waived_meaning(self).is_some_and(was_meant) => Validity::Waived,
            Basis::Day(_) => [Edition::Fifth, Edition::Fourth]
                .into_iter()
                .find(|it| was_meant(it.meaning()))
                .map_or(Validity::Untied, Validity::Outdated),
        };
        let Ok(now) = read_as(Meaning::default()) else {
            return Ok((proved, lapsed()));
        };
        if basis == Edition::First.into() && now.has_firm_power_below_a_least() {
            return Ok((proved, lapsed()));
        }
        let Ok(again) = (!now.asks_no_more_than(&then))
            .then(|| prove(&now))
            .transpose()
        else {
            return Ok((proved, lapsed()));
        };
        let is_understated = match basis {
            Basis::Reading(Edition::First) => now.has_cautious_limits() || now.has_doubted_plants(),
            Basis::Reading(Edition::Second) => now.has_cautious_limits(),
            _ => {
                then.responds()
                    && !then.is_cut()
                    && (self.day_as(Edition::Current, conditions)).is_ok_and(|it| it.is_cut())
            }
        };
        Ok(match is_understated {
            true => (proved, Validity::Understated),
            false => (again.unwrap_or(proved), Validity::Current),
        })
    }
}

impl Day {
    /// Whether some limit stands in for a stated one, and asks more.
    pub fn has_cautious_limits(&self) -> bool {
        !self.outer_limits.currents.is_empty()
            || self.outer_limits.exchange.ranges != self.exchange.ranges
    }

    /// Whether [`Self::held_firm`] takes power from some plant.
    fn has_doubted_plants(&self) -> bool {
        let mut plants = (0..self.devices.len()).filter(|&it| self.devices[it].kind.is_weather());
        plants
            .any(|it| (0..self.periods).any(|at| self.firm_power(at, it) < self.available(at, it)))
    }

    /// Whether [`Self::held_firm`] asks some plant for less than it can give.
    fn has_firm_power_below_a_least(&self) -> bool {
        let mut plants = (0..self.devices.len()).filter(|&it| self.devices[it].kind.is_weather());
        plants.any(|it| (0..self.periods).any(|at| self.firm_power(at, it) < self.range(at, it).0))
    }

    /// Whether whatever was proved of an `earlier` edition's day holds for this one.
    pub fn asks_no_more_than(&self, earlier: &Self) -> bool {
        if earlier.covers_drift {
            return self.stored() == earlier.stored();
        }
        // Before the third edition, limits on the exchange didn't hold under forecast error.
        let has_drift =
            self.forecast_error != Default::default() && self.exchange.sides().next().is_some();
        // Nor was there room for what fixed devices may lack. With no cap to reach, plants lack nothing.
        let lacks = |period| self.shortfall_within(period, |_| f64::MIN);
        let has_shortfall = (0..self.periods).flat_map(lacks).any(|it| it > 0.0);
        self.substance() == earlier.substance()
            && self.responders == earlier.responders
            && !has_drift
            && !has_shortfall
            && !self.has_surplus()
    }

    /// A hash of all that a proof of its set reads, but for which loads may fall short.
    fn substance(&self) -> [u8; 32] {
        let loads = Vec::from_iter(
            self.loads
                .iter()
                .map(|it| (it.bus, it.power, it.profiles, &it.curve)),
        );
        // The rule for a CHP plant's limit counts only by the ranges that it gives.
        let (mut devices, mut ranges) = (self.devices.clone(), Vec::new());
        for plant in devices.iter_mut().filter(|it| it.kind == Kind::Chp) {
            ranges.extend(self.profiles.iter().map(|row| plant.range(row)));
            plant.keeps_its_limit = false;
        }
        digest_of(&(
            (&self.network, &self.split_busbars, &self.exchange),
            (&self.area, self.band, self.forecast_error),
            (self.start, self.periods, &self.profiles),
            (loads, devices, ranges, &self.stores),
        ))
    }
}

impl Validity {
    /// What to tell whoever relies on the proof.
    pub fn caveat(self) -> Option<&'static str> {
        match self {
            Self::Current => None,
            Self::Understated => Some(
                "its set holds, but an earlier release drew outer within cautious limits, for a substation, \
                 an angle, a Q(U) curve or the plants' forecast error: the area may carry more than outer and error_mva say",
            ),
            Self::Untied => Some(
                "it holds only for the day in its evidence, and not for the files as they are read today. \
                 Nothing else shows that they ever meant that day: validate and summarize the area again",
            ),
            Self::Outdated(_) | Self::Waived => Some(
                "it holds for the files as an earlier release read them, which passed over something \
                 that now counts: validate and summarize the area again before relying on it",
            ),
        }
    }
}
