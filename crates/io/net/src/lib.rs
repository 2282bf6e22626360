//! Links between nodes: messages over TCP, with mutual TLS.
//!
//! Waking a thread costs more than a round trip, so messages are sent and received on the
//! caller's: [`Net`] puts its sockets in the caller's epoll set, and no call ever blocks. Only bulk
//! may be left to another thread.
//!
//! A message arrives whole, from the node that it says, or not at all. It may be lost whenever a
//! connection or a buffer gives out: the protocols above retransmit, so nothing here does. Whatever
//! a connection sends, the worst it can bring about is its own end.

#![forbid(unsafe_code)]

mod authority;
mod connection;
mod frame;
mod hello;
mod link;
mod net;
mod send_worker;
mod tls;

pub use authority::{Authority, Credentials};
pub use frame::FRAME_MAX;
pub use link::{Lane, Traffic};
pub use net::{Accepted, Net, Settings};
pub use tls::{CredentialsError, Tls};
