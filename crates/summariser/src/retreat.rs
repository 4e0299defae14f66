//! What to give up when a period's sketch can't be proved as it stands.

use certificate::FREE_NUDGE_MVA;

/// One try: keep a share of each witness's distance from the centre, and nudge it this many MVA.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Retreat {
    pub keep: f32,
    pub nudge_mva: f64,
}

/// For a sketch that the physics refuses: ever smaller copies.
pub fn shrinking() -> Vec<Retreat> {
    (1..12)
        .map(|step| Retreat {
            keep: 0.7_f32.powi(step),
            nudge_mva: 0.0,
        })
        .collect()
}

/// For a set with no inside, in order of preference. The first nudge needs no tolerance.
///
/// Nudges grow while the set stays large, until they cover twice the centre's `swing` across the
/// band. From there on the set shrinks, down to the centre alone, before they grow any more.
pub fn nudging(swing_mva: f64, most_mva: f64) -> Vec<Retreat> {
    let (mut retreats, mut nudge_mva) = (Vec::new(), 0.999 * FREE_NUDGE_MVA);
    loop {
        let is_last = nudge_mva >= 0.999 * most_mva;
        let keeps: &[f32] = match is_last || nudge_mva >= 2.0 * swing_mva {
            true => &[1.0, 0.5, 0.25, 0.12, 0.05, 0.0],
            false => &[1.0, 0.4],
        };
        retreats.extend(keeps.iter().map(|&keep| Retreat { keep, nudge_mva }));
        if is_last {
            return retreats;
        }
        nudge_mva = (2.0 * nudge_mva).min(0.999 * most_mva);
    }
}
