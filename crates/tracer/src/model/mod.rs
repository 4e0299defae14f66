//! The network and devices of a day, arranged for the search.
//!
//! Flows and voltages are worked out bus by bus, so limits are judged exactly. Prices, and the
//! Newton step, are worked out on **sections** of several buses each, which is far cheaper.

mod fold;
mod limbs;
mod nodes;
mod pairs;
mod partition;
mod sections;

use grid::{Day, Limit, narrow};
use num_complex::Complex32;

use crate::mesh::Mesh;
use fold::Folded;
pub(crate) use limbs::Limb;
pub(crate) use nodes::{Line, Nodes};
pub(crate) use pairs::Pairs;
use partition::Bounds;
use sections::Sections;
pub(crate) use sections::{Member, Section};

/// A device is small if its apparent power is within this share of the area's flexibility.
const SMALL_SHARE: f32 = 0.002;

/// What the search knows of a [`Day`]. Threads share one.
pub struct Model {
    /// Each comes after its parent. The first `core` are the interface and the loops, a bus each.
    pub(crate) sections: Vec<Section>,
    pub(crate) core: usize,
    pub(crate) members: Vec<Member>,
    /// The bus of each member.
    pub(crate) buses: Vec<usize>,
    /// The trees' lines that could reach their ratings, then the core's lines.
    pub(crate) lines: Vec<Line>,
    pub(crate) mesh: Option<Mesh>,
    pub(crate) limbs: Vec<Limb>,
    /// The places of the current limits that no limb has.
    pub(crate) ties: Vec<usize>,
    /// In order of member.
    pub(crate) devices: Vec<Device>,
    pub(crate) periods: Vec<Period>,
    /// The lowest and highest squared interface voltage.
    pub(crate) band: [f32; 2],
    /// The `w` at which each period's demand includes the shunts.
    pub(crate) usual_voltage: f32,
    /// The share of the devices' range that the lines could carry to the interface.
    pub(crate) carried_share: f32,
}

#[derive(Clone, Copy)]
pub(crate) struct Device {
    /// Among the day's flexible devices.
    pub index: usize,
    pub member: usize,
    pub section: usize,
    pub store: Option<usize>,
    pub q_range: [f32; 2],
    pub s_max: f32,
    /// The most P at which it still has all its range of Q.
    pub p_at_full_q: f32,
    /// Whether it is so small that a rectangle within its limits may stand in for them.
    pub is_small: bool,
    /// Where its position is kept if it moves alone. The sections have the first slots, and small
    /// devices the last.
    pub slot: usize,
}

pub(crate) struct Period {
    /// What each member's fixed loads and shunts draw.
    pub demand: Pairs,
    /// Each device's least and most P.
    pub p_range: Pairs,
    /// For each current limit's place, the squared voltage and the loading to keep free there.
    /// Empty if there is nothing to keep.
    pub reserves: Vec<[f32; 2]>,
}

impl Model {
    /// Takes about as long as reading every period of the day once.
    pub fn new(day: &Day) -> Self {
        let mut nodes = Nodes::new(day);
        let usual_voltage = day.middle_voltage().powi(2) as f32;
        let (figures, bounds) = read_periods(day, &nodes, usual_voltage);
        let folded = Folded::new(&mut nodes, &bounds);
        let Sections {
            sections,
            members,
            nodes: member_nodes,
            loaded: mut lines,
        } = Sections::new(day, &nodes, &folded.children, &bounds);
        let buses: Vec<usize> = member_nodes
            .iter()
            .map(|&node| nodes.nodes[node].bus)
            .collect();
        let devices = place_devices(day, &sections, &buses, bounds.whole_flexibility);
        let arrange = |(mut demand, p_range): Figures| {
            folded.share_out(&mut demand);
            Period {
                demand: Pairs::new(member_nodes.iter().map(|&node| demand[node])),
                p_range: Pairs::new(devices.iter().map(|device| p_range[device.index])),
                reserves: Vec::new(),
            }
        };
        let periods = figures.into_iter().map(arrange).collect();
        let mesh = (nodes.core > 1).then(|| Mesh::new(&day.network, &nodes, lines.len()));
        lines.extend(&nodes.core_lines);
        let (limbs, ties) = limbs::limbs(&day.network, &nodes, &sections);

        Self {
            devices,
            carried_share: carried_share(&nodes, &bounds),
            core: nodes.core,
            sections,
            members,
            buses,
            lines,
            mesh,
            limbs,
            ties,
            periods,
            band: day.band.map(|voltage| (voltage * voltage) as f32),
            usual_voltage,
        }
    }

    /// Makes the witnesses of a period leave room at each limit, beyond their margins. `room` gives
    /// it in per unit for a voltage, and as a share of the rating for a current.
    pub fn reserve(&mut self, period: usize, room: impl Fn(Limit) -> f64) {
        let of_line = |line: usize| room(Limit::Current(self.lines[line].branch)) as f32;
        let of_section = |section: &Section| {
            let voltage = |member: usize| {
                let at_ceiling = 2.0 * (-self.members[member].below_ceiling / section.ratio).sqrt();
                at_ceiling * room(Limit::HighVoltage(self.buses[member])) as f32
            };
            let lines = self.members[section.members.clone()]
                .iter()
                .filter_map(|member| member.loaded);
            [
                section.members.clone().map(voltage).fold(0.0, f32::max),
                lines.map(|line| of_line(line as usize)).fold(0.0, f32::max),
            ]
        };
        let links = self
            .mesh
            .iter()
            .flat_map(|mesh| &mesh.links)
            .map(|link| [0.0, of_line(link.line)]);
        self.periods[period].reserves = self.sections.iter().map(of_section).chain(links).collect();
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
        self.sections.len() + self.mesh.as_ref().map_or(0, |mesh| mesh.links.len())
    }

