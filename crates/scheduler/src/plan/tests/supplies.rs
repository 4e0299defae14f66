//! A generated fleet whose supply ranges are its areas' own narrow bands.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use synthetic::transmission::{Demand, generate};

use super::*;

const AREAS: usize = 380;
const BANDS: [[f64; 2]; 6] = [
    [1.02, 1.03],
    [1.025, 1.025],
    [1.03, 1.04],
    [1.015, 1.03],
    [1.0, 1.0],
    [0.99, 1.05],
];

fn fleet(seed: u64, periods: usize) -> (Arc<Inputs>, Frozen, Sets) {
    let ((_, mut frozen, _), rng) = (congested_by(0.0), &mut ChaCha8Rng::seed_from_u64(seed));
    let (start, like) = (frozen.cycle.start, frozen.areas.remove("a").unwrap());
    let demands = Vec::from_iter((0..AREAS).map(|at| Demand {
        area: format!("a{at:03}"),
        peak_mva: rng.random_range(10.0..40.0),
    }));
    let times = Vec::from_iter((0..periods).map(|it| start + grid::PERIOD * it as i32));
    let files = generate(&demands, &times, seed);
    let files = [
        ("transmission.m", files.case),
        ("profiles.csv", files.profiles),
        ("interfaces.csv", files.interfaces),
    ];
    let inputs = Inputs::of(files.map(|it| (it.0.into(), it.1.into())).into()).unwrap();
    let summaries = Vec::from_iter((0..).zip(&demands).map(|(at, it)| {
        synthetic::summaries::stand_in(&it.area, it.peak_mva, start, periods, seed + at)
    }));
    let mut sets = Sets::new();
    for (summary, set) in summaries.iter().zip(AreaSet::prepare(&summaries)) {
        let (mut area, digest) = (like.clone(), Digest::of(summary.area.as_bytes()));
        area.basis = Basis::Summary {
            version: 1,
            digest,
            quality: Quality::Full,
        };
        area.fallback = summary.periods[0].plan;
        area.terms.supply_voltage_pu = Some(BANDS[rng.random_range(0..BANDS.len())]);
        frozen.areas.insert(summary.area.clone(), area);
        sets.insert(digest, Ok(Arc::new(set.unwrap())));
    }
    frozen.cycle.periods = periods as u32;
    (inputs.into(), frozen, sets)
}

#[test]
fn no_area_that_is_dropped_for_its_supply_could_be_taken_back() {
    let (inputs, frozen, sets) = fleet(0, 2);
    let plan = first_plan(&inputs, &frozen, &sets, Haste::None).unwrap();
    assert!(
        plan.outcome.periods[0].violations.is_none(),
        "{}",
        plan.outcome
    );
    let firsts = AreaSet::first_periods(plan.sets.iter().flatten().map(|it| &**it));
    let outlooks = inputs.outlooks(frozen.cycle.start, 1).unwrap();
    let is_lawful_with = |back: Option<usize>| {
        let each = plan
            .parts
            .iter()
            .zip(&frozen.areas)
            .zip(&firsts)
            .enumerate();
        let areas = Vec::from_iter(each.filter_map(|(at, ((part, (id, area)), first))| {
            let is_kept = part.basis.version().is_some() || back == Some(at);
            let offer = match is_kept {
                true => flexible(area, first.as_ref().unwrap()),
                false => Offer::Fixed(&part.setpoints[..1]),
            };
            place(
                &inputs,
                (id, area),
                area.terms.supply_voltage_pu.filter(|_| is_kept),
                offer,
            )
        }));
        let found = probe(
            &inputs.grid,
            &Rules::default(),
            &outlooks,
            &areas,
            1,
            &|| Haste::None,
        );
        found.ending != Ending::Failed && found.violations.is_none()
    };
    let (kept, dropped): (Vec<_>, Vec<_>) = (frozen.areas.iter().enumerate())
        .map(|(at, (id, area))| (at, inputs.bus(id), area.terms.supply_voltage_pu.unwrap()))
        .partition(|it| plan.parts[it.0].basis.version().is_some());
    // These clash with none that is kept at their own bus.
    let suspects = Vec::from_iter(dropped.iter().filter(|(_, bus, [low, high])| {
        let mut beside = kept.iter().filter(|it| it.1 == *bus);
        beside.all(|it| it.2[0].max(*low) <= it.2[1].min(*high))
    }));
    assert!(is_lawful_with(None) && !suspects.is_empty());
    let needless = suspects.par_iter().filter(|it| is_lawful_with(Some(it.0)));
    assert_eq!(needless.map(|it| it.0).collect::<Vec<_>>(), [0; 0]);
}
