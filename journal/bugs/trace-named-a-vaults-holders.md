# A trace named the example vault's holders to its owner

**Found by.** An independent test of vaults, first by reading and then on processes.

**How it showed.** The owner pledged one share to itself, and traced a `transfer` of it to any account. The last read had the tag 247 if that account had ever held shares, and 242 if not.

**Cause.** `Fund::give` evens out its gas with a second read, and chose that read's tag by the secret. Traces came later, and show the owner every tag.

**Fix.** Both reads have the same tag. The secret chooses only the account in the key, which a trace hides.

**Test.** `a_trace_does_not_tell_the_vaults_owner_who_holds_shares`.
