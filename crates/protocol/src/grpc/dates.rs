//! Judges certificates' dates by the time that the replicas agree on, so that one wrong clock shuts
//! no one out. Where there is none, the machine's own clock stands in.

use std::fmt;
use std::sync::Arc;

use jiff::Timestamp;
use rustls::pki_types::UnixTime;
use rustls::time_provider::TimeProvider;

use crate::{Caller, Credentials, Error};

type Agreed = Box<dyn Fn() -> Option<Timestamp> + Send + Sync>;

/// The time for TLS handshakes.
pub struct Dates {
    agreed: Agreed,
    /// When this process's own certificate was issued. A clock that is earlier is surely wrong.
    floor: Timestamp,
}

impl Dates {
    /// By the machine's clock alone.
    pub fn of(own: &Credentials) -> anyhow::Result<Self> {
        Ok(Self {
            agreed: Box::new(|| None),
            floor: own.holder()?.issued,
        })
    }

    pub fn by(&self, agreed: impl Fn() -> Option<Timestamp> + Send + Sync + 'static) -> Arc<Self> {
        let (agreed, floor) = (Box::new(agreed), self.floor);
        Arc::new(Self { agreed, floor })
    }
}

impl TimeProvider for Dates {
    fn current_time(&self) -> Option<UnixTime> {
        let now = (self.agreed)().unwrap_or_else(Timestamp::now);
        let now = now.max(self.floor).as_duration();
        now.try_into().ok().map(UnixTime::since_unix_epoch)
    }
}

impl fmt::Debug for Dates {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Dates").field(&(self.agreed)()).finish()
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
