//! Whether a list's rows mean in a network what their sender meant. Areas and schedulers both go by this.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::rc::Rc;

use super::{Buses, Elements, Reference, Renumbering};

/// All that a list can name in one network.
pub struct Layout {
    pub(crate) buses: Buses,
    pub(crate) parts: Vec<Elements>,
}

/// What a row names.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Target {
    Bus(u64),
    /// With the place of its kind in the [`Layout`].
    Element(usize, Reference),
}

/// A row of a list.
#[derive(Clone, Debug)]
pub struct Mention {
    pub target: Target,
    /// What tells it from other rows with that target. For a bus, it says what is there.
    pub about: String,
    /// The rest of the row.
    pub says: String,
}

/// One file, as it is offered and as it has been.
#[derive(Default)]
pub struct List<'a> {
    pub file: &'a str,
    pub rows: Vec<Mention>,
    /// The rows that stand beside the network in force.
    pub in_force: Vec<Mention>,
    /// What stood before each of its changes, beside that same network. Oldest first.
    pub below: Vec<Below<Vec<Mention>>>,
    /// The networks that `rows` may have been written for. Those in force need none.
    pub bases: Vec<Origin<'a>>,
}

/// What a list was before a change.
pub struct Below<T> {
    pub list: T,
    /// Whether that change came within a period of the offered network. An older one can't have gone ahead of
    /// it, but shows that a recent one has only come back.
    pub is_recent: bool,
}

impl<T> Below<T> {
    pub fn read<U>(&self, read: impl FnOnce(&T) -> Option<U>) -> Option<Below<U>> {
        let (list, is_recent) = (read(&self.list)?, self.is_recent);
        Some(Below { list, is_recent })
    }
}

#[derive(Clone, Copy)]
pub struct Origin<'a> {
    pub layout: &'a Layout,
    /// Whether it has come, and has yet to be accepted.
    pub is_waiting: bool,
}

/// Fits lists to the network that is offered, which may be the one in force.
pub struct Fitting<'a> {
    /// What its file is called.
    name: &'a str,
    in_force: &'a Layout,
    offered: &'a Layout,
    passages: RefCell<Vec<Rc<Passage<'a>>>>,
}

/// A bus's number, or an element's kind and row.
type Place = (Option<usize>, u64);
type Said<'a> = HashSet<(&'a str, &'a str, Place)>;

/// From one network to another.
struct Passage<'a> {
    from: &'a Layout,
    to: &'a Layout,
    renumbering: Renumbering,
    /// A long list names each element many times.
    known: RefCell<HashMap<Target, Rc<Fate>>>,
}

struct Fate {
    /// Why the reference doesn't mean the same in both.
    moved: Option<String>,
    /// Where that went which it meant, if this is known.
    went: Option<Place>,
}

impl List<'_> {
    /// How many of its last changes are remembered, besides the first since its network.
    pub const MOST_BELOW: usize = 16;

    /// Drops the other changes.
    pub fn forget<T>(changes: &mut Vec<T>) {
        if changes.len() > Self::MOST_BELOW + 1 {
            changes.drain(1..changes.len() - Self::MOST_BELOW);
        }
    }
}

impl Target {
    pub fn is_by_buses(&self) -> bool {
        match self {
            Self::Bus(_) => true,
            Self::Element(_, it) => it.to_string().to_lowercase().starts_with("bus:"),
        }
    }
}

impl Mention {
    pub fn new(target: Target, about: impl Into<String>, says: impl Into<String>) -> Self {
        Self {
            target,
            about: about.into(),
            says: says.into(),
        }
    }

    fn is_said(&self, said: &Said, at: Option<Place>) -> bool {
        at.is_some_and(|it| said.contains(&(&*self.about, &*self.says, it)))
    }

    fn refusal(&self, file: &str, cause: &str) -> String {
        match self.target {
            Target::Bus(_) => format!(
                "{} is at {cause}: deliver {file} with the new numbers",
                self.about
            ),
            Target::Element(..) => format!("in {file}, {cause}"),
        }
    }
}

