# PC3. Two `backup init` at once both succeeded

Found by an independent check. The later write replaced the salt, so a backup that had been taken meanwhile could not be read, or a key was reported that opens nothing.

`init` looked for `config`, and then stored it by a plain write. The write is now conditional. Some stores ignore that, so in S3 a command first stores a claim under a random name, and goes on only if a listing shows no other.
A claim never expires, because a time limit would let a delayed write in. The cost is that a killed `init` can leave one, which the next names.

The cases are PC3a and PC3b.
