//! Follows a series of setpoints through the day, and judges each period by a power flow.

use certificate::{ALLOWED_MISS, Breach, Devices, Evidence, Failure, Flows, LANES, Spent};
use grid::{Complex, Day};

use crate::afresh::Afresh;
use crate::blender::{self, Opened, Place, Stand};
use crate::fit_stores;
use crate::lane::{self, Lane};
use crate::lapse::{self, Change};
use crate::mending::Mending;
use crate::trim::Anchor;
use crate::{Carried, NO_PAUSE, Outputs, Pause, Request};

const REACH: &str = "the reach of its devices";

/// A series to follow at some interface voltage.
#[derive(Clone, Copy)]
pub struct Course<'a> {
    pub day: &'a Day,
    pub evidence: &'a Evidence,
    pub setpoints: &'a [Vec<f64>],
    /// The interface's, or each split busbar's. The day must then have [its busbars at those](Day::with_busbars_at).
    pub voltages: &'a [f64],
    /// The share of its proved power that a plant may lack, without the exchange having to make up for it.
    pub overlooked: f64,
    /// The day that was proved, if a period whose loads it foresaw need only make its setpoint with that day's.
    pub foreseen: Option<&'a Day>,
    /// The blend that each period [keeps](Course::anchors), if any.
    pub anchors: &'a [Option<Anchor>],
    /// Whether devices may leave the blends, where those fail.
    pub mends: bool,
    /// The day that blends are read against, if that is another.
    pub blended: Option<&'a Day>,
    /// Each period's, since the proof. It is empty if that holds.
    pub changes: &'a [Change],
    /// From this period on, outputs need room for forecast error even where the proof has lapsed.
    pub roomy_from: usize,
    pub pause: Pause<'a>,
    pub purpose: Purpose,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    /// An answer rests on it, so the proof's own blends are always tried in full.
    Verdict,
    /// A period needs outputs at once, and its caller has other ways to find them.
    Running,
    /// Work in the background, which may end at any point.
    Leisure,
}

/// How far one try at a series got.
#[derive(Clone, Default)]
pub struct Try {
    pub outputs: Outputs,
    ends: Option<[Vec<Complex>; 2]>,
    /// Whether an energy limit changed any output.
    was_held: bool,
    /// The stores' outputs in each period's blend.
    blended: Vec<Vec<f64>>,
}

impl Try {
    pub fn until(self, failure: Option<Failure>) -> Carried {
        Carried {
            outputs: self.outputs,
            ends: self.ends,
            failure,
        }
    }
}

impl<'a> Course<'a> {
    /// By the proof's blends alone.
    pub fn new(
        day: &'a Day,
        evidence: &'a Evidence,
        setpoints: &'a [Vec<f64>],
        voltages: &'a [f64],
    ) -> Self {
        Self {
            day,
            evidence,
            setpoints,
            voltages,
            overlooked: 0.0,
            foreseen: None,
            anchors: &[],
            mends: false,
            blended: None,
            changes: &[],
            roomy_from: day.periods,
            pause: NO_PAUSE,
            purpose: Purpose::Verdict,
        }
    }

    /// Aims at the setpoints, and judges the result by `exchanges`. Returns the outputs up to the
    /// first period that fails.
    ///
    /// If the forecast has moved within the stated errors, and nothing can make up for it, the
    /// exchange may move with it.
    pub fn follow(&self, exchanges: &[[f64; 2]]) -> Carried {
        // The proved powers are rounded.
        let error = self.day.forecast_error.solar * (1.0 + 1e-5);
        let may_overlook = error > 0.0 && !self.evidence.is_held_firm();
        let others: &[_] = match may_overlook {
            true => &[(error, false), (0.0, true), (error, true)],
            false => &[(0.0, true)],
        };
        let mut best = self.follow_once(exchanges);
        for &(overlooked, mends) in others {
            let other = Self {
                overlooked,
                mends,
                ..*self
            };
            best = best.or(|| other.follow_once(exchanges));
        }
        let is_foreseen = |it: &Change| matches!(it, Change::Foreseen(_));
        if best.failure.is_some()
            && self.changes.iter().any(is_foreseen)
            && let Some(proved) = lapse::proved_day(self.evidence)
        {
            for mends in [false, true] {
                let other = Course {
                    overlooked: error * f64::from(may_overlook),
                    foreseen: Some(&proved),
                    mends,
                    ..*self
                };
                best = best.or(|| other.follow_once(exchanges));
            }
        }
        best
    }

