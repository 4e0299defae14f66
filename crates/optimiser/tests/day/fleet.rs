//! Problems to solve.

use flexgate_optimiser::{
    Area, AreaSet, Haste, Hurry, Leads, Offer, Outcome, Outlook, Prices, Problem, Ramp, Rules,
    Transmission, optimise_from, schedule_roughly,
};
use grid::matpower::Case;
use jiff::Timestamp;
use summary::{Facets, JsonFormat, Link, PERIOD, Period, Quality, Summary};
use synthetic::summaries::{stand_in, with_classes};
use synthetic::transmission::{self, Demand};

pub struct Fleet {
    pub case: Case,
    pub rules: Rules,
    pub outlooks: Vec<Outlook>,
    pub members: Vec<Member>,
    /// Whether every area is on a fallback, which is its plan.
    pub is_held: bool,
}

pub struct Member {
    /// An index into the case's buses.
    pub bus: usize,
    pub summary: Summary,
    pub price: f64,
    pub q_price: Option<f64>,
    pub supply_pu: Option<[f64; 2]>,
}

impl Member {
    pub fn prices(&self) -> Prices {
        Prices::new(self.price, self.q_price)
    }
}

pub fn start() -> Timestamp {
    "2027-06-01T16:00:00Z".parse().unwrap()
}

impl Fleet {
    /// Stand-in summaries on the generated grid.
    pub fn generated(areas: usize, periods: usize, seed: u64) -> Self {
        let demand = |index: usize| Demand {
            area: format!("a{index}"),
            peak_mva: 10.0 + 7.0 * ((index as u64 + seed) % 4) as f64,
        };
        let demands: Vec<_> = (0..areas).map(demand).collect();
        let files = transmission::generate(&demands, &[], seed);
        let member = |(index, (demand, row)): (u64, (&Demand, &str))| Member {
            bus: row.split_once(',').unwrap().1.parse::<usize>().unwrap() - 1,
            summary: [stand_in, with_classes][index as usize % 2](
                &demand.area,
                demand.peak_mva,
                start(),
                periods,
                seed + index,
            ),
            price: 5.0 + 9.0 * (index % 5) as f64,
            q_price: None,
            supply_pu: Some([0.97, 1.05]),
        };
        let load = |period: usize| 0.8 + 0.2 * (period as f64).sin();
        Self {
            case: Case::parse("case", files.case.as_bytes()).unwrap(),
            rules: Rules::default(),
            outlooks: (0..periods).map(load).map(Outlook::intact).collect(),
            is_held: false,
            members: (0..)
                .zip(demands.iter().zip(files.interfaces.lines().skip(1)))
                .map(member)
                .collect(),
        }
    }

    /// Each generator may move this share of its range in a period.
    pub fn with_ramps(mut self, share: f64) -> Self {
        let ramps = self
            .case
            .generators
            .iter()
            .enumerate()
            .map(|(generator, unit)| Ramp {
                generator,
                mw: share * (unit.p_max - unit.p_min),
                before_mw: None,
            });
        self.rules.ramps = ramps.collect();
        self
    }

    pub fn solve(&self) -> Outcome {
        self.solve_with(2, &|| Haste::None)
    }

    pub fn solve_with(&self, threads: usize, haste: Hurry) -> Outcome {
        self.solve_from(&Leads::default(), threads, haste)
    }

    pub fn solve_from(&self, leads: &Leads, threads: usize, haste: Hurry) -> Outcome {
        self.solve_sets_from(&self.sets(), leads, threads, haste)
    }

    pub fn solve_roughly(&self) -> Outcome {
        self.checked(&self.sets(), |grid, areas| {
            let (leads, haste) = (&Leads::default(), &|| Haste::None);
            schedule_roughly(leads, grid, &self.rules, &self.outlooks, areas, 2, haste)
        })
    }

    pub fn sets(&self) -> Vec<AreaSet> {
        let summaries: Vec<_> = self.members.iter().map(|m| m.summary.clone()).collect();
        Vec::from_iter(AreaSet::prepare(&summaries).into_iter().map(Result::unwrap))
    }

