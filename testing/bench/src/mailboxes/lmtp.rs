//! `bench lmtp`: one connection that delivers to Dovecot. Every message is read back by IMAP.

use std::io;

use anyhow::{Result, ensure};
use emberfs_mail::{Imap, Message, Sender};

use super::{Server, Share, to_io};
use crate::load::Operation;
use crate::message::Checked;

pub struct Client {
    share: Share,
    server: Server,
    sender: Sender,
    contents: Vec<Vec<Message>>,
    next: (usize, Message),
}

impl Client {
    /// Delivers once to each mailbox, which makes Dovecot create it.
    pub(super) fn populate(share: Share, server: Server) -> Result<Self> {
        let (sender, contents) = (Sender::lmtp(server.lmtp)?, vec![Vec::new(); share.len]);
        let mut client = Self { share, server, sender, contents, next: (0, Message(0)) };
        for mailbox in 0..client.share.len {
            client.next = (mailbox, client.share.new_text_message());
            client.perform()?;
        }
        Ok(client)
    }
}

impl Operation for Client {
    fn prepare(&mut self, _: u64) -> io::Result<usize> {
        self.next = (self.share.pick(), self.share.new_text_message());
        Ok(self.next.1.text().len())
    }

    fn perform(&mut self) -> io::Result<()> {
        let (mailbox, message) = self.next;
        to_io(self.sender.deliver(&self.share.user(mailbox), message))?;
        self.contents[mailbox].push(message);
        Ok(())
    }

    fn verify(&mut self) -> Result<Checked> {
        let mut checked = Checked::default();
        for (mailbox, sent) in self.contents.iter().enumerate() {
            let user = self.share.user(mailbox);
            let found = Imap::open(self.server.imap, &user)?.messages()?;
            ensure!(found == *sent, "{user}'s inbox holds other mail than was accepted");
            checked.messages += found.len() as u64;
            checked.bytes += found.iter().map(|it| it.text().len() as u64).sum::<u64>();
        }
        Ok(checked)
    }
}
