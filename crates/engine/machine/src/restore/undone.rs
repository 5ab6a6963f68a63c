//! Describes what abandoned blocks gave, and a restored state lacks. See `docs/operators/backups.md`.

use crate::Roster;
use kestrel_types::*;
use std::collections::{BTreeMap, BTreeSet};

/// None for a right that a restore carries over whichever way it went.
fn describe_gain(right: Right) -> Option<String> {
    Some(match right {
        Right::View { account, viewer } => format!("account {account} got the viewer {viewer}"),
        Right::Open(it) | Right::Unhalted(it) => format!("market {it} got a milder status"),
        Right::Unrestricted(it, _) => format!("account {it} got a milder status"),
        Right::Run(it) => format!("program {it} was resumed by the operator"),
        Right::Unpaused(it) => format!("program {it} was resumed by its owner"),
        Right::OwnLimits(it) => format!("account {it} got limits above the venue's"),
        Right::Permitted(it, permission) => format!("account {it} allowed {permission:?}"),
        Right::Holds(key, role) => {
            format!("the operator's key {} got the role {role:?}", key_start(key)).to_lowercase()
        }
        Right::OneStepWithdrawals => "withdrawing was set to one step".into(),
        Right::Own { .. } | Right::UpgradeSooner { .. } | Right::Outlast { .. } => return None,
    })
}

/// Enough of a key to tell it from an account's others.
pub fn key_start(key: PublicKey) -> String {
    let (PublicKey::Ed25519([a, b, c, d, ..]) | PublicKey::Address([a, b, c, d, ..])) = key;
    format!("{:08x}...", u32::from_be_bytes([a, b, c, d]))
}

impl Roster {
    pub(crate) fn undone(&self, findings: &Findings) -> BTreeSet<String> {
        let rights = findings.amends.rights.iter();
        let given = rights.filter(|it| it.2 && self.holds(it.0) == Some(false));
        let mut all = BTreeSet::from_iter(given.filter_map(|it| describe_gain(it.0)));
        let mut last_code = BTreeMap::new();
        for (_, gain) in &findings.gains {
            match *gain {
                Gain::Closing(..) | Gain::Recovery(..) => {}
                Gain::Code(program, code) => _ = last_code.insert(program, code),
                Gain::Key(account, key) => {
                    if self.accounts.has(account) && !self.keys.contains_key(&(account, key)) {
                        all.insert(format!("account {account} got key {key}"));
                    }
                }
            }
        }
        last_code.retain(|program, code| self.code.get(program).is_some_and(|own| own != code));
        all.extend(
            last_code.iter().map(|(it, code)| format!("program {it} was upgraded to {code}")),
        );
        all
    }
}
