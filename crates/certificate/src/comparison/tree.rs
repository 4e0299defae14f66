//! A network in branch flows, with its taps taken out and its loops opened.

use std::cmp::Reverse;
use std::ops::Range;

use grid::{Complex, Day, Opened, narrow};
use num_complex::Complex32;

use super::mesh::{Member, Mesh};
use super::span::{LANES, UNIT, outward};

/// Feeders don't affect each other, so each block of them is swept while it is in the cache.
const LEAST_BLOCK: usize = 96;
/// The roundings in one row's formulas, besides those in adding it to its siblings.
const ROUNDINGS: usize = 16;
/// Charging up to this share of a rating is simply taken off it.
const SMALL_OFFSET: f64 = 0.005;
/// The interface's own row has limits this far outside the band, in per unit.
const ROOT_ROOM: f64 = 0.01;

#[derive(Clone, Debug)]
pub struct Tree {
    /// Each comes before all below it. The first has what the interface's own bus gives, and no impedance.
    pub rows: Vec<Row>,
    pub blocks: Vec<Block>,
    /// By bus.
    pub row_of: Vec<usize>,
    /// By flexible device: the columns of its P, its Q, and what it may lack.
    pub columns: Vec<[usize; 3]>,
    /// The flexible devices that have a Q(P) curve, by block.
    pub plants: Vec<Plant>,
    /// One witness's columns at one end of the band, in lanes.
    pub width: usize,
    pub depth: usize,
    pub busbars: usize,
    /// About what the losses gain with the square of the flexible devices' power, if each gives its share of that.
    pub losses: Complex,
}

/// A bus, and the branch to its parent.
#[derive(Clone, Debug, Default)]
pub struct Row {
    pub bus: usize,
    /// Its place in lists by bus. Those of the copies that end opened branches come after all buses.
    pub place: usize,
    /// The one of its parallel branches whose rating binds first.
    pub branch: usize,
    /// It is 1 next to the interface.
    pub depth: usize,
    /// The depth that gains its flow, and that its step starts from. In a mesh, that is the interface's.
    pub above: usize,
    pub is_meshed: bool,
    /// Whether the row before it gains its flow, and whether it gains that of any but the row after it.
    pub is_next: bool,
    pub has_others: bool,
    /// Its place among its block's buses that have flexible devices.
    pub site: Option<u32>,
    pub z: Complex,
    pub r: f32,
    pub x: f32,
    /// 2x̂, which is 0 for a capacitor.
    pub reactance: f32,
    /// Whether r and x are both positive.
    pub is_inductive: bool,
    /// |z|, and its square.
    pub size: f32,
    pub square: f32,
    /// What its squared voltage has been multiplied by.
    pub scale: f64,
    /// What its shunts inject for each unit of W.
    pub shunt: Complex,
    /// Of W, rounded outwards.
    pub limits: [f32; 2],
    /// A current in its impedance that keeps each rating whose end has little charging.
    pub rating: f32,
    /// Each other rating: |F + cW| ≤ I√W, for this c and I.
    pub discs: Vec<(Complex32, f32)>,
    /// No lawful current in its impedance is greater.
    pub most_current: f32,
    /// If a regulator holds it: the range of W at the middle of the dead band, and over all of it.
    pub held: Option<[[f32; 2]; 2]>,
    /// The share of its flows' size that covers their rounding.
    pub slack: f32,
}

#[derive(Clone, Copy, Debug)]
pub struct Plant {
    pub device: usize,
    pub site: usize,
    /// Where a witness has its P.
    pub column: usize,
}

/// Whole feeders of one busbar. Its columns are each site's P, each site's Q, each plant's P, and what each site may lack.
#[derive(Clone, Debug)]
pub struct Block {
    pub rows: Range<usize>,
    pub busbar: usize,
    pub sites: usize,
    pub plants: Range<usize>,
    /// Its first column, which starts a set of lanes.
    pub first: usize,
    /// A mesh has a block to itself.
    pub mesh: Option<Mesh>,
}

impl Block {
    /// How many columns it has before those of what its sites may lack.
    pub fn certain(&self) -> usize {
        2 * self.sites + self.plants.len()
    }
}

