//! Holds each operation against exact integers, which are large enough for `f64` to round their sums and products.

use grid::Complex;
use proptest::prelude::*;

use super::{Disc, Interval, Region, max, min};

fn whole() -> impl Strategy<Value = f64> {
    (any::<i64>(), 4..40).prop_map(|(bits, shift)| (bits >> shift) as f64)
}

fn point() -> impl Strategy<Value = Complex> {
    (whole(), whole()).prop_map(|(re, im)| Complex::new(re, im))
}

fn exact(value: Complex) -> [i128; 2] {
    [value.re as i128, value.im as i128]
}

fn is_in(interval: Interval, value: i128) -> bool {
    (interval.low.ceil() as i128..=interval.high.floor() as i128).contains(&value)
}

fn is_near(region: Region, offset: Complex) -> bool {
    let [re, im] = region.half_widths;
    offset.norm() <= region.radius && offset.re.abs() <= re && offset.im.abs() <= im
}

fn holds(region: impl Into<Region>, [re, im]: [i128; 2]) -> bool {
    let region = region.into();
    let [a, b] = exact(region.centre);
    is_near(region, Complex::new((re - a) as f64, (im - b) as f64))
}

/// A disc, and a point just inside its edge.
fn disc() -> impl Strategy<Value = (Disc, Complex)> {
    (-1.0..1.0, -1.0..1.0, 0.001..0.5, 0.0..7.0).prop_map(|(re, im, radius, angle)| {
        let centre = Complex::new(re, im);
        (
            Disc::new(centre, radius),
            centre + Complex::from_polar(0.9999 * radius, angle),
        )
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn rounding_loses_nothing(x in point(), y in point()) {
        let ([a, b], [c, d]) = (exact(x), exact(y));
        let (sum, product) = ([a + c, b + d], [a * c - b * d, a * d + b * c]);
        let (real, region) = (Interval::of(x.re), Region::from(Disc::of(x)));
        prop_assert!(is_in(real + y.re, a + c) && is_in(real * y.re, a * c) && is_in(real.squared(), a * a));
        prop_assert!(holds(Disc::of(x) + y, sum) && holds(Disc::of(x) * y, product));
        prop_assert!(is_in(Disc::of(x).norm_sqr(), a * a + b * b));
        prop_assert!(holds(region + Disc::of(y).into(), sum) && holds(region.times(Disc::of(y)), product));
        prop_assert!(is_in(region.along(Disc::of(y)), product[0]));
    }

    #[test]
    fn results_hold_those_of_their_members((one, x) in disc(), (other, y) in disc(), ends in [-1.0..1.0, -1.0..1.0]) {
        let has = |region: Region, value: Complex| is_near(region, value - region.centre);
        let spans = |interval: Interval, value: f64| (interval.low..=interval.high).contains(&value);
        prop_assert!(has((one * other).into(), x * y) && has((one - other).into(), x - y));
        prop_assert!(spans(one.norm_sqr(), x.norm_sqr()));
        prop_assert_eq!(has(one.inverse().into(), x.inv()), one.radius < one.centre.norm());

        let lengths = Interval::of(ends[0]).hull(ends[1].into());
        prop_assert!(spans(lengths * one.re(), ends[0] * x.re));
        let (segment, member) = (Region::segment(one, lengths), x * ends[0]);
        prop_assert!(has(segment, member) && has(segment.times(other), member * y));
        prop_assert!(has(segment + other.into(), member + y) && spans(segment.along(other), (member * y).re));
    }
}

#[test]
fn what_is_no_number_stays_so() {
    let (one, lost) = (Interval::of(1.0), Interval::of(1.0) / Interval::within(1.0));
    for result in [
        lost,
        one + lost,
        one * lost,
        lost * one,
        lost.hull(one),
        one.hull(lost),
        lost.squared(),
    ] {
        assert!(result.low.is_nan() && result.high.is_nan());
    }
    for choose in [min, max] {
        assert!(choose(f64::NAN, 1.0).is_nan() && choose(1.0, f64::NAN).is_nan());
    }
}
