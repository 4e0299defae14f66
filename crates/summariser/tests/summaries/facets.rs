//! The facets of generated areas: few, and easy on other people's solvers.

use certificate::polygon::cross;
use grid::{Area, Complex, Conditions};

use crate::judge::full;

#[test]
fn facets_are_few_and_either_parallel_or_clearly_not() {
    for seed in [51, 52, 53] {
        let area = Area::parse(&synthetic::area(seed, 150)).unwrap();
        let day = area.day(&Conditions::new(area.forecast.start, 96)).unwrap();
        let certified = full(&day).unwrap();
        let periods = &certified.summary().periods;
        let rows = periods.iter().flat_map(|period| period.facets.iter());
        let count = rows.filter(|(row, _)| row[..2] != [0.0; 2]).count();
        assert!(count < 63 * periods.len(), "seed {seed} has {count} facets");

        let is_clear = |period: &&summary::Period| {
            let normals = period.facets.iter();
            let normals = normals.map(|(row, _)| Complex::new(row[0], row[1]));
            let normals: Vec<_> = normals.filter(|it| *it != Complex::ZERO).collect();
            assert!(normals.iter().all(|it| (0.0625..1.5).contains(&it.norm())));
            let sine = |a: Complex, b: Complex| cross(a, b).abs() / (a.norm() * b.norm());
            let mut pairs = normals
                .iter()
                .flat_map(|&a| normals.iter().map(move |&b| sine(a, b)));
            pairs.all(|sine| sine == 0.0 || sine > 1e-4)
        };
        let clear = periods.iter().filter(is_clear).count();
        assert_eq!(clear, periods.len(), "seed {seed}");
    }
}
