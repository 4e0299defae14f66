//! Blends one period's witnesses into device outputs.

use std::collections::HashMap;

use certificate::{Decoder, Evidence, Frame, PerPole, Triangulation, Unpacked, Witness};
use grid::lanes::dispatch;
use grid::{Complex, Day, Period};
use num_complex::Complex32;
use serde_bytes::Bytes;

use crate::lapse::proved_day;
use crate::search::{Spot, Weights};

/// Where a device stood at the proof: among the devices, and among the stores.
pub type Place = (usize, Option<usize>);

/// Each of the day's devices' place in the evidence, or `None` if the devices are unchanged.
pub fn places(day: &Day, evidence: &Evidence) -> Option<Vec<Option<Place>>> {
    if evidence.is_for(day) {
        return None;
    }
    let before = evidence.devices().iter().enumerate();
    let before: HashMap<_, _> = before
        .map(|(index, (id, store))| (id, (index, *store)))
        .collect();
    let now = day.devices.iter();
    Some(now.map(|it| before.get(&it.id).copied()).collect())
}

/// The day with its stores' efficiencies as they were proved. `None` unless the evidence shows that any has changed.
pub fn with_proved_efficiencies(day: &Day, evidence: &Evidence) -> Option<Day> {
    let (proved, places) = (proved_day(evidence)?, places(day, evidence));
    let mut stores = day.stores.clone();
    for (index, store) in stores.iter_mut().enumerate() {
        let place = (places.as_ref()).map_or(Some(index), |it| it[store.device]?.1);
        if let Some(before) = place.and_then(|it| proved.stores.get(it)) {
            store.efficiency = before.efficiency;
        }
    }
    let mut pairs = stores.iter().zip(&day.stores);
    pairs
        .any(|(before, now)| before.efficiency != now.efficiency)
        .then_some(())?;
    let mut day = day.clone();
    day.stores = stores;
    Some(day)
}

/// The witnesses of one period, read against the devices and the forecast as they are now.
pub struct Opened<'a> {
    /// With no forecast error.
    pub figures: Period,
    /// The same with the stores' ranges as proved, if any has grown. Positions are read against those.
    narrowed: Option<Period>,
    pub triangulation: Triangulation,
    frame: Frame,
    witnesses: Unpacked<&'a Bytes>,
    places: Option<&'a [Option<Place>]>,
}

