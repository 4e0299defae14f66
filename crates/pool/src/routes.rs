//! What a machine asks of its areas, beyond their own API, and of the other machines.

use std::time::Duration;

use bytes::Bytes;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::{Deserialize, Serialize};

/// A stream has a line at least this often, though it may be empty.
pub const BEAT: Duration = Duration::from_secs(1);
/// After this long without one, its source counts as lost.
pub const SILENCE: Duration = Duration::from_secs(3);

/// Takes [`Files`] all or none, and gives an answer for each.
pub const DELIVER: &str = "/pool/deliver";
/// Streams [`crate::Outputs`].
pub const OUTPUTS: &str = "/pool/outputs";
/// Makes the machine that the body names the standby.
pub const STANDBY: &str = "/pool/standby";
pub const HAND_OVER: &str = "/pool/hand-over";
pub const RECOVER: &str = "/pool/recover";
/// Carries a gateway's request.
pub const GATEWAY: &str = "/pool/gateway";
/// Gives its [`Model`].
pub const MODEL: &str = "/pool/model";

/// Each with its name.
pub type Files = Vec<(String, Bytes)>;

#[derive(Serialize, Deserialize)]
pub struct Model {
    pub files: grid::AreaFiles,
    pub ties: Vec<agent::Tie>,
}

/// A machine's [`crate::Report`], once its version is not the one after the slash.
pub(crate) const REPORT: &str = "/report";
/// Takes a parcel for the area after the slash.
pub(crate) const PARCEL: &str = "/parcel";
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

/// Where a machine passes a request on to its copy of an area.
pub fn of_copy(area: &str, route: &str) -> String {
    format!(
        "{COPIES}/{}{route}",
        utf8_percent_encode(area, NON_ALPHANUMERIC)
    )
}

pub(crate) fn of_parcel(area: &str) -> String {
    format!("{PARCEL}/{}", utf8_percent_encode(area, NON_ALPHANUMERIC))
}
