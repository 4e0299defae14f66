//! What to try when a period fails. Every try is a whole proof, so no safety rests on these choices.

use crate::physics::{Effort, Tube};
use crate::skeleton::Skeleton;
use crate::{Cause, Setback};

/// A course stops after so many tries. Each part of the band counts as one.
const MOST_TRIES: u32 = 50;
/// Stars that this many tries leave too wide belong to a false claim.
const MOST_FOR_STARS: u32 = 16;
/// Edges are halved this many times in a row before the band is.
const PATIENCE: u32 = 3;

/// Proves some cells over so many parts of the band, starting from the tube that held last.
type Attempt<'a, T> = &'a dyn Fn(&Skeleton, u32, Effort, &mut Tube) -> Result<T, Setback>;

/// Each of so many parts of the band, as shares of the way up it.
pub fn shares(parts: u32) -> impl Iterator<Item = [f64; 2]> {
    (0..parts).map(move |part| [part, part + 1].map(|it| f64::from(it) / f64::from(parts)))
}

/// Each course starts afresh, so a new one loses nothing that another confirms. Gives the first one's cause.
pub fn persist<T>(skeleton: &Skeleton, has_knees: bool, attempt: Attempt<T>) -> Result<T, Cause> {
    let course = |patience| follow(skeleton.clone(), has_knees, [patience, MOST_TRIES], attempt);
    course(PATIENCE).or_else(|cause| {
        let by_band = || has_knees.then(|| course(0).ok()).flatten();
        let found = last_resort(skeleton, has_knees, MOST_FOR_STARS, attempt).ok();
        found.or_else(by_band).ok_or(cause)
    })
}

/// The first so many `tries` of that course.
pub fn last_resort<T>(
    skeleton: &Skeleton,
    has_knees: bool,
    tries: u32,
    attempt: Attempt<T>,
) -> Result<T, Cause> {
    let mut own = skeleton.clone();
    own.is_last_resort = true;
    follow(own, has_knees, [PATIENCE, tries], attempt)
}

/// Shorter edges have tighter bounds, so each try halves those that the last one blamed. Where it
/// blamed none, and a knee may lie between the ends of the band, it halves that.
fn follow<T>(
    mut skeleton: Skeleton,
    has_knees: bool,
    [patience, most]: [u32; 2],
    attempt: Attempt<T>,
) -> Result<T, Cause> {
    let (mut effort, mut parts, mut halvings, mut spent) = (Effort::Usual, 1, 0, 0);
    let mut tubes = <[Tube; 2]>::default();
    loop {
        let tube = &mut tubes[effort as usize];
        let Setback { cause, edges } = match attempt(&skeleton, parts, effort, tube) {
            Ok(found) => return Ok(found),
            Err(setback) => setback,
        };
        spent += parts;
        let is_stuck = edges.is_empty() || halvings >= patience;
        match effort {
            _ if spent >= most || cause == Cause::TooCostly => return Err(cause),
            Effort::Usual if is_stuck || !has_knees => effort = Effort::Utmost,
            _ if has_knees && is_stuck => (parts, halvings) = (2 * parts, 0),
            _ => {
                skeleton.halve(edges).ok_or(cause)?;
                halvings += 1;
            }
        }
    }
}

#[test]
fn a_period_that_needs_only_its_band_cut_fine_is_confirmed_though_it_blames_edges() {
    let mut skeleton = Skeleton::default();
    skeleton.weights = vec![Default::default(); 2];
    let attempt = |_: &Skeleton, parts, _, _: &mut Tube| match parts {
        32 => Ok(()),
        _ => Err(Cause::NearCollapse.at([[0, 1]].into())),
    };
    assert!(follow(skeleton.clone(), true, [PATIENCE, MOST_TRIES], &attempt).is_err());
    assert_eq!(persist(&skeleton, true, &attempt), Ok(()));
}