impl<'a> Opened<'a> {
    /// `None` if the page is damaged. A plant that has lost no more than the `overlooked` share of
    /// its power is taken to have it all.
    pub fn new(
        day: &Day,
        evidence: &'a Evidence,
        places: Option<&'a [Option<Place>]>,
        (period, buffer): (usize, &'a mut Vec<u8>),
        overlooked: f64,
    ) -> Option<Self> {
        let page = evidence.page_in(period, buffer)?;
        let mut opened = Self {
            figures: day.period_on_forecast(period),
            narrowed: None,
            triangulation: page.triangulation,
            frame: page.frame,
            witnesses: page.witnesses.unpack(evidence.devices().len()),
            places,
        };
        if let Some(places) = places {
            opened.match_stores(day, places);
        }
        // A firm period's proved powers are what is left after the whole error.
        let overlooked = if evidence.is_firm(period) {
            0.0
        } else {
            overlooked
        };
        opened.keep_proved_powers(day, &page.proved_powers, overlooked);
        opened.keep_proved_stores(day, evidence, &page.proved_powers);
        Some(opened)
    }

    /// The most that the imaginary device adds to any blend.
    pub fn most_nudge_mva(&self) -> f64 {
        let nudges = (0..self.triangulation.corners.len()).map(|it| self.witnesses.nudge_mva(it));
        nudges.map(Complex::norm).fold(0.0, f64::max)
    }

    /// Plants keep the ranges that were proved, as far as the newest forecast has that much.
    fn keep_proved_powers(&mut self, day: &Day, proved_powers: &[f32], overlooked: f64) {
        for index in (0..day.devices.len()).filter(|&index| day.devices[index].store.is_none()) {
            let place = self
                .places
                .map_or(Some(index), |places| Some(places[index]?.0));
            if let Some(&proved) = place.and_then(|place| proved_powers.get(place))
                && proved != self.figures.p_max[index] as f32
            {
                let (now, proved) = (self.figures.p_max[index], f64::from(proved));
                let is_overlooked =
                    day.devices[index].kind.is_weather() && now >= (1.0 - overlooked) * proved;
                let most = if is_overlooked {
                    // Its least falls with its power, once that is below it.
                    let least = &mut self.figures.p_min[index];
                    *least = least.max(day.devices[index].p_min.min(proved));
                    proved
                } else {
                    now.min(proved)
                };
                // A machine that has started since must give its least, whatever was proved.
                self.figures.p_max[index] = most.max(self.figures.p_min[index]);
            }
        }
    }

    /// A store's blend keeps the range that was proved. Its energy limits may still use all that it has now.
    fn keep_proved_stores(&mut self, day: &Day, evidence: &Evidence, proved_powers: &[f32]) {
        let (most, least) =
            (proved_powers.split_at_checked(evidence.devices().len())).unwrap_or_default();
        for (index, store) in day.stores.iter().enumerate() {
            let (at, figures) = (store.device, &self.figures);
            let place = self.places.map_or(Some((at, Some(index))), |it| it[at]);
            let proved = |(device, store): Place| Some([*least.get(store?)?, *most.get(device)?]);
            let now = [figures.p_min[at], figures.p_max[at]];
            if let Some(proved @ [low, high]) = place.and_then(proved)
                && (low > now[0] as f32 || high < now[1] as f32)
            {
                let narrowed = self.narrowed.get_or_insert_with(|| figures.clone());
                [narrowed.p_min[at], narrowed.p_max[at]] =
                    proved.map(|it| f64::from(it).max(now[0]).min(now[1]));
            }
        }
    }

    /// Devices that have gone since the proof are dropped, and it counts on nothing from new ones: a
    /// plant gives its least, and a store keeps to its plan.
    fn witness(&self, slot: usize) -> Option<Witness> {
        let mut witness = self.witnesses.witness(slot)?;
        if let Some(places) = self.places {
            let moved = |end: &Vec<i16>| {
                let (in_p, in_q) = end.split_at(end.len() / 2);
                let in_p =
                    (places.iter()).map(|place| place.map_or(-i16::MAX, |place| in_p[place.0]));
                let in_q = (places.iter()).map(|place| place.map_or(0, |place| in_q[place.0]));
                in_p.chain(in_q).collect()
            };
            witness.ends = witness.ends.iter().map(moved).collect();
        }
        Some(witness)
    }

    fn match_stores(&mut self, day: &Day, places: &[Option<Place>]) {
        let (old, plan) = (&self.frame, &self.figures.plan);
        let stores =
            || (day.stores.iter()).map(|it| (it, places[it.device].and_then(|place| place.1)));
        let baseline =
            stores().map(|(it, index)| index.map_or(plan[it.device].re, |at| old.baseline[at]));
        let allowances = |list: &[f32]| -> Vec<f32> {
            stores()
                .map(|(_, index)| index.map_or(0.0, |at| list[at]))
                .collect()
        };
        self.frame = Frame {
            baseline: baseline.collect(),
            up: allowances(&old.up).into(),
            down: allowances(&old.down).into(),
            play: match old.play.is_empty() {
                true => old.play.clone(),
                false => allowances(&old.play).into(),
            },
            patterns: old.patterns.iter().map(|it| allowances(it)).collect(),
        };
    }
}

/// Where the voltage stands in the band, from 0 to 1.
pub struct Stand {
    /// The interface's own, per unit.
    pub voltage: f64,
    /// Over the busbars. It only guides the search.
    pub mean: f64,
    /// At each device's busbar.
    pub devices: Vec<f32>,
}

impl Stand {
    pub fn new(day: &Day, voltages: &[f64]) -> Self {
        let [low, high] = day.band;
        let along = |voltage: f64| match low < high {
            true => ((voltage - low) / (high - low)).clamp(0.0, 1.0),
            false => 0.0,
        };
        let busbars = match voltages.len() {
            1 => vec![0; day.devices.len()],
            _ => day.busbars_of_devices(),
        };
        Self {
            voltage: voltages[0],
            mean: voltages.iter().map(|&it| along(it)).sum::<f64>() / voltages.len() as f64,
            devices: busbars
                .iter()
                .map(|&it| along(voltages[it]) as f32)
                .collect(),
        }
    }
}

/// Blends at one stand and one set of pole weights, decoding each witness when first needed.
pub struct Blender<'a> {
    pub triangulation: &'a Triangulation,
    day: &'a Day,
    opened: &'a Opened<'a>,
    decoder: Decoder<'a>,
    /// Each witness's outputs at this voltage.
    decoded: Vec<Option<Vec<Complex32>>>,
    /// Whether a witness that a blend needed could not be read.
    pub is_damaged: bool,
    /// For each device.
    along_band: Vec<f32>,
    poles: PerPole,
}

