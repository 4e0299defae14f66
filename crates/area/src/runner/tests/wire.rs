//! What the tests of two copies share.

use bytes::Bytes;
use futures::future::BoxFuture;

use super::*;

/// It leads to the station in it. With none, the link is down.
pub struct Wire {
    end: Mutex<Option<Arc<StationRunner>>>,
    /// How long a request is under way.
    delay: Duration,
}

impl Wire {
    /// For its next start.
    pub fn from(rig: &mut Rig, delay: Duration) -> Arc<Self> {
        let end = Mutex::default();
        let wire = Arc::new(Self { end, delay });
        rig.machine.other = Some(Remote {
            link: wire.clone(),
            address: "b".into(),
        });
        wire
    }

    pub fn lead_to(&self, rig: Option<&Rig>) {
        *lock(&self.end) = rig.map(|it| it.station.clone());
    }
}

impl protocol::Transport for Wire {
    fn call<'a>(
        &'a self,
        _: &'a str,
        _: &'static str,
        request: Bytes,
    ) -> BoxFuture<'a, Result<Bytes, protocol::Error>> {
        let Some(station) = lock(&self.end).clone() else {
            return Box::pin(std::future::pending());
        };
        Box::pin(async move {
            tokio::time::sleep(self.delay).await;
            Ok(station.answer(request).await)
        })
    }
}

pub fn copy_journal(from: &Rig, to: &Rig) {
    // Files are stamped by a coarser clock.
    std::thread::sleep(Duration::from_millis(20));
    let [from, to] = [from, to].map(|it| &it.station.config.state);
    fs::copy(from.join("journal"), to.join("copy")).unwrap();
    fs::rename(to.join("copy"), to.join("journal")).unwrap();
}
