//! When a sender gets 200.

use std::sync::Arc;

use documents::{Answer, Id, Numbering};

use crate::station::Station;

impl Station {
    pub(in crate::station) fn numbering(&self, _file: &str) -> Result<Numbering, Answer> {
        Ok(Numbering::default())
    }

    pub(in crate::station) async fn confirm(self: &Arc<Self>, _id: &Id) -> Answer {
        Answer::Accepted
    }

    pub(in crate::station) fn is_passed_on(&self, _id: &Id) -> bool {
        true
    }
}
