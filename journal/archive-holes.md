# An archive that may have holes

## The problem

The first archive was one run of consecutive blocks, and three rules kept it so. Opening cut a segment at its
first bad page, as a torn tail. It removed every segment after a gap. And a replica that found no peer with its
missing blocks for 30 s cleared its archive. Each rule assumed that some other replica was whole. With two replicas
long away and one bit flipped on a third, all three erased all history. With one different flip on each of five,
everything went, although each block had four good copies.

Rot in sealed segments was mended in place, but only from a peer that had the whole span between two landmarks,
and only while the archive had no gap.

## Options

| Design | For | Against |
|---|---|---|
| Keep one run, and wait for ever instead of clearing | Smallest change | One lost block stops execution, since blocks queue behind the gap |
| Flaws inside segments, mended in place (`ae043ac` has the mending) | No copying | Needs holes between segments too, so reads have two kinds to respect. An index of a flawed segment needs a new format. The peer's copy must compress to the same bytes, which ties builds to one LZ4 |
| Split a segment at its flaws, so that damage *is* a hole | One concept, and one way to fill it. The format of pages and indexes stays | Copies up to a segment for each flaw, and needs that space |

We built the third. The first two were only reasoned about, apart from the old mending code, which is now gone.

## What took thought

**A page does not say that it is its block's first.** After damage, the next good page may start a block or
continue one. Our first rule trusted it only if exactly one frame was lost. A test with three flips in one
archive then lost more than three blocks. The rule is now a count: if the lost frames, followed by their lengths,
are exactly as many as the blocks that were skipped, none can belong to the next one. Otherwise that block is
treated as damaged, and its bytes are kept in a `.damaged` file.

**A torn tail needs no rule of its own.** Intact blocks after a tear are committed output, so they stay, and
replay fills the hole.

**Reads.** Refusing every read across a hole would let one lost block end all resumption. Streams are numbered,
so a read passes a hole when the numbers on both sides join.

**A missing first segment looks like retention.** The file `start` tells them apart. A wiped replica learns
from its peers' `start` which blocks aged out.

**Who may vote.** A wiped replica that waited only for peers that are up would count as a copy of blocks that
only an absentee has. If every replica in doubt waited for absentees, one lost block and one absent voter would
cost a vote at each reboot. So only lost disks, and holes newer than the checkpoint at the start, wait for them.

The simulator found what that rule had assumed: that every running voter is heard. A blank one knew no members
and sent no notes, so a rebooted replica with a hole waited for it, and it for a leader (1 seed in about 10,000).
It now writes to the voters in its cluster file.

## The same kind in the log and the checkpoint

A damaged checkpoint was deleted at once, so five different flips lost the state. Transfers could already take
each file from a different source. It was enough to keep the files and go on offering them, to let a replica be
its own source, and to refuse a long-absent peer's old checkpoint in their place.

A flip in the log dropped all that came after it, even in the part behind the checkpoint, which is most of it.
Every batch repeats the hard state, so such damage now costs nothing. Damage after the checkpoint still needs a
leader to repair it. Repairing it among a damaged majority would need a protocol before the election, which we
did not build. Correcting single bits by trying each against the checksum would cover flips but not bad sectors,
and costs time in the square of a record's size, so we left that too.

## A hole after a wipe

A wiped replica may execute the start of a log that its peers still keep, and then skip ahead, past blocks that their archives have dropped. It then has a hole that nobody can fill, and `archive_short` until its own retention
passes it. In four wipes among archives of 2 MiB, that showed in the two that were given 64 MiB, and in none once the peers kept little log. The replica was ready, and had all the records. The alarm is true, and ending it
would take dropping intact blocks, so we left it.
