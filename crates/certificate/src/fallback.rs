//! Checks one dispatch for one period, with no summary: a fallback's, or one for new input.

use grid::{Complex, Day, Flexible, Period, narrow};
use num_complex::Complex32;

use crate::failure::ROUNDING;
use crate::peaks::highest_peak;
use crate::physics::{Budget, Model, Proof, Prover, Unproven};
use crate::polygon::dot;
use crate::{ALLOWED_MISS, Failure, LANES, Reach, Ways, follow_curves};

/// The steps in which the line between a dispatch's ends is judged.
const STEPS: u8 = 8;
/// Of the appeals for one period's outputs, and for a day's.
const APPEAL_VISITS: [usize; 2] = [5_000_000, 25_000_000];
/// How often the band may be halved round a curve's knee.
const MOST_HALVINGS: u8 = 6;
/// How far single precision may move an output, as a share of its device's size.
const SINGLE: f64 = 1e-6;

/// The exchange and each bus's voltage, per unit.
type Flow = (Complex, Vec<Complex>);

/// How far forecast error and the dead bands may move the exchange, as in a [`Proof`].
#[derive(Default)]
struct Drift {
    drifts: Ways,
    misses: Ways,
    play_mva: f64,
}

impl From<Proof> for Drift {
    fn from(proof: Proof) -> Self {
        Self {
            drifts: proof.drifts,
            misses: proof.misses,
            play_mva: proof.play_mva,
        }
    }
}

/// Each flexible device's output in one period, per unit.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Dispatch {
    /// At the middle of the band.
    pub middle: Vec<Complex>,
    /// At its low and high end, if they differ. Between them, outputs lie on a straight line, but for a Q that
    /// follows its curve.
    pub ends: Option<[Vec<Complex>; 2]>,
}

impl From<Vec<Complex>> for Dispatch {
    fn from(middle: Vec<Complex>) -> Self {
        Self { middle, ends: None }
    }
}

impl Dispatch {
    pub fn at_end(&self, end: usize) -> &[Complex] {
        self.ends.as_ref().map_or(&self.middle, |ends| &ends[end])
    }
}

/// Judges dispatches for one period of a day, across the band.
pub struct Judge<'a> {
    day: &'a Day,
    period: usize,
    figures: Period,
    /// Whether there is a forecast error or a dead band to allow for.
    may_err: bool,
    /// `None` if power flows are enough.
    model: Option<Result<Model<'a>, Unproven>>,
    budget: Option<Budget>,
}

fn fail<T>(limit: String, shortfall_mw: f64) -> Result<T, Failure> {
    Err(Failure {
        period: 0,
        limit,
        shortfall_mw,
    })
}

/// Whether a Q that is so far `off` a device's curve is on it, but for the rounding of a witness.
fn check_curve(device: &Flexible, off: f64) -> Result<(), Failure> {
    match off <= SINGLE * device.size() {
        true => Ok(()),
        false => fail(format!("the curve of {}", device.id), 0.0),
    }
}

impl<'a> Judge<'a> {
    /// In the first period, limits must hold within the stated forecast errors, by the proof that a summary has.
    pub fn new(day: &'a Day) -> Self {
        Self::of_period(day, 0).appealing(Some(Self::budget(1)))
    }

    /// The same in any period. After the first, the stores' energy is unknown, so ask only what it [carries](Self::carries).
    pub fn of_period(day: &'a Day, period: usize) -> Self {
        Self::within(day, period, day.period(period))
    }

    /// Limits need hold only if the forecast comes true, though wherever the regulators stand.
    pub fn on_forecast(day: &'a Day) -> Self {
        let mut exact = day.first_period();
        exact.forecast_error = Default::default();
        Self::within(day, 0, exact.period(0))
    }

    /// Limits must hold within the errors that `figures` have.
    pub fn within(day: &'a Day, period: usize, figures: Period) -> Self {
        let errors = figures.uncertainty.iter();
        let may_err =
            (errors.chain(&figures.shortfall).chain(&figures.surplus)).any(|it| *it > 0.0);
        // Equipment that responds can take a limit furthest between any states that are sampled.
        let needs_proof = may_err || day.responds() || day.is_compared() || day.network.has_play();
        Self {
            day,
            period,
            figures,
            may_err,
            model: needs_proof.then(|| Model::new(day)),
            budget: None,
        }
    }

