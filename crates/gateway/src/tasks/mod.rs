//! The loops that do the gateway's I/O.

pub mod areas;
pub mod health;
pub mod masters;
pub mod sources;

/// Logs a failure that keeps coming back only once.
#[derive(Default)]
struct Failure(Option<String>);

impl Failure {
    /// Its text, if that is news.
    fn news(&mut self, error: &anyhow::Error) -> Option<String> {
        let text = format!("{error:#}");
        (self.0.replace(text.clone()).as_ref() != Some(&text)).then_some(text)
    }
}
