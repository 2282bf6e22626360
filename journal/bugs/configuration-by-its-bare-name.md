# A new node did not start with `--config config.toml`

## How it showed

A new node was started in its configuration's directory. It refused, since it "cannot record its disks", for a file that did not exist. A node that had data only warned, at every start.

## Cause

The record of the disks lies beside the configuration, and its directory is synced after it is written. The parent of a bare name is the empty path, which cannot be opened.

## Fix

`replace_durably` syncs the `.` beside the file.

## Test

`a_file_in_the_working_directory_is_replaced_by_its_bare_name`, in the daemon's `dirs.rs`.
