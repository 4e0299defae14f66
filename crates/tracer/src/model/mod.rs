//! The network and devices of a day, arranged for the search.
//!
//! Flows and voltages are worked out at every bus that could meet a limit. Prices, and the
//! Newton step, are worked out on **sections** of several buses each, which is far cheaper.

mod bounds;
mod chains;
mod devices;
mod fold;
mod groups;
mod levels;
mod limbs;
mod lines;
mod nodes;
mod pairs;
mod partition;
mod periods;
mod reserves;
mod sections;

use std::sync::OnceLock;

use grid::Day;

use crate::LANES;
use crate::following;
use crate::mesh::Mesh;
use bounds::{Bounds, Extremes};
pub(crate) use devices::Device;
use fold::Folded;
pub(crate) use levels::Level;
pub(crate) use limbs::Limb;
pub(crate) use lines::{CoreLine, END_SITES, Line};
use nodes::Node;
pub(crate) use nodes::{MeshNodes, Nodes};
pub(crate) use pairs::Pairs;
pub use periods::Period;
use periods::Periods;
pub use reserves::Calibration;
use sections::Sections;
pub(crate) use sections::{Member, Section};

/// What the search knows of a [`Day`]. Threads share one.
pub struct Model {
    /// Each comes after its parent. The first `core` are the interface and the loops, a bus each.
    pub(crate) sections: Vec<Section>,
    pub(crate) core: usize,
    pub(crate) members: Vec<Member>,
    /// The bus of each member.
    pub(crate) buses: Vec<usize>,
    /// The trees' lines that could reach their ratings.
    pub(crate) lines: Vec<Line>,
    /// Those of all lines, by site.
    stretches: Vec<(f32, f32)>,
    pub(crate) meshes: Vec<Mesh>,
    /// For each line of the meshes, the section whose voltage its current is judged at, and its rating.
    links: Vec<(usize, f32)>,
    pub(crate) trunk: Level,
    pub(crate) grids: Level,
    pub(crate) whole: Level,
    /// Whether an iteration on the trunk alone is much cheaper than one on the whole.
    pub(crate) has_small_trunk: bool,
    pub(crate) limbs: Vec<Limb>,
    /// The places of the current limits that no limb has.
    pub(crate) ties: Vec<usize>,
    /// In order of member.
    pub(crate) devices: Vec<Device>,
    /// Of the day's devices, in its order.
    pub(crate) curves: Vec<Option<Box<grid::Curve>>>,
    /// The sections that regulators hold.
    pub(crate) held: Vec<usize>,
    /// Those with a curve of the voltage.
    pub(crate) steep: Vec<usize>,
    pub(crate) periods: Periods,
    /// For each of the day's periods.
    pub(crate) responses: Vec<Vec<grid::Response>>,
    pub(crate) response_sites: Vec<following::Site>,
    /// The lowest and highest squared interface voltage.
    pub(crate) band: [f32; 2],
    /// The `w` at which each period's demand includes the shunts.
    pub(crate) usual_voltage: f32,
    /// The share of the devices' range that the lines could carry to the interface.
    pub(crate) carried_share: f32,
}

impl Model {
    /// With every period open. That takes about as long as reading each once.
    pub fn new(day: &Day) -> Self {
        let model = Self::closed(day);
        (0..day.periods).for_each(|period| model.open(period, model.read(day, period)));
        model
    }

