//! What each device gives at a price for P and a price for Q.

use std::ops::Range;

use grid::Complex;

/// A price rises by this share of itself along its step, so that equal devices share a move. It can
/// add an eighth as much to a period's cost.
const SPREAD: f64 = 0.1;
const LEAST_SPREAD: f64 = 0.5;
/// For a Mvarh off plan, at the near and the far end of a device's range. It keeps Q on its plan, but
/// lets it relieve a limit before any P moves.
const REACTIVE_PRICES: [f64; 2] = [1.0, 3.0];
/// How near its circle an output is brought, as a share of the radius.
const ON_CIRCLE: f64 = 1e-8;
const MOST_TENSIONS: usize = 40;

/// A stretch of output that is taken up evenly as the price rises.
#[derive(Clone, Copy)]
struct Step {
    from: f64,
    length: f64,
    /// At `from`.
    price: f64,
    /// The output for each unit of price.
    slope: f64,
}

#[derive(Clone)]
struct Axis {
    least: f64,
    steps: Range<u32>,
}

struct Offer {
    axes: [Axis; 2],
    /// Its apparent power.
    radius: f64,
}

/// A device's output, and how that follows the prices: P its own, each the other's, and Q its own.
#[derive(Clone, Copy, Default)]
pub struct Answer {
    pub output: Complex,
    pub slopes: [f64; 3],
}

#[derive(Default)]
pub struct Offers {
    offers: Vec<Offer>,
    steps: Vec<Step>,
}

impl Offers {
    pub fn clear(&mut self) {
        self.offers.clear();
        self.steps.clear();
    }

    /// Adds the next device. Its P runs from the first of the rising `knots` to the last, at the `price`
    /// that each stretch has at its middle.
    pub fn push(
        &mut self,
        (knots, price): (&[f64], impl Fn(f64) -> f64),
        [q_min, q_max]: [f64; 2],
        (plan, radius): (Complex, f64),
    ) {
        let stretches = knots.windows(2).map(|ends| {
            let middle = ends[0].midpoint(ends[1]);
            let price = price(middle);
            let spread = (SPREAD * price.abs()).max(LEAST_SPREAD);
            // The end that is nearer the plan has the price itself.
            let first = if middle < plan.re {
                price - spread
            } else {
                price
            };
            ([ends[0], ends[1]], [first, first + spread])
        });
        let active = self.axis(knots[0], stretches);
        let ([near, far], own) = (REACTIVE_PRICES, plan.im.max(q_min).min(q_max));
        let stretches = [([q_min, own], [-far, -near]), ([own, q_max], [near, far])];
        let axes = [active, self.axis(q_min, stretches.into_iter())];
        self.offers.push(Offer { axes, radius });
    }

    fn axis(&mut self, least: f64, stretches: impl Iterator<Item = ([f64; 2], [f64; 2])>) -> Axis {
        let first = self.steps.len() as u32;
        for ([from, to], [price, last]) in stretches.filter(|([from, to], _)| to > from) {
            self.steps.push(Step {
                from,
                length: to - from,
                price,
                slope: (to - from) / (last - price),
            });
        }
        let steps = first..self.steps.len() as u32;
        Axis { least, steps }
    }

    pub fn len(&self) -> usize {
        self.offers.len()
    }

    /// Each device's answer to its price.
    pub fn answer(&self, prices: impl Iterator<Item = Complex>, answers: &mut Vec<Answer>) {
        answers.clear();
        answers.extend(self.offers.iter().zip(prices).map(|(offer, price)| {
            let [(p, in_p), (q, in_q)] = self.along(offer, price, |step, price| {
                ((price - step.price) * step.slope, step.slope)
            });
            let output = Complex::new(p, q);
            match output.norm_sqr() <= offer.radius * offer.radius {
                true => Answer {
                    output,
                    slopes: [in_p, 0.0, in_q],
                },
                false => self.on_circle(offer, price),
            }
        }));
    }

    /// The output along each axis and its slope. `taken` gives those for a step that has no ends.
    #[inline(always)]
    fn along(
        &self,
        offer: &Offer,
        price: Complex,
        taken: impl Fn(&Step, f64) -> (f64, f64),
    ) -> [(f64, f64); 2] {
        let of_axis = |axis: &Axis, price: f64| {
            let (mut output, mut slopes) = (axis.least, 0.0);
            for step in &self.steps[axis.steps.start as usize..axis.steps.end as usize] {
                let (taken, slope) = taken(step, price);
                let is_within = (taken > 0.0) & (taken < step.length);
                let taken = if taken > 0.0 { taken } else { 0.0 };
                output += if taken < step.length {
                    taken
                } else {
                    step.length
                };
                slopes += if is_within { slope } else { 0.0 };
            }
            (output, slopes)
        };
        let [active, reactive] = &offer.axes;
        [of_axis(active, price.re), of_axis(reactive, price.im)]
    }

    /// A tension takes so many times the output off the price. This finds the one that draws it in to
    /// the circle, by Newton's method within a bracket.
    fn on_circle(&self, offer: &Offer, price: Complex) -> Answer {
        let (mut tension, mut bracket) = (0.0, [0.0, f64::INFINITY]);
        let mut answer = Answer::default();
        for _ in 0..MOST_TENSIONS {
            let [(p, in_p), (q, in_q)] = self.along(offer, price, |step, price| {
                let slope = step.slope / (1.0 + tension * step.slope);
                ((price - step.price - tension * step.from) * slope, slope)
            });
            let (square, give) = (p * p + q * q, p * p * in_p + q * q * in_q);
            let along = if give > 0.0 { in_p * in_q / give } else { 0.0 };
            answer = Answer {
                output: Complex::new(p, q),
                slopes: [along * q * q, -along * p * q, along * p * p],
            };
            let beyond = square.sqrt() / offer.radius - 1.0;
            if beyond.abs() <= ON_CIRCLE {
                break;
            }
            bracket[usize::from(beyond < 0.0)] = tension;
            let next = tension + beyond * square / give;
            tension = match bracket {
                [low, high] if low < next && next < high => next,
                [low, f64::INFINITY] => 4.0 * low + self.least_tension(offer, price),
                [low, high] => low.midpoint(high),
            };
        }
        let room = (offer.radius.powi(2) - answer.output.re.powi(2))
            .max(0.0)
            .sqrt();
        answer.output.im = answer.output.im.clamp(-room, room);
        answer
    }

    /// About what it takes to draw Q back from an end of its range.
    fn least_tension(&self, offer: &Offer, price: Complex) -> f64 {
        price.im.abs().max(REACTIVE_PRICES[0]) / offer.radius
    }
}
