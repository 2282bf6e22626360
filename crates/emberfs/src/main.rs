//! The `emberfs` command.

fn main() -> std::process::ExitCode {
    emberfs::main()
}
