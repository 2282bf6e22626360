# CR6. An owner that could not take its seat was never rebuilt

An independent check brought a server back without its slow disk, after its seat had been lent. It was offered the seat every 34 s, for good.

## Cause

An owner that answered did not count as failing.

## Fix

The grace now also runs from an owner's first failed return, whatever the reason. After it the rebuild goes first, and the owner is tried again only while no node can take its copy.

## Cost

The time starts anew if the primary changes. An owner that is mended during the rebuild does not cancel it.

## Test

Case CR6, and `an_owner_that_answers_but_cannot_take_its_seat_is_rebuilt_after_the_grace`.
