//! Finds the worst limit of eight solved cases at once.

use crate::lanes::{C64s, F64, F64s, Simd, prelude::*};
use crate::{Complex, Excess, Limit, Network, TwoPort};

/// A network's limits, laid out for one pass.
#[derive(Clone, Debug)]
pub(super) struct Limits {
    voltages: Vec<[f64; 2]>,
    /// For each rated branch: its index, its ends, and its admittances over each end's limit.
    loadings: Vec<(usize, [usize; 2], TwoPort)>,
}

/// In each lane, the largest figure so far and the index that it came from.
struct Largest<S: Simd> {
    figure: F64<S>,
    index: F64<S>,
}

impl<S: Simd> Largest<S> {
    #[inline(always)]
    fn new(simd: S) -> Self {
        Self {
            figure: F64::splat(simd, f64::NEG_INFINITY),
            index: F64::splat(simd, 0.0),
        }
    }

    #[inline(always)]
    fn offer(&mut self, figure: F64<S>, index: usize) {
        let is_larger = figure.simd_gt(self.figure);
        self.figure = is_larger.select(figure, self.figure);
        self.index = is_larger.select(F64::splat(figure.simd, index as u32 as f64), self.index);
    }

    #[inline(always)]
    fn excess(&self, lane: usize, limit: fn(usize) -> Limit) -> Excess {
        let [amount, index] = [self.figure, self.index].map(|lanes| F64s::from(lanes).0[lane]);
        Excess {
            limit: limit(index as usize),
            amount,
        }
    }
}

impl Limits {
    pub fn new(network: &Network) -> Self {
        let rated = network
            .branches
            .iter()
            .enumerate()
            .filter(|(_, branch)| branch.is_rated());
        let loadings = rated.map(|(index, branch)| {
            let (TwoPort { ff, ft, tf, tt }, [from, to]) = (branch.two_port(), branch.limits);
            (
                index,
                [branch.from, branch.to],
                TwoPort {
                    ff: ff / from,
                    ft: ft / from,
                    tf: tf / to,
                    tt: tt / to,
                },
            )
        });
        Self {
            voltages: network
                .buses
                .iter()
                .map(|bus| [bus.v_min, bus.v_max])
                .collect(),
            loadings: loadings.collect(),
        }
    }

    pub fn excesses(&self, voltages: &[Complex]) -> Vec<f64> {
        let mut all = Vec::with_capacity(2 * voltages.len() + self.loadings.len());
        for (voltage, [v_min, v_max]) in voltages.iter().zip(&self.voltages) {
            let size = voltage.norm_sqr().sqrt();
            all.extend([v_min - size, size - v_max]);
        }
        all.extend(self.loadings.iter().map(|(_, [from, to], port)| {
            let [from, to] = port.currents(voltages[*from], voltages[*to]);
            from.norm_sqr().max(to.norm_sqr()).sqrt() - 1.0
        }));
        all
    }

    #[inline(always)]
    pub fn worst<S: Simd>(&self, simd: S, voltages: &[C64s]) -> [Excess; C64s::LANES] {
        let (mut low, mut high, mut current) =
            (Largest::new(simd), Largest::new(simd), Largest::new(simd));
        for (bus, (voltage, &[v_min, v_max])) in voltages.iter().zip(&self.voltages).enumerate() {
            let size = voltage.load(simd).norm();
            let size = size
                .is_nan()
                .select(F64::splat(simd, f64::NEG_INFINITY), size);
            low.offer(-size + v_min, bus);
            high.offer(size - v_max, bus);
        }
        for (branch, [from, to], port) in &self.loadings {
            let (from, to) = (voltages[*from].load(simd), voltages[*to].load(simd));
            let ends = [
                from.mul_add(port.ff, to * port.ft),
                from.mul_add(port.tf, to * port.tt),
            ];
            current.offer(ends[0].norm_sqr().max(ends[1].norm_sqr()), *branch);
        }
        // With no rated branch this is NaN, which is never the larger below.
        current.figure = current.figure.sqrt() - 1.0;
        std::array::from_fn(|lane| {
            let others = [
                high.excess(lane, Limit::HighVoltage),
                current.excess(lane, Limit::Current),
            ];
            let larger = |worst: Excess, other: Excess| {
                if other.amount > worst.amount {
                    other
                } else {
                    worst
                }
            };
            others
                .into_iter()
                .fold(low.excess(lane, Limit::LowVoltage), larger)
        })
    }
}