impl Layout {
    fn place(&self, target: &Target) -> Option<Place> {
        match target {
            Target::Bus(number) => self.buses.has(*number).then_some((None, *number)),
            Target::Element(part, reference) => {
                Some((Some(*part), self.parts[*part].row(reference).ok()? as u64))
            }
        }
    }

    fn is(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
    }
}

fn said(rows: &[Mention], place: impl Fn(&Target) -> Option<Place>) -> Said<'_> {
    let rows = rows.iter();
    (rows.filter_map(|it| Some((&*it.about, &*it.says, place(&it.target)?)))).collect()
}

impl Passage<'_> {
    fn fate(&self, target: &Target) -> Rc<Fate> {
        let mut known = self.known.borrow_mut();
        let fate = (known.entry(target.clone())).or_insert_with(|| self.follow(target).into());
        fate.clone()
    }

    fn follow(&self, target: &Target) -> Fate {
        let (renumbering, from) = (&self.renumbering, self.from.place(target));
        let (kept, went) = match (target, from) {
            (_, None) => (Err("it meant nothing".into()), None),
            _ if self.from.is(self.to) => (Ok(()), from),
            (&Target::Bus(number), _) => (
                renumbering.check(number),
                renumbering.number(number).map(|it| (None, it)),
            ),
            (Target::Element(part, reference), Some((_, row))) => {
                let meant = self.from.parts[*part].identity(row as usize);
                let now = &self.to.parts[*part];
                let kept = renumbering.check_reference(reference, &meant, now);
                let found = || now.find(&renumbering.apply(&meant)?);
                let went = match kept {
                    Ok(()) => self.to.place(target),
                    Err(_) => found().map(|at| (Some(*part), at as u64 + 1)),
                };
                (kept, went)
            }
        };
        let moved = kept.err();
        Fate { moved, went }
    }

    fn has_moved(&self, row: &Mention) -> bool {
        self.fate(&row.target).moved.is_some()
    }

    /// Refuses unless the `later` rows say all that these did. Rows that say the same may trade their elements.
    fn check_said<'r>(
        &self,
        file: &str,
        mut rows: impl Iterator<Item = &'r Mention>,
        later: &Said,
    ) -> Result<(), String> {
        rows.try_for_each(|row| match &*self.fate(&row.target) {
            Fate {
                moved: Some(cause),
                went,
            } if !row.is_said(later, *went) => Err(row.refusal(file, cause)),
            _ => Ok(()),
        })
    }
}

impl<'a> Fitting<'a> {
    /// Networks are told apart by address, so give one [`Layout`] for each.
    pub fn new(name: &'a str, in_force: &'a Layout, offered: &'a Layout) -> Self {
        Self {
            name,
            in_force,
            offered,
            passages: RefCell::default(),
        }
    }