impl<'a> Blender<'a> {
    pub fn new(day: &'a Day, opened: &'a Opened, along_band: Vec<f32>, poles: PerPole) -> Self {
        let figures = opened.narrowed.as_ref().unwrap_or(&opened.figures);
        Self {
            triangulation: &opened.triangulation,
            day,
            opened,
            decoder: Decoder::new(day, figures, &opened.frame),
            decoded: vec![None; opened.triangulation.corners.len()],
            is_damaged: false,
            along_band,
            poles,
        }
    }

    /// The same at another voltage.
    pub fn moved(&self, day: &'a Day, along_band: f32) -> Self {
        Self::new(
            day,
            self.opened,
            vec![along_band; day.devices.len()],
            self.poles,
        )
    }

    /// The outputs at a spot, per unit, and what the imaginary device adds, in MVA.
    pub fn at(&mut self, spot: Spot) -> (Vec<Complex>, Complex) {
        self.between(self.triangulation.triangles[spot.triangle], spot.weights)
    }

    /// The outputs at one corner, blended with the poles.
    pub fn at_corner(&mut self, corner: u8) -> Vec<Complex> {
        self.between([corner; 3], [1.0, 0.0, 0.0]).0
    }

    /// The weight that the poles leave to the corners.
    pub fn own(&self) -> f64 {
        1.0 - self.poles.iter().sum::<f64>()
    }

    fn between(&mut self, corners: [u8; 3], weights: Weights) -> (Vec<Complex>, Complex) {
        let corners = corners
            .iter()
            .zip(weights.map(|weight| self.own() * weight));
        let (mut parts, mut centre, mut nudge) = (Vec::new(), 0.0, Complex::ZERO);
        for (&corner, weight) in corners.chain(self.triangulation.poles.iter().zip(self.poles)) {
            let index = usize::from(corner);
            let pull = self.triangulation.corners[index].pull;
            parts.push((index, weight * (1.0 - pull)));
            centre += weight * pull;
            nudge += self.opened.witnesses.nudge_mva(index) * weight;
        }
        parts.push((0, centre));
        (self.blend(&parts), nudge)
    }

    /// The centre's outputs.
    pub fn centre(&mut self) -> Vec<Complex> {
        self.blend(&[(0, 1.0)])
    }

    fn decode(&mut self, slot: usize) -> Option<&[Complex32]> {
        if self.decoded[slot].is_none() {
            let witness = self.opened.witness(slot);
            self.is_damaged |= witness.is_none();
            let Witness { role, ends, .. } = witness?;
            let ranges = self.decoder.ranges(role);
            let mut outputs = ranges.decode(ends.first()?);
            if let Some(end) = ends.get(1) {
                let highs = ranges.decode(end);
                dispatch!(_simd => {
                    for ((low, high), along_band) in outputs.iter_mut().zip(&highs).zip(&self.along_band) {
                        *low += (high - *low) * along_band;
                    }
                });
            }
            self.decoded[slot] = Some(outputs);
        }
        self.decoded[slot].as_deref()
    }

    fn blend(&mut self, parts: &[(usize, f64)]) -> Vec<Complex> {
        let mut outputs = vec![Complex::ZERO; self.opened.figures.plan.len()];
        let widen = |output: &Complex32| Complex::new(output.re.into(), output.im.into());
        for &(index, weight) in parts.iter().filter(|(_, weight)| *weight > 0.0) {
            let Some(own) = self.decode(index) else {
                continue;
            };
            dispatch!(_simd => {
                for (sum, output) in outputs.iter_mut().zip(own) {
                    *sum += widen(output) * weight;
                }
            });
        }
        self.follow_curves(&mut outputs);
        outputs
    }

    /// Puts the plants of any blend back on their Q(P) curves.
    pub fn follow_curves(&self, outputs: &mut [Complex]) {
        certificate::follow_curves(self.day, &self.opened.figures, outputs);
    }
}
