//! Figures of many periods at once, for work that reads the whole day. [`Day::period`] goes through
//! every load and device for each period, where these go through them once for a vector of periods.

use std::array::from_fn;

use crate::day::digest_of;
use crate::lanes::{C32, C32s, C64, C64s, F32s, F64s, dispatch, prelude::*};
use crate::{Complex, Day, Excess, Flexible, Kind, Period, PowerFlow};

/// The last step of a flow that only guides a choice.
pub(crate) const ROUGH: f64 = 1e-4;

/// The exchange and each bus's voltage, per unit.
type Flow = (Complex, Vec<Complex>);

/// What one bus's loads add to a [`Period`], in single precision.
#[derive(Clone, Copy, Default)]
pub struct BusLoads {
    pub fixed: C32s,
    pub uncertainty: F32s,
    pub shortfall: F32s,
    pub surplus: F32s,
}

impl Day {
    /// For each bus, with a period in each lane. They are only good for estimates.
    pub fn loads_in(&self, periods: [usize; F32s::LANES]) -> Vec<BusLoads> {
        let columns = self.columns_in(periods);
        let [load_error, solar_error] =
            [self.forecast_error.load, self.forecast_error.solar].map(|it| it as f32);
        let both_ways = f32::from(self.covers_surplus) * solar_error;
        let mut buses = vec![BusLoads::default(); self.network.buses.len()];
        dispatch!(simd => {
            for load in &self.loads {
                let mut power = C32::new(
                    columns[load.profiles[0]].load(simd) * load.power.re as f32,
                    columns[load.profiles[1]].load(simd) * load.power.im as f32,
                );
                if load.curve.is_some() {
                    power.im = F32s(periods.map(|it| load.injection(&self.profiles[it]).im as f32)).load(simd);
                }
                let bus = &mut buses[load.bus];
                bus.fixed.accumulate(power);
                bus.uncertainty.accumulate(power.norm_sqr().sqrt() * load_error);
                if load.may_fall_short {
                    bus.shortfall.accumulate(power.re.max(0.0) * solar_error);
                    bus.surplus.accumulate(power.re.max(0.0) * both_ways);
                    if load.curve.is_none() {
                        let reactive = power.im.abs() * both_ways;
                        bus.uncertainty.accumulate(power.re.simd_gt(0.0).select(reactive, reactive * 0.0));
                    }
                }
            }
        });
        for (bus, power, _) in self.network.regulated_powers() {
            buses[bus].fixed = dispatch!(simd => (buses[bus].fixed.load(simd) + C32::splat(simd, crate::narrow(power))).into());
        }
        for (lane, period) in periods.into_iter().enumerate() {
            for (bus, swing) in self.swings(period) {
                buses[bus].uncertainty.0[lane] += swing as f32;
            }
        }
        let has_least = |it: &&Flexible| it.kind.is_weather() && it.p_min > 0.0;
        for plant in self.devices.iter().filter(has_least) {
            for (surplus, period) in buses[plant.bus].surplus.0.iter_mut().zip(periods) {
                *surplus += self.surplus_of(plant, plant.range(&self.profiles[period]).1) as f32;
            }
        }
        buses
    }

    /// The same for each device's least and most active power on offer, if the forecast comes true.
    pub fn ranges_in(&self, periods: [usize; F32s::LANES]) -> Vec<[F32s; 2]> {
        let (columns, mut ranges) = (
            self.columns_in(periods),
            Vec::with_capacity(self.devices.len()),
        );
        dispatch!(simd => {
            for device in &self.devices {
                let (least, most) = (device.p_min as f32, device.p_max as f32);
                ranges.push(match device.kind {
                    Kind::Solar | Kind::Wind => {
                        let most = (columns[device.profile].load(simd) * device.power.re as f32).min(most);
                        [most.min(least).into(), most.into()]
                    }
                    Kind::Chp => {
                        let own = periods.map(|it| device.range(&self.profiles[it]));
                        [own.map(|it| it.0 as f32), own.map(|it| it.1 as f32)].map(F32s)
                    }
                    _ => [(columns[device.limit_profile].load(simd) * least).into(), F32s::splat(most)],
                });
            }
        });
        for (lane, period) in periods.into_iter().enumerate() {
            for &(device, cap) in self.caps(period) {
                ranges[device][1].0[lane] = cap as f32;
            }
        }
        ranges
    }

