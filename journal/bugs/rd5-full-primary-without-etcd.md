# RD5. While etcd was down, one full disk failed every write

## How it showed

An independent check stopped etcd, and filled a primary's disk. After 5 s every delivery got `ENOSPC`, with the journal 1% full. `status` said that fewer than two copies had room.

## Cause

A full primary refused data after 5 s, on the assumption that it would have handed over by then.

## Fix

It refuses only once it has used the room that it keeps for that: when it has digested a quarter of a journal, or half of the journal is full. `status` then names the true cause.

## What remains

That room is 64 MB by default. It carries light mail for minutes, and a server's peak for seconds. No fix can be unbounded: a primary must store all that it commits, and another copy can lead only with an epoch from etcd.

## Test

`a_full_primary_that_cannot_hand_over_takes_mail_until_its_last_room_is_spent`, and case RD5.
