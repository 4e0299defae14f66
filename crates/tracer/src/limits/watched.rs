//! The limits of one kind that are being watched, packed so that a pass over them skips the rest.

const UNWATCHED: u32 = u32::MAX;

#[derive(Default)]
pub struct Watched<T> {
    /// The first have `places`. Any further ones are left from earlier solves, for reuse.
    limits: Vec<T>,
    places: Vec<u32>,
    /// For each place, where its limit is in those lists.
    slots: Vec<u32>,
}

impl<T: Default> Watched<T> {
    /// Watches none of this many places.
    pub fn clear(&mut self, places: usize) {
        self.places.clear();
        self.limits.reserve_exact(places - self.limits.len());
        self.slots.clear();
        self.slots.resize(places, UNWATCHED);
    }

    /// Starts to watch a place. Its limit holds whatever was left there.
    #[inline(always)]
    pub fn watch(&mut self, place: usize) -> &mut T {
        let slot = self.places.len();
        self.slots[place] = slot as u32;
        self.places.push(place as u32);
        if slot == self.limits.len() {
            self.limits.push(T::default());
        }
        &mut self.limits[slot]
    }

    #[inline(always)]
    pub fn get(&self, place: usize) -> Option<&T> {
        self.limits.get(self.slots[place] as usize)
    }

    #[inline(always)]
    pub fn get_mut(&mut self, place: usize) -> Option<&mut T> {
        self.limits.get_mut(self.slots[place] as usize)
    }

    /// Each with its place, in the order in which they came to be watched.
    #[inline(always)]
    pub fn iter(&self) -> impl Iterator<Item = (usize, &T)> {
        (self.places.iter().map(|&place| place as usize)).zip(&self.limits)
    }

    /// The same, in order of place.
    #[inline(always)]
    pub fn in_order(&self) -> impl Iterator<Item = (usize, &T)> {
        (0..self.slots.len()).filter_map(|place| Some((place, self.get(place)?)))
    }

    #[inline(always)]
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (usize, &mut T)> {
        (self.places.iter().map(|&place| place as usize)).zip(&mut self.limits)
    }
}
