//! A checksum in front of the bytes that it covers, as in patches and in the spare copies of
//! the index's files.

/// The length of a checksum.
pub const LEN: usize = 4;

/// The CRC-32C of some bytes.
pub fn of(bytes: &[u8]) -> [u8; LEN] {
    crc_fast::crc32_iscsi(bytes).to_le_bytes()
}

/// The same, of all these bytes in a row.
pub fn of_pieces<'a>(pieces: impl Iterator<Item = &'a [u8]>) -> [u8; LEN] {
    let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi);
    pieces.for_each(|piece| digest.update(piece));
    (digest.finalize() as u32).to_le_bytes()
}

/// A checksum followed by `bytes`.
pub fn prepend(bytes: &[u8]) -> Vec<u8> {
    [&of(bytes), bytes].concat()
}

/// The inverse of [`prepend`], if the checksum holds.
pub fn verify(checked: &[u8]) -> Option<&[u8]> {
    let (checksum, bytes) = checked.split_first_chunk()?;
    (*checksum == of(bytes)).then_some(bytes)
}
