//! Where, between even steps along a line, one of several smooth figures is highest.

/// `steps` has every figure at each step, the line's ends too. Gives the share of the way at which
/// the parabola through three neighbours peaks highest, if any peaks between them.
pub fn highest_peak(steps: &[Vec<f64>]) -> Option<f64> {
    let peaks = steps.windows(3).zip(1..).flat_map(|(near, step)| {
        (0..near[0].len()).filter_map(move |figure| {
            let [before, here, after] = [0, 1, 2].map(|it| near[it][figure]);
            let (slope, bend) = ((after - before) / 2.0, 2.0 * here - before - after);
            let offset = (slope.abs() < bend).then(|| slope / bend)?;
            Some((here + slope * offset / 2.0, f64::from(step) + offset))
        })
    });
    let (_, step) = peaks.max_by(|a, b| a.0.total_cmp(&b.0))?;
    Some(step / (steps.len() - 1) as f64)
}
