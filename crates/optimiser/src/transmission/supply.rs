//! What generators and DC lines offer: outputs with limits and a convex cost, that each feed one
//! bus or two.
//!
//! A capability curve is a bus of its own, with no branches. The generator's outputs feed it their
//! parts of the curve's two sides, as P and as Q, and two free outputs must cancel those. Their
//! limits are the curve's.

use grid::Complex;
use grid::matpower::{Cost, DcLine, Generator};

use super::Outlook;
use super::bid::Tier;
use super::cost::pieces;
use crate::lanes::along;

/// Stands in for a limit that is infinite.
const MOST_OUTPUT: f64 = 1e6;
/// A side of a capability curve that is nearer than this to an axis is weighted as if it weren't.
const LEAST_TILT: f64 = 0.05;

#[derive(Clone)]
pub struct Supply {
    pub owner: Owner,
    pub feeds: Vec<Feed>,
    /// The least and the most.
    pub limits: [f64; 2],
    /// If it is a piece of a generator's P, the outputs between which it fills.
    span: Option<[f64; 2]>,
    /// If it runs only where its generator has a [bid](super::Bid), which then sets its span and its cost.
    tier: Option<Tier>,
    /// The cost of an hour, from the constant upwards.
    pub cost: [f64; 3],
}

/// Rows count from 0.
#[derive(Clone, Copy, PartialEq)]
pub enum Owner {
    Generator(usize),
    /// A side of this generator's capability curve.
    Curve(usize),
    /// With its way, if it is one of two transfers that lose a share.
    DcLine(usize, Option<Way>),
    Nobody,
}

/// How power runs in a DC line. Forwards is in at its from end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Forwards,
    Backwards,
}

/// What a bus gets for each unit of an output.
#[derive(Clone, Copy)]
pub struct Feed {
    pub bus: usize,
    pub power: Complex,
}

impl Supply {
    /// The generator's output is their sum. `new_bus` gives a bus for its curve.
    pub fn of_generator(
        row: usize,
        unit: &Generator,
        new_bus: impl FnOnce() -> usize,
    ) -> Result<Vec<Self>, String> {
        let (Some(p), Some(q)) = (
            range([unit.p_min, unit.p_max]),
            range([unit.q_min, unit.q_max]),
        ) else {
            return Err("Pmin must not pass Pmax, nor Qmin Qmax".into());
        };
        let cost = unit.cost.as_ref().ok_or("it needs a cost in gencost")?;
        let (owner, bus) = (Owner::Generator(row), unit.bus);
        let offer = |power, range, cost| Self::offer(owner, &[Feed { bus, power }], range, cost);
        let (ratio, q_cost) = (load_ratio(p, q), unit.reactive_cost.as_ref());
        if ratio.is_some() && q_cost.is_some_and(|cost| !is_free(cost)) {
            return Err("a dispatchable load's reactive cost isn't modelled".into());
        }
        // A forecast may take it under Pmin.
        let widest = [p[0].min(0.0), p[1]];
        let active = offer(Complex::new(1.0, ratio.unwrap_or(0.0)), widest, Some(cost));
        let mut supplies = active.map_err(|cause| format!("its {cause}"))?;
        let mut filled = None;
        for piece in &mut supplies {
            let end = filled.unwrap_or(0.0) + piece.limits[1];
            let span = [filled.replace(end).unwrap_or(f64::NEG_INFINITY), end];
            (piece.span, piece.limits) = (Some(span), part_within(span, p));
        }
        if ratio.is_none() {
            let reactive = offer(Complex::I, q, q_cost);
            supplies.extend(reactive.map_err(|cause| format!("its reactive {cause}"))?);
        }
        binding_curve(unit, p, q)?;
        if let Some([upper, lower]) = binding_curve(unit, widest, q)? {
            let bus = new_bus();
            for supply in &mut supplies {
                let given = supply.feeds[0].power;
                let power = Complex::new(along(upper.normal, given), along(lower.normal, given));
                supply.feeds.push(Feed { bus, power });
            }
            for (side, power) in [(upper, -Complex::ONE), (lower, -Complex::I)] {
                let feeds = [Feed { bus, power }];
                supplies.extend(Self::offer(Owner::Curve(row), &feeds, side.range, None)?);
            }
        }
        Ok(supplies)
    }

