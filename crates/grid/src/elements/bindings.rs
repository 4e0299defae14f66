//! What each standing reference meant when it was first used.

use std::collections::BTreeMap;

use super::{Elements, Identity, Reference};

/// By who uses a reference, such as a file, and by its text. This is the stored form.
type Meanings = BTreeMap<(String, String), Identity>;

/// Gives a reference its row in any file, but only while it means the element that it first meant.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Bindings(Meanings);

impl Bindings {
    /// The row, from 1. A refusal changes nothing, so it is repeated until the file or the reference changes.
    pub fn resolve(
        &mut self,
        user: &str,
        elements: &Elements,
        reference: &Reference,
    ) -> Result<usize, String> {
        let key = (user.to_owned(), reference.to_string());
        let row = match self.0.get(&key) {
            Some(meant) => elements.check(reference, meant),
            None => elements.row(reference),
        };
        let row = row.map_err(|cause| format!("{user}: {cause}"))?;
        self.0.insert(key, elements.identity(row));
        Ok(row)
    }

    /// Forgets those whose user and text no longer `stand`, so that they may come to mean something else.
    pub fn retain(&mut self, stand: impl Fn(&str, &str) -> bool) {
        self.0.retain(|(user, text), _| stand(user, text));
    }
}

impl From<Meanings> for Bindings {
    fn from(stored: Meanings) -> Self {
        Self(stored)
    }
}

impl From<Bindings> for Meanings {
    fn from(bindings: Bindings) -> Self {
        bindings.0
    }
}
