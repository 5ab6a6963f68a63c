# A slow name server kept links from being made

## Found by

A trial of another system's public bug report.

## How it showed

With the first of two name servers down, each lookup took 5 s. Restarted gateways never reached a replica.

## Cause

The lookup was inside the handshake's 3 s. Each attempt threw the late answer away and began anew.

## Fix

A lookup runs on its own thread, one at a time for each name, and its answer is kept. An attempt waits 250 ms for a
fresh answer and then uses the last one. Each address of a name gets a head start of 250 ms, so a dead first one no
longer uses up the attempt. Nodes and the Rust client share this.

## Test

`an_answer_that_came_too_late_serves_later_attempts_whatever_the_server_does`. With real name servers, an order rested
5.3 s after the restart.

## Cost

While lookups are slow, a host that has moved is dialled at its old address until the answer comes.
