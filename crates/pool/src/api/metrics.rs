//! One port for a machine's metrics: what it sees of the pool, and its areas' own, labelled by area.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Result;
use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use futures::future::join_all;
use tokio::time::timeout;

use super::Shared;
use crate::machine::Machine;
use crate::routes::SILENCE;
use crate::{Duty, http};

pub async fn start_metrics(machine: &Arc<Machine>, address: SocketAddr) -> Result<()> {
    let routes = Router::new()
        .route("/metrics", get(metrics))
        .route("/health", get(health))
        .with_state(machine.clone());
    protocol::metrics::serve_routes(address, routes)
        .await
        .map(drop)
}

/// Only the machine's own trouble counts, so that a proxy can go by it.
async fn health(State(machine): Shared) -> (StatusCode, String) {
    let view = machine.view();
    let others = Vec::from_iter(view.machines.keys().filter(|it| **it != view.own));
    let is_cut_off = others.len() > 1 && !others.iter().any(|it| view.is_up(it));
    let cut = is_cut_off.then(|| "it reaches no other machine".into());
    match machine.report.borrow().trouble.clone().or(cut) {
        Some(cause) => (StatusCode::SERVICE_UNAVAILABLE, cause + "\n"),
        None => (StatusCode::OK, "ok\n".into()),
    }
}

/// By name, each family's comments and its samples. The format wants each in one piece.
#[derive(Default)]
struct Families(BTreeMap<String, (String, String)>);

fn label(name: &str, value: &str) -> String {
    format!("{name}={}", serde_json::json!(value))
}

impl Families {
    fn gauge(&mut self, (name, help): (&str, &str), labels: &str, value: impl Into<u64>) {
        let name = format!("flexgate_pool_{name}");
        let comments = || {
            (
                format!("# HELP {name} {help}.\n# TYPE {name} gauge\n"),
                String::new(),
            )
        };
        let family = self.0.entry(name.clone()).or_insert_with(comments);
        _ = writeln!(family.1, "{name}{{{labels}}} {}", value.into());
    }

    /// Takes an area's own page, in which each family begins with its help.
    fn add_page(&mut self, labels: &str, page: &str) {
        for block in page.split("# HELP ").skip(1) {
            let name = block.split(' ').next().unwrap_or_default();
            let (comments, samples) = self.0.entry(name.into()).or_default();
            let (is_first, mut lines) = (comments.is_empty(), block.lines());
            let help = lines.next().filter(|_| is_first);
            help.inspect(|it| _ = writeln!(comments, "# HELP {it}"));
            for line in lines.filter(|it| *it != "# EOF") {
                _ = match (line.split_once('{'), line.split_once(' ')) {
                    _ if line.starts_with('#') && is_first => writeln!(comments, "{line}"),
                    _ if line.starts_with('#') => Ok(()),
                    (Some((name, rest)), _) => writeln!(samples, "{name}{{{labels},{rest}"),
                    (_, Some((name, value))) => writeln!(samples, "{name}{{{labels}}} {value}"),
                    _ => Ok(()),
                };
            }
        }
    }

    fn text(self) -> String {
        String::from_iter(self.0.into_values().flat_map(|it| [it.0, it.1])) + "# EOF\n"
    }
}

const MACHINE_UP: (&str, &str) = ("machine_up", "Whether this machine hears that one");
const DRAINED: (&str, &str) = ("machine_drained", "Whether that machine is drained");
const TROUBLE: (&str, &str) = (
    "trouble",
    "Whether this machine's settings or disk need help",
);
const AREA_RUNS: (&str, &str) = (
    "area_runs",
    "Whether any machine runs an area that has a copy here and is not stopped",
);
const COPY_UP: (&str, &str) = ("copy_up", "Whether this machine's copy answers");
const HEALTHY: (&str, &str) = (
    "area_healthy",
    "Whether an area that runs here needs no help, its standby apart",
);
const SUMMARY: (&str, &str) = (
    "area_has_summary",
    "Whether it has a summary for its present input",
);
const STANDBY: (&str, &str) = (
    "area_has_standby",
    "Whether it keeps a standby on that machine up to date",
);

async fn metrics(State(own): Shared) -> impl IntoResponse {
    let (view, report, mut all) = (own.view(), own.report.borrow().clone(), Families::default());
    for name in view.machines.keys() {
        let labels = label("machine", name);
        all.gauge(MACHINE_UP, &labels, view.is_up(name));
        all.gauge(DRAINED, &labels, view.orders.of_machine(name) != Duty::Work);
    }
    all.gauge(
        TROUBLE,
        &label("machine", &own.name),
        report.trouble.is_some(),
    );
    let scrape = async |area: &String| {
        let page = async { http::read(own.send(area, http::get("/metrics")).await?).await };
        timeout(SILENCE, page).await.ok()?.ok()
    };
    let areas = Vec::from_iter(report.copies.keys().filter(|it| view.orders.lets_run(it)));
    for (area, page) in areas
        .iter()
        .zip(join_all(areas.iter().copied().map(scrape)).await)
    {
        let (labels, running) = (label("area", area), view.running(area));
        all.gauge(COPY_UP, &labels, page.is_some());
        all.gauge(AREA_RUNS, &labels, running.is_some());
        all.add_page(&labels, &String::from_utf8_lossy(&page.unwrap_or_default()));
        if let Some((_, standing)) = running.filter(|it| it.0 == own.name) {
            all.gauge(HEALTHY, &labels, standing.trouble.is_none());
            all.gauge(SUMMARY, &labels, standing.has_summary);
            if let Some(homes) = &standing.homes {
                let standby = label("machine", homes.standby.as_deref().unwrap_or_default());
                all.gauge(
                    STANDBY,
                    &format!("{labels},{standby}"),
                    view.has_standby(area),
                );
            }
        }
    }
    (
        [(header::CONTENT_TYPE, protocol::metrics::OPEN_METRICS)],
        all.text(),
    )
}

#[test]
fn the_pages_of_two_areas_become_one() {
    let page = "# HELP a One.\n# TYPE a gauge\na 1\n# HELP b Two.\n# TYPE b counter\nb_total{c=\"d e\"} 2\n# EOF\n";
    let mut all = Families::default();
    ["x", "y"]
        .iter()
        .for_each(|it| all.add_page(&label("area", it), page));
    assert_eq!(
        all.text(),
        "# HELP a One.\n# TYPE a gauge\na{area=\"x\"} 1\na{area=\"y\"} 1\n# HELP b Two.\n# TYPE b counter\n\
         b_total{area=\"x\",c=\"d e\"} 2\nb_total{area=\"y\",c=\"d e\"} 2\n# EOF\n"
    );
}
