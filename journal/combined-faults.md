# Making the simulator combine faults

At ae043ac the [simulator](simulator.md) had passed 200,000 seeds, while three short scripts lost acknowledged
history: a just-promoted voter left out of the roll call, an old folder that passed as current, and a flipped bit
that made replicas erase their archives. It could not have found them. It knew one change of members, in one order.
Its witness was tied to the replica, where the product's was tied to the path. It flipped bits on two disks at most, and
no absence outlasted 6 s, against a timer of 30 s.

The aim was to find all three on the old code from general faults. A script of each would find nothing else.

## What was tried

| Faults | Promoted voter | Old folder | Erased archives |
|---|---|---|---|
| All the new kinds, volleys after logged events, and the turnabout; changes of members in short bursts (the work that became 56e3266) | 0 of 2,400, then 0 of 12,000 with the other three new kinds left out | 1 of 2,400 | 40 of 2,400 |
| The same, with an operator who changes members all through the storm, and fewer faults while nobody leads (4608c83) | 5 of 6,000 | 6 of 6,000 | 24 of 1,200 |

4608c83 still has all three bugs. To see them there, run `cargo test -p kestrel-sim promises -- --nocapture` with:

| Bug | Settings | Seeds that fail |
|---|---|---|
| Promoted voter | `WITHOUT=Move,Rot,Absence SEEDS=0..6000` | 569, 1618, 2063, 2908, 3577 |
| Old folder | `WITHOUT=Members,Rot,Absence SEEDS=0..6000` | 1466, 3913, 4468, 4511, 4886, 5180 |
| Erased archives | `WITHOUT=Members,Move SEEDS=0..1200` | 42, 50, 72, 80, 122 and more |

We read the narration of 569 and 1466, and of five like 569 just before that commit. The rest are grouped by their message. The
archive's failures show as every replica waiting for blocks that nobody has any more.

The wrong guess was that more faults would find more. With a fault every few hundred milliseconds the cluster
seldom had a leader, so 6,000 seeds held 1,098 promotions. Holding back while nobody leads, and giving the operator a clock of its own,
made that 5,853. The bug also needs an even number of voters, so clusters now start with one to five.

One shape is built in. In a *turnabout* a bare majority runs alone, and then changes places with the rest, but for one or two
whose disks suffer. Who, when, for how long and what happens to the disks are all drawn. It names no change of members and no move,
but every narration of the first two bugs that we read had one. We did not measure a run without it.

## Counting paths

Named marks in the product would be exact, and would be one more thing to keep in step. Listening to the log costs the product
nothing, and an operator wants those events anyway. Only that was built. Each event is also a cue for a volley, so a new path is
aimed at from the day that it is logged. The price is that a new event at `debug` or above reshuffles the seeds: while debugging,
use `trace`.

Counting showed which paths were nearly untested. In 500 seeds:

| Path | Before | After | By |
|---|---|---|---|
| An activation is called off | 8 | 23 | A voter goes while it waits for its boundary |
| No hash is agreed | 2 | 6 | All but one of the sound replicas stall |
| Time steps back | under 1 | 10 | Several clocks jump together, and back |

Six in 500 would be missed by some commit sooner or later. So the default run takes 400 seeds at a time until all are reached, and fails after 3,200.

## What else it found

All were in code that had passed its own tests, and all but the last two are fixed. Of those, the first is fixed only
where the replica has not restarted since it was rebuilt.

