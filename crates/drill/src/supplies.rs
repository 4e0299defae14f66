//! The evidence on whether the grid could supply an area whose summary a scheduler dropped.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use grid::table::Table;
use promises::Supply;
use protocol::Client;
use summary::{FallbackReason, Schedule};

use crate::fleet::read_output;

/// By area. Only a scheduler may read the voltages.
pub async fn of_dropped(
    as_scheduler: impl Fn() -> Result<Client>,
    schedule: &Schedule,
    inputs: Option<u64>,
) -> Result<BTreeMap<String, Supply>> {
    let parts = schedule.parts().iter();
    let dropped = parts.filter(|it| it.basis.reason() == Some(FallbackReason::Unusable));
    let dropped = Vec::from_iter(dropped.map(|it| it.area.as_str()));
    let Some(inputs) = inputs.filter(|_| !dropped.is_empty()) else {
        return Ok(BTreeMap::new());
    };
    let client = as_scheduler()?;
    let schedule = &client.schedule(schedule.header().cycle).await?;
    if schedule.grid().is_none() {
        return Ok(BTreeMap::new());
    }
    let (header, outputs) = (schedule.header(), tempfile::tempdir()?);
    scheduler::write_outputs(outputs.path(), schedule)?;
    let columns = ["time", "bus", "voltage_pu"];
    let voltages = read_output(&outputs.path().join("buses.csv"), &columns, |row| {
        Ok((
            (row.time("time")?, row.whole_number("bus")?),
            row.number("voltage_pu")?,
        ))
    });
    let voltages = BTreeMap::from_iter(voltages?.into_iter().flatten());
    let frozen = client.frozen(header.cycle).await?;
    let files = client
        .fetch_inputs(&client.inputs_at(inputs).await?)
        .await?;
    let name = "interfaces.csv";
    let listed = Table::parse(name, files.get(name).context(name)?, &["area", "bus"])?;
    let supplies = listed.rows().filter_map(|row| {
        let area = Some(row.text("area")).filter(|it| dropped.contains(it))?;
        let supply = Supply {
            voltage_pu: *voltages.get(&(header.start, row.whole_number("bus").ok()?))?,
            proved_for_pu: frozen.areas.get(area)?.terms.supply_voltage_pu?,
        };
        Some((area.to_owned(), supply))
    });
    Ok(supplies.collect())
}
