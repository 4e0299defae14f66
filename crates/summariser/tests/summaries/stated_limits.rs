//! `outer` holds whatever keeps the limits in the files, where the proof has tighter ones in their place.

use std::f64::consts::TAU;

use grid::Complex;

use crate::feasible::certified;
use crate::town::Town;

const REGULATED: &str =
    "interface_voltage_pu = [1, 1.04]\nregulated_substation = true\nsupply_voltage_pu = [0.9, 1.1]";

/// A battery of 60 MW and 60 Mvar behind some branches.
fn behind(settings: &str, branches: &[[f64; 3]], edits: &[[&'static str; 2]]) -> Town {
    Town {
        shunts: vec![0.0; 2],
        branches: branches.iter().map(|&it| ([1, 2], it)).collect(),
        devices: vec!["store,2,battery,60,60,6000,0.5,,".into()],
        edits: edits.to_vec(),
        periods: 0..1,
        ..Town::new(settings, &[])
    }
}

/// `made` gives the exchange that a draw makes, if it keeps every stated limit. Returns how far
/// the furthest of those lies outside `outer`, which is negative if none does. All are in MVA.
fn most_beyond(town: &Town, made: impl Fn(Complex) -> Option<Complex>) -> f64 {
    let certified = certified(&town.day());
    let outer = &certified.summary().periods[0].outer;
    let beyond = |it: Complex| {
        let past = |(way, bound): (&[f64], f64)| {
            (way[0] * it.re + way[1] * it.im - bound) / way[0].hypot(way[1])
        };
        outer.iter().map(past).fold(f64::MIN, f64::max)
    };
    let draw = |at: i32| Complex::from_polar(f64::from(at / 72) / 50.0, TAU * f64::from(at) / 72.0);
    let made = (0..72 * 3000).map(draw).filter_map(made);
    made.map(beyond).fold(f64::MIN, f64::max)
}

/// Whether transformers with these impedances, ratios and ratings keep those on both sides, at both
/// ends of the band and the lowest supply. Also what the supply gives at the band's top.
fn carries(bank: &[(Complex, f64, f64)], drawn: Complex) -> (bool, Complex) {
    let (mut keeps, mut supplied) = (true, Complex::ZERO);
    for v in [1.0, 1.04] {
        let whole: Complex = bank.iter().map(|(z, ratio, _)| (z * ratio).inv()).sum();
        let idle: Complex = bank.iter().map(|it| v / it.0).sum();
        let high = ((drawn / 100.0 / v).conj() + idle) / whole;
        supplied = Complex::ZERO;
        for (z, ratio, rating) in bank {
            let current = (high / ratio - v) / z;
            let power = 100.0 * high / ratio * current.conj();
            keeps &= 100.0 * current.norm() <= *rating && power.norm() <= 0.9 * rating;
            supplied += power;
        }
    }
    (keeps, supplied)
}

#[test]
fn a_regulated_transformer_counts_for_its_true_rating() {
    let town = behind(REGULATED, &[[0.01, 0.3, 40.0]], &[["40 0 0 0", "40 0 0 1"]]);
    let bank = [(Complex::new(0.01, 0.3), 1.0, 40.0)];
    let beyond = most_beyond(&town, |it| carries(&bank, it).0.then_some(it));
    assert!((-0.5..=0.0).contains(&beyond), "{beyond}");
}

#[test]
fn so_do_two_between_which_a_current_circulates() {
    let edits = [["30 0 0 0", "30 0 0 1"], ["20 0 0 0", "20 0 0 1.04"]];
    let town = behind(REGULATED, &[[0.01, 0.4, 30.0], [0.02, 0.5, 20.0]], &edits);
    let bank = [
        (Complex::new(0.01, 0.4), 1.0, 30.0),
        (Complex::new(0.02, 0.5), 1.04, 20.0),
    ];
    let beyond = most_beyond(&town, |it| carries(&bank, it).0.then_some(it));
    assert!((-7.0..=0.0).contains(&beyond), "{beyond}");
}

#[test]
fn the_supplys_limits_leave_room_for_a_transformers_least_losses_and_its_most() {
    let edits = [
        ["40 0 0 0", "40 0 0 1"],
        ["0 0 1 100 1 0 0]", "10 -10 1 100 1 99 -99]"],
    ];
    let town = behind(REGULATED, &[[0.01, 0.3, 40.0]], &edits);
    let made = |drawn| {
        let (keeps, supplied) = carries(&[(Complex::new(0.01, 0.3), 1.0, 40.0)], drawn);
        (keeps && supplied.im.abs() <= 10.0).then_some(drawn)
    };
    let beyond = most_beyond(&town, made);
    assert!((-0.5..=0.0).contains(&beyond), "{beyond}");
}

#[test]
fn an_angle_limit_is_not_taken_for_the_current_that_is_sure_to_keep_it() {
    let town = behind("", &[[0.4, 0.3, 12.0]], &[["-360 360", "-2 2"]]);
    let made = |it: Complex| {
        let far = 1.0 - Complex::new(0.4, 0.3) * it.conj() / 100.0;
        (it.norm() <= 12.0 && far.arg().abs() <= 2_f64.to_radians()).then_some(it)
    };
    let beyond = most_beyond(&town, made);
    assert!((-0.1..=0.0).contains(&beyond), "{beyond}");
}
