//! What a gateway's or a tool's link may ask of this replica.
//!
//! A gateway forwards requests, and gives no orders of its own. A tool does the opposite.

use anyhow::{Context, Result, bail, ensure};
use ed25519_dalek::{Signature, VerifyingKey};
use kestrel_net::{ClusterConfig, Linker, NodeName, OperatorKey};
use kestrel_types::node_wire::{Control, ControlReply, FromReplica, ToReplica};
use kestrel_types::{Challenge, PublicKey, SignedControl, codec};
use std::collections::VecDeque;
use std::time::{Duration, Instant};

const CHALLENGE_LIFE: Duration = Duration::from_secs(10);
/// The most that one link may leave unanswered. The oldest makes way.
const CHALLENGES_MAX: usize = 256;

/// The operators' keys that lack the `cluster` role, as far as this replica has executed the log.
pub(crate) type RefusedKeys = parking_lot::Mutex<Vec<PublicKey>>;

/// What becomes of a message.
#[derive(Debug, PartialEq)]
pub(crate) enum Verdict {
    /// The stages get this.
    Pass(ToReplica),
    /// The sender gets this.
    Answer(FromReplica),
}

/// One link's.
pub(crate) struct Rights<'a> {
    pub caller: NodeName,
    linker: &'a Linker,
    refused: &'a RefusedKeys,
    challenges: VecDeque<(Challenge, Instant)>,
}

impl<'a> Rights<'a> {
    pub fn new(caller: NodeName, linker: &'a Linker, refused: &'a RefusedKeys) -> Self {
        Self { caller, linker, refused, challenges: VecDeque::new() }
    }

    /// An error ends the link.
    pub fn judge(&mut self, message: ToReplica, now: Instant) -> Result<Verdict> {
        match message {
            ToReplica::Forward { .. } | ToReplica::Distances(_)
                if !matches!(self.caller, NodeName::Gateway(_)) =>
            {
                bail!("{} may not forward requests", self.caller)
            }
            ToReplica::Control { id, control: Control::Challenge } => {
                let result = Ok(ControlReply::Challenge(self.challenge(now)));
                Ok(Verdict::Answer(FromReplica::Controlled { id, result }))
            }
            ToReplica::Control { id, control } => Ok(match self.authorise(control, now) {
                Ok(control) => Verdict::Pass(ToReplica::Control { id, control }),
                Err(why) => {
                    tracing::warn!(caller = %self.caller, %why, "refused a control");
                    Verdict::Answer(FromReplica::Controlled { id, result: Err(why.to_string()) })
                }
            }),
            message => Ok(Verdict::Pass(message)),
        }
    }

    fn challenge(&mut self, now: Instant) -> Challenge {
        let NodeName::Replica(node) = self.linker.name() else { panic!("only replicas listen") };
        if self.challenges.len() == CHALLENGES_MAX {
            self.challenges.pop_front();
        }
        let challenge = Challenge { node, nonce: rand::random() };
        self.challenges.push_back((challenge, now));
        challenge
    }

    fn authorise(&mut self, control: Control, now: Instant) -> Result<Control> {
        let Control::Signed(signed) = control else {
            ensure!(
                control.is_public() || self.caller == NodeName::Tool,
                "that needs the operator's signature, which a client of this release adds"
            );
            return Ok(control);
        };
        let at = self.challenges.iter().position(|(it, _)| *it == signed.challenge);
        let given = at.and_then(|at| self.challenges.remove(at));
        let is_fresh = given.is_some_and(|(_, given)| now < given + CHALLENGE_LIFE);
        ensure!(is_fresh, "the signature is for a challenge that is spent or late; try again");
        let is_refused = self.refused.lock().contains(&PublicKey::Ed25519(signed.key));
        ensure!(!is_refused, "that needs an operator's key with the cluster role");
        let config = self.linker.credentials().config().clone();
        let control = verify(&signed, &config)?;
        tracing::info!(?control, key = hex::encode(signed.key), "the operator gave a control");
        Ok(control)
    }
}

/// The keys come from the cluster file, not from the venue's account: gateways vouch for who sends
/// a request, so one that was taken over could add a key there.
fn verify(signed: &SignedControl, config: &ClusterConfig) -> Result<Control> {
    let SignedControl { challenge, control, key, signature: [r, s] } = signed;
    ensure!(
        config.operators().contains(&OperatorKey(*key)),
        "the cluster file of replica {} does not have the key {} among its `operators`; \
         add it there, on every replica",
        challenge.node,
        hex::encode(key)
    );
    let (text, signature) =
        (challenge.text(&config.id, control), Signature::from_components(*r, *s));
    VerifyingKey::from_bytes(key)
        .and_then(|key| key.verify_strict(&text, &signature))
        .context("the operator's signature is wrong")?;
    codec::decode(control).context("this replica's release does not know that control")
}

#[cfg(test)]
mod tests {
    use super::*;
    use kestrel_client::sign_control;
    use kestrel_net::{Address, KeyFile, ReplicaConfig, found_cluster};
    use kestrel_types::NodeId;

    const REMOVE: Control = Control::Remove(NodeId(2));

    fn passes(rights: &mut Rights, control: Control, now: Instant) -> bool {
        let verdict = rights.judge(ToReplica::Control { id: 7, control }, now).unwrap();
        verdict == Verdict::Pass(ToReplica::Control { id: 7, control: REMOVE })
    }

    #[test]
    fn a_signed_control_passes_once_unchanged_in_time_and_only_where_it_was_asked_for() {
        let (dir, now) = (tempfile::tempdir().unwrap(), Instant::now());
        let replica =
            ReplicaConfig { id: NodeId(1), address: Address::loopback(1), voter: true, site: None };
        let config = found_cluster(dir.path(), vec![replica], vec![]).unwrap();
        let linker = Linker::new(&config, NodeName::Replica(NodeId(1))).unwrap();
        let [operator, oracle] = [config.operator_key(), config.oracle_key()]
            .map(|path| KeyFile::load(&path).unwrap().signing_key());
        let refused = RefusedKeys::default();
        let rights = &mut Rights::new(NodeName::Gateway(1), &linker, &refused);
        let sign = |rights: &mut Rights, key, id, control| {
            sign_control(key, id, rights.challenge(now), &control)
        };

        let good = sign(rights, &operator, &config.id, REMOVE);
        let elsewhere = &mut Rights::new(NodeName::Gateway(2), &linker, &refused);
        assert!(!passes(elsewhere, good.clone(), now), "on another link");
        assert!(passes(rights, good.clone(), now));
        assert!(!passes(rights, good, now), "a second time");
        assert!(!passes(rights, REMOVE, now), "unsigned");

        let late = sign(rights, &operator, &config.id, REMOVE);
        assert!(!passes(rights, late, now + CHALLENGE_LIFE), "late");
        let by_oracle = sign(rights, &oracle, &config.id, REMOVE);
        assert!(!passes(rights, by_oracle, now), "by another key");
        let foreign = sign(rights, &operator, &[0; 16], REMOVE);
        assert!(!passes(rights, foreign, now), "for another cluster");
        let Control::Signed(mut altered) = sign(rights, &operator, &config.id, Control::Status)
        else {
            panic!()
        };
        altered.control = codec::encode(&REMOVE);
        assert!(!passes(rights, Control::Signed(altered), now), "altered");

        refused.lock().push(PublicKey::Ed25519(operator.verifying_key().to_bytes()));
        let without_role = sign(rights, &operator, &config.id, REMOVE);
        assert!(!passes(rights, without_role, now), "by a listed key that has lost its role");
    }
}
