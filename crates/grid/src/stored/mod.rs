//! A day's stored form, which a proof keeps so that it never again depends on how files are read.
//!
//! It is a set of named columns, and a column that is missing has its type's default. So it grows by
//! these rules, with no new version:
//!
//! - Never rename a column, or change its type or its meaning.
//! - Give a new field a new column, whose default means what days meant without it.
//! - A new rule for working out a period from these fields needs such a field to switch it on.
//!
//! A program refuses a day with a column that it doesn't know, since that may hold a limit.

mod columns;

use crate::circuit::Travel;
use crate::day::{Load, has_curves};
use crate::response::Responder;
use crate::store::EnergyLimits;
use crate::{
    Branch, Bus, Day, Error, ExchangeLimits, Flexible, ForecastError, Network, OuterLimits,
    PowerFlow, Regulator, Result, Store, Switched, limits,
};
use columns::Columns;
pub use columns::StoredPart;

const NAME: &str = "the evidence's day";
/// Far more than any table has, with the buses and branches that stand in for limits.
const MOST_ROWS: usize = 4 * limits::DEVICES;

/// A day in two parts: its wiring, which many cycles share, and the rest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredDay(pub [Vec<u8>; 2]);

/// A struct with a column for each field.
trait Table: Sized {
    fn put(columns: &mut Columns, table: &str, rows: &[Self]);
    fn take(columns: &mut Columns, table: &str) -> Option<Vec<Self>>;
}

/// It doesn't compile unless every field has a column.
macro_rules! table {
    ($row:ident { $($field:ident: $name:literal),* }) => {
        impl Table for $row {
            fn put(columns: &mut Columns, table: &str, rows: &[Self]) {
                columns.put(table, &[&rows.len()]);
                $(columns.put(&format!("{table}.{}", $name), &Vec::from_iter(rows.iter().map(|it| &it.$field)));)*
            }

            fn take(columns: &mut Columns, table: &str) -> Option<Vec<Self>> {
                let count = columns.take_one(table).filter(|&it| it <= MOST_ROWS)?;
                $(let mut $field = columns.take(&format!("{table}.{}", $name), count)?.into_iter();)*
                (0..count).map(|_| Some(Self { $($field: $field.next()?),* })).collect()
            }
        }
    };
}

table!(Bus {
    name: "name",
    v_min: "v_min",
    v_max: "v_max",
    shunt: "shunt"
});
table!(Branch {
    name: "name",
    from: "from",
    to: "to",
    impedance: "impedance",
    tap: "tap",
    shunts: "shunts",
    limits: "limits"
});
table!(Regulator {
    branch: "branch",
    band: "band",
    idle: "idle",
    core: "core",
    doubt: "doubt"
});
table!(Switched {
    bus: "bus",
    admittance: "admittance",
    swing: "swing"
});
table!(Load {
    bus: "bus",
    power: "power",
    profiles: "profiles",
    may_fall_short: "may_fall_short",
    curve: "q_of_p"
});
table!(Responder {
    bus: "bus",
    place: "place",
    is_flexible: "is_flexible",
    voltages: "voltages",
    rule: "rule",
    feedback: "feedback"
});
table!(Flexible {
    id: "id",
    kind: "kind",
    bus: "bus",
    q_min: "q_min",
    q_max: "q_max",
    stops: "stops",
    s_max: "s_max",
    store: "store",
    power: "power",
    profile: "profile",
    limit_profile: "limit_profile",
    p_min: "p_min",
    p_max: "p_max",
    q_profile: "q_profile",
    keeps_its_limit: "keeps_its_limit",
    curve: "q_of_p",
    whole_range: "whole_range",
    crosses_knees: "crosses_knees"
});
table!(ExchangeLimits {
    ranges: "ranges",
    sources: "sources"
});
table!(Travel {
    name: "name",
    is_shared: "is_shared",
    supply: "supply",
    runs: "runs"
});
table!(ForecastError {
    load: "load",
    solar: "solar"
});
table!(EnergyLimits {
    least: "least",
    least_at_end: "least_at_end",
    most: "most"
});

impl Day {
    pub fn stored(&self) -> StoredDay {
        StoredDay(self.stored_parts().map(|it| it.compressed()))
    }

    pub fn stored_parts(&self) -> [StoredPart; 2] {
        self.columns().map(|it| it.pack())
    }