    fn columns_in(&self, periods: [usize; F32s::LANES]) -> Vec<F32s> {
        let column = |column: usize| F32s(periods.map(|it| self.profiles[it][column] as f32));
        (0..self.profiles[0].len()).map(column).collect()
    }

    /// Each bus's injection with every device on its plan, and a period in each lane.
    pub fn inject_plans(&self, periods: [usize; F64s::LANES], injections: &mut [C64s]) {
        let rows = periods.map(|it| &self.profiles[it][..]);
        let column = |column: usize| F64s(rows.map(|row| row[column]));
        let columns = Vec::from_iter((0..rows[0].len()).map(column));
        injections.fill(C64s::ZERO);
        for (bus, power, _) in self.network.regulated_powers() {
            injections[bus] = C64s::splat(injections[bus].lane(0) + power);
        }
        dispatch!(simd => {
            for load in &self.loads {
                let mut power = C64::new(
                    columns[load.profiles[0]].load(simd) * load.power.re,
                    columns[load.profiles[1]].load(simd) * load.power.im,
                );
                if load.curve.is_some() {
                    power.im = F64s(rows.map(|it| load.injection(it).im)).load(simd);
                }
                injections[load.bus].accumulate(power);
            }
        });
        dispatch!(simd => for device in &self.devices {
            let injection = &mut injections[device.bus];
            let stored = (device.store).map(|it| F64s(periods.map(|period| self.stores[it].plan[period])));
            let is_unheld = device.kind.is_weather() && !self.is_held_firm;
            if device.plans_no_reactive() && (stored.is_some() || is_unheld) {
                injection.re.accumulate(match stored {
                    Some(plans) => plans.load(simd),
                    None => (columns[device.profile].load(simd) * device.power.re).min(device.p_max),
                });
                continue;
            }
            for (lane, row) in rows.into_iter().enumerate() {
                let stored = |_| stored.map_or(0.0, |it| it.0[lane]);
                let plan = device.planned(self.firm_range(device, row), row, stored);
                injection.set_lane(lane, injection.lane(lane) + plan);
            }
        });
    }

    /// [`Self::solve`] for up to eight sets of outputs, each with its interface voltage. Each flow comes
    /// with the limit that it keeps worst.
    pub fn solve_each(
        &self,
        figures: &Period,
        cases: &[(&[Complex], f64)],
    ) -> Vec<Option<(Flow, Excess)>> {
        let (exchanges, voltages) = self.solve_cases(figures, cases, PowerFlow::TOLERANCE);
        let worst = self.flow.worst_limits(&voltages);
        let flow = |lane: usize| {
            let own = voltages.iter().map(|it| it.lane(lane));
            Some(((exchanges[lane]?, own.collect()), worst[lane]))
        };
        (0..cases.len()).map(flow).collect()
    }

    /// The same cases' exchanges and voltages in lanes, to within a last step of `tolerance`.
    pub fn solve_cases(
        &self,
        figures: &Period,
        cases: &[(&[Complex], f64)],
        tolerance: f64,
    ) -> ([Option<Complex>; F64s::LANES], Vec<C64s>) {
        // Spare lanes repeat a case, so they take no extra rounds.
        let lanes: [_; F64s::LANES] = from_fn(|lane| cases[lane % cases.len()]);
        let mut injections = Vec::from_iter(figures.fixed.iter().map(|&it| C64s::splat(it)));
        for (index, device) in self.devices.iter().enumerate() {
            let injection = &mut injections[device.bus];
            for (lane, (outputs, _)) in lanes.iter().enumerate() {
                injection.set_lane(lane, injection.lane(lane) + outputs[index]);
            }
        }
        let mut voltages = self.flow.cold_start_lanes();
        let exchanges = self.flow.solve_lanes_with(
            (&injections, [&figures.responses[..]; F64s::LANES]),
            F64s(lanes.map(|it| it.1)),
            &mut voltages,
            tolerance,
            &mut Vec::new(),
        );
        (exchanges, voltages)
    }

