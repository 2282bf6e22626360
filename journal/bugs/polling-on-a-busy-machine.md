# Polling made a busy machine slower

An independent check found it, while looking for the cause of tests that had timed out together.

**How it showed.** On eight cores beside 16 busy loops, a lone caller's `link` on the bare mount took 2.8 to 5.8 ms. With `polling = "never"` it took a quarter of that.

**Cause.** A thread polled at a raised priority until it got under a quarter of its own core, which that priority prevented. The caller that it had woken waited behind it.

**Fix.** Nobody polls unless some processors are idle, or have only work of a low priority ([the pace](../pace.md)). That `link` takes 0.6 to 0.7 ms.

**Test.** `nobody_polls_on_processors_that_others_need`, with `steady_mail_is_polled_for_without_a_break_if_the_pace_allows_it`.

**Cost.** Beside those loops, a lone caller under the library makes 1,600 appends a second, where it made 3,100 by keeping four cores for itself. Half of a server's load has the same p99 as before.
