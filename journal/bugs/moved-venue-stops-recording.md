# A venue that is moved to new addresses with `--trust-disk` stops recording

Open: `tests/known/moved_venue_stops_recording.py` shows it.

## Found by

An independent test of the fixes to restores and to `--trust-disk`.

## How it showed

The venue served, but all five replicas had `records_away` for their own folders. `records custody` failed with "no replica is level with the log". Nothing was lost.

## Cause

[The guard against a drill](drill-took-the-live-bucket.md) takes any new history on new addresses for one.

## Fix

None has been tried. Deleting `_hosts`, as the alarm and the runbook say, mends it at once.
