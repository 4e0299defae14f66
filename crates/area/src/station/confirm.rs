//! Holds back the answer to a `PUT` until the journal has what came of it.

use std::sync::mpsc;
use std::time::Duration;

use inbox::Effect;

use super::Post;
use super::inputs::TIE_SWITCHES;
use super::state::{Event, is_witnessed};

const PATIENCE: Duration = Duration::from_secs(5);

impl Post {
    /// It blocks.
    pub(super) fn confirm(&self, name: &str) -> Effect {
        if name != TIE_SWITCHES && !is_witnessed(name) {
            return Effect::Full;
        }
        let (sender, saved) = mpsc::channel();
        self.send(Event::Sent(sender));
        let saved = saved.recv_timeout(PATIENCE);
        match saved.unwrap_or_else(|_| Err("the disk is slow".into())) {
            // The next file takes its place in the folder. A start finds any other delivery there.
            Err(cause) if name == TIE_SWITCHES => Effect::Unsaved(format!(
                "it is in force, but its switches can't be saved: {cause}. Send it again"
            )),
            _ => Effect::Full,
        }
    }
}
