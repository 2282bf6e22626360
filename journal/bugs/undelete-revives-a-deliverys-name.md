# `undelete` brought back a delivery's name in `tmp`, and then took that for the message

Suspected by the independent test of the operator's tools at 20302243, and then reproduced.

## How it showed

A message was delivered by a link from `tmp`, as Postfix does, and was expunged. `undelete` brought back both names. After a second expunge it left the message out, and exited with 0.

## Cause

The trash has the delivery's removal like any other. And any name below the path counted as proof that a file had only been moved.

## Fix

A name in a Maildir's `tmp` stays out if its file was later removed from `new` or `cur`. A name there no longer counts as the message's other name.

## Cost and limits

If `tmp` itself was removed, the name still comes back with it, since it may have been there until then. No user sees it, and it hides nothing.

## Test

`the_name_that_a_delivery_has_used…` in `backup`.

## After the whole home has come back (XT5)

The independent test of this fix found that such a name still hid the message. If the home had been removed and undeleted, a second `undelete` took the name in `tmp` for the folder to which the message had been filed.
A name there no longer counts as an arrival. Case XT5 shows it.
