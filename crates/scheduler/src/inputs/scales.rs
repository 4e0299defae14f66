//! A forecast's rows are factors on the case's figures. If a new case and a new forecast restate both, the rows
//! that an earlier forecast supplies must be restated too.

use std::collections::BTreeMap;
use std::sync::Arc;

use grid::{Forecast, PERIOD};
use protocol::Client;
use tokio::sync::OnceCell;
use tokio::task::spawn_blocking;

use super::{CASE, Inputs};

/// By [`Forecast::key`].
pub type ByProfile = BTreeMap<String, f64>;

/// The MW of each element that a profile scales, by its bus's number and whether it is a plant.
type Scaled = BTreeMap<(u64, bool), Vec<f64>>;

const NEAREST_PERIODS: usize = 4;
/// A restated figure may have been rounded by this share.
const ROUNDING: f64 = 2e-3;

/// A forecast that has stood, or that came late just above one.
pub struct Earlier {
    pub forecast: Arc<Forecast>,
    /// The version of the inputs in which that came to stand.
    version: Option<u64>,
    /// The MW that its profiles scaled then.
    scaled: OnceCell<BTreeMap<String, Scaled>>,
}

impl Earlier {
    pub fn new(forecast: Arc<Forecast>, version: Option<u64>) -> Arc<Self> {
        Arc::new(Self {
            forecast,
            version,
            scaled: OnceCell::new(),
        })
    }

    /// What its profiles must be multiplied by to go with the `inputs`, which are that `version`.
    pub async fn factors(
        &self,
        client: &Client,
        (inputs, version): (&Inputs, &ledger::Inputs),
    ) -> anyhow::Result<ByProfile> {
        let case = version.files.get(CASE).map_or(0, |it| it.version);
        let Some((then, own)) =
            (self.version.filter(|it| *it < case)).zip(inputs.forecast.as_ref())
        else {
            return Ok(ByProfile::new());
        };
        let read = async || {
            let files = client.fetch_inputs(&client.inputs_at(then).await?).await?;
            let scaled = move || Inputs::of(files).map(|it| it.scaled_mw());
            anyhow::Ok(spawn_blocking(scaled).await?.unwrap_or_default())
        };
        let before = self.scaled.get_or_try_init(read).await?;
        let factors = inputs.scaled_mw().into_iter().filter_map(|(name, now)| {
            let [all, nearest] =
                [usize::MAX, NEAREST_PERIODS].map(|it| growth(&self.forecast, own, &name, it));
            let factor = new_unit(before.get(&name)?, &now, [all?, nearest?])?;
            Some((name, factor))
        });
        Ok(factors.collect())
    }
}

/// How many times larger the figures were, if the profile has grown to match, in `all` its rows and in the `nearest`.
/// Otherwise the figures have really changed, and the profile means what it did.
///
/// The cases can't say which elements have come, gone, been split or been renumbered. So they only offer
/// factors, and the forecasts choose. A restated row is thus always nearer to the new forecast than it was.
fn new_unit(before: &Scaled, now: &Scaled, [all, nearest]: [f64; 2]) -> Option<f64> {
    // A new unit shows in every row, and new weather seldom does in the nearest.
    let nearest = if nearest.is_nan() { all } else { nearest };
    let miss = |growth: f64, factor: f64| (growth / factor).ln().abs();
    let is_followed = |it: &f64| {
        [all, nearest]
            .iter()
            .all(|&by| miss(by, *it) < miss(by, 1.0))
    };
    let followed = shrinkages(before, now).into_iter().filter(is_followed);
    followed.min_by(|a, b| miss(nearest, *a).total_cmp(&miss(nearest, *b)))
}

/// How many times larger the figures may have been.
fn shrinkages(before: &Scaled, now: &Scaled) -> Vec<f64> {
    let [old, new] = [before, now].map(|it| {
        let mut figures = Vec::from_iter(it.values().flatten().copied());
        figures.sort_by(f64::total_cmp);
        figures
    });
    if old == new {
        return Vec::new();
    }
    let sum = |figures: &Vec<f64>| figures.iter().sum::<f64>();
    let in_place = now.iter().filter_map(|(place, now)| {
        let before = before.get(place).filter(|it| it.len() == now.len())?;
        Some(before.iter().zip(now).map(|(old, new)| [*old, *new]))
    });
    let in_place = in_place.flatten();
    let have_all_changed = (in_place.clone()).all(|[old, new]| (old / new - 1.0).abs() > ROUNDING);
    let in_place = in_place.reduce(|a, b| [a[0] + b[0], a[1] + b[1]]);
    let mut pairs = Vec::from_iter(in_place.filter(|_| have_all_changed));
    // The larger share of either case's MW that the other has too, if the figures were so many times larger.
    let explained = |factor: f64| {
        let mw = common_mw(&old, &new, factor);
        (mw * factor / sum(&old)).max(mw / sum(&new))
    };
    let unchanged = explained(1.0);
    // A new unit changes every figure, so elements that have come, gone or changed alone say nothing of it.
    if unchanged <= 0.5 {
        pairs.push([&old, &new].map(sum));
    }
    let ends = [
        [&old, &new].map(|it| it[0]),
        [&old, &new].map(|it| it[it.len() - 1]),
    ];
    let is_whole = |share: f64| share > 1.0 - 2.0 * ROUNDING;
    let is_unit = |[old, new]: &[f64; 2]| is_whole(explained(old / new)) && !is_whole(unchanged);
    pairs.extend(ends.into_iter().filter(is_unit));
    pairs.iter().map(|[old, new]| old / new).collect()
}

