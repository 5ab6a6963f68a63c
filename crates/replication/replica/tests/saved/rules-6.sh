# shellcheck shell=bash
# Leaves lasting state that rules 6 added in a running `kestrel up`. It follows rules-5.sh, whose
# grant and upgrade now name their keys, and whose changes of settings use up an allowance.

# A token of each kind.
as 2 token new --trade && as 2 token new --owner && as 5 token new

# An account that owes the rest of a reversed deposit, and has a sub-account.
as 4 sub-account open spare
kestrel admin deposit 4 3000000 --reference bounced
as 4 transfer 3000000 --to 6 --reference gone
kestrel admin reverse bounced
