# `token new` could print an owner token

**Found by** an independent test of keys and custody, on processes.

**How it showed.** After `token new --owner` was left in doubt, a plain `token new` exited 0 with that owner token.

**Cause.** Both commands kept their note under the same words.

**Fix.** The note's name has the token's kind and account.

**Tests.** The test of answers that cannot be shown, in `crates/kestrel/tests/commands/doubts.rs`.