    /// A period's witnesses, with the figures that its blends are aimed by.
    pub fn open<'b>(
        &self,
        places: Option<&'b [Option<Place>]>,
        page @ (period, _): (usize, &'b mut Vec<u8>),
    ) -> Option<Opened<'b>>
    where
        'a: 'b,
    {
        let mut opened = Opened::new(self.day, self.evidence, places, page, self.overlooked)?;
        if let (Some(proved), Some(Change::Foreseen(_))) = (self.foreseen, self.changes.get(period))
        {
            let then = proved.period_on_forecast(period);
            (opened.figures.fixed, opened.figures.responses) = (then.fixed, then.responses);
        }
        Some(opened)
    }

    /// Tries `follow`, and then the same with each store's blends read at the efficiency that was proved.
    ///
    /// A frame allows a store energy. So at a new efficiency a blend keeps its energy and changes its
    /// power, though the power that was proved may fit as well.
    pub fn or_as_proved(&self, follow: impl Fn(&Course) -> Carried) -> Carried {
        follow(self).or(|| {
            let proved = blender::with_proved_efficiencies(self.day, self.evidence)?;
            Some(follow(&Course {
                blended: Some(&proved),
                ..*self
            }))
        })
    }

    /// Mends the cheapest outputs that the stores' proved efficiencies give, if those have changed.
    /// They may still fit where no blend does.
    pub fn follow_former_outputs(&self, exchanges: &[[f64; 2]]) -> Option<Carried> {
        let proved = blender::with_proved_efficiencies(self.day, self.evidence)?;
        let former = Course {
            day: &proved,
            ..*self
        };
        let blends = former.follow_exactly(exchanges).whole().ok()?;
        let starts = former.cheapest(exchanges, blends);
        Some(Mending::follow(self, exchanges, &starts))
    }

    /// With `mends`, it turns to mending only where blends alone don't get through.
    pub fn follow_exactly(&self, exchanges: &[[f64; 2]]) -> Carried {
        let blended = Self {
            mends: false,
            ..*self
        }
        .follow_once(exchanges);
        blended.or(|| self.mends.then(|| self.follow_once(exchanges)))
    }

    /// The cheapest outputs at its voltages, given some that are `known` to make the exchanges there.
    pub fn cheapest(&self, exchanges: &[[f64; 2]], known: Outputs) -> Outputs {
        let request = Request {
            voltage: self.voltages[0],
            is_running: false,
            pause: self.pause,
            ..Request::new(self.day, exchanges, Some(self.evidence))
        };
        request.cheapest(&known, None).unwrap_or(known)
    }

    /// Lets other work go first. Returns whether the search is still wanted.
    pub fn goes_on(&self) -> bool {
        (self.pause)().is_continue()
    }

    /// For a try that mends nothing. It takes little time, and is all that a schedule needs while the forecast stays within its errors.
    pub fn for_blends(&self) -> Self {
        let pause = if self.purpose == Purpose::Leisure {
            self.pause
        } else {
            NO_PAUSE
        };
        Self { pause, ..*self }
    }

    fn follow_once(&self, exchanges: &[[f64; 2]]) -> Carried {
        if self.mends {
            return Mending::follow(self, exchanges, &[]);
        }
        self.for_blends().follow_blends(exchanges)
    }

