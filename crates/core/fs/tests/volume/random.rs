//! Random calls against the model, while the stream commits, is digested and loses its end.

use std::collections::BTreeSet;

use emberfs_fs::Miss;
use emberfs_types::{
    AdminOp, Change, Cookie, Index, InodeId, Kind, MetaKey, Op, RenameMode, Reply, SetXattr,
    TrashOp, Usage, XattrCondition,
};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::fixture::*;
use crate::model::{Model, seen};

struct Run {
    seed: u64,
    rng: StdRng,
    primary: Primary,
    /// The model after each prefix of the stream.
    history: Vec<Model>,
    committed: usize,
    /// Every number that was ever shown, lost or not.
    numbers: BTreeSet<InodeId>,
    /// How far writes reach: a few bytes, for many overlaps, or enough to span the store's blocks.
    reach: u64,
    /// Whether calls are also about extended attributes and holes.
    has_xattrs: bool,
}

impl Run {
    fn new(seed: u64, has_xattrs: bool) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let primary = Primary::with_cache(*[0, 2000, 1 << 20].choose(&mut rng).unwrap());
        let reach = *[16, 16, 200, 200, 40_000].choose(&mut rng).unwrap();
        let history = vec![Model::new(); 2];
        Self {
            seed,
            rng,
            primary,
            history,
            committed: 0,
            numbers: [ROOT].into(),
            reach,
            has_xattrs,
        }
    }

    fn model(&self) -> &Model {
        self.history.last().unwrap()
    }

    /// Mostly one of the first few of this kind, so that calls collide; sometimes anything.
    fn pick(&mut self, kind: Kind) -> InodeId {
        let nodes = self.history.last().unwrap().nodes.iter();
        let fitting = nodes.filter(|(_, node)| node.kind == kind).map(|(id, _)| id).take(4);
        let fitting = fitting.choose(&mut self.rng).filter(|_| self.rng.random_ratio(9, 10));
        *fitting.or_else(|| self.numbers.iter().choose(&mut self.rng)).unwrap()
    }

    fn draw(&mut self) -> (InodeId, Op) {
        let (file, dir) = (self.pick(Kind::File), self.pick(Kind::Directory));
        let to_dir = self.pick(Kind::Directory);
        let rng = &mut self.rng;
        let [a, b] = [(); 2].map(|()| *["a", "b", "c", "d", "e"].choose(rng).unwrap());
        let (offset, len) = (rng.random_range(0..self.reach), rng.random_range(0..self.reach / 2));
        if self.has_xattrs && rng.random_ratio(1, 3) {
            let (name, owner) =
                (format!("trusted.{a}").into(), if rng.random() { file } else { dir });
            let value = rng.random_ratio(2, 3).then(|| vec![rng.random(); len as usize].into());
            let conditions = [XattrCondition::Any, XattrCondition::Absent, XattrCondition::Present];
            let condition = *conditions.choose(rng).unwrap();
            return match rng.random_range(0..8) {
                0..3 => (owner, Op::SetXattr(SetXattr { name, value, condition })),
                3 => (owner, Op::GetXattr(name)),
                4 => (owner, Op::ListXattrs),
                _ => (file, Op::Seek { offset, hole: rng.random() }),
            };
        }
        match rng.random_range(0..24) {
            0 | 1 => (dir, create(a, Kind::File, 0o644)),
            2 => (dir, create(a, Kind::Directory, 0o755)),
            3 => (
                dir,
                create(
                    a,
                    *[Kind::Symlink, Kind::Fifo, Kind::Directory].choose(rng).unwrap(),
                    0o600,
                ),
            ),
            4 => (dir, link(a, file)),
            5 | 6 => (dir, unlink(a)),
            7 => (dir, rmdir(a)),
            8..=10 => {
                let modes = [RenameMode::Replace, RenameMode::NoReplace, RenameMode::Exchange];
                let mode = *modes.choose(rng).unwrap();
                (dir, Op::Rename { name: name(a), to_dir, to_name: name(b), mode })
            }
            11 | 12 => (dir, lookup(a)),
            13 => {
                let after = if rng.random() { Cookie::START } else { name(a).cookie() };
                (dir, Op::List { after, limit: rng.random_range(0..6) })
            }
            14..=17 => {
                let mut data = vec![0; len as usize];
                rng.fill(&mut data[..]);
                (file, write(rng.random_ratio(3, 4).then_some(offset), data))
            }
            18 => (file, truncate(offset)),
            19 => (
                file,
                Op::Allocate {
                    offset,
                    len,
                    zero: rng.random(),
                    grow: rng.random(),
                    drop_setid: false,
                },
            ),
            20 => (if rng.random() { file } else { dir }, chmod(rng.random_range(0..0o1000))),
            21 => (if rng.random() { file } else { dir }, Op::GetAttr),
            _ => (file, read(offset, len as u32)),
        }
    }

    fn call(&mut self) {
        let (seed, (inode, op)) = (self.seed, self.draw());
        let onlooker = self.primary.plan(&process(99), inode, &op);
        let plan = self.primary.call(&process(self.rng.random_range(1..3)), inode, &op);
        let new = match (&op, &plan.answer) {
            (Op::Create(_), Ok(Reply::Found(file, _))) => {
                assert!(self.numbers.insert(file.inode), "seed {seed}: a number is reused");
                file.inode
            }
            _ => InodeId(0),
        };

        // R5: the answer would be the same if everything beyond what it shows were lost.
        if !matches!((&op, &onlooker.answer), (Op::Write(_), Ok(_))) {
            let mut survivor =
                self.history[self.committed.max(onlooker.commit_dependency.0 as usize)].clone();
            let expected = survivor.call(inode, &op, new);
            assert_eq!(seen(onlooker.answer), expected, "seed {seed}: {op:?} shows too little");
        }

        let mut model = self.model().clone();
        assert_eq!(seen(plan.answer), model.call(inode, &op, new), "seed {seed}: {inode} {op:?}");
        if let Some(edit) = plan.edit {
            for change in &edit.changes {
                if let Change::PutEntry { dir: id, .. }
                | Change::RemoveEntry { dir: id, .. }
                | Change::Write { inode: id, .. }
                | Change::Punch { inode: id, .. }
                | Change::PutInode(id, _) = change
                    && self.primary.volume.trash().is_none_or(|trash| trash.log != *id)
                {
                    assert!(plan.touches.contains(id), "seed {seed}: {change:?} goes unannounced");
                    assert_eq!(self.primary.volume.last_change(*id), self.primary.last());
                }
            }
            self.history.push(model);
        }
    }

    fn reclaim(&mut self) {
        let mut model = self.model().clone();
        let orphans = model.orphans();
        assert_eq!(self.primary.volume.orphans_from(InodeId(0)).collect::<Vec<_>>(), orphans);
        let asked: Vec<_> = model.nodes.keys().copied().filter(|_| self.rng.random()).collect();
        self.primary.area.is_cold = false;
        self.primary.end_fetches();
        let edit = self.primary.volume.plan_reclaim(&self.primary.area, &asked).unwrap();
        self.primary.append(&process(0), &edit);
        model.nodes.retain(|id, _| !(asked.contains(id) && orphans.contains(id)));
        self.history.push(model);
    }

    fn turn_trash_on(&mut self) {
        self.primary.run(ROOT, &Op::Admin(AdminOp::Trash(TrashOp::Retain(1)))).unwrap();
        self.history.push(self.model().clone());
        self.committed = self.primary.stream.len();
    }

    /// Purges up to so many removals from the trash, and returns whether it had any.
    fn purge(&mut self, count: usize) -> bool {
        self.primary.area.is_cold = false;
        self.primary.end_fetches();
        let Primary { volume, area, .. } = &self.primary;
        let mut due = volume.oldest_removals(area).unwrap();
        due.truncate(count);
        let Some(last) = due.last() else { return false };
        let edit = volume.plan_purge(area, &due, (last.span.end, last.time)).unwrap();
        self.primary.append(&process(0), &edit);
        self.history.push(self.model().clone());
        true
    }

    /// Takes fetches a step further, so that each is overtaken by calls and by digestion.
    fn fetch(&mut self) {
        let (inode, op) = self.draw();
        let Self { primary, rng, .. } = self;
        let some = (0..primary.fetches.len()).choose(rng);
        match (rng.random_range(0..8), some) {
            (0, _) => primary.area.is_cold = rng.random_ratio(2, 3),
            (1, _) => primary.volume.forget_fetched(rng.random()),
            (2 | 3, Some(at)) => primary.read_for_fetch(at),
            (4, Some(at)) => primary.end_fetch(at),
            _ => {
                if let Err(Miss::Cold(query)) = primary.try_plan(&process(1), inode, &op) {
                    primary.begin_fetch(&query);
                }
            }
        }
    }

    fn take_over(&mut self) {
        let kept = self.rng.random_range(self.committed..=self.primary.stream.len());
        let metadata = self.primary.take_over(kept, self.rng.random_range(0..=self.primary.stored));
        self.primary.volume.committed(Index(self.committed as u64));
        self.history.truncate(kept + 1);
        self.history.push(self.model().clone());
        let orphans = metadata.into_keys().filter_map(|key| match key {
            MetaKey::Orphan(inode) => Some(inode),
            _ => None,
        });
        assert_eq!(orphans.collect::<Vec<_>>(), self.model().orphans(), "seed {}", self.seed);
    }

    fn compare_everything(&mut self) {
        let (seed, mut model) = (self.seed, self.model().clone());
        for &id in &self.numbers {
            for op in [Op::GetAttr, LIST, read(0, 1 << 20)] {
                let answer = self.primary.run(id, &op);
                match (&answer, model.parent(id)) {
                    (Ok(Reply::Listing { parent, .. }), Some(up)) => assert_eq!(*parent, up),
                    (Ok(Reply::Found(_, inode)), _) if model.nodes.contains_key(&id) => {
                        let written =
                            model.nodes[&id].data.iter().filter(|&&byte| byte != 0).count();
                        assert!(
                            (written as u64..=inode.size).contains(&inode.stored),
                            "seed {seed}"
                        );
                    }
                    _ => {}
                }
                assert_eq!(seen(answer), model.call(id, &op, id), "seed {seed}: {id} {op:?}");
            }
        }
    }

    fn step(&mut self) {
        let primary = &mut self.primary;
        match self.rng.random_range(0..140) {
            0..6 => {
                self.committed = self.rng.random_range(self.committed..=primary.stream.len());
                primary.volume.committed(Index(self.committed as u64));
            }
            6..11 => primary.store(self.rng.random_range(primary.stored..=self.committed)),
            11..16 => {
                primary.volume.digested(Index(self.rng.random_range(0..=primary.stored) as u64));
                primary.volume.tidy(*[0, 3, 256].choose(&mut self.rng).unwrap());
            }
            16 => self.take_over(),
            17 | 18 => self.reclaim(),
            19 => self.compare_everything(),
            20..60 => self.fetch(),
            60 if primary.volume.trash().is_some() => _ = self.purge(3),
            _ => self.call(),
        }
    }
}