    pub fn solve_sets(&self, sets: &[AreaSet], threads: usize, haste: Hurry) -> Outcome {
        self.solve_sets_from(sets, &Leads::default(), threads, haste)
    }

    pub fn solve_sets_from(
        &self,
        sets: &[AreaSet],
        leads: &Leads,
        threads: usize,
        haste: Hurry,
    ) -> Outcome {
        self.checked(sets, |grid, areas| {
            optimise_from(
                leads,
                grid,
                &self.rules,
                &self.outlooks,
                areas,
                threads,
                haste,
            )
        })
    }

    pub fn on_problem<T>(&self, sets: &[&AreaSet], work: impl FnOnce(Problem) -> T) -> T {
        let grid = Transmission::new("case", self.case.clone()).unwrap();
        let plan = |it: &Member| {
            it.summary
                .periods
                .iter()
                .map(|it| it.plan.to_vec())
                .collect()
        };
        let plans: Vec<Vec<_>> = self.members.iter().map(plan).collect();
        let area = |(index, member): (usize, &Member)| Area {
            bus: grid.bus(self.case.buses[member.bus].id).unwrap(),
            supply_pu: member.supply_pu,
            miss: member.summary.periods[0].miss.unwrap_or_default(),
            offer: match self.is_held {
                true => Offer::Fixed(&plans[index]),
                false => Offer::Flexible {
                    set: sets[index],
                    prices: member.prices(),
                },
            },
        };
        let areas: Vec<_> = self.members.iter().enumerate().map(area).collect();
        work(Problem {
            grid: &grid,
            rules: &self.rules,
            outlooks: &self.outlooks,
            areas: &areas,
            most_threads: 2,
        })
    }

    /// Whatever else happens, every setpoint must lie in its set and the costs must be in order.
    fn checked(
        &self,
        sets: &[AreaSet],
        solve: impl FnOnce(&Transmission, &[Area]) -> Outcome,
    ) -> Outcome {
        let outcome = self.on_problem(&Vec::from_iter(sets), |it| solve(it.grid, it.areas));
        for (member, setpoints) in self.members.iter().zip(&outcome.setpoints) {
            if !self.is_held {
                member.summary.contains(setpoints).unwrap();
            }
        }
        let costs = outcome.costs;
        assert!(
            costs.cost_lower_bound.is_finite() && costs.cost_on_plan.is_finite(),
            "{outcome}"
        );
        assert!(
            costs.cost_lower_bound <= costs.cost && costs.cost <= costs.cost_on_plan,
            "{outcome}"
        );
        outcome
    }
}

/// The same facets in every period, as rows `[a…, b]`.
pub fn summary<const ROW: usize>(
    periods: usize,
    plan: [f64; 2],
    rows: &[[f64; ROW]],
    links: Vec<Link>,
) -> Summary {
    let period = |index: usize| Period {
        start: start() + PERIOD * index as i32,
        plan,
        columns: ["p_mw", "q_mvar"]
            .into_iter()
            .chain(std::iter::repeat("more"))
            .take(ROW - 1)
            .map(String::from)
            .collect(),
        facets: Facets::from_values(ROW - 1, rows.concat()),
        outer: Facets::new(2),
        error_mva: 0.0,
        tolerance_mva: None,
        miss: None,
    };
    Summary {
        format: JsonFormat,
        area: "a".into(),
        quality: Quality::Full,
        interface_voltage_pu: [1.0, 1.0],
        periods: (0..periods).map(period).collect(),
        links,
    }
}

/// The facets of a rectangle in P and Q.
pub fn rectangle(p: [f64; 2], q: [f64; 2]) -> [[f64; 3]; 4] {
    [
        [-1.0, 0.0, -p[0]],
        [1.0, 0.0, p[1]],
        [0.0, -1.0, -q[0]],
        [0.0, 1.0, q[1]],
    ]
}

pub fn unserved_mva(violations: summary::Violations) -> f64 {
    violations.unserved_mw.hypot(violations.unserved_mvar)
}

#[track_caller]
pub fn assert_near(found: f64, expected: f64, tolerance: f64) {
    assert!(
        (found - expected).abs() <= tolerance,
        "{found} is not within {tolerance} of {expected}"
    );
}
