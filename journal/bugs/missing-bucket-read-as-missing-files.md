# A missing bucket read as missing files

**Found by** reading `object_store` against our use of it.

**How it showed.** Against a mock that answers `NoSuchBucket`, reads said that files were gone, and removals succeeded. The scrubber would then forget those files.

**Cause.** The library turns every 404 into `NotFound`, which we took as proof that the store is there.

**Fix.** That answer counts only if a listing of one key then succeeds. Reading the error's code would not do, since the answer to `HEAD` has no body.

**Test.** `a_bucket_that_is_missing_is_away_and_has_lost_no_file`.

**Cost.** A second request for each file that is not there. The usual one is the look for a fence, which each replica makes once a second.
