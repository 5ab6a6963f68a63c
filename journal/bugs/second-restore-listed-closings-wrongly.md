# A second restore listed closings wrongly

**Found by** a test of 0.7.0 from outside.

**How it showed.** A restore undid a closing, and the operator set the account to `active`. A second restore of the
same backup said that the account was frozen, and had the operator close it again. The opposite happened too: a closing
or a recovery that the first restore had stopped was missing from the second one's list.

**Cause.** The list went by the last step in any timeline. A closing that a restore undoes leaves no step, and one that
it stops leaves the same step as the operator's decision would.

**Fix.** A closing ends when its account may trade again, as in the engine. A step that stops what another timeline
began is a restore's own, and does not count. To tell the end of each listed closing as an event would have mended the
first case only, and would have made the second one the rule.

**Test.** `a_further_restore_lists_a_closing_until_the_operator_has_decided_against_it`.
