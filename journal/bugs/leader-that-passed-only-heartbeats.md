# A leader whose large packets were lost stopped the venue

## Found by

A test of 0.7.0 from outside.

## How it showed

The leader's path to its peers lost every packet over 1,450 bytes. No order was acknowledged for as long as that lasted, no alarm was raised, and a hand-over failed. 0.6.0 had elected another leader in 0.3 s.

## Cause

0.7.0 gave heartbeats a link of their own, so they kept the followers loyal while no append arrived. The leader stepped down only if some follower had stored more and another was silent.

## Fix

The leader notes when each follower last got more of the log, lacked none, or waited for its own disk. If nothing commits and no majority has been so for 2 s, it steps down.
Its log is then the longest, so it would win again: it stands last for a minute.

Links that need over 2 s for one append would look the same, so followers also say when part of one has come. Those of 0.7.0 do not, and gateways resend the same requests to each new leader,
so a fixed limit could depose them all, for ever. Each leader that takes over in a stall therefore gets twice as long.

Every replica raises `no_commits` once it has seen nothing commit for 3 s, whatever the cause.

## Test

`half_broken.rs` in the consensus crate, from `a_leader_that_passes_only_heartbeats_is_replaced_before_gateways_refuse_every_time` on.

## Cost

Links that all carry less than 8 kB a second, or 130 kB beside followers of 0.7.0, can now cause an election or two. Gateways refuse by then anyway.
