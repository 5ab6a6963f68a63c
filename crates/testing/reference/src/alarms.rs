//! Troubles and alarms, from the lists in their types' comments, and the alerts of `deploy/alerts.yml`.

use crate::markdown::{code, defined, definitions, section, table};
use crate::source::{Source, files, read};
use regex::Regex;
use std::collections::BTreeSet;

const TYPES: [&str; 2] = ["crates/serving/console/src/trouble.rs", "crates/types/src/node_wire.rs"];
/// The folders whose code raises troubles and alarms.
const RAISERS: [&str; 4] = [
    "crates/replication/replica/src",
    "crates/serving/console/src",
    "crates/serving/gateway-core/src",
    "crates/serving/net/src",
];
/// The files among those that raise them from pairs of a name and a detail.
const WITH_PAIRS: [&str; 4] = ["/trouble.rs", "/alarms.rs", "/backup/mod.rs", "/room/records.rs"];

const OPENING: &str = "`kestrel status` prints each trouble or alarm on a line that starts with `TROUBLE`. The console shows the same
list, and so does the metric `kestrel_trouble`. `docs/operators/runbook.md` has the longer procedures.";
const ALERTS: &str = "Prometheus loads these from [`deploy/alerts.yml`](../../deploy/alerts.yml). An alert fires once its condition
has held for the time under *After*.";

pub fn page() -> String {
    let source = Source::of(&TYPES);
    let (troubles, alarms) = (source.doc("Trouble"), source.doc("Alarm"));
    let listed = [&troubles, &alarms].into_iter().flat_map(|doc| definitions(doc).1);
    let listed = BTreeSet::from_iter(listed.map(|(name, _)| name.to_owned()));
    let raised = raised();
    let odd = Vec::from_iter(listed.symmetric_difference(&raised));
    assert!(odd.is_empty(), "{odd:?} must be both raised and listed above `Trouble` or `Alarm`");
    section("# Troubles, alarms and alerts", OPENING)
        + &defined("## Troubles", "Trouble", &troubles)
        + &defined("## Alarms", "Alarm", &alarms)
        + &section("## Alerts", ALERTS)
        + &alerts()
}

/// Names are text, so the compiler cannot list them. This finds them by the ways in which the code raises one.
fn raised() -> BTreeSet<String> {
    let name = r#"\s*(?:"([a-z_]+)"|([A-Z_]+))[,.]"#;
    let calls = r"\.alarm\(|Trouble::new\(|note\([\w.]+,|Alarm \{\s*name:";
    let calls = Regex::new(&format!("(?:{calls}){name}")).unwrap();
    let pairs = Regex::new(&format!(r"[ \[]\({name}")).unwrap();
    let paths = RAISERS.iter().flat_map(|folder| files(folder, "rs", usize::MAX));
    let mut names = BTreeSet::new();
    for path in paths.filter(|path| !path.contains("tests")) {
        let text = read(&path);
        let text = text.split("#[cfg(test)]\nmod tests {").next().unwrap_or_default();
        let has_pairs = WITH_PAIRS.iter().any(|end| path.ends_with(end));
        let pairs = pairs.captures_iter(text).filter(|_| has_pairs);
        for found in calls.captures_iter(text).chain(pairs) {
            names.insert(match found.get(1) {
                Some(literal) => literal.as_str().into(),
                None => value_of(&found[2], &format!("{text}{}", read(TYPES[1]))),
            });
        }
    }
    names
}

fn value_of(constant: &str, text: &str) -> String {
    let (_, rest) = text.split_once(&format!("const {constant}: &str = \"")).expect(constant);
    rest.split('"').next().unwrap_or_default().into()
}

/// An alert's meaning is the comment above it, which a YAML parser would drop.
fn alerts() -> String {
    let text = read("deploy/alerts.yml");
    let rule = r"((?: +#.*\n)+) +- alert: (\w+)\n(?: {8}.*\n)*?(?: +for: (\w+)\n)? +labels: \{ severity: (\w+)";
    let rows = Vec::from_iter(Regex::new(rule).unwrap().captures_iter(&text).map(|found| {
        let after = found.get(3).map_or("", |it| it.as_str());
        [code(&found[2]), found[4].into(), after.into(), found[1].replace("# ", "")]
    }));
    assert_eq!(
        rows.len(),
        text.matches("- alert:").count(),
        "an alert lacks a comment or severity"
    );
    table(["Alert", "Severity", "After", "Meaning"], rows)
}
