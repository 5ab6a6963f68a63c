# A refused approval blamed the key's roles

**How it showed.** Under safeguards, `grant-owner` for an account that has an owner is proposed, and refused only at `admin approve`. That pointed to the keys' roles, which were right, and not to `admin recover`.
The advice for `KeyTooNew` gave only a recovery's rule, although `grant-owner` counts from the last key that was added alone.

**Cause.** Advice is chosen by the operation that was sent, and an approval names only a number.

**Fix.** An approval's advice gives both causes, and that for `KeyTooNew` both rules.

**Test.** The last lines of `a_recovery_waits_for_a_veto_and_then_gives_the_money_back`.
