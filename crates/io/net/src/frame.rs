//! Messages as frames in a stream of bytes.
//!
//! ```text
//! ┌────────────┬─────────────┬──────────────┬────────────────────┐
//! │ length (3) │ version (1) │ checksum (4) │ message (postcard) │   little-endian
//! └────────────┴─────────────┴──────────────┴────────────────────┘
//! ```
//!
//! The version is the sender's [`ClusterVersion`]. The checksum is the exclusive or of the version
//! and the message's CRC32C. Under TLS it is zero, since every record is authenticated already.
//!
//! Since version 5 a frame may hold [`padding`] instead of a message.

use emberfs_types::Version;
use postcard::ser_flavors::Size;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::send_worker::BULK;
use crate::{ClusterVersion, VersionError};

/// The most bytes in one encoded message.
pub const FRAME_MAX: usize = 8 << 20;
const HEADER: usize = 8;
/// What a frame of padding has in place of a version, and its length, which fills a jumbo packet.
const PADDING: Version = Version(u8::MAX);
const PADDING_BYTES: usize = 9216;

/// A buffer that a burst has grown beyond this is given back once it is empty.
const BUFFER_KEPT: usize = 4 << 20;

/// What is wrong with a frame.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadFrame {
    #[error("a frame of {0} bytes is over the limit of {FRAME_MAX}")]
    Oversized(usize),
    #[error("a frame fails its checksum")]
    Checksum,
    #[error("a frame does not hold one message")]
    Malformed,
    #[error(transparent)]
    Version(#[from] VersionError),
}

fn checksum(checked: bool, version: Version, body: &[u8]) -> u32 {
    if checked { crc_fast::crc32_iscsi(body) ^ u32::from(version.0) } else { 0 }
}

/// Messages that wait to be sent.
///
/// Encoding a large message is a large copy, so it is deferred to the thread that sends it.
#[derive(Default)]
pub struct Outbox {
    bytes: Vec<u8>,
    sent: usize,
    /// What comes after `bytes`, and the size that it will have.
    deferred: Vec<Encoder>,
    deferred_len: usize,
}

type Encoder = Box<dyn FnOnce(&mut Vec<u8>) + Send>;

fn encode(message: &impl Serialize, version: Version, checked: bool, bytes: &mut Vec<u8>) {
    let start = bytes.len();
    bytes.extend_from_slice(&[0; HEADER]);
    postcard::to_io(message, &mut *bytes).expect("a message can be encoded");
    fill_in_header(&mut bytes[start..], version, checked);
}

/// A frame that is too long for one small packet, and that the receiver skips.
pub fn padding(checked: bool) -> Vec<u8> {
    let mut frame = vec![0; HEADER + PADDING_BYTES];
    fill_in_header(&mut frame, PADDING, checked);
    frame
}

fn fill_in_header(frame: &mut [u8], version: Version, checked: bool) {
    let (header, body) = frame.split_at_mut(HEADER);
    header[..4].copy_from_slice(&(body.len() as u32).to_le_bytes());
    header[3] = version.0;
    header[4..].copy_from_slice(&checksum(checked, version, body).to_le_bytes());
}

impl Outbox {
    /// Appends a message, and returns the size of its frame.
    pub fn push<M>(
        &mut self,
        message: M,
        version: Version,
        checked: bool,
    ) -> Result<usize, BadFrame>
    where
        M: Serialize + Send + 'static,
    {
        let length = postcard::serialize_with_flavor(&message, Size::default())
            .expect("a message can be encoded");
        if length > FRAME_MAX {
            return Err(BadFrame::Oversized(length));
        }
        if self.deferred.is_empty() && length < BULK {
            encode(&message, version, checked, &mut self.bytes);
        } else {
            self.deferred.push(Box::new(move |bytes| encode(&message, version, checked, bytes)));
            self.deferred_len += HEADER + length;
        }
        Ok(HEADER + length)
    }

    /// Adds [`padding`] between two messages.
    pub fn pad(&mut self, checked: bool) {
        self.bytes.extend(padding(checked));
    }

    /// How many bytes are waiting.
    pub const fn len(&self) -> usize {
        self.bytes.len() - self.sent + self.deferred_len
    }

    pub const fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The bytes that are waiting.
    pub fn pending(&mut self) -> &[u8] {
        self.deferred.drain(..).for_each(|encode| encode(&mut self.bytes));
        self.deferred_len = 0;
        &self.bytes[self.sent..]
    }

