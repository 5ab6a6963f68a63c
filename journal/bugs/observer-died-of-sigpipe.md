# An observer of an abandoned history sometimes died instead of starting afresh

## Found by

An independent test of the recovery from lost disks.

## How it showed

In under one start of a hundred, it ended with SIGPIPE and logged nothing.

## Cause

It runs its line again with `exec`, for which the standard library first stops ignoring that signal. Its other threads were still writing to links that its peers had closed.

## Fix

It ends the threads that own its sockets first.

## Test

None in the suite, since it takes hundreds of starts to show. The script that found it then passed 143 starts, which is too few to prove the cause.

## Cost

A replica that fails may take a second longer to exit.
