//! How the exchange and the network's limits follow the devices' outputs, near a solved power flow.
//!
//! Voltages are `Z i` for the currents `i = conj(s / v)`. So a figure that moves by `Re(w · dv)` moves by
//! `Re(y · di)`, where `y` is `w` through the transpose of `Z`. Regulators, and equipment that answers
//! its voltage, are left out: the next power flow shows what they did.

use grid::{Complex, Day, Limit, Period};

/// A device is left out of a limit's row if it has less than this share of the greatest effect.
const FAINT: f64 = 2e-3;

/// Each device's effect on some figure, for a unit of P and of Q.
pub type Weights = Vec<(u32, Complex)>;

/// A limit, taken as straight where it was met. A current's is a tangent to its circle.
#[derive(Clone, Copy)]
pub struct Edge {
    pub limit: Limit,
    /// For a current: what the voltages at the branch's ends are multiplied by.
    tangent: [Complex; 2],
}

impl Edge {
    pub fn new(day: &Day, limit: Limit, voltages: &[Complex]) -> Self {
        let tangent = match limit {
            Limit::Current(index) => {
                let branch = &day.network.branches[index];
                let (port, [from, to]) = (branch.two_port(), branch.limits);
                let ends = [
                    [port.ff / from, port.ft / from],
                    [port.tf / to, port.tt / to],
                ];
                let loading =
                    |[a, b]: [Complex; 2]| a * voltages[branch.from] + b * voltages[branch.to];
                let end = ends[usize::from(loading(ends[1]).norm() > loading(ends[0]).norm())];
                let turn = loading(end).conj() / loading(end).norm().max(f64::MIN_POSITIVE);
                end.map(|it| it * turn)
            }
            _ => Default::default(),
        };
        Self { limit, tangent }
    }

    /// As [`grid::Excess::amount`].
    pub fn excess(&self, day: &Day, voltages: &[Complex]) -> f64 {
        let terms = self.terms(day, voltages).into_iter();
        let sum: f64 = terms.map(|(bus, it)| (it * voltages[bus]).re).sum();
        sum - match self.limit {
            Limit::LowVoltage(bus) => -day.network.buses[bus].v_min,
            Limit::HighVoltage(bus) => day.network.buses[bus].v_max,
            Limit::Current(_) => 1.0,
        }
    }

    fn terms(&self, day: &Day, voltages: &[Complex]) -> [(usize, Complex); 2] {
        let size = |bus: usize| voltages[bus].conj() / voltages[bus].norm();
        match self.limit {
            Limit::LowVoltage(bus) => [(bus, -size(bus)), (0, Complex::ZERO)],
            Limit::HighVoltage(bus) => [(bus, size(bus)), (0, Complex::ZERO)],
            Limit::Current(index) => {
                let branch = &day.network.branches[index];
                [(branch.from, self.tangent[0]), (branch.to, self.tangent[1])]
            }
        }
    }
}

/// A solved power flow.
pub struct Point<'a> {
    pub day: &'a Day,
    pub figures: &'a Period,
    pub outputs: &'a [Complex],
    pub voltages: &'a [Complex],
}

impl Point<'_> {
    /// Of the exchange's P and Q, with the losses. Each has only the devices' own part: otherwise they
    /// would trade Q for a few watts.
    pub fn of_exchange(&self) -> [Weights; 2] {
        let (day, voltages) = (self.day, self.voltages);
        let lossless = transposed(day, vec![Complex::ZERO; voltages.len()], -voltages[0]);
        // A bus's current changes with its voltage too.
        let mut feedback = day.injections(self.figures, self.outputs);
        for ((it, own), voltage) in feedback.iter_mut().zip(lossless).zip(voltages) {
            *it *= -(own * voltage * voltage).conj() / voltage.norm_sqr().powi(2);
        }
        [Complex::ONE, Complex::I].map(|axis| {
            let turned = feedback.iter().map(|it| it * axis.conj()).collect();
            let effects = transposed(day, turned, -voltages[0] * axis);
            let own = |it: Complex| axis * (it * axis.conj()).re;
            (0..).zip(self.by_device(&effects, own)).collect()
        })
    }

    /// Of a limit's excess, over the greatest of them, which comes second. `None` if no device has any effect.
    pub fn of_edge(&self, edge: &Edge) -> Option<(Weights, f64)> {
        let mut terms = vec![Complex::ZERO; self.voltages.len()];
        for (bus, term) in edge.terms(self.day, self.voltages) {
            terms[bus] += term;
        }
        let effects = transposed(self.day, terms, Complex::ZERO);
        let weights = Vec::from_iter(self.by_device(&effects, |it| it));
        let most = weights
            .iter()
            .map(Complex::norm_sqr)
            .fold(0.0, f64::max)
            .sqrt();
        let scaled = (0..).zip(weights.iter().map(|it| it / most));
        let clear = scaled.filter(|it| it.1.norm_sqr() > FAINT * FAINT);
        (most > 0.0).then(|| (clear.collect(), most))
    }

    /// The `part` of each device's effect that counts. One whose Q is on a curve has it all in its P.
    fn by_device(
        &self,
        effects: &[Complex],
        part: impl Fn(Complex) -> Complex,
    ) -> impl Iterator<Item = Complex> {
        let devices = self.day.devices.iter().enumerate();
        devices.map(move |(index, device)| {
            let voltage = self.voltages[device.bus];
            let effect = effects[device.bus] * voltage / voltage.norm_sqr();
            match device.curve_during(self.figures.p_max[index]) {
                Some(curve) => {
                    (effect.re + effect.im * curve.slope_below(self.outputs[index].re)).into()
                }
                None => part(effect),
            }
        })
    }
}

/// [`grid::Factor::solve`] for the transposed matrix, with `root` in the interface's place.
fn transposed(day: &Day, mut values: Vec<Complex>, root: Complex) -> Vec<Complex> {
    let factor = &day.flow.factor;
    for bus in (1..values.len()).rev() {
        let own = values[bus];
        for entry in factor.entries_of(bus) {
            values[entry.bus] += entry.backward * own;
        }
    }
    values[0] = root;
    for bus in 1..values.len() {
        let from_above = factor
            .entries_of(bus)
            .iter()
            .map(|it| it.forward * values[it.bus]);
        values[bus] = values[bus] * factor.inverse_pivots[bus] + from_above.sum::<Complex>();
    }
    values
}
