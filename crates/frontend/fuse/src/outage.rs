//! Fails the mount's requests while the daemon stays down, so that no call waits indefinitely
//! (R11).

use std::io;
use std::os::fd::{AsFd, BorrowedFd};

use emberfs_types::{EioCause, FileId};

use crate::FailStop;
use crate::abi::opcode;
use crate::device::{Device, DeviceError};

/// How many requests are refused at a time, so that a flood cannot keep the supervisor here.
const BATCH: usize = 256;

/// Fails every call with `EIO`. It must not exist at the same time as a [`crate::Session`]. Its
/// descriptor is readable while requests are waiting.
///
/// A release drops locks, and no process waits for its reply. So it is left for the next daemon, if
/// the kernel can resend it.
#[derive(Debug)]
pub struct Outage {
    device: Device,
    buffer: Box<[u8]>,
    keeps_releases: bool,
    fail_stop: FailStop,
}

impl Outage {
    /// Takes over the mount, with whatever the last daemon left unanswered.
    pub fn begin(device: BorrowedFd, fail_stop: FailStop) -> io::Result<Self> {
        let device = Device::new(device.try_clone_to_owned()?)?;
        Ok(Self { keeps_releases: device.resend()?, device, buffer: Device::buffer(), fail_stop })
    }

    /// Fails some of the calls that are waiting. Never waits.
    pub fn refuse(&mut self) -> Result<(), DeviceError> {
        for _ in 0..BATCH {
            let Some((header, _)) = self.device.read(&mut self.buffer)? else { break };
            match header.opcode {
                opcode::FORGET | opcode::BATCH_FORGET | opcode::INTERRUPT => {}
                opcode::RELEASE | opcode::RELEASEDIR if self.keeps_releases => {}
                _ => {
                    let file = FileId::from_number(header.node);
                    let errno = EioCause::DaemonDown.report(file, header.pid);
                    self.fail_stop.before_error(header.pid, errno);
                    self.device.reply(header.unique, Err(errno));
                }
            }
        }
        Ok(())
    }
}

impl AsFd for Outage {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.device.as_fd()
    }
}
