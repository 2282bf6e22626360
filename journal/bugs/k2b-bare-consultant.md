# K2b. A bare former member kept the one with the lost blocks from being asked

Found by the simulator, in seed 520096715 with `--harsh --packs`, when a draft of [the fix of ST3](st3-catch-up-beyond-the-main-disk.md) shifted its timing.

## How it showed

All three members lacked some blocks. One former member had them, and another had lost its slow disk. Reads went on giving `EIO` after every fault had ended.

## Cause

A primary consults one former member at a time. A bare one is never asked, so it never refuses, and its consultation never ended.

## Fix

A consultant that stays bare for 4 s is given up, like one that is unreachable.

## Cost

If its slow disk returns, it is consulted again only after up to a minute.

## Test

`a_former_member_that_stays_bare_is_consulted_no_longer`. The seed can still fail in another way, which is among those of [Y23](y23-five-seeds.md).
