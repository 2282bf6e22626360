//! Decides whether a process may log a write, which then returns before the node has seen it (R9, R10).
//!
//! A process needs all three of these. Only this module gives them out and takes them back.
//!
//! | what | covers | given | taken back |
//! | --- | --- | --- | --- |
//! | a [permit](permits) | one volume and epoch, for all processes | while the engine has one, and somebody writes | by clearing it on the control page |
//! | a [`WriteToken`] | one process and file | with the reply to a write, a create, an open for appending or an `fsync`, once the engine [agrees](Source::allow_logging) and the intent file names the file | never: it only proves a right to write |
//! | the log's generation | all tokens of one log | with each token | by advancing it, also when the log goes idle |
//!
//! Publishing a record fails atomically if the generation has advanced. So a revocation divides the log
//! into writes that must be honoured, and none after them. The process's side of the rule is the
//! client's module of the same name.

mod permits;

use bytes::Bytes;
use emberfs_cache::{Loggers, Source};
use emberfs_shm::{Appended, FileCall, OpenId, WriteToken};
use emberfs_types::{
    Answer, Arrival, Call, Epoch, Errno, FileId, Instant, ProcessId, Reply, VolumeId, W_OK,
};
use tracing::warn;

use crate::channel::{Channel, ChannelId};
use crate::files::{FileRequest, checked, write};
use crate::logs::Log;
use crate::open_files::{Entry, State};
use crate::{Awaited, Server};
pub use permits::Permits;

/// If more processes than this write to a file, their appends wait, so that the primary can throttle a hot file.
const APPENDERS_MAX: usize = 5;

/// Where a log ended when each of these volumes lost its permit, if records are left before that.
#[derive(Default)]
pub struct Revocations(Vec<(VolumeId, u64)>);

impl Server {
    /// Whether a process needs a permit that it cannot see yet.
    pub const fn lacks_permit(&self) -> bool {
        self.permits.is_lacking()
    }

    /// Publishes the engine's permits.
    pub fn refresh_permits(&mut self, permit: impl Fn(VolumeId) -> Option<(Epoch, Instant)>) {
        let revoked = self.permits.refresh(&self.control, self.now, permit);
        if !revoked.is_empty() {
            for id in &self.polling.awake {
                self.channels.get_mut(id).expect("it is awake").revoke_permits(&revoked);
            }
        }
    }

    /// Asks for a permit if a call that is beginning could have been logged.
    pub(crate) fn want_permit_for(&mut self, request: FileRequest) {
        if let FileCall::Write { sync: false, .. } = request.call {
            self.permits.want(request.file.volume, self.now);
        }
    }

    /// The token for a new file. The create has shown that the process has no pending fence (R6).
    pub(crate) fn token_after_create(
        &mut self,
        id: ChannelId,
        (file, open): (FileId, OpenId),
        source: &mut dyn Source,
    ) -> WriteToken {
        self.permits.want(file.volume, self.now);
        self.allow_logging(id, (file, open), source.allow_logging(file))
    }

    /// The token for a file that existed already. An open passes some fences, which its first write must report.
    pub(crate) fn token_after_open(
        &mut self,
        id: ChannelId,
        (file, open): (FileId, OpenId),
        source: &mut dyn Source,
    ) -> Option<WriteToken> {
        source.allow_first_logged_write(self.channels[&id].process, file).then(|| {
            self.permits.want(file.volume, self.now);
            self.allow_logging(id, (file, open), true)
        })
    }