    /// A transfer is the power into the from end. Whichever end takes power in bears the limit,
    /// and whichever way it runs, a share is lost.
    pub fn of_dc_line(row: usize, line: &DcLine) -> Result<Vec<Self>, String> {
        const CROSSED: &str = "Pmin must not pass Pmax, nor Qmin Qmax";
        let ([from, to], [fixed, share]) = (line.buses, line.losses);
        if from == to {
            return Err("both its ends are the same bus".into());
        }
        if !(fixed >= 0.0 && (0.0..1.0).contains(&share)) {
            return Err("LOSS0 must not be negative, and LOSS1 must be from 0 to under 1".into());
        }
        let [mut least, most] = range(line.p_range).ok_or(CROSSED)?;
        if least < 0.0 {
            least = ((least + fixed) * (1.0 - share)).min(most.min(0.0));
        }
        let feed = |bus, power| Feed { bus, power };
        let offer = |way, feeds: &[Feed], limits, cost| {
            let offer = Self::offer(Owner::DcLine(row, way), feeds, limits, cost);
            offer.map_err(|cause| format!("its {cause}"))
        };
        let transfer = |way, limits, arriving: f64| {
            let feeds = [feed(from, -Complex::ONE), feed(to, arriving.into())];
            offer(way, &feeds, limits, line.cost.as_ref())
        };
        let (forwards, backwards) = (1.0 - share, 1.0 / (1.0 - share));
        let mut supplies = offer(None, &[feed(to, -Complex::ONE)], [fixed; 2], None)?;
        if least >= 0.0 || share == 0.0 {
            supplies.extend(transfer(None, [least, most], forwards)?);
        } else if most <= 0.0 {
            supplies.extend(transfer(None, [least, most], backwards)?);
        } else {
            let mut ways = [
                transfer(Some(Way::Forwards), [0.0, most], forwards)?,
                transfer(Some(Way::Backwards), [least, 0.0], backwards)?,
            ];
            // The cost of standing idle is paid once, whichever way is open.
            let idle = ways[0][0].cost[0];
            supplies[0].cost[0] = idle;
            for pieces in &mut ways {
                pieces[0].cost[0] -= idle;
            }
            supplies.extend(ways.into_iter().flatten());
        }
        for (bus, limits) in line.buses.into_iter().zip(line.q_ranges) {
            let limits = range(limits).ok_or(CROSSED)?;
            supplies.extend(offer(None, &[feed(bus, Complex::I)], limits, None)?);
        }
        Ok(supplies)
    }

    /// Fills a spare lane.
    pub fn idle(bus: usize) -> Self {
        let power = Complex::I;
        Self {
            owner: Owner::Nobody,
            feeds: vec![Feed { bus, power }],
            limits: [-1.0, 1.0],
            span: None,
            tier: None,
            cost: [0.0; 3],
        }
    }

    /// It also gives a port what it gives its first bus. Of a DC line that counts only the transfer.
    pub fn with_port(&self, port: Option<usize>) -> Self {
        let (mut supply, power) = (self.clone(), self.feeds[0].power);
        let counts = matches!(self.owner, Owner::Generator(_)) || self.feeds.len() > 1;
        (supply.feeds).extend(port.filter(|_| counts).map(|bus| Feed { bus, power }));
        supply
    }

    /// Whether it is a generator's P.
    pub fn is_generation(&self) -> bool {
        matches!(self.owner, Owner::Generator(_)) && self.feeds[0].power.re > 0.0
    }

    /// Whether it can keep an island live. A load or a condenser can't.
    pub fn is_source(&self, outlook: &Outlook) -> bool {
        self.is_generation() && self.limits_in(outlook)[1] > 0.0
    }

    /// The least and the most, with its generator's forecast.
    pub fn limits_in(&self, outlook: &Outlook) -> [f64; 2] {
        let (Owner::Generator(row), Some(span)) = (self.owner, self.span) else {
            return self.limits;
        };
        let forecast = outlook.forecast_range(row).and_then(range);
        match self.tier.zip(outlook.bid(row)) {
            Some((tier, bid)) => part_within(bid.span(tier), forecast.unwrap_or(self.limits)),
            None => forecast.map_or(self.limits, |range| part_within(span, range)),
        }
    }

    pub fn cost_in(&self, outlook: &Outlook, worth_of_plans: f64) -> [f64; 3] {
        let bid = self.plant().and_then(|row| outlook.bid(row));
        (self.tier.zip(bid)).map_or(self.cost, |(tier, bid)| bid.terms(tier, worth_of_plans))
    }

    /// Its generator's row, if it is a piece of that one's P.
    pub fn plant(&self) -> Option<usize> {
        match self.owner {
            Owner::Generator(row) if self.span.is_some() => Some(row),
            _ => None,
        }
    }

