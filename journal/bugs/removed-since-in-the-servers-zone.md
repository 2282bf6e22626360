# `--removed-since` was read in the server's zone

With `--remote`, the command sends times as exact moments, since the server may be in another zone. It did so for one option of each subcommand, and `backup restore` had gained a second.
So `--removed-since "2027-01-31 14:00"` could leave out hours of removed mail, and exit with 0.

An independent reading found it before any release had the option. `with_exact_times` now takes a list of options, and `a_local_time_is_sent_as_the_moment_that_it_is_here` gives both.
