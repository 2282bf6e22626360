# SE5. A user's control characters reached root's terminal

Found by the independent test of permissions at 1156deb3.

## How it showed

A file's name had an escape sequence and a newline. `undelete` and `backup restore` printed it as it was, which cleared the screen and added a false line.

## Cause

Three commands each had a filter of their own, and the others had none. `doctor` printed the name of a container's process unfiltered too.

## Fix

There is one filter for names, `show::safe`. In case a message forgets it, all of a command's standard output and its final error also have their control characters escaped, except for newlines and tabs.
That covers JSON too, whose encoder leaves the controls from U+007F to U+009F.

## Cost

None that can be measured.

## Test

`no_control_character_of_a_name_reaches_the_terminal`.
