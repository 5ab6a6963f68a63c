//! The command line that settles a doubt.

use kestrel_net::DEFAULT_CLUSTER_FILE;
use std::path::{Path, PathBuf};

/// This process's command line, for a shell, with a flag and its value if it lacks them.
///
/// It names the cluster file and the key by their full paths, since another shell may have other
/// variables or be in another folder, and would then act for another account.
pub fn command_line(key_file: Option<&Path>, extra: Option<(&str, String)>) -> String {
    let mut words = Vec::from_iter(std::env::args_os().map(|it| it.to_string_lossy().into_owned()));
    let end = words.split_off(words.iter().position(|it| it == "--").unwrap_or(words.len()));
    let (cluster, key) = (Path::new(DEFAULT_CLUSTER_FILE), key_file);
    let files = [("--cluster", "KESTREL_CLUSTER", Some(cluster)), ("--key", "KESTREL_KEY", key)];
    for (flag, variable, default) in files {
        let given = take(&mut words, flag).map(Into::into).or_else(|| std::env::var_os(variable));
        if let Some(path) = given.map(PathBuf::from).or(default.map(Into::into)) {
            let path = std::path::absolute(&path).unwrap_or(path);
            words.extend([flag.into(), path.to_string_lossy().into_owned()]);
        }
    }
    if let Some((flag, value)) = extra {
        take(&mut words, flag);
        match value.starts_with('-') {
            true => words.push(format!("{flag}={value}")),
            false => words.extend([flag.into(), value]),
        }
    }
    let words = words.iter().chain(&end).map(String::as_str);
    shlex::try_join(words).expect("no argument holds a zero byte")
}

/// Removes a flag, and gives its last value.
fn take(words: &mut Vec<String>, flag: &str) -> Option<String> {
    let (joined, mut value) = (format!("{flag}="), None);
    while let Some(at) = words.iter().position(|it| it == flag || it.starts_with(&joined)) {
        value = match words.remove(at).strip_prefix(&joined) {
            Some(value) => Some(value.into()),
            None => (at < words.len()).then(|| words.remove(at)),
        };
    }
    value
}
