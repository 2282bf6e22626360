//! Incompressible bytes that depend only on a key and an offset, so that any read can be checked.

/// What belongs at `offset..offset + len` of the file with this key.
pub fn bytes(key: u64, offset: u64, len: usize) -> Vec<u8> {
    let skip = (offset % 8) as usize;
    let mut bytes = Vec::with_capacity(len + 16);
    for word in (offset / 8..).take((skip + len).div_ceil(8)) {
        bytes.extend(mix(mix(key) ^ word).to_le_bytes());
    }
    bytes.drain(..skip);
    bytes.truncate(len);
    bytes
}

/// The output function of the `SplitMix64` generator.
fn mix(seed: u64) -> u64 {
    let x = seed.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_range_agrees_with_the_whole_and_with_no_other_file() {
        assert_eq!(bytes(7, 13, 29), bytes(7, 0, 64)[13..42]);
        assert_ne!(bytes(7, 0, 64), bytes(8, 0, 64));
    }
}
