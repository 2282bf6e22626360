# DK9. `status` advised `accept-loss` while the volume was recovering

Found by an independent check of the disks at 54397479.

## How it showed

One copy was 50 MB behind, and was being sent all that it lacked from another's journal. For 16 s `status` advised `accept-loss`. Following that lost 297 of 500 confirmed messages.

## Cause

The loss was worked out from where the logs ended at that moment. And each pre-vote, five a second, brought only one batch of 512 KiB.

## Fix

No loss is reported or accepted until 3 s after any copy's log has last grown, or 0.65 s after a copy is first heard. Meanwhile `status` says that records are being sent. A copy asks for the next batch as soon as it has one.

The sender could have withheld its vote for as long as it has records to offer. But the receiver may rightly refuse those, and the volume would then never restart.

## Test

Case DK9, and `no_loss_is_offered_while_a_log_is_being_completed`.

## Cost

A true loss is reported up to 3 s later. A link that stalls for longer amid the transfer still shows the advice.
