//! The limits of one kind that are being watched, packed so that a pass over them skips the rest.

use grid::cache::ahead;

/// Its lists never grow in a sweep: one call there would make the compiler keep every sum in memory.
#[derive(Default)]
pub struct Watched<T> {
    /// The first `count` are in use, and have `places`. The last is a spare, which the unwatched share.
    limits: Vec<T>,
    places: Vec<u32>,
    count: usize,
    /// For each place, where its limit is in those lists.
    slots: Vec<u32>,
}

impl<T: Clone + Default> Watched<T> {
    /// Watches none of this many places.
    pub fn clear(&mut self, places: usize) {
        self.count = 0;
        self.limits.resize(places + 1, T::default());
        self.places.resize(places, 0);
        self.slots.clear();
        self.slots.resize(places, places as u32);
    }

    /// Starts to watch a place. Its limit holds whatever was left there.
    #[inline(always)]
    pub fn watch(&mut self, place: usize) -> &mut T {
        let slot = self.count;
        (self.slots[place], self.places[slot]) = (slot as u32, place as u32);
        self.count += 1;
        ahead(&mut self.limits[slot])
    }

    /// A place's limit, or the spare. If it is in reach in any lane and not yet watched, that is made
    /// up for, and `begin` called. No other case takes a branch.
    #[inline(always)]
    pub fn screen(&mut self, place: usize, lanes_in_reach: u64, begin: impl Fn(&mut T)) -> &mut T {
        let is_unwatched = u64::from(self.slots[place] as usize >= self.count);
        if lanes_in_reach > is_unwatched.wrapping_sub(1) {
            std::hint::cold_path();
            begin(self.watch(place));
        }
        &mut self.limits[self.slots[place] as usize]
    }

    #[inline(always)]
    pub fn get(&self, place: usize) -> Option<&T> {
        self.limits[..self.count].get(self.slots[place] as usize)
    }

    #[inline(always)]
    pub fn get_mut(&mut self, place: usize) -> Option<&mut T> {
        self.limits[..self.count].get_mut(self.slots[place] as usize)
    }

    /// In the order in which they came to be watched.
    pub fn all(&self) -> &[T] {
        &self.limits[..self.count]
    }

    /// The same, each with its place.
    #[inline(always)]
    pub fn iter(&self) -> impl Iterator<Item = (usize, &T)> {
        (self.places[..self.count]
            .iter()
            .map(|&place| place as usize))
        .zip(&self.limits)
    }

    /// The same, in order of place.
    #[inline(always)]
    pub fn in_order(&self) -> impl Iterator<Item = (usize, &T)> {
        (0..self.slots.len()).filter_map(|place| Some((place, self.get(place)?)))
    }

    #[inline(always)]
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (usize, &mut T)> {
        (self.places[..self.count]
            .iter()
            .map(|&place| place as usize))
        .zip(self.limits.iter_mut().map(ahead))
    }
}