    /// Refuses unless all of these fit. If one has just gone ahead, the others are being mended too, whatever
    /// they once were.
    pub fn fit_all(all: &mut [(&Self, List<'a>)]) -> Result<(), String> {
        let is_ahead = |(own, it): &(&Self, List)| {
            (own.ahead_of(&it.in_force, &it.below, |now, then| {
                own.is_mended(now, then)
            }))
            .is_some()
        };
        if all.iter().any(is_ahead) {
            let behind = all.iter_mut().filter(|it| !is_ahead(it));
            behind.for_each(|it| it.1.below.retain(|it| it.is_recent));
        }
        all.iter().try_for_each(|(own, list)| own.fit(list))
    }

    /// A list fits if its references mean here what they mean in each of its bases, or if it says here just
    /// what the revision below it said. A row that is only repeated keeps the meaning that it had.
    fn fit(&self, list: &List<'a>) -> Result<(), String> {
        let (file, rows) = (list.file, &list.rows[..]);
        let says = said(rows, |it| self.offered.place(it));
        let onward = self.passage(self.in_force, self.offered);
        let may_go_ahead = |it: &Mention| it.target.is_by_buses() || !onward.has_moved(it);
        let ahead_of = self
            .ahead_of(&list.in_force, &list.below, |now, then| {
                self.is_mended(now, then)
            })
            .filter(|_| list.in_force.iter().all(may_go_ahead));
        if ahead_of.is_none() {
            let listed = HashSet::<_>::from_iter(rows.iter().map(|it| (&it.target, &it.about)));
            let repeated = list.in_force.iter();
            let repeated = repeated.filter(|it| listed.contains(&(&it.target, &it.about)));
            (onward.check_said(file, repeated, &says))
                .map_err(|cause| format!("{}: it would move a row: {cause}", self.name))?;
        }
        // Only new bus numbers need go ahead of their network. A row number has a name to take its place.
        let by_rows = onward.from.is(onward.to) || list.bases.iter().any(|it| it.is_waiting);
        for &Origin { layout, is_waiting } in &list.bases {
            // It can't have been written for one that lacks what it names.
            if rows.iter().any(|it| layout.place(&it.target).is_none()) {
                continue;
            }
            let passage = self.passage(layout, self.offered);
            let Err(cause) = passage.check_said(file, rows.iter(), &says) else {
                continue;
            };
            let mut earlier = [&list.in_force[..]].into_iter().chain(ahead_of);
            let fits = earlier.any(|it| self.restates(rows, it, layout, by_rows))
                || is_waiting
                    && self.is_unaware(list, layout)
                    && onward.check_said(file, rows.iter(), &says).is_ok();
            if !fits {
                return Err(self.misfit(file, is_waiting, &cause));
            }
        }
        Ok(())
    }

    /// Whether the rows in force have followed some of the elements `below` them into the offered network.
    pub fn has_gone_ahead(&self, in_force: &[Mention], below: &[Below<Vec<Mention>>]) -> bool {
        self.ahead_of(in_force, below, |_, _| true).is_some()
    }

    /// The revision from which a list went over to the offered network's numbers, by a recent step that `counts`,
    /// unless it has left them since. Where two buses trade numbers, only the order tells the way back.
    fn ahead_of<'r>(
        &self,
        in_force: &'r [Mention],
        below: &'r [Below<Vec<Mention>>],
        counts: impl Fn(&[Mention], &[Mention]) -> bool,
    ) -> Option<&'r [Mention]> {
        let onward = self.passage(self.in_force, self.offered);
        let follows = |now, then| self.votes(now, then, self.offered).contains(&true);
        let all = Vec::from_iter(below.iter().map(|it| &it.list[..]).chain([in_force]));
        // What it went from, unless that was long ago, and what it went to.
        let (mut first, mut ahead) = (all[0], None::<(Option<&[Mention]>, &[Mention])>);
        for (step, &Below { is_recent, .. }) in all.windows(2).zip(below) {
            let (then, now) = (step[0], step[1]);
            let is_step = |from, to| follows(to, from) && counts(to, from);
            if let Some((from, mended)) = ahead {
                let listed = HashSet::<_>::from_iter(now.iter().map(|it| (&it.target, &it.about)));
                let stays = |it: &Mention| {
                    onward.has_moved(it) && listed.contains(&(&it.target, &it.about))
                };
                // An old step may have been a real change, so only its exact undoing is the way back.
                let is_back = follows(then, now) && (from.is_some() || counts(then, now));
                if is_back || !mended.iter().any(stays) {
                    ahead = None;
                }
                if is_back || from.is_some() {
                    first = now;
                    continue;
                }
            }
            // It may have taken several steps to mend every row.
            let from = [then, first].into_iter().find(|it| is_step(it, now));
            ahead = from.map(|it| (is_recent.then_some(it), now)).or(ahead);
            if !is_recent {
                first = now;
            }
        }
        ahead?.0
    }

    /// Whether each row that the offered network would move says there what an `earlier` one said in the
    /// one in force, or puts something new at a bus. Rows may have been dropped.
    fn is_mended(&self, rows: &[Mention], earlier: &[Mention]) -> bool {
        let onward = self.passage(self.in_force, self.offered);
        let then = said(earlier, |it| onward.fate(it).went);
        let known = HashSet::<_>::from_iter(earlier.iter().map(|it| &it.about));
        rows.iter().filter(|it| onward.has_moved(it)).all(|it| {
            it.is_said(&then, self.offered.place(&it.target))
                || matches!(it.target, Target::Bus(_)) && !known.contains(&it.about)
        })
    }

