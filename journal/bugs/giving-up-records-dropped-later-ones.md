# Giving up old records also lost the next few

**Found by.** An independent test of the operator's tools.

**How it showed.** Every store was lost, and the archives began at block 153. The operator restarted with `--records-lost-before 153`, as the alarm advised.
The archives then dropped blocks 153 to 200 unrecorded, with 16 fills, and the alarm came back.

**Cause.** A file has 100 blocks. One that began before the archive counted as never to be made once its first block was excused.

**Fix.** If the operator's block lies within that file, the archive keeps the rest until a partial file has it. That file begins at the operator's block. Beginning at each
archive's own start would keep a little more, but replicas would then give different pages, and a gateway needs two alike. Having the alarm name the file's end would only have made the loss official.

**Test.** `giving_up_the_records_before_a_block_keeps_all_from_that_block_on`.

**Cost.** None. Pages still say that they are whole only from the next file on.
