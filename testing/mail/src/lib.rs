//! Real mail software on a real cluster: for `emberfs demo`, `emberfs bench` and tests.
//!
//! Dovecot and Postfix are Debian's, unmodified, and configured by the files in `examples/`. Each
//! is a private instance on loopback, which ends with the process that started it. They are judged
//! from outside, as a mail client would: by what they accept, and what they later give back.

#![forbid(unsafe_code)]

// Its printing macros do not panic if the reader has gone or the disk is full.
#[macro_use]
extern crate emberfs_host;

mod cyrus;
pub mod demo;
mod dovecot;
pub mod failover;
mod logs;
mod message;
mod mta;
mod postfix;
mod protocol;
mod server;
mod site;

pub use cyrus::Cyrus;
pub use dovecot::{Dovecot, Format, Way};
pub use message::Message;
pub use mta::{Mta, MtaKind};
pub use postfix::Postfix;
pub use protocol::{Imap, Response, Sender};
pub use server::{mail_owner, make_homes};
pub use site::Site;
