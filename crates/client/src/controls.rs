//! Signs an operator's controls, since replicas do not take a gateway's word for them.

use ed25519_dalek::{Signer, SigningKey};
use kestrel_types::{Challenge, SignedControl, codec, node_wire::Control};

/// `control`, in answer to a replica's challenge, for the cluster with this id.
pub fn sign_control(
    key: &SigningKey,
    cluster: &[u8; 16],
    challenge: Challenge,
    control: &Control,
) -> Control {
    let control = codec::encode(control);
    let signature = key.sign(&challenge.text(cluster, &control));
    let (key, signature) =
        (key.verifying_key().to_bytes(), [*signature.r_bytes(), *signature.s_bytes()]);
    Control::Signed(SignedControl { challenge, control, key, signature }.into())
}
