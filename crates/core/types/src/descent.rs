//! Whether a process was started by its present parent, as far as its marks show.
//!
//! The kernel forgets a process's parent when that exits. So each head of a lock's family is *marked*, in two ways that
//! its later descendants inherit. The *mark* is its own id. It tells a process's children from the orphans that it has
//! adopted, but `su` resets it, and a node may lack the right to set it. The *flag* names nobody, and has neither weakness.
//!
//! Marks only ever raise a suspicion, and against their own bearer. So forging them takes nobody else out of a family.

use crate::ProcessId;

/// A look at a process has failed, for lack of memory or descriptors. The process may well be there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unknown;

/// What a look at a process has shown, or `None` if the process has ended.
pub type Observed<T> = Result<Option<T>, Unknown>;

/// Whether a process can descend from a head that is not among its present ancestors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Descent {
    /// Nothing suggests that.
    #[default]
    Direct,
    /// Its parent has adopted it.
    Orphan,
    /// It descends from a head, and has no mark that would show whether its parent has adopted it.
    Unclear,
}

/// Where a process comes from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Parentage {
    /// Its present parent. That is the default id at the top of the tree.
    pub parent: ProcessId,
    /// Whether that parent has started it.
    pub descent: Descent,
    /// For an orphan, the head whose mark it bears. That clears it of nothing, and can be forged.
    pub marked_by: Option<ProcessId>,
}

/// What a process's flag says of it, or of an ancestor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Flag {
    /// None was a head.
    #[default]
    Clear,
    /// The nearest head got its mark.
    Marked,
    /// It could not be given one.
    Unmarked,
}

/// What a head's descendants inherit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Mark {
    /// The head. The default id stands for a flag without a mark to match.
    pub head: ProcessId,
    /// How often it had been [told of a loss](Occasion::Told), modulo [`Self::GENERATIONS`].
    pub generation: u8,
}

impl Mark {
    /// How many a mark has room for.
    pub const GENERATIONS: u8 = 8;

    const fn first(head: ProcessId) -> Self {
        Self { head, generation: 0 }
    }
}

/// Why a head is marked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Occasion {
    /// It has a lock.
    Holding,
    /// It is closing a lock's file. It may have got that from this parent unseen, and so counts as having its mark.
    Closing(ProcessId),
    /// Its later children are free, and must be told from the orphans that it adopts of its earlier ones.
    Told,
}

/// What a process has inherited or been given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Marks {
    /// That of the nearest head that was marked.
    pub mark: Option<Mark>,
    /// What that head had inherited.
    pub earlier: Option<Mark>,
    /// The flag.
    pub flag: Flag,
}

/// A process, as another one sees it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Relative {
    /// Its id.
    pub process: ProcessId,
    /// The pid of its session's leader.
    pub session: u32,
    /// Its marks.
    pub marks: Marks,
}

impl Marks {
    fn own(self, bearer: ProcessId) -> Option<Mark> {
        self.mark.filter(|it| it.head == bearer)
    }

    fn inherited(self, bearer: ProcessId) -> Option<Mark> {
        match (self.mark, self.flag) {
            _ if self.own(bearer).is_some() => self.earlier,
            (None, Flag::Marked) | (_, Flag::Unmarked) => Some(Mark::default()),
            (mark, _) => mark,
        }
    }

    /// What to give a `head` that has these.
    #[must_use]
    pub fn of_head(self, head: ProcessId, occasion: Occasion) -> Self {
        let (mut mark, mut earlier) =
            (self.own(head).unwrap_or(Mark::first(head)), self.inherited(head));
        match occasion {
            Occasion::Holding => {}
            Occasion::Closing(parent) => earlier = earlier.or(Some(Mark::first(parent))),
            Occasion::Told => mark.generation = (mark.generation + 1) % Mark::GENERATIONS,
        }
        Self { mark: Some(mark), earlier, flag: Flag::Marked }
    }
}

impl Relative {
    /// Judges a process beside its present `parent`.
    pub fn parentage(&self, parent: &Self) -> Parentage {
        let own = parent.marks.own(parent.process).unwrap_or(Mark::first(parent.process));
        let theirs = [Some(own), parent.marks.mark, parent.marks.earlier];
        let inherited = self.marks.inherited(self.process);
        let descent = match inherited {
            Some(mark) if mark == Mark::default() => Descent::Unclear,
            mark @ Some(_) if !theirs.contains(&mark) => Descent::Orphan,
            // A process stays in its parent's session, unless it begins one of its own.
            _ if ![parent.session, self.process.pid].contains(&self.session) => Descent::Orphan,
            _ => Descent::Direct,
        };
        let marked_by = inherited.filter(|_| descent == Descent::Orphan).map(|it| it.head);
        Parentage { parent: parent.process, descent, marked_by }
    }
}
