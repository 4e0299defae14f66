//! A strand, from its own equations. The reference's proof needs none, since it follows every bus.

use grid::Complex;

use super::network::{Network, inverse};

/// Lists are by its buses. With a and b for its ends, e = α e_a + (1 - α) e_b + Z i.
pub struct Strand {
    pub alphas: Vec<Complex>,
    pub z: Vec<Vec<Complex>>,
    /// What each end gets of a bus's current, while both are held.
    pub shares: Vec<[Complex; 2]>,
}

impl Network {
    pub fn strand(&self, ends: [usize; 2], buses: &[usize]) -> Strand {
        let z = inverse(self.admittances(&ends, buses));
        let alpha = |row: &Vec<Complex>| {
            let parts = row.iter().zip(buses);
            parts.map(|(z, &k)| z * self.coupling(k, ends[0])).sum()
        };
        let share = |end: usize, k: usize| {
            let parts = buses.iter().zip(&z);
            parts.map(|(&j, row)| self.coupling(end, j) * row[k]).sum()
        };
        Strand {
            alphas: z.iter().map(alpha).collect(),
            shares: (0..buses.len())
                .map(|k| ends.map(|end| share(end, k)))
                .collect(),
            z,
        }
    }
}