    /// The flows of up to eight periods' plans, to within a last step of `tolerance`. One with no solution gets a cold start.
    pub(crate) fn plan_flows(
        &self,
        figures: &[Period],
        (flow, voltage): (&PowerFlow, f64),
        tolerance: f64,
    ) -> Vec<(Option<Complex>, Vec<Complex>)> {
        let mut injections = vec![C64s::ZERO; self.network.buses.len()];
        for (lane, figures) in figures.iter().enumerate() {
            let own = self.injections(figures, &figures.plan);
            for (all, own) in injections.iter_mut().zip(own) {
                all.set_lane(lane, own);
            }
        }
        let responses = from_fn(|lane| &figures[lane % figures.len()].responses[..]);
        let mut voltages = flow.cold_start_lanes();
        let exchanges = flow.solve_lanes_with(
            (&injections, responses),
            F64s::splat(voltage),
            &mut voltages,
            tolerance,
            &mut Vec::new(),
        );
        let own = |lane| voltages.iter().map(|it| it.lane(lane)).collect();
        Vec::from_iter((0..figures.len()).map(|lane| (exchanges[lane], own(lane))))
    }

    /// One device's [planned](Period::plan) active power, without the rest of its period.
    #[inline]
    pub fn planned_power(&self, period: usize, device: usize) -> f64 {
        let (range, stored) = (self.range(period, device), |it: usize| {
            self.stores[it].plan[period]
        });
        self.devices[device]
            .planned(range, &self.profiles[period], stored)
            .re
    }

    /// For each period, a hash. Where two are equal, in any two days, so are their [lasting
    /// parts](Self::lasting_digest), and every part of their [`Period`] but the plan.
    pub fn period_digests(&self) -> Vec<[u8; 32]> {
        let lasting = self.lasting_digest();
        let (mut counts, mut machines) = (vec![false; self.profiles[0].len()], Vec::new());
        for column in self.loads.iter().flat_map(|it| it.profiles) {
            counts[column] = true;
        }
        for device in &self.devices {
            match device.kind {
                Kind::Solar | Kind::Wind => counts[device.profile] = true,
                // Its range depends on its plan, but only while it starts or stops.
                Kind::Chp => machines.extend([device.clone()].into_iter().chain(device.uncut())),
                _ => counts[device.limit_profile] = true,
            }
        }
        let digest = |(period, row): (usize, &Vec<f64>)| {
            let shares = row.iter().zip(&counts).filter(|it| *it.1).map(|it| it.0);
            let ranges = machines.iter().map(|it| it.range(row));
            digest_of(&(
                lasting,
                Vec::from_iter(shares),
                Vec::from_iter(ranges),
                self.caps(period),
            ))
        };
        self.profiles.iter().enumerate().map(digest).collect()
    }

    /// For each period, a hash. Where two are equal, in any two days, so are their plans' power flows.
    pub fn plan_digests(&self) -> Vec<[u8; 32]> {
        let (lasting, mut words) = (self.lasting_digest(), Vec::new());
        let digest = |(period, row): (usize, &Vec<f64>)| {
            words.clear();
            words.extend(self.stores.iter().map(|it| it.plan[period].to_le_bytes()));
            words.extend(row.iter().map(|it| it.to_le_bytes()));
            blake3::keyed_hash(&lasting, words.as_flattened()).into()
        };
        self.profiles.iter().enumerate().map(digest).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Area, AreaFiles, Conditions, narrow};