    /// The token that comes with the answer to a call on an open file, if any. An error may stand for
    /// a fence, so it revokes the tokens that the process has.
    pub(crate) fn token_after(
        &mut self,
        request: FileRequest,
        answer: &Answer,
        source: &mut dyn Source,
    ) -> Option<WriteToken> {
        let FileRequest { channel: id, file, open, call, .. } = request;
        let is_allowed = match answer {
            Ok(Reply::Written { .. }) => source.allow_logging(file),
            Ok(_)
                if call == FileCall::SyncAndRenew
                    && self
                        .open_file(id, (file, open), W_OK)
                        .is_some_and(|it| it.logs_on.is_some())
                    && source.allow_logging(file) =>
            {
                true
            }
            Ok(_) | Err(Errno::EFBIG | Errno::EINTR | Errno::EAGAIN) => return None,
            Err(_) => {
                self.channel(id).log.receiver.revoke();
                return None;
            }
        };
        Some(self.allow_logging(id, (file, open), is_allowed))
    }

    /// Revokes the tokens of a process that has closed a descriptor. Gives the end of each of its logs.
    pub(crate) fn stop_logging_by(&self, process: ProcessId) -> Vec<(ChannelId, u64)> {
        let revoke = |&id| {
            let receiver = &self.channels[&id].log.receiver;
            receiver.revoke();
            (id, receiver.end())
        };
        self.by_process.get(&process).into_iter().flatten().map(revoke).collect()
    }

    /// Makes every process wait for its next write to each file. An idle log has no tokens.
    pub fn stop_logging(&self) {
        self.polling.awake.iter().for_each(|id| self.channels[id].log.receiver.revoke());
    }

    /// Lets a process log writes to an open file. Unless the engine has allowed that, the token is
    /// revoked before the process has it.
    fn allow_logging(
        &mut self,
        id: ChannelId,
        (file, open): (FileId, OpenId),
        is_allowed: bool,
    ) -> WriteToken {
        let process = self.channels[&id].process;
        let entry = self.open_files.get(process, open);
        let logs_appends = entry.is_some_and(|it| it.appends && it.is_lazy());
        if !is_allowed || (logs_appends && self.has_many_loggers(process, file)) {
            self.channel(id).log.receiver.revoke();
        }
        match self.open_file(id, (file, open), 0) {
            // A copy of the descriptor was closed while the write was under way. A write that was
            // logged under this id would be lost, so the token is revoked before the process has it.
            None | Some(Entry { state: State::Closed(_), .. }) => {
                self.channel(id).log.receiver.revoke();
                self.channel(id).has_stale_intents = true;
            }
            Some(entry) => {
                // The library closes a channel before it opens the next.
                let earlier = entry.logs_on.replace(id);
                if earlier != Some(id) {
                    let loggers = &mut self.open_files.loggers;
                    earlier.inspect(|it| loggers.remove(file, (process, it.0)));
                    loggers.add(file, (process, id.0), &self.generations);
                }
            }
        }
        let token = self.logs.write_token(process, file);
        let channel = self.channels.get_mut(&id).expect("a channel outlives its calls");
        channel.changed = self.now;
        channel.intend_writes(file, token, &self.open_files.loggers);
        token
    }

    /// Marks the channels whose intent files are worth trimming, which takes a search for each file that they name.
    pub(crate) fn note_stale_intents(&mut self) {
        for process in self.open_files.former_loggers.drain(..) {
            for id in self.by_process.get(&process).into_iter().flatten() {
                self.channels.get_mut(id).expect("it is listed").has_stale_intents = true;
            }
        }
    }

    fn has_many_loggers(&self, process: ProcessId, file: FileId) -> bool {
        let others = self.open_files.loggers.of(file).filter(|&(it, _)| it != process);
        others.take(APPENDERS_MAX).count() == APPENDERS_MAX
    }

