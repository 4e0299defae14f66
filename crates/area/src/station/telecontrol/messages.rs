//! What a gateway and an area say to each other. It is JSON, so that either may gain a field first.

use std::path::Path;

use bytes::Bytes;
use jiff::Timestamp;
use protocol::pair::LOCAL;
use serde::{Deserialize, Serialize};
use summary::Digest;

use crate::Reported;

/// Begins each request, and none of those that an area's other copy sends to the same port.
pub(super) const MARK: &[u8] = b"gateway 1\n";

/// Where the copy with this state folder listens on its own machine. The socket is no file, so it
/// outlasts an emptied folder and is in no backup.
pub fn local_address(state: &Path) -> std::io::Result<String> {
    let name = Digest::of(state.canonicalize()?.as_os_str().as_encoded_bytes());
    Ok(format!("{LOCAL}\0flexgate-{name}"))
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// Is answered with an [`Outlook`], at once unless the picture is still the one `seen`.
    Look { seen: Option<Digest> },
    /// Is answered with a [`Receipt`].
    Take(Readings),
}

impl Request {
    pub fn encode(&self) -> Bytes {
        let json = serde_json::to_vec(self).expect("it is plain data");
        [MARK, &json].concat().into()
    }
}

/// They replace their own rows of a live input, and leave the rest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Readings {
    /// Oldest first.
    Meter(Vec<(Timestamp, [f64; 2])>),
    Charges(Vec<(String, Timestamp, f64)>),
    /// Whether each branch is closed.
    Breakers(Vec<(String, bool)>),
    /// Whether each device is out of service.
    Outages(Vec<(String, bool)>),
    Ties(Vec<TieBreaker>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TieBreaker {
    pub tie: String,
    pub is_closed: bool,
    pub since: Timestamp,
    /// Whether it was seen to move then, and not just seen for the first time.
    pub has_moved: bool,
}

/// Why each reading that names nothing was passed over, or why none was taken.
pub type Receipt = Result<Vec<String>, String>;

#[derive(Debug, Serialize, Deserialize)]
pub struct Outlook {
    /// When the request came, by the area's clock.
    pub asked_at: Timestamp,
    pub digest: Digest,
    /// Left out if it is the one that was seen.
    pub picture: Option<Picture>,
}

/// All that one copy has to tell a control room.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Picture {
    /// `None` unless this copy runs the area, as far as it knows.
    pub incarnation: Option<u64>,
    /// The start of the open cycle, if periods don't pass by the clock.
    pub trial_cycle: Option<Timestamp>,
    /// The first two that have yet to end, in order.
    pub periods: Vec<Period>,
    pub result: Option<Reported>,
    pub has_summary: bool,
    pub has_alarm: bool,
    pub has_trouble: bool,
    pub has_unsafe_band: bool,
    pub shortfall_mw: f32,
}

/// One period's rows of `running.csv` or `now.csv`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Period {
    pub cycle: u64,
    pub start: Timestamp,
    /// A trial's period runs until the next replaces it, whatever the time.
    pub is_trial: bool,
    pub setpoint: Option<[f32; 2]>,
    pub devices: Vec<String>,
    pub outputs: Vec<[f32; 2]>,
    /// The outputs at the band's low and high end, if they differ.
    pub ends: Option<[Vec<[f32; 2]>; 2]>,
}
