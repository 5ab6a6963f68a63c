# A full or closed output hid what a command had done

**Found by** running every command with its standard output or error on a full disk, and on a pipe without a reader.

**How it showed.**

| Command | Result |
|---|---|
| `cluster remove` and the other controls, `init`, `certs`, `key new` | Only "No space left on device", although it had run. The new key's public half was lost |
| `backup`, `restore`, `verify`, `check`, `bench`, `program new`, `demo` | Aborted, before or after their work. Exit code 134 for a whole backup |
| `up` | Aborted with its venue, at the start or when it reported a node's death |
| `program dry-run` of a call that reverts, into a closed pipe | Exit 0 |
| `verify` of a sound folder, into a closed pipe | "cannot verify" |
| `oracle --dry-run`, onto a full disk | Exit 0 |

**Cause.** `println!` and `eprintln!` panic when a write fails. Elsewhere the write's error took the place of the command's own outcome.

**Fix.** Three ways to print, in `kestrel_net`. A remark that cannot be written is dropped. The answer of a command that has had its effect
goes into the error, after "it has run". A command with a verdict gives that before any error of its output.

**Tests.** `crates/kestrel/tests/commands/outputs.rs`.

**Cost.** None.