#[test]
fn random_calls_agree_with_the_model_whatever_is_digested_or_lost() {
    compare_with_the_model(false, false);
}

#[test]
fn extended_attributes_and_holes_agree_with_the_model_too() {
    compare_with_the_model(true, false);
}

#[test]
fn a_trash_changes_no_answer_and_leaks_no_file() {
    compare_with_the_model(true, true);
}

fn compare_with_the_model(has_xattrs: bool, has_trash: bool) {
    for seed in 0..400 {
        let mut run = Run::new(seed, has_xattrs);
        if has_trash {
            run.turn_trash_on();
        }
        for _ in 0..840 {
            run.step();
        }
        while has_trash && run.purge(64) {}
        assert!(
            run.primary.volume.trash().is_none_or(|it| it.held == Usage::default()),
            "seed {seed}"
        );
        run.primary.digest_all();
        run.compare_everything();
        for &id in &run.numbers {
            assert_eq!(run.primary.volume.last_change(id), Index(0), "seed {seed}: the tail leaks");
            let stored = run.primary.area.reader.inode(VOLUME, id).unwrap().is_some();
            assert!(id == ROOT || stored == run.model().nodes.contains_key(&id), "seed {seed}");
            let stored = |id| run.primary.area.reader.inode(VOLUME, id).unwrap();
            let has_xattrs = stored(id).is_some_and(|inode| inode.has_xattrs);
            assert_eq!(stored(id.xattrs()).is_some(), has_xattrs, "seed {seed}");
        }
        let stored = |id| run.primary.area.reader.inode(VOLUME, id).unwrap();
        let inodes = run.numbers.iter().flat_map(|&id| [stored(id), stored(id.xattrs())]);
        let bytes = inodes.flatten().map(|inode| inode.stored).sum();
        let files = run.model().nodes.len() as u64 - 1;
        assert_eq!(run.primary.volume.space().used, Usage { bytes, files }, "seed {seed}");
    }
}
