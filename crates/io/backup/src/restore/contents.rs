//! Downloads the contents of files, with as few requests as their places in the packs allow.

use std::ops::Range;

use emberfs_types::{InodeId, Xattrs};

use crate::index::{Attributes, Cursor, Extent, Index, Part, Value};
use crate::manifest::ObjectId;
use crate::{Error, Result};

/// Blocks that are no further apart are read by one request.
const GAP_MAX: u64 = 1 << 10;

/// An inode's attributes, and a cursor on its entries or extents.
pub fn open_inode<'a>(index: &'a Index<'_>, inode: InodeId) -> Result<(Attributes, Cursor<'a>)> {
    let mut rows = index.inode(inode);
    match rows.next()? {
        Some((_, Value::Attributes(attributes))) => Ok((attributes, rows)),
        _ => Err(Error::Absent(inode)),
    }
}

/// The next extent of a file, and its offset.
pub fn next_extent(rows: &mut Cursor<'_>) -> Result<Option<(u64, Extent)>> {
    let Some((key, value)) = rows.next()? else { return Ok(None) };
    match (key.part, value) {
        (Part::Extent(offset), Value::Extent(extent)) => Ok(Some((offset, extent))),
        (_, Value::Unreadable) => Err(Error::Unreadable(key.inode)),
        _ => Ok(None),
    }
}

/// The bytes of each extent.
pub fn download(index: &Index<'_>, extents: &[Extent]) -> Result<Vec<Vec<u8>>> {
    let mut order: Vec<_> = (0..extents.len()).collect();
    order.sort_unstable_by_key(|&at| (extents[at].pack, extents[at].block.offset));
    let requests = order.chunk_by(|&a, &b| {
        let (a, b) = (&extents[a], &extents[b]);
        a.pack == b.pack && u64::from(b.block.offset) <= a.block.end() + GAP_MAX
    });
    let span = |request: &[usize]| -> (ObjectId, Range<u64>) {
        let (first, last) = (&extents[request[0]], &extents[request[request.len() - 1]]);
        (first.pack, first.block.offset.into()..last.block.end())
    };
    let volume = index.volume();
    let ranges = requests.clone().map(span).map(|(pack, range)| (volume.object_name(pack), range));
    let responses = volume.storage().get_ranges(&ranges.collect::<Vec<_>>())?;

    let mut contents = vec![Vec::new(); extents.len()];
    for (request, response) in requests.zip(responses) {
        let (pack, range) = span(request);
        let cipher = volume.cipher(pack);
        for &at in request {
            let block = extents[at].block;
            let start = (u64::from(block.offset) - range.start) as usize;
            contents[at] = cipher.open(block.offset, &response[start..][..block.len as usize])?;
        }
    }
    Ok(contents)
}

/// All the contents of a small file without holes, such as a symbolic link.
pub fn download_all(index: &Index<'_>, mut rows: Cursor<'_>) -> Result<Vec<u8>> {
    let mut extents = Vec::new();
    while let Some((_, extent)) = next_extent(&mut rows)? {
        extents.push(extent);
    }
    Ok(download(index, &extents)?.concat())
}

pub fn download_xattrs(index: &Index<'_>, inode: InodeId, kept: &Attributes) -> Result<Xattrs> {
    if !kept.has_xattrs {
        return Ok(Xattrs::default());
    }
    Xattrs::decode(&download_all(index, open_inode(index, inode.xattrs())?.1)?).ok_or_else(|| {
        Error::Refused(format!("the extended attributes of inode {inode} cannot be decoded"))
    })
}
