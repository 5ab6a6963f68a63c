# Leaving out a restored log's disputed entries can lose what was acknowledged

Open. No fix has been tried, and these have no script here yet. They came with the fix for [a restored tail that took another's account](restored-tail-took-anothers-account.md).
That fix stays for now, since without it any opening in such a tail can give one customer another's money.

**Found by.** An independent test of that fix. The first three showed three times of three, and the last once in three.

**How they show, and their causes.**

1. Accounts have two owners, a custodian first. The leader alone logs X's opening, and its successor gives that number to Y. All stop before the records have it. The old leader is
   restored with `--abandoned`, and Y's deposit is sent again. X withdraws it. `roster.rs` disputes an account only by its first key.
2. The leader logs an opening and a key, and then another pair that reaches no majority. It acknowledges the first pair and dies, and its successor reuses the later numbers. A restore
   of the old leader with `--abandoned` loses the first account, its money and the key. In `amending.rs`, `Draw::first` overrides the exact draws that the records give.
3. The leader alone logs a new operator's key. It is added again under the successor, and the old key is revoked. The old leader is restored with the earlier cluster file, and
   neither key works. `amending.rs` counts the operators of entries that are then left out, and so does not refuse.
4. A request has a withdrawal and an `AddKey` that is rejected as a duplicate. A follower is killed at once, another key is added, and that follower is restored. The withdrawal is gone.
   `contest.rs` drops the whole request for an operation that drew nothing.

**Leads.** The first for markets of one name and different terms. An uncommitted revocation in an `--abandoned` folder. The last under `--trust-disk`, which seems to print no remark.
