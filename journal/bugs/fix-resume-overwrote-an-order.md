# A FIX resume forgot an old order's terms

**Found by** a test of 0.7.0 from outside.

**How it showed.** An order older than the archive traded while its client was away. After the resume it could not be replaced, and an old stop filled with `CumQty` 0.

**Cause.** The replay asked the archive how the order had stood, and put an empty answer in the place of what the state had said.

**Fix.** What the archive lacks comes from the state, and from the order's later events.

**Test.** `what_the_archive_lacks_comes_from_the_state_and_from_later_events`.
