//! JSON with a checksum, for what a node keeps on its disk and may write back to the map.
//!
//! The CRC-32C follows the text, lowest bit first, as a space for 0 and a tab for 1. So the whole is still
//! JSON, which every release reads. A text without a checksum is believed.

use serde::Serialize;
use serde::de::{DeserializeOwned, Error};

/// The value's text, and its checksum.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut text = serde_json::to_vec(value).expect("the map's entries can be encoded");
    text.extend(checksum(&text));
    text
}

/// Fails if the text has a wrong checksum.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> serde_json::Result<T> {
    let (text, found) = bytes.split_at(bytes.trim_ascii_end().len());
    if has_checksum(bytes) && !checksum(text).starts_with(found) {
        return Err(Error::custom("its checksum is wrong"));
    }
    serde_json::from_slice(text)
}

/// Whether the text is followed by a checksum, right or wrong.
pub fn has_checksum(bytes: &[u8]) -> bool {
    !matches!(&bytes[bytes.trim_ascii_end().len()..], b"" | b"\n")
}

fn checksum(text: &[u8]) -> [u8; 32] {
    let sum = crc_fast::crc32_iscsi(text);
    std::array::from_fn(|bit| if sum >> bit & 1 == 0 { b' ' } else { b'\t' })
}

#[test]
fn no_flipped_bit_changes_a_value() {
    let encoded = encode(&[2, 5]);
    assert_eq!(serde_json::from_slice::<[u8; 2]>(&encoded).unwrap(), [2, 5]);
    for sound in [&encoded, &b"[2,5]"[..]] {
        assert_eq!(decode::<[u8; 2]>(sound).unwrap(), [2, 5]);
    }
    for bit in 0..8 * encoded.len() {
        let mut damaged = encoded.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert!(decode::<Vec<u8>>(&damaged).is_err());
    }
}
