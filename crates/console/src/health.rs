//! The console's metric and its health check.

use std::net::SocketAddr;
use std::time::Duration;

use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use protocol::Client;

const LOOK_EVERY: Duration = Duration::from_secs(5);

pub async fn serve(client: Client, address: SocketAddr) -> anyhow::Result<()> {
    let (mut registry, gauge) = (
        Registry::with_prefix("flexgate_console"),
        Gauge::<i64>::default(),
    );
    registry.register(
        "in_touch",
        "1 while a serving replica answers",
        gauge.clone(),
    );
    let in_touch = gauge.clone();
    let health = move || match in_touch.get() {
        0 => Err("no serving replica answers".into()),
        _ => Ok(()),
    };
    protocol::metrics::serve(address, registry, health).await?;
    tokio::spawn(async move {
        loop {
            gauge.set(client.survey(crate::PATIENCE).await.best().is_some().into());
            tokio::time::sleep(LOOK_EVERY).await;
        }
    });
    Ok(())
}
