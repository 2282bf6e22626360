//! Predicts the names that a process looks for in one directory after another.
//!
//! A delivery agent asks about the same few names in each mailbox, such as its index and its lock file. Once a
//! name has missed the cache in two directories, it is *recurring*. The first miss of a recurring name in a
//! further directory brings the others along.

use emberfs_types::{FileId, Name};

const NAMES_MAX: usize = 8;
/// The node does not hear of hits. So a name is sent this often, and must then miss once more.
const SENDS_PER_MISS: u32 = 32;

/// The names that have lately missed one process's cache.
#[derive(Debug, Default)]
pub struct Siblings {
    /// The latest is last.
    missed: Vec<Missed>,
    /// The last directory for which names were sent.
    served: Option<FileId>,
}

#[derive(Debug)]
struct Missed {
    name: Name,
    dir: FileId,
    /// Zero unless the name is recurring.
    sends_left: u32,
}

impl Siblings {
    /// Notes a miss, and gives `send` each name that is likely to be asked for in the same directory.
    pub(crate) fn note_miss(&mut self, dir: FileId, name: &Name, mut send: impl FnMut(&Name)) {
        let Some(at) = self.missed.iter().position(|it| it.name == *name) else {
            return self.add(dir, name);
        };
        let mut known = self.missed.remove(at);
        if std::mem::replace(&mut known.dir, dir) != dir {
            known.sends_left = SENDS_PER_MISS;
        }
        if known.sends_left > 0 && self.served.replace(dir) != Some(dir) {
            for other in self.missed.iter_mut().filter(|it| it.sends_left > 0) {
                other.sends_left -= 1;
                send(&other.name);
            }
        }
        self.missed.push(known);
    }

    fn add(&mut self, dir: FileId, name: &Name) {
        if self.missed.len() == NAMES_MAX {
            self.missed.remove(self.missed.iter().position(|it| it.sends_left == 0).unwrap_or(0));
        }
        // A call's name may share a whole path's memory.
        let name = Name::new(name.as_bytes()).expect("it is a name");
        self.missed.push(Missed { name, dir, sends_left: 0 });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Asks for some names in each of 100 directories. Returns the misses, and the names sent ahead.
    fn visit(names_in: impl Fn(u64) -> String) -> (usize, usize) {
        let (mut siblings, mut misses, mut sent) = (Siblings::default(), 0, 0);
        for number in 0..100 {
            let (dir, mut cached) = (FileId::from_number(number), Vec::new());
            for name in names_in(number).split(' ').map(|it| Name::new(it.as_bytes()).unwrap()) {
                if !cached.contains(&name) {
                    misses += 1;
                    siblings.note_miss(dir, &name, |it| cached.push(it.clone()));
                }
            }
            sent += cached.len();
        }
        (misses, sent)
    }

    #[test]
    fn the_same_names_in_every_directory_cost_about_one_miss_there() {
        assert_eq!(visit(|_| "tmp index lock cur".into()).0, 100 + 3 * 4);
    }

    #[test]
    fn names_that_never_recur_are_not_sent_and_displace_none_that_do() {
        assert_eq!(visit(|it| format!("a{it} b{it}")), (200, 0));
        assert_eq!(visit(|it| format!("tmp a{it} b{it} lock")).0, 300 + 6);
    }

    #[test]
    fn a_name_that_is_no_longer_wanted_is_soon_no_longer_sent() {
        assert!(visit(|it| if it < 2 { "tmp lock" } else { "tmp" }.into()).1 <= 32);
    }
}
