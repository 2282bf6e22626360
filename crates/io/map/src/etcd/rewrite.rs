//! Rewrites the stored bytes of every entry, for a [migration](crate::migration) or a new seal.

use etcd_client::{Compare, CompareOp, GetOptions, Txn, TxnOp};

use super::{Etcd, NODES, PAGE, VOLUMES};
use crate::Error;
use crate::migration::Rewrite;

impl Etcd {
    /// It writes no notifications, since a running node has nothing to learn.
    pub(crate) fn rewrite(&self, rewrite: &mut Rewrite<'_>) -> Result<(), Error> {
        [NODES, VOLUMES].into_iter().try_for_each(|table| self.rewrite_table(table, rewrite))
    }

    fn rewrite_table(&self, table: &str, rewrite: &mut Rewrite<'_>) -> Result<(), Error> {
        let options = GetOptions::new().with_range(self.table(table) + "~").with_limit(PAGE.into());
        let mut from = self.table(table).into_bytes();
        loop {
            let page = self.get(&from, &options)?;
            for stored in page.kvs() {
                let Some(value) = rewrite(stored.value())? else { continue };
                let unchanged =
                    Compare::mod_revision(stored.key(), CompareOp::Equal, stored.mod_revision());
                let put = TxnOp::put(stored.key(), value, None);
                let txn = Txn::new().when([unchanged]).and_then([put]);
                if !self.call(async |mut client| client.txn(txn).await)?.succeeded() {
                    return Err(self.last_to_answer().failed("somebody else is changing the map"));
                }
            }
            match page.kvs().last() {
                Some(last) if page.more() => from = [last.key(), &[0]].concat(),
                _ => return Ok(()),
            }
        }
    }
}