    /// A setpoint may pass its facets by a solver's tolerance, and a blend may miss it by a little.
    /// A store sums those errors over the day, which can be too much for the period in which it
    /// meets a limit. A second try then spreads them over the periods before.
    fn follow_blends(&self, exchanges: &[[f64; 2]]) -> Carried {
        let (mut first, mut second) = (Try::default(), Try::default());
        let failure = self.judge(exchanges, &[], &mut first).err();
        let most_spread = ALLOWED_MISS * self.day.periods as f64;
        if (failure.as_ref()).is_some_and(|it| it.shortfall_mw <= most_spread)
            && first.was_held
            && let Ok(fitted) = self.fitted_stores(std::mem::take(&mut first.blended))
            && self.judge(exchanges, &fitted, &mut second).is_ok()
        {
            return second.until(None);
        }
        first.until(failure)
    }

    /// Hands `visit` each batch of periods `from` one on, with its first, once their lanes are aimed.
    pub fn aim(
        &self,
        from: usize,
        mut visit: impl FnMut(usize, Vec<Lane>, &mut Flows) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let periods = Vec::from_iter(from..self.day.periods);
        self.aim_at(&periods, |periods, lanes, flows| {
            visit(periods[0], lanes, flows)
        })
    }

    /// The same for any periods. Each batch comes with its own.
    pub fn aim_at(
        &self,
        periods: &[usize],
        mut visit: impl FnMut(&[usize], Vec<Lane>, &mut Flows) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let Self { day, evidence, .. } = *self;
        let (mut flows, stand) = (
            Flows::new(day, self.voltages[0]),
            Stand::new(day, self.voltages),
        );
        let places = blender::places(day, evidence);
        let mut buffers = <[Vec<u8>; LANES]>::default();
        for periods in periods.chunks(LANES) {
            if !self.goes_on() {
                return Err(abandoned(periods[0]));
            }
            let opened = periods
                .iter()
                .copied()
                .zip(&mut buffers)
                .map(|page @ (period, _)| {
                    self.open(places.as_deref(), page)
                        .ok_or_else(|| damaged(period))
                });
            let opened = opened.collect::<Result<Vec<_>, _>>()?;
            let lanes = opened
                .iter()
                .zip(periods.iter().map(|&it| &self.setpoints[it]));
            let mut lanes: Vec<Lane> = lanes
                .map(|(opened, setpoint)| {
                    Lane::new(self.blended.unwrap_or(day), opened, setpoint, &stand)
                })
                .collect();
            lanes.iter_mut().for_each(|it| it.is_hasty = self.mends);
            for (lane, &period) in lanes.iter_mut().zip(periods) {
                lane.has_lapsed = self.purpose != Purpose::Verdict
                    && matches!(self.changes.get(period), Some(Change::Unforeseen(_)));
                if let Some(Some(anchor)) = self.anchors.get(period) {
                    lane.keep(anchor, true, &mut flows);
                }
            }
            lane::aim(&mut lanes, &mut flows, self.for_blends().pause);
            if let Some(lane) = lanes.iter().position(Lane::is_damaged) {
                return Err(damaged(periods[lane]));
            }
            visit(periods, lanes, &mut flows)?;
        }
        Ok(())
    }

    /// For each period, the stores' outputs that are nearest to the blends' over the whole day.
    /// `outputs` has the blends' for the first periods.
    fn fitted_stores(&self, mut outputs: Vec<Vec<f64>>) -> Result<Vec<Vec<f64>>, Failure> {
        self.aim(outputs.len(), |first, lanes, _| {
            for (period, lane) in (first..).zip(lanes) {
                // No fitting mends a blend that misses, and a day of such searches is slow.
                outputs.push(lane.stores().ok_or_else(|| Failure {
                    period,
                    limit: REACH.into(),
                    shortfall_mw: lane.miss(),
                })?);
            }
            Ok(())
        })?;
        fit_stores(self.day, &mut outputs, |_| 1.0);
        Ok(outputs)
    }

