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
/// The set shrinks little until the nudge covers twice the centre's `swing` across the band, and
/// down to the centre alone only at the largest nudge that a summary may declare.
pub fn nudging(swing_mva: f64, most_mva: f64) -> Vec<Retreat> {
    let (mut retreats, mut nudge_mva) = (Vec::new(), 0.999 * FREE_NUDGE_MVA);
    loop {
        let is_last = nudge_mva >= 0.999 * most_mva;
        let keeps: &[f32] = match nudge_mva >= 2.0 * swing_mva {
            _ if is_last => &[1.0, 0.5, 0.25, 0.12, 0.05, 0.0],
            true => &[1.0, 0.5, 0.25, 0.12],
            false => &[1.0, 0.4],
        };
        retreats.extend(keeps.iter().map(|&keep| Retreat { keep, nudge_mva }));
        if is_last {
            return retreats;
        }
        nudge_mva = (2.0 * nudge_mva).min(0.999 * most_mva);
    }
}
