//! What a load, a generator or a store is, and what it may do. It is the same whether the element
//! stays in the network file or `import` moves it to `devices.csv`.

use super::json::Row;
use crate::{Complex, Device, Kind, Meaning, Problem, Result};

/// How far rounding may take a plan past a limit, as a share of the plan.
const ROUNDING: f64 = 1e-6;
/// SimBench's column. A battery's own leak is far less than a reading of its charge may be off by.
const LEAK: &str = "self-discharge_percent_per_day";
const MOST_LEAK_PERCENT: f64 = 1.0;
/// How a generator's `type`, or the name of its profile, starts. SimBench's `lv_RES` is the
/// rooftops of a low-voltage grid.
const WIND: &str = "wind wp";
const SOLAR: &str = "pv solar photovolt lv_res";
/// Whole words, since a plant that is wrongly taken as firm gets no room for its error.
const FIRM: &str = "hydro hydropower water bio biomass biogas bm chp gas diesel oil coal lignite \
                    nuclear waste geothermal fuel engine";

/// The least and the most P that an element plans to give, and the same of Q.
pub(super) type Plan = [[f64; 2]; 2];

/// How elements are read.
#[derive(Clone, Copy)]
pub(super) struct Terms {
    pub meaning: Meaning,
    /// Offers every solar plant, wind plant and store. One that states no reactive limits can go
    /// down to this power factor at full power.
    pub power_factor: Option<f64>,
}

/// What turns its table's power into power given.
pub(super) fn sign(row: Row) -> f64 {
    if row.table.name == "sgen" { 1.0 } else { -1.0 }
}

fn names(row: Row) -> [String; 2] {
    ["type", "profile"].map(|column| row.text(column).to_lowercase())
}

fn words(name: &str) -> impl Iterator<Item = &str> {
    name.split(|it: char| !it.is_alphabetic())
}

fn is_fuel(word: &str) -> bool {
    FIRM.split(' ').any(|fuel| fuel == word)
}

/// Beside a fuel only a whole word counts: `Windpark` is wind, and `Windsor_chp` isn't.
fn is_named(row: Row, starts: &str) -> bool {
    let names = names(row);
    let has_fuel = names.iter().flat_map(|it| words(it)).any(is_fuel);
    let counts = |rest: &str| !has_fuel || !rest.starts_with(char::is_alphabetic);
    (starts.split(' ')).any(|start| {
        names
            .iter()
            .any(|it| it.strip_prefix(start).is_some_and(counts))
    })
}

/// Any hint of the weather counts here, since a firm plant gets no room for its error.
fn is_firm(row: Row) -> bool {
    let names_fuel = |name: &String| words(name).next().is_some_and(is_fuel);
    let mut weather = SOLAR.split(' ').chain(WIND.split(' '));
    let names = names(row);
    names.iter().any(names_fuel) && !weather.any(|stem| names.iter().any(|it| it.contains(stem)))
}

/// The least and greatest power given, as far as the columns `min_NAME` and `max_NAME` state them.
fn stated(row: Row, name: &str) -> Result<[Option<f64>; 2]> {
    let (min, max) = (
        row.optional(&format!("min_{name}"))?,
        row.optional(&format!("max_{name}"))?,
    );
    if min.zip(max).is_some_and(|(min, max)| min > max) {
        return row.refuse(format!("min_{name} is above max_{name}"));
    }
    Ok(match sign(row) > 0.0 {
        true => [min, max],
        false => [max, min].map(|it| it.map(|bound| -bound)),
    })
}

/// `nulls` stand in for the bounds that aren't stated.
fn range(stated: [Option<f64>; 2], nulls: [f64; 2]) -> [f64; 2] {
    match stated {
        [Some(least), most] => [least, most.unwrap_or(nulls[1].max(least))],
        [None, Some(most)] => [nulls[0].min(most), most],
        [None, None] => nulls,
    }
}

