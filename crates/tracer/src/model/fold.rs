//! Folds away the buses of the trees that have no flexible device and can't be the first to meet a limit.
//!
//! A bus between two others shares its load between them, in the proportion that leaves their
//! voltages as they were. Its two lines become one.

use num_complex::Complex32;

use super::bounds::Bounds;
use super::nodes::Nodes;

/// The most that a folded bus's load could bend the voltage along its line, per unit. That shows only
/// where the flow turns round within the line, which is seldom near a limit.
const MOST_BEND: f32 = 1e-3;
/// The most that could drop on the way to a dead end that is folded.
const MOST_DROP: f32 = 2e-5;

/// The nodes that are gone.
pub struct Folded {
    /// From the leaves up.
    folds: Vec<Fold>,
}

struct Fold {
    node: usize,
    above: usize,
    below: usize,
    /// Of its load, what goes to the node below.
    share: Complex32,
}

impl Folded {
    /// Lengthens the lines in `nodes` that take another's place. It also returns each node's children,
    /// among which no folded node is.
    pub fn new(nodes: &mut Nodes, bounds: &Bounds) -> (Self, Vec<Vec<usize>>) {
        let mut children = vec![Vec::new(); nodes.nodes.len()];
        let mut folds = Vec::new();
        for index in (nodes.trees..nodes.nodes.len()).rev() {
            let node = nodes.nodes[index];
            let Some(fold) = Fold::of(index, &children[index], nodes, bounds) else {
                children[node.parent].push(index);
                continue;
            };
            if let Some(child) = children[index].pop() {
                nodes.nodes[child].line.impedance += node.line.impedance;
                children[node.parent].push(child);
            }
            nodes.nodes[fold.below].shunt += node.shunt;
            folds.push(fold);
        }
        (Self { folds }, children)
    }

    /// Moves the folded nodes' demand to those that are left.
    pub fn share_out(&self, demand: &mut [Complex32]) {
        for fold in &self.folds {
            let own = demand[fold.node];
            demand[fold.below] += own * fold.share;
            demand[fold.above] += own - own * fold.share;
        }
    }
}

impl Fold {
    fn of(index: usize, children: &[usize], nodes: &Nodes, bounds: &Bounds) -> Option<Self> {
        let (node, above) = (&nodes.nodes[index], nodes.nodes[index].parent);
        let is_ordinary = |index: usize| {
            let other = &nodes.nodes[index];
            other.held.is_none()
                && other.limits == nodes.nodes[above].limits
                && !bounds.is_loaded(index, &other.line)
        };
        let fold = |below, share| Self {
            node: index,
            above,
            below,
            share,
        };
        let impedance = node.line.impedance;
        match *children {
            _ if node.has_device || node.is_steep || !is_ordinary(index) => None,
            [] if impedance.norm() * bounds.power[index] <= MOST_DROP => {
                Some(fold(above, Complex32::ZERO))
            }
            [child] if is_ordinary(child) => {
                let onward = nodes.nodes[child].line.impedance;
                let bend = onward.norm() * (bounds.fixed[index] - bounds.fixed[child]);
                // Lines that oppose each other, as a capacitor does, hide a peak between them.
                let is_onward = (impedance * onward.conj()).re > 0.0;
                let share = (impedance / (impedance + onward)).conj();
                (bend <= MOST_BEND && is_onward).then(|| fold(child, share))
            }
            _ => None,
        }
    }
}
