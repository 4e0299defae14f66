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
mod reserves;
mod sections;

use grid::{Day, narrow};
use num_complex::Complex32;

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
    pub(crate) periods: Vec<Period>,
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

#[derive(Clone)]
pub(crate) struct Period {
    /// The day's period that it is, or is a copy of.
    pub origin: usize,
    /// What each member's fixed loads and shunts draw.
    pub demand: Pairs,
    /// Each device's least and most P.
    pub p_range: Pairs,
    /// For each current limit's place, the squared voltage to keep free above the floors and below the
    /// ceilings there, and the loading. Empty if there is nothing to keep.
    pub reserves: Vec<[f32; 3]>,
}

impl Model {
    /// Takes about as long as reading every period of the day once.
    pub fn new(day: &Day) -> Self {
        let mut nodes = Nodes::new(day);
        let usual_voltage = day.middle_voltage().powi(2) as f32;
        let mut extremes = Extremes::new(day);
        let mut responses = Vec::new();
        let read = |period| {
            let period = day.offered(period);
            let figures = Figures::new(day, &period, &nodes, usual_voltage);
            extremes.include(&figures.demand, &figures.p_range, &period.uncertainty);
            extremes.allow_for(day, &period.responses);
            responses.push(period.responses);
            figures
        };
        let figures: Vec<Figures> = (0..day.periods).map(read).collect();
        let bounds = Bounds::new(day, &nodes, &extremes);
        let folded = Folded::new(&mut nodes, &bounds);
        let Sections {
            sections,
            members,
            nodes: member_nodes,
            loaded: lines,
        } = Sections::new(day, &nodes, &folded.children, &bounds);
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
        let arrange = |(origin, mut figures): (usize, Figures)| {
            folded.share_out(&mut figures.demand);
            Period {
                origin,
                demand: Pairs::new(member_nodes.iter().map(|&node| figures.demand[node])),
                p_range: Pairs::new(
                    devices
                        .iter()
                        .map(|device| figures.p_range[device.index as usize]),
                ),
                reserves: Vec::new(),
            }
        };
        let periods = figures.into_iter().enumerate().map(arrange).collect();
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

        Self {
            stretches,
            response_sites: following::sites(day, &nodes, &sections, &member_nodes),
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
            periods,
            band: day.band.map(|voltage| (voltage * voltage) as f32),
            usual_voltage,
        }
    }

    /// Adds a copy of a period, which may get other ranges and reserves. Returns its number.
    pub fn copy_period(&mut self, period: usize) -> usize {
        self.periods.push(self.periods[period].clone());
        self.periods.len() - 1
    }

    /// Gives each of the day's devices another `range` of power in a period. None may be wider than the day's.
    pub fn restrict(&mut self, period: usize, range: impl Fn(usize) -> [f32; 2]) {
        let before = self.periods[period].p_range.all();
        let ranges = self.devices.iter().zip(before).map(|(device, before)| {
            let range = range(device.index as usize);
            // It stays above the knee of its curve.
            if device.has_curve {
                range.map(|it| it.max(before[0]))
            } else {
                range
            }
        });
        self.periods[period].p_range =
            Pairs::new(ranges.map(|[low, high]| Complex32::new(low, high)));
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

/// A period, before it is put in the model's order.
struct Figures {
    /// By node.
    demand: Vec<Complex32>,
    /// Each device's least and most P, in the day's order.
    p_range: Vec<Complex32>,
}

impl Figures {
    fn new(day: &Day, period: &grid::Period, nodes: &Nodes, usual_voltage: f32) -> Self {
        let demand = |node: &Node| node.shunt * usual_voltage - narrow(period.fixed[node.bus]);
        let ranges = period
            .p_min
            .iter()
            .zip(&period.p_max)
            .zip(day.devices.iter());
        let ranges = ranges.map(|((&least, &most), device)| {
            Complex32::new(device.least_offered(least, most) as f32, most as f32)
        });
        Self {
            demand: nodes.nodes.iter().map(demand).collect(),
            p_range: ranges.collect(),
        }
    }
}
