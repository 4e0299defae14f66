//! The summary and schedule types, their encoding, and containment.
