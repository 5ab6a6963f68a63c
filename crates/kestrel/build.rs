//! Lists the source of the authors' libraries, which `kestrel program new` copies into a project.

use std::path::{Path, PathBuf};
use std::{env, fs, io};

/// The library and the test kit, and all that they depend on.
const CRATES: [&str; 12] = [
    "program",
    "program-test",
    "types",
    "programs/abi",
    "programs/program-build",
    "programs/schema",
    "engine/book",
    "engine/exchange",
    "engine/machine",
    "engine/slow-lane",
    "engine/vm",
    "engine/workers",
];
/// What Cargo reads to build a crate's library.
const PARTS: [&str; 5] = ["Cargo.toml", "src", "benches", "template", "workloads"];

fn main() -> io::Result<()> {
    let folder = |name| PathBuf::from(env::var_os(name).expect("cargo sets it"));
    let root = Path::new("../..");
    let parts = CRATES.iter().flat_map(|name| PARTS.map(|part| format!("crates/{name}/{part}")));
    let mut list = String::new();
    for part in parts.chain(["Cargo.toml", "Cargo.lock", "LICENSE"].map(String::from)) {
        if root.join(&part).exists() {
            println!("cargo::rerun-if-changed={}", root.join(&part).display());
            add(root, &part, &mut list)?;
        }
    }
    fs::write(folder("OUT_DIR").join("libraries.rs"), format!("&[{list}]"))
}

fn add(root: &Path, path: &str, list: &mut String) -> io::Result<()> {
    if root.join(path).is_file() {
        let file = format!(r#"concat!(env!("CARGO_MANIFEST_DIR"), "/../../", {path:?})"#);
        *list += &format!("({path:?}, include_bytes!({file})),\n");
        return Ok(());
    }
    let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().display().to_string());
    let mut names = fs::read_dir(root.join(path))?.map(name).collect::<io::Result<Vec<_>>>()?;
    names.retain(|name| !name.starts_with('.'));
    names.sort();
    names.iter().try_for_each(|name| add(root, &format!("{path}/{name}"), list))
}
