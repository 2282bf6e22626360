# AT2. A proxy's 404 let `prune` destroy a held backup

Found by an independent check. A proxy answered one read of a manifest, or the reads of `holds`, with its own 404. `prune` took that for a missing object, and deleted the held mail with exit code 0.

An object is now missing only if the answer has S3's code `NoSuchKey`, for reads and deletions alike. The answer to a `HEAD` has no body, so its 404 is confirmed by a `GET`. That costs one more request for each object that is found missing.
Such an error is not repeated, since a wrong endpoint gives it too.

A directory whose file system is unmounted lacks every object. So a repository has no holds only if its `config` can still be read.

The tests are `only_the_store_can_say_that_an_object_is_missing` and `a_directory_that_has_vanished_is_not_one_without_holds`. The stand-ins of case AS3 and of one test of a cut answer gave a bare 404, and now give the code.

## Attack

An independent check judged both changed tests to be as strict as before. AS3 still demands a checksum on each write, success, and one object, so it now also shows that the claim is deleted.
The cut answer still gives `Missing` only if it is repeated, and its cut body can no longer pass for that by itself.
