# A replica on a full volume exited at its start

**Found by** an independent test of the operator's tools, on a small ext4 volume.

**How it showed.** A replica that was waiting for room was restarted. The first one or two starts used up what could be freed, and each later one exited with `No space left on device`. The service file gives up after five, so adding space did not bring it back.

**Cause.** Only a running replica's writes wait for room. A start writes too, at the least the head of a new log segment.

**Fix.** A start that fails for lack of room, at any step, says so, waits 2 s and runs again in the same process.

| Option | Why not |
|---|---|
| Open the log on the disk that waits | A start makes room when a write fails, and several other steps write before the log is open |
| Wait for some free bytes before starting | A replica that could start with less, and then trim its log, would wait for ever |

**Test.** `a_start_on_a_full_volume_waits_for_room`, which CI runs by name, since it mounts a volume.