    fn columns(&self) -> [Columns; 2] {
        // Every field is named, so that a new one can't be forgotten.
        let Self {
            area,
            covers_drift,
            covers_surplus: _,
            start,
            periods: _,
            band,
            exchange,
            network,
            split_busbars,
            travels,
            outer_limits,
            flow: _,
            devices,
            stores,
            forecast_error,
            is_held_firm,
            is_compared,
            has_curves: _,
            loads,
            responders,
            caps,
            profiles,
            wiring: _,
        } = self;
        let Network {
            base_mva,
            buses,
            branches,
            core,
            regulators,
            switched,
        } = &**network;
        let OuterLimits {
            currents,
            exchange: outer_exchange,
        } = &**outer_limits;
        let (mut wiring, mut cycle) = (Columns::default(), Columns::default());
        wiring.put("base_mva", &[base_mva]);
        wiring.put("core", &[core]);
        wiring.put("is_compared", &[is_compared]);
        wiring.put("split_busbars", &[split_busbars]);
        wiring.put("outer_currents", &[currents]);
        Table::put(&mut wiring, "bus", buses);
        Table::put(&mut wiring, "branch", branches);
        Table::put(&mut wiring, "regulator", regulators);
        Table::put(&mut wiring, "switched", switched);
        Table::put(&mut wiring, "travel", travels);
        Table::put(&mut wiring, "exchange", std::slice::from_ref(exchange));
        Table::put(
            &mut wiring,
            "outer_exchange",
            std::slice::from_ref(outer_exchange),
        );
        Table::put(&mut wiring, "load", loads);
        Table::put(&mut wiring, "responder", responders);
        Table::put(&mut wiring, "device", devices);
        wiring.put(
            "store.efficiency",
            &Vec::from_iter(stores.iter().map(|it| &it.efficiency)),
        );

        cycle.put("area", &[area]);
        cycle.put("covers_drift", &[covers_drift]);
        // Only a day that it changes needs a later program.
        cycle.put("covers_surplus", &[&self.has_surplus()]);
        cycle.put("is_held_firm", &[is_held_firm]);
        cycle.put("start", &[start]);
        cycle.put("band", &[band]);
        cycle.put("profiles", &[profiles]);
        cycle.put("caps", &[caps]);
        cycle.put(
            "store.energy",
            &Vec::from_iter(stores.iter().map(|it| &it.energy)),
        );
        cycle.put(
            "store.held",
            &Vec::from_iter(stores.iter().map(|it| &it.held)),
        );
        Table::put(
            &mut cycle,
            "store",
            &Vec::from_iter(stores.iter().map(|it| it.limits)),
        );
        Table::put(&mut cycle, "forecast_error", &[*forecast_error]);
        [wiring, cycle]
    }
}

impl StoredDay {
    /// `None` if `day` differs in more than what its stores hold and may hold, and in wider limits on its
    /// exchange. Otherwise, whether it differs at all. This takes far less than to read the day.
    pub fn differs_in_energy(&self, day: &Day) -> Option<bool> {
        let is_of_energy = |name: &str| {
            matches!(
                name,
                "store.energy" | "store.held" | "store.least" | "store.least_at_end" | "store.most"
            )
        };
        let (mut own, mut others) = (Columns::unpack(&self.0)?, day.columns());
        let limits = ExchangeLimits::take(&mut own, "exchange")?.pop()?;
        ExchangeLimits::take(&mut others[0], "exchange")?;
        let names = own.differences(others);
        (limits.is_within(&day.exchange) && names.iter().all(|it| is_of_energy(it)))
            .then_some(!names.is_empty() || limits != day.exchange)
    }

    pub fn day(&self) -> Result<Day> {
        let damaged = || Error::new(NAME, "", "it is damaged");
        let mut columns = Columns::unpack(&self.0).ok_or_else(damaged)?;
        let day = read(&mut columns).filter(is_physical).ok_or_else(damaged)?;
        match columns.left() {
            Some(name) => Err(Error::new(
                NAME,
                "",
                format!("it has {name:?}, and needs a later version of flexgate"),
            )),
            None => Ok(day),
        }
    }
}

