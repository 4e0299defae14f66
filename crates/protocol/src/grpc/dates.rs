//! Judges certificates' dates by the time that the replicas agree on, so that one wrong clock shuts
//! no one out. Where there is none, the machine's own clock stands in.

use std::fmt;
use std::sync::Arc;

use jiff::Timestamp;
use rustls::pki_types::UnixTime;
use rustls::time_provider::TimeProvider;

use crate::{Caller, Error};

/// The time for TLS handshakes.
pub struct Dates(Box<dyn Fn() -> Option<Timestamp> + Send + Sync>);

impl Dates {
    pub fn by(agreed: impl Fn() -> Option<Timestamp> + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self(Box::new(agreed)))
    }
}

impl TimeProvider for Dates {
    fn current_time(&self) -> Option<UnixTime> {
        let now = self.0().unwrap_or_else(Timestamp::now).as_duration();
        now.try_into().ok().map(UnixTime::since_unix_epoch)
    }
}

impl fmt::Debug for Dates {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Dates").field(&self.0()).finish()
    }
}

/// For each call, since TLS checked the date only when the connection began. A denial is final, so
/// one clock alone only sends the caller to another replica.
pub fn check_expiry(caller: &Caller, agreed: Option<Timestamp>) -> Result<(), Error> {
    match agreed {
        Some(now) if caller.expires < now => {
            Err(Error::Denied("the certificate has expired".into()))
        }
        None if caller.expires < Timestamp::now() => Err(Error::Unavailable(
            "the certificate has expired by this replica's clock, which no other confirms".into(),
        )),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Identity, Role};

    #[test]
    fn one_clock_alone_gives_no_final_denial() {
        let mut caller = Caller::simulated(Identity::new(Role::Area, "a"));
        assert_eq!(check_expiry(&caller, None), Ok(()));
        caller.expires = Timestamp::UNIX_EPOCH;
        assert!(check_expiry(&caller, None).unwrap_err().is_transient());
    }
}
