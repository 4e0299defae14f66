//! Searches each period's triangulation for the blend that makes its setpoint, with a period in each lane.

use certificate::{
    ALLOWED_MISS, Case, Evidence, FREE_NUDGE_MVA, Flows, LANES, POLES, PerPole, Triangulation, USE,
    power_range,
};
use grid::{Complex, Day, Period};

use crate::Pause;
use crate::blender::{self, Blender, Opened, Stand};
use crate::mend::Mender;
use crate::search::{self, Spot, Surface};
use crate::trim::{Anchor, Freedom, Trim};

/// The search stops at this miss, in MVA.
pub const FINE_MISS: f64 = 8e-5;
/// How far a flow that only corrects the aim may be off, in MVA.
const ESTIMATE_ERROR: f64 = 2e-5;
/// What a trim may leave.
pub const TRIMMED_MISS: f64 = 0.9 * ALLOWED_MISS;
/// A larger miss calls for the slow search.
const FAIR_MISS: f64 = 1.5e-4;
/// After the first slow search, a larger miss means that new input has put the setpoint out of reach.
const HOPELESS_MISS: f64 = 0.02;
/// A solver leaves about this much on poles that it doesn't use, and each would have to be decoded.
const LEAST_WEIGHT: f64 = 3e-6;
/// An aim that moves by less than this share of the miss has come to rest.
const STUCK: f64 = 0.01;
const MOST_AIMS: usize = 10;

/// The search in one period.
pub struct Lane<'a> {
    day: &'a Day,
    voltage: f64,
    pub figures: &'a Period,
    blender: Blender<'a>,
    surface: Surface,
    /// What that was made from, unless split busbars stand apart or it has no edges. The proof doesn't bound its error then.
    proof: Option<(&'a Triangulation, PerPole)>,
    /// The spot that was last aimed at, and how far its exchange was from the model's.
    surprise: (Spot, f64),
    target: Complex,
    energy_use: f64,
    /// The best spot so far, and its miss.
    best: (Spot, f64),
    /// Whether correcting its aim no longer moves it.
    is_stuck: bool,
    /// Whether its outputs are its spot's, trimmed. It is then not aimed.
    is_kept: bool,
    /// Whether it leaves out the slowest searches.
    pub is_hasty: bool,
    /// Whether its input has changed by more than its proof left room for, and mending may as well take over.
    pub has_lapsed: bool,
    /// Where it stands, with the outputs there and what the imaginary device adds, in MVA.
    pub spot: Spot,
    pub outputs: Vec<Complex>,
    nudge: Complex,
}

/// Leaves each lane on its best spot. It reads a spot from the proof's model, runs its power flow,
/// and moves the aim by the model's error. The `pause` comes between the steps of any slower search.
pub fn aim(lanes: &mut [Lane], flows: &mut Flows, pause: Pause) {
    let mut aims: Vec<Complex> = lanes.iter().map(|lane| lane.target).collect();
    // An exchange is off by about its flow's last step, times the power that the area moves.
    let sizes = lanes.iter().map(|lane| lane.surface.size());
    let tolerance = ESTIMATE_ERROR / sizes.fold(1.0, f64::max);
    for _ in 0..MOST_AIMS {
        let is_open = |lane: &Lane| lane.best.1 > FINE_MISS && !lane.is_stuck && !lane.is_kept;
        if !lanes.iter().any(is_open) {
            break;
        }
        for (lane, &aim) in lanes.iter_mut().zip(&aims).filter(|it| is_open(it.0)) {
            lane.stand(lane.surface.locate(aim, lane.spot));
        }
        let made = flows.solve_to(&lanes.iter().map(Lane::case).collect::<Vec<_>>(), tolerance);
        for ((lane, aim), made) in lanes.iter_mut().zip(&mut aims).zip(made) {
            let Some(made) = made else { continue };
            let miss = lane.target - made - lane.nudge;
            if miss.norm() < lane.best.1 {
                lane.best = (lane.spot, miss.norm());
            }
            let last = std::mem::replace(aim, lane.surface.at(lane.spot) + miss);
            lane.surprise = (lane.spot, (*aim - lane.target).norm());
            lane.is_stuck = (*aim - last).norm() < STUCK * miss.norm();
        }
    }
    for lane in lanes.iter_mut().filter(|it| !it.is_kept) {
        lane.search_if_needed(flows, tolerance, pause);
        if lane.spot != lane.best.0 {
            lane.stand(lane.best.0);
        }
    }
}