/// `None` if a column is malformed, or names something that isn't there.
fn read(columns: &mut Columns) -> Option<Day> {
    let network = Network {
        base_mva: columns.take_one("base_mva")?,
        buses: Table::take(columns, "bus")?,
        branches: Table::take(columns, "branch")?,
        core: columns.take_one("core")?,
        regulators: Table::take(columns, "regulator")?,
        switched: Table::take(columns, "switched")?,
    };
    let (loads, devices) = (
        Load::take(columns, "load")?,
        Flexible::take(columns, "device")?,
    );
    let responders = Responder::take(columns, "responder")?;
    let split_busbars: Vec<usize> = columns.take_one("split_busbars")?;
    let profiles: Vec<Vec<f64>> = columns.take_one("profiles")?;
    let (buses, width) = (network.buses.len(), profiles.first()?.len());
    let is_wired =
        |bus: usize, profiles: &[usize]| bus < buses && profiles.iter().all(|&it| it < width);
    let is_whole = is_ordered(&network)
        && network.has_sound_regulators()
        && network
            .switched
            .iter()
            .all(|it| it.bus < buses && it.swing >= 0.0)
        && profiles.len() <= limits::PERIODS
        && profiles.iter().all(|it| it.len() == width)
        && split_busbars.iter().all(|&it| it < network.branches.len())
        && loads.iter().all(|it| is_wired(it.bus, &it.profiles))
        && devices.iter().all(|it| {
            is_wired(
                it.bus,
                &[it.profile, it.limit_profile, it.q_profile.unwrap_or(0)],
            )
        });
    let has_ranges = |it: &Flexible| {
        // 0.4.0 could leave the least of a plant with a curve above its most. Each period's range allows for that.
        let is_crossed =
            it.p_min > it.p_max && it.curve.is_some() && !it.kind.is_store() && it.store.is_none();
        let is_cut =
            (it.whole_range).is_none_or(|[least, most]| least <= it.p_min && it.p_max <= most);
        is_cut && it.q_min <= it.q_max && (it.p_min <= it.p_max || is_crossed)
    };
    (is_whole && devices.iter().all(has_ranges)).then_some(())?;
    let exchange = ExchangeLimits::take(columns, "exchange")?.pop()?;
    let day = Day {
        area: columns.take_one("area")?,
        covers_drift: columns.take_one("covers_drift")?,
        covers_surplus: true,
        start: columns.take_one("start")?,
        caps: columns.take_one("caps")?,
        periods: profiles.len(),
        band: columns.take_one("band")?,
        travels: Travel::take(columns, "travel")?.into(),
        outer_limits: OuterLimits {
            currents: columns.take_one("outer_currents")?,
            exchange: ExchangeLimits::take(columns, "outer_exchange")?.pop()?,
        }
        .into(),
        flow: PowerFlow::new(&network).ok()?.into(),
        stores: stores(columns, &devices, &profiles)?,
        forecast_error: ForecastError::take(columns, "forecast_error")?.pop()?,
        is_held_firm: columns.take_one("is_held_firm")?,
        is_compared: columns.take_one("is_compared")?,
        has_curves: has_curves(&loads, &devices),
        wiring: [0; 32],
        responders: responders.into(),
        exchange,
        network: network.into(),
        split_busbars,
        devices: devices.into(),
        loads: loads.into(),
        profiles,
    };
    Some(Day {
        wiring: day.wiring_digest(),
        covers_surplus: columns.take_one("covers_surplus")? || !day.has_surplus(),
        ..day
    })
}

/// Whether it has what every proof assumes, and the readers ensure.
fn is_physical(day: &Day) -> bool {
    let ForecastError { load, solar } = day.forecast_error;
    let of_loads = day.loads.iter().map(|it| &it.curve);
    let mut curves = of_loads
        .chain(day.devices.iter().map(|it| &it.curve))
        .flatten();
    (day.network.base_mva > 0.0 && load >= 0.0 && solar >= 0.0)
        // Only releases that stored no day proved these easier ones.
        && (day.covers_drift && !day.is_held_firm)
        && match day.is_compared {
            true => crate::comparison::is_possible((&day.network, !day.split_busbars.is_empty()), &day.responders),
            false => !day.devices.iter().any(|it| it.crosses_knees),
        }
        && curves.all(|it| it.check().is_ok())
        && day
            .caps
            .iter()
            .flatten()
            .all(|it| day.devices.get(it.0).is_some_and(|it| it.curve.is_some()))
        && day.responders.is_sorted_by_key(|it| it.bus)
        && day.responders.iter().all(|it| it.is_sound(day))
        && day
            .stores
            .iter()
            .all(|it| day.devices[it.device].curve.is_none())
        && day
            .stores
            .iter()
            .all(|it| 0.0 < it.efficiency && it.efficiency <= 1.0)
}

