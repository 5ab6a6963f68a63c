# A gateway kept a one-way link to the leader

## Found by

An independent check of clients' records under faults.

## How it showed

When only what the gateway sent was lost, every order got 504 for the 60 s tried, while `/readyz` gave 200.

## Cause

A link was dropped only if nothing could be read from it, and pulses still came.

## Fix

Each link is probed at least four times a second. One whose replica pulses, and has not answered for 3 s beyond its own
lag, is made again, and requests are resent. The lag is allowed for because an overloaded leader stops reading on
purpose.

## Test

`a_link_that_works_only_from_the_leader_is_made_again`. On processes, orders were taken again after 3 s.

## Cost

Four small messages a second on each link.
