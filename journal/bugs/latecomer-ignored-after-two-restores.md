# After two restores, a latecomer's records revoke no key

Open: `tests/known/latecomer_ignored_after_two_restores.py` shows it.

## Found by

An independent test of the operator's tools.

## How it showed

Three voters without records were restored twice. The other two then came with records of a revocation, and the key still withdrew.

## Cause

What a history has made amends for is one mark, a history and a block. The second restore had read a row of the first, so all of the original history passed for known.

## Fix

None has been tried. A revocation by public key is safe to apply at any time, so an addendum could count as news whenever it bars a key that the state has not. That changes rules 4.
