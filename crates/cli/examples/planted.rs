//! The `emberfs` command once more. `make planted` builds this with bugs that can be switched on,
//! and being an example it never lands on `target/release/emberfs`.

fn main() -> std::process::ExitCode {
    emberfs::main()
}