    /// Whether it is of the kind that its generator's bid, or lack of one, calls for.
    pub fn suits(&self, outlook: &Outlook) -> bool {
        self.plant().and_then(|row| outlook.bid(row)).is_some() == self.tier.is_some()
    }

    /// If it is the first piece of a generator's P, the two that stand for them all under a bid.
    pub fn tiers(&self, generators: &[Generator]) -> Option<[Self; 2]> {
        let unit = &generators[self
            .plant()
            .filter(|_| self.span.is_some_and(|it| it[0].is_infinite()))?];
        let limits = range([unit.p_min, unit.p_max])?;
        Some([Tier::Below, Tier::Above].map(|tier| Self {
            limits,
            tier: Some(tier),
            ..self.clone()
        }))
    }

    pub fn buses_joined(&self) -> Option<(usize, usize)> {
        Some((self.feeds[0].bus, self.feeds.get(1)?.bus))
    }

    /// What a unit of it is worth, given each bus's prices.
    #[inline(always)]
    pub fn worth(&self, price: impl Fn(usize) -> Complex) -> f64 {
        let mut sum = 0.0;
        for feed in &self.feeds {
            sum += along(feed.power, price(feed.bus));
        }
        sum
    }

    fn offer(
        owner: Owner,
        feeds: &[Feed],
        range: [f64; 2],
        cost: Option<&Cost>,
    ) -> Result<Vec<Self>, &'static str> {
        let supply = |(limits, cost)| Self {
            owner,
            feeds: feeds.to_vec(),
            limits,
            span: None,
            tier: None,
            cost,
        };
        Ok(pieces(cost, range)?.into_iter().map(supply).collect())
    }
}

pub fn range(limits: [f64; 2]) -> Option<[f64; 2]> {
    (limits[0] <= limits[1]).then(|| limits.map(|limit| limit.clamp(-MOST_OUTPUT, MOST_OUTPUT)))
}

/// A piece's part of each end of a range. Each but the first counts from its own start.
fn part_within([start, end]: [f64; 2], range: [f64; 2]) -> [f64; 2] {
    let origin = if start.is_finite() { start } else { 0.0 };
    range.map(|limit| limit.clamp(start, end) - origin)
}

fn is_free(cost: &Cost) -> bool {
    match cost {
        Cost::Polynomial(terms) => terms.iter().all(|term| *term == 0.0),
        Cost::Piecewise(points) => points.iter().all(|point| point.1 == 0.0),
    }
}

/// To MATPOWER, a generator that can only draw is a dispatchable load, and keeps this ratio of Q to
/// P. One whose Q can go both ways has no such ratio, and stays a generator.
pub fn load_ratio(p: [f64; 2], q: [f64; 2]) -> Option<f64> {
    match q {
        [0.0, limit] | [limit, 0.0] if p[0] < 0.0 && p[1] == 0.0 => Some(limit / p[0]),
        _ => None,
    }
}

/// One side of a capability curve: `normal · (P, Q)` stays within the range.
struct Side {
    normal: Complex,
    range: [f64; 2],
}

/// The upper and the lower side, unless the generator's other limits keep within both.
fn binding_curve(
    unit: &Generator,
    p: [f64; 2],
    q: [f64; 2],
) -> Result<Option<[Side; 2]>, &'static str> {
    let Some([first, second]) = unit.capability else {
        return Ok(None);
    };
    if first[0] >= second[0] || !first.iter().chain(&second).all(|cell| cell.is_finite()) {
        return Err("its capability curve needs finite points, with Pc1 under Pc2");
    }
    let mut binds = false;
    let sides = [(2, 1.0), (1, -1.0)].map(|(column, sign)| {
        let normal = Complex::new(first[column] - second[column], second[0] - first[0]);
        let normal = normal * sign / normal.norm();
        // Passing a side counts as an imbalance, which must cost more than what would avoid it:
        // leaving P alone unserved, or Q alone.
        let normal = normal * 2.0 / normal.re.abs().min(normal.im.abs()).max(LEAST_TILT);
        let corners = [0, 1, 2, 3].map(|at| along(normal, Complex::new(p[at / 2], q[at % 2])));
        let most = along(normal, Complex::new(first[0], first[column]));
        binds |= corners.iter().any(|corner| *corner > most + 1e-9);
        let range = [corners.into_iter().fold(f64::INFINITY, f64::min), most];
        Side { normal, range }
    });
    if sides.iter().any(|side| side.range[0] > side.range[1]) {
        return Err("its capability curve leaves no output within its limits");
    }
    Ok(binds.then_some(sides))
}
