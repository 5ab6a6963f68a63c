//! What kind of action each is, as far as that must be known before its signature is checked.
//!
//! Its precedence is that of [its operations](kestrel_types::Op::precedence), which debug builds check.

use super::action::Action;
use super::owning::ManageWire;
use crate::signing::Signed;
use kestrel_types::Precedence;

/// A longer action is not read for its class, and is no stop.
const BYTES_MAX: usize = 2 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Class {
    pub precedence: Precedence,
    /// Whether it can do nothing but take orders away. So a revoked token may bring it, and no floor keeps it out.
    pub only_takes_away: bool,
    /// Whether a socket's logon stands for its signature. Nothing that moves money or grants a right may have this.
    pub is_trading: bool,
}

impl Signed {
    pub fn class(&self) -> Class {
        use Precedence::*;
        let text = self.action.get();
        let is_short = text.len() <= BYTES_MAX;
        let action = || is_short.then(|| Action::of(self).ok()).flatten();
        let (precedence, only_takes_away, is_trading) = match self.kind().unwrap_or_default() {
            "order" | "modify" | "batchModify" => (Usual, false, true),
            "cancel" | "cancelByCloid" | "kestrelCancelAll" => (Urgent, true, true),
            // The first test spares nearly all ladders that have levels the second.
            "kestrelQuote" if !text.contains("[[") && action().is_some_and(pulls_quotes) => {
                (Urgent, true, true)
            }
            "kestrelQuote" => (Usual, false, true),
            "noop" => (Urgent, true, false),
            "scheduleCancel" | "kestrelCancelOnDisconnect" | "kestrelRevoke" => {
                (Urgent, false, false)
            }
            "kestrelManage" if action().is_some_and(pulls_a_programs_orders) => {
                (Urgent, false, false)
            }
            "kestrelKillSwitch" if action().is_some_and(kills) => (Stop, true, false),
            "kestrelRevokeToken" | "kestrelVetoRecovery" | "approveAgent" if is_short => {
                (Stop, false, false)
            }
            _ => (Usual, false, false),
        };
        Class { precedence, only_takes_away, is_trading }
    }

    pub fn takes_lease(&self) -> bool {
        self.kind().is_ok_and(|it| it == "kestrelCancelOnDisconnect")
    }
}

fn pulls_quotes(action: Action) -> bool {
    matches!(action, Action::KestrelQuote(it) if it.quotes.iter().all(|ladder| ladder.is_empty()))
}

fn pulls_a_programs_orders(action: Action) -> bool {
    use ManageWire::*;
    matches!(
        action,
        Action::KestrelManage { action: Cancel(_) | CancelAll(_) | ScheduleCancel(_) | Pause, .. }
    )
}

fn kills(action: Action) -> bool {
    matches!(action, Action::KestrelKillSwitch(it) if it.on)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_an_action_says_decides_its_lane_and_not_only_its_type() {
        use Precedence::*;
        let ladder =
            |bids| format!(r#""kestrelQuote","quotes":[{{"asset":0,"bids":[{bids}],"asks":[]}}]"#);
        for (action, precedence) in [
            (r#""kestrelKillSwitch","on":true"#, Stop),
            (r#""kestrelKillSwitch","on":false"#, Usual),
            (r#""kestrelRevokeToken","id":1"#, Stop),
            (r#""kestrelManage","program":1,"action":"pause""#, Urgent),
            (r#""kestrelManage","program":1,"action":"resume""#, Usual),
            (&ladder(""), Urgent),
            (&ladder(r#" ["1","1"]"#), Usual),
        ] {
            let signature = r#"{"r":"0x1","s":"0x1","v":27}"#;
            let body =
                format!(r#"{{"action":{{"type":{action}}},"nonce":1,"signature":{signature}}}"#);
            assert_eq!(
                Signed::of(body.as_bytes()).unwrap().class().precedence,
                precedence,
                "{action}"
            );
        }
    }
}