/// About the blends of the periods after the first, at the middle of the band. No power flow has
/// judged them, so they only show what the day needs of the stores.
pub fn sketch(day: &Day, evidence: &Evidence, setpoints: &[Vec<f64>]) -> Vec<Vec<Complex>> {
    let (places, mut buffer) = (blender::places(day, evidence), Vec::new());
    let stand = Stand::new(day, &[day.middle_voltage()]);
    let periods = setpoints.iter().enumerate().take(day.periods).skip(1);
    let blend = |(period, setpoint): (usize, &Vec<f64>)| {
        (setpoint.len() >= 2 && setpoint.iter().all(|it| it.is_finite())).then_some(())?;
        let opened = Opened::new(day, evidence, places.as_deref(), (period, &mut buffer), 0.0)?;
        let mut lane = Lane::new(day, &opened, setpoint, &stand);
        lane.stand(lane.surface.locate(lane.target, lane.spot));
        (!lane.is_damaged()).then_some(lane.outputs)
    };
    periods.map_while(blend).collect()
}

impl<'a> Lane<'a> {
    pub fn new(day: &'a Day, opened: &'a Opened, setpoint: &[f64], stand: &Stand) -> Self {
        let poles = pole_weights(setpoint, opened.triangulation.poles.len());
        Self {
            day,
            voltage: stand.voltage,
            figures: &opened.figures,
            blender: Blender::new(day, opened, stand.devices.clone(), poles),
            surface: Surface::new(&opened.triangulation, stand.mean, poles),
            proof: (stand.devices.iter().all(|&it| it == stand.mean as f32)
                && opened.triangulation.has_edges())
            .then_some((&opened.triangulation, poles)),
            surprise: Default::default(),
            target: Complex::new(setpoint[0], setpoint[1]),
            energy_use: setpoint.get(USE).copied().unwrap_or(0.0),
            best: (Spot::default(), f64::INFINITY),
            is_stuck: false,
            is_kept: false,
            is_hasty: false,
            has_lapsed: false,
            spot: Spot::default(),
            outputs: Vec::new(),
            nudge: Complex::ZERO,
        }
    }