    /// With a `budget`, it takes outputs that its proof leaves no room to the verifier.
    pub fn appealing(self, budget: Option<Budget>) -> Self {
        Self { budget, ..self }
    }

    /// For the outputs of so many periods.
    pub fn budget(periods: usize) -> Budget {
        let [each, most] = APPEAL_VISITS;
        Budget::new(most.min(each * periods), each)
    }

    pub fn figures(&self) -> &Period {
        &self.figures
    }

    /// The proof's model, if power flows aren't enough.
    pub fn model(&self) -> Option<&Model<'a>> {
        self.model.as_ref()?.as_ref().ok()
    }

    /// Whether a dispatch keeps every limit, and makes `exchange` at the middle of the band.
    pub fn holds(&self, dispatch: &Dispatch, exchange: [f64; 2]) -> Result<(), Failure> {
        let miss = (self.keeps(dispatch)? - Complex::new(exchange[0], exchange[1])).norm();
        match miss <= ALLOWED_MISS {
            true => Ok(()),
            false => fail("the reach of its devices".into(), miss),
        }
    }

    /// The exchange at the middle of the band, in MVA, if a dispatch keeps every limit.
    pub fn keeps(&self, dispatch: &Dispatch) -> Result<Complex, Failure> {
        Ok(self.reach(dispatch)?.made)
    }

    /// The same, with how far the band and the errors may move it.
    pub fn reach(&self, dispatch: &Dispatch) -> Result<Reach, Failure> {
        let day = self.day;
        for outputs in dispatch.ends.iter().flatten().chain([&dispatch.middle]) {
            self.check_devices(outputs)?;
        }
        if let Some([low, high]) = dispatch.ends.as_ref().filter(|_| !day.is_compared()) {
            for (device, (low, high)) in day.devices.iter().zip(low.iter().zip(high)) {
                if let Some(curve) = &device.curve {
                    check_curve(device, curve.bend(low.re, high.re))?;
                }
            }
        }
        self.keeps_network(dispatch)
    }

    /// Whether outputs keep the limits of the network and the exchange. It takes the devices' own as checked.
    pub fn carries(&self, outputs: &[Complex]) -> Result<(), Failure> {
        let (period, verdict) = (self.period, self.keeps_network(&outputs.to_vec().into()));
        verdict.map(drop).map_err(|it| Failure { period, ..it })
    }

    fn keeps_network(&self, dispatch: &Dispatch) -> Result<Reach, Failure> {
        let day = self.day;
        let mut cases = vec![(&dispatch.middle[..], day.middle_voltage())];
        let ends = (0..2).filter(|_| day.band[0] < day.band[1]);
        cases.extend(ends.map(|end| (dispatch.at_end(end), day.band[end])));
        let mut flows = self.solve(&cases).map(|it| Ok(day.by_busbar(&it?)));
        let mut drawn = vec![flows.next().expect("there is a middle")?];
        let made = drawn[0].iter().sum();
        self.check_exchange(&drawn, Default::default())?;
        for flow in flows {
            drawn.push(flow?);
        }
        if let [_, low, high] = &drawn[..] {
            let ends = [(dispatch.at_end(0), &low[..]), (dispatch.at_end(1), high)];
            let jumping =
                |busbar| day.jumping_taps((self.period, &self.figures), self.may_err, busbar, ends);
            if let Some(taps) = (0..low.len()).find_map(jumping) {
                return fail(taps.into(), 0.0);
            }
        }
        // Outputs that follow the voltage can take a bus furthest anywhere on the way.
        if let Some(ends) = &dispatch.ends {
            drawn.extend(self.on_the_way(ends)?);
        }
        let doubt = match (
            !day.network.has_play(),
            day.forecast_error == Default::default(),
        ) {
            (true, _) if !self.may_err => "the band",
            (true, _) => "the stated forecast error",
            (false, true) => "the regulators' dead bands",
            (false, false) => "the stated forecast error and the regulators' dead bands",
        };
        match self.prove_in_parts(dispatch, MOST_HALVINGS) {
            Ok(drift) => self.check_exchange(&drawn, drift.drifts).map(|()| Reach {
                made,
                swing: grid::swing(&drawn),
                errors: drift.misses,
                play_mva: drift.play_mva,
            }),
            Err(Unproven::Centre { name, .. }) => fail(format!("{name}, within {doubt}"), 0.0),
            Err(cause) => fail(format!("{doubt}: {cause}"), 0.0),
        }
    }

    /// Judges the line between two ends at even steps, and then at the peaks between those. Gives what
    /// the busbars draw at each.
    fn on_the_way(&self, [low, high]: &[Vec<Complex>; 2]) -> Result<Vec<Vec<Complex>>, Failure> {
        let day = self.day;
        let at = |shares: Vec<f64>| -> Result<Vec<Flow>, Failure> {
            let between = |share| {
                let mut own =
                    Vec::from_iter(low.iter().zip(high).map(|(a, b)| a + (b - a) * share));
                follow_curves(day, &self.figures, &mut own);
                own
            };
            let outputs = Vec::from_iter(shares.iter().copied().map(between));
            let voltages = (shares.iter()).map(|it| day.band[0] + (day.band[1] - day.band[0]) * it);
            let cases = Vec::from_iter(outputs.iter().map(Vec::as_slice).zip(voltages));
            self.solve(&cases).collect()
        };
        let steps = at((0..=STEPS)
            .map(|step| f64::from(step) / f64::from(STEPS))
            .collect())?;
        let excesses = |it: &Flow| day.flow.excesses(&it.1);
        let mut peaks = vec![highest_peak(&Vec::from_iter(steps.iter().map(excesses)))];
        let mut drawn = Vec::from_iter(steps.iter().map(|it| day.by_busbar(it)));
        for (side, _) in day.exchange.sides() {
            for busbar in 0..drawn[0].len() {
                let parts = drawn.iter().map(|it| vec![dot(side, it[busbar])]);
                peaks.push(highest_peak(&Vec::from_iter(parts)));
            }
        }
        let peaks = at(peaks.into_iter().flatten().collect())?;
        drawn.extend(peaks.iter().map(|it| day.by_busbar(it)));
        Ok(drawn)
    }

    /// Takes what each busbar draws at some voltages. Each may stand at its own worst, and forecast
    /// error may move their sum by the `drifts`.
    fn check_exchange(&self, drawn: &[Vec<Complex>], drifts: [[f64; 2]; 2]) -> Result<(), Failure> {
        let limits = &self.day.exchange;
        for (side, bound) in limits.narrowed(drifts).sides() {
            let most = |busbar: usize| {
                drawn
                    .iter()
                    .map(|it| dot(side, it[busbar]))
                    .fold(f64::MIN, f64::max)
            };
            let beyond = (0..drawn[0].len()).map(most).sum::<f64>() - bound;
            if beyond > ALLOWED_MISS {
                return fail(limits.describe(side), beyond);
            }
        }
        Ok(())
    }

    /// Whether the devices themselves can give these outputs.
    pub fn check_devices(&self, outputs: &[Complex]) -> Result<(), Failure> {
        let Self { day, figures, .. } = self;
        if outputs.len() != day.devices.len() {
            return fail("outputs that don't fit the devices".into(), 0.0);
        }
        let within = |value, least, most| (least - ROUNDING..=most + ROUNDING).contains(&value);
        for (index, (device, output)) in day.devices.iter().zip(outputs).enumerate() {
            let [q_min, q_max] = device.q_range(figures.p_max[index]);
            if !(within(output.re, figures.p_min[index], figures.p_max[index])
                && within(output.im, q_min, q_max)
                && within(output.norm_sqr().sqrt(), 0.0, device.s_max))
            {
                return fail(format!("the rating of {}", device.id), 0.0);
            }
            if let Some(curve) = device.curve_during(figures.p_max[index]) {
                check_curve(device, (output.im - curve.at(output.re)).abs())?;
            }
            if let Some(store) = device.store.map(|store| &day.stores[store]) {
                let after = store.energy - store.drain(output.re);
                if !within(after, store.energy_min[0], store.energy_max[0]) {
                    return fail(format!("the energy limit of {}", device.id), 0.0);
                }
            }
        }
        Ok(())
    }

    /// For each set of outputs and its interface voltage, a power flow that keeps the network's limits.
    fn solve(&self, cases: &[(&[Complex], f64)]) -> impl Iterator<Item = Result<Flow, Failure>> {
        let flows = cases
            .chunks(LANES)
            .flat_map(|it| self.day.solve_each(&self.figures, it));
        flows.map(|flow| match flow {
            None => fail("voltage collapse".into(), 0.0),
            Some((flow, worst)) if worst.amount <= ROUNDING => Ok(flow),
            Some((_, worst)) => fail(self.day.network.describe(worst.limit), 0.0),
        })
    }

    /// The proof is loose by how far a curve bends within the band, so it may hold for each half instead.
    fn prove_in_parts(&self, dispatch: &Dispatch, halvings: u8) -> Result<Drift, Unproven> {
        let (whole, [low, high]) = (self.prove(dispatch), self.day.band);
        // A proof by comparison networks slices the band by itself.
        let may_help = self.figures.has_ramps() && !self.day.is_compared();
        if whole.is_ok() || halvings == 0 || low == high || !may_help {
            return whole;
        }
        let ends = [0, 1].map(|end| dispatch.at_end(end).to_vec());
        let halfway = Vec::from_iter(ends[0].iter().zip(&ends[1]).map(|(a, b)| (a + b) / 2.0));
        let mut drift = Drift::default();
        // Split busbars may stand in both halves at once.
        let join = |all: &mut f64, own: f64| match self.day.split_busbars.is_empty() {
            true => *all = own.max(*all),
            false => *all += own,
        };
        for moved in 0..2 {
            let (mut day, mut ends) = (self.day.clone(), ends.clone());
            (day.band[moved], ends[moved]) = (day.middle_voltage(), halfway.clone());
            let half = Dispatch {
                middle: Vec::new(),
                ends: Some(ends),
            };
            let own = Judge::within(&day, self.period, self.figures.clone())
                .prove_in_parts(&half, halvings - 1)?;
            for (all, own) in [
                (&mut drift.drifts, own.drifts),
                (&mut drift.misses, own.misses),
            ] {
                let pairs = all.as_flattened_mut().iter_mut().zip(own.as_flattened());
                pairs.for_each(|(all, &own)| join(all, own));
            }
            join(&mut drift.play_mva, own.play_mva);
        }
        Ok(drift)
    }

    fn prove(&self, dispatch: &Dispatch) -> Result<Drift, Unproven> {
        let Some(model) = &self.model else {
            return Ok(Default::default());
        };
        let (day, mut figures) = (self.day, self.figures.clone());
        // A plant that is held below its forecast can lose that much less.
        let cap = |it: usize| f64::max(dispatch.at_end(0)[it].re, dispatch.at_end(1)[it].re);
        if !figures.shortfall.is_empty() {
            let within = day.shortfall_within(self.period, cap);
            for (given, within) in figures.shortfall.iter_mut().zip(within) {
                *given = given.min(within);
            }
        }
        let mut outputs = |_, end: usize, outputs: &mut [Complex32]| {
            for (output, &given) in outputs.iter_mut().zip(dispatch.at_end(end)) {
                *output = narrow(given);
            }
        };
        let model = model.as_ref().map_err(Clone::clone)?;
        let mut prover = Prover::new(model);
        let quick = prover.prove(&figures, &mut outputs, &[[0]], &[]);
        if model.compares(&figures).is_some() {
            return quick.map(Drift::from);
        }
        let thorough = |_| prover.confirm(&figures, &mut outputs, (&[[0]], &[]), &[]);
        let found = quick.or_else(thorough).or_else(|refusal| {
            let (Some(budget), Unproven::Centre { .. }) = (&self.budget, &refusal) else {
                return Err(refusal);
            };
            Prover::new(&model.as_last_resort(budget.clone()))
                .prove_period((self.period, &figures), &mut outputs, (&[[0]], &[]))
                .or(Err(refusal))
        });
        found.map(Drift::from)
    }
}

/// Whether `outputs`, per unit, keep every limit across the band and within the stated forecast
/// errors, and make `exchange` at the middle of the band.
pub fn holds(day: &Day, outputs: &[Complex], exchange: [f64; 2]) -> Result<(), Failure> {
    Judge::new(day).holds(&outputs.to_vec().into(), exchange)
}
