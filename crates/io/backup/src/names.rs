//! Tells the names of a repository's own objects from all others.
//!
//! File browsers, file servers and sync tools leave files and directories anywhere: `.DS_Store`, `@eaDir`,
//! `lost+found`, copies after a conflict, markers of folders. No list of those could be complete. So a listing
//! has only the names that we could have written, and nothing else is read, counted or deleted.

use std::fmt::Display;
use std::str::FromStr;

use crate::backup::Lock;
use crate::crypto::is_pseudonym;
use crate::manifest::{BackupId, ObjectId};

/// The last name in a volume's prefix. The others are pseudonyms, so it cannot be one of them.
pub const VOLUME: &str = "volume";

/// Whether this has the form of a volume's prefix.
pub fn is_prefix(text: &str) -> bool {
    text.strip_suffix(VOLUME).and_then(|it| it.strip_suffix('/')).is_some_and(is_path)
}

/// Whether this is some pseudonyms, each after a `/`.
fn is_path(text: &str) -> bool {
    let mut names = text.split('/');
    names.next() == Some("") && names.all(is_pseudonym)
}

/// Whether a directory below that of a kind of objects can hold any.
pub fn may_hold_objects(name: &str) -> bool {
    name == VOLUME || is_pseudonym(name)
}

/// Whether this is the whole name of an object of a kind that is listed.
pub fn is_object(name: &str) -> bool {
    let parts = || {
        let (above, own) = name.rsplit_once('/')?;
        let (kind, below) = above.split_at(above.find('/')?);
        let (prefix, path) = below.split_at(below.find(VOLUME)? + VOLUME.len());
        is_prefix(prefix).then_some((kind, path, own))
    };
    match parts() {
        Some(("manifests" | "receipts", "", own)) => is_written::<BackupId>(own),
        Some(("data", "", own)) => is_written::<ObjectId>(own),
        Some(("locks", "", own)) => is_written::<Lock>(own),
        Some(("restores", "", own)) => own
            .split_once('_')
            .is_some_and(|(id, cluster)| is_written::<BackupId>(id) && is_pseudonym(cluster)),
        Some(("erasures", path, own)) => is_path(path) && crate::erasures::is_record(path, own),
        _ => crate::holds::is_record(name) || crate::storage::is_claim(name),
    }
}

/// Whether this is a file that the client of a directory is writing, or has left in a crash.
pub fn is_unfinished(name: &str) -> bool {
    name.rsplit_once('#')
        .is_some_and(|(object, count)| is_object(object) && is_written::<u32>(count))
}

/// A parser alone also takes other spellings.
pub fn is_written<T: FromStr + Display>(text: &str) -> bool {
    text.parse::<T>().is_ok_and(|it| it.to_string() == text)
}

#[test]
fn only_the_names_that_we_write_are_objects() {
    let (id, name) = ("20270131T140000.000Z-00000000000000ff", "0123456789abcdef01234567");
    let objects = [
        format!("manifests/volume/{id}"),
        format!("receipts/{name}/{name}/volume/{id}"),
        format!("data/{name}/volume/{id}_12"),
        format!("locks/volume/{id}_none"),
        format!("locks/volume/{id}_{id}"),
        format!("held/{name}_17"),
        format!("held/{name}_17_ended"),
        format!("restores/volume/{id}_{name}"),
        format!("erasures/volume/{name}/17.000000001_{name}"),
        format!("erasures/{name}/volume/{name}/{name}/17.000000001_{name}_3"),
    ];
    for object in objects {
        assert!(is_object(&object) && is_unfinished(&format!("{object}#1")), "{object}");
        let (dir, own) = object.rsplit_once('/').unwrap();
        let copies = [" (1)", "~", ".bak", ".sync-conflict-20270131", "_$folder$", "#1", "/a"];
        let copies = copies.map(|suffix| format!("{object}{suffix}"));
        let others = ["._", "@eaDir/", ".snapshot/volume/"].map(|it| format!("{dir}/{it}{own}"));
        for stray in copies.iter().chain(&others).map(String::as_str).chain([dir]) {
            assert!(!is_object(stray), "{stray}");
        }
    }
}
