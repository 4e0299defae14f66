//! Promise 7: a replica that comes back on an old or empty disk catches up before it votes or answers.
//!
//! Clients see an early vote only if it happens to lose data, which promises 1, 4 and 5 then show.
//! Probes show it every time: a replica that serves must hold every entry that any replica knew
//! to be committed before it started.

use std::collections::BTreeSet;

use crate::Probe;

pub fn check(probes: &[Probe]) -> Vec<String> {
    let mut commits: Vec<_> = probes
        .iter()
        .map(|probe| (probe.answered_ns, probe.committed_index))
        .collect();
    commits.sort_unstable();
    let mut highest = 0;
    for (_, committed) in &mut commits {
        highest = highest.max(*committed);
        *committed = highest;
    }

    let mut accused = BTreeSet::new();
    let serving = probes.iter().filter(|probe| probe.serving);
    let faults = serving.filter_map(|probe| {
        let earlier = commits.partition_point(|&(at_ns, _)| at_ns < probe.started_ns);
        let &(_, committed) = commits[..earlier].last()?;
        let behind = probe.last_index < committed;
        (behind && accused.insert((&probe.replica, probe.started_ns))).then(|| {
            format!(
                "{} served with {} log entries, but {committed} were committed before it started",
                probe.replica, probe.last_index
            )
        })
    });
    faults.collect()
}
