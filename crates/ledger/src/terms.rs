//! What an area tells the scheduler besides its set, and what its enrolment lets it ask.

use grid::limits::VOLTAGE;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Refusal;
use crate::checks::MAX_MAGNITUDE;
use crate::outcome::require;

/// An area may ask any price up to this, or up to the one that it enrolled with.
pub const MAX_PRICE: f64 = 10_000.0;
/// The supply voltages that an area must accept, if it enrolled without a range.
const LEAST_SUPPLY_PU: [f64; 2] = [0.98, 1.02];

/// From a summary's terms and the enrolled ones, the supply range that schedules are to keep.
pub(crate) type SupplyRule = fn(&Terms, &Terms) -> Result<Option<[f64; 2]>, Refusal>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Terms {
    pub price_per_mwh: f64,
    /// `None` leaves it to the scheduler.
    pub price_per_mvarh: Option<f64>,
    /// The voltages of its transmission bus for which its summary is proved. Schedules keep to them.
    pub supply_voltage_pu: Option<[f64; 2]>,
    /// `None` if the area's files don't state a band.
    pub interface_voltage_pu: Option<[f64; 2]>,
    pub forecast_error: Option<ForecastError>,
    /// Only an enrolment sets these. A submit's are ignored.
    pub limits: Option<Limits>,
}

/// How far load and solar may be off their forecasts, as fractions.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ForecastError {
    pub load: f64,
    pub solar: f64,
}

/// The exchanges that an area's connection allows.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Limits {
    pub p_mw: [f64; 2],
    pub q_mvar: [f64; 2],
}

impl Limits {
    /// For an enrolment that states none: about the largest substation of a distribution network.
    pub const UNSTATED: Self = Self::either_way(400.0);
    /// A set may end exactly at a limit, and an exchange is only ever met to within 1 kVA.
    const SLACK_MVA: f64 = 1e-3;

    pub const fn either_way(mva: f64) -> Self {
        Self {
            p_mw: [-mva, mva],
            q_mvar: [-mva, mva],
        }
    }

    /// Looks only at the first two numbers, P and Q.
    pub fn admit(&self, exchange: &[f64]) -> bool {
        let mut axes = [self.p_mw, self.q_mvar].into_iter().zip(exchange);
        !axes.any(|([low, high], &x)| x < low - Self::SLACK_MVA || x > high + Self::SLACK_MVA)
    }

    pub(crate) fn require(&self, what: &str, [p, q]: [f64; 2]) -> Result<(), Refusal> {
        require!(
            self.admit(&[p, q]),
            Limits,
            "{what} {p:.3} MW and {q:.3} Mvar, and the connection allows {self}"
        );
        Ok(())
    }

    pub(crate) fn nearest(&self, [p, q]: [f64; 2]) -> [f64; 2] {
        [(p, self.p_mw), (q, self.q_mvar)].map(|(x, [low, high])| x.clamp(low, high))
    }

    /// No two exchanges within them are further apart.
    pub(crate) fn diagonal_mva(&self) -> f64 {
        (self.p_mw[1] - self.p_mw[0]).hypot(self.q_mvar[1] - self.q_mvar[0])
    }

    pub(crate) fn largest(&self) -> f64 {
        let ends = self.p_mw.into_iter().chain(self.q_mvar);
        ends.map(f64::abs).fold(0.0, f64::max)
    }
}

impl std::fmt::Display for Limits {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let ([p_low, p_high], [q_low, q_high]) = (self.p_mw, self.q_mvar);
        write!(f, "{p_low} to {p_high} MW and {q_low} to {q_high} Mvar")
    }
}

impl Terms {
    /// The limits that its writes are held to.
    pub fn limits(&self) -> Limits {
        self.limits.unwrap_or(Limits::UNSTATED)
    }

    pub(crate) fn check(&self, live: bool) -> Result<(), Refusal> {
        require!(
            (0.0..=MAX_MAGNITUDE).contains(&self.price_per_mwh),
            Malformed,
            "price_per_mwh must be from 0 to {MAX_MAGNITUDE}"
        );
        let ranges = [self.supply_voltage_pu, self.interface_voltage_pu];
        for [low, high] in ranges.into_iter().flatten() {
            require!(
                0.0 < low && low <= high && high <= MAX_MAGNITUDE,
                Malformed,
                "[{low}, {high}] is not a voltage range"
            );
        }
        let mut errors = self.forecast_error.iter().flat_map(|e| [e.load, e.solar]);
        require!(
            errors.all(|error| (0.0..=MAX_MAGNITUDE).contains(&error)),
            Malformed,
            "a forecast error must be a fraction of 0 or more"
        );
        require!(
            !live || self.interface_voltage_pu.is_some(),
            Malformed,
            "a live exchange needs the area to state interface_voltage_pu"
        );
        require!(
            !live || self.forecast_error.is_some(),
            Malformed,
            "a live exchange needs the area to state its forecast error"
        );
        Ok(())
    }

