//! etcd's users. Each certificate of a node has one, which may use only the cluster's own keys.
//!
//! etcd takes a user's name from the client's certificate, so these users have no passwords. Only
//! a client with etcd's `root` role can add or remove one.

use std::collections::BTreeSet;

use etcd_client::{Client, Permission, Txn, TxnOp, UserAddOptions};

use super::{CALL_TIMEOUT, DENIED, Etcd, unless_refused};
use crate::{Error, Map};

impl Etcd {
    /// Whether etcd lets this client read the map. Fails if no member accepts its connection.
    pub fn may_read(&self) -> Result<bool, Error> {
        let ask = |member: &std::sync::Arc<super::Member>| {
            self.runtime.block_on(member.call(CALL_TIMEOUT, async |mut client: Client| {
                succeeds_unless(DENIED, client.get(self.revoked_key(), None).await)
            }))
        };
        self.members[1..]
            .iter()
            .fold(ask(&self.members[0]), |so_far, it| so_far.or_else(|_| ask(it)))
    }

    /// Whether the first member lets this client write inside a nested transaction, where etcd 3.4
    /// checks no permissions. The write deletes a key that does not exist, so it changes nothing.
    pub fn may_write_nested(&self) -> Result<bool, Error> {
        let write = Txn::new().and_then([TxnOp::delete(self.unused_key(), None)]);
        let nested = Txn::new().and_then([TxnOp::txn(write)]);
        self.runtime.block_on(self.members[0].call(CALL_TIMEOUT, async |mut client: Client| {
            succeeds_unless(DENIED, client.txn(nested).await)
        }))
    }

    /// The client URLs of the members of etcd that none of the configured URLs has led to.
    pub fn other_members(&self) -> Result<Vec<String>, Error> {
        // A read finds a member that is up.
        self.revocations()?;
        let listed = self.call(async |mut client| client.member_list().await)?;
        let id_of = |member: &std::sync::Arc<super::Member>| {
            let status =
                member.call(CALL_TIMEOUT, async |mut client: Client| client.status().await);
            Some(self.runtime.block_on(status).ok()?.header()?.member_id())
        };
        let reached: BTreeSet<_> = self.members.iter().filter_map(id_of).collect();
        let is_configured = |url: &String| self.members.iter().any(|it| it.url == *url);
        let others = (listed.members().iter()).filter(|it| {
            !reached.contains(&it.id()) && !it.client_urls().iter().any(is_configured)
        });
        Ok(others.filter_map(|it| it.client_urls().first().cloned()).collect())
    }

    /// Removes these users, whose open connections lose their rights too.
    pub fn remove_users(&self, users: &[String]) -> Result<(), Error> {
        let listed = self.users()?;
        for user in users.iter().filter(|user| listed.contains(*user)) {
            self.call(async |mut client| client.user_delete(user).await)?;
        }
        Ok(())
    }

    /// Adds those of these users that etcd lacks, or that an interrupted command left without a role.
    pub fn restore_users(&self, users: &[String]) -> Result<(), Error> {
        let listed = self.users()?;
        for user in users {
            if !listed.contains(user)
                || self.call(async |mut client| client.user_get(user).await)?.roles().is_empty()
            {
                self.add_user(user)?;
            }
        }
        Ok(())
    }

    fn users(&self) -> Result<BTreeSet<String>, Error> {
        // A read finds a member that is up.
        self.revocations()?;
        let listed = self.call(async |mut client| client.user_list().await)?;
        Ok(listed.users().iter().cloned().collect())
    }

    /// Lets a user read and write the map.
    pub fn add_user(&self, user: &str) -> Result<(), Error> {
        // A read finds a member that is up.
        self.revocations()?;
        let role = format!("emberfs:{}", self.prefix);
        let keys = Permission::read_write(format!("{}/", self.prefix)).with_prefix();
        self.call(async |mut client| {
            succeeds_unless("already exists", client.role_add(&role).await)?;
            client.role_grant_permission(&role, keys).await?;
            let options = Some(UserAddOptions::new().with_no_pwd());
            succeeds_unless("already exists", client.user_add(user, "", options).await)?;
            client.user_grant_role(user, &role).await.map(drop)
        })
    }
}

/// Turns one expected refusal into `false`.
fn succeeds_unless<T>(
    refusal: &str,
    reply: Result<T, etcd_client::Error>,
) -> Result<bool, etcd_client::Error> {
    Ok(unless_refused(refusal, reply)?.is_some())
}
