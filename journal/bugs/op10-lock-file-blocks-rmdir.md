# OP10. The lock file of a process that had exited was still listed, and blocked `rmdir`

The independent test of the operator's tools found this at 1156deb3. Ten seconds after its maker's exit, another node listed the name, and `rmdir` gave `ENOTEMPTY`. Once, `volume remove` refused for the same reason.

Its cause, fix and cost are those of [SH5](sh5-dead-makers-lock-file.md): only a lookup removed such a file. The case OP10 shows it.
