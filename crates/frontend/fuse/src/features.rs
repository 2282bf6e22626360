//! The options and kernel features that are fixed for the life of a mount.
//!
//! The supervisor tells each process that serves the mount, in a variable of its environment. That is a
//! list of words. A mount of release 0.3 has none of them, and unknown ones are ignored.

use std::{env, fmt};

/// What one mount and its kernel can do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[expect(clippy::struct_excessive_bools, reason = "they are independent")]
pub struct Features {
    /// The kernel passes `sync` and `syncfs` on to the daemon.
    pub passes_sync: bool,
    /// `sendfile` and `splice` bypass the page cache, as `read` does.
    pub splices_directly: bool,
    /// No file can be mapped or run.
    pub refuses_mappings: bool,
    /// It can be bound with an id mapping, so most requests name no user.
    pub allows_id_maps: bool,
    /// The id of the backing file by which the kernel itself refuses `mmap`.
    pub backing: Option<u32>,
    /// The generation of its inodes, which tells its file handles from another cluster's.
    pub generation: u32,
}

impl Features {
    /// The name of the variable.
    pub const VARIABLE: &str = "EMBERFS_MOUNT_FEATURES";

    /// The features that this process's supervisor has passed on.
    pub fn inherited() -> Self {
        Self::parse(&env::var(Self::VARIABLE).unwrap_or_default())
    }

    fn parse(text: &str) -> Self {
        let has = |word| text.split(' ').any(|it| it == word);
        let number = |key| text.split(' ').find_map(|it| it.strip_prefix(key)?.parse().ok());
        Self {
            passes_sync: has("sync"),
            splices_directly: has("direct-splice"),
            refuses_mappings: has("no-mappings"),
            allows_id_maps: has("id-maps"),
            backing: number("backing="),
            generation: number("generation=").unwrap_or(0),
        }
    }
}

impl fmt::Display for Features {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let words = [
            self.passes_sync.then(|| "sync".into()),
            self.splices_directly.then(|| "direct-splice".into()),
            self.refuses_mappings.then(|| "no-mappings".into()),
            self.allows_id_maps.then(|| "id-maps".into()),
            self.backing.map(|id| format!("backing={id}")),
            (self.generation != 0).then(|| format!("generation={}", self.generation)),
        ];
        f.write_str(&words.into_iter().flatten().collect::<Vec<_>>().join(" "))
    }
}

#[test]
fn every_set_of_features_is_read_back_even_beside_a_later_releases_word() {
    for bits in 0..32 {
        let [passes_sync, splices_directly, refuses_mappings, has_backing, allows_id_maps] =
            [1, 2, 4, 8, 16].map(|bit| bits & bit != 0);
        let backing = has_backing.then_some(bits);
        let features = Features {
            passes_sync,
            splices_directly,
            refuses_mappings,
            allows_id_maps,
            backing,
            generation: bits % 3,
        };
        assert_eq!(Features::parse(&format!("{features} later=1")), features);
    }
    let all = "sync direct-splice no-mappings backing=1";
    assert_eq!(Features::parse(all).to_string(), all);
}
