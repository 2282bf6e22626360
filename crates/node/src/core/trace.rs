//! TRACE
use std::cell::RefCell;
use std::io::Write;
type Row = (u64, &'static str, &'static str, &'static str, u64, u32);
thread_local! {
    static ROWS: RefCell<Option<Vec<Row>>> = RefCell::new(std::env::var_os("TRACE").map(|_| Vec::with_capacity(1 << 22)));
    static CALLS: RefCell<rustc_hash::FxHashMap<u64, &'static str>> = RefCell::default();
}
pub fn note(what: &'static str, (a, b): (&'static str, &'static str), n: u64) {
    ROWS.with_borrow_mut(|rows| {
        if let Some(rows) = rows && !a.is_empty() && rows.len() < 1 << 22 {
            rows.push((emberfs_channel::now().0, what, a, b, n, rustix::thread::sched_getcpu() as u32));
        }
    });
}
pub fn call(id: u64, op: &'static str, pid: u32) {
    CALLS.with_borrow_mut(|it| it.insert(id, op));
    note("call", (op, ""), pid.into());
}
pub fn answer(id: u64) {
    if let Some(op) = CALLS.with_borrow_mut(|it| it.remove(&id)) { note("done", (op, ""), 0); }
}
pub fn dump(node: String) {
    let Some(rows) = ROWS.take() else { return };
    let mut out = std::io::BufWriter::new(std::fs::File::create(format!("{}/{node}", std::env::var("TRACE").unwrap())).unwrap());
    for (at, what, a, b, n, cpu) in rows { writeln!(out, "{at} {node} {what} {a}{}{b} {n} c{cpu}", if b.is_empty() { "" } else { ":" }).unwrap(); }
}
