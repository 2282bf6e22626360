//! Changes `cold_dirs` in a configuration file, and leaves the rest of the file as it is.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};

use anyhow::Result;

use crate::files;

pub fn write(file: &Path, dirs: &[PathBuf]) -> Result<()> {
    let (old, base) = (fs::metadata(file)?, file.parent().unwrap_or(file));
    // A directory beside the file stays relative, so that both can be moved together.
    let dirs: Vec<_> = dirs.iter().map(|dir| dir.strip_prefix(base).unwrap_or(dir)).collect();
    files::write(file, &with_dirs(files::read(file)?, &dirs)?, old.mode())?;
    Ok(chown(file, Some(old.uid()), Some(old.gid()))?)
}

fn with_dirs(mut text: String, dirs: &[&Path]) -> Result<String> {
    let list = toml::Value::try_from(dirs)?.to_string();
    let old = toml::de::DeTable::parse(&text)?.get_ref().get("cold_dirs").map(toml::Spanned::span);
    match old {
        Some(span) => text.replace_range(span, &list),
        // Anywhere else it might be inside a table.
        None => text.insert_str(0, &format!("cold_dirs = {list}\n")),
    }
    Ok(text)
}

#[test]
fn only_the_list_changes() {
    for (old, new) in [
        ("# cold_dirs = []\n[map]\n", "cold_dirs = [\"/a b\"]\n# cold_dirs = []\n[map]\n"),
        (
            "a = 1\ncold_dirs = [\n '/x', # old\n] # ours\n",
            "a = 1\ncold_dirs = [\"/a b\"] # ours\n",
        ),
    ] {
        assert_eq!(with_dirs(old.into(), &["/a b".as_ref()]).unwrap(), new);
    }
}
