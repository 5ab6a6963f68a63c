# `cargo package` failed

**Found by** a trial of the ways to install.

**How it showed.** `cargo package --workspace` stopped at the first crate that depends on another.

**Cause.** The crates named each other by path alone, two depend on each other for their tests, and the command's build read the authors' libraries from outside its own folder.

**Fix.** The workspace gives each crate a version, but for the one dependency that closes the cycle. `crates/kestrel/libraries` links to the libraries' source, so the package holds a copy.

**Test.** `.ci/run` packages the workspace.
