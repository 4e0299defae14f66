//! Where an area keeps its proofs: the recent ones in its state ([`store`]), those that a schedule
//! named in its [`archive`], and copies of those in an object store ([`uploader`]).

pub mod archive;
pub mod early;
pub mod pages;
pub mod store;
pub mod trimming;
pub mod uploader;
