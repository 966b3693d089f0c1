//! The `kahn` command, with the kinds that come with it.

fn main() -> std::process::ExitCode {
    kahn::main(kahn::registry())
}
