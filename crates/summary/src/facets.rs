//! A list of half-spaces, stored flat because a fleet has millions of them.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Rows `[a…, b]`, each meaning `a · x ≤ b`.
#[derive(Clone, Debug, PartialEq)]
pub struct Facets {
    columns: usize,
    values: Vec<f64>,
}

impl Facets {
    /// No facets yet, over this many columns.
    pub fn new(columns: usize) -> Self {
        Self::from_values(columns, Vec::new())
    }

    /// Takes rows of `columns + 1` numbers, laid end to end.
    pub fn from_values(columns: usize, values: Vec<f64>) -> Self {
        assert_eq!(values.len() % (columns + 1), 0, "a facet is cut short");
        Self { columns, values }
    }

    pub fn push(&mut self, normal: &[f64], bound: f64) {
        assert_eq!(normal.len(), self.columns, "a facet has the wrong width");
        self.values.extend_from_slice(normal);
        self.values.push(bound);
    }

    pub fn columns(&self) -> usize {
        self.columns
    }

    pub fn len(&self) -> usize {
        self.values.len() / (self.columns + 1)
    }

    pub fn is_empty(&self) -> bool {
        self.values.is_empty()
    }

    /// Every row, laid end to end.
    pub fn values(&self) -> &[f64] {
        &self.values
    }

    /// Each facet's `(a, b)`.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&[f64], f64)> + Clone {
        self.rows()
            .map(|row| (&row[..self.columns], row[self.columns]))
    }

    fn rows(&self) -> std::slice::ChunksExact<'_, f64> {
        self.values.chunks_exact(self.columns + 1)
    }
}

impl Serialize for Facets {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.rows())
    }
}

impl<'de> Deserialize<'de> for Facets {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let rows = Vec::<Vec<f64>>::deserialize(deserializer)?;
        // An empty list doesn't show its width. Only `outer` may be empty, and it is over (P, Q).
        let width = rows.first().map_or(3, Vec::len);
        if width < 3 || rows.iter().any(|row| row.len() != width) {
            return Err(serde::de::Error::custom(
                "a period's facets must all have the same length, of 3 or more",
            ));
        }
        Ok(Self::from_values(width - 1, rows.concat()))
    }
}
