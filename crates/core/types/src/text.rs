//! Turns the bytes of a file that people edit or copy into text.
//!
//! Editors and shells on Windows add a byte order mark, end lines with a carriage return, or save UTF-16. None
//! of that changes what a key, a certificate or a setting says.

use std::io;

/// The text, without byte order marks and with a newline after each line. What cannot be decoded becomes U+FFFD.
pub fn decode_lossy(bytes: &[u8]) -> String {
    let wide = |rest: &[u8], unit: fn([u8; 2]) -> u16| {
        String::from_utf16_lossy(&rest.as_chunks().0.iter().copied().map(unit).collect::<Vec<_>>())
    };
    let text = match bytes {
        [0xff, 0xfe, rest @ ..] => wide(rest, u16::from_le_bytes),
        [0xfe, 0xff, rest @ ..] => wide(rest, u16::from_be_bytes),
        _ => String::from_utf8_lossy(bytes).into(),
    };
    // Files that have been joined have a mark each.
    text.replace('\u{feff}', "").replace("\r\n", "\n").replace('\r', "\n")
}

/// As [`decode_lossy`], but fails if more than a comment cannot be decoded.
pub fn decode(bytes: impl AsRef<[u8]>) -> io::Result<String> {
    let text = decode_lossy(bytes.as_ref());
    let is_garbled =
        |line: &str| line.contains(['\0', '\u{fffd}']) && !line.trim().starts_with('#');
    match text.lines().position(is_garbled) {
        None => Ok(text),
        Some(before) => Err(io::Error::new(
            io::ErrorKind::InvalidData,
            format!("line {} is not text in UTF-8, so save the file in that encoding", before + 1),
        )),
    }
}

#[test]
fn a_file_says_the_same_however_it_was_saved() {
    let windows = "\u{feff}é\r\n\u{feff}b\r\n";
    let wide = |unit: fn(u16) -> [u8; 2]| windows.encode_utf16().flat_map(unit).collect();
    let saved: [Vec<u8>; 4] =
        [windows.into(), "é\rb\r".into(), wide(u16::to_le_bytes), wide(u16::to_be_bytes)];
    for bytes in saved {
        assert_eq!(decode(bytes).unwrap(), "é\nb\n");
    }
    assert!(decode(b"# caf\xe9\nb").is_ok());
    assert!(decode(b"a\ncaf\xe9").unwrap_err().to_string().contains("line 2"));
}
