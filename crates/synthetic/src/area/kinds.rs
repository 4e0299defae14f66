//! The kinds of area, how often each occurs, and the figures that set them apart.

use std::fmt;
use std::str::FromStr;

use rand::Rng;
use rand::seq::SliceRandom;

/// A kind of distribution network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum AreaKind {
    /// Stiff, with a narrow band and stores that are much alike. Some have a few loops.
    Plain,
    Radial,
    Rings,
    Congested,
    WeakFeeders,
    LongLv,
    WideBand,
    MixedStores,
    CityMesh,
    Lattice,
    FewDevices,
    Depots,
}

/// Each kind's name, its share of a realistic fleet in percent, and what it is.
const KINDS: [(AreaKind, &str, usize, &str); 12] = {
    use AreaKind::*;
    [
        (Plain, "plain", 0, "stiff, with stores that are much alike"),
        (Radial, "radial", 55, "an ordinary network with no loops"),
        (Rings, "rings", 24, "rings at medium and low voltage"),
        (Congested, "congested", 4, "tight equipment, many devices"),
        (WeakFeeders, "weak-feeders", 3, "long lines, large plants"),
        (LongLv, "long-lv", 3, "long mains, most of them unrated"),
        (WideBand, "wide-band", 3, "a wide band, line regulators"),
        (MixedStores, "mixed-stores", 6, "unlike stores, bold plans"),
        (CityMesh, "city-mesh", 2, "meshes with many transformers"),
        (Lattice, "lattice", 0, "meshes with a loop for three buses"),
        (FewDevices, "few-devices", 0, "little that is flexible"),
        (Depots, "depots", 0, "large batteries on thin rings"),
    ]
};

impl AreaKind {
    pub fn all() -> impl Iterator<Item = Self> {
        KINDS.into_iter().map(|row| row.0)
    }

    pub fn name(self) -> &'static str {
        KINDS[self as usize].1
    }

    pub fn description(self) -> &'static str {
        KINDS[self as usize].3
    }

    /// Within a hard kind, more `congestion` makes an area harder still.
    pub(super) fn traits(self, congestion: f64) -> Traits {
        let usual = Traits {
            stores: Stores::Varied,
            ..PLAIN
        };
        match self {
            Self::Plain => PLAIN,
            Self::Radial | Self::Congested => usual,
            Self::Rings => Traits {
                street_rings: [0.5, 0.5],
                ..usual
            },
            Self::WeakFeeders => Traits {
                shape: Shape::Farms,
                band: [1.015, 1.03],
                medium_limits: [0.92, 1.07],
                medium_drop: 0.07,
                least_medium_mva: 5.0,
                substation: 3.0 + 4.0 * congestion,
                plant_size: 1.0 + 3.0 * congestion,
                ..usual
            },
            Self::LongLv => Traits {
                shape: Shape::Villages,
                band: [1.03, 1.04],
                medium_limits: [0.94, 1.06],
                medium_drop: 0.02,
                street_drop: 0.12,
                longest_street_km: 1.0,
                unrated_streets: 0.67,
                home_solar: 1.8,
                base_mva: 100.0,
                ..usual
            },
            Self::WideBand => Traits {
                band: [0.99, 1.05],
                medium_limits: [0.92, 1.075],
                medium_drop: 0.055,
                longest_medium_km: 6.0,
                street_drop: 0.04,
                line_regulators: 2,
                plant_size: 1.0 + 4.0 * congestion,
                home_solar: 1.6,
                substation: 1.6,
                ..usual
            },
            Self::MixedStores => Traits {
                stores: Stores::Unlike,
                ..usual
            },
            Self::CityMesh => Traits {
                shape: Shape::City,
                medium_limits: [0.94, 1.06],
                medium_drop: 0.015,
                longest_medium_km: 1.5,
                least_medium_mva: 9.0,
                least_street_mva: 0.18,
                least_transformer_mva: 0.63,
                home_size: 2.6,
                longest_street_km: 0.03 + 0.08 * congestion,
                substation: 0.7,
                base_mva: 1.0,
                ..usual
            },
            Self::Lattice => Traits {
                buses_per_crossing: 3,
                ..Self::CityMesh.traits(congestion)
            },
            Self::FewDevices => Traits {
                uptake: 0.08,
                plant_size: 0.02,
                ..usual
            },
            Self::Depots => Traits {
                depots: 0.01,
                ..Self::Rings.traits(congestion)
            },
        }
    }
}

