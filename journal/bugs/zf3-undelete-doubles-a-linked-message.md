# ZF3. A second undelete doubles a message that was delivered by link

The independent test of XT5's fix found this at 1f8c85d0. It shows at 270774ff too.

A message was delivered by `link` and `unlink`, and its home was removed and undeleted, which also brought back its name in `tmp`. The user filed it, and a second `undelete` put it in the inbox again.

`filed_below` counted the name in `tmp` as the inbox having the message, so the message was not seen to have left.

A folder now also lacks a message if a user could see it there before, and it is only in `tmp` now. Ignoring `tmp` altogether would be wrong: a message that was
still there when the home was removed, and has been delivered since, would look like an arrival from another folder, which would then not get its own link back. Case ZF3 tests it.
