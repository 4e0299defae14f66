//! A radial network in branch flows, with its taps taken out.

use std::ops::Range;

use grid::{Branch, Complex, Day, narrow};
use num_complex::Complex32;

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
    /// The one of its parallel branches whose rating binds first.
    pub branch: usize,
    /// It is 1 next to the interface.
    pub depth: usize,
    pub has_children: bool,
    /// Its place among its block's buses that have flexible devices.
    pub site: Option<u32>,
    pub r: f32,
    pub x: f32,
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
}

impl Block {
    /// How many columns it has before those of what its sites may lack.
    pub fn certain(&self) -> usize {
        2 * self.sites + self.plants.len()
    }
}

impl Tree {
    /// `None` unless the network is radial, once parallel branches of one ratio are merged.
    pub fn new(day: &Day) -> Option<Self> {
        let network = &day.network;
        (network.core == 1).then_some(())?;
        let count = network.buses.len();
        let (mut feeds, mut children) = (vec![Vec::new(); count], vec![Vec::new(); count]);
        for (index, branch) in network.branches.iter().enumerate() {
            let bus = branch.from.max(branch.to);
            if feeds[bus].is_empty() {
                children[branch.from.min(branch.to)].push(bus);
            }
            feeds[bus].push(index);
        }
        let busbar = |bus: usize| {
            let mut heads = day.split_busbars.iter();
            heads.position(|it| feeds[bus].contains(it)).unwrap_or(0)
        };
        children[0].sort_by_key(|&bus| busbar(bus));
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
        let mut due = Vec::from_iter(children[0].iter().rev().map(|&bus| (bus, 0, 1)));
        while let Some((bus, parent, depth)) = due.pop() {
            let mut row = Row::new(day, bus, &feeds[bus], &mut rows[row_of[parent]])?;
            (row.depth, row.has_children) = (depth, !children[bus].is_empty());
            row.slack = slack(children[parent].len());
            row_of[bus] = rows.len();
            rows.push(row);
            due.extend(children[bus].iter().rev().map(|&it| (it, bus, depth + 1)));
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
            let own = busbar(tree.rows[first].bus);
            let starts =
                |it: &Row| it.depth == 1 && (next - first >= LEAST_BLOCK || busbar(it.bus) != own);
            if tree.rows.get(next).is_none_or(starts) {
                tree.add_block(day, first..next, own, &devices);
                first = next;
            }
        }
        Some(tree)
    }

    /// `devices` has each row's.
    fn add_block(&mut self, day: &Day, rows: Range<usize>, busbar: usize, devices: &[Vec<usize>]) {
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
    fn new(day: &Day, bus: usize, feeds: &[usize], parent: &mut Self) -> Option<Self> {
        let network = &day.network;
        let branches = || feeds.iter().map(|&it| &network.branches[it]);
        let first = branches().next()?;
        let is_alike =
            |it: &Branch| it.tap == first.tap && (it.from == first.from || it.tap == Complex::ONE);
        branches().all(is_alike).then_some(())?;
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
            branch: feeds[0],
            r: z.re as f32,
            x: z.im as f32,
            size: z.norm() as f32,
            square: z.norm_sqr() as f32,
            scale,
            shunt: -own.shunt.conj() / scale,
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
