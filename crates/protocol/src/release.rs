//! Which release of this program makes a call.

use http::HeaderMap;
use http::header::USER_AGENT;

use crate::Expected;

/// This program's.
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");
const LONGEST: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Release {
    /// It names neither a library nor a cluster. So do 0.5.0's calls that are for any cluster.
    Before0_5,
    /// It names a cluster, but no library.
    V0_5,
    /// Every release since names itself.
    Stated(String),
    /// A client of somebody's own.
    Other,
}

impl Release {
    /// The request metadata that carries it.
    pub const HEADER: &str = "flexgate-release";

    pub fn of(headers: &HeaderMap) -> Self {
        let is_plain =
            |it: &&str| it.len() <= LONGEST && it.bytes().all(|it| it.is_ascii_graphic());
        match headers.get(Self::HEADER) {
            Some(stated) => (stated.to_str().ok().filter(is_plain))
                .map_or(Self::Other, |it| Self::Stated(it.into())),
            None if headers.contains_key(USER_AGENT) => Self::Other,
            None if headers.contains_key(Expected::HEADER) => Self::V0_5,
            None => Self::Before0_5,
        }
    }
}

impl std::fmt::Display for Release {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(match self {
            Self::Before0_5 => "0.4.0 or earlier",
            Self::V0_5 => "0.5.0",
            Self::Stated(release) => release,
            Self::Other => "another client",
        })
    }
}

#[test]
fn a_release_that_does_not_name_itself_is_known_by_what_it_leaves_out() {
    let of = |sent: &[(&'static str, &str)]| {
        let headers = sent
            .iter()
            .map(|it| (it.0.parse().unwrap(), it.1.parse().unwrap()));
        Release::of(&HeaderMap::from_iter(headers)).to_string()
    };
    let (cluster, agent) = ((Expected::HEADER, "live"), ("user-agent", "grpc-python"));
    assert_eq!(of(&[]), "0.4.0 or earlier");
    assert_eq!(of(&[cluster]), "0.5.0");
    assert_eq!(of(&[agent]), "another client");
    assert_eq!(of(&[cluster, agent]), "another client");
    assert_eq!(of(&[(Release::HEADER, "0.7.1")]), "0.7.1");
    assert_eq!(of(&[(Release::HEADER, "two\twords")]), "another client");
}
