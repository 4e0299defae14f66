//! The area process.