    pub fn case(&self) -> Case<'_> {
        (self.figures, &self.outputs)
    }

    pub fn case_mut(&mut self) -> (&Period, &mut [Complex]) {
        (self.figures, &mut self.outputs)
    }

    pub fn poles(&self) -> usize {
        self.blender.triangulation.poles.len()
    }

    /// What the real devices must make of its setpoint, in MVA.
    pub fn own_target(&self) -> Complex {
        self.target - self.nudge
    }

    /// By how much its best spot misses, in MVA.
    pub fn miss(&self) -> f64 {
        self.best.1
    }

    /// How far its devices are from its spot's blend, all together.
    pub fn departure_mva(&mut self) -> f64 {
        let (blend, _) = self.blender.at(self.spot);
        let moves = blend
            .iter()
            .zip(&self.outputs)
            .map(|(a, b)| (a - b).norm_sqr().sqrt());
        moves.sum::<f64>() * self.day.network.base_mva
    }

    /// Each store's output, unless its best spot misses.
    pub fn stores(&self) -> Option<Vec<f64>> {
        let outputs = self.day.stores.iter().map(|it| self.outputs[it.device].re);
        (self.miss() <= ALLOWED_MISS).then(|| outputs.collect())
    }

    /// Whether a witness that a blend needed could not be read.
    pub fn is_damaged(&self) -> bool {
        self.blender.is_damaged
    }

    /// The part of its period's declared tolerance that its spot uses.
    pub fn tolerance_mva(&self) -> f64 {
        (self.nudge.norm() - FREE_NUDGE_MVA).max(0.0)
    }

    /// Its outputs, moved as its spot's blend moves towards each end of the band, if there is one.
    /// The proof covers every voltage on the way.
    pub fn ends(&mut self) -> Option<[Vec<Complex>; 2]> {
        let [low, high] = self.day.band;
        (low < high).then(|| {
            let (own, _) = self.blender.at(self.spot);
            [0.0, 1.0].map(|along_band| {
                let (end, _) = self.blender.moved(self.day, along_band).at(self.spot);
                let moves = end.iter().zip(&own).map(|(end, own)| end - own);
                moves.zip(&self.outputs).map(|(by, it)| it + by).collect()
            })
        })
    }

    /// Stays on a spot, and trims what its blend misses by. If it `insists`, and small moves leave
    /// too much, it goes on to any others.
    pub fn keep(&mut self, anchor: &Anchor, insists: bool, flows: &mut Flows) {
        self.stand(anchor.spot);
        let (target, blender) = (self.own_target(), &mut self.blender);
        let most_share = self.energy_use / blender.own().max(f64::MIN_POSITIVE);
        let (outputs, miss) = match anchor.freedom {
            Freedom::Mending => self.mended(),
            _ => {
                let mut trim = Trim::new(self.day, self.figures, blender, anchor, most_share);
                trim.hold((self.day, self.voltage), blender, flows, &anchor.held);
                let may_move = |it: Option<usize>| it.is_none() || it != anchor.still;
                let mut found = trim.aim(blender, flows, target, may_move);
                if insists && found.1 > TRIMMED_MISS {
                    trim.most_cost = f64::INFINITY;
                    found = trim.aim(blender, flows, target, |_| true);
                }
                found
            }
        };
        (self.outputs, self.best, self.is_kept) = (outputs, (anchor.spot, miss), true);
    }

    /// Its outputs, with the devices moved to make the setpoint, and a bound on their miss.
    fn mended(&self) -> (Vec<Complex>, f64) {
        let (day, figures) = (self.day, self.figures);
        let powers = (0..day.devices.len()).map(|it| power_range(day, figures, it));
        let mender = Mender {
            day,
            figures,
            voltages: &[self.voltage],
            powers: &Vec::from_iter(powers),
            target: self.own_target(),
            room: None,
            may_spend: &|_| true,
        };
        match mender.mend(&self.outputs) {
            Some(outputs) => (outputs, FAIR_MISS),
            None => (self.outputs.clone(), f64::INFINITY),
        }
    }

    fn stand(&mut self, spot: Spot) {
        self.spot = spot;
        (self.outputs, self.nudge) = self.blender.at(spot);
    }

    /// Whether a blend's exchange was beyond the proof's bound, which only new input can cause. Nothing then
    /// says that any blend makes the setpoint, and the slow search takes longest where none does.
    fn is_outdated(&self) -> bool {
        let (spot, off) = self.surprise;
        (self.proof)
            .is_some_and(|(proof, poles)| off > Surface::error_at(proof, poles, spot) + FINE_MISS)
    }

    fn search_if_needed(&mut self, flows: &mut Flows, tolerance: f64, pause: Pause) {
        let has_knees = !self.blender.triangulation.has_edges();
        for beam in [None, Some(8), Some(64), Some(512)] {
            let is_hopeless = match beam {
                None | Some(8) => self.best.1.is_infinite(),
                // The narrow search can miss a zigzag by any distance.
                Some(64) if has_knees => self.best.1.is_infinite(),
                Some(_) => self.best.1 > HOPELESS_MISS,
            };
            let is_too_slow = || beam.is_some() && (self.is_hasty || self.is_outdated());
            // A proof with knees has no bound that could show it to be outdated.
            let is_vain =
                self.has_lapsed && (beam.is_some() && has_knees || self.best.1 > HOPELESS_MISS);
            if self.best.1 <= FAIR_MISS || is_hopeless || is_vain || is_too_slow() {
                return;
            }
            if pause().is_break() {
                return;
            }
            let triangles = self.surface.triangles();
            let mut measure = |spots: &[Spot]| {
                let blends: Vec<_> = spots.iter().map(|&spot| self.blender.at(spot)).collect();
                let cases: Vec<Case> = blends.iter().map(|it| (self.figures, &it.0[..])).collect();
                let made = flows
                    .solve_to(&cases, tolerance)
                    .map(|made| made.unwrap_or(f64::MAX.cbrt().into()));
                blends
                    .into_iter()
                    .zip(made)
                    .map(|((_, nudge), made)| nudge + made)
            };
            let exchanges = |spots: &[Spot]| {
                // One that is no longer wanted still ends its round of searches.
                _ = pause();
                spots.chunks(LANES).flat_map(&mut measure).collect()
            };
            let found = match beam {
                None => (self.surface).search_refitting(self.target, FINE_MISS, exchanges),
                Some(beam) => search::quarter(
                    triangles,
                    self.target,
                    (beam, has_knees),
                    FINE_MISS,
                    exchanges,
                ),
            };
            if found.1 < self.best.1 {
                self.best = found;
            }
        }
    }

    /// How far the exchange moves, in MVA, on the way from its broken outputs towards the centre's
    /// until every limit holds. If none on the way does, it is the whole way.
    pub fn retreat(&mut self) -> f64 {
        let (centre, mut flows) = (self.blender.centre(), Flows::new(self.day, self.voltage));
        let (mut distance, mut range) = (self.target.norm(), 0.0..1.0);
        for _ in 0..10 {
            let share = f64::midpoint(range.start, range.end);
            let ways = self.outputs.iter().zip(&centre);
            let blend: Vec<_> = ways.map(|(from, to)| from + (to - from) * share).collect();
            let made = flows.solve(&[(self.figures, &blend)])[0];
            let is_safe = made.is_some() && flows.worst_limits()[0].amount <= 0.0;
            if is_safe || range.end == 1.0 {
                distance = made.map_or(distance, |made| (made - self.target).norm());
            }
            *(if is_safe {
                &mut range.end
            } else {
                &mut range.start
            }) = share;
        }
        distance
    }
}

fn pole_weights(setpoint: &[f64], poles: usize) -> PerPole {
    let mut weights = PerPole::default();
    for (weight, given) in weights
        .iter_mut()
        .zip(setpoint.iter().skip(POLES).take(poles))
    {
        *weight = if *given > LEAST_WEIGHT { *given } else { 0.0 };
    }
    let total = weights.iter().sum::<f64>().max(1.0);
    weights.map(|weight| weight / total)
}
