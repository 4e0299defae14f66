//! What a gateway and an area say to each other. It is JSON, so that either may gain a field first.

use std::fmt;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use jiff::Timestamp;
use protocol::pair::LOCAL;
use serde::{Deserialize, Serialize};
use summary::Digest;

use crate::Reported;

/// Begins each request, and none of those that an area's other copy sends to the same port.
pub const MARK: &[u8] = b"gateway 1\n";

/// Where the copy with this state folder listens on its own machine. The socket is no file, so it
/// outlasts an emptied folder and is in no backup.
pub fn local_address(state: &Path) -> std::io::Result<String> {
    let name = Digest::of(state.canonicalize()?.as_os_str().as_encoded_bytes());
    Ok(format!("{LOCAL}\0flexgate-{name}"))
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// Is answered with an [`Outlook`], at once unless the picture is still the one `seen`.
    Look {
        seen: Option<Digest>,
        masters: Option<Masters>,
    },
    /// Is answered with a [`Receipt`].
    Take(Readings),
}

/// A gateway's link to its control room.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Masters {
    pub gateway: String,
    /// Its machine and its points file. That outlasts a new state folder, as its name doesn't.
    #[serde(rename = "layout")]
    pub points_file: String,
    /// Whether it uses any of this area's setpoints or outputs.
    pub has_outputs: bool,
    /// Whether a master gets them: one is connected, and the gateway withholds none.
    pub is_linked: bool,
    /// A cut shows only when a timer runs out, so it counts from the last frame, if any has come.
    pub silent_for: Option<Duration>,
}

impl Request {
    pub fn encode(&self) -> Bytes {
        let json = serde_json::to_vec(self).expect("it is plain data");
        [MARK, &json].concat().into()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Readings {
    /// Oldest first.
    Meter(Vec<(Timestamp, [f64; 2])>),
    Charges(Vec<(String, Timestamp, f64)>),
    Switchgear(Switchgear),
}

/// Every breaker, outage and tie that one gateway has a point for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Switchgear {
    /// Tells it from the area's other gateways, and outlasts a restart.
    pub gateway: String,
    /// Its earlier names, where it can tell that it has moved and is no copy.
    #[serde(default)]
    pub former: Vec<String>,
    pub points: Vec<PointReading>,
    /// Those that its points file has, but not as used.
    pub dropped: Vec<PointId>,
    /// The stores whose charge it reads.
    pub stores: Vec<String>,
    /// Its charge points, and one of the output points of each device.
    #[serde(default)]
    pub devices: Vec<DevicePoint>,
}

/// This is also stored in the area's journal.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DevicePoint {
    pub id: String,
    pub is_input: bool,
    /// Its station's and its own.
    pub address: (u16, u32),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PointReading {
    pub id: PointId,
    /// The last good state that the gateway has had, and whether its source still stands by it.
    pub last: Option<PointState>,
    pub is_believed: bool,
    /// Whether that is from its disk, which may be behind what it has told before.
    #[serde(default)]
    pub is_recalled: bool,
    /// Whether the gateway has had the other state before it. Otherwise its `since` is only a first look.
    #[serde(default)]
    pub has_moved: bool,
}

/// This and the next two are also stored in the area's journal, where no field can be added.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PointId {
    pub kind: PointKind,
    pub name: String,
    /// Its station's and its own.
    pub address: (u16, u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PointKind {
    /// On while it is closed.
    Breaker,
    /// On while the device is out of service.
    Outage,
    /// On while this area feeds it.
    Tie,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PointState {
    pub is_on: bool,
    /// When it moved, or else was first seen.
    pub since: Timestamp,
    /// When its source last sent it, by the area's clock. A time tag may lag, so it can't order two gateways' news.
    pub confirmed: Timestamp,
}

impl fmt::Display for PointKind {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::Breaker => "breaker",
            Self::Outage => "outage",
            Self::Tie => "tie",
        })
    }
}

impl fmt::Display for PointId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (kind, (station, address)) = (self.kind, self.address);
        write!(
            out,
            "the {kind} point at station {station}, address {address}"
        )
    }
}

/// Why each reading that names nothing was passed over, or why none was taken.
pub type Receipt = Result<Vec<String>, String>;

/// The refusal that says nothing against the readings, which the active copy may well take.
pub const NOT_ACTIVE: &str = "this copy doesn't run the area";

#[derive(Debug, Serialize, Deserialize)]
pub struct Outlook {
    /// When the request came, by the area's clock.
    pub asked_at: Timestamp,
    /// `None` unless the registry has made this process the active copy.
    #[serde(default)]
    pub mandate: Option<Mandate<Duration>>,
    pub digest: Digest,
    /// Left out if it is the one that was seen.
    pub picture: Option<Picture>,
}

/// When the registry is known to have had a process as the active copy. An area sends how long ago that was.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Mandate<T> {
    /// When its claim's answer came, which may have been held up.
    pub claimed: T,
    /// When it last put a question that showed it still to be active.
    pub confirmed: Option<T>,
}

impl<T> Mandate<T> {
    pub fn map<U>(self, change: impl Fn(T) -> U) -> Mandate<U> {
        Mandate {
            claimed: change(self.claimed),
            confirmed: self.confirmed.map(change),
        }
    }
}

/// All that one copy has to tell a control room.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Picture {
    /// `None` unless this copy runs the area, as far as it knows.
    pub incarnation: Option<u64>,
    /// Whether its files have yet to follow its role: it has been displaced and they still stand, or it has
    /// taken over and they don't name it yet.
    #[serde(default)]
    pub is_changing_hands: bool,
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
