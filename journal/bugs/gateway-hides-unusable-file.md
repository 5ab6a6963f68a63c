# A gateway that could not use its certificate raised no alarm

## Found by

An independent test of the operator's tools.

## How it showed

A renewed certificate was cut short on a gateway's host. The status showed no trouble, so the operator retired the old ones, which cut that gateway off.

## Cause

Only replicas raise alarms, and a gateway's trouble went to its own log.

## Fix

Such a gateway dials again and shows the digest of its cluster file inverted, and replicas name it in `unusable_file`. Earlier releases then raise `files_differ`. A field in the gateway's own status
would show only to those who ask that gateway.

## Test

`a_broken_file_or_certificate_raises_an_alarm_and_changes_nothing`.

## Cost

The gateway's links are made again when the trouble begins and ends, as for any new file.