    /// Refuses what `area.toml` would.
    pub(crate) fn check_plausible(&self) -> Result<(), Refusal> {
        let ranges = [self.supply_voltage_pu, self.interface_voltage_pu];
        for [low, high] in ranges.into_iter().flatten() {
            require!(
                VOLTAGE[0] <= low && high <= VOLTAGE[1],
                Malformed,
                "[{low}, {high}] is not a voltage range within {VOLTAGE:?} pu"
            );
        }
        require!(
            (self.price_per_mvarh).is_none_or(|price| (0.0..=MAX_MAGNITUDE).contains(&price)),
            Malformed,
            "price_per_mvarh must be from 0 to {MAX_MAGNITUDE}"
        );
        for [low, high] in self.limits.iter().flat_map(|it| [it.p_mw, it.q_mvar]) {
            require!(
                -MAX_MAGNITUDE <= low && low <= high && high <= MAX_MAGNITUDE,
                Malformed,
                "[{low}, {high}] are not the limits of a connection"
            );
        }
        Ok(())
    }

    /// Refuses prices above those of the enrolment.
    pub(crate) fn check_prices(&self, enrolled: &Self) -> Result<(), Refusal> {
        let prices = |it: &Self| [it.price_per_mwh, it.price_per_mvarh.unwrap_or(0.0)];
        for (asked, agreed) in prices(self).into_iter().zip(prices(enrolled)) {
            let most = agreed.max(MAX_PRICE);
            require!(
                asked <= most,
                Limits,
                "it asks a price of {asked}, and its enrolment allows {most}"
            );
        }
        Ok(())
    }

    /// An area that enrolled without a range has one all the same, and must be able to say so. With fixed
    /// taps that is its band.
    pub(crate) fn check_supply(&self, enrolled: &Self) -> Result<Option<[f64; 2]>, Refusal> {
        if let Some(agreed) = enrolled.supply_voltage_pu {
            return Ok(self.check_accepts(agreed)?.or(Some(agreed)));
        }
        let band = enrolled.interface_voltage_pu.unwrap_or(LEAST_SUPPLY_PU);
        self.check_accepts(band)
            .or(self.check_accepts(LEAST_SUPPLY_PU))
    }

    pub(crate) fn check_accepts(&self, agreed: [f64; 2]) -> Result<Option<[f64; 2]>, Refusal> {
        let asked = self.supply_voltage_pu.unwrap_or(agreed);
        require!(
            asked[0] <= agreed[0] && agreed[1] <= asked[1],
            Limits,
            "it needs a supply voltage of {asked:?} pu, and enrolled to accept {agreed:?}"
        );
        Ok(self.supply_voltage_pu)
    }
}

/// The binary form. Terms are inside archive pages, which are named by their hash, so those without
/// the later fields must keep their bytes.
type Stored = (f64, Option<[f64; 2]>, Option<[f64; 2]>, Rest);

/// The first two variants have the bytes of an `Option`.
#[derive(Serialize, Deserialize)]
enum Rest {
    Nothing,
    Error(ForecastError),
    All(Option<ForecastError>, Option<f64>, Option<Limits>),
}

impl Serialize for Terms {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let rest = match (self.forecast_error, self.price_per_mvarh, self.limits) {
            (None, None, None) => Rest::Nothing,
            (Some(error), None, None) => Rest::Error(error),
            (error, price, limits) => Rest::All(error, price, limits),
        };
        let (supply, band) = (self.supply_voltage_pu, self.interface_voltage_pu);
        Stored::serialize(&(self.price_per_mwh, supply, band, rest), serializer)
    }
}

impl<'de> Deserialize<'de> for Terms {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let (price_per_mwh, supply_voltage_pu, interface_voltage_pu, rest) =
            Stored::deserialize(deserializer)?;
        let (forecast_error, price_per_mvarh, limits) = match rest {
            Rest::Nothing => (None, None, None),
            Rest::Error(error) => (Some(error), None, None),
            Rest::All(error, price, limits) => (error, price, limits),
        };
        Ok(Self {
            price_per_mwh,
            price_per_mvarh,
            supply_voltage_pu,
            interface_voltage_pu,
            forecast_error,
            limits,
        })
    }
}