/// Whether its buses and branches are in the order that a [`Network`] promises.
fn is_ordered(
    Network {
        buses,
        branches,
        core,
        ..
    }: &Network,
) -> bool {
    let mut parents = vec![None; buses.len()];
    let mut fits = |it: &Branch| {
        let (low, high) = (it.from.min(it.to), it.from.max(it.to));
        low < high
            && high < buses.len()
            && (high < *core || *parents[high].get_or_insert(low) == low)
    };
    (1..=buses.len()).contains(core)
        && branches.is_sorted_by_key(|it| it.from.max(it.to))
        && branches.iter().all(&mut fits)
        && parents[*core..].iter().all(Option::is_some)
}

fn stores(
    columns: &mut Columns,
    devices: &[Flexible],
    profiles: &[Vec<f64>],
) -> Option<Vec<Store>> {
    let limits = EnergyLimits::take(columns, "store")?;
    let efficiencies = columns.take("store.efficiency", limits.len())?;
    let energies = columns.take("store.energy", limits.len())?;
    let held = columns.take("store.held", limits.len())?;
    let column = |at: usize| Vec::from_iter(profiles.iter().map(|row| row[at]));
    let series = Vec::from_iter((0..profiles[0].len()).map(column));
    let store = |(at, device): (usize, (usize, &Flexible))| {
        let limits = *limits.get(at).filter(|_| device.1.store == Some(at))?;
        Some(Store::new(
            device,
            efficiencies[at],
            [energies[at], held[at]],
            limits,
            &series,
        ))
    };
    let stores = devices.iter().enumerate().filter(|it| it.1.store.is_some());
    stores.enumerate().map(store).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::random_day;

    #[test]
    fn a_day_comes_back_whole() {
        for seed in 0..100 {
            let day = random_day(seed, 5);
            assert_eq!(
                format!("{:?}", day.stored().day().unwrap()),
                format!("{day:?}")
            );
        }
    }

    /// An area's summary is of a day that is cut to its enrolment.
    #[test]
    fn only_wider_limits_on_the_exchange_leave_a_day_as_good_as_stored() {
        let within = |mw: f64| {
            let mut day = random_day(1, 5);
            day.exchange = ExchangeLimits::new([[-mw, mw]; 2], &mw.to_string());
            day
        };
        let stored = within(50.0).stored();
        let found = [50.0, 9999.0, 49.0].map(|it| stored.differs_in_energy(&within(it)));
        assert_eq!(found, [Some(false), Some(true), None]);
    }

    fn changed(change: impl FnOnce(&mut Columns)) -> Result<Day> {
        let mut columns = Columns::unpack(&random_day(1, 2).stored().0).unwrap();
        change(&mut columns);
        StoredDay([columns, Columns::default()].map(|it| it.pack().compressed())).day()
    }

    #[test]
    fn a_new_column_bars_an_older_program_only_where_it_is_used() {
        changed(|it| it.put("device.droop", &[&0.0, &0.0])).unwrap();
        let refusal = changed(|it| it.put("device.droop", &[&0.0, &0.04])).unwrap_err();
        assert!(
            refusal
                .to_string()
                .contains("\"device.droop\", and needs a later version")
        );
    }

    #[test]
    fn a_day_that_no_files_could_mean_is_damaged() {
        let day = random_day(1, 2);
        for (name, count, value) in [
            ("device.q_min", day.devices.len(), 1e9),
            ("device.q_max", day.devices.len(), f64::NAN),
            ("store.efficiency", day.stores.len(), 1.1),
            ("forecast_error.load", 1, -0.1),
            ("base_mva", 1, -1.0),
        ] {
            let refusal = changed(|it| it.put(name, &vec![&value; count])).unwrap_err();
            assert!(refusal.to_string().contains("damaged"), "{name}");
        }
    }

    #[test]
    fn a_stored_day_cannot_claim_an_earlier_releases_easier_terms() {
        let mut drifting = random_day(1, 2);
        drifting.covers_drift = false;
        for day in [drifting, random_day(1, 2).held_firm()] {
            assert!(day.stored().day().is_err());
        }
    }

    #[test]
    fn a_day_that_names_what_it_lacks_is_damaged() {
        let day = random_day(1, 2);
        let (branches, devices) = (day.network.branches.len(), day.devices.len());
        for (name, count) in [
            ("branch.to", branches),
            ("device.bus", devices),
            ("device.profile", devices),
            ("load.bus", day.loads.len()),
            ("core", 1),
            ("bus", 1),
        ] {
            let refusal = changed(|it| it.put(name, &vec![&usize::MAX; count])).unwrap_err();
            assert!(refusal.to_string().contains("damaged"), "{name}");
        }
    }
}
