//! The accepted documents as plain files, for people and for the offline commands.

use std::collections::BTreeMap;

use documents::{File, Files, Holdings, Id};
use grid::AreaFiles;
use grid::table::Cell;

use super::{
    CHARGE, FORECAST, First, Horizon, Judge, METER, Review, TIE_SWITCHES, charge, forecasts, table,
    ties,
};
use crate::clock::Now;

/// One file of each name that has what stands. The meter's is the document with the latest reading, and
/// the forecast lacks the periods that its highest revision has dropped.
pub fn files_in_force(holdings: &Holdings) -> Result<Files, String> {
    let accepted = |file| holdings.of(file).filter(|it| holdings.is_accepted(&it.id));
    let settings = accepted(AreaFiles::SETTINGS).next_back();
    let settings = settings.ok_or(format!("{}: it is missing", AreaFiles::SETTINGS))?;
    let area = grid::Settings::parse(&settings.bytes)
        .map_err(|it| it.to_string())?
        .id;
    let states = Judge::new(&area, &[]).hear(Review {
        holdings,
        first: &First::default(),
        unkept: &[],
        strays: &BTreeMap::new(),
        horizon: &Horizon::default(),
        now: Now::of_this_machine(),
        is_complete: true,
        may_judge: false,
        is_metered: &|_, _| false,
    });
    let state = states.last().expect("a first review gives one");
    if let Some(Id { name, .. }) = holdings.lost().next() {
        return Err(format!("{name}: its copy in `kept` is damaged or gone"));
    }
    state.value.clone()?;
    if let Some(cause) = state.refused.values().next() {
        return Err(cause.clone());
    }
    let mut files = state.files.clone();
    let longer = forecasts::lengthened(&state.forecasts, &files[FORECAST]);
    files.extend(longer.map(|it| (FORECAST.into(), it)));
    let meter = accepted(METER).rfind(|it| it.id.name.revision == state.meter.0);
    files.extend(meter.map(|it| (METER.into(), it.to_file())));

    let stores = state.charges.stores.iter().filter_map(|store| {
        let (time, mwh) = state.charges.latest(&store.id)?;
        Some([Cell::Time(time), Cell::Text(&store.id), Cell::Number(mwh)])
    });
    let switches = accepted(TIE_SWITCHES).flat_map(|it| ties::parse(&it.bytes, |_| true));
    let switches = BTreeMap::from_iter(switches.flatten().map(|it| (it.tie.clone(), it)));
    for (file, bytes) in [
        (CHARGE, table(&charge::COLUMNS, stores)),
        (TIE_SWITCHES, ties::write(switches.values())),
    ] {
        let came = accepted(file).map(|it| it.arrived).max();
        files.extend(came.map(|it| (file.into(), File::new(bytes.into(), it))));
    }
    Ok(files)
}