    /// With no period [open](Self::open). It suits them all, whichever are opened.
    pub fn closed(day: &Day) -> Self {
        let mut nodes = Nodes::new(day);
        let usual_voltage = day.middle_voltage().powi(2) as f32;
        let own = |node: &Node| (node.bus, node.shunt * usual_voltage);
        let shunts = Vec::from_iter(nodes.nodes.iter().map(own));
        let responses = Vec::from_iter((0..day.periods).map(|period| day.responses(period)));
        let extremes = Extremes::new(day, &shunts, &responses);
        let bounds = Bounds::new(day, &nodes, &extremes);
        let (folded, children) = Folded::new(&mut nodes, &bounds);
        let Sections {
            sections,
            members,
            nodes: member_nodes,
            loaded: lines,
        } = Sections::new(day, &nodes, &children, &bounds);
        let buses: Vec<usize> = member_nodes
            .iter()
            .map(|&node| nodes.nodes[node].bus)
            .collect();
        let devices = devices::place(
            day,
            &sections,
            &buses,
            &extremes.p_range,
            bounds.whole_flexibility,
        );
        let mut node_members = vec![0; nodes.nodes.len()];
        for (member, &node) in member_nodes.iter().enumerate() {
            node_members[node] = member;
        }
        let mesh = |own| Mesh::new(&day.network, &nodes, own, &node_members, sections.len());
        let meshes: Vec<Mesh> = nodes
            .meshes
            .iter()
            .filter(|it| !it.lines.is_empty())
            .map(mesh)
            .collect();
        let [trunk, grids, whole] = Level::split(&sections, nodes.core, &meshes);
        let (limbs, ties) = limbs::limbs(&nodes, &sections);
        let all_lines = (nodes.core_lines.iter().flat_map(|it| &it.lines)).chain(&lines);
        let mut stretches = Vec::from_iter(all_lines.flat_map(Line::stretches));
        stretches.sort_by(|a, b| a.0.total_cmp(&b.0));
        let response_sites = following::sites(day, &nodes, &sections, &member_nodes);

        Self {
            stretches,
            steep: following::steep(&response_sites, &responses[0]),
            response_sites,
            responses,
            held: (0..sections.len())
                .filter(|&it| sections[it].held.is_some())
                .collect(),
            devices,
            curves: day.devices.iter().map(|it| it.curve.clone()).collect(),
            carried_share: bounds.carried_share(&nodes),
            core: nodes.core,
            has_small_trunk: trunk.is_small_part_of(&whole, &sections),
            links: nodes
                .core_lines
                .iter()
                .map(|line| (line.to, line.rating))
                .collect(),
            trunk,
            grids,
            whole,
            sections,
            members,
            buses,
            lines,
            meshes,
            limbs,
            ties,
            periods: Periods {
                open: vec![OnceLock::new(); 2 * day.periods],
                nodes: shunts,
                folded,
                member_nodes,
            },
            band: day.band.map(|voltage| (voltage * voltage) as f32),
            usual_voltage,
        }
    }

    /// The first lane's period and the one other, if the lanes have no more and both have the same loads.
    pub(crate) fn pair(&self, periods: [usize; LANES]) -> Option<[&Period; 2]> {
        let first = periods[0];
        let other = periods.into_iter().find(|&it| it != first).unwrap_or(first);
        let pair = [first, other].map(|it| &self.periods[it]);
        let is_all = periods.iter().all(|&it| it == first || it == other);
        (is_all && pair[0].origin == pair[1].origin).then_some(pair)
    }

    /// The stretch of a line's end.
    pub(crate) fn stretch(&self, site: f32) -> f32 {
        let place = (self.stretches).binary_search_by(|it| it.0.total_cmp(&site));
        place.map_or(1.0, |place| self.stretches[place].1)
    }

    /// The most stubs that a walk has set aside at once.
    pub(crate) fn deepest_nest(&self) -> usize {
        let depths = self.members.iter().scan(0, |depth, member| {
            *depth -= member.forks;
            Some(*depth as usize)
        });
        depths.max().unwrap_or(0)
    }

    /// How many current limits there are: one for each section, then one for each line of the core.
    pub(crate) fn current_limits(&self) -> usize {
        self.sections.len() + self.links.len()
    }

    /// The section whose voltage a current limit is judged at, and its rating.
    #[inline(always)]
    pub(crate) fn current_limit(&self, place: usize) -> (usize, f32) {
        match place.checked_sub(self.sections.len()) {
            Some(link) => self.links[link],
            None => (place, self.sections[place].rating),
        }
    }
}