    /// Submits a logged write, which has already returned in the process. If the file is no longer
    /// open, or the write had no permit, it is lost. It is then submitted under an epoch that never had
    /// a primary, so that the engine refuses it and fences the process and the file (R6).
    pub(crate) fn begin_logged_write(
        &mut self,
        (id, place): (ChannelId, u64),
        (file, open, token): (FileId, OpenId, WriteToken),
        (offset, epoch): (Option<u64>, Epoch),
        data: Bytes,
    ) {
        let process = self.channel(id).process;
        if token != self.logs.write_token(process, file) {
            warn!(pid = process.pid, "a process logged a write that it may not make");
            self.channel(id).log.receiver.settle(place);
            return self.close(id);
        }
        // The engine never refuses a write that has returned for a quota or for lack of space. It only
        // takes the permit away, and so that must bind a process that ignores the control page too.
        let is_permitted = self.permits.is_shown(file.volume)
            || self.channel(id).precedes_revocation(file.volume, place);
        let entry = self.open_file(id, (file, open), W_OK).filter(|_| is_permitted);
        let is_in_time = |entry: &&mut Entry| match &entry.state {
            State::Closed(ends) => ends.iter().any(|&(log, end)| log == id && place < end),
            _ => true,
        };
        let handle = entry.filter(is_in_time).map(|entry| entry.open.handle);
        let arrival = Arrival::Logged(if handle.is_some() { epoch } else { Epoch(0) });
        let op = self.keep_set_id_for_root(id, write(offset, data, false));
        let call = Call { caller: checked(process), file, handle, op, arrival };
        let awaited = if offset.is_some() { Awaited::Logged } else { Awaited::LoggedAppend };
        self.submit(awaited(id, place), call);
    }

    pub(crate) fn end_logged_append(&mut self, id: ChannelId, place: u64, answer: &Answer) {
        self.channel(id).log.receiver.report_append(match *answer {
            Ok(Reply::Written { end }) => Appended::At(end),
            _ => Appended::Lost,
        });
        self.end_logged_write(id, place, answer);
    }

    /// Frees the space of a logged write. If it has failed, the engine has fenced the process, whose
    /// next write must get the error.
    pub(crate) fn end_logged_write(&mut self, id: ChannelId, place: u64, answer: &Answer) {
        let receiver = &mut self.channel(id).log.receiver;
        receiver.settle(place);
        if answer.is_err() {
            receiver.revoke();
        }
        self.await_confirmation(self.channels[&id].process);
    }
}

impl Channel {
    /// Stops the process from logging under permits that have just been taken off the control page.
    fn revoke_permits(&mut self, volumes: &[VolumeId]) {
        let receiver = &self.log.receiver;
        receiver.revoke();
        self.revocations.0.retain(|(volume, _)| !volumes.contains(volume));
        let end = receiver.plausible_end();
        self.revocations.0.extend(volumes.iter().map(|&volume| (volume, end)));
        self.revocations.0.retain(|&(_, end)| !receiver.has_taken(end));
    }

    /// Whether the record at `place` was in the log when a volume's permit was last revoked.
    fn precedes_revocation(&self, volume: VolumeId, place: u64) -> bool {
        self.revocations.0.iter().any(|&(revoked, end)| revoked == volume && place < end)
    }

    /// Names a file in the log's intent file, since the process is about to get a token for it. If
    /// there is no room for that, the token is revoked.
    fn intend_writes(&mut self, file: FileId, token: WriteToken, loggers: &Loggers) {
        let add = |log: &mut Log| log.intents.make().and_then(|it| it.add(file, token)).is_ok();
        if !add(&mut self.log) {
            self.trim_intents(loggers);
            if !add(&mut self.log) {
                self.log.receiver.revoke();
            }
        }
    }

    /// Whether the process may have a token.
    pub fn may_log(&mut self) -> bool {
        self.log.intents.get().is_some_and(|intents| !intents.is_empty())
    }

    /// Takes the files that the process has closed out of the intent file, if no write is unanswered.
    pub fn trim_intents(&mut self, loggers: &Loggers) {
        let Log { receiver, intents } = &mut self.log;
        if let Some(intents) = intents.get().filter(|_| receiver.has_settled_writes()) {
            intents.retain(|file| !receiver.is_closing() && loggers.includes(file, self.process));
            self.has_stale_intents = false;
        }
    }
}
