//! Tries harder at the trips for which a check found no power flow, before that is published.
//!
//! Following a trip in stages takes a dozen power flows. So it is followed in one period after another until that
//! fails, which is the period that its verdict names. A large grid's later periods get only a try by currents.

use std::collections::{BTreeMap, VecDeque};

use super::check::{Checked, check};
use crate::day::{Candidate, Day};
use crate::margin::Margins;
use crate::outage::{Point, Sweep};
use crate::{Haste, Hurry};

/// A period, and an island's rank in it.
type Place = (usize, usize);

/// Each period's and island's check. A trip that there was no time to follow is unchecked.
pub fn tried_again(day: &Day, schedule: &Candidate, haste: Hurry) -> Vec<Vec<Checked>> {
    let (grid, rules) = (day.model.grid, day.model.rules);
    let mut all = day.crew.map(&schedule.periods, |it| {
        it.checked.as_ref().expect("it has been checked").to_vec()
    });
    let mut open = BTreeMap::<usize, VecDeque<Place>>::new();
    for (period, islands) in all.iter().enumerate() {
        for (rank, checked) in islands.iter().enumerate() {
            for &trip in &checked.unsolved {
                open.entry(trip).or_default().push_back((period, rank));
            }
        }
    }
    let again = |(period, rank): Place, trips: &[usize], has_stages: bool, haste: Hurry| {
        if haste() >= Haste::Overdue {
            let unchecked = trips.to_vec();
            return Checked {
                unchecked,
                ..Checked::default()
            };
        }
        let (outlook, state) = (&day.outlooks[period], &schedule.periods[period].state);
        let island = (outlook.watch.as_ref().expect("each period has one")).island(rank);
        let point = &Point::new((grid, island), outlook, &rules.responses, state);
        let sweep = &mut Sweep::thorough(point).with_stages(has_stages);
        let (trips, none) = (trips.iter().copied(), &Margins::default());
        check(point, sweep, trips, (&[], none), haste)
    };
    let (mut later, mut at_once) = (BTreeMap::<Place, Vec<usize>>::new(), 1);
    while !open.is_empty() {
        let tries = Vec::from_iter(open.iter_mut().flat_map(|(&trip, places)| {
            (places.drain(..at_once.min(places.len()))).map(move |place| (place, trip))
        }));
        let found = (day.crew).map(&tries, |&(place, trip)| again(place, &[trip], true, haste));
        for ((place, trip), found) in tries.into_iter().zip(found) {
            let failed = found.unsolved.iter().filter_map(|it| open.remove(it));
            (failed.flatten()).for_each(|it| later.entry(it).or_default().push(trip));
            all[place.0][place.1].take_again(&[trip], found);
        }
        open.retain(|_, places| !places.is_empty());
        at_once *= 2;
    }
    let in_time: Hurry = &|| match haste() < Haste::Utmost {
        true => Haste::None,
        false => Haste::Overdue,
    };
    let found = (day.crew).map(&later, |(place, trips)| {
        again(*place, trips, !grid.is_large(), in_time)
    });
    for ((place, trips), mut found) in later.into_iter().zip(found) {
        found.unsolved.append(&mut found.unchecked);
        all[place.0][place.1].take_again(&trips, found);
    }
    all
}