/// Which kinds a fleet has.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mix {
    Realistic,
    Only(AreaKind),
}

impl Mix {
    pub const PLAIN: Self = Self::Only(AreaKind::Plain);

    /// The kinds of `count` areas. Each has its share to within one area, so that fleets of
    /// different seeds are about equally hard.
    pub(crate) fn kinds(self, count: usize, random: &mut impl Rng) -> Vec<AreaKind> {
        if let Self::Only(kind) = self {
            return vec![kind; count];
        }
        let hundred: Vec<AreaKind> = KINDS.iter().flat_map(|it| vec![it.0; it.2]).collect();
        let offset = random.random_range(0..hundred.len());
        let mut kinds: Vec<AreaKind> = (0..count)
            .map(|area| hundred[(area * hundred.len() + offset) / count])
            .collect();
        kinds.shuffle(random);
        kinds
    }
}

impl fmt::Display for Mix {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(match self {
            Self::Realistic => "realistic",
            Self::Only(kind) => kind.name(),
        })
    }
}

impl FromStr for Mix {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let all = || std::iter::once(Self::Realistic).chain(AreaKind::all().map(Self::Only));
        all().find(|mix| mix.to_string() == text).ok_or_else(|| {
            let names: Vec<String> = all().map(|mix| mix.to_string()).collect();
            format!("a mix is one of {}", names.join(", "))
        })
    }
}

/// What hangs on the medium-voltage feeders.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Shape {
    /// Low-voltage grids, and businesses and plants of their own.
    Towns,
    /// Little but low-voltage grids.
    Villages,
    /// A small transformer for each farm, and many plants.
    Farms,
    /// Street meshes, and two transformers in the substation.
    City,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stores {
    /// Of 1.5 to 4 hours and about half full, with plans that never fill them.
    Alike,
    /// Of 1 to 4 hours, with any charge but the very ends.
    Varied,
    /// Of 15 minutes to 8 hours, many full or empty or planned to become so.
    Unlike,
}

#[derive(Clone, Copy)]
pub(super) struct Traits {
    pub shape: Shape,
    pub stores: Stores,
    pub band: [f64; 2],
    pub medium_limits: [f64; 2],
    /// The voltage drop at peak demand that the planner permits, per unit.
    pub medium_drop: f64,
    pub street_drop: f64,
    /// The most cable between two buses.
    pub longest_medium_km: f64,
    pub longest_street_km: f64,
    /// The chance that a low-voltage grid has a ring, and then of each further one.
    pub street_rings: [f64; 2],
    /// The share of low-voltage cables with no rating.
    pub unrated_streets: f64,
    pub line_regulators: usize,
    /// The smallest equipment that is laid.
    pub least_medium_mva: f64,
    pub least_street_mva: f64,
    pub least_transformer_mva: f64,
    /// A substation transformer's size, against the one that peak demand needs.
    pub substation: f64,
    /// Against the usual: the size of a building's devices, and its chance of solar.
    pub home_size: f64,
    pub home_solar: f64,
    /// And the size of a plant on a medium-voltage feeder.
    pub plant_size: f64,
    /// And the chance of every flexible device.
    pub uptake: f64,
    /// The chance that a building has a battery that its street can't carry.
    pub depots: f64,
    /// In a street mesh: a crossing and the houses on two of its streets.
    pub buses_per_crossing: usize,
    pub base_mva: f64,
}

pub(super) const PLAIN: Traits = Traits {
    shape: Shape::Towns,
    stores: Stores::Alike,
    band: [1.02, 1.03],
    medium_limits: [0.95, 1.055],
    medium_drop: 0.04,
    street_drop: 0.05,
    longest_medium_km: 4.0,
    longest_street_km: 0.09,
    street_rings: [0.15, 0.0],
    unrated_streets: 0.0,
    line_regulators: 0,
    least_medium_mva: 0.0,
    least_street_mva: 0.0,
    least_transformer_mva: 0.0,
    substation: 1.0,
    home_size: 1.0,
    home_solar: 1.0,
    plant_size: 1.0,
    uptake: 1.0,
    depots: 0.0,
    buses_per_crossing: 11,
    base_mva: 10.0,
};
