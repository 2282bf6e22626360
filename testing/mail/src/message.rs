//! Messages of 1 to 8 KB, whose every byte follows from their number.

use std::fmt::Write;

use anyhow::{Context, Result, ensure};
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// The first header that is ours. Servers put theirs before it.
const HEADER: &str = "X-Number: ";

/// A message, by its number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Message(pub u64);

impl Message {
    /// What is sent. No line starts with a dot.
    pub fn text(self) -> String {
        let Self(number) = self;
        let mut text = format!(
            "{HEADER}{number}\r\nMessage-ID: <{number}@example.net>\r\nFrom: <post@example.net>\r\n\
             Date: Mon, 1 Jan 2024 00:00:00 +0000\r\nSubject: Message {number}\r\n\r\n"
        );
        let mut random = SmallRng::seed_from_u64(number);
        for _ in 0..random.random_range(12..=108) {
            _ = write!(text, "{}\r\n", Alphanumeric.sample_string(&mut random, 70));
        }
        text
    }

    /// Which message a stored message is. It is an error unless that is intact.
    pub fn recognize(stored: &str) -> Result<Self> {
        let message = Self::named_in(stored)?;
        let ours = stored.find(HEADER).map(|start| &stored[start..]);
        ensure!(ours == Some(&message.text()), "{message:?} is damaged: {stored:?}");
        Ok(message)
    }

    /// The first message whose header is in some text.
    pub fn named_in(text: &str) -> Result<Self> {
        let number = text.split_once(HEADER).and_then(|(_, it)| it.lines().next()?.parse().ok());
        number.map(Self).with_context(|| format!("nobody sent this: {text:?}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_message_is_recognized() {
        let stored = format!("Received: by a server\r\n{}", Message(7).text());
        assert_eq!(Message::recognize(&stored).unwrap(), Message(7));
        assert!(Message::recognize(&stored[..stored.len() - 1]).is_err());
        assert!(Message::recognize(&stored.replace("Number: 7", "Number: 8")).is_err());
        assert!(Message::recognize("").is_err());
    }
}
