//! A busbar that shares the exchange may draw more at the bottom of the band than at its top. That
//! widens each step of its taps, which must still not jump over the band.

use certificate::Failure;

use crate::follow::Course;

impl Course<'_> {
    /// Follows the series with each busbar in turn at both ends of the band, and the others where
    /// they stand. Here the day has all its busbars at one voltage.
    pub fn check_trade(&self, exchanges: &[[f64; 2]]) -> Result<(), Failure> {
        let day = self.day;
        if !day.may_trade_across_steps() {
            return Ok(());
        }
        let mut standing = self.voltages.to_vec();
        standing.resize(day.split_busbars.len().max(1), standing[0]);
        for busbar in 0..standing.len() {
            let at_end = |voltage: f64| {
                let mut voltages = standing.clone();
                voltages[busbar] = voltage;
                let day = day.with_busbars_at(&voltages)?;
                let course = Course {
                    day: &day,
                    voltages: &voltages,
                    ..*self
                };
                let carried = course.or_as_proved(|it| it.follow_exactly(exchanges));
                let periods = carried.outputs.into_iter();
                let states = periods.enumerate().map_while(|(period, outputs)| {
                    let flow = day.solve(&day.period(period), &outputs, voltages[0])?;
                    Some((outputs, day.by_busbar(&flow)))
                });
                Some(Vec::from_iter(states))
            };
            // A period that has no outputs at an end is refused there.
            let [low, high] = day.band.map(|it| at_end(it).unwrap_or_default());
            for (period, (low, high)) in low.iter().zip(&high).enumerate() {
                let ends = [low, high].map(|(outputs, drawn)| (&outputs[..], &drawn[..]));
                if let Some(taps) =
                    day.jumping_taps((period, &day.period(period)), true, busbar, ends)
                {
                    return Err(Failure {
                        period,
                        limit: taps.into(),
                        shortfall_mw: 0.0,
                    });
                }
            }
        }
        Ok(())
    }
}
