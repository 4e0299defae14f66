//! A sweep lets each forecast error point the worst way for every branch in turn, and for a flow and its voltage apart.
//! This goes outwards from one limit instead, and finds what each bus's error is worth to that.
//!
//! It puts each row's equations into Re(a y_F) + b y_w. The sweep's own deviation bounds all that is left over.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use super::Blends;
use super::gains::Gains;
use super::sweep::{Deviation, Sweeper};
use super::terms::Term;
use super::tube::Tube;
use crate::network::Part;
use crate::numbers::{Disc, Interval};

pub struct Outwards<'a> {
    blends: &'a Blends<'a>,
    within: (&'a Tube, &'a Sweeper<'a>),
    /// For each witness, once a limit has needed them.
    errors: OnceCell<BTreeMap<usize, Errors>>,
}

/// Of the loads, and of the plants.
struct Errors {
    gains: Gains,
    terms: [Term; 2],
    deviations: [Deviation; 2],
}

impl<'a> Outwards<'a> {
    pub fn new(blends: &'a Blends<'a>, within: (&'a Tube, &'a Sweeper<'a>)) -> Self {
        Self {
            blends,
            within,
            errors: OnceCell::new(),
        }
    }

    fn errors(&self, k: usize) -> &Errors {
        let (blends, (tube, sweeper)) = (self.blends, self.within);
        let find = |(&k, star)| {
            let gains = blends.gains(star, [&Tube::none(blends.network.len()), tube]);
            let terms = blends.error_terms(k);
            let deviations = terms
                .each_ref()
                .map(|it| sweeper.deviation(&gains, it, None));
            (
                k,
                Errors {
                    gains,
                    terms,
                    deviations,
                },
            )
        };
        &self
            .errors
            .get_or_init(|| blends.skeleton.vertices.iter().map(find).collect())[&k]
    }

    /// Holds Re(a y_F) + b y_w at one bus, for one `kind` of witness k's error.
    pub fn bound(
        &self,
        (k, kind): (usize, usize),
        at: usize,
        (a, b): (Disc, Interval),
    ) -> Interval {
        let (
            network,
            Errors {
                gains,
                terms,
                deviations,
            },
        ) = (self.blends.network, self.errors(k));
        self.blends.skeleton.budget.spend(network.len());
        let (term, y) = (&terms[kind], &deviations[kind]);

        // Its w is a sum of steps, from the first bus above it that no plain branch feeds.
        let (mut top, mut is_on_path, mut is_plain) =
            (at, vec![false; network.len()], vec![true; network.len()]);
        for &part in network.parts.iter().rev() {
            match part {
                Part::Branch { bus, parent, .. } if bus == top && network.held[bus].is_none() => {
                    (is_on_path[bus], top) = (true, parent);
                }
                Part::Branch { .. } => (),
                Part::Mesh(index) => is_plain[network.meshes[index].root()] = false,
            }
        }
        (self.blends.period.responses.iter()).for_each(|it| is_plain[it.bus] = false);

        // What each unit of a flow that joins a bus's F is worth.
        let (mut sum, mut worths) = (y.w[top] * b, vec![Disc::ZERO; network.len()]);
        for &part in &network.parts {
            let Part::Branch {
                bus,
                parent,
                z,
                z_squared,
            } = part
            else {
                continue;
            };
            let mut per_flow = worths[parent] + if bus == at { a } else { Disc::ZERO };
            let mut per_loss = -(worths[parent] * z.disc.conj()).re();
            if is_on_path[bus] {
                per_flow += z.disc * (b * 2.0);
                per_loss = per_loss - z_squared * b;
                sum = sum + term.steps[bus] * b;
            }
            let (gamma, rest) = gains.split_loss(bus, y.f[bus], y.w[bus]);
            per_flow += Disc::of(gamma.conj()) * per_loss;
            sum = sum + per_loss * rest;
            if is_plain[bus] {
                let leak = (per_flow * network.slopes[bus].disc).re() * y.w[bus];
                (sum, worths[bus]) = (sum + term.flows[bus].along(per_flow) + leak, per_flow);
            } else {
                sum = sum + y.f[bus].along(per_flow);
            }
        }
        sum
    }
}