impl Terms {
    /// The element as a device with no plan yet, and a warning if `plan` passes its limits. A
    /// generator's `nameplate` is what it would give where its profile is 1.
    pub fn device(
        self,
        row: Row,
        node: usize,
        plan: Plan,
        nameplate: f64,
    ) -> Result<(Device, Option<Problem>)> {
        let mut device = Device::fixed(row.id(), node, Complex::ZERO);
        device.is_firm = row.table.name == "storage" || (row.table.name == "sgen" && is_firm(row));
        device.kind = self.kind(row)?;
        if device.kind == Kind::Load {
            return Ok((device, None));
        }
        device.s_max = row.optional("sn_mva")?.unwrap_or(f64::INFINITY);
        if device.s_max < 0.0 {
            return row.bad_cell("sn_mva", "0 or more");
        }
        if device.kind == Kind::Battery {
            self.store(row, plan[0], &mut device)?;
        } else {
            row.forbid("reactive_capability_curve")?;
            [device.p_min, device.p_max] =
                range(stated(row, "p_mw")?, [nameplate.min(0.0), nameplate]);
        }
        let rating = match device.kind {
            Kind::Battery => device.p_max.max(-device.p_min),
            _ => device.p_max.min(nameplate).max(0.0),
        };
        let ([least, most], stated) = (plan[1], stated(row, "q_mvar")?);
        let usual = self.power_factor.map(|it| rating * it.acos().tan());
        if usual.is_none() && stated.contains(&None) && least < most {
            return row.refuse(
                "it is controllable and its q_mvar follows a series, so it needs min_q_mvar and max_q_mvar",
            );
        }
        let nulls = usual.map_or(plan[1], |it| [least.min(-it), most.max(it)]);
        [device.q_min, device.q_max] = range(stated, nulls);

        // A plant that gives less than its least gives just that.
        let least = if device.kind == Kind::Battery {
            device.p_min
        } else {
            f64::NEG_INFINITY
        };
        let ranges = [[least, device.p_max], [device.q_min, device.q_max]];
        let sizes = plan.map(|[least, most]| most.max(-least));
        let passes = |at: usize| {
            (ranges[at][0] - plan[at][0]).max(plan[at][1] - ranges[at][1]) > ROUNDING * sizes[at]
        };
        let is_clipped =
            (0..2).any(passes) || sizes[0].hypot(sizes[1]) * (1.0 - ROUNDING) > device.s_max;
        let warning = row.problem("its plan is outside its own limits, and is clipped to them");
        Ok((device, is_clipped.then_some(warning)))
    }

    fn kind(self, row: Row) -> Result<Kind> {
        if row.table.name == "load" {
            return Ok(Kind::Load);
        }
        let (is_marked, has_ranges) = (row.is_set("controllable")?, self.meaning.device_ranges);
        let is_offered = is_marked || self.power_factor.is_some();
        let is_wind = row.text("type").to_lowercase().contains("wind")
            || row.text("type").eq_ignore_ascii_case("wp")
            || (has_ranges && is_named(row, WIND));
        Ok(match row.table.name {
            _ if !is_offered => Kind::Load,
            "storage" => Kind::Battery,
            _ if is_wind => Kind::Wind,
            _ if is_named(row, SOLAR) => Kind::Solar,
            _ if !is_marked => Kind::Load,
            _ if has_ranges && row.optional("min_p_mw")? > Some(0.0) && is_firm(row) => Kind::Chp,
            _ => Kind::Solar,
        })
    }

    fn store(self, row: Row, [least, most]: [f64; 2], device: &mut Device) -> Result<()> {
        let (mut stated, has_ranges) = (stated(row, "p_mw")?, self.meaning.device_ranges);
        // SimBench's stores have a bound that would never let them charge, though their profiles do.
        if !row.is_set("controllable")? && !row.text("profile").is_empty() {
            stated[0] = stated[0].filter(|&it| it != 0.0);
        }
        let nulls = match row.optional("sn_mva")? {
            Some(rating) => [-rating, rating],
            None if has_ranges => [least.min(0.0), most.max(0.0)],
            None => [least, most],
        };
        [device.p_min, device.p_max] = range(stated, nulls);
        if has_ranges && !(device.p_min..=device.p_max).contains(&0.0) {
            return row.refuse(
                "a store must be able to stand idle, but min_p_mw and max_p_mw leave out 0",
            );
        }
        (device.energy_min, device.energy_max) = (
            row.optional("min_e_mwh")?.unwrap_or(0.0),
            row.number("max_e_mwh")?,
        );
        if device.energy_min > device.energy_max || device.energy_max < 0.0 {
            return row.bad_cell("max_e_mwh", "at least 0 and min_e_mwh");
        }
        let percent = row.number("soc_percent")?;
        if !(0.0..=100.0).contains(&percent) {
            return row.bad_cell("soc_percent", "within 0 and 100");
        }
        device.energy = percent / 100.0 * device.energy_max;
        if self.meaning.indirect_limits && row.optional(LEAK)? > Some(MOST_LEAK_PERCENT) {
            return row.bad_cell(LEAK, "at most 1: a store that leaks isn't modelled");
        }
        if has_ranges && let Some(figure) = row.optional("efficiency_percent")? {
            // SimBench's column holds a share, whatever its name says.
            device.efficiency = if figure > 1.0 { figure / 100.0 } else { figure };
            if !(0.01..=1.0).contains(&device.efficiency) {
                return row.bad_cell("efficiency_percent", "within 1 and 100");
            }
        }
        Ok(())
    }
}
