# ZF3. A second undelete doubles a message that was delivered by link

The independent test of XT5's fix found this at 1f8c85d0. It shows at 270774ff too.

A message was delivered by `link` and `unlink`, and its home was removed and undeleted, which also brought back its name in `tmp`. The user filed it, and a second `undelete` put it in the inbox again.

`filed_below` counts the name in `tmp` as the inbox having the message, so the message is not seen to have left. It is open, and no fix has been tried. Case ZF3 shows it.