    /// Forgets the first `count` pending bytes.
    pub fn consume(&mut self, count: usize) {
        self.sent += count;
        if self.is_empty() {
            self.clear();
        } else if self.sent >= self.len() {
            // Moving no more than has been sent keeps the cost linear.
            self.bytes.drain(..self.sent);
            self.sent = 0;
        }
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.bytes.shrink_to(BUFFER_KEPT);
        self.deferred.clear();
        (self.sent, self.deferred_len) = (0, 0);
    }
}

/// Finds the messages in a stream. Only a frame that arrives in pieces is copied, and memory is
/// taken for the bytes that have come, never for a length that is merely claimed.
pub struct Decoder {
    version: ClusterVersion,
    checked: bool,
    partial: Vec<u8>,
}

impl Decoder {
    pub const fn new(version: ClusterVersion, checked: bool) -> Self {
        Self { version, checked, partial: Vec::new() }
    }

    /// Takes the next bytes of the stream, and delivers each message that they complete with the
    /// size of its frame. After an error the stream cannot go on.
    pub fn feed<M: DeserializeOwned>(
        &mut self,
        mut bytes: &[u8],
        mut deliver: impl FnMut(M, usize),
    ) -> Result<(), BadFrame> {
        while !bytes.is_empty() {
            if self.partial.is_empty()
                && let Some((frame, rest)) = bytes.split_at_checked(needed(bytes)?)
            {
                self.decode(frame, &mut deliver)?;
                bytes = rest;
                continue;
            }
            let missing = needed(&self.partial)? - self.partial.len();
            let (piece, rest) = bytes.split_at(missing.min(bytes.len()));
            self.partial.extend_from_slice(piece);
            bytes = rest;
            if self.partial.len() == needed(&self.partial)? {
                self.decode(&self.partial, &mut deliver)?;
                self.partial.clear();
                self.partial.shrink_to(BUFFER_KEPT);
            }
        }
        Ok(())
    }

    fn decode<M: DeserializeOwned>(
        &self,
        frame: &[u8],
        deliver: &mut impl FnMut(M, usize),
    ) -> Result<(), BadFrame> {
        let (header, body) = frame.split_at(HEADER);
        let version = Version(header[3]);
        if header[4..] != checksum(self.checked, version, body).to_le_bytes() {
            return Err(BadFrame::Checksum);
        }
        if version == PADDING {
            return Ok(());
        } else if version > self.version.get() {
            self.version.check_peer(version)?;
            self.version.raise(version)?;
        }
        let Ok((message, [])) = postcard::take_from_bytes(body) else {
            return Err(BadFrame::Malformed);
        };
        deliver(message, frame.len());
        Ok(())
    }
}

