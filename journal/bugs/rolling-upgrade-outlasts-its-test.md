# The rolling upgrade outlasted its test, and other tests failed now and then

## Found by

The project's CI.

## How it showed

`fault 3: it outlasted the load`: 21 restarts did not fit in 45 s. In later runs, a replica could not listen on its
port, and a relay of the commands' tests lost its connection.

## Cause

The rolling upgrade had come to share its cores with three other suites. It needs about 35 s on a free machine, mostly
in fixed waits. A new build's first start also took the fingerprints of four versions of the rules in turn, 0.5 s in
CI's builds, and `cluster wait` paused 300 ms after its last miss.

Three tests stopped a venue and resumed it without keeping its ports, which another test's cluster then took. The relay
took one connection only, though a command whose logon is slow connects again.

## Fix

The upgrade runs alone, with the same load and limits. Fingerprints are taken side by side, and `cluster wait` counts
its pause from its start. Those tests hold a port of their run, and the relay takes connections until one brings a
request. CI also lets the builds reach the disk before it starts clusters: with gigabytes still to be written, syncs
stalled for seconds in every venue at once.

## Test

`scripts/upgrade/run load`.

## Cost

CI takes a minute longer.