impl Tree {
    /// `None` unless the network can be compared.
    pub fn new(day: &Day) -> Option<Self> {
        let network = &day.network;
        let Opened {
            mut parents,
            openings,
        } = Opened::new(network)?;
        let buses = Vec::from_iter((0..parents.len()).chain(openings.iter().map(|it| it[1])));
        parents.extend(openings.iter().map(|it| it[0]));
        let (real, count) = (network.buses.len(), buses.len());
        let (mut feeds, mut children) = (vec![Vec::new(); count], vec![Vec::new(); count]);
        for (index, branch) in network.branches.iter().enumerate() {
            let ends @ [near, far] = [branch.from.min(branch.to), branch.from.max(branch.to)];
            let place = match openings.iter().position(|&it| it == ends) {
                Some(opening) => real + opening,
                None if parents[far] == near => far,
                None => near,
            };
            if feeds[place].is_empty() {
                children[parents[place]].push(place);
            }
            feeds[place].push(index);
        }
        let busbar = |place: usize| {
            let mut heads = day.split_busbars.iter();
            heads.position(|it| feeds[place].contains(it)).unwrap_or(0)
        };
        let mesh_of = meshes(&parents, &buses, network.core);
        let mut sizes = vec![1; count];
        for place in (network.core..real).rev() {
            sizes[parents[place]] += sizes[place];
        }
        // Sweeps keep a first child's sums in registers, so that is the largest.
        for own in &mut children[1..] {
            own.sort_by_key(|&it| Reverse(sizes[it]));
        }
        children[0].sort_by_key(|&it| (busbar(it), mesh_of[it]));
        let root = [day.band[0] - ROOT_ROOM, day.band[1] + ROOT_ROOM];
        let mut rows = vec![Row {
            depth: 1,
            scale: 1.0,
            shunt: -network.buses[0].shunt.conj(),
            limits: outward(root.map(|it| it * it)),
            rating: UNRATED,
            most_current: UNRATED,
            slack: slack(children[0].len()),
            ..Row::default()
        }];
        let mut row_of = vec![0; count];
        let mut due = Vec::from_iter(children[0].iter().rev().map(|&it| (it, 1)));
        while let Some((place, depth)) = due.pop() {
            let (parent, is_meshed) = (parents[place], mesh_of[place].is_some());
            let own = [place, buses[place]];
            let mut row = Row::new(day, own, &feeds[place], &mut rows[row_of[parent]])?;
            row.depth = depth;
            (row.above, row.is_meshed) = (if is_meshed { 0 } else { depth - 1 }, is_meshed);
            row.slack = slack(match is_meshed {
                true => mesh_of.iter().filter(|&&it| it == mesh_of[place]).count(),
                false => children[parent].len(),
            });
            row.is_next = row.above > 0 && row_of[parent] + 1 == rows.len();
            rows[row_of[parent]].has_others |= row.above > 0 && !row.is_next;
            row_of[place] = rows.len();
            rows.push(row);
            due.extend(children[place].iter().rev().map(|&it| (it, depth + 1)));
        }
        let mut tree = Self {
            depth: rows.iter().map(|it| it.depth).max()?,
            busbars: day.split_busbars.len().max(1),
            columns: vec![[0; 3]; day.devices.len()],
            blocks: Vec::new(),
            plants: Vec::new(),
            width: 0,
            losses: losses(day, &rows, &row_of),
            rows,
            row_of,
        };
        let mut devices = vec![Vec::new(); count];
        for (index, device) in day.devices.iter().enumerate() {
            devices[tree.row_of[device.bus]].push(index);
        }
        let mut first = 0;
        for next in 1..=count {
            let kind = |it: &Row| (busbar(it.place), mesh_of[it.place]);
            let own @ (busbar, mesh) = kind(&tree.rows[first]);
            let is_full = next - first >= LEAST_BLOCK && mesh.is_none();
            let starts = |it: &Row| it.depth == 1 && (is_full || kind(it) != own);
            if tree.rows.get(next).is_none_or(starts) {
                let mesh = mesh.map(|_| Mesh::new(members(&tree.rows[first..next], &parents)));
                tree.add_block(day, (first..next, mesh), busbar, &devices);
                first = next;
            }
        }
        Some(tree)
    }

    /// Each mesh, with the first row of its block.
    pub fn meshes(&self) -> impl Iterator<Item = (&Mesh, usize)> {
        (self.blocks.iter()).filter_map(|it| Some((it.mesh.as_ref()?, it.rows.start)))
    }

    /// `devices` has each row's.
    fn add_block(
        &mut self,
        day: &Day,
        (rows, mesh): (Range<usize>, Option<Mesh>),
        busbar: usize,
        devices: &[Vec<usize>],
    ) {
        let sites = Vec::from_iter(rows.clone().filter(|&it| !devices[it].is_empty()));
        let own = || {
            let sites = sites.iter().enumerate();
            sites.flat_map(|(site, &row)| devices[row].iter().map(move |&device| (site, device)))
        };
        let (first, start) = (self.width * LANES, self.plants.len());
        let curved = own().filter(|it| day.devices[it.1].curve.is_some());
        for ((site, device), column) in curved.zip(first + 2 * sites.len()..) {
            self.plants.push(Plant {
                device,
                site,
                column,
            });
        }
        let block = Block {
            rows,
            busbar,
            sites: sites.len(),
            plants: start..self.plants.len(),
            first,
            mesh,
        };
        for (site, device) in own() {
            self.columns[device] = [0, block.sites, block.certain()].map(|it| first + it + site);
        }
        for (&row, site) in sites.iter().zip(0..) {
            self.rows[row].site = Some(site);
        }
        self.width += (block.certain() + block.sites).div_ceil(LANES);
        self.blocks.push(block);
    }
}

