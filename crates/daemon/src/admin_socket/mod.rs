//! The node's end of the admin sockets. [`emberfs_admin`] has the protocol.

mod audit;
mod server;

pub(crate) use server::{Progress, Server};
