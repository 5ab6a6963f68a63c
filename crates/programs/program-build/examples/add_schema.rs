//! Adds their schemas to programs that plain `cargo build` has built.
//!
//! usage: add_schema SCRATCH_FOLDER CRATE_FOLDER WASM_FILE

use anyhow::{Result, bail};
use std::path::PathBuf;

fn main() -> Result<()> {
    let paths = Vec::from_iter(std::env::args_os().skip(1).map(PathBuf::from));
    let [scratch, folder, file] = &paths[..] else { bail!("give two folders and a file") };
    let wasm = kestrel_program_build::with_schema(std::fs::read(file)?, folder, scratch)?;
    Ok(std::fs::write(file, wasm)?)
}
