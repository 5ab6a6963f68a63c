# A program's refused exits took more time than their gas

**Found by.** An independent test of the slow lane and the waterfall.

**How it showed.** With 256 exits on one side, further ones took 4.5 ns a gas of the matching thread, where the bound is 2.

**Cause.** Each walked the others, and paid for that only towards the rate limit, which binds no program.

**Fix.** An action's reduce-only order pays a unit of work for every 8 others on its side. Keeping a count lost, since the search for a doomed one walks them anyway.

**Test.** `a_programs_exit_pays_for_the_look_at_its_others`.

**Cost.** More gas for a program with many exits.