/// The size of the frame that starts with `prefix`, as far as can be told from it.
fn needed(prefix: &[u8]) -> Result<usize, BadFrame> {
    match prefix.first_chunk().map_or(0, |&[a, b, c]| u32::from_le_bytes([a, b, c, 0]) as usize) {
        length if length > FRAME_MAX => Err(BadFrame::Oversized(length)),
        length => Ok(HEADER + length),
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;
    use proptest::test_runner::RngSeed;

    use super::*;

    type Message = (u64, Option<String>, Vec<Vec<u8>>);

    fn encode(messages: &[Message], checked: bool) -> Vec<u8> {
        let mut outbox = Outbox::default();
        for message in messages {
            outbox.push(message.clone(), Version::OLDEST_RUNNABLE, checked).unwrap();
        }
        outbox.pending().to_vec()
    }

    fn decode(stream: &[u8], piece: usize, checked: bool) -> (Vec<Message>, Option<BadFrame>) {
        let (mut decoder, mut messages) =
            (Decoder::new(ClusterVersion::default(), checked), Vec::new());
        let error = stream
            .chunks(piece)
            .find_map(|bytes| decoder.feed(bytes, |message, _| messages.push(message)).err());
        assert!(decoder.partial.len() <= stream.len());
        (messages, error)
    }

    fn messages() -> impl Strategy<Value = Vec<Message>> {
        vec((any::<u64>(), any::<Option<String>>(), vec(vec(any::<u8>(), 0..40), 0..4)), 1..6)
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(4000) })]

        #[test]
        fn messages_survive_any_split(sent in messages(), piece in 1..300usize, checked: bool) {
            prop_assert_eq!(decode(&encode(&sent, checked), piece, checked), (sent, None));
        }

        #[test]
        fn a_changed_byte_never_gives_a_wrong_message(
            sent in messages(), at: Index, flip in 1..=255u8, piece in 1..300usize,
        ) {
            let mut stream = encode(&sent, true);
            *at.get_mut(&mut stream) ^= flip;
            let (received, _) = decode(&stream, piece, true);
            prop_assert!(received.len() < sent.len() && sent.starts_with(&received));
        }

        #[test]
        fn mutated_frames_decode_alike_however_they_are_split(
            sent in messages(), changes in vec(any::<(Index, u8)>(), 1..8), piece in 1..300usize,
        ) {
            let mut stream = encode(&sent, false);
            for (at, byte) in changes {
                *at.get_mut(&mut stream) = byte;
            }
            prop_assert_eq!(decode(&stream, piece, false), decode(&stream, stream.len(), false));
        }

        #[test]
        fn noise_in_a_good_frame_is_one_message_or_malformed(body in vec(any::<u8>(), 0..200)) {
            let stream = [&(body.len() as u64).to_le_bytes()[..], &body].concat();
            let (received, error) = decode(&stream, 7, false);
            prop_assert_eq!(error, received.is_empty().then_some(BadFrame::Malformed));
        }
    }

    #[test]
    fn padding_is_skipped_however_it_is_split() {
        let sent = [(1, None, Vec::new()), (2, None, Vec::new())];
        for (checked, piece) in [(true, 1), (true, 1 << 20), (false, 1448)] {
            let [first, second] = [&sent[..1], &sent[1..]].map(|it| encode(it, checked));
            let stream = [padding(checked), first, padding(checked), second].concat();
            assert_eq!(decode(&stream, piece, checked), (sent.to_vec(), None));
        }
    }

    #[test]
    fn bulk_keeps_its_place_among_small_messages() {
        let sent = [10, BULK, 10].map(|len| (0, None, vec![vec![7; len]]));
        assert_eq!(decode(&encode(&sent, true), 1000, true), (sent.to_vec(), None));
    }

    /// Feeds one frame of each version to a node at version 1. Returns what it recorded and delivered.
    fn receive(versions: &[u8], newest: u8, disk_works: bool) -> (Vec<String>, Option<BadFrame>) {
        let (log, logged) = std::sync::mpsc::channel();
        let disk = log.clone();
        let record = move |version| {
            disk_works.then_some(()).ok_or(std::io::ErrorKind::StorageFull)?;
            disk.send(format!("record {version}")).map_err(std::io::Error::other)
        };
        let node = ClusterVersion::new(Version(1), Version(1)..=Version(newest), record);
        let mut outbox = Outbox::default();
        for &version in versions {
            outbox.push(version, Version(version), true).unwrap();
        }
        let deliver = |message: u8, _| log.send(format!("deliver {message}")).unwrap();
        let error = Decoder::new(node, true).feed(outbox.pending(), deliver).err();
        (logged.try_iter().collect(), error)
    }

    #[test]
    fn a_new_version_is_recorded_once_and_before_its_first_message_is_delivered() {
        let expected = ["deliver 1", "record 2", "deliver 2", "deliver 1", "deliver 2"];
        assert_eq!(receive(&[1, 2, 1, 2], 2, true), (expected.map(Into::into).into(), None));
    }

    #[test]
    fn no_message_is_delivered_in_a_version_that_is_unknown_or_unrecorded() {
        let refused = |error: VersionError| (vec!["deliver 1".into()], Some(error.into()));
        let unknown = VersionError::Unsupported(Version(2), Version(1)..=Version(1));
        assert_eq!(receive(&[1, 2], 1, true), refused(unknown));
        let unrecorded = VersionError::Unrecorded(Version(2), std::io::ErrorKind::StorageFull);
        assert_eq!(receive(&[1, 2], 2, false), refused(unrecorded));
    }

    #[test]
    fn an_oversized_frame_is_refused_by_its_length_alone() {
        let length = (FRAME_MAX as u32 + 1).to_le_bytes();
        assert_eq!(decode(&length, 1, true).1, Some(BadFrame::Oversized(FRAME_MAX + 1)));
    }
}