/// The sum of the `new` figures that are each an `old` one divided by `factor`. Both are sorted.
fn common_mw(old: &[f64], new: &[f64], factor: f64) -> f64 {
    let mut rest = old.iter().map(|it| it / factor).peekable();
    let common = new.iter().filter(|&&mw| {
        while rest.next_if(|it| *it < mw * (1.0 - ROUNDING)).is_some() {}
        rest.next_if(|it| *it <= mw * (1.0 + ROUNDING)).is_some()
    });
    common.sum()
}

/// How many times larger a profile has become, in the first periods that both have. With none, the nearest two count.
fn growth(old: &Forecast, new: &Forecast, name: &str, most_periods: usize) -> Option<f64> {
    let last = |it: &Forecast| it.start + PERIOD * (it.periods as i32 - 1);
    let (from, to) = (old.start.max(new.start), last(old).min(last(new)));
    let periods = to.duration_since(from).div_duration_f64(PERIOD).max(0.0) as usize + 1;
    let [old, new] = [old, new].map(|it| {
        let series = it
            .series(name, from.min(last(it)), periods.min(most_periods))
            .ok()??;
        Some(series.iter().map(|it| it.abs()).sum::<f64>())
    });
    Some(new? / old?)
}

impl Inputs {
    /// The loads and the plants' ratings that each profile scales.
    fn scaled_mw(&self) -> BTreeMap<String, Scaled> {
        let case = self.grid.case();
        let loads = (case.buses.iter().enumerate())
            .map(|(row, bus)| (self.profile_of(row), (bus.id, false), bus.load.re));
        let plants = self.units.iter().flat_map(|unit| {
            let plan = unit.market.as_ref().map(|it| &it.plan);
            let names = unit.profiles.iter().flatten().chain(plan);
            let plant = &case.generators[unit.named.row];
            names.map(|it| (it.as_str(), (case.buses[plant.bus].id, true), plant.p_max))
        });
        let mut all = BTreeMap::<_, Scaled>::new();
        for (name, place, mw) in loads.chain(plants).filter(|it| it.2 != 0.0) {
            let scaled = all.entry(Forecast::key(name)).or_default();
            scaled.entry(place).or_default().push(mw.abs());
        }
        all
    }
}

#[test]
fn a_unit_is_new_however_the_elements_are_listed_but_only_if_figures_and_forecast_both_say_so() {
    let unit = |before: &[(u64, f64)], now: &[(u64, f64)], growth| {
        let [before, now] = [before, now].map(|elements| {
            let mut scaled = Scaled::new();
            for &(bus, mw) in elements {
                scaled.entry((bus, true)).or_default().push(mw);
            }
            scaled
        });
        new_unit(&before, &now, growth)
    };
    // Restated alone, beside a new element, split, and renumbered.
    let restated: [&[_]; 8] = [
        &[(2, 8.0)],
        &[(2, 8.0), (2, 0.4)],
        &[(2, 8.0), (2, 20.0)],
        &[(2, 8.0), (3, 2.0)],
        &[(2, 4.0), (2, 4.0)],
        &[(2, 5.0), (3, 3.0)],
        &[(7, 8.0)],
        &[(7, 8.0), (2, 0.4)],
    ];
    for now in restated {
        let one = [(2, 2.0)];
        assert_eq!(unit(&one, now, [0.3, 0.26]), Some(0.25), "{now:?}");
        assert_eq!(unit(now, &one, [3.0, 3.9]), Some(4.0), "{now:?}");
        assert_eq!(unit(&one, now, [0.25, 0.95]), None, "{now:?}");
    }
    // No figure has changed, so it is the weather.
    let two = [(2, 2.0), (3, 4.0)];
    let kept: [&[_]; 4] = [
        &[(2, 2.0)],
        &[(7, 4.0)],
        &[(2, 4.0), (3, 2.0)],
        &[(2, 2.0), (3, 4.0), (3, 6.0)],
    ];
    for now in kept {
        for growth in [0.25, 0.5, 1.5, 2.0, 3.0] {
            assert_eq!(unit(&two, now, [growth; 2]), None, "{now:?}");
        }
    }
    // One small element has changed: alone, beside a new farm, and as the others lose a tenth.
    let farms = [(2, 100.0), (3, 100.0), (4, 2.0)];
    let edited: [&[_]; 3] = [
        &[(2, 100.0), (3, 100.0), (4, 1.0)],
        &[(2, 100.0), (3, 100.0), (4, 1.0), (5, 300.0)],
        &[(2, 90.0), (3, 90.0), (4, 1.0)],
    ];
    for now in edited {
        for growth in [0.4, 0.5, 1.5, 2.0, 2.5] {
            for factor in [
                unit(&farms, now, [growth; 2]),
                unit(now, &farms, [growth; 2]),
            ] {
                assert!(factor.is_none_or(|it| it.ln().abs() < 0.12), "{now:?}");
            }
        }
    }
    // One of a bus's three equal farms is derated.
    let [whole, derated] = [100.0, 20.0].map(|mw| [(2, 100.0), (2, 100.0), (2, mw)]);
    assert_eq!(unit(&whole, &derated, [1.5; 2]), None);
    assert_eq!(unit(&derated, &whole, [0.7; 2]), None);
    // A restated figure may happen to be another's old one.
    let renumbered = [(7, 4.0), (8, 8.0)];
    assert_eq!(unit(&two, &renumbered, [0.5; 2]), Some(0.5));
}
