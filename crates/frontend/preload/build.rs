//! Keeps `dlclose` from unloading the library, whose handlers for `exit` cannot be removed.

fn main() {
    println!("cargo::rustc-cdylib-link-arg=-Wl,-z,nodelete");
}
