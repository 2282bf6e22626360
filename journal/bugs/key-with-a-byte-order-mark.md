# A key with a byte order mark was called the wrong key

Found by an independent test.

## How it showed

The backups' key is kept away from the cluster, and so is likely to pass through an editor on Windows. With the byte order mark that this adds, the restore said "the key does not open". That happens on the day that the cluster is lost.

## Cause

Each reader took its file's bytes as they were. The mark also hid the first line of a certificate, of `backup.env` and of `revoked.pem`, and the last two were then ignored without a word.

## Fix

`core/types/src/text.rs` decodes every file that people edit or copy. It takes UTF-8 and UTF-16 with a mark, and any line ending. Other bytes give an error with the line's number, unless they are in a comment.
`backup.env` may also have `export` and comments, as the manual's own shell example does.

A key may be random bytes, and an earlier release may have made a repository from a key with a mark. So `open` tries the key as text, and then the file's very bytes. A new repository uses the text.

We saved the key, the repository's `config`, a node's configuration and certificates, and the cluster's files in 173 ways. All that only change the encoding or the white space at the ends of lines now give the same result.
The others are refused, with the line or the file named.

## Test

`a_key_opens_its_repository_however_it_was_saved`, `a_file_says_the_same_however_it_was_saved` and `a_node_runs_with_files_that_were_saved_on_windows`.
