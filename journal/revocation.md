# Taking a node's rights away

## The problem

In the first release a certificate was a right until 4096. With that binary, on three replicas and two gateways, a
gateway that had been out of the cluster file for 3 s still ran `admin insure`, and so did one whose certificate
had been deleted and signed anew. The listener treated gateways and tools alike. Tests written later found two more
of the kind: any replica's certificate could depose a leader by naming a higher term, and a listed replica that had
founded a cluster of its own became the gateways' leader.

## What says that a certificate is void

Only the last was built. The others were ruled out on paper.

1. **The log.** One command would do, with no files to copy. But gateways vouch for requests, so the gateway being
   removed could undo it, and clients and empty replicas have no log.
2. **A list of void certificates.** It needs the old certificate, which is gone if the operator deleted the file, as
   the docs said to.
3. **A fingerprint for each node.** A renewed node is then refused by all who lack the new file, every client
   included. Rotating without a gap takes three rounds of copying.
4. **The lowest serial that counts for each name.** A new certificate is good everywhere at once, and only ending
   the old one needs the file. It takes two rounds, or one if a gap for that node is acceptable. A file that has
   never needed it stays at version 1.

The price of files is that a host can miss one. So the hello carries a digest of the rights in the caller's file, and
replicas name those who differ. Replicas' removal does go through the log, which already holds the members.

## Changing certificates under a leader

A follower calls an election as soon as the leader's last link closes. So a node dials again when its own credentials
change, before anyone retires them, and keeps the old socket open for a second. Each build below ran `kestrel bench`
once, at 10,000 operations/s for 25 s, while five replicas and two gateways were renewed and retired five times. The
32-core machine was busy with other work, at a load average of 63. The second build is the first without the branch
for `PermissionDenied` in `dial`, and was not committed.

| Old link | Refused | Elections | Longest gap | Order p99 |
|---|---|---|---|---|
| Kept for a second | 0 | 0 | 116 ms | 107 ms |
| Closed first | 0 | 1 | 163 ms | 119 ms |

One run each is weak evidence. I had expected an election at most of the ten changes. Probably few came because
the followers take up a file at different moments, and stay loyal meanwhile.

## Controls

Having `kestrel cluster` dial replicas with `tool.pem` would have been least work, but operators who reach only gateways
would have lost the command. So the replica checks a signature, over a challenge rather than a time, since no single
clock is believed. Clients of the first release cannot sign, and lose their controls: to keep them is to take the
gateway's word.

My first plan checked the key against the venue's account. That is no protection, because a gateway can forward an
`AddKey` in the operator's name. The keys are therefore in the cluster file, and `kestrel key` keeps it in step.

## Expiry and clocks

Judging expiry by each node's clock lets one fast clock cut a node off, and lets one forgotten date stop a cluster.
The venue's time is not known to a node that is starting. Instead, a node that finds its own certificate expired does
not judge others'. A gap remains if a wrong clock falls between a peer's expiry and the node's own, later one. Then that
node alone loses that link.

## Who may lead

Refusing every leader that is not a known voter would strand a replica that missed a promotion. Having a known voter
vouch for it fails when all that could are in doubt or gone. So the rule waits: non-voters are ignored until no known
voter has led for 2 s. A replica gives its address in the hello, since one that has never heard of it could
otherwise not answer.