    /// Each use of a profile has a column of its own.
    fn day() -> Day {
        let network = "mpc.version = '2'; mpc.baseMVA = 10;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0 0 0 0 1 1 0 20 1 1.1 0.9];
mpc.gen = [1 0 0 99 -99 1 10 1 99 -99];
mpc.branch = [1 2 0.001 0.001 0 9 0 0 0 0 1 -360 360];";
        let devices =
            "id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,efficiency,profile,limit_profile,p_min_mw
home,2,load,0.3,0.1,,,,,a,,
roofs,2,load,-0.2,0,,,,,b,,
sun,2,solar,1,0.3,1,,,,c,,
store,2,battery,1,0.3,1,4,0.5,0.9,d,,
cars,2,charger,0.1,,,0.2,,,f,g,
engine,2,chp,1,0.3,1.2,,,,h,i,0.1
";
        let row = |period: u32| {
            let shares =
                (0..9).map(|it| format!(",0.{}", 3 + (7 * period + 3 * it) % 6 + period % 2));
            format!(
                "2027-06-01T12:{:02}:00Z{}\n",
                15 * period,
                String::from_iter(shares)
            )
        };
        let settings = "id = 'a'\noperator = 'o'\nnetwork = 'network.m'
[forecast_error]\nload = 0.05\nsolar = 0.1";
        let area = Area::parse(&AreaFiles {
            settings: settings.into(),
            network: network.into(),
            devices: Some(devices.into()),
            profiles: format!(
                "time,a,b,c,d,e,f,g,h,i\n{}",
                String::from_iter((0..4).map(row))
            )
            .into(),
        });
        let area = area.unwrap();
        area.day(&Conditions::new(area.forecast.start, 4)).unwrap()
    }

    #[test]
    fn lanes_have_each_periods_own_figures() {
        let (day, mut injections) = (day(), [C64s::ZERO; 2]);
        day.inject_plans(from_fn(|lane| lane % 4), &mut injections);
        let loads = day.loads_in(from_fn(|lane| lane % 4))[1];
        for lane in 0..F64s::LANES {
            let figures = day.period(lane % 4);
            assert_eq!(
                injections[1].lane(lane),
                day.injections(&figures, &figures.plan)[1]
            );
            assert!((loads.fixed.lane(lane) - narrow(figures.fixed[1])).norm() < 1e-7);
            let ranges = day.ranges_in(from_fn(|lane| lane % 4));
            for (device, own) in ranges.iter().enumerate() {
                for (own, exact) in own.iter().zip([&figures.p_min, &figures.p_max]) {
                    assert!((f64::from(own.0[lane]) - exact[device]).abs() < 1e-7);
                }
            }
            let errors = [figures.uncertainty[1], figures.firm_shortfall[1]];
            for (own, exact) in [loads.uncertainty, loads.shortfall].iter().zip(errors) {
                assert!((f64::from(own.0[lane]) / exact - 1.0).abs() < 1e-6);
            }
        }
    }

    #[test]
    fn a_periods_digest_changes_with_all_its_figures_but_the_plan() {
        let day = day();
        let figures = |day: &Day| Period {
            plan: Vec::new(),
            ..day.period(1)
        };
        let check = |change: &dyn Fn(&mut Day)| {
            let mut other = day.clone();
            change(&mut other);
            let is_same = figures(&other) == figures(&day);
            assert_eq!(
                other.period_digests()[1] == day.period_digests()[1],
                is_same
            );
            let has_same_plan = other.plan_digests()[1] == day.plan_digests()[1];
            assert!(!has_same_plan || other.period(1) == day.period(1));
            is_same
        };
        let mut plans = 0;
        for column in 0..day.profiles[1].len() {
            check(&|day| day.profiles[1][column] = 0.0);
            plans += usize::from(check(&|day| day.profiles[1][column] *= 0.9));
        }
        assert!(
            plans >= 3,
            "the battery, the charger and the machine have one"
        );
        assert!(check(&|day| day.stores[0].plan[1] += 0.01));
        assert!(!check(&|day| day.forecast_error.load = 0.06));
        assert!(!check(&|day| day.forecast_error.solar = 0.2));
        assert!(!check(&|day| day.loads[0].power *= 2.0));
        assert!(!check(&|day| *day = day.held_firm()));
        let mut weaker = day.clone();
        weaker.network.branches[0].limits[0] /= 2.0;
        assert_ne!(weaker.period_digests()[1], day.period_digests()[1]);
    }
}
