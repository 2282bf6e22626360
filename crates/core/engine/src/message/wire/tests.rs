use emberfs_types::Version;

use super::*;
use crate::message as today;

/// Parts of the golden samples that are ignored on arrival.
const RETIRED: [&str; 13] = [
    "ReplicationAt(",
    "SessionAt(",
    "Request(Open(",
    "Request(Abandon(",
    "GuardedCall(",
    "until:Some(",
    "LossNoted(",
    "InAt(",
    "Abandoned(",
    "LostLease(",
    "OpenedAfterTakeover(",
    "Warning(",
    "Warned(",
];

/// The golden samples of this version's messages between engines, with their meanings.
fn samples(version: Version) -> Vec<(Message, String)> {
    let text =
        std::fs::read_to_string(emberfs_golden::directory(version).join("wire.txt")).unwrap();
    let lines = text.lines().filter_map(|line| line.strip_prefix("message\t")?.split_once('\t'));
    let sample = |(digits, meaning): (&str, &str)| {
        let byte = |at| u8::from_str_radix(&digits[at..at + 2], 16).unwrap();
        // The first byte is the daemon's variant.
        let bytes: Vec<_> = (2..digits.len()).step_by(2).map(byte).collect();
        (postcard::from_bytes(&bytes).unwrap(), meaning.to_owned())
    };
    lines.filter(|(_, meaning)| meaning.starts_with("Engine(")).map(sample).collect()
}

fn encode(message: &Message) -> Vec<u8> {
    postcard::to_stdvec(message).unwrap()
}

fn call_in(message: Message) -> Option<CallRequest> {
    let Received::Session(message) = message.read()? else { return None };
    match message.body {
        today::Body::Request(today::Request::In(_, today::InSession::Call(call))) => Some(call),
        _ => None,
    }
}

#[test]
fn a_message_that_is_read_and_written_again_keeps_its_bytes() {
    let all: Vec<_> = [Version::V4, Version::V5].into_iter().flat_map(samples).collect();
    assert!(all.len() > 200);
    for (message, meaning) in all {
        let again = message.clone().read().map(|received| match received {
            Received::Replication(message) => Message::from(message),
            Received::Session(message) => Message::from(message),
        });
        if RETIRED.iter().any(|part| meaning.contains(part)) {
            assert!(again.is_none(), "{meaning}");
        } else if meaning.contains("is_recent:true") {
            let expected = format!("{message:?}").replace("is_recent: true", "is_recent: false");
            assert_eq!(format!("{:?}", again.unwrap()), expected);
        } else {
            assert_eq!(again.as_ref().map(encode), Some(encode(&message)), "{meaning}");
        }
    }
}

#[test]
fn a_call_arrives_with_all_that_is_sent_beside_it() {
    let plain = samples(Version::V4).into_iter().find_map(|(it, _)| call_in(it)).unwrap();
    for is_by_holder in [false, true] {
        for premise in [None, Some(Premise::HoldsTarget)] {
            for reliance in [Reliance::None, Reliance::Tags(vec![Tag::void()])] {
                let mut call = CallRequest { is_by_holder, reliance, ..plain.clone() };
                call.caller.premise = premise;
                let request =
                    today::Request::In(SessionId(1), today::InSession::Call(call.clone()));
                let body = today::Body::Request(request);
                let sent = today::SessionMessage { volume: VolumeId(1), epoch: Epoch(1), body };
                let arrived = call_in(postcard::from_bytes(&encode(&sent.into())).unwrap());
                assert_eq!(format!("{:?}", arrived.unwrap()), format!("{call:?}"));
            }
        }
    }
}
