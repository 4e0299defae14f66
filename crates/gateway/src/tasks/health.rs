//! The gateway's metrics and its health check.

use std::net::SocketAddr;
use std::time::Instant;

use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::hub::Shared;

const GAUGES: [(&str, &str); 3] = [
    ("masters", "Connections that have started data transfer"),
    ("areas_offline", "Areas with no active copy in reach"),
    (
        "areas_with_bad_input",
        "Areas with an input that is not believed, or was refused",
    ),
];

pub async fn serve(hub: Shared, address: SocketAddr) -> anyhow::Result<()> {
    let mut registry = Registry::with_prefix("flexgate_gateway");
    let gauges = GAUGES.map(|(name, help)| {
        let gauge = Gauge::<i64>::default();
        registry.register(name, help, gauge.clone());
        gauge
    });
    let health = move || {
        let mut hub = hub.lock();
        let masters = hub.image(Instant::now()).master_count();
        let offline = hub.areas.iter().filter(|it| !it.is_online());
        let offline = Vec::from_iter(offline.map(|it| format!("{} is offline", it.id)));
        let complaints = (hub.areas.iter())
            .filter_map(|it| Some(format!("{}: {}", it.id, it.complaint.as_ref()?)));
        let complaints = Vec::from_iter(complaints);
        for (gauge, count) in gauges
            .iter()
            .zip([masters, offline.len(), complaints.len()])
        {
            gauge.set(count as i64);
        }
        let unheard = (masters == 0).then(|| "no master is connected".into());
        let mut causes = offline.into_iter().chain(complaints).chain(unheard);
        causes.next().map_or(Ok(()), Err)
    };
    protocol::metrics::serve(address, registry, health)
        .await
        .map(drop)
}
