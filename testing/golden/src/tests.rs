use std::panic::catch_unwind;

use super::*;

/// The types that can be decoded, but need no samples.
const EXEMPT: &[&str] = &[
    // Settings, which the tests of the guides and of the packaged configuration read.
    "admin::Config",
    "admin::DovecotSettings",
    "admin::Line",
    "admin::LogFormat",
    "admin::Polling",
    "admin::Settings",
    "admin::TlsFiles",
    "backup::Retention",
    "cli::ClusterSpec",
    "journal::FlushMethod",
    "map::EtcdSettings",
    "map::Location",
    // These wrap a version, and the kept data directory has both.
    "daemon::Versioned",
    "map::Stored",
    // The bytes of the map's envelope have one.
    "types::ClusterId",
    // Its samples are under its serialized name, `Membership`.
    "types::StoredMembership",
    // A supervisor passes it only to its own executable.
    "daemon::Settings",
];

fn rust_files(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let files = paths.flat_map(|path| if path.is_dir() { rust_files(&path) } else { vec![path] });
    files.filter(|path| path.extension().is_some_and(|it| it == "rs")).collect()
}

/// The types in a file that derive or implement `Deserialize`.
fn decodable_types(source: &str) -> Vec<&str> {
    let code = source.split("#[cfg(test)]\nmod tests {").next().unwrap();
    let derives = code.split("#[derive(").skip(1).filter_map(|text| {
        let (traits, item) = text.split_once(")]")?;
        let is_code = |line: &&str| !line.trim_start().starts_with(['/', '#']);
        let mut words = item.lines().filter(is_code).flat_map(str::split_whitespace);
        words.find(|&word| word == "struct" || word == "enum")?;
        words.next().filter(|_| traits.contains("Deserialize"))
    });
    let names = derives.chain(code.split("Deserialize<'de> for ").skip(1));
    let names = names.filter_map(|text| text.split(|it: char| !it.is_alphanumeric()).next());
    // A name that a macro supplies is empty here.
    names.filter(|name| !name.is_empty()).collect()
}

#[test]
fn every_type_that_can_be_decoded_has_samples() {
    let files = fs::read_dir(directory(Version::NEWEST)).unwrap();
    let texts: Vec<_> = files.flat_map(|entry| fs::read_to_string(entry?.path())).collect();
    let lists = texts.iter().filter_map(|text| text.lines().next()?.strip_prefix(TYPES));
    let known: BTreeSet<_> = lists.flat_map(str::split_whitespace).collect();
    let (mut found, mut lacking) = (0, Vec::new());
    for path in rust_files(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates")) {
        let Some(src) = path.ancestors().find(|dir| dir.ends_with("src")) else { continue };
        let package = src.parent().unwrap().file_name().unwrap().to_str().unwrap();
        for name in decodable_types(&fs::read_to_string(&path).unwrap()) {
            let name = format!("{}::{name}", package.replace('-', "_"));
            found += 1;
            if !known.contains(&*name) && !EXEMPT.contains(&&*name) {
                lacking.push(name);
            }
        }
    }
    assert!(found > 100, "only {found} types were found");
    assert!(lacking.is_empty(), "add these to a `golden` test, and run `make golden`: {lacking:?}");
}

#[derive(Serialize, Deserialize)]
enum Old {
    Open,
    Read { offset: u32, len: u32, mode: Option<Result<(), bool>> },
}

/// Whether the samples of [`Old`] keep their meanings as `New`, in postcard and in JSON.
fn is_compatible<New: Serialize + Deserialize<'static>>() -> [bool; 2] {
    let old = Golden::default().postcard::<Old>("postcard").json::<Old>("json").text;
    let new = || Golden { earlier: samples(&old), ..Golden::default() };
    [
        catch_unwind(|| drop(new().postcard::<New>("postcard"))).is_ok(),
        catch_unwind(|| drop(new().json::<New>("json"))).is_ok(),
    ]
}

#[test]
fn every_nested_variant_has_a_sample() {
    let text = Golden::default().postcard::<Old>("old").text;
    assert_eq!(text.lines().count(), 3);
    assert!(["Open", "Some(Ok(()))", "Some(Err(true))"].iter().all(|it| text.contains(it)));
}

#[test]
fn only_changes_that_keep_the_meaning_of_old_bytes_pass() {
    type Mode = Option<Result<(), bool>>;
    macro_rules! check {
        ($expected:expr, $($variants:tt)*) => {{
            #[derive(Serialize, Deserialize)]
            enum New { $($variants)* }
            assert_eq!(is_compatible::<New>(), $expected, "{}", stringify!($($variants)*));
        }};
    }
    check!([true, true], Open, Read { offset: u32, len: u32, mode: Mode }, Close);
    check!([false, true], Open, Close, Read { offset: u32, len: u32, mode: Mode });
    check!([false, true], Open, Read { len: u32, offset: u32, mode: Mode });
    check!([false, true], Open, Read { offset: u32, len: u32, mode: Mode, more: Option<u8> });
    check!([false, false], Open, Read { offset: u32, len: u32, mode: Mode, more: u8 });
    check!([false, false], Open, Read { offset: u32, len: u16, mode: Mode });
    check!([false, false], Open, Read { offset: u32, len: u32 });
}