    /// The stores give what is `fitted`, unless that is empty.
    fn judge(
        &self,
        exchanges: &[[f64; 2]],
        fitted: &[Vec<f64>],
        done: &mut Try,
    ) -> Result<(), Failure> {
        let day = self.day;
        let (mut devices, afresh) = (Devices::new(day), &self.afresh());
        self.aim(0, |first, mut lanes, flows| {
            if done.blended.len() == first {
                done.blended.extend(lanes.iter().map_while(Lane::stores));
            }
            for (period, lane) in (first..).zip(&mut lanes) {
                for (store, &power) in day
                    .stores
                    .iter()
                    .zip(fitted.get(period).into_iter().flatten())
                {
                    lane.outputs[store.device].re = power;
                }
            }
            let spent = devices.keep_limits(
                first,
                &mut Vec::from_iter(lanes.iter_mut().map(Lane::case_mut)),
            );
            self.settle(first, (&mut lanes, spent), (flows, afresh), exchanges, done)
        })
    }

    pub fn afresh(&self) -> Afresh<'_> {
        Afresh::new(self.day, self.voltages[0], self.changes, self.roomy_from)
    }

    /// Judges the lanes from period `first` on, whose outputs keep the devices' limits.
    pub fn settle(
        &self,
        first: usize,
        (lanes, spent): (&mut [Lane], Vec<Spent>),
        (flows, afresh): (&mut Flows, &Afresh),
        exchanges: &[[f64; 2]],
        done: &mut Try,
    ) -> Result<(), Failure> {
        let asked = (self.overlooked > 0.0 || self.foreseen.is_some()).then(|| {
            let asked = Vec::from_iter(lanes.iter().map(|it| it.outputs.clone()));
            for (period, lane) in (first..).zip(&mut *lanes) {
                let devices = self.day.devices.iter().zip(self.day.period(period).p_max);
                for (output, (device, most)) in lane.outputs.iter_mut().zip(devices) {
                    output.re = output.re.min(most);
                    output.im = device
                        .curve_during(most)
                        .map_or(output.im, |it| it.at(output.re));
                }
            }
            asked
        });
        let asked = (asked.as_ref())
            .map(|all| Vec::from_iter(lanes.iter().zip(all).map(|it| (it.0.figures, &it.1[..]))));
        let setpoints = (exchanges[first..].iter().zip(&*lanes))
            .map(|(&[p, q], lane)| (Complex::new(p, q), lane.tolerance_mva()));
        let newest = self.foreseen.map(|_| {
            Vec::from_iter((first..first + lanes.len()).map(|it| self.day.period_on_forecast(it)))
        });
        let mut given = Vec::from_iter(lanes.iter().map(Lane::case));
        for (case, figures) in given.iter_mut().zip(newest.iter().flatten()) {
            case.0 = figures;
        }
        let verdicts = flows.judge(&given, asked.as_deref(), &Vec::from_iter(setpoints));
        let results = verdicts.into_iter().zip(spent);
        for ((period, lane), (verdict, spent)) in (first..).zip(lanes).zip(results) {
            done.was_held |= spent != Ok(None);
            let spent = spent?;
            let (limit, shortfall_mw) = match verdict {
                Err(Breach::Network(limit)) => (limit, lane.retreat()),
                Err(Breach::Exchange(limit, beyond)) => (limit, beyond),
                Err(Breach::Miss(miss)) => (spent.unwrap_or_else(|| REACH.into()), miss),
                Ok(_) => {
                    afresh.prove(period, lane)?;
                    if period == 0 {
                        done.ends = self.ends(lane);
                    }
                    done.outputs.push(std::mem::take(&mut lane.outputs));
                    continue;
                }
            };
            return Err(Failure {
                period,
                limit,
                shortfall_mw,
            });
        }
        Ok(())
    }
}

pub fn abandoned(period: usize) -> Failure {
    Failure {
        period,
        limit: "a search that was abandoned".into(),
        shortfall_mw: 0.0,
    }
}

fn damaged(period: usize) -> Failure {
    Failure {
        period,
        limit: "damaged evidence".into(),
        shortfall_mw: 0.0,
    }
}
