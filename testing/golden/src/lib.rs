//! Golden bytes for everything that emberfs sends or stores.
//!
//! A module that encodes something has a test named `golden`, which lists its outermost types. Samples
//! of them are made with every variant of every enum inside, and are compared with a file in the
//! directory of [`Version::NEWEST`]. So any change to an encoding fails that test until `make golden`
//! has written the file again. The files of earlier versions are never written again, and each of their
//! samples must keep its meaning.
//!
//! A line of a file has a label, an encoded sample, and for postcard the sample's meaning in RON, all
//! separated by tabs. After renaming a field or a variant, change its name in the earlier versions'
//! RON too.

#![forbid(unsafe_code)]

mod sample;

use std::collections::BTreeSet;
use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::{env, fs};

use emberfs_types::Version;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use sample::Sampler;

/// Begins the line that lists the types of which a file has samples.
const TYPES: &str = "# types:";

/// The directory of one version's files.
pub fn directory(version: Version) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("v{version}"))
}

/// Every version that has golden files, oldest first.
pub fn versions() -> impl Iterator<Item = Version> {
    (1..=Version::NEWEST.0).map(Version)
}

/// Whether `make golden` is running. Panics if the newest version has been released.
pub fn is_updating() -> bool {
    if env::var_os("EMBERFS_UPDATE_GOLDEN").is_none() {
        return false;
    }
    let changelog = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../CHANGELOG.md");
    let frozen = format!("Protocol version {} is frozen", Version::NEWEST);
    assert!(
        !fs::read_to_string(changelog).unwrap().contains(&frozen),
        "CHANGELOG.md says \"{frozen}\", so raise `Version::NEWEST` first"
    );
    fs::create_dir_all(directory(Version::NEWEST)).unwrap();
    true
}

/// One file of golden bytes.
#[must_use = "nothing is compared until `check`"]
#[derive(Default)]
pub struct Golden {
    file: String,
    text: String,
    /// The labels and samples of earlier versions that have yet to be checked.
    earlier: Vec<(String, String)>,
    postcard: Sampler,
    json: Sampler,
}

impl Golden {
    /// Begins the file with this name.
    pub fn new(name: &str) -> Self {
        let file = format!("{name}.txt");
        let earlier = versions().filter(|&version| version < Version::NEWEST);
        let text = earlier.flat_map(|version| fs::read_to_string(directory(version).join(&file)));
        Self { earlier: samples(&text.collect::<String>()), file, ..Self::default() }
    }

    /// Adds a type that is encoded with postcard.
    pub fn postcard<T: Serialize + Deserialize<'static>>(mut self, label: &str) -> Self {
        let show = |value: &T| {
            let bytes = postcard::to_stdvec(value).unwrap();
            // An `Option` may grow into an enum that begins with the same two variants.
            let meaning = ron::to_string(value).unwrap();
            let meaning = meaning.replace("r#None", "None").replace("r#Some", "Some");
            format!("{}\t{meaning}", hex(&bytes))
        };
        let samples = self.postcard.samples().iter().map(show).collect();
        self.add(label, samples, |old| {
            let digits = old.split('\t').next().unwrap();
            let byte = |at| u8::from_str_radix(&digits[at..at + 2], 16).unwrap();
            let bytes: Vec<_> = (0..digits.len()).step_by(2).map(byte).collect();
            postcard::from_bytes(bytes.leak()).is_ok_and(|value| show(&value) == old)
        })
    }

    /// Adds a type that is encoded as JSON. A later version may add fields that have defaults.
    pub fn json<T: Serialize + Deserialize<'static>>(mut self, label: &str) -> Self {
        let show = |value: &T| serde_json::to_string(value).unwrap();
        let samples = self.json.samples().iter().map(show).collect();
        self.add(label, samples, |old| {
            let new = serde_json::from_str::<T>(old.to_owned().leak());
            let old = serde_json::from_str(old).unwrap();
            new.is_ok_and(|new| includes(&serde_json::to_value(new).unwrap(), &old))
        })
    }

    /// Adds something with a layout of its own, which may never change.
    pub fn bytes(self, label: &str, bytes: impl AsRef<[u8]>) -> Self {
        self.text(label, &hex(bytes.as_ref()))
    }

    /// Adds a line of text that may never change, such as a list of offsets.
    pub fn text(self, label: &str, text: &str) -> Self {
        self.add(label, vec![text.into()], |old| old == text)
    }

    fn add(mut self, label: &str, samples: Vec<String>, is_kept: impl Fn(&str) -> bool) -> Self {
        for (_, old) in self.earlier.extract_if(.., |(of, _)| of == label) {
            assert!(is_kept(&old), "an earlier version's {label} has lost its meaning: {old}");
        }
        for sample in samples {
            writeln!(self.text, "{label}\t{sample}").unwrap();
        }
        self
    }

    /// Compares the samples with the file, or writes the file for `make golden`.
    pub fn check(self) {
        assert_eq!(self.earlier.first(), None, "an earlier version's sample is no longer checked");
        let names = self.postcard.types.iter().chain(&self.json.types);
        let paths = names.flat_map(|name| name.split(|it: char| "<>()[],; ".contains(it)));
        let ours = paths.filter_map(|path| {
            let package = path.strip_prefix("emberfs")?.split("::").next()?;
            let package = package.strip_prefix('_').unwrap_or("cli");
            Some(format!(" {package}::{}", path.rsplit("::").next()?))
        });
        let types: String = ours.collect::<BTreeSet<_>>().into_iter().collect();
        let text = format!("{TYPES}{types}\n{}", self.text);
        let path = directory(Version::NEWEST).join(&self.file);
        if is_updating() {
            return fs::write(path, text).unwrap();
        }
        let kept = fs::read_to_string(&path).unwrap_or_default();
        let only_in = |one: &str, other: &str| {
            one.lines().find(|&line| other.lines().all(|it| it != line)).unwrap_or("").to_owned()
        };
        assert!(
            kept == text,
            "an encoding differs from {}.\n- {}\n+ {}\nIf that is intended, see \"Changing a format\" \
             in ARCHITECTURE.md, and run `make golden`",
            path.display(),
            only_in(&kept, &text),
            only_in(&text, &kept),
        );
    }
}

fn samples(text: &str) -> Vec<(String, String)> {
    let lines = text.lines().filter_map(|line| line.split_once('\t'));
    lines.map(|(label, sample)| (label.into(), sample.into())).collect()
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().fold(String::new(), |text, byte| text + &format!("{byte:02x}"))
}

/// Whether `new` is `old`, except for added fields.
fn includes(new: &Value, old: &Value) -> bool {
    match (new, old) {
        (Value::Object(new), Value::Object(old)) => {
            old.iter().all(|(key, old)| new.get(key).is_some_and(|new| includes(new, old)))
        }
        (Value::Array(new), Value::Array(old)) => {
            new.len() == old.len() && new.iter().zip(old).all(|(new, old)| includes(new, old))
        }
        _ => new == old,
    }
}

#[cfg(test)]
mod tests;
