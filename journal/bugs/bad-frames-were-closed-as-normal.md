# A bad frame closed its socket as if nothing were wrong

## Found by

A trial of the loops.

## How it showed

An unmasked frame, bad UTF-8 and a message that was too large all got the code 1000, without a text.

## Cause

The codec had only two endings, and dropped the library's error.

## Fix

The error chooses the code, 1002, 1007 or 1009, and gives the reason.

## Test

`test_a_bad_frame_closes_only_its_own_socket`.
