//! Networks, devices, their readers, and AC power flow.
//!
//! [`AreaFiles::read`] takes an area's folder as bytes, [`Area::parse`] validates them, and
//! [`Area::day`] applies the [`Conditions`] of one cycle. The resulting [`Day`] is all that the
//! numerics see.
//!
//! Files and [`Area`] are in MW, Mvar and MWh. [`Network`] and [`Day`] are per unit on the
//! network's `base_mva`, with energy in per-unit hours. An injection or a device's output is
//! positive into the network. The exchange is positive from the transmission grid into the area.

mod area;
mod band;
mod batch;
pub mod cache;
mod circuit;
mod comparison;
mod curve;
mod day;
mod device;
mod edition;
mod elements;
mod error;
mod exchange;
mod fill;
mod flow;
mod forecast;
mod knees;
pub mod lanes;
mod last_taps;
pub mod limits;
pub mod matpower;
mod misses;
mod network;
mod outer_limits;
mod pandapower;
mod regulator;
mod response;
mod rising;
mod shared;
mod step_losses;
mod store;
mod stored;
mod switched;
pub mod table;
#[cfg(feature = "testing")]
pub mod testing;
mod text;

pub use area::{
    Area, AreaFiles, Conditions, DEVICE_COLUMNS, Doubt, ForecastError, Settings, Survey,
};
pub use band::swing;
pub use batch::BusLoads;
pub use circuit::StatedRegulator;
pub use comparison::{Ladder, Opened};
pub use curve::Curve;
use curve::Law;
pub use day::{Day, Flexible, Period};
pub use device::{Device, Kind, Profile};
use edition::Meaning;
pub use edition::{Basis, Edition, Validity};
pub use elements::{
    Below, Bindings, DeviceIds, Elements, Fitting, Identity, Layout, List, Mention, Origin,
    Reference, Renumbering, Target,
};
pub use error::{Error, Problem, Problems, Result, some_of};
pub use exchange::ExchangeLimits;
pub use fill::least_fill;
pub use flow::{Entry, Factor, PowerFlow};
pub use forecast::Forecast;
pub use network::{Branch, Bus, Excess, Limit, Network, TwoPort};
pub use outer_limits::OuterLimits;
pub use pandapower::Import;
pub use regulator::Regulator;
pub use response::{Ramp, Response, Rule};
pub use shared::Shared;
pub use store::Store;
pub use stored::{StoredDay, StoredPart};
pub use switched::Switched;
pub use text::{decode_lossy, read_file};

/// A voltage, current, admittance or power.
pub type Complex = num_complex::Complex64;

/// The nearest value in single precision.
#[inline]
pub fn narrow(value: Complex) -> num_complex::Complex32 {
    num_complex::Complex32::new(value.re as f32, value.im as f32)
}

/// The same value in double precision.
#[inline]
pub fn widen(value: num_complex::Complex32) -> Complex {
    Complex::new(value.re.into(), value.im.into())
}

/// The length of a period.
pub const PERIOD: jiff::SignedDuration = jiff::SignedDuration::from_mins(15);
/// The length of a period in hours.
pub const PERIOD_HOURS: f64 = 0.25;
