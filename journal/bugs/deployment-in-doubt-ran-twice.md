# A deployment in doubt ran twice if its code had changed

**Found by** a review of the commands in doubt, and then shown with the binaries of 0.3.0 and this release.

**How it showed.** `program deploy --example vault` of 0.3.0 was killed after it had sent its call. The same line under 0.4.0
deployed a second vault, and exited 0. A crate that builds to other bytes the second time did the same.

**Cause.** A note is found by a hash of the whole operation, and so of the code. The line only names where the code comes from.

**Fix.** A deployment also looks for notes of its account's deployments of other code. If there is one, it sends nothing, and gives
that note's id. With `--settle ID` it shows the earlier answer, or deploys the present code if the earlier call never ran.
Notes keep their names, so every release still finds its own.

Leaving the code out of the hash lost: two programs without input would pass for each other, and 0.3.0's notes would still not be found.

**Test.** `a_deployment_in_doubt_happens_once_although_its_line_brings_other_code_the_second_time`.

**Cost.** A deployment in doubt has to be settled, or its note removed, before that account deploys other code from the same place.
