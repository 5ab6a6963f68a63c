//! Creates a program's crate from a template, and builds one to WebAssembly.

mod schema;

use anyhow::{Context, Result, bail, ensure};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use wasm_encoder::{CustomSection, Section};

const TARGET: &str = "wasm32-unknown-unknown";

/// Where in a project its copy of the libraries is.
const COPY: &str = "kestrel";

const TEMPLATE: [(&str, &str); 5] = [
    ("Cargo.toml", include_str!("../template/Cargo.toml.in")),
    (".cargo/config.toml", include_str!("../template/config.toml")),
    (".gitignore", "/target\n"),
    ("src/lib.rs", include_str!("../template/lib.rs")),
    ("tests/vault.rs", include_str!("../template/vault.rs")),
];

/// Creates a crate with a small vault and its tests, in a folder that must not exist yet.
///
/// `kestrel` is a checkout of Kestrel or its git URL. Without it the crate gets a copy of `libraries`, which
/// are files of a checkout by their paths, so that it builds on any machine.
pub fn create(folder: &Path, kestrel: Option<&str>, libraries: &[(&str, &[u8])]) -> Result<()> {
    let name = folder.file_name().and_then(|name| name.to_str()).unwrap_or_default();
    ensure!(
        name.starts_with(|first: char| first.is_ascii_alphabetic())
            && name.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c)),
        "a program's name must start with a letter, and hold only letters, digits, - and _"
    );
    ensure!(!folder.exists(), "{} already exists", folder.display());
    let (library, test_library) = (source(kestrel, "program")?, source(kestrel, "program-test")?);
    // Half a crate would stand in the way of a second try, so it gets its name only once whole.
    let draft = folder.with_file_name(format!(".{name}.draft"));
    let write = |file: &str, bytes: &[u8]| {
        let path = draft.join(file);
        std::fs::create_dir_all(path.parent().unwrap_or(&draft))
            .and_then(|()| std::fs::write(&path, bytes))
            .with_context(|| format!("cannot write {}", path.display()))
    };
    for &(file, bytes) in libraries.iter().filter(|_| kestrel.is_none()) {
        match file {
            // The project starts from the versions that Kestrel was tested with.
            "Cargo.lock" => write(file, bytes)?,
            _ => write(&format!("{COPY}/{file}"), bytes)?,
        }
    }
    for (file, text) in TEMPLATE {
        let text = text
            .replace("PACKAGE_NAME", name)
            .replace("CRATE_NAME", &name.replace('-', "_"))
            .replace("TEST_LIBRARY_SOURCE", &test_library)
            .replace("LIBRARY_SOURCE", &library);
        write(file, text.as_bytes())?;
    }
    std::fs::rename(draft, folder).with_context(|| format!("cannot create {}", folder.display()))
}

/// Where a manifest finds one of Kestrel's crates. A JSON string is a TOML string too.
fn source(kestrel: Option<&str>, name: &str) -> Result<String> {
    if let Some(url) = kestrel.filter(|source| source.contains("://")) {
        return Ok(format!("git = {}", serde_json::to_string(url)?));
    }
    let Some(root) = kestrel else { return Ok(format!(r#"path = "{COPY}/crates/{name}""#)) };
    let path = Path::new(root).join("crates").join(name).canonicalize().with_context(|| {
        format!("Kestrel's source is not at {root}; give --kestrel a checkout or a git URL")
    })?;
    Ok(format!("path = {}", serde_json::to_string(&path)?))
}

/// Builds the program in a crate's folder, and gives the path of its WebAssembly.
pub fn build(folder: &Path) -> Result<PathBuf> {
    ensure!(folder.join("Cargo.toml").is_file(), "{} has no Cargo.toml", folder.display());
    // A panic's place would otherwise carry this machine's paths into the code, and change its hash.
    let home = std::env::home_dir().unwrap_or_default().join(".cargo");
    let home = std::env::var_os("CARGO_HOME").map_or(home, PathBuf::from);
    let built = compile(folder, &[&format!("--remap-path-prefix={}=.", home.display())], &[])?;
    let plain = std::fs::read(&built)?;
    if !kestrel_schema::is_left_out(&plain) {
        return Ok(built);
    }
    let beside = built.with_file_name("with-schema");
    let wasm = with_schema(plain, folder, &beside.join("build"))?;
    // Tests build side by side, and none may read half a file.
    let draft = tempfile::tempdir_in(&beside)?;
    let name = built.file_name().context("cargo names a file")?;
    std::fs::write(draft.path().join(name), wasm)?;
    std::fs::rename(draft.path().join(name), beside.join(name))?;
    Ok(beside.join(name))
}

/// Adds its schema to the WebAssembly of the crate in `folder`, if that has a `schema!`.
pub fn with_schema(mut wasm: Vec<u8>, folder: &Path, scratch: &Path) -> Result<Vec<u8>> {
    if !kestrel_schema::is_left_out(&wasm) {
        return Ok(wasm);
    }
    let scratch = format!("--target-dir={}", std::path::absolute(scratch)?.display());
    let quickly = ["--config=profile.release.opt-level=0", "--config=profile.release.lto=false"];
    let exporting = ["--quiet", &scratch, "--", "--cap-lints=allow"];
    let args = [&quickly[..], &exporting].concat();
    let built =
        compile(folder, &["--cfg=kestrel_schema", "-Clink-arg=-zstack-size=1048576"], &args)?;
    let schema = schema::exported_by(&std::fs::read(built)?).context("its `schema!` is wrong")?;
    CustomSection { name: kestrel_abi::SCHEMA.into(), data: schema.into() }.append_to(&mut wasm);
    Ok(wasm)
}

/// `flags` are for rustc, after those of the crate's own configuration.
fn compile(folder: &Path, flags: &[&str], args: &[&str]) -> Result<PathBuf> {
    let cargo = Command::new(std::env::var_os("CARGO").unwrap_or("cargo".into()))
        .args(["rustc", "--lib", "--crate-type", "cdylib", "--release", "--target", TARGET])
        .args(["--message-format", "json-render-diagnostics"])
        .arg(format!("--config=target.{TARGET}.rustflags={}", serde_json::to_string(flags)?))
        .args(args)
        .current_dir(folder)
        .stderr(Stdio::inherit())
        .output()
        .context("cannot run cargo")?;
    if !cargo.status.success() {
        bail!("the build failed; if the target is missing, run `rustup target add {TARGET}`");
    }
    let messages =
        serde_json::Deserializer::from_slice(&cargo.stdout).into_iter::<serde_json::Value>();
    let files = messages.flatten().filter_map(|message| message["filenames"].as_array().cloned());
    let paths = files.flatten().filter_map(|file| file.as_str().map(PathBuf::from));
    let wasm = paths.filter(|path| path.extension().is_some_and(|extension| extension == "wasm"));
    wasm.last().context("cargo built no WebAssembly")
}
