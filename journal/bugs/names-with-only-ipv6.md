# Hosts whose names had only IPv6 addresses formed no cluster

## Found by

A trial of another system's public bug report.

## How it showed

After 30 s the gateways had reached no replica, and nothing said why.

## Cause

A node with a host name listened on `0.0.0.0` alone.

## Fix

It listens on `[::]` for both families, and on `0.0.0.0` where the host has no IPv6. Every listener now goes through
`Address::bind`.

## Test

`a_named_host_listens_on_both_families`.

## Cost

None.