    fn misfit(&self, file: &str, is_waiting: bool, cause: &str) -> String {
        let name = self.name;
        match is_waiting {
            true => format!(
                "{file}: it may have the numbers of the {name} that was refused, and waits for that. From \
                 there to this one, {cause}. If that {name} has been withdrawn, deliver {file} again"
            ),
            false => format!(
                "{name}: it would move a row of {file}, as it came before the {name} was kept: {cause}. If \
                 they are meant for each other, give both to `flexgate deliver`"
            ),
        }
    }

    /// Whether `rows` say in the offered network just what the `earlier` said in the one in force, wherever
    /// the `basis` would make a difference.
    fn restates(
        &self,
        rows: &[Mention],
        earlier: &[Mention],
        basis: &'a Layout,
        by_rows: bool,
    ) -> bool {
        let [onward, from_basis] = [self.in_force, basis].map(|it| self.passage(it, self.offered));
        let then = said(earlier, |it| onward.fate(it).went);
        let now = said(rows, |it| self.offered.place(it));
        // Of an element that can't be found again, a list that came with the network may say which is meant.
        let is_lost = |it: &Mention| by_rows && onward.fate(&it.target).went.is_none();
        let lost = earlier.iter().filter(|it| is_lost(it));
        let lost = HashSet::<_>::from_iter(lost.map(|it| (&it.about, &it.says)));
        let is_old = |it: &Mention| {
            let may_follow = by_rows || it.target.is_by_buses();
            may_follow && it.is_said(&then, self.offered.place(&it.target))
                || lost.contains(&(&it.about, &it.says))
        };
        let is_kept = |it: &Mention| is_lost(it) || it.is_said(&now, onward.fate(&it.target).went);
        let has_moved = |it: &&Mention| from_basis.has_moved(it);
        rows.iter().filter(has_moved).all(is_old) && earlier.iter().filter(has_moved).all(is_kept)
    }

    /// Whether a list shows that its feed goes on with the network in force, though another is `waiting`.
    fn is_unaware(&self, list: &List, waiting: &'a Layout) -> bool {
        let votes = self.votes(&list.rows, &list.in_force, waiting);
        let back = self.passage(waiting, self.in_force);
        let named = HashSet::<_>::from_iter(list.in_force.iter().map(|it| &it.target));
        let mut moved = list.rows.iter().filter(|it| back.has_moved(it));
        !votes.contains(&true) && (!votes.is_empty() || moved.all(|it| named.contains(&it.target)))
    }

    /// For each row that repeats an `earlier` one in just one of two networks, whether that is the `other`,
    /// and not the one in force.
    fn votes(&self, rows: &[Mention], earlier: &[Mention], other: &'a Layout) -> HashSet<bool> {
        let onward = self.passage(self.in_force, other);
        let here = said(earlier, |it| self.in_force.place(it));
        let there = said(earlier, |it| onward.fate(it).went);
        let vote = |it: &Mention| {
            let has_followed = it.is_said(&there, other.place(&it.target));
            (has_followed != it.is_said(&here, self.in_force.place(&it.target)))
                .then_some(has_followed)
        };
        rows.iter().filter_map(vote).collect()
    }

    fn passage(&self, from: &'a Layout, to: &'a Layout) -> Rc<Passage<'a>> {
        let mut all = self.passages.borrow_mut();
        if let Some(known) = all.iter().find(|it| it.from.is(from) && it.to.is(to)) {
            return known.clone();
        }
        let renumbering = match from.is(to) {
            true => Renumbering::default(),
            false => Renumbering::between(&from.buses, &to.buses),
        };
        let passage = Rc::new(Passage {
            from,
            to,
            renumbering,
            known: RefCell::default(),
        });
        all.push(passage.clone());
        passage
    }
}
