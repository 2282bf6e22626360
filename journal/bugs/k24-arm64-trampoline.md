# K24. The library's ARM64 trampoline had never run

Found in development, and listed among the known issues of 0.2.

## How it showed

It did not show. The instructions had only been read, and a mistake in them would corrupt the arguments of calls.

## Cause

The project has been built only on x86-64.

## Fix

None was needed. The instructions assemble into a shared library, and keep all eight integer and all eight vector arguments, those on the stack, and the register for a
returned structure. A variadic function and `vfork` work through them.

## Test

`scripts/check-arm64-trampoline` takes the instructions from the source, and runs them under qemu-user with a `prepare` that is written in C. It fails if one of the
restoring instructions is removed. It needs Debian's cross compiler, so `make test` does not run it. The Rust around the trampoline has still never been compiled for ARM64.

## Cost

None.

## Attack

A second review ran the script. Neither `make test` nor CI calls it, so they need no emulator.