| Found | How often | Cause |
|---|---|---|
| A current folder counts as lost, and the cluster waits for an operator | 4 in 6,000 | Moved back to a stale witness, whose segment had been trimmed |
| Two lost disks stop the cluster | 1 in 12,000 | A third voter had been promoted while still in doubt |
| No leader, with every machine up | 5 in 17,400 | A blank voter sent no notes, and a rebooted one waited to hear that it lacked a block |
| The same | Once | A deposed leader's change, which could never commit, put a removed voter on the roll |
| A wrong block stays in an archive, and spreads | 3 in 800 | A restart skipped it before it was compared |
| The same | 1 in 7,200 | Fetching a good copy marked it as confirmed without comparing |
| The same | 1 in 36,000 | A wrong replay replaced a confirmed copy, just behind a new checkpoint |
| Two replies for one block differ | 2 in 36,000 | One was given after an activation, but named the block before it |
| A panic, "the log settles calls that are not due" | 1 in 7,200 | A replica with a wrong state had fewer calls than the leader. By reasoning, a wrong leader with more would have stopped all the others for good |
| A movement is left in doubt as too new | 1 in 7,200 | A gateway took the rules in force from a link that had not spoken |
| Two lost disks stop the cluster | 1 in 36,000 | A rebuilt replica heard late of a dead, higher incarnation of itself, and took its current disk for a third lost one |
| Two voters wait for ever | 1 in 7,200 | See below |

## What is left out, and why

- **Flipped bits in the log and checkpoint of a cluster of one or two voters.** One of two had a flip in its log behind the
  checkpoint, which it passed over, and then one in that checkpoint. The other had never written a checkpoint, and offers no state that a
  second has not confirmed. Both wait. Nothing is lost, and wiping the damaged one should cure it, since wipes among two voters are drawn
  and pass. One of two is no minority, but this is a real gap and it is not fixed.
- **A third empty disk.** A founder that has not stored that it joined cannot be told from a wiped voter with `--create` left on. With two real
  losses beside it, 4 seeds in 18,000 ended in waiting for an operator, as they should. It now counts against the two.
- **Two wild clocks of three heard.** No rule can tell which are right. Two are drawn only while all five replicas are up and connected.
- **A full disk under an archive of nearly 1 MiB or more.** It may drop history by design.

## Where the simulator was wrong

- It counted a disk as whole again once the status said so, which can be before the disk does.
- It gave all closing readings the block of the last, though a mark can go stale between two of them.
- It gave the model a genesis time, which the first leader now replaces.
- It took each flip to cost one block. After two damaged pages in a row, one in its length, nothing shows that the next page is its
  block's first. That block's bytes are set aside and it is fetched again. It now needs a good copy elsewhere, like the two.

## Sensitivity

More troubles thin out each one, and the product now has two defences where it had one. The planted "damage cuts the archive" was
caught by about 1 seed in 1,000, since peers refill what one replica drops. So the simulator now checks the rule itself: after a start, an
archive holds every block that it held before and that no fault touched. [Testing](../docs/contributors/testing.md#planted-bugs) has the rates.

## Two more

30,000 seeds at `112a501` gave two failures, and neither reached a client.

- **516469.** A replica replayed a block wrongly, and only one peer still remembered that boundary's digest. The tie kept it from
  checkpointing, and its wrong copy in place, until the digest aged out. A tie now ends once peers have agreed on the boundary, and
  the blocks are checked against theirs.
- **520965.** A replica installed a fetched checkpoint and lost power, which tore blocks that it had executed but never synced. Peers
  had them. The archive is now synced whenever blocks are skipped. That races with the install, so a slow archivist can still leave
  such a hole for peers to fill.

## What stayed open

All of these, and the wait of two voters above, are traced in [one rule for votes](votes-and-state.md).

Seeds 1,000,000 to 1,099,999 at `636694d` gave six failures, and 40,000 seeds at `f960da3` one.

| Seeds | What | Known so far |
|---|---|---|
| 1013355, 1019288, 1080009, 1083182 | No leader, or an unanswered request, 20 s after the faults end | In each, a replica in doubt waits for state or archive from peers, while others wait for a leader |
| 1079873, and 631369 at `f960da3` | A block that had been intact is missing at a start | They look like 520965, whose race was only narrowed. Not traced |
| 1072580 | The model rejects an order as stale that the venue took, under rules 1 | The time jumped 8 s, and nobody recorded the head of block 13. So the replay guessed its time, as 100 ms before block 14's. The auditor should fetch the heads that it missed |
