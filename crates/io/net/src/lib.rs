//! Links between nodes: messages over TCP, with mutual TLS.
//!
//! Waking a thread costs more than a round trip, so messages are sent and received on the caller's
//! thread. [`Net`] puts its sockets in the caller's epoll set, and no call ever blocks. Only large
//! batches may be handed to a send worker.
//!
//! A message arrives intact and from the node that it names, or not at all. It may be lost when a
//! connection fails or a buffer is full. The protocols above retransmit, so this crate does not.
//! Malformed input closes its own connection, and has no other effect.

#![forbid(unsafe_code)]

mod authority;
mod connection;
mod frame;
mod hello;
mod link;
mod net;
mod query;
mod revocations;
mod send_worker;
mod tls;
mod verifier;
mod version;

pub use authority::{Authority, Credentials, etcd_user};
pub use frame::FRAME_MAX;
pub use link::{Endpoint, Lane, Traffic};
pub use net::{Accepted, Net, Settings};
pub use query::{Querier, Query};
pub use revocations::{Revocations, Serial};
pub use tls::{CredentialsError, KeyStatus, Tls};
pub use version::{ClusterVersion, VersionError};
