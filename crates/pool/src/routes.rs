//! What a machine asks of its areas, beyond their own API, and of the other machines.

use std::time::Duration;

use bytes::Bytes;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Serialize};

/// A stream has a line at least this often, though it may be empty.
pub const BEAT: Duration = Duration::from_secs(1);
/// After this long without one, its source counts as lost.
pub const SILENCE: Duration = Duration::from_secs(3);

/// Takes names, and gives what the plain ones among them would now be numbered as, or why they can't be.
pub const NUMBER: &str = "/pool/number";
/// Takes a [`Delivery`] all or none, and gives an answer for each file that it doesn't pass over.
pub const DELIVER: &str = "/pool/deliver";
/// Streams [`crate::Outputs`].
pub const OUTPUTS: &str = "/pool/outputs";
/// Makes the machine that the body names the standby.
pub const STANDBY: &str = "/pool/standby";
pub const HAND_OVER: &str = "/pool/hand-over";
/// The same, but only at once, and only while its full summary has yet to come and a coarse one stands.
pub const RELIEVE: &str = "/pool/relieve";
/// Fails until the copy on the machine that the body names has all that this one holds.
pub const PASS_ON: &str = "/pool/pass-on";
pub const RECOVER: &str = "/pool/recover";
/// Carries a gateway's request, or that of a copy which has no link to this one.
pub const GATEWAY: &str = "/pool/gateway";
/// Gives its [`Model`].
pub const MODEL: &str = "/pool/model";

/// Each with its name.
pub type Files = Vec<(String, Bytes)>;

#[derive(Serialize, Deserialize)]
pub struct Delivery {
    pub files: Files,
    /// From [`NUMBER`]. A plain file is taken only if that is still its number.
    pub numbers: Vec<documents::Name>,
    /// Whether they were packed from a folder, which may have other files too.
    pub is_packed: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Model {
    pub files: grid::AreaFiles,
    pub ties: Vec<agent::Tie>,
}

/// A machine's [`crate::Report`], once its version is not the one after the slash.
pub(crate) const REPORT: &str = "/report";
/// Takes a parcel for the area after the slash.
pub(crate) const PARCEL: &str = "/parcel";
/// Takes the keys of the area after the slash, for a standby whose own are refused.
pub(crate) const KEYS: &str = "/keys";
/// Streams the outputs of all its copies.
pub(crate) const EVENTS: &str = "/outputs";
/// Its [`crate::View`].
pub(crate) const VIEW: &str = "/view";
/// Takes [`crate::Orders`].
pub(crate) const ORDERS: &str = "/orders";
/// Measures its [`crate::Speed`], which its reports then have.
pub(crate) const SPEED: &str = "/speed";
/// Has every machine do so, and gives a [`crate::View`] with the outcomes.
pub(crate) const SPEEDS: &str = "/speeds";
pub(crate) const COPIES: &str = "/copies";
pub(crate) const MACHINES: &str = "/machines";

/// Where a machine passes a request on to another.
pub(crate) fn of_machine(machine: &str, route: &str) -> String {
    format!("{MACHINES}/{machine}{route}")
}

/// Where a machine passes a request on to its copy of an area.
pub fn of_copy(area: &str, route: &str) -> String {
    format!(
        "{COPIES}/{}{route}",
        utf8_percent_encode(area, NON_ALPHANUMERIC)
    )
}

/// For [`PARCEL`] and [`KEYS`].
pub(crate) fn of_area(route: &str, area: &str) -> String {
    format!("{route}/{}", utf8_percent_encode(area, NON_ALPHANUMERIC))
}
