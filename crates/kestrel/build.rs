//! Lists the source of the authors' libraries, which `kestrel program new` copies into a project.
//!
//! The folder `libraries` links to the library, the test kit and all that they depend on, so that
//! `cargo package` takes them along. It would leave out a folder with a manifest, so the names of
//! those links end in `.link`.

use std::path::{Path, PathBuf};
use std::{env, fs, io};

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed=libraries");
    let mut list = String::new();
    add(Path::new("libraries"), &mut list)?;
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets it"));
    fs::write(out.join("libraries.rs"), format!("&[{list}]"))
}

fn add(path: &Path, list: &mut String) -> io::Result<()> {
    if path.is_file() {
        let path = path.display().to_string();
        let name = path.trim_start_matches("libraries/").trim_end_matches(".link");
        let file = format!(r#"concat!(env!("CARGO_MANIFEST_DIR"), "/", {path:?})"#);
        *list += &format!("({name:?}, include_bytes!({file})),\n");
        return Ok(());
    }
    let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().display().to_string());
    let mut names = fs::read_dir(path)?.map(name).collect::<io::Result<Vec<_>>>()?;
    names.retain(|name| !name.starts_with('.'));
    names.sort();
    names.iter().try_for_each(|name| add(&path.join(name), list))
}