    /// The section whose voltage a current limit is judged at, and its rating.
    #[inline(always)]
    pub(crate) fn current_limit(&self, place: usize) -> (usize, f32) {
        match (place.checked_sub(self.sections.len()), &self.mesh) {
            (Some(link), Some(mesh)) => (
                mesh.links[link].to,
                self.lines[mesh.links[link].line].rating,
            ),
            _ => (place, self.sections[place].rating),
        }
    }
}

/// A period's demand by node, and each device's least and most P in the day's order.
type Figures = (Vec<Complex32>, Vec<Complex32>);

/// The periods, and the bounds that they set.
fn read_periods(day: &Day, nodes: &Nodes, usual_voltage: f32) -> (Vec<Figures>, Bounds) {
    let mut most_demand = vec![0.0_f32; nodes.nodes.len()];
    let mut most_doubt = vec![0.0_f64; nodes.nodes.len()];
    let mut widest = vec![[f32::INFINITY, f32::NEG_INFINITY]; day.devices.len()];
    let read = |period: usize| {
        let grid::Period {
            fixed,
            p_min,
            p_max,
            uncertainty,
            ..
        } = day.period(period);
        let demand: Vec<Complex32> = nodes
            .nodes
            .iter()
            .map(|node| node.shunt * usual_voltage - narrow(fixed[node.bus]))
            .collect();
        let p_range: Vec<Complex32> = p_min
            .iter()
            .zip(&p_max)
            .map(|(&least, &most)| Complex32::new(least as f32, most as f32))
            .collect();
        for (most, demand) in most_demand.iter_mut().zip(&demand) {
            *most = most.max(demand.norm_sqr());
        }
        for (most, radius) in most_doubt.iter_mut().zip(uncertainty) {
            *most = most.max(radius);
        }
        for (widest, range) in widest.iter_mut().zip(&p_range) {
            *widest = [widest[0].min(range.re), widest[1].max(range.im)];
        }
        (demand, p_range)
    };
    let periods = (0..day.periods).map(read).collect();

    // Each node's power lies within a box, plus a disc.
    let mut discs: Vec<f32> = (nodes.nodes.iter().zip(most_demand))
        .map(|(node, most)| most.sqrt() + most_doubt[node.bus] as f32)
        .collect();
    let mut boxes = vec![[Complex32::ZERO; 2]; discs.len()];
    for (device, [least, most]) in day.devices.iter().zip(widest) {
        let [low, high] = &mut boxes[nodes.node_of[device.bus]];
        *low += Complex32::new(least, device.q_min as f32);
        *high += Complex32::new(most, device.q_max as f32);
    }
    for (index, node) in nodes.nodes.iter().enumerate().skip(nodes.core).rev() {
        discs[node.parent] += discs[index];
        boxes[node.parent] = [0, 1].map(|side| boxes[node.parent][side] + boxes[index][side]);
    }
    let corner = |[low, high]: &[Complex32; 2]| high.re.max(-low.re).hypot(high.im.max(-low.im));
    let power = boxes
        .iter()
        .zip(&discs)
        .map(|(range, disc)| corner(range) + disc)
        .collect();
    let flexibility: Vec<f32> = boxes
        .iter()
        .map(|[low, high]| (high - low).norm() / 2.0)
        .collect();
    (
        periods,
        Bounds {
            whole_flexibility: flexibility[..nodes.core].iter().sum(),
            power,
            flexibility,
            fixed: discs,
        },
    )
}

fn place_devices(
    day: &Day,
    sections: &[Section],
    buses: &[usize],
    flexibility: f32,
) -> Vec<Device> {
    let mut places = vec![(0, 0); day.network.buses.len()];
    for (index, section) in sections.iter().enumerate() {
        for member in section.members.clone() {
            places[buses[member]] = (member, index);
        }
    }
    let place = |(index, device): (usize, &grid::Flexible)| Device {
        index,
        member: places[device.bus].0,
        section: places[device.bus].1,
        store: device.store,
        q_range: [device.q_min as f32, device.q_max as f32],
        s_max: device.s_max as f32,
        p_at_full_q: (device.s_max.powi(2) - device.q_max.max(-device.q_min).powi(2))
            .clamp(0.0, 1e18)
            .sqrt() as f32,
        is_small: device.s_max as f32 <= SMALL_SHARE * flexibility,
        slot: 0,
    };
    let mut devices: Vec<Device> = day.devices.iter().enumerate().map(place).collect();
    // Rings keep positions up to the last slot in use, so the likeliest singles come first.
    devices.sort_by_key(|device| (device.s_max.is_infinite(), device.is_small));
    for (device, slot) in devices.iter_mut().zip(sections.len()..) {
        device.slot = slot;
    }
    devices.sort_by_key(|device| device.member);
    devices
}

fn carried_share(nodes: &Nodes, bounds: &Bounds) -> f32 {
    let mut carried = bounds.flexibility.clone();
    for (index, node) in nodes.nodes.iter().enumerate().skip(nodes.core).rev() {
        carried[node.parent] -= bounds.flexibility[index] - carried[index].min(node.line.rating);
    }
    (carried[..nodes.core].iter().sum::<f32>() / bounds.whole_flexibility).min(1.0)
}