/// For each place, a name for its mesh, if it is in one. Meshes that share only the interface are apart.
fn meshes(parents: &[usize], buses: &[usize], core: usize) -> Vec<Option<usize>> {
    let head = |place: usize| {
        let up = |&it: &usize| Some(parents[it]).filter(|&it| it > 0);
        std::iter::successors(Some(place), up).last()
    };
    let of_core = |(place, bus): (usize, &usize)| (1..core).contains(bus).then(|| head(place))?;
    let mut names = Vec::from_iter(buses.iter().enumerate().map(of_core));
    for (copy, &original) in buses.iter().enumerate().filter(|it| it.0 != *it.1) {
        let (one, other) = (names[copy], names[original]);
        (names.iter_mut().filter(|it| **it == one)).for_each(|it| *it = other);
    }
    names
}

/// Those of a block's rows.
fn members(rows: &[Row], parents: &[usize]) -> Vec<Member> {
    let own = Vec::from_iter(rows.iter().enumerate().filter(|it| it.1.is_meshed));
    let find = |place: usize| own.iter().position(|it| it.1.place == place);
    Vec::from_iter(own.iter().map(|&(row, it)| Member {
        row,
        parent: find(parents[it.place]),
        original: find(it.bus).filter(|_| it.bus != it.place),
        z: it.z,
    }))
}

fn losses(day: &Day, rows: &[Row], row_of: &[usize]) -> Complex {
    let (mut sizes, mut sum) = (vec![0.0; rows.len()], Complex::ZERO);
    for device in day.devices.iter() {
        sizes[row_of[device.bus]] += device.size();
    }
    let mut below = vec![0.0; rows.len() + 1];
    for (row, size) in rows.iter().zip(sizes).rev() {
        let all = size + std::mem::take(&mut below[row.depth]);
        below[row.depth - 1] += all;
        sum += Complex::new(row.r.into(), row.x.into()) * (all * all);
    }
    sum / (below[0] * below[0]).max(f64::MIN_POSITIVE)
}

/// No current that a proof accepts is as large.
const UNRATED: f32 = 1e9;

fn slack(siblings: usize) -> f32 {
    (ROUNDINGS + siblings) as f32 * UNIT
}

impl Row {
    /// For a bus and the branches to its `parent`, which gains their charging at its end.
    fn new(
        day: &Day,
        [place, bus]: [usize; 2],
        feeds: &[usize],
        parent: &mut Self,
    ) -> Option<Self> {
        let network = &day.network;
        let branches = || feeds.iter().map(|&it| &network.branches[it]);
        let first = branches().next()?;
        let regulator = network.regulators.iter().find(|it| it.branch == feeds[0]);
        // An impedance is in the units of its branch's to bus.
        let [scale, inner] = match (regulator, first.to == bus) {
            (Some(_), _) => [1.0; 2],
            (None, true) => [parent.scale * first.tap.norm_sqr(); 2],
            (None, false) => [parent.scale / first.tap.norm_sqr(), parent.scale],
        };
        let merged = match feeds {
            [_] => first.impedance,
            _ => (branches().map(|it| it.impedance.inv()).sum::<Complex>()).inv(),
        };
        let (own, z) = (&network.buses[bus], merged * inner);
        let mut row = Self {
            bus,
            place,
            branch: feeds[0],
            z,
            r: z.re as f32,
            x: z.im as f32,
            reactance: 2.0 * (z.im as f32).max(0.0),
            is_inductive: z.re as f32 > 0.0 && z.im as f32 > 0.0,
            size: z.norm() as f32,
            square: z.norm_sqr() as f32,
            scale,
            shunt: -own.shunt.conj() / scale * f64::from(place == bus),
            limits: outward([own.v_min, own.v_max].map(|it| it * it * scale)),
            rating: UNRATED,
            most_current: UNRATED,
            held: regulator.map(|it| [[it.square(); 2], it.band.map(|v| v * v)].map(outward)),
            ..Self::default()
        };
        for (&index, branch) in feeds.iter().zip(branches()) {
            let share = match feeds {
                [_] => Complex::ONE,
                _ => merged / branch.impedance,
            };
            for (end, at) in [branch.from, branch.to].into_iter().enumerate() {
                let shunt = branch.shunts[end] / inner;
                // That end's current is one multiple of the current in z, plus another of this bus's voltage.
                let (near, [by_current, by_voltage]) = match at == bus {
                    true => (&mut row, [share, shunt]),
                    false => (&mut *parent, [share + shunt * z, -shunt]),
                };
                near.shunt -= shunt.conj();
                let radius = branch.limits[end] / (near.scale.sqrt() * by_current.norm());
                row.add_rating((by_voltage / by_current).conj(), radius, index);
            }
        }
        z.is_finite().then_some(row)
    }

    /// |F + `offset` W| must be at most `radius` √W.
    fn add_rating(&mut self, offset: Complex, radius: f64, branch: usize) {
        let [floor, ceiling] = self.limits.map(f64::from);
        let aside = offset.norm() * ceiling / floor.sqrt();
        if ((radius + aside) as f32) < self.most_current {
            (self.most_current, self.branch) = ((radius + aside) as f32, branch);
        }
        if aside <= SMALL_OFFSET * radius {
            self.rating = self.rating.min((radius - aside) as f32);
        } else {
            self.discs.push((narrow(offset), radius as f32));
        }
    }
}
