//! Which areas a machine that is far behind in a storm should leave to their idle standbys.
//!
//! Only those with a coarse summary go. That shows that the full one is a long run, and it stands meanwhile.

use std::collections::BTreeMap;

use crate::{Report, Standing, View};

/// So many for each core are at work, or will be before a handover has ended. The dearest start first.
const BEGUN: f64 = 2.0;
/// A machine with fewer at work for each core is about to be idle.
const IDLE_BELOW: f64 = 1.5;
/// What a handover may take, with the successor's check of the outputs.
const HANDOVER_S: f64 = 2.0;

fn at_work(report: &Report) -> impl Iterator<Item = (&String, &Standing)> {
    let copies = report.copies.iter();
    let standings = copies.filter_map(|(area, it)| Some((area, it.standing.as_ref()?)));
    standings.filter(|it| it.1.is_summarising)
}

/// Another machine, with the costs of the areas that are at work there or on their way.
struct Taker {
    costs: Vec<f64>,
    cores: f64,
}

impl Taker {
    fn is_idle(&self) -> bool {
        (self.costs.len() as f64) < IDLE_BELOW * self.cores
    }

    /// One dear area may keep all its cores busy.
    fn left_s(&self) -> f64 {
        self.costs.iter().sum::<f64>() / self.cores
    }
}

/// The most useful first. Those that are `leaving` count as their standbys' work already.
pub fn choose<'a>(
    view: &'a View,
    own: &'a Report,
    is_leaving: impl Fn(&str) -> bool,
    may_leave: impl Fn(&str) -> bool,
) -> Vec<&'a str> {
    let standby = |it: &'a Standing| it.homes.as_ref()?.standby.as_deref();
    let (leaving, mut queue): (Vec<_>, Vec<_>) = at_work(own).partition(|it| is_leaving(it.0));
    queue.retain(|it| it.1.has_summary);
    let begun = (BEGUN * own.cores).ceil() as usize;
    if queue.len() <= begun {
        return Vec::new();
    }
    let known = Vec::from_iter(queue.iter().filter_map(|it| it.1.cost_s));
    let usual = match known.len() {
        0 => crate::placement::USUAL_COST_S,
        count => known.iter().sum::<f64>() / count as f64,
    };
    let cost = |it: &Standing| it.cost_s.unwrap_or(usual);
    queue.sort_by(|a, b| cost(b.1).total_cmp(&cost(a.1)));
    let mut left_s = queue.iter().map(|it| cost(it.1)).sum::<f64>() / own.cores;

    let taker = |name| {
        let report = &view.machines[name].report;
        let coming = leaving.iter().filter(|it| standby(it.1) == Some(name));
        let costs = at_work(report).chain(coming.copied()).map(|it| cost(it.1));
        let (costs, cores) = (Vec::from_iter(costs), report.cores);
        (name, Taker { costs, cores })
    };
    let mut takers = BTreeMap::from_iter(view.at_work().map(taker));
    let mut chosen = Vec::new();
    for &(area, standing) in &queue[begun..] {
        if let Some(taker) = standby(standing).and_then(|it| takers.get_mut(it))
            && taker.is_idle()
            && left_s > HANDOVER_S + cost(standing).max(taker.left_s())
            && standing.is_in_step
            && may_leave(area)
        {
            taker.costs.push(cost(standing));
            left_s -= cost(standing) / own.cores;
            chosen.push(area.as_str());
        }
    }
    chosen
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::placement::tests::{by_count, unmeasured};

    /// Each of two machines has two cores and 20 areas, and so many of those are at work.
    fn storm(counts: [usize; 2], cost_s: f64, has_coarse: bool) -> View {
        let costs = Vec::from_iter((0..40).map(|it| cost_s * (1.0 - it as f64 / 100.0)));
        let mut view = unmeasured(&[2.0; 2], &costs, &by_count(40, 2));
        for (sight, count) in view.machines.values_mut().zip(counts) {
            let copies = Arc::make_mut(&mut sight.report).copies.values_mut();
            let active =
                (copies.flat_map(|it| &mut it.standing)).filter(|it| it.incarnation.is_some());
            for standing in active.take(count) {
                (standing.is_summarising, standing.has_summary) = (true, has_coarse);
            }
        }
        view
    }

    fn chosen(view: &View, leaving: &[&str]) -> String {
        let own = &view.machines["m0"].report;
        choose(view, own, |it| leaving.contains(&it), |_| true).join(" ")
    }

    #[test]
    fn an_idle_machine_is_given_enough_to_fill_its_cores_and_none_that_has_begun() {
        let view = storm([20, 0], 1.0, true);
        assert_eq!(chosen(&view, &[]), "a0008 a0010 a0012");
        assert_eq!(chosen(&view, &["a0008", "a0012"]), "a0010");
        assert_eq!(chosen(&storm([20, 2], 1.0, true), &[]), "a0008");
    }

    #[test]
    fn a_machine_with_one_dear_area_at_work_is_not_idle() {
        let mut view = storm([20, 1], 1.0, true);
        assert_eq!(chosen(&view, &[]), "a0008 a0010");
        let other = Arc::make_mut(&mut view.machines.get_mut("m1").unwrap().report);
        let dear = other.copies.get_mut("a0001").unwrap().standing.as_mut();
        dear.unwrap().cost_s = Some(50.0);
        assert_eq!(chosen(&view, &[]), "");
    }

    #[test]
    fn nothing_goes_to_a_busy_machine_or_near_a_storms_end_or_in_a_calm_cycle() {
        assert_eq!(chosen(&storm([20, 3], 1.0, true), &[]), "");
        assert_eq!(chosen(&storm([20, 0], 0.2, true), &[]), "");
        assert_eq!(chosen(&storm([4, 0], 30.0, true), &[]), "");
        assert_eq!(chosen(&storm([20, 0], 1.0, false), &[]), "");
    }
}
